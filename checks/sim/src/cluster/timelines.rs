//! Judges a run with forced activations. Each starts a timeline, which shares its parent's log up
//! to a fork. If that gives up commits, it may lie no earlier than the operator was shown.
//!
//! A timeline's clients are judged together with those of its ancestors. An ancestor's calls count
//! in full if they were answered before anything beyond the fork was committed.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_mail::{Answer, FolderId};
use candor_store::{Epoch, LogPoint, Position};

use super::history::Entry;

/// The committed log of one timeline, from the first record on.
#[derive(Clone)]
pub(super) struct Chain {
    pub history: BTreeMap<Position, LogPoint>,
    pub tip: LogPoint,
}

struct Fork {
    parent: Epoch,
    at: Position,
    /// The epoch of the last record that the new timeline took over, and when that was written.
    last: (Epoch, Duration),
}

#[derive(Default)]
pub(super) struct Timelines {
    /// All but the one that `Logs` is working on.
    pub chains: BTreeMap<Epoch, Chain>,
    pub current: Epoch,
    forks: BTreeMap<Epoch, Fork>,
    committed_at: BTreeMap<(Epoch, Position), Duration>,
    /// For each errand, the earliest epoch in which an active took one of its calls.
    first_taken: BTreeMap<u64, Epoch>,
    shorter_than_shown: Vec<Epoch>,
    accepted: Vec<(Epoch, Position)>,
}

impl Timelines {
    pub fn accept(&mut self, kept_epoch: Epoch, kept: Position) {
        self.accepted.push((kept_epoch, kept));
    }

    pub fn note_call(&mut self, errand: u64, epoch: Epoch) {
        let first = self.first_taken.entry(errand).or_insert(epoch);
        *first = epoch.min(*first);
    }

    pub fn note_commit(&mut self, position: Position, now: Duration) {
        self.committed_at.insert((self.current, position), now);
    }

    pub fn all(&self) -> impl Iterator<Item = Epoch> {
        [Epoch(0)].into_iter().chain(self.forks.keys().copied())
    }

    /// Returns how many timelines gave up commits of their parent.
    pub fn check_losses(&self) -> usize {
        let losing = (self.forks.iter()).filter(|(_, fork)| self.first_loss(fork).is_some());
        for (timeline, fork) in losing.clone() {
            assert!(
                !self.shorter_than_shown.contains(timeline),
                "greater loss: commits are kept to {}, but the operator accepted {:?}",
                fork.at,
                self.accepted
            );
        }
        losing.count()
    }

    /// `end` is where the log ended when `timeline` began. An ordinary activation that overtakes a
    /// forced one may keep less than was shown, but then must give up no commit at all.
    pub fn note_start(&mut self, timeline: Epoch, end: LogPoint) {
        assert!(
            !self.accepted.is_empty(),
            "greater loss: nobody forced timeline {timeline}"
        );
        let is_kept = |&shown: &_| shown <= (end.last.epoch, end.position);
        if !self.accepted.iter().any(is_kept) {
            self.shorter_than_shown.push(timeline);
        }
    }

    /// Starts `timeline` from `tip`, unless no timeline has committed that.
    pub fn fork(&mut self, timeline: Epoch, tip: LogPoint, last: (Epoch, Duration)) -> bool {
        let holds_tip = |(_, chain): &(_, &Chain)| chain.history.get(&tip.position) == Some(&tip);
        let Some((&parent, chain)) = self.chains.iter().find(holds_tip) else {
            return false;
        };
        let (at, mut history) = (tip.position, chain.history.clone());
        history.retain(|&position, _| position <= at);
        self.chains.insert(timeline, Chain { history, tip });
        self.forks.insert(timeline, Fork { parent, at, last });
        true
    }

    fn first_loss(&self, fork: &Fork) -> Option<Duration> {
        let beyond = (fork.parent, fork.at + 1)..=(fork.parent, Position(u64::MAX));
        self.committed_at.range(beyond).map(|(_, &at)| at).min()
    }

    /// The calls that one mailbox must explain, if it is to end up in `timeline`.
    pub fn lineage(&self, mut timeline: Epoch, entries: &[Entry]) -> Vec<Entry> {
        let of = |timeline| entries.iter().filter(move |it| it.timeline == timeline);
        let mut lineage: Vec<_> = of(timeline).cloned().collect();
        while let Some(fork) = self.forks.get(&timeline) {
            timeline = fork.parent;
            let lost_from = self.first_loss(fork).unwrap_or(Duration::MAX);
            let (epoch, written) = fork.last;
            for entry in of(timeline) {
                let was_taken =
                    (self.first_taken.get(&entry.errand)).is_some_and(|&it| it <= epoch);
                if entry.ended.as_ref().is_some_and(|(at, _)| *at < lost_from) {
                    lineage.push(entry.clone());
                } else if entry.deed.is_change() && was_taken && entry.began <= written {
                    // It was under way at the fork, and so may lie on either side.
                    lineage.push(Entry {
                        ended: None,
                        validity: None,
                        ..entry.clone()
                    });
                }
            }
        }
        lineage
    }
}

/// Every UIDVALIDITY that one account's clients have been told.
#[derive(Default)]
pub(super) struct Validities {
    told: BTreeMap<u32, (Epoch, Option<FolderId>)>,
    /// How many have been begun.
    pub renames: usize,
}

impl Validities {
    /// A UIDVALIDITY belongs to one timeline, and there to one folder, which gets another only by a rename.
    pub fn check(&mut self, timeline: Epoch, answer: &Answer) {
        let (told, folder) = match answer {
            Answer::Opened(opened) => (opened.folder.uid_validity, Some(opened.folder.id)),
            Answer::Appended { uid_validity, .. } | Answer::Copied { uid_validity, .. } => {
                (*uid_validity, None)
            }
            _ => return,
        };
        let (first_in, owner) = self.told.entry(told.0).or_insert((timeline, folder));
        assert!(
            *first_in == timeline && folder.is_none_or(|it| *owner.get_or_insert(it) == it),
            "reused UIDVALIDITY: {told:?} in timelines {first_in} and {timeline}"
        );
        let owners = self.told.values().filter(|&&it| it == (timeline, folder));
        assert!(
            folder.is_none() || owners.count() <= 1 + self.renames,
            "changed UIDVALIDITY: {folder:?}"
        );
    }
}
