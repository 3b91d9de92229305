//! Runs `candor_planner` on the living cluster: `docs/operating/fleet.md`. Mail never waits for any of it.

mod broken_copies;
mod duty;
mod members;
mod observe;
mod outages;
mod places;
mod stalls;
mod stopping;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use candor_cluster::{Coordinator, Membership};
use candor_config::Cluster;
use candor_host::Host;
use candor_planner::Policy;
use candor_replica::NodeId;
use parking_lot::Mutex;
use tokio::sync::watch;

pub use observe::Observation;

/// Every node has one, so that any can answer an operator, or take over the planning.
#[derive(Clone)]
pub struct Overseer(Arc<Shared>);

struct Shared {
    host: Host,
    coordinator: Coordinator,
    cluster: Cluster,
    membership: watch::Sender<Membership>,
    has_read_members: watch::Sender<bool>,
    saved_membership: watch::Sender<Membership>,
    outages: Mutex<BTreeMap<NodeId, outages::Outages>>,
    describing: Mutex<()>,
    site_last_down: Mutex<BTreeMap<String, Instant>>,
    bad_disk_since: Mutex<BTreeMap<NodeId, Instant>>,
    broken_copies: Mutex<broken_copies::BrokenCopies>,
    stalls: Mutex<stalls::Stalls>,
}

impl Overseer {
    pub fn start(host: Host, coordinator: Coordinator, cluster: Cluster) -> Self {
        let mut membership = Membership::default();
        let added = cluster
            .added
            .iter()
            .map(|id| (*id, cluster.members[id].clone()));
        membership.added.extend(added);
        let hashes = cluster.valid_tokens(&membership).into_iter();
        membership.token_hashes = hashes.filter(|it| cluster.added.contains(&it.0)).collect();
        let link_keys = cluster.link_keys.public.iter().copied();
        membership.link_keys = link_keys
            .filter(|it| cluster.added.contains(&it.0))
            .collect();
        candor_operations::growth::duties::start(&host, &coordinator);
        let overseer = Self(Arc::new(Shared {
            host,
            coordinator,
            cluster,
            membership: watch::Sender::new(membership),
            has_read_members: watch::Sender::new(false),
            saved_membership: Default::default(),
            outages: Mutex::default(),
            describing: Mutex::default(),
            site_last_down: Mutex::default(),
            bad_disk_since: Mutex::default(),
            broken_copies: Mutex::default(),
            stalls: Mutex::default(),
        }));
        overseer.describe_nodes();
        tokio::spawn(duty::run(overseer.clone()));
        overseer
    }

    pub(crate) fn host(&self) -> &Host {
        &self.0.host
    }

    pub fn policy(&self) -> Policy {
        Policy::new(self.0.host.node().nodes().len(), self.rebuild_after())
    }

    fn rebuild_after(&self) -> Duration {
        Duration::from_secs(self.0.cluster.fleet.rebuild_after_seconds.into())
    }
}
