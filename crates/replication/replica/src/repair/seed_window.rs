//! How many pages a node's seeds may have under way, and whose go first. There is no fixed rate.
//!
//! A run passes through all that clients share with it: the source's disk, the link, both nodes'
//! processors and this disk. If it takes longer than it can, it has stood in a queue, and so have
//! they. Then the window shrinks, as it does when replication lags at either end.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use parking_lot::Mutex;

use super::window::{QUICKEST_LASTS, RIGHT_OF_WAY, TOLERATED_LAG};

/// Until a seed is done, all three copies copy their log to segments. On a saturated disk that costs
/// mail more than the seed does, so a seed does not yield below this.
const MIN_WINDOW_PAGES: usize = 192;
const MAX_WINDOW_PAGES: usize = 1024;
const WINDOW_STEP_PAGES: usize = 4;
const TOLERATED_QUEUEING: Duration = Duration::from_millis(12);
/// A copy that waits its turn gets one run this often, so that no other can hold it up for good.
const TRICKLE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(super) enum SeedWork {
    Fetch,
    ReadBack,
}

/// The least goes first. Copies that advanced together would all stay unprotected until the end.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub other_copies: usize,
    pub pages_left: u64,
    pub database: DatabaseId,
}

#[derive(Clone, Default)]
pub(super) struct SeedWindow(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    pages_above_minimum: usize,
    pages_in_flight: usize,
    shrunk_at: Duration,
    /// And when it was seen.
    quickest: Option<(Duration, Duration)>,
    copies: BTreeMap<DatabaseId, Asker>,
}

struct Asker {
    rank: Rank,
    granted_at: Duration,
    refused_at: Option<Duration>,
}

/// Dropping it gives its pages back to the window.
pub(super) struct SeedGrant {
    window: SeedWindow,
    pages: usize,
    at: Duration,
}

impl SeedWindow {
    pub fn grant(&self, rank: Rank, pages: usize, now: Duration) -> Option<SeedGrant> {
        let state = &mut *self.0.lock();
        let goes_first = |other: &Asker| {
            other.rank < rank
                && other.rank.database != rank.database
                && other.refused_at.is_some_and(|at| now < at + RIGHT_OF_WAY)
        };
        let size = MIN_WINDOW_PAGES + state.pages_above_minimum;
        let has_room = state.pages_in_flight < size && !state.copies.values().any(goes_first);
        let asker = state.copies.entry(rank.database).or_insert(Asker {
            rank,
            granted_at: now,
            refused_at: None,
        });
        // Copies that began together must not all trickle in one burst.
        let trickles =
            now >= asker.granted_at + TRICKLE_INTERVAL && state.pages_in_flight < size + 2 * pages;
        let is_granted = has_room || trickles;
        (asker.rank, asker.refused_at) = (rank, (!is_granted).then_some(now));
        is_granted.then(|| {
            asker.granted_at = now;
            state.pages_in_flight += pages;
            SeedGrant {
                window: self.clone(),
                pages,
                at: now,
            }
        })
    }
}

impl SeedGrant {
    pub fn finish(self, now: Duration, lag: Duration) {
        let (mut state, took) = (self.window.0.lock(), now.saturating_sub(self.at));
        (state.quickest).take_if(|(quickest, at)| took <= *quickest || now > *at + QUICKEST_LASTS);
        let (quickest, _) = *state.quickest.get_or_insert((took, now));
        let mut size = MIN_WINDOW_PAGES + state.pages_above_minimum;
        if took <= quickest + TOLERATED_QUEUEING && lag <= TOLERATED_LAG {
            size += WINDOW_STEP_PAGES;
        } else if self.at >= state.shrunk_at {
            // Once for each round trip: older runs say nothing of the present window.
            (size, state.shrunk_at) = (size * 7 / 10, now);
        }
        state.pages_above_minimum =
            size.clamp(MIN_WINDOW_PAGES, MAX_WINDOW_PAGES) - MIN_WINDOW_PAGES;
    }
}

impl Drop for SeedGrant {
    fn drop(&mut self) {
        self.window.0.lock().pages_in_flight -= self.pages;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn rank(database: u32, other_copies: usize, pages_left: u64) -> Rank {
        let database = DatabaseId(database);
        Rank {
            other_copies,
            pages_left,
            database,
        }
    }

    fn fill(window: &SeedWindow, rank: Rank, now: Duration) -> Vec<SeedGrant> {
        std::iter::from_fn(|| window.grant(rank, 32, now)).collect()
    }

    #[test]
    fn the_least_protected_copy_goes_first_then_the_one_that_is_nearest_its_end() {
        for [first, second] in [
            [rank(1, 1, 900), rank(0, 2, 100)],
            [rank(1, 2, 100), rank(0, 2, 900)],
        ] {
            let window = SeedWindow::default();
            let earlier = fill(&window, second, MS);
            assert!(fill(&window, first, MS).is_empty());
            drop(earlier);
            assert!(fill(&window, second, 2 * MS).is_empty());
            let runs = fill(&window, first, 2 * MS);
            assert_eq!(runs.len(), MIN_WINDOW_PAGES / 32);
            assert_eq!(fill(&window, second, TRICKLE_INTERVAL + MS).len(), 1);
        }
    }

    #[test]
    fn the_window_grows_until_runs_queue_or_replication_lags() {
        for (took, lag) in [(40 * MS, MS), (2 * MS, 100 * MS)] {
            let (window, mut now) = (SeedWindow::default(), MS);
            let mut pages_after_rounds = |took, lag| {
                for _ in 0..30 {
                    let runs = fill(&window, rank(0, 2, 1), now);
                    now += took;
                    runs.into_iter().for_each(|run| run.finish(now, lag));
                }
                32 * fill(&window, rank(0, 2, 1), now).len()
            };
            assert_eq!(pages_after_rounds(2 * MS, MS), MAX_WINDOW_PAGES);
            assert_eq!(pages_after_rounds(took, lag), MIN_WINDOW_PAGES);
        }
    }
}
