//! What the coordinator keeps against disks that go back together.

use candor_store::Position;
use candor_store::sabotage::Sabotage;

use super::Replica;
use crate::roles::Role;
use crate::{Assignment, NodeId, NotedCommit};

/// Where the commits that a copy has answered lie.
#[derive(Clone, Debug)]
pub struct Holders {
    pub active: NodeId,
    /// A passive that has them all. It is unknown once the copy has stepped down.
    pub acker: Option<NodeId>,
    /// The other copies: one, or two while a move closes.
    pub others: Vec<NodeId>,
    /// If so, a failover hears them, or else the record that drops them has the commit position.
    pub are_others_ackers: bool,
}

impl Replica {
    /// For the third parties of format level 5.
    pub fn holders(&self) -> Holders {
        let (active, cx) = (self.cx.me, &self.cx);
        let (placement, acker) = match &self.role {
            Role::Active(it) => (it.assignment.placement(), it.acker_with_all_commits(cx)),
            _ => (cx.placement.clone(), None),
        };
        let is_other = |node: &NodeId| *node != active && Some(*node) != acker;
        let others = Vec::from_iter(placement.voters().filter(is_other));
        let lists_others = |it: &Assignment| others.iter().all(|node| it.ackers.contains(node));
        Holders {
            active,
            acker,
            are_others_ackers: matches!(&self.role, Role::Active(it) if lists_others(&it.assignment))
                && cx.coordinator.proposal().is_none_or(lists_others),
            others,
        }
    }

    /// Its files have come from a faulty disk. Until they are verified, this disk is blamed for none of their pages.
    pub fn expect_old_damage(&mut self) {
        self.repair.brought_before = self.cx.store.end().position;
    }

    /// After [`crate::Stopping::Now`]: whether its node should wait a little longer.
    pub fn owes_word_of_stop(&self) -> bool {
        self.is_amid_activation()
            || matches!(&self.role, Role::Active(active) if active.owes_word_of_stop(&self.cx))
    }

    /// If so, its node should not stop yet.
    pub fn is_amid_activation(&self) -> bool {
        self.role.is_amid_activation(&self.cx)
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

    /// Whether the answer to [`crate::Action::AskForConfirmed`] should cover the positions that third parties
    /// saved at format level 5.
    pub fn asks_for_saved_commits(&self) -> bool {
        matches!(&self.role, Role::Candidate(it) if it.claim.stand_ins.is_none())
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
