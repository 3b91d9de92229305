//! A node's steps from a record that lacks its copy to the deletion of that copy's files.
//!
//! The rules are the product's. Time passes between the steps, so that any fault can fall between them.

use std::time::Duration;

use candor_replica::{Assignment, Clearance, Contents, CopyStatus, DataFolderId, EpochHistory};
use candor_replica::{Input, NodeId, OpeningPlan, ReadFiles, Replica, Verdict};
use candor_store::sabotage::Sabotage;
use rand::RngExt;

use super::moves::first_placement;
use super::process::{Local, REOPEN_AFTER};
use super::world::Cluster;

const STEP_TIME: Duration = Duration::from_millis(15);

/// Meanwhile the node saves no later placement, as one task does both.
pub(super) enum Removal {
    AskingActive(Assignment),
    Closing(Clearance, ReadFiles),
    AskingForHistory(Clearance, ReadFiles),
    Deleting(Clearance, Verdict, DataFolderId),
}

impl Cluster {
    /// Whether the node is to open a copy. It saves what it must before that.
    pub(super) fn prepare_opening(&mut self, node: NodeId) -> bool {
        if !self.swarm.moves_copies {
            return true;
        }
        let (machine, has_files) = (&self.nodes[node], self.has_files(node));
        let record = (machine.process.as_ref()).and_then(|it| it.router.assignment());
        let saved = Some(machine.device.placement.clone()).filter(|it| it.number > 0);
        let plan = OpeningPlan::new(node, (saved, first_placement()), record, has_files);
        if let Some(placement) = plan.save_first {
            self.nodes[node].device.placement = placement;
        }
        plan.run.is_some()
    }

    /// The node reads the record, and saves its placement, starts its copy or begins to remove it.
    pub(super) fn follow_record(&mut self, node: NodeId) {
        self.note_lost_pages(node);
        if !self.reaches_coordinator(node) || self.random.random_bool(self.swarm.noise.coordinator)
        {
            return;
        }
        self.tell_router_of_assignment(node, Duration::ZERO);
        let (record, is_absent) = (self.assignment().clone(), self.process(node).has_no_copy);
        self.show_record(node, &record);
        if is_absent && self.prepare_opening(node) {
            self.process(node).has_no_copy = false;
            self.tell(node, Duration::ZERO, Local::Open);
        }
        if is_absent || self.process(node).removal.is_some() {
            return;
        }
        if let Some(placement) = self.nodes[node].device.placement.successor_in(&record) {
            self.nodes[node].device.placement = placement.clone();
            self.input(node, Input::PlacementSaved(placement));
        }
        if record.dismisses(node, &self.nodes[node].device.placement) {
            let version = record.version;
            self.input(node, Input::AssignmentSeen { version });
            if self.nodes[node].replica().is_some_and(Replica::is_spare) {
                self.take_removal_to(node, Removal::AskingActive(record));
            }
        }
    }

    fn take_removal_to(&mut self, node: NodeId, step: Removal) {
        self.process(node).removal = Some(step);
        self.tell(node, STEP_TIME, Local::Removal);
    }

    /// The copy on `active`, if a question from `node` reaches it, and the answer comes back.
    fn answering(&self, node: NodeId, active: NodeId) -> Option<&Replica> {
        if node != active {
            (self.ping_transit(node, active)).and(self.ping_transit(active, node))?;
        }
        self.nodes[active]
            .replica()
            .filter(|_| self.nodes[active].is_awake())
    }

    pub(super) fn status_told_to(&self, node: NodeId, active: NodeId) -> Option<CopyStatus> {
        self.answering(node, active).map(Replica::status)
    }

    pub(super) fn ask_for_verdict(
        &self,
        node: NodeId,
        clearance: &Clearance,
        files: &ReadFiles,
    ) -> Option<Verdict> {
        let serves = |it: &&Replica| it.serving().is_some() || Sabotage::DeleteOnOldRecord.is_on();
        let active = self
            .answering(node, clearance.record().active)
            .filter(serves)?;
        Some(clearance.judge(files, &EpochHistory::of(active.store())))
    }

    /// Returns whether it has closed in order to be removed.
    pub(super) fn go_on_with_closed_copy(&mut self, node: NodeId) -> bool {
        let is_closing = |it: &mut Removal| matches!(it, Removal::Closing(..));
        let Some(Removal::Closing(clearance, files)) =
            self.process(node).removal.take_if(is_closing)
        else {
            return false;
        };
        self.take_removal_to(node, Removal::AskingForHistory(clearance, files));
        true
    }

    pub(super) fn take_removal_step(&mut self, node: NodeId) {
        match self.process(node).removal.take() {
            Some(Removal::AskingActive(record)) => return self.close_if_cleared(node, record),
            Some(Removal::AskingForHistory(clearance, files)) => {
                if let Some(verdict) = self.ask_for_verdict(node, &clearance, &files) {
                    return self.take_removal_to(
                        node,
                        Removal::Deleting(clearance, verdict, files.folder),
                    );
                }
            }
            Some(Removal::Deleting(clearance, Verdict::SetAside, _)) => {
                self.remove_copy(node, clearance.record(), false);
            }
            Some(Removal::Deleting(clearance, Verdict::Spare(proof), judged)) => {
                let folder = self.nodes[node].device.folder;
                if proof.database_in(folder).is_ok() {
                    assert!(
                        folder == judged,
                        "lost copy: node {node} deletes files that it has never read"
                    );
                    self.remove_copy(node, clearance.record(), true);
                }
            }
            Some(Removal::Closing(..)) | None => unreachable!("no step was due"),
        }
        self.tell(node, REOPEN_AFTER, Local::Open);
    }

    fn close_if_cleared(&mut self, node: NodeId, record: Assignment) {
        let (device, database) = (&self.nodes[node].device, self.swarm.config.database);
        if let Some(active) = self.status_told_to(node, record.active)
            && let Some(clearance) =
                Clearance::for_moved_copy(node, &device.placement, record, &active)
            && let Some(own) = self.nodes[node]
                .replica()
                .filter(|it| it.store().failure().is_none())
        {
            let (folder, contents) = (device.folder, Contents::of(own.store()));
            let files = ReadFiles {
                database,
                folder,
                contents,
            };
            self.process(node).removal = Some(Removal::Closing(clearance, files));
            self.input(node, Input::Dismiss);
        }
    }

    /// Whether the node has closed its copy, and is about to delete or set aside its files.
    pub fn is_about_to_remove_copy(&self, node: NodeId) -> bool {
        let removal = (self.nodes[node].process.as_ref()).and_then(|it| it.removal.as_ref());
        matches!(
            removal,
            Some(Removal::AskingForHistory(..) | Removal::Deleting(..))
        )
    }

    /// Under the running node, whose copy must be closed. The files there happen to be the same.
    pub fn mount_other_folder(&mut self, node: NodeId) {
        self.nodes[node].device.folder.0 += 1;
    }
}
