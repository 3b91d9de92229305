//! What a node says of itself when another asks.

use std::collections::BTreeMap;
use std::sync::Arc;

use candor_disk::{DatabaseId, ReadPath};
use candor_mail::{Database, QuarantineReport};
use candor_replica::{CopyStatus, SpaceReport, TwoDisks};
use candor_store::StoreError;
use serde::{Deserialize, Serialize};

use crate::DiskReport;
use crate::copies::Copies;
use crate::copy::HostedCopy;
use crate::node_state::NodeState;
use crate::volume::Disks;
use crate::volume::Volumes;
use crate::vouching::Votes;

/// Makes this node's [`NodeReport`].
pub(crate) struct Reports {
    pub node: Arc<NodeState>,
    pub copies: Arc<Copies>,
    pub volumes: Arc<Volumes>,
    pub votes: Arc<Votes>,
    pub disks: Arc<Disks>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    pub build: candor_cluster::Build,
    /// See [`NodeState::level`](crate::NodeState::level).
    pub level: u64,
    pub copies: BTreeMap<DatabaseId, CopyReport>,
    /// Of the databases that are active here, and have lost pages.
    pub quarantines: BTreeMap<DatabaseId, QuarantineReport>,
    /// The paths of the files that this node keeps for an operator to look at.
    pub set_aside: Vec<(DatabaseId, String)>,
    pub read_path: ReadPath,
    /// Absent if the disk does not tell its size.
    pub space: Option<SpaceReport>,
    /// Why it gives no vote on the coordinator's records.
    pub no_vote: Option<String>,
    /// Empty if the data folder is its only disk.
    pub disks: Vec<DiskReport>,
    /// See [`Copies::unsettled_databases`](crate::Copies::unsettled_databases).
    pub unsettled: Vec<DatabaseId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CopyReport {
    Open(Box<CopyStatus>),
    /// With the reason.
    Closed(String),
}

impl Copies {
    /// Those in which work on a mailbox has failed within `time`, though no disk was at fault.
    pub fn databases_broken_within(&self, time: std::time::Duration) -> Vec<DatabaseId> {
        let now = self.node.now().monotonic;
        let copies = self.values();
        let broken = copies.filter(|it| it.last_broken.lock().is_some_and(|at| now < at + time));
        broken.map(|it| it.id).collect()
    }

    /// Of those that are active here.
    pub fn databases_on_two_disks(&self) -> BTreeMap<DatabaseId, TwoDisks> {
        let two_disks = |copy: &HostedCopy| copy.inspect(|it| it.replica().two_disks()).ok()?;
        (self.iter())
            .filter_map(|(&id, copy)| Some((id, two_disks(copy)?)))
            .collect()
    }

    /// See [`Database::accounts_to_pack`].
    pub fn accounts_to_pack(&self) -> BTreeMap<DatabaseId, u64> {
        (self.iter())
            .filter_map(|(&id, copy)| Some((id, copy.inspect(Database::accounts_to_pack).ok()?)))
            .collect()
    }
}

impl Disks {
    /// Those that were caught again and again, last within a day, even if they have been forgiven since.
    pub fn disks_that_kept_lying(&self) -> Vec<crate::DiskNumber> {
        let (mut all, now) = (self.volumes.all(), self.node.now().monotonic);
        all.retain(|it| {
            it.pacer
                .lies(now)
                .is_some_and(|it| it.is_beyond_tolerance())
        });
        all.iter().map(|it| it.number).collect()
    }
}

impl Reports {
    /// A copy stops in the same way whether it leaves the node or only its disk.
    fn report_of(&self, copy: &HostedCopy) -> CopyReport {
        match copy.report() {
            CopyReport::Closed(why)
                if why == StoreError::Moved.to_string()
                    && self.node.hosts(copy.id).contains(&self.node.me()) =>
            {
                CopyReport::Closed("it is letting go of its disk".into())
            }
            report => report,
        }
    }

    pub(crate) fn own_report(&self) -> NodeReport {
        let copies = self
            .copies
            .iter()
            .map(|(&id, copy)| (id, self.report_of(copy)));
        let quarantines = self.copies.iter().filter_map(|(&id, copy)| {
            let report = copy.inspect(Database::quarantine).ok()?;
            (report.page_count > 0).then_some((id, report))
        });
        let disks = self.disks.disk_reports();
        NodeReport {
            build: candor_cluster::Build::this().clone(),
            level: self.node.level(),
            quarantines: quarantines.collect(),
            copies: copies.collect(),
            set_aside: self.volumes.set_aside_entries(),
            read_path: self.volumes.read_path(),
            space: self.disks.space_for_copies(&disks),
            no_vote: self.votes.why_no_vote(),
            disks,
            unsettled: self.copies.unsettled_databases(),
        }
    }
}
