//! What lets an active go on with new copies, when no old one answers for it.
//!
//! A swap that succeeds shows that nobody has replaced this copy, unless the coordinator's files
//! have gone back unseen. Either of two things rules that out:
//!
//! - A majority of the nodes has seen no later claim, and was asked after the swap.
//! - One watch was open when an acker last echoed a probe, and has shown this copy's record since.
//!   Going back would have ended it.
//!
//! An operator's word can stand in for both, but may be wrong. So it begins a new timeline.

use candor_store::sabotage::Sabotage;

use super::{Active, Feed};
use crate::context::Context;
use crate::failover::{Heard, claim_timeline};
use crate::vouch::Tally;
use crate::{Assignment, InstanceId, NodeId, Proof, Watched};

/// The present watch, and the probe that was sent after it had begun, while that is still needed.
pub(super) type WatchProbe = Option<(u64, Option<Proof>)>;

/// Passives that may have forgotten a later epoch. The record names none until the active is confirmed,
/// so a failover can take each folder that it names for a witness.
pub(super) struct Newcomers {
    instances: Vec<(NodeId, InstanceId)>,
    /// Of the first record that can be proposed after the last of them came.
    version: u64,
    /// Asked for after that one came.
    proof: Proof,
}

impl Active {
    pub(super) fn probe_for_watch(&mut self, cx: &mut Context) {
        if let Some(Watched { watch, .. }) = cx.coordinator.watched
            && self.watch_probe.is_none_or(|it| it.0 != watch)
        {
            self.watch_probe = Some((watch, Some(self.request_proof())));
        }
        // Nobody counts before publishing, and both passives may be gone by the first commit.
        if let Some((watch, Some(proof))) = self.watch_probe
            && !self.is_published()
            && (cx.is_left_alone(&self.assignment)
                || (self.copy_feeds()).any(|it| it.1.ack.is_some_and(|it| it.probe >= proof.0)))
        {
            self.watch_probe = Some((watch, None));
        }
        if let Some((watch, _)) = self.watch_probe.filter(|_| self.has_watched(cx, 0)) {
            cx.quorum.paired_watch = Some(watch);
        }
    }

    /// A passive that has restarted may have lost a promise with its disk. Among three nodes nobody
    /// else could tell, so only an emptied copy is held up, or a folder that the record does not name.
    pub(super) fn is_newcomer(&self, cx: &Context, node: NodeId, feed: &Feed) -> bool {
        let (instance, folder) = feed.follower;
        let is_named = self.assignment.names_folder(node, folder)
            && (self.assignment.names(node, instance) || !cx.quorum.is_needed());
        !is_named && self.ackers.admitted.get(&node) != Some(&instance)
    }

    /// The activation has shown that no epoch was forgotten before these answered.
    pub fn admit_fenced(&mut self, heard: &Heard) {
        (self.ackers.admitted).extend(heard.iter().map(|(&node, its)| (node, its.instance)));
    }

    /// An acker that counts can confirm this active too, and so can all the copies together.
    pub(super) fn review_newcomers(&mut self, cx: &Context) {
        let present = self.copy_feeds().filter(|&(&node, feed)| {
            feed.is_kept_empty()
                || (feed.ack.is_some_and(|ack| ack.caught_up) && self.is_newcomer(cx, node, feed))
        });
        let instances = Vec::from_iter(present.map(|(&node, feed)| (node, feed.follower.0)));
        let known = self.ackers.newcomers.take();
        if instances.is_empty() {
            return;
        }
        let known = known.filter(|known| instances.iter().all(|it| known.instances.contains(it)));
        let newcomers = known.unwrap_or_else(|| {
            let latest = cx.coordinator.proposal().unwrap_or(&self.assignment);
            Newcomers {
                instances,
                version: latest.version.saturating_add(1),
                proof: self.request_proof(),
            }
        });
        let Proof(probe) = newcomers.proof;
        let has_echoed =
            |feed: &Feed| feed.is_kept_empty() || feed.ack.is_some_and(|ack| ack.probe >= probe);
        if probe <= self.proven
            || self.copy_feeds().all(|(_, feed)| has_echoed(feed))
            || self.is_confirmed(cx, newcomers.version)
        {
            self.ackers.admitted.extend(newcomers.instances);
            let emptied = self.feeds.values_mut().filter(|it| it.is_kept_empty());
            emptied.for_each(Feed::greet_now);
        } else {
            self.ackers.newcomers = Some(newcomers);
        }
    }

    /// The watch and the votes confirm only a write. None is needed while a well acker may yet answer.
    pub(super) fn owes_write_for_newcomers(&self, cx: &Context) -> bool {
        let is_well =
            |node| cx.up.contains(&node) && !cx.suspects(node) && self.feeds[&node].keeps_up(cx);
        (self.ackers.newcomers.as_ref()).is_some_and(|it| self.assignment.version < it.version)
            && !(self.ackers.counted(&self.feeds, cx)).any(|(node, _)| is_well(node))
    }

    /// Whether that passive's claim would only depose this copy, since the two are no proof of the past.
    pub(super) fn would_claim_in_vain(&self, cx: &Context, node: NodeId, feed: &Feed) -> bool {
        !self.assignment.names_folder(node, feed.follower.1) && self.is_alone(cx)
    }

    /// The claim with which a newcomer comes to count, on an operator's word.
    pub(super) fn timeline_for_newcomer(&self, cx: &Context) -> Option<Assignment> {
        let newcomers = self.ackers.newcomers.as_ref();
        let version = newcomers.filter(|_| self.is_alone(cx))?.version;
        cx.coordinator
            .watched
            .filter(|it| it.has_shown(self.epoch(), version))?;
        let next = self.on_operators_word(cx, version, self.assignment.successor());
        next.filter(|it| it.epoch > self.epoch())
    }

    /// The record that gives or ends the waiver, if that is due. Without an acker it matters to nobody.
    pub(super) fn next_waiver(&self, cx: &Context) -> Option<Assignment> {
        let waives_votes = cx.is_needed_for_quorum();
        let has_acker = || (self.ackers.counted(&self.feeds, cx)).any(|it| cx.up.contains(&it.0));
        (waives_votes != self.assignment.waives_votes && has_acker()).then(|| Assignment {
            waives_votes,
            ..self.assignment.successor()
        })
    }

    /// Whether this active has no acker, and only more nodes or an operator can let it get one.
    pub fn lacks_votes(&self, cx: &Context) -> bool {
        let is_lone = self.is_alone(cx) && !self.is_in_doubt(cx);
        is_lone && !self.may_move_alone(cx, 0)
    }

    fn has_watched(&self, cx: &Context, version: u64) -> bool {
        let both = cx.coordinator.watched.zip(self.watch_probe);
        both.is_some_and(|(shown, (watch, proof))| {
            shown.watch == watch
                && shown.has_shown(self.epoch(), version)
                && proof.is_none_or(|it| it.0 <= self.proven)
        })
    }

    /// The votes for its record of that version, or for any if that is zero.
    pub(super) fn tally(&self, cx: &Context, version: u64) -> Tally {
        let mut tally = cx.tally(version);
        // Votes under an earlier watch say nothing of what the coordinator has forgotten since.
        let is_stale = version == 0 && !tally.has_watched;
        // Only its own node asks the archive for a later epoch, before it votes.
        tally.is_waived = is_stale
            || tally.silent.contains(&cx.me)
            || self.assignment.waives_votes
            || cx.coordinator.proposal().is_some_and(|it| it.waives_votes)
            || self.waiver_ended.is_some_and(|it| it.0 > self.proven);
        tally.has_watched = self.has_watched(cx, version) || Sabotage::IgnoreBrokenWatch.is_on();
        tally
    }

    fn is_confirmed(&self, cx: &Context, version: u64) -> bool {
        self.tally(cx, version).confirms_active(self.epoch())
    }

    pub(super) fn may_move_alone(&self, cx: &Context, version: u64) -> bool {
        let tally = self.tally(cx, version);
        let has_shown = |it: Watched| it.has_shown(self.epoch(), version);
        tally.allows_lone_move(self.epoch())
            || (tally.is_excused && cx.coordinator.watched.is_some_and(has_shown))
    }

    /// `next` with the claim of a new timeline, if only an operator's word speaks for that version.
    pub(super) fn on_operators_word(
        &self,
        cx: &Context,
        version: u64,
        mut next: Assignment,
    ) -> Option<Assignment> {
        match cx
            .operators_word()
            .filter(|_| !self.is_confirmed(cx, version))
        {
            Some(word) => {
                next.epoch = next.epoch.max(cx.quorum.latest.claimed);
                claim_timeline(next, word.unix_seconds)
            }
            None => Some(next),
        }
    }
}
