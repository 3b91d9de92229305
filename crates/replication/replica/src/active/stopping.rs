//! An active whose node stops leaves word of its last commit in the coordinator.

use std::time::Duration;

use super::Active;
use crate::context::Context;
use crate::roles::Role;
use crate::{Assignment, CleanStop, Stopping};

/// A claim that takes longer waits for something that a stopping node cannot give it.
const PUBLISHED_WITHIN: Duration = Duration::from_secs(2);

impl Role {
    /// A claim deposes the only copy that could leave word, so the next must be published before anybody goes.
    pub fn is_amid_activation(&self, cx: &Context) -> bool {
        let is_unpublished = |record: &Assignment| record.epoch > record.published_epoch;
        cx.coordinator.proposal().is_some_and(is_unpublished)
            || match self {
                Self::Leaderless(_) => false,
                Self::Passive(passive) => {
                    !passive.is_caught_up()
                        && cx.since(passive.began) < PUBLISHED_WITHIN
                        && (cx.coordinator.known.as_ref())
                            .is_some_and(|it| it.published_epoch < passive.epoch)
                }
                Self::Candidate(candidate) => cx.since(candidate.began) < PUBLISHED_WITHIN,
                Self::Active(active) => !active.is_published(),
            }
    }
}

impl Context {
    pub fn has_stopped(&self) -> bool {
        self.stopping == Some(Stopping::Now)
    }
}

impl Active {
    /// One whose record the coordinator has lost has no word to give.
    pub fn owes_word_of_stop(&self, cx: &Context) -> bool {
        self.assignment.clean_stop.is_none() && !self.is_in_doubt(cx)
    }

    pub(super) fn leave_word_of_stop(&self, cx: &mut Context) {
        if self.owes_word_of_stop(cx) {
            let id = cx.store.epoch_ids().last().copied();
            let stop = CleanStop {
                epoch: self.epoch(),
                position: cx.store.committed().max(self.opened),
                id: id.filter(|it| it.position() >= self.opened),
            };
            cx.coordinator.propose(Assignment {
                clean_stop: Some(Box::new(stop)),
                ..self.assignment.successor()
            });
        }
    }
}
