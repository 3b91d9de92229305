//! A copy's view of its database's record in the coordinator.
//!
//! One request is out at a time, and only its answers are believed. Watches merely prompt a read,
//! since they may arrive out of order. So an answer that is older than the last really does mean
//! that the coordinator went backwards.

use std::time::Duration;

use candor_store::{Epoch, Position, Store};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::invariant::invariant;
use crate::{Assignment, Watched};

const RETRY_AFTER: Duration = Duration::from_millis(250);
const FRESH_FOR: Duration = Duration::from_secs(1);
/// Only has to cover the step from taking an answer to acting on it.
const WRITABLE_FOR: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
#[expect(
    clippy::large_enum_variant,
    reason = "a copy has one request at a time"
)]
pub enum CoordinatorRequest {
    Read,
    /// Stores `new` if the record equals `expected`. Doing it twice is harmless.
    Swap {
        expected: Assignment,
        new: Assignment,
    },
}

#[derive(Clone, Debug)]
pub struct CoordinatorReply {
    /// The record as it was at some moment after the request was made, and after any swap.
    pub assignment: Assignment,
    /// The highest commit position that the database's nodes have noted.
    pub noted_commit: NotedCommit,
}

/// A commit position that a node has noted in the coordinator. Any of a later timeline is higher.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NotedCommit {
    pub timeline: Epoch,
    pub position: Position,
    /// By that node's wall clock. It is only shown to the operator.
    pub unix_seconds: u64,
}

impl NotedCommit {
    pub fn of(store: &Store, unix_seconds: u64) -> Self {
        Self {
            timeline: store.committed_timeline(),
            position: store.committed(),
            unix_seconds,
        }
    }

    pub fn is_beyond(&self, other: &Self) -> bool {
        (self.timeline, self.position) > (other.timeline, other.position)
    }
}

#[derive(Default)]
pub(crate) struct Coordinator {
    pub known: Option<Assignment>,
    pub noted_commit: NotedCommit,
    pub watched: Option<Watched>,
    /// A swap whose outcome is not known yet.
    proposal: Option<(Assignment, Assignment)>,
    wants_read: bool,
    /// Two, since hints may pass each other.
    last_hints: [Option<u64>; 2],
    in_flight: Option<CoordinatorRequest>,
    not_before: Duration,
    answered_at: Option<Duration>,
    /// When it last answered a swap, unless a request has failed since.
    written_at: Option<Duration>,
}

impl Coordinator {
    pub fn refresh(&mut self) {
        self.wants_read = true;
    }

    /// A watch has shown the record with this version. It shows one twice only after reconnecting.
    pub fn hinted(&mut self, version: u64) {
        if self.last_hints.contains(&Some(version)) {
            self.ask_again();
        }
        self.last_hints = [Some(version), self.last_hints[0]];
        // The watch often shows a copy's own swap before the answer does. A read after that answer
        // would hold up its next swap.
        let is_own =
            |it: &_| matches!(it, CoordinatorRequest::Swap { new, .. } if new.version == version);
        let is_known = (self.known.as_ref()).is_some_and(|known| known.version == version);
        self.wants_read |= !is_known && !self.in_flight.as_ref().is_some_and(is_own);
    }

    /// The coordinator is in reach again, so a request that was sent before is not waited for.
    pub fn ask_again(&mut self) {
        self.wants_read |= self.in_flight.take().is_some();
        self.not_before = Duration::ZERO;
    }

    pub fn proposal(&self) -> Option<&Assignment> {
        self.proposal.as_ref().map(|(_, new)| new)
    }

    /// Proposes to replace the known record. The swap is repeated until it is answered.
    pub fn propose(&mut self, new: Assignment) {
        assert!(self.proposal.is_none(), "one change is in flight at a time");
        self.proposal = self.known.clone().map(|expected| (expected, new));
    }

    /// Stops repeating the swap. It may still have happened, or happen yet.
    pub fn withdraw(&mut self) {
        self.wants_read |= self.proposal.take().is_some();
    }

    /// Its last request did not fail.
    pub fn is_answering(&self) -> bool {
        self.answered_at.is_some()
    }

    pub fn is_fresh(&self, now: Duration) -> bool {
        self.answered_at.is_some_and(|at| now < at + FRESH_FOR)
    }

    /// It has just taken a write. An answer to a read says less: a full etcd still gives those.
    pub fn is_writable(&self, now: Duration) -> bool {
        self.written_at.is_some_and(|at| now < at + WRITABLE_FOR)
    }

    pub fn check_invariants(&self, cx: &Context) {
        if let Some((expected, new)) = &self.proposal {
            invariant!(
                cx,
                new.version > expected.version && new.epoch >= expected.epoch,
                "a proposal moves the record forwards"
            );
            invariant!(
                cx,
                new.candidate == cx.me,
                "a copy proposes only for itself"
            );
        }
        invariant!(
            cx,
            self.in_flight.is_some()
                || !self.has_work()
                || cx.now < self.not_before
                || cx.store.failure().is_some(),
            "a request that is due has been sent"
        );
    }

    pub fn has_work(&self) -> bool {
        self.known.is_none() || self.wants_read || self.proposal.is_some()
    }

    pub fn next_request(&mut self, now: Duration) -> Option<CoordinatorRequest> {
        if self.in_flight.is_some() || now < self.not_before || !self.has_work() {
            return None;
        }
        self.wants_read = false;
        self.in_flight = Some(match self.proposal.clone() {
            Some((expected, new)) => CoordinatorRequest::Swap { expected, new },
            None => CoordinatorRequest::Read,
        });
        self.in_flight.clone()
    }

    /// Takes the answer to the request in flight.
    pub fn answered(&mut self, reply: Option<CoordinatorReply>, now: Duration) -> Answer {
        let Some(request) = self.in_flight.take() else {
            return Answer::Failed;
        };
        let Some(reply) = reply else {
            (self.wants_read, self.not_before) = (true, now + RETRY_AFTER);
            (self.answered_at, self.written_at) = (None, None);
            return Answer::Failed;
        };
        self.answered_at = Some(now);
        self.noted_commit = self.noted_commit.max(reply.noted_commit);
        self.known = Some(reply.assignment.clone());
        match request {
            CoordinatorRequest::Swap { new, .. } => {
                self.written_at = Some(now);
                let ours = self.proposal.take_if(|(_, proposed)| *proposed == new);
                let current = reply.assignment;
                match ours {
                    Some(_) if current == new => Answer::Swapped(new),
                    Some((old, _))
                        if current == new.clone().as_of(current.generation)
                            && (old.serving().is_some() && old.epoch == new.epoch)
                            && old.placement() == new.placement() =>
                    {
                        Answer::SwappedAndDoubted(new, current.into())
                    }
                    _ => Answer::Current(current),
                }
            }
            CoordinatorRequest::Read => Answer::Current(reply.assignment),
        }
    }
}

pub(crate) enum Answer {
    Failed,
    /// The proposal is now the record.
    Swapped(Assignment),
    /// A working active's proposal became the record, and then some node noticed a restore. That is as if
    /// the answer had come a moment earlier, and the doubted record had been read since.
    SwappedAndDoubted(Assignment, Box<Assignment>),
    Current(Assignment),
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;

    /// The request that follows a swap, if the watch shows a record so many versions later meanwhile.
    fn request_after_swap(versions_later: u64) -> Option<CoordinatorRequest> {
        let old = Assignment::new([1, 2, 3].map(NodeId).into());
        let (assignment, now) = (old.successor(), Duration::ZERO);
        let mut coordinator = Coordinator {
            known: Some(old),
            ..Coordinator::default()
        };
        coordinator.propose(assignment.clone());
        coordinator.next_request(now).unwrap();
        coordinator.hinted(assignment.version + versions_later);
        let reply = CoordinatorReply {
            assignment,
            noted_commit: NotedCommit::default(),
        };
        coordinator.answered(Some(reply), now);
        coordinator.next_request(now)
    }

    #[test]
    fn the_watch_prompts_a_read_unless_it_shows_the_swap_in_flight() {
        assert!(request_after_swap(0).is_none());
        assert!(request_after_swap(1).is_some());
    }
}
