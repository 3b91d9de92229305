//! What the coordinator keeps against disks that go back together.

use candor_store::Position;
use candor_store::sabotage::Sabotage;

use super::Replica;
use crate::NotedCommit;
use crate::roles::Role;

impl Replica {
    /// After [`crate::Stopping::Now`]: whether its node should wait a little longer.
    pub fn owes_word_of_stop(&self) -> bool {
        matches!(&self.role, Role::Active(active) if active.owes_word_of_stop(&self.cx))
    }

    /// For the node's memory, which must have it before it first votes.
    pub fn unremembered_forcing(&self) -> Option<crate::Seen> {
        self.cx.unremembered_forcing()
    }

    /// If so, the node gives no vote, so that the database waits for an operator.
    pub fn contests(&self, claim: &crate::Seen) -> bool {
        self.cx.contests(claim)
    }

    /// Whether this copy is a published active without an acker, which the nodes' votes may confirm.
    pub fn is_lone_active(&self) -> bool {
        matches!(&self.role, Role::Active(active) if active.waiting(&self.cx).is_some())
    }

    /// Whether the answer to [`crate::Action::AskForConfirmed`] should cover the archived log too.
    pub fn may_be_left_behind(&self) -> bool {
        matches!(&self.role, Role::Candidate(it) if it.may_be_left_behind(&self.cx))
    }

    /// See [`crate::Assignment::skips`]. It is zero unless this copy is the active.
    pub fn skips(&self) -> u64 {
        match &self.role {
            Role::Active(active) => active.assignment.skips,
            _ => 0,
        }
    }

    /// What this copy's node should note in the coordinator. A note never goes down, so a copy has
    /// one only while it serves or streams: any other may hold a fork.
    pub fn commit_to_note(&self, unix_seconds: u64) -> Option<NotedCommit> {
        match &self.role {
            Role::Passive(passive) if passive.session().is_some() => {
                let told = self.cx.told_commit;
                (told.position > Position::START && !Sabotage::OnlyActiveNotes.is_on()).then_some(
                    NotedCommit {
                        unix_seconds,
                        ..told
                    },
                )
            }
            _ => (self.serving()).map(|_| NotedCommit::of(self.store(), unix_seconds)),
        }
    }
}
