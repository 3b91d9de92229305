//! Carries out a move (`journal/moving-a-copy.md`). Each step is one swap of the record, so any
//! later active goes on from there.
//!
//! ```text
//!        begin           the new copy is verified           the copies have saved that
//! none ---------> moving -------------------------> closing --------------------------> none
//!      <---------        <-------------------------
//!        cancel           cancelled, or it is not fit
//! ```

use std::time::Duration;

use candor_store::Position;
use candor_store::sabotage::Sabotage;

use super::{Active, Feed, HAND_OVER_EVERY};
use crate::context::Context;
use crate::message::Ack;
use crate::{Assignment, Message, Move, MoveOrder, NodeId, Notice, Placement, Proof};

/// A closing move waits this long for a copy that does not keep up. Then it goes on, or back,
/// without that copy.
const ABSENT_COPY_TIMEOUT: Duration = Duration::from_secs(5);
/// Time enough for another acker to draw level, and short in case the move does not finish.
const SUSPEND_LEAVING_ACKER_FOR: Duration = Duration::from_secs(1);
/// The new copy of a move that is cancelled while it closes keeps its files for at least this long.
pub(crate) const FINISH_PROBE_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Mover {
    order: Option<MoveOrder>,
    /// When this active first saw the move closing, and the record's version then.
    closing_since: Option<(Duration, u64)>,
    /// The probe that was sent after it decided to reopen the move, and the record's version then.
    reopening: Option<(Proof, u64)>,
    /// The probe that the joining copy must echo before the move finishes, and when it was sent.
    finishing: Option<(Proof, Duration)>,
    /// The record's version when a quorum had saved that the move is closing.
    voted_in: Option<u64>,
    /// This active has proposed the swap that finishes the closing move.
    pub has_tried_to_finish: bool,
    /// A number beyond a placement that a restore has undone, and the probe that was sent since.
    outnumbering: Option<(u64, Proof)>,
}

impl Active {
    pub fn order_move(&mut self, order: MoveOrder) {
        self.mover.order = Some(order);
    }

    /// The passives that may be ackers or successors: all but the joining one.
    pub(super) fn copy_feeds(&self) -> impl Iterator<Item = (&NodeId, &Feed)> + Clone {
        (self.feeds.iter()).filter(|(node, _)| self.assignment.copies.contains(node))
    }

    /// Call it before `next` replaces the record.
    pub(super) fn follow_placement(&mut self, cx: &mut Context, next: &Assignment) {
        match (self.assignment.moving, next.moving) {
            (None, Some(begun)) => cx.notice(Notice::MoveBegun(begun)),
            (Some(ended), None) if next.copies.contains(&ended.joining) => {
                cx.notice(Notice::MoveFinished(ended));
            }
            (Some(ended), None) => cx.notice(Notice::MoveCancelled(ended)),
            _ => {}
        }
        if next.placement_number != self.assignment.placement_number {
            (self.mover.closing_since, self.mover.reopening) = (None, None);
            (self.mover.outnumbering, self.mover.has_tried_to_finish) = (None, false);
            (self.mover.voted_in, self.mover.finishing) = (None, None);
        }
        let is_fed = |node: &NodeId| next.hosts().any(|host| host == *node);
        self.feeds.retain(|node, _| is_fed(node));
        self.divergences.retain(|node, _| is_fed(node));
        for node in next.hosts().filter(|&node| node != cx.me) {
            (self.feeds.entry(node)).or_insert_with(|| Feed::new(node, cx.now));
        }
    }

    /// How far two of the copies-to-be have this log, while a move is closing. Without this limit
    /// a deposed active could go on with the leaving copy, after a restore of the coordinator.
    pub(super) fn jointly_held(&self, cx: &Context) -> Position {
        let Some(next_copies) = self.assignment.next_copies() else {
            return cx.store.end().position;
        };
        let durable = |node: NodeId| match self.feeds.get(&node) {
            Some(feed) => feed.durable().unwrap_or_default(),
            None => cx.store.end().position,
        };
        let mut held: Vec<_> = next_copies.into_iter().map(durable).collect();
        held.sort();
        held.into_iter().nth_back(1).unwrap_or_default()
    }

    /// A passive says only once that it is verified or has saved a placement, and that may be lost.
    /// So may the hint that makes it read the record.
    pub(super) fn patrol_move(&mut self, cx: &mut Context) {
        if self.assignment.moving.or(self.assignment.closing).is_none() {
            return;
        }
        self.refresh_acks(cx);
        let is_behind = |ack: Ack| {
            ack.placement < self.assignment.placement_number
                || (ack.verified_for).is_some_and(|it| it != self.assignment.move_begun_in)
        };
        for (&node, feed) in &self.feeds {
            if feed.ack.is_some_and(is_behind) {
                cx.send(node, Message::CoordinatorBehind);
            }
        }
    }

    /// The record after the move's next step, if one is due.
    pub(super) fn next_move_step(&mut self, cx: &mut Context) -> Option<Assignment> {
        if !self.is_published() {
            return None;
        }
        if let Some(order) = (self.mover.order.take()).filter(|it| it.applies_to(&self.assignment))
        {
            let mut next = self.assignment.successor();
            next.moving = order.wanted;
            if order.wanted.is_some() {
                next.move_begun_in = next.version;
                // An entry from an earlier stay would make the new copy a witness of what it never saw.
                (next.members).retain(|node, _| self.assignment.copies.contains(node));
            }
            return Some(next);
        }
        let Some(closing) = self.assignment.closing else {
            return (self.outnumber(cx)).or_else(|| self.close(cx, self.assignment.moving?));
        };
        let first = (cx.now, self.assignment.version);
        let (since, version) = *self.mover.closing_since.get_or_insert(first);
        let is_overdue = cx.since(since) >= ABSENT_COPY_TIMEOUT;
        if self.assignment.moving != Some(closing)
            || closing.leaving == cx.me
            || self.mover.reopening.is_some()
            || (is_overdue && !self.is_fit_to_join(cx, closing.joining))
        {
            return self.reopen(cx, is_overdue);
        }
        let may_finish = self.may_finish(cx, closing, is_overdue, version);
        // Votes that came after the watch had ended may have missed a failover. So it must show a
        // write that was made after them.
        let is_alone = !(self.copy_feeds()).any(|(_, feed)| self.has_saved_placement(feed));
        if may_finish && is_alone && !self.tally(cx, version).majority_confirms(self.epoch()) {
            let voted_in = *self.mover.voted_in.get_or_insert(self.assignment.version);
            if voted_in == self.assignment.version {
                return Some(self.assignment.successor());
            } else if !self.may_move_alone(cx, voted_in.saturating_add(1)) {
                return None;
            }
        }
        match may_finish && self.has_just_heard(cx, closing.joining) {
            true => self.finish(cx, closing, version),
            false => None,
        }
    }

    /// What this copy heard before a pause may be about a copy that has been removed since.
    fn has_just_heard(&mut self, cx: &mut Context, node: NodeId) -> bool {
        (self.mover.finishing).take_if(|(_, sent)| cx.since(*sent) >= FINISH_PROBE_LIFETIME);
        let Some((proof, _)) = self.mover.finishing else {
            self.mover.finishing = Some((self.request_proof(), cx.now));
            self.ship(cx);
            return false;
        };
        (self.feeds[&node].ack).is_some_and(|ack| ack.probe >= proof.0)
    }

    /// A node without a copy in the record has saved this placement. That can have no active of its
    /// own while two of its copies obey this one, and two of its copies-to-be.
    pub fn note_undone(&mut self, placement: &Placement) {
        let next = (placement.closing).map(|it| it.applied_to(&placement.copies));
        let shares_two = |side: &Vec<NodeId>| {
            let shared = side.iter().filter(|it| self.assignment.copies.contains(it));
            shared.count() >= 2
        };
        // As in a reopening, the number passes a finish.
        if let Some(number) = placement.number.checked_add(2)
            && placement.number > self.assignment.placement_number
            && next.iter().chain([&placement.copies]).all(shares_two)
            && self.mover.outnumbering.is_none_or(|it| it.0 < number)
        {
            self.mover.outnumbering = Some((number, self.request_proof()));
        }
    }

    /// The record that dismisses that node, once every copy has obeyed, and none knows of a later move.
    fn outnumber(&self, cx: &Context) -> Option<Assignment> {
        let (number, proof) = self.mover.outnumbering?;
        let agrees = |ack: Ack| ack.probe >= proof.0 && ack.placement <= number;
        let mut acks = self.copy_feeds().map(|(_, feed)| feed.ack);
        (cx.placement.number <= number && acks.all(|it| it.is_some_and(agrees))).then(|| {
            Assignment {
                placement_number: number,
                ..self.assignment.successor()
            }
        })
    }

    /// Whether a closing move may have finished, though every old copy still obeys this active.
    /// A successor's epoch would be on both others, unless one has since saved that it has left.
    pub(super) fn may_have_finished(&self) -> bool {
        let mut acks = self.copy_feeds().filter_map(|(_, feed)| feed.ack);
        self.mover.has_tried_to_finish
            || acks.any(|ack| ack.placement > self.assignment.placement_number)
    }

    /// The leaving copy would hand the database straight back. So an active that still works gives
    /// the move time to finish first.
    pub(super) fn shunned_successor(&self, cx: &Context) -> Option<NodeId> {
        let may_finish =
            self.assignment.closing.is_some() || cx.since(self.began) < ABSENT_COPY_TIMEOUT;
        let is_stranded = (self.alone_since).is_some_and(|it| cx.since(it) >= HAND_OVER_EVERY);
        let works = cx.disk_works() && !is_stranded;
        (self.assignment.moving.map(|it| it.leaving)).filter(|_| may_finish && works)
    }

    fn is_fit_to_join(&self, cx: &Context, node: NodeId) -> bool {
        let feed = &self.feeds[&node];
        feed.keeps_up(cx)
            && (feed.ack).is_some_and(|ack| {
                let is_verified = ack.verified_for == Some(self.assignment.move_begun_in);
                ack.disk_works && (is_verified || Sabotage::FinishMoveUnverified.is_on())
            })
    }

    fn close(&mut self, cx: &mut Context, moving: Move) -> Option<Assignment> {
        let is_alone = !self.copy_feeds().any(|(_, feed)| feed.keeps_up(cx));
        if !self.is_fit_to_join(cx, moving.joining) || (is_alone && !self.may_move_alone(cx, 0)) {
            return None;
        }
        if moving.leaving == cx.me {
            self.make_way(cx);
            return None;
        }
        // A copy may have saved a placement that a restore of the coordinator has undone.
        let saved = self.feeds.values().filter_map(|it| Some(it.ack?.placement));
        let highest = saved.fold(cx.placement.number, u64::max);
        Some(Assignment {
            closing: Some(moving),
            placement_number: highest.checked_add(1)?,
            ..self.assignment.successor()
        })
    }

    /// Hands over, since the active's own copy is the one to leave.
    fn make_way(&mut self, cx: &mut Context) {
        if let Some(node) = self.next_successor(cx, |ack| ack.disk_works) {
            self.hand_over(cx, node, false);
        }
    }

    fn has_saved_placement(&self, feed: &Feed) -> bool {
        (feed.ack).is_some_and(|ack| ack.placement >= self.assignment.placement_number)
    }

    /// Whether the new copy is fit, and enough copies would remember the move after a restore.
    fn may_finish(&self, cx: &Context, closing: Move, is_overdue: bool, version: u64) -> bool {
        let number = self.assignment.placement_number;
        let has_saved = |feed: &Feed| self.has_saved_placement(feed);
        let mut staying = (self.copy_feeds()).filter(|(node, _)| **node != closing.leaving);
        // If a staying copy is absent, the leaving one remembers in its stead, or else a quorum.
        // One that follows, but cannot read the record, is as good as absent.
        let is_remembered = is_overdue || staying.all(|(_, feed)| has_saved(feed));
        let is_alone = !self.copy_feeds().any(|(_, feed)| has_saved(feed));
        // An acker that answers will commit more, and the new copy then reads its pages again.
        let joining = self.feeds[&closing.joining].ack;
        is_remembered
            && (!is_alone || self.may_move_alone(cx, version))
            && (is_overdue || joining.is_some_and(|ack| !ack.is_verified_short))
            && cx.saved_placement >= number
            && has_saved(&self.feeds[&closing.joining])
            && self.is_fit_to_join(cx, closing.joining)
    }

    fn finish(&mut self, cx: &Context, closing: Move, version: u64) -> Option<Assignment> {
        let mut next = self.assignment.successor();
        // A trial write, as before any removal of an acker.
        if !cx.coordinator.is_writable(cx.now) {
            return Some(next);
        }
        // The leaving copy will no longer be asked for commits, so another acker must hold them all.
        // Under load that may never happen while the leaving copy counts.
        self.ackers
            .suspend(closing.leaving, cx.now + SUSPEND_LEAVING_ACKER_FOR);
        let has_all = |(&node, feed): (&NodeId, &Feed)| {
            let is_staying_acker = node != closing.leaving && feed.is_listed_in(&self.assignment);
            (is_staying_acker || node == closing.joining)
                && feed.durable() >= Some(cx.store.committed())
        };
        if !self.feeds.iter().any(has_all) {
            return None;
        }
        let (number, joining) = (next.placement_number, &self.feeds[&closing.joining]);
        next.copies = closing.applied_to(&next.copies);
        (next.moving, next.closing, next.placement_number) = (None, None, number.checked_add(1)?);
        next.preferred = (next.preferred).map(|node| closing.applied_to(&[node])[0]);
        next.ackers.retain(|&node| node != closing.leaving);
        next.commit_at_drop = Some(crate::NotedCommit::of(&cx.store, 0));
        next.ackers.push(closing.joining);
        next.members.remove(&closing.leaving);
        next.enrol(closing.joining, joining.follower.0, joining.follower.1);
        self.ackers.forget_mark(closing.leaving);
        self.mover.has_tried_to_finish = true;
        // Claimed in the same swap, so that the new copy never counts in the old timeline.
        self.on_operators_word(cx, version, next)
    }

    /// The move may have finished, and a restored coordinator have forgotten that. Then the new
    /// copies may have another active, unless two of them still obey this one.
    fn reopen(&mut self, cx: &mut Context, is_overdue: bool) -> Option<Assignment> {
        let (proof, version) = match self.mover.reopening {
            Some(decided) => decided,
            None => {
                let proof = self.request_proof();
                self.ship(cx);
                *self
                    .mover
                    .reopening
                    .insert((proof, self.assignment.version))
            }
        };
        let next_copies = self.assignment.next_copies()?;
        let feeds = || next_copies.iter().filter_map(|node| self.feeds.get(node));
        let has_echoed = |feed: &&Feed| feed.ack.is_some_and(|ack| ack.probe >= proof.0);
        let obeying =
            feeds().filter(has_echoed).count() + usize::from(next_copies.contains(&cx.me));
        let are_absent = is_overdue && feeds().filter(|it| !it.keeps_up(cx)).count() >= 2;
        let mut next = self.assignment.successor();
        // A watch that has broken may not have been missed yet, so it must show a new write.
        if obeying < 2 && are_absent && self.assignment.version == version {
            return Some(next);
        }
        (obeying >= 2 || (are_absent && self.may_move_alone(cx, version.saturating_add(1)))).then(
            || {
                next.reopen_move();
                next
            },
        )
    }
}
