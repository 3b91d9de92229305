//! Whether the database still has all that a dismissed copy has committed (I11).
//!
//! A fork uses the same epochs and versions again, so comparing those numbers proves nothing.

use candor_store::{Epoch, EpochId, Position, Run, Store};
use serde::{Deserialize, Serialize};

use crate::failover::is_only_opened;
use crate::standing::{common_end, end_of};

/// Where each epoch of a copy's log began and ended, from the very first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EpochHistory {
    runs: Vec<Run>,
    ids: Vec<EpochId>,
    islands: Vec<Run>,
    known_commit: Position,
}

impl EpochHistory {
    pub fn of(store: &Store) -> Self {
        Self {
            runs: store.runs_from(Position::START),
            ids: store.epoch_ids().to_vec(),
            islands: store.islands().to_vec(),
            known_commit: store.known_commit(),
        }
    }

    /// Whether this history, the active's, has `other`'s last epoch and reaches its commits.
    ///
    /// An epoch with more than its opening record was published, so every later active has it.
    /// That shows a fork even where `other` was never told that its last mail was committed.
    pub fn includes(&self, other: &Self) -> bool {
        let has = |run: &Run, is_start: bool| {
            let mut same = self.runs.iter().filter(|it| it.epoch == run.epoch);
            same.any(|it| it.start == run.start || (!is_start && it.start < run.start))
        };
        let mut written = other.runs.iter().filter(|run| !is_only_opened(run));
        let mut islands = other.islands.iter().filter(|run| !is_only_opened(run));
        let end = other.runs.last().map_or(Position::START, |run| run.end);
        written.next_back().is_none_or(|run| has(run, true))
            && !other.ids.iter().any(|id| id.contradicts(&self.ids))
            && islands.all(|island| has(island, false))
            && common_end(&self.runs, &other.runs) >= other.known_commit.min(end)
    }

    /// Whether this log also has each record that `other` has beyond a hole. [`Self::includes`] takes
    /// those for a tail that was cut, which holds only if this is the active's.
    pub fn has_islands_of(&self, other: &Self) -> bool {
        let own = || self.runs.iter().chain(&self.islands);
        (other.islands.iter()).all(|its| {
            own().any(|it| it.epoch == its.epoch && it.start <= its.start && it.end >= its.end)
        })
    }

    /// The latest that the files are known to have reached, beyond a hole too. `None` if they are new.
    pub(crate) fn last_epoch(&self) -> Option<Epoch> {
        let epochs = self.runs.iter().chain(&self.islands).map(|it| it.epoch);
        (epochs.max()).or((self.known_commit > Position::START).then_some(Epoch(0)))
    }

    /// Whether both logs have changes of their own in the last timeline that they share.
    /// A forcing that keeps a former active's uncommitted tail leads to that.
    pub fn forks_within_a_timeline(&self, other: &[Run]) -> bool {
        let end = common_end(&self.runs, other);
        let goes_on = |runs: &[Run]| {
            (runs.iter().filter(|run| run.end > end))
                .take_while(|run| run.start < end || !run.starts_timeline())
                .any(|run| !is_only_opened(run))
        };
        goes_on(&self.runs) && goes_on(other)
    }

    /// Where `other` leaves this history, if all before that is committed and nothing after it can be.
    pub(crate) fn committed_part_of(&self, other: &Self) -> Option<Position> {
        let end = common_end(&self.runs, &other.runs);
        let is_later = end_of(&self.runs) >= end_of(&other.runs);
        // What forcing gave up may be saved mail, and must reach `set-aside` uncut.
        let (last_epoch, last_end) = end_of(&other.runs);
        let is_forced = |run: &Run| run.starts_timeline() && run.epoch > last_epoch;
        let has_tail = last_end > end || !other.islands.is_empty();
        let is_evidence = has_tail && self.runs.iter().any(is_forced);
        (is_later && !is_evidence && end <= self.known_commit && self.includes(other))
            .then_some(end)
    }
}

#[cfg(test)]
mod tests {
    use candor_store::Record;

    use super::*;
    use crate::context::Context;

    /// Each epoch with the number of its records, and how many records are known to be committed.
    fn history(epochs: &[(u32, u64)], committed: u64) -> EpochHistory {
        let (mut end, mut parent) = (Position::START, Epoch(0));
        let runs = epochs.iter().map(|&(epoch, records)| {
            let (epoch, start) = (Epoch(epoch), end);
            end = start + records * Record::EMPTY_BYTES;
            Run {
                epoch,
                start,
                end,
                parent: std::mem::replace(&mut parent, epoch),
            }
        });
        EpochHistory {
            runs: runs.collect(),
            ids: Vec::new(),
            islands: Vec::new(),
            known_commit: Position::START + committed * Record::EMPTY_BYTES,
        }
    }

    #[test]
    fn a_prefix_is_included_with_any_tail_that_was_never_committed() {
        let active = history(&[(1, 5), (3, 9)], 14);
        assert!(active.includes(&history(&[], 0)));
        assert!(active.includes(&history(&[(1, 5), (3, 4)], 9)));
        assert!(active.includes(&history(&[(1, 7)], 5)));
        assert!(active.includes(&history(&[(1, 5), (2, 1)], 5)));
    }

    #[test]
    fn a_fork_is_not_included_whatever_its_numbers() {
        let active = history(&[(1, 5), (3, 9)], 14);
        assert!(!active.includes(&history(&[(1, 7)], 6)));
        assert!(!active.includes(&history(&[(1, 4), (2, 3)], 4)));
        assert!(!active.includes(&history(&[(1, 4), (3, 3)], 4)));
        let mut beyond_a_hole = history(&[(1, 4), (2, 3)], 4);
        beyond_a_hole.islands = beyond_a_hole.runs.split_off(1);
        assert!(!active.includes(&beyond_a_hole));
    }

    #[test]
    fn an_older_log_that_reaches_past_a_hole_lacks_what_lies_further_beyond_it() {
        let mut damaged = history(&[(1, 3), (1, 1), (1, 5)], 9);
        damaged.islands = damaged.runs.split_off(2);
        damaged.runs.truncate(1);
        let (older, whole) = (history(&[(1, 6)], 6), history(&[(1, 9)], 9));
        assert!(older.includes(&damaged) && !older.has_islands_of(&damaged));
        assert!(whole.has_islands_of(&damaged));
    }

    #[test]
    fn a_forcing_forks_a_timeline_only_if_it_keeps_a_tail_that_the_other_log_lacks() {
        let given_up = history(&[(1, 5), (2, 9)], 14).runs;
        let forks = |kept: &[(u32, u64)]| {
            let epochs = [kept, &[(3 + Epoch::TIMELINE_GAP, 9)]].concat();
            history(&epochs, 0).forks_within_a_timeline(&given_up)
        };
        assert!(!forks(&[(1, 3)]) && !forks(&[(1, 5)]) && !forks(&[(1, 5), (2, 4)]));
        assert!(!forks(&[(1, 5), (2, 12)]) && !forks(&[(1, 4), (3, 1)]));
        assert!(forks(&[(1, 6)]) && forks(&[(1, 5), (3, 2)]));
    }

    #[test]
    fn a_tail_that_forcing_gave_up_is_not_cut() {
        let (plain, forced) = (3, 3 + Epoch::TIMELINE_GAP);
        let is_settled = |epoch, records| {
            let active = history(&[(1, 5), (epoch, 9)], 14);
            (active.committed_part_of(&history(&[(1, records)], 4))).is_some()
        };
        assert!(is_settled(plain, 7) && is_settled(forced, 5));
        assert!(!is_settled(forced, 7));
    }

    #[test]
    fn a_fork_that_opened_the_same_epoch_at_the_same_place_is_not_included() {
        let forked = |nonce| {
            let mut store = Context::of_new_copy().store;
            store.lead(Epoch(1)).unwrap();
            store.mark(1, nonce).unwrap();
            EpochHistory::of(&store)
        };
        assert!(!forked(1).includes(&forked(2)), "the fork is deleted");
        assert!(forked(1).includes(&forked(1)));
    }
}
