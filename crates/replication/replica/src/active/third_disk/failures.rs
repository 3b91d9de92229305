//! Which further disks have failed. Nothing else lets two disks commit (I6).
//!
//! | a disk has failed while | until |
//! |---|---|
//! | its node's link is down | the link is back |
//! | it has owed one position for [`FAILS_AFTER`] | it answers, or for a copy, has caught up |
//! | its copy began to follow with a request that old, as after a handover | it has synced the log of that moment |
//! | the nodes' votes have suspected it for that long | they no longer do |
//! | it refuses log, as a full disk does, or its copy says that it does not work | it takes some |

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_store::Position;

use crate::NodeId;
use crate::context::Context;

/// The one wait that a hung or slow disk costs, if no other can take its place.
pub(super) const FAILS_AFTER: Duration = Duration::from_secs(2);

/// Of the files in which nodes save log as stand-ins. A copy's own failure is in its `Lateness`.
#[derive(Default)]
pub(super) struct Failures {
    silent: BTreeSet<NodeId>,
    refusing: BTreeSet<NodeId>,
    /// The copies that came with a hung disk, and where the log ended then.
    hung: BTreeMap<NodeId, Position>,
}

impl Failures {
    pub fn note_silence(&mut self, node: NodeId) {
        self.silent.insert(node);
    }

    /// The earlier active has waited for it already.
    pub fn note_hung_copy(&mut self, node: NodeId, log_end: Position) {
        self.hung.insert(node, log_end);
        self.note_silence(node);
    }

    pub fn does_copy_still_hang(&mut self, node: NodeId, holds: Position) -> bool {
        if self.hung.get(&node).is_some_and(|&end| holds >= end) {
            self.hung.remove(&node);
            self.silent.remove(&node);
        }
        self.hung.contains_key(&node)
    }

    pub fn note_answer(&mut self, node: NodeId, is_saved: bool) {
        self.forget(node);
        self.refusing.extend((!is_saved).then_some(node));
    }

    pub fn forget(&mut self, node: NodeId) {
        self.silent.remove(&node);
        self.refusing.remove(&node);
    }

    /// Once no log waits for a third disk, nothing would show that one has room again.
    pub fn forget_refusals(&mut self) {
        self.refusing.clear();
    }

    pub fn is_silent(&self, node: NodeId) -> bool {
        self.silent.contains(&node)
    }

    pub fn is_refusing(&self, node: NodeId) -> bool {
        self.refusing.contains(&node)
    }

    pub fn refusing(&self) -> impl Iterator<Item = NodeId> {
        self.refusing.iter().copied()
    }

    /// For a node whose link is up.
    pub fn has_failed(&self, cx: &Context, node: NodeId) -> bool {
        self.is_silent(node) || self.is_refusing(node) || cx.has_long_suspected(node)
    }
}

impl Context {
    pub fn take_suspects(&mut self) {
        self.suspects = self.health.suspects();
        let since = |node| *self.suspected_since.get(node).unwrap_or(&self.now);
        self.suspected_since = self.suspects.keys().map(|it| (*it, since(it))).collect();
    }

    /// One stall can make a suspect. That is a reason to ask other disks first, but not to give this one up.
    pub(super) fn has_long_suspected(&self, node: NodeId) -> bool {
        (self.suspected_since.get(&node)).is_some_and(|&since| self.since(since) >= FAILS_AFTER)
    }
}
