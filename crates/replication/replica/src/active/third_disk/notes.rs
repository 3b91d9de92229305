//! Has the coordinator note the commit position, while no disk that the record names takes the log, or a change asks for that.
//!
//! Only the active's node may be cut off from the coordinator. So if that node's note fails, or takes
//! long, the acker's node is asked to write one.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::Context;
use crate::{Action, NodeId, NotedCommit};

const ASK_ACKER_AFTER: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_millis(100);
const JUST_WORKED_FOR: Duration = Duration::from_secs(1);

/// One node that writes notes.
#[derive(Default)]
struct Writer {
    /// The note that it has yet to answer for, and since when.
    asked: Option<(NotedCommit, Duration)>,
    /// When its last note failed, if that did.
    failed_at: Option<Duration>,
}

impl Writer {
    fn ask(&mut self, cx: &mut Context, node: NodeId) {
        if self.asked.is_none() && self.failed_at.is_none_or(|at| cx.since(at) >= RETRY_AFTER) {
            let commit = NotedCommit::of(&cx.store, 0);
            self.asked = Some((commit, cx.now));
            cx.actions.push_back(Action::Note(node, commit));
        }
    }
}

#[derive(Default)]
pub(super) struct Notes {
    writers: BTreeMap<NodeId, Writer>,
    /// This node and the acker's, when a note was last wanted.
    in_use: [Option<NodeId>; 2],
    saved_at: Option<Duration>,
}

impl Notes {
    /// Call it while a note is wanted. Returns when to call it again at the latest.
    pub fn advance(&mut self, cx: &mut Context, acker: Option<NodeId>) -> Option<Duration> {
        self.in_use = [Some(cx.me), acker];
        let own = self.writers.entry(cx.me).or_default();
        own.ask(cx, cx.me);
        let in_time = own.asked.filter(|_| own.failed_at.is_none());
        let late_at = in_time.map(|(_, since)| since + ASK_ACKER_AFTER);
        let late_at = late_at.filter(|&at| at > cx.now);
        if let Some(acker) = acker.filter(|_| late_at.is_none()) {
            self.writers.entry(acker).or_default().ask(cx, acker);
        }
        late_at
    }

    /// Returns whether the coordinator has a note that this active asked for.
    pub fn answered(
        &mut self,
        node: NodeId,
        commit: NotedCommit,
        is_saved: bool,
        now: Duration,
    ) -> bool {
        let Some(writer) = self.writers.get_mut(&node) else {
            return false;
        };
        let is_awaited = writer.asked.take_if(|it| it.0 == commit).is_some();
        if is_awaited {
            writer.failed_at = (!is_saved).then_some(now);
            self.saved_at = is_saved.then_some(now).or(self.saved_at);
        }
        is_awaited && is_saved
    }

    pub fn forget_success(&mut self) {
        self.saved_at = None;
    }

    pub fn has_just_worked(&self, now: Duration) -> bool {
        !self.has_failed() && self.saved_at.is_some_and(|at| now < at + JUST_WORKED_FOR)
    }

    /// Whether the last note of each writer has failed.
    pub fn has_failed(&self) -> bool {
        let has_failed = |node| {
            self.writers
                .get(node)
                .is_some_and(|it| it.failed_at.is_some())
        };
        self.in_use[0].is_some() && self.in_use.iter().flatten().all(has_failed)
    }

    pub fn forget_failures(&mut self) {
        (self.writers.values_mut()).for_each(|it| it.failed_at = None);
    }
}
