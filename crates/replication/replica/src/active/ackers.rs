//! Whose acknowledgements count (I6), and keeping the coordinator's record of that true.
//!
//! A failover looks for commits only on the copies that the record lists. So the counted passives
//! must always be among the listed ones, even while the outcome of a swap is unknown: one counts
//! only after it is listed, and stops counting before it is taken off.
//!
//! What is listed is an instance (I11). A copy that has restarted counts again only after a swap has
//! named it. That swap also shows that the record still stands, in case the copy has forgotten a
//! promise and a restored coordinator has failed to remind it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_store::sabotage::Sabotage;
use candor_store::{Epoch, Position};

use super::watch::Newcomers;
use super::{Active, Feed};
use crate::context::Context;
use crate::invariant::invariant;
use crate::message::Ack;
use crate::{Assignment, InstanceId, NodeId, NotedCommit, Notice, Proof, Witness, Witnesses};

#[derive(Default)]
pub(super) struct Ackers {
    /// Each acker counts once it has synced the record that marks its joining. So whichever two
    /// copies hold a commit also hold the version of the assignment that allowed it.
    marks: BTreeMap<NodeId, (InstanceId, Position)>,
    /// The highest that [`Active::jointly_held`] has been. A mark beyond it does not count yet.
    jointly_held: Position,
    /// An acker that is about to leave, and until when it does not count.
    suspended: Option<(NodeId, Duration)>,
    /// Those that were taken off in this epoch.
    dropped: BTreeSet<NodeId>,
    /// The older record that the coordinator has shown, and the proof asked for since.
    rollback: Option<(Assignment, Proof)>,
    pub newcomers: Option<Newcomers>,
    /// Those that the record may name, since this active was confirmed after they came.
    pub admitted: BTreeMap<NodeId, InstanceId>,
}

impl Ackers {
    pub fn suspend(&mut self, node: NodeId, until: Duration) {
        self.suspended = Some((node, until));
    }

    /// If the node stays an acker after all, it needs a new mark.
    pub fn forget_mark(&mut self, node: NodeId) {
        self.marks.remove(&node);
    }

    /// The passives that count now, and what they last said.
    pub fn counted(
        &self,
        feeds: &BTreeMap<NodeId, Feed>,
        cx: &Context,
    ) -> impl Iterator<Item = (NodeId, Ack)> {
        let proposal = cx.coordinator.proposal();
        self.marks
            .iter()
            .filter_map(move |(node, &(instance, mark))| {
                let feed = feeds.get(node)?;
                let stays = feed.follower.0 == instance
                    && !(self.suspended).is_some_and(|(it, until)| it == *node && cx.now < until)
                    && proposal.is_none_or(|proposal| feed.is_listed_in(proposal));
                let ack = feed.ack?;
                (stays && mark <= ack.durable.min(self.jointly_held)).then_some((*node, ack))
            })
    }
}

impl Active {
    pub fn witnesses(&self, cx: &Context) -> Witnesses {
        let counted = self.ackers.counted(&self.feeds, cx);
        Witnesses(
            counted
                .filter(|&(node, _)| self.is_enough_for_proof(cx, node))
                .map(|(node, Ack { session, .. })| Witness { node, session })
                .collect(),
        )
    }

    pub fn acker_with_all_commits(&self, cx: &Context) -> Option<NodeId> {
        let counted = self.ackers.counted(&self.feeds, cx);
        let holders = counted.filter(|(_, ack)| ack.durable >= cx.store.committed());
        // The other one is asked to save the position.
        (holders.map(|(node, _)| node)).max_by_key(|&it| (!cx.up.contains(&it), cx.suspects(it)))
    }

    pub(super) fn check_ackers(&self, cx: &Context) {
        let (listed, marks) = (&self.assignment.ackers, &self.ackers.marks);
        invariant!(
            cx,
            marks
                .iter()
                .all(|(&node, &(instance, _))| listed.contains(&node)
                    && self.assignment.names(node, instance)),
            "only a listed acker has a mark"
        );
        let own_log = self.opened..=cx.store.end().position;
        invariant!(
            cx,
            marks.values().all(|(_, mark)| own_log.contains(mark)),
            "marks lie in this epoch's log"
        );
        if self.is_published() {
            invariant!(
                cx,
                (!listed.is_empty() || self.assignment.serves_alone())
                    && listed.iter().all(|node| self.feeds.contains_key(node)),
                "there is an acker, and each is a passive"
            );
        } else {
            invariant!(cx, marks.is_empty(), "nobody counts before publishing");
        }
        if let Some(proposal) = cx.coordinator.proposal() {
            invariant!(
                cx,
                proposal.version > self.assignment.version
                    && (proposal.epoch == self.epoch()
                        || proposal.epoch.starts_timeline(self.epoch())),
                "an active proposes only a successor of its record"
            );
            invariant!(
                cx,
                !proposal.ackers.is_empty() || proposal.serves_alone(),
                "the last acker is never dropped"
            );
            let mut counted = self.ackers.counted(&self.feeds, cx);
            invariant!(
                cx,
                counted.all(|(node, _)| proposal.ackers.contains(&node)),
                "a leaving acker does not count"
            );
        }
    }

    pub fn swapped(&mut self, cx: &mut Context, assignment: Assignment) {
        if !self.is_published() {
            (cx.trusted, cx.force) = (true, None);
            cx.notice(Notice::Published(assignment.epoch));
            // A copy with a better log has been kept waiting for this.
            let waiting = self.feeds.values_mut().filter(|it| it.session().is_none());
            waiting.for_each(Feed::greet_now);
        } else if assignment.ackers != self.assignment.ackers {
            cx.notice(Notice::Ackers(assignment.ackers.clone()));
            let dropped =
                (self.assignment.ackers.iter()).filter(|it| !assignment.ackers.contains(it));
            self.ackers.dropped.extend(dropped);
        }
        self.ackers.marks.retain(|&node, &mut (instance, _)| {
            (assignment.ackers.contains(&node) || Sabotage::CountDroppedAcker.is_on())
                && assignment.names(node, instance)
        });
        self.ackers.rollback = None;
        if self.assignment.waives_votes && !assignment.waives_votes {
            self.waiver_ended = Some(self.request_proof());
        }
        self.follow_placement(cx, &assignment);
        self.assignment = assignment;
    }

    pub(super) fn mark_ackers(&mut self, cx: &mut Context) {
        // A restore may hide that a move did finish, and that the new copies have gone on.
        let is_in_doubt = self.is_in_doubt(cx);
        let (listed, marks) = (self.assignment.ackers.iter(), &mut self.ackers.marks);
        // The leaving copy's next mark must come after the answer to a swap that finishes a move.
        let is_finishing =
            (cx.coordinator.proposal()).is_some_and(|it| it.copies != self.assignment.copies);
        if self.assignment.serving().is_some()
            && !is_finishing
            && !is_in_doubt
            && listed.clone().any(|node| !marks.contains_key(node))
            && cx.store.mark(self.assignment.version, cx.nonce).is_ok()
        {
            for &node in listed {
                let instance = self.assignment.members[&node].instance;
                (marks.entry(node)).or_insert((instance, cx.store.end().position));
            }
        }
        self.ackers.jointly_held = self.ackers.jointly_held.max(self.jointly_held(cx));
    }

    /// The coordinator last showed a record other than the one that this copy wrote.
    pub(super) fn is_in_doubt(&self, cx: &Context) -> bool {
        cx.coordinator.known.as_ref() != Some(&self.assignment)
    }

    /// Proposes the next change to the record, if one is due and none is in flight.
    pub(super) fn revise(&mut self, cx: &mut Context) {
        if cx.coordinator.proposal().is_some() {
            return;
        }
        if self.is_in_doubt(cx) {
            return self.put_record_back(cx);
        }
        // Should the same old record show again, what was proved the last time no longer holds.
        self.ackers.rollback = None;
        if cx.has_stopped() && self.is_published() {
            return self.leave_word_of_stop(cx);
        }
        if let Some(claim) = self.timeline_for_newcomer(cx) {
            return cx.coordinator.propose(claim);
        }
        if self.owes_write_for_newcomers(cx) {
            return cx.coordinator.propose(self.assignment.successor());
        }
        let Some(mut ackers) = self.wanted_ackers(cx) else {
            let next = (self.next_guarantors(cx)).or_else(|| self.next_waiver(cx));
            let next = next.or_else(|| self.next_move_step(cx));
            return match next.or_else(|| self.next_stand_ins(cx)) {
                Some(next) => cx.coordinator.propose(next),
                None => self.record_preference(cx),
            };
        };
        let listed = &self.assignment.ackers;
        // A passive does not count until its removal is settled, even if it comes back meanwhile.
        // So first write the record unchanged: if that gets stuck, both passives still count.
        let removes = self.is_published() && ackers.len() < listed.len();
        if removes && Sabotage::DropAckerAfterRead.is_on() {
            if !cx.coordinator.is_fresh(cx.now) {
                return cx.coordinator.refresh();
            }
        } else if removes && !cx.coordinator.is_writable(cx.now) {
            ackers.clone_from(listed);
        }
        let mut next = Assignment {
            published_epoch: self.assignment.epoch,
            active: cx.me,
            timeline: Some(cx.store.timeline()).filter(|&it| it > Epoch(0)),
            ackers,
            doubted: false,
            clean_stop: None,
            ..self.assignment.successor()
        };
        next.enrol(cx.me, cx.instance, cx.folder);
        self.note_unheard_stand_ins(cx, &mut next);
        if !self.is_published() {
            next.guarantors = next.ackers.is_empty().then(Box::default);
        }
        if !self.is_published() && (!cx.was_restored || next.was_forced_onto(cx.store.timeline())) {
            next.outnumber_placements_before(cx.store.timeline());
        }
        if !self.is_published() && !self.is_vouched_for && !Sabotage::NoUidSkip.is_on() {
            next.skips = (self.assignment).raised_skips(&cx.store.runs_from(Position::START));
        }
        if removes && next.ackers != *listed && !Sabotage::DropAckerWithoutCommit.is_on() {
            next.commit_at_drop = Some(NotedCommit::of(&cx.store, 0));
        }
        self.name_stand_ins(cx, &mut next);
        // An acker that merely stays keeps its entry: the instance that follows for it now may be
        // another, and still lack what the listed one acknowledged.
        for (&node, feed) in &self.feeds {
            let is_ready = feed.keeps_up(cx) && !self.is_newcomer(cx, node, feed);
            if next.ackers.contains(&node) && (is_ready || !self.is_published()) {
                next.enrol(node, feed.follower.0, feed.follower.1);
            }
        }
        cx.coordinator.propose(next);
    }

    fn record_preference(&mut self, cx: &mut Context) {
        if self.is_published()
            && let Some(node) = self.wanted_preference.take()
            && self.assignment.copies.contains(&node)
            && self.assignment.preferred() != node
        {
            cx.coordinator.propose(Assignment {
                preferred: Some(node),
                ..self.assignment.successor()
            });
        }
    }

    /// The coordinator has gone backwards, and may have forgotten this copy's successor. An acker
    /// that counts can rule that out. So can all the copies together.
    fn put_record_back(&mut self, cx: &mut Context) {
        let Some(known) = cx.coordinator.known.clone() else {
            return;
        };
        let proof = match &self.ackers.rollback {
            Some((seen, proof)) if *seen == known => *proof,
            _ => {
                let proof = self.request_proof();
                // An idle database may get no other occasion to send the probe.
                self.ship(cx);
                proof
            }
        };
        let generation = known.generation;
        self.ackers.rollback = Some((known, proof));
        let has_echoed = |feed: &Feed| feed.ack.is_some_and(|ack| ack.probe >= proof.0);
        // If a closing move may have finished, its new copy is one of them. If not, the older record
        // may have dismissed that.
        let mut placement = self.assignment.placement();
        placement.closing.take_if(|_| !self.may_have_finished());
        let mut voters = self
            .feeds
            .iter()
            .filter(|(it, _)| placement.has_voter(**it));
        if self.is_proven(proof) || voters.all(|(_, feed)| has_echoed(feed)) {
            cx.coordinator.propose(Assignment {
                generation,
                ..self.assignment.successor()
            });
        }
    }

    pub(super) fn wanted_ackers(&self, cx: &Context) -> Option<Vec<NodeId>> {
        let holding = |position| {
            let feeds = self.copy_feeds();
            feeds.filter(move |(_, feed)| feed.durable() >= Some(position))
        };
        if !self.is_published() && cx.is_left_alone(&self.assignment) {
            return (cx.store.durable() >= self.opened).then(Vec::new);
        } else if !self.is_published() {
            let ready: Vec<_> = holding(self.opened).map(|(&node, _)| node).collect();
            let held = cx.store.durable().min(self.ackers.jointly_held);
            return (!ready.is_empty() && held >= self.opened).then_some(ready);
        }
        let listed = &self.assignment.ackers;
        let keeps_up = |node: &NodeId| self.feeds.get(node).is_some_and(|feed| feed.keeps_up(cx));
        // A slow disk keeps up by fits and starts, and each would change the record twice.
        // One that is listed must be named again, or a failover would wait for this copy.
        let stays_out = |node: &NodeId| {
            cx.suspects(*node)
                && !listed.contains(node)
                && self.ackers.dropped.contains(node)
                && (self.copy_feeds()).any(|(other, feed)| {
                    other != node && feed.keeps_up(cx) && feed.is_listed_in(&self.assignment)
                })
        };
        let is_due = |feed: &Feed| feed.keeps_up(cx) && !feed.is_listed_in(&self.assignment);
        if let Some((&node, _)) = self.copy_feeds().find(|(node, feed)| {
            is_due(feed) && !self.is_newcomer(cx, **node, feed) && !stays_out(node)
        }) {
            let joining = (!listed.contains(&node)).then_some(node);
            return Some(listed.iter().copied().chain(joining).collect());
        }
        // Whoever stays must hold every commit, since those who leave will no longer be asked.
        let has_all =
            holding(cx.store.committed()).any(|(node, _)| listed.contains(node) && keeps_up(node));
        let is_settling_in = cx.since(self.began) < super::SETTLING_IN;
        let may_stay = |node: &NodeId| keeps_up(node) || (is_settling_in && cx.up.contains(node));
        // Nobody is dropped in favour of a newcomer: a later activation would not wait for it.
        (has_all && self.ackers.newcomers.is_none() && !listed.iter().all(may_stay))
            .then(|| listed.iter().copied().filter(may_stay).collect())
    }
}

#[cfg(test)]
mod tests;

impl Assignment {
    /// Above every count that was published. The log keeps every published epoch, and each raised the
    /// count by one at most. So the epochs make up for what the coordinator may have forgotten.
    fn raised_skips(&self, log: &[candor_store::Run]) -> u64 {
        let unpublished = log.iter().filter(|it| it.epoch > self.published_epoch);
        match self.doubted {
            true => (log.len() as u64).max(self.skips.saturating_add(1)),
            false => self.skips.saturating_add(unpublished.count().max(1) as u64),
        }
    }
}
