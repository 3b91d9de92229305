//! A copy that has moved away may be the last source of a page (I9). So it supplies pages until two
//! of the database's copies have read every page right, in a pass that began after it asked.
//! Their side is `repair::patrol::spare`.
//!
//! The new copy of a cancelled move also waits for each active that it told it was ready. That one
//! may be paused, and finish the move on waking if the coordinator has gone back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_store::sabotage::Sabotage;

use crate::active::FINISH_PROBE_LIFETIME;
use crate::context::Context;
use crate::{EpochHistory, Message, NodeId, Placement};

/// Each side repeats itself at every patrol, so anything older no longer holds.
const WORD_LIFETIME: Duration = Duration::from_secs(2);
/// A link that is in use lasts this long only if the node behind it has run for longer than a probe lives.
const FINISHER_AWAKE_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Dismissals {
    /// If this copy is dismissed: the placement's number, and the ticket under which it asks.
    ticket: Option<(u64, u64)>,
    /// When it drew that ticket.
    since: Duration,
    /// It has saved that it is about to replace a copy, and not that it has.
    was_closing: bool,
    /// The actives that may have heard from it since, and so may finish the move.
    finishers: BTreeSet<NodeId>,
    /// When one of them that has lost its own copy was last out of reach.
    finisher_away_at: Option<Duration>,
    /// False until the placement that it was opened with has come in.
    has_placement: bool,
    /// When each copy last answered that ticket.
    whole: BTreeMap<NodeId, Duration>,
    /// When each dismissed copy last offered its pages to this one.
    sources: BTreeMap<NodeId, Duration>,
}

impl Context {
    pub fn is_dismissed(&self) -> bool {
        (self.coordinator.known.as_ref()).is_some_and(|it| it.dismisses(self.me, &self.placement))
    }

    pub fn note_saved_placement(&mut self, placement: &Placement) {
        if self.placement.copies.is_empty() {
            self.placement.clone_from(placement);
        }
        self.recall_placement(placement);
        self.saved_placement = placement.number;
        if placement.has_voter(self.me) {
            self.dismissals.was_closing = !placement.copies.contains(&self.me);
        }
        let is_opening = !std::mem::replace(&mut self.dismissals.has_placement, true);
        if placement.copies.contains(&self.me) {
            self.dismissals.finishers.clear();
        } else if is_opening && placement.number > 0 {
            // Whom it told before the restart is not saved.
            self.dismissals.finishers.extend(&placement.copies);
        }
    }

    pub fn note_ack_to(&mut self, active: NodeId) {
        if self.dismissals.was_closing {
            self.dismissals.finishers.insert(active);
        }
    }

    /// Whether this copy could yet swap `node` in, on what it has heard from it.
    pub fn may_swap_in(&self, node: NodeId) -> bool {
        let closing = self.coordinator.known.as_ref().and_then(|it| it.closing);
        closing.is_some_and(|it| it.joining == node)
    }

    /// The node's regular call.
    pub fn ask_if_dismissed(&mut self, is_misleading: bool) {
        let Some(known) = self.coordinator.known.as_ref() else {
            return;
        };
        if known.hosts().any(|host| host == self.me) {
            self.dismissals.ticket = None;
        }
        if !self.is_dismissed() {
            return self.tell_undone_placement();
        }
        let (number, mut asked) = (known.placement_number, known.copies.clone());
        let has_left =
            |it: &NodeId| !asked.contains(it) && !self.quorum.voters.removed.contains(it);
        let left = Vec::from_iter(self.dismissals.finishers.iter().copied().filter(has_left));
        if left.iter().any(|it| !self.up.contains(it)) {
            self.dismissals.finisher_away_at = Some(self.now);
        }
        // These do not answer. The frames keep their links from dozing, so that a pause shows.
        asked.extend(left);
        let ticket = match self.dismissals.ticket {
            Some((of, ticket)) if of == number => ticket,
            _ => {
                self.dismissals.whole.clear();
                self.dismissals.since = self.now;
                self.nonce.wrapping_add(self.next_id())
            }
        };
        self.dismissals.ticket = Some((number, ticket));
        let message = Message::Dismissed {
            ticket,
            history: EpochHistory::of(&self.store),
            has_pages: self.store.has_pages() && self.disk_works() && !is_misleading,
        };
        (asked.into_iter()).for_each(|node| self.send(node, message.clone()));
    }

    /// No record dismisses a copy that has saved a later placement, though a restore of the
    /// coordinator may have undone that for good.
    fn tell_undone_placement(&mut self) {
        if let Some(known) = &self.coordinator.known
            && let Some(active) = known.serving()
            && known.placement_number < self.placement.number
            && known.hosts().all(|host| host != self.me)
        {
            self.send(active, Message::Undone(self.placement.clone()));
        }
    }

    pub fn note_whole(&mut self, node: NodeId, ticket: u64) {
        if self.dismissals.ticket.is_some_and(|it| it.1 == ticket) {
            self.dismissals.whole.insert(node, self.now);
        }
    }

    pub fn is_spare(&self) -> bool {
        if Sabotage::DeleteLastSource.is_on() || Sabotage::DeleteOnOldRecord.is_on() {
            return true;
        }
        let Some((known, (number, _))) =
            self.coordinator.known.as_ref().zip(self.dismissals.ticket)
        else {
            return false;
        };
        let said = known
            .copies
            .iter()
            .filter_map(|it| self.dismissals.whole.get(it));
        let whole = said.filter(|&&at| self.since(at) < WORD_LIFETIME).count();
        // A node that has no copy any more cannot answer.
        let has_run = (self.dismissals.finisher_away_at)
            .is_none_or(|at| self.since(at) >= FINISHER_AWAKE_FOR);
        let has_released = |node: &NodeId| match known.copies.contains(node) {
            true => self.dismissals.whole.contains_key(node),
            false => {
                (self.up.contains(node) && has_run) || self.quorum.voters.removed.contains(node)
            }
        };
        // Time for a swap that is on its way, and for such a node's probe to expire.
        let is_echo_void = !self.dismissals.was_closing
            || self.since(self.dismissals.since) >= FINISH_PROBE_LIFETIME;
        number == known.placement_number
            && whole >= 2
            && is_echo_void
            && self.dismissals.finishers.iter().all(has_released)
    }

    /// No page is read after a restart until the fate of the log's tail is known, and nobody
    /// feeds a dismissed copy.
    pub fn settle_tail(&mut self, from: NodeId, active: &EpochHistory) {
        let serves = (self.coordinator.known.as_ref()).is_some_and(|it| it.active == from);
        if serves
            && self.is_dismissed()
            && self.store.is_recovering()
            && let Some(end) = active.committed_part_of(&EpochHistory::of(&self.store))
            && self.cut(end).is_ok()
        {
            self.store.commit(end);
        }
    }

    /// Returns whether the node was no source before.
    pub fn note_dismissed_source(&mut self, node: NodeId) -> bool {
        let last = self.dismissals.sources.insert(node, self.now);
        last.is_none_or(|at| self.since(at) >= WORD_LIFETIME)
    }

    /// The peers and the dismissed copies that can be asked for a page now.
    pub fn page_sources(&self) -> Vec<NodeId> {
        let mut nodes = self.peers();
        for (&node, &at) in &self.dismissals.sources {
            if self.since(at) < WORD_LIFETIME && !nodes.contains(&node) {
                nodes.push(node);
            }
        }
        nodes.retain(|node| self.up.contains(node));
        nodes
    }

    /// A suspect is slow, and a dismissed copy is behind.
    pub fn is_last_choice(&self, node: NodeId) -> bool {
        self.suspects(node) || !self.is_peer(node)
    }
}
