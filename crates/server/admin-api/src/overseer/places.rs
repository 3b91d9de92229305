//! Each node's rack and site, for the planner and for the host, whose actives choose their stand-ins by them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use candor_cluster::{Member, Membership, Orders, Roster};
use candor_planner::{Health, Node, RackId};
use candor_replica::{NodeId, NodeInfo, SITES_LEVEL, SiteId};

use super::Overseer;
use crate::status::EtcdMembers;

const BYTES_PER_MBIT: u64 = 125_000;
const LEVEL_POLL_PAUSE: Duration = Duration::from_secs(1);

impl Overseer {
    /// A node without one is its own rack, under a name that no config can give.
    pub fn rack_of(&self, node: NodeId) -> String {
        (self.member(node).and_then(|it| it.rack)).unwrap_or_else(|| format!("node {node}"))
    }

    pub fn site_of(&self, node: NodeId) -> Option<String> {
        self.member(node)?.site
    }

    pub(super) fn member(&self, node: NodeId) -> Option<Member> {
        let listed = self.0.cluster.members.get(&node).cloned();
        let Some(added) = self.0.membership.borrow().added_member(node) else {
            return listed;
        };
        // A config that lists an added node may be older than that node's site.
        Some(listed.map_or(added.clone(), |it| Member {
            site: it.site.or(added.site),
            ..it
        }))
    }

    /// The nodes of each site, without those that were removed.
    pub fn sites(&self) -> BTreeMap<String, Vec<NodeId>> {
        let mut sites = BTreeMap::<_, Vec<_>>::new();
        for &node in self.0.host.node().nodes().iter() {
            if let Some(site) = self.site_of(node) {
                sites.entry(site).or_default().push(node);
            }
        }
        sites
    }

    pub fn is_site_gone(&self, site: &str) -> bool {
        self.0.membership.borrow().is_site_gone(site)
    }

    pub fn etcd_members(&self, silent_urls: Vec<String>) -> EtcdMembers<'_> {
        let cluster = &self.0.cluster;
        let with_site = |url: String| (cluster.site_of_etcd_member(&url), url);
        EtcdMembers {
            sites: cluster.etcd_sites(),
            silent: silent_urls.into_iter().map(with_site).collect(),
        }
    }

    /// The sites of which this node hears no node, and which are still expected back.
    pub fn sites_down(&self) -> Vec<String> {
        let mut sites = self.sites();
        sites.retain(|name, nodes| {
            !self.is_site_gone(name) && !nodes.iter().any(|&it| self.0.host.peers().is_up(it))
        });
        sites.into_keys().collect()
    }

    pub(super) fn note_sites_down(&self) {
        let down = self.sites_down().into_iter().map(|it| (it, Instant::now()));
        self.0.site_last_down.lock().extend(down);
    }

    /// A site's nodes return one by one. Each has as long for that as after any other outage.
    fn since_return_of_site(&self, node: NodeId, sites_down: &[String]) -> Option<Duration> {
        let site = self.site_of(node).filter(|it| !sites_down.contains(it))?;
        Some(self.0.site_last_down.lock().get(&site)?.elapsed())
    }

    /// As the planner is told of them, but for their room.
    pub fn planned_nodes(&self, ids: impl Iterator<Item = NodeId>, orders: &Orders) -> Vec<Node> {
        let sites_down = self.sites_down();
        let plan = |it: NodeInfo| Node {
            id: it.id,
            rack: RackId(it.rack),
            site: it.site,
            is_site_gone: it.is_site_gone,
            health: match (
                self.health_of(it.id),
                self.since_return_of_site(it.id, &sites_down),
            ) {
                (Health::Down(time), Some(since)) => Health::Down(time.min(since)),
                (health, _) => health,
            },
            is_draining: orders.draining.contains(&it.id) || it.is_site_gone,
            room_bytes: None,
        };
        self.node_infos(ids).into_iter().map(plan).collect()
    }

    /// Racks in different sites are different racks, whatever their names.
    fn node_infos(&self, ids: impl Iterator<Item = NodeId>) -> Vec<NodeInfo> {
        let (mut racks, mut sites) = (BTreeMap::new(), BTreeMap::new());
        let describe = |id| {
            let site = self.site_of(id);
            let is_site_gone = site.as_ref().is_some_and(|it| self.is_site_gone(it));
            let drains = self.0.membership.borrow().drain_changes.get(&id).copied();
            NodeInfo {
                id,
                rack: number(&mut racks, (site.clone(), self.rack_of(id))),
                site: site.map(|it| SiteId(number(&mut sites, it))),
                is_draining: drains.is_some_and(|it| it % 2 == 1) || is_site_gone,
                is_site_gone,
                catch_up_bytes_a_second: None,
            }
        };
        ids.map(describe).collect()
    }

    /// No other config need list an added node, so it tells the others the site in its own. Never ends.
    pub(super) async fn announce_site(&self, roster: &Roster) {
        let (host, cluster) = (&self.0.host, &self.0.cluster);
        let own = cluster.members[&host.me()].site.as_ref();
        let Some(own) = own.filter(|_| cluster.added.contains(&host.me())) else {
            return std::future::pending().await;
        };
        roster.await_admission().await;
        while host.node().level() < SITES_LEVEL {
            tokio::time::sleep(LEVEL_POLL_PAUSE).await;
        }
        let mut changes = self.0.membership.subscribe();
        loop {
            let known = (changes.borrow_and_update().later_sites.get(&host.me())).cloned();
            if known.as_ref().is_none_or(|it| it.1 != *own) {
                let count = known.map_or(0, |it| it.0.saturating_add(1));
                self.learn(&Membership {
                    later_sites: [(host.me(), (count, own.clone()))].into(),
                    ..Membership::default()
                });
            }
            (changes.changed().await).expect("`self` has the sender");
        }
    }

    /// Call it at once after each change, since the commit rule depends on the sites.
    pub(super) fn describe_nodes(&self) {
        let _one_at_a_time = self.0.describing.lock();
        let removed = self.membership().removed;
        let ids = self
            .members()
            .into_keys()
            .filter(|it| !removed.contains(it));
        let mut nodes = self.node_infos(ids);
        let mut site_sizes = BTreeMap::<_, u64>::new();
        (nodes.iter()).for_each(|it| *site_sizes.entry(it.site).or_default() += 1);
        let budget = u64::from(self.0.cluster.fleet.site_catch_up_mbit) * BYTES_PER_MBIT;
        for node in nodes.iter_mut().filter(|_| budget > 0) {
            node.catch_up_bytes_a_second = Some(budget / site_sizes[&node.site]);
        }
        self.0.host.stand_ins().describe_nodes(nodes);
    }
}

fn number<Name: Ord>(numbers: &mut BTreeMap<Name, u32>, name: Name) -> u32 {
    let unused = numbers.len() as u32;
    *numbers.entry(name).or_insert(unused)
}
