//! A copy's questions to all the nodes, and their votes so far.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_store::Epoch;
use candor_store::sabotage::Sabotage;
use serde::{Deserialize, Serialize};

use super::rule::COPIES;
use super::{Seen, Tally};
use crate::context::Context;
use crate::{Action, Assignment, DataFolderId, InstanceId, NodeId};

const POLL_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// A node keeps a poll until it can vote, so only a lost frame needs another. From this many voters on,
/// the pause before a node's next poll is half of the time for which it has owed its vote.
const MIN_VOTERS_TO_BACK_OFF: usize = 12;
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// A node that is up, but has owed a vote for this long, is not counted on for a quorum.
const VOTE_TIMEOUT: Duration = Duration::from_secs(2);

/// The nodes among which a quorum is counted. Both sets only grow, and no number is used twice.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voters {
    pub enrolled: BTreeSet<NodeId>,
    pub removed: BTreeSet<NodeId>,
}

impl Voters {
    pub fn merge(&mut self, other: &Self) {
        if self == other {
            return;
        }
        self.removed.extend(&other.removed);
        self.enrolled.extend(&other.enrolled);
        self.enrolled.retain(|node| !self.removed.contains(node));
    }
}

/// A record that the node's watch on the coordinator has shown. They come in order.
#[derive(Clone, Copy, Debug)]
pub struct Watched {
    /// Changes whenever the watch begins anew, as it must if the coordinator goes back.
    pub(crate) watch: u64,
    epoch: Epoch,
    version: u64,
    serving: Option<(NodeId, InstanceId)>,
    named_folders: [Option<(NodeId, DataFolderId)>; COPIES],
}

impl Watched {
    pub fn new(watch: u64, record: &Assignment) -> Self {
        Self {
            watch,
            epoch: record.epoch,
            version: record.version,
            serving: record.serving().map(|node| (node, record.claimant)),
            named_folders: std::array::from_fn(|place| {
                let node = *record.copies.get(place)?;
                Some((node, record.members.get(&node)?.folder))
            }),
        }
    }

    pub(crate) fn has_shown(self, epoch: Epoch, version: u64) -> bool {
        self.epoch == epoch && self.version >= version
    }
}

/// An operator says that the silent nodes knew of nothing later when this watch began.
/// See [`crate::CopyStatus::unproven_watch`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NotRestored {
    pub watch: u64,
    pub unix_seconds: u64,
}

/// Asks a node to save `seen`, and then to tell all that it has seen of that database.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Poll {
    pub(super) ticket: Ticket,
    pub seen: Seen,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vote {
    pub(super) ticket: Ticket,
    pub(super) seen: Seen,
    pub(super) voters: Voters,
}

/// What the asker had when it asked.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Ticket {
    instance: InstanceId,
    version: u64,
    watch: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Quorum {
    pub voters: Voters,
    /// All that the nodes have told.
    pub latest: Seen,
    /// This copy has an unraised forcing that the coordinator had forgotten.
    pub has_forgotten_forcing: bool,
    poll: Option<Poll>,
    polled_at: Duration,
    /// The highest version and the last watch that each node has answered, while its link lasts.
    votes: BTreeMap<NodeId, Ticket>,
    /// When each node was first polled after its last vote.
    owing_since: BTreeMap<NodeId, Duration>,
    /// When each node that has been sent this poll may be sent it again.
    repeat_at: BTreeMap<NodeId, Duration>,
    /// A majority has answered since this watch began.
    vouched_watch: Option<u64>,
    /// Since this watch began, two copies in folders that the record names have been in its epoch.
    /// Among three nodes, that is the majority.
    pub paired_watch: Option<u64>,
    /// With the epoch that was published then. It ends with that.
    word: Option<(NotRestored, Epoch)>,
}

impl Quorum {
    pub fn is_needed(&self) -> bool {
        Tally::is_needed_among(self.voters.enrolled.len())
    }

    pub fn forget(&mut self, node: NodeId) {
        self.votes.remove(&node);
        self.owing_since.remove(&node);
        self.repeat_at.remove(&node);
    }

    fn is_majority(&self, has_voted: impl Fn(&Ticket) -> bool) -> bool {
        let votes = self.votes.iter();
        let votes = votes.filter(|(node, it)| self.voters.enrolled.contains(node) && has_voted(it));
        2 * votes.count() > self.voters.enrolled.len()
    }
}

impl Context {
    fn watch(&self) -> Option<u64> {
        self.coordinator.watched.map(|it| it.watch)
    }

    /// A change that the watch shows is a sign of life of its writer, if this copy still `follows` that.
    /// Otherwise it may be a swap that was held back for long. The first record may be old too.
    pub fn take_watched(&mut self, shown: Watched, follows: bool) {
        let last = self.coordinator.watched.replace(shown);
        if (follows || Sabotage::AnyWriteProvesWatch.is_on())
            && last.is_some_and(|it| it.watch == shown.watch && it.version < shown.version)
            && (shown.serving)
                .is_some_and(|it| it.0 != self.me && self.has_promised(shown.epoch, it))
            && shown.named_folders.contains(&Some((self.me, self.folder)))
            && self.store.end().last.epoch > Epoch(0)
            && !self.store.is_refilling()
        {
            self.quorum.paired_watch = Some(shown.watch);
        }
    }

    /// Puts `record` to the nodes, unless that has been done under this watch.
    pub fn poll_nodes(&mut self, record: &Assignment) {
        let ticket = Ticket {
            instance: InstanceId(self.nonce),
            version: record.version,
            watch: self.watch(),
        };
        let last = self.quorum.poll.as_ref();
        if self.quorum.is_needed() && last.is_none_or(|it| it.ticket != ticket) {
            let mut seen = Seen::of(record);
            // So a vote for this version is one for each before it.
            last.map(|it| seen.merge(&it.seen));
            self.quorum.poll = Some(Poll { ticket, seen });
            self.quorum.repeat_at.clear();
            self.send_poll();
        }
    }

    /// A copy that follows needs votes only so that its watch counts in a later failover.
    pub fn has_unvouched_watch(&self) -> bool {
        self.quorum.vouched_watch != self.watch()
    }

    /// Whether the nodes that are up and can vote would be too few for a failover, if this one died.
    pub fn is_needed_for_quorum(&self) -> bool {
        let voters = &self.quorum.voters.enrolled;
        let can_vote = |node: &&NodeId| {
            (self.quorum.owing_since.get(node)).is_none_or(|&at| self.since(at) < VOTE_TIMEOUT)
        };
        self.quorum.is_needed()
            && 2 * voters.intersection(&self.up).filter(can_vote).count() < voters.len()
    }

    /// A poll or a vote may be lost, and a node may have had no vote to give.
    pub fn repeat_poll(&mut self) {
        if self.since(self.quorum.polled_at) >= POLL_AGAIN_AFTER {
            self.send_poll();
        }
    }

    fn send_poll(&mut self) {
        let (quorum, up) = (&mut self.quorum, &self.up);
        let Some(poll) = &quorum.poll else { return };
        let is_due = |node: &&NodeId| {
            let has_voted =
                |it: &Ticket| it.version >= poll.ticket.version && it.watch == poll.ticket.watch;
            (**node == self.me || up.contains(node))
                && !quorum.votes.get(node).is_some_and(has_voted)
        };
        for &node in quorum.voters.enrolled.iter().filter(is_due) {
            if quorum.repeat_at.get(&node).is_some_and(|&at| self.now < at) {
                continue;
            }
            let owed = self.now - *quorum.owing_since.entry(node).or_insert(self.now);
            if quorum.voters.enrolled.len() >= MIN_VOTERS_TO_BACK_OFF {
                (quorum.repeat_at).insert(node, self.now + LONGEST_PAUSE.min(owed / 2));
            }
            self.actions.push_back(Action::Poll(node, poll.clone()));
        }
        quorum.polled_at = self.now;
    }

    pub fn take_vote(&mut self, node: NodeId, vote: Vote) {
        if vote.ticket.instance != InstanceId(self.nonce) {
            return;
        }
        let (watch, quorum) = (self.watch(), &mut self.quorum);
        quorum.owing_since.remove(&node);
        quorum.latest.merge(&vote.seen);
        quorum.voters.merge(&vote.voters);
        let last = quorum.votes.entry(node).or_insert(vote.ticket);
        last.version = last.version.max(vote.ticket.version);
        last.watch = last.watch.max(vote.ticket.watch);
        if quorum.is_majority(|it| it.watch == watch) {
            quorum.vouched_watch = watch;
        }
    }

    /// The votes for this copy's record of that version, or for a later one.
    pub fn tally(&self, version: u64) -> Tally {
        let quorum = &self.quorum;
        let has_voted = |node: &NodeId| {
            quorum
                .votes
                .get(node)
                .is_some_and(|it| it.version >= version)
        };
        let voters = quorum.voters.enrolled.iter().copied();
        let silent = Vec::from_iter(voters.filter(|node| !has_voted(node)));
        let proven_watch = match quorum.is_needed() {
            true => quorum.vouched_watch,
            false => quorum.paired_watch,
        };
        Tally {
            votes: quorum.voters.enrolled.len() - silent.len(),
            silent,
            has_watched: self.watch().is_some() && proven_watch == self.watch(),
            has_watched_pair: self.watch().is_some() && quorum.paired_watch == self.watch(),
            is_excused: self.operators_word().is_some(),
            is_waived: false,
            latest: quorum.latest.clone(),
        }
    }

    /// A watch that has broken may not have been missed yet, so it must have shown the claim.
    pub fn tally_for_claim(&self, claim: &Assignment) -> Tally {
        let mut tally = self.tally(claim.version);
        let watched = self.coordinator.watched;
        let has_shown = watched.is_some_and(|it| it.has_shown(claim.epoch, claim.version));
        tally.has_watched &= has_shown;
        tally.has_watched_pair &= has_shown;
        tally
    }

    pub fn take_operators_word(&mut self, word: NotRestored) {
        if let Some(known) = &self.coordinator.known
            && self.watch() == Some(word.watch)
        {
            self.quorum.word = Some((word, known.published_epoch));
        }
    }

    /// It says nothing about a later watch, or a later active.
    pub fn operators_word(&self) -> Option<NotRestored> {
        let ((word, published), known) = (self.quorum.word?, self.coordinator.known.as_ref()?);
        (self.watch() == Some(word.watch) && published == known.published_epoch).then_some(word)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_fleet_repeats_a_poll_ever_more_slowly_until_the_link_changes() {
        let (mut cx, slow) = (Context::of_new_copy(), NodeId(1));
        cx.quorum.voters.enrolled.extend((0..48).map(NodeId));
        cx.up.insert(slow);
        cx.poll_nodes(&Assignment::new([0, 1, 2].map(NodeId).into()));
        let polls_in = |cx: &mut Context, patrols| {
            for _ in 0..patrols {
                cx.now += crate::PATROL;
                cx.repeat_poll();
            }
            let actions = cx.actions.drain(..);
            (actions.filter(|it| matches!(it, Action::Poll(to, _) if *to == slow))).count()
        };
        assert!((10..20).contains(&polls_in(&mut cx, 120)));
        cx.quorum.forget(slow);
        assert_eq!(polls_in(&mut cx, 3), 3);
    }
}
