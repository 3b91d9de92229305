//! Asks the nodes about their copies, and concludes how each database is.
//!
//! The copies are believed, not the coordinator: its record may name an active that has just died,
//! and it may be down while mail flows.

mod moves;
mod status;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_host::{CopyReport, Host, NodeReport};
use candor_mail::QuarantineReport;
use candor_replica::{Assignment, CopyStatus, NodeId, PassiveStatus, RepairCounts, RoleName, Room};
use candor_store::Epoch;
use futures_util::future::join_all;
use tokio::time::timeout;

pub use moves::{MoveStage, MoveStatus};
pub use status::{CopyState, CopySummary, DatabaseState, DatabaseStatus};

/// Under load a passive is always a little behind.
const HEALTHY_LAG: Duration = Duration::from_secs(1);
const HEALTHY_LAG_BYTES: u64 = 16 << 20;
const UNSETTLED: &str = "it serves no account until it is sure of its slots. If it is new, forced or \
                         restored, every other database that may have had one of them must answer for that";

/// The reports of the nodes that answered.
pub struct Survey {
    reports: BTreeMap<NodeId, NodeReport>,
    /// The nodes that report a copy of each database.
    holders: HashMap<DatabaseId, Vec<NodeId>>,
    /// Those that this node has missed, as their actives know them.
    records: HashMap<DatabaseId, Assignment>,
    /// What other nodes know of the cluster. They are asked only while this one lacks the coordinator.
    pub unknown_nodes: BTreeSet<NodeId>,
    pub most_databases: u32,
}

type Leader<'a> = (NodeId, &'a CopyStatus);

impl Survey {
    pub async fn take(host: &Host, nodes: &[NodeId]) -> Self {
        Self::take_within(host, nodes, Duration::MAX).await
    }

    pub async fn take_within(host: &Host, nodes: &[NodeId], limit: Duration) -> Self {
        let ask = async |&node: &NodeId| {
            Some((node, timeout(limit, host.peers().report(node)).await.ok()??))
        };
        let reports = join_all(nodes.iter().map(ask)).await;
        Self::new(reports.into_iter().flatten().collect())
    }

    pub fn new(reports: BTreeMap<NodeId, NodeReport>) -> Self {
        let mut holders = HashMap::<_, Vec<_>>::new();
        for (&node, report) in &reports {
            for &database in report.copies.keys() {
                holders.entry(database).or_default().push(node);
            }
        }
        Self {
            reports,
            holders,
            records: HashMap::new(),
            unknown_nodes: BTreeSet::new(),
            most_databases: 0,
        }
    }

    /// With a node that has a copy of it.
    pub fn highest_database(&self) -> Option<(DatabaseId, NodeId)> {
        self.holders.iter().map(|(&id, nodes)| (id, nodes[0])).max()
    }

    /// The database's active, if that works with a copy which this node's record lacks.
    pub fn active_with_other_record(&self, host: &Host, id: DatabaseId) -> Option<NodeId> {
        let ((active, copy), known) = (self.leader(id)?, host.node().hosts(id));
        let mut nodes = copy.passives.iter().map(|it| it.node).chain([active]);
        nodes.any(|it| !known.contains(&it)).then_some(active)
    }

    pub fn take_records(&mut self, records: impl Iterator<Item = (DatabaseId, Assignment)>) {
        self.records.extend(records);
    }

    pub(crate) fn record(&self, host: &Host, id: DatabaseId) -> Option<Assignment> {
        self.records
            .get(&id)
            .cloned()
            .or_else(|| host.node().assignment(id))
    }

    pub async fn of_database(host: &Host, database: DatabaseId) -> Self {
        let survey = Self::take(host, &host.node().hosts(database)).await;
        survey.with_actives_beyond_cuts(host, Duration::MAX).await
    }

    /// With the copies that only other nodes reach.
    pub async fn of_every_copy(host: &Host, database: DatabaseId) -> Self {
        let mut reports = Self::of_database(host, database).await.reports;
        let mut unreached = host.node().copies(database);
        unreached.retain(|&it| !reports.contains_key(&it) && !host.peers().is_up(it));
        let ask = async |node| Some((node, host.peers().report_through_others(node).await?));
        reports.extend(
            join_all(unreached.into_iter().map(ask))
                .await
                .into_iter()
                .flatten(),
        );
        Self::new(reports)
    }

    /// Adds the reports of the nodes to which this one has no link, but which a passive follows.
    /// Mail reaches them by relay, so their databases are online.
    pub async fn with_actives_beyond_cuts(mut self, host: &Host, limit: Duration) -> Self {
        let mut followers = BTreeMap::new();
        for (&node, report) in &self.reports {
            for copy in report.copies.values() {
                if let CopyReport::Open(status) = copy
                    && let RoleName::Passive { of } = status.role
                    && !self.reports.contains_key(&of)
                    && !host.peers().is_up(of)
                {
                    followers.insert(of, node);
                }
            }
        }
        if followers.is_empty() {
            return self;
        }
        let ask = async |(active, follower)| {
            let report = timeout(limit, host.peers().report_through(follower, active)).await;
            Some((active, report.ok()??))
        };
        let relayed = join_all(followers.into_iter().map(ask)).await;
        self.reports.extend(relayed.into_iter().flatten());
        Self::new(self.reports)
    }

    pub fn report(&self, node: NodeId) -> Option<&NodeReport> {
        self.reports.get(&node)
    }

    pub fn old_copies(&self, host: &Host, node: NodeId) -> Vec<DatabaseId> {
        let has_left = |id: &DatabaseId| {
            self.record(host, *id)
                .is_some_and(|it| it.hosts().all(|host| host != node))
        };
        let copies = self
            .reports
            .get(&node)
            .into_iter()
            .flat_map(|it| it.copies.keys());
        copies.copied().filter(has_left).collect()
    }

    /// The node's entries that are not shown with a copy.
    pub fn set_aside_without_copy(&self, host: &Host, node: NodeId) -> Vec<(DatabaseId, String)> {
        let mut entries = (self.report(node)).map_or_else(Vec::new, |it| it.set_aside.clone());
        entries.retain(|(id, _)| {
            id.0 >= host.layout().database_count() || !host.node().copies(*id).contains(&node)
        });
        entries
    }

    pub fn silent_old_copies(&self, host: &Host, node: NodeId) -> Vec<DatabaseId> {
        let Some(report) = self.reports.get(&node) else {
            let may_have_left = |id: &DatabaseId| {
                self.record(host, *id).is_some_and(|it| {
                    it.hosts().all(|host| host != node)
                        && it.may_have_left(node, &host.layout().copies(*id))
                })
            };
            return host.layout().database_ids().filter(may_have_left).collect();
        };
        let mut old = self.old_copies(host, node);
        old.retain(
            |id| !matches!(&report.copies[id], CopyReport::Open(it) if it.disk_trouble.is_none()),
        );
        old
    }

    pub fn open_copies(&self, database: DatabaseId) -> impl Iterator<Item = (NodeId, &CopyStatus)> {
        let holders = self.holders.get(&database).into_iter().flatten();
        holders.filter_map(move |&node| match &self.reports[&node].copies[&database] {
            CopyReport::Open(status) => Some((node, &**status)),
            CopyReport::Closed(_) => None,
        })
    }

    fn epoch(&self, database: DatabaseId) -> Option<Epoch> {
        (self.open_copies(database).map(|(_, copy)| copy.epoch)).max()
    }

    /// The active copy, unless another knows of a later epoch. It may be waiting for a passive.
    pub fn leader(&self, database: DatabaseId) -> Option<Leader<'_>> {
        let epoch = self.epoch(database)?;
        (self.open_copies(database))
            .find(|(_, copy)| copy.role == RoleName::Active && copy.epoch == epoch)
    }

    pub fn quarantine(&self, database: DatabaseId) -> Option<&QuarantineReport> {
        let (leader, _) = self.leader(database)?;
        self.reports.get(&leader)?.quarantines.get(&database)
    }

    /// For the operator, to whom a database is online only if it serves its accounts.
    pub fn describe_service(&self, host: &Host, database: DatabaseId) -> DatabaseStatus {
        let mut status = self.describe(host, database);
        let is_unsettled = |node: &mut NodeId| self.reports[node].unsettled.contains(&database);
        if status.active.take_if(is_unsettled).is_some() {
            status.state = DatabaseState::Activating;
            status.reason = Some(UNSETTLED.to_owned());
        }
        if let Some(record) = self.record(host, database) {
            self.doubt_deposed_active(&mut status, &record);
        }
        status
    }

    /// An active may not know yet that the record names a later one, whose node does not answer.
    pub fn doubt_deposed_active(&self, status: &mut DatabaseStatus, record: &Assignment) {
        if let Some(successor) = record.serving().filter(|it| !self.reports.contains_key(it))
            && record.epoch > status.epoch
            && status.active.take().is_some()
        {
            (status.state, status.epoch) = (DatabaseState::Waiting, record.epoch);
            status.waiting_for = vec![successor];
            status.reason = Some("its latest active does not answer".to_owned());
        }
    }

    pub fn describe(&self, host: &Host, database: DatabaseId) -> DatabaseStatus {
        let first = || Assignment::new(host.layout().copies(database));
        let record = self.record(host, database).unwrap_or_else(first);
        DatabaseStatus {
            preferred: self.record(host, database).map(|record| record.preferred()),
            moving: self.describe_move(database, &record),
            ..self.conclude(database, &record.copies, record.epoch)
        }
    }

    pub fn conclude(
        &self,
        id: DatabaseId,
        nodes: &[NodeId],
        recorded_epoch: Epoch,
    ) -> DatabaseStatus {
        let leader = self.leader(id);
        let waiting = match leader {
            Some((_, leader)) => leader.waiting.as_ref(),
            None => (self.open_copies(id))
                .filter_map(|(_, copy)| Some((copy.epoch, copy.waiting.as_ref()?)))
                .max_by_key(|&(epoch, _)| epoch)
                .map(|(_, waiting)| waiting),
        };
        let is_unheard = nodes.iter().all(|node| !self.reports.contains_key(node));
        let (waiting_for, reason) = match waiting {
            Some(waiting) => (waiting.nodes.clone(), Some(waiting.reason.to_string())),
            None if is_unheard => (nodes.to_vec(), Some("no copy answers".to_owned())),
            None => (Vec::new(), None),
        };
        let (state, active) = match (&reason, leader) {
            (Some(_), _) => (DatabaseState::Waiting, None),
            (None, Some((node, _))) => (DatabaseState::Online, Some(node)),
            (None, None) => (DatabaseState::Activating, None),
        };
        let summarize = |&node: &NodeId| {
            let report = self
                .reports
                .get(&node)
                .and_then(|report| report.copies.get(&id));
            let summary = match report {
                Some(CopyReport::Open(copy)) => summarize_open(node, copy, leader),
                Some(CopyReport::Closed(why)) => summarize_down(node, Some(why.clone())),
                None => summarize_down(node, None),
            };
            let set_aside = self
                .reports
                .get(&node)
                .into_iter()
                .flat_map(|it| &it.set_aside);
            let paths = set_aside.filter_map(|(of, path)| (*of == id).then_some(path));
            CopySummary {
                diverged: (self.open_copies(id)).any(|(_, copy)| copy.diverged.contains(&node)),
                disk: self.report(node).and_then(|it| it.disk_of(id)),
                set_aside: paths.cloned().collect(),
                ..summary
            }
        };
        DatabaseStatus {
            id,
            epoch: self.epoch(id).unwrap_or(recorded_epoch),
            active,
            preferred: None,
            state,
            waiting_for,
            reason,
            short_of_room: leader.and_then(|(_, leader)| describe_shortage(leader.room)),
            copies: nodes.iter().map(summarize).collect(),
            moving: None,
            quarantined_mailboxes: self.quarantine(id).map_or(0, |it| it.mailbox_count),
        }
    }
}

fn describe_shortage(room: Room) -> Option<String> {
    match room {
        Ok(0) => Some("new mail is taken only where deleted mail has left room".to_owned()),
        Ok(_) => None,
        Err(why) => Some(format!(
            "new mail is refused: on a copy that it needs, {why}"
        )),
    }
}

fn summarize_open(node: NodeId, copy: &CopyStatus, leader: Option<Leader>) -> CopySummary {
    let feed = leader.and_then(|(_, leader)| leader.passives.iter().find(|fed| fed.node == node));
    let is_close = |feed: &PassiveStatus| {
        feed.is_acker && feed.lag <= HEALTHY_LAG && feed.lag_bytes <= HEALTHY_LAG_BYTES
    };
    // A passive that was cut off still thinks itself caught up, so the active has to agree.
    let is_abreast = leader.is_some_and(|(leader, _)| {
        let follows = copy.role == RoleName::Passive { of: leader };
        node == leader || follows && copy.caught_up && feed.is_some_and(is_close)
    });
    let state = if copy.disk_trouble.is_some() {
        CopyState::Down
    } else if copy.seeding {
        CopyState::Seeding
    } else if copy.pages_pending > 0 {
        CopyState::Repairing
    } else if is_abreast {
        CopyState::Healthy
    } else {
        CopyState::CatchingUp
    };
    let behind = leader.map_or(0, |(_, leader)| {
        leader.log_end.0.saturating_sub(copy.log_end.0)
    });
    CopySummary {
        disk: None,
        node,
        state,
        lag_bytes: feed.map_or(behind, |feed| feed.lag_bytes),
        lag_ms: feed.map_or(0, |feed| feed.lag.as_millis() as u64),
        counts: copy.counts,
        pages_pending: copy.pages_pending,
        pages_unrepairable: copy.pages_unrepairable,
        pages_unconfirmed: copy.pages_unconfirmed,
        pages_rejected: copy.pages_rejected,
        kept_log_bytes: copy.kept_log.bytes,
        kept_log_alarm: copy.kept_log.alarm.as_ref().map(ToString::to_string),
        pages: copy.scrubbed.1,
        scrubbed_to: copy.scrubbed.0,
        verified_to: copy.verified.map(|(passed, _)| passed),
        sweeping: copy.sweeping,
        disk_lies: copy.disk_lies,
        problem: copy.disk_trouble.clone(),
        diverged: false,
        set_aside: Vec::new(),
    }
}

fn summarize_down(node: NodeId, problem: Option<String>) -> CopySummary {
    CopySummary {
        disk: None,
        node,
        state: CopyState::Down,
        lag_bytes: 0,
        lag_ms: 0,
        counts: RepairCounts::default(),
        pages_pending: 0,
        pages_unrepairable: 0,
        pages_unconfirmed: 0,
        pages_rejected: 0,
        kept_log_bytes: 0,
        kept_log_alarm: None,
        pages: 0,
        scrubbed_to: 0,
        verified_to: None,
        sweeping: false,
        disk_lies: false,
        problem,
        diverged: false,
        set_aside: Vec::new(),
    }
}
