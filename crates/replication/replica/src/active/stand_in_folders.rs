//! Keeps the record true about where the stand-ins save their log (I11), and about those that went unheard.
//!
//! A node whose disk is not mounted says truthfully that it has nothing. So an activation takes only the
//! answer from the folder that the record names, and log that was saved in any other does not count.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_store::{Lsn, Position};

use super::Active;
use crate::context::{Context, EPOCHS_LISTED};
use crate::stand_in::{Answer, Release, Request, STAND_IN_FOLDER_LEVEL};
use crate::{Assignment, DataFolderId, NodeId, NotedCommit};

const GREET_AGAIN_AFTER: Duration = Duration::from_secs(1);
const MAX_UNHEARD_EPOCHS: usize = 8;

#[derive(Default)]
pub(super) struct StandInFolders {
    /// As each node last told it, while its link lasts.
    told: BTreeMap<NodeId, DataFolderId>,
    greeted_at: BTreeMap<NodeId, Duration>,
}

impl StandInFolders {
    pub fn forget(&mut self, node: NodeId) {
        self.told.remove(&node);
        self.greeted_at.remove(&node);
    }
}

impl Active {
    /// Call it before the answer is heard. Log that was saved in another folder counts as refused.
    pub fn check_folder(
        &mut self,
        cx: &Context,
        node: NodeId,
        folder: Option<DataFolderId>,
        answer: &mut Answer,
    ) {
        (self.stand_in_folders.told).extend(folder.map(|it| (node, it)));
        let mut records = cx
            .coordinator
            .proposal()
            .into_iter()
            .chain([&self.assignment]);
        if records.any(|it| it.is_other_folder(node, folder)) {
            match answer {
                Answer::Saved { range, .. } => *range = None,
                Answer::SavedCommit { commit, .. } => *commit = None,
                _ => {}
            }
        }
    }

    /// Asks the stand-ins for their folders, and proposes those that the record lacks.
    pub(super) fn record_stand_in_folders(&mut self, cx: &mut Context) {
        if cx.level < STAND_IN_FOLDER_LEVEL || !self.is_published() || cx.has_stopped() {
            return;
        }
        let (record, folders) = (&self.assignment, &mut self.stand_in_folders);
        let named = || record.stand_ins.iter().flatten().copied();
        for node in named().filter(|it| !folders.told.contains_key(it)) {
            let is_due = |&at| cx.since(at) >= GREET_AGAIN_AFTER;
            if cx.reaches(node) && folders.greeted_at.get(&node).is_none_or(is_due) {
                folders.greeted_at.insert(node, cx.now);
                cx.ask_stand_in(node, Request::Greet);
            }
        }
        let recorded = |node| record.stand_in_folders.get(&node).copied();
        let wanted = |node| {
            self.stand_in_folders
                .told
                .get(&node)
                .copied()
                .or(recorded(node))
        };
        // One write takes them all, unless one is slow to answer.
        let is_awaited = |node| wanted(node).is_none() && cx.reaches(node);
        let is_early = |node| {
            let greeted_at = self.stand_in_folders.greeted_at.get(&node);
            is_awaited(node) && greeted_at.is_some_and(|&at| cx.since(at) < crate::TICK)
        };
        if named().all(|it| wanted(it) == recorded(it))
            || named().any(is_early)
            || cx.coordinator.proposal().is_some()
            || self.is_in_doubt(cx)
            || self.waiting(cx).is_some()
        {
            return;
        }
        let mut next = Assignment {
            stand_in_folders: named().filter_map(|it| Some((it, wanted(it)?))).collect(),
            ..record.successor()
        };
        // An activation will no longer wait for the folder that goes.
        if named().any(|it| record.is_other_folder(it, wanted(it))) {
            next.commit_at_drop = Some(NotedCommit::of(&cx.store, 0));
        }
        cx.coordinator.propose(next);
    }

    /// Call it on the record that publishes this epoch.
    pub(super) fn note_unheard_stand_ins(&self, cx: &Context, next: &mut Assignment) {
        if self.has_unheard_stand_in && !self.is_published() && cx.level >= STAND_IN_FOLDER_LEVEL {
            let epochs = &mut next.unheard_epochs;
            epochs.push(self.assignment.published_epoch);
            epochs.drain(..epochs.len().saturating_sub(MAX_UNHEARD_EPOCHS));
        }
    }

    pub(super) fn release_up_to(&self, cx: &Context, point: Lsn) -> Release {
        let mut kept = cx.store.runs_from(Position::START);
        kept.drain(..kept.len().saturating_sub(EPOCHS_LISTED));
        Release {
            point,
            kept,
            unheard_epochs: self.assignment.unheard_epochs.clone(),
        }
    }
}
