//! Joins the copies to the parts that work for them.

use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_replica::{Action, Input, Replica};

use crate::archive::Archiving;
use crate::commit_notes::CommitNotes;
use crate::confirmed::Confirmations;
use crate::copies::Copies;
use crate::copy::{CopyServices, HostedCopy, Work};
use crate::level_five::HeldReplies;
use crate::level_five::LevelFive;
use crate::node_state::NodeState;
use crate::set_aside::SetAsideCopies;
use crate::stand_in::StandIns;
use crate::vouching::Votes;

/// Passes what a copy asks for to the part that does it.
pub(crate) struct Services {
    pub node: Arc<NodeState>,
    pub copies: Arc<Copies>,
    pub commit_notes: Arc<CommitNotes>,
    pub level_five: Arc<LevelFive>,
    pub stand_ins: Arc<StandIns>,
    pub archiving: Arc<Archiving>,
    pub votes: Arc<Votes>,
    pub confirmations: Arc<Confirmations>,
    pub set_aside: Arc<SetAsideCopies>,
}

impl CopyServices for Services {
    fn start(&self, copy: &Arc<HostedCopy>, generation: u64, action: Action) {
        match action {
            Action::Poll(node, poll) => self.votes.send_poll(node, copy.id, poll),
            Action::FetchArchived(id, it) => {
                self.archiving
                    .fetch_archived(copy.clone(), generation, id, it)
            }
            Action::FetchSetAside(id, it) => {
                self.set_aside
                    .fetch_set_aside(copy.clone(), generation, id, it)
            }
            Action::AskForConfirmed(epoch) => {
                self.confirmations
                    .gather_confirmed(copy.clone(), generation, epoch)
            }
            Action::AskStandIn(node, request) => {
                self.stand_ins.ask_stand_in(node, copy.id, request)
            }
            Action::Note(writer, commit) => {
                let (copy, copies, notes) =
                    (copy.clone(), self.copies.clone(), self.commit_notes.clone());
                self.node.runtime.spawn(async move {
                    let is_saved = notes.note_through(writer, copy.id, commit).await;
                    let input = Input::Noted(writer, commit, is_saved);
                    copy.post(copies, Work::Result(generation, input));
                });
            }
            _ => unreachable!("the copy starts its other actions itself"),
        }
    }

    fn time_for_records(&self) -> Option<u64> {
        self.archiving.time_for_records()
    }

    fn after_work(
        &self,
        id: DatabaseId,
        replica: &Replica,
        held: &mut HeldReplies,
        began: Duration,
    ) {
        held.send_once_noted(&self.level_five, id, replica);
        self.archiving.note_commits(id, replica.store(), began);
    }
}
