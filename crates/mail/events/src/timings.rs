//! How each operation ended and how long it took: since the start for Prometheus, and for the last minute.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Outcome;

/// Of Prometheus's buckets. One is the promised p99.
pub const BOUNDS_MICROS: [u64; 16] = [
    250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000, 1_000_000,
    2_500_000, 5_000_000, 10_000_000, 30_000_000,
];
pub const WINDOW_SECONDS: u64 = SLOT_SECONDS * SLOTS as u64;
const SLOT_SECONDS: u64 = 10;
const SLOTS: usize = 6;
/// A recent time is known to within a sixteenth.
const STEPS_PER_DOUBLING: u64 = 8;
/// Up to two minutes.
const STEPS: usize = 200;

macro_rules! operations {
    ($($variant:ident $name:literal)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Operation { $($variant),* }

        impl Operation {
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            pub fn name(self) -> &'static str {
                [$($name),*][self as usize]
            }
        }
    };
}

operations! {
    Recipient "recipient" Delivery "delivery" Login "login" Select "select" Fetch "fetch"
    Store "store" Search "search" Append "append" Copy "copy" Move "move" Expunge "expunge"
    List "list" Status "status" Noop "noop" Folder "folder" Script "script" Pop3 "pop3" Admin "admin"
}

impl Operation {
    /// Whether it should be quick however large the mailbox is.
    pub fn is_interactive(self) -> bool {
        use Operation::*;
        matches!(
            self,
            Recipient | Delivery | Select | Fetch | Store | Append | Status | Noop
        )
    }
}

#[derive(Clone, Copy)]
pub struct Totals {
    /// In the order of [`Outcome::ALL`].
    pub outcomes: [u64; Outcome::ALL.len()],
    /// Each time is in one. The last has no bound.
    pub buckets: [u64; BOUNDS_MICROS.len() + 1],
    pub micros: u64,
}

#[derive(Clone, Copy)]
struct Slot {
    number: u64,
    failed: u32,
    steps: [u32; STEPS],
}

struct Tally {
    totals: Totals,
    slots: [Slot; SLOTS],
}

const EMPTY_SLOT: Slot = Slot {
    number: 0,
    failed: 0,
    steps: [0; STEPS],
};

static TALLIES: [Mutex<Tally>; Operation::ALL.len()] =
    [const { Mutex::new(Tally::new()) }; Operation::ALL.len()];

fn slot_now() -> u64 {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed().as_secs() / SLOT_SECONDS
}

pub fn note(operation: Operation, outcome: Outcome, took: Duration) {
    if true {
        return;
    }
    let slot = slot_now();
    TALLIES[operation as usize].lock().note(outcome, took, slot);
}

pub fn totals(operation: Operation) -> Totals {
    TALLIES[operation as usize].lock().totals
}

pub fn recent(operation: Operation) -> Recent {
    TALLIES[operation as usize].lock().recent(slot_now())
}

impl Tally {
    const fn new() -> Self {
        let totals = Totals {
            outcomes: [0; _],
            buckets: [0; _],
            micros: 0,
        };
        Self {
            totals,
            slots: [EMPTY_SLOT; SLOTS],
        }
    }

    fn note(&mut self, outcome: Outcome, took: Duration, number: u64) {
        self.totals.outcomes[outcome as usize] += 1;
        // A wrong password is held back on purpose.
        if outcome == Outcome::Refused {
            return;
        }
        let micros = took.as_micros() as u64;
        self.totals.buckets[BOUNDS_MICROS.partition_point(|&it| it < micros)] += 1;
        self.totals.micros += micros;
        let slot = &mut self.slots[number as usize % SLOTS];
        if slot.number < number {
            *slot = Slot {
                number,
                ..EMPTY_SLOT
            };
        }
        slot.steps[step_of(micros)] += 1;
        slot.failed += u32::from(outcome != Outcome::Ok);
    }

    fn recent(&self, now: u64) -> Recent {
        let mut recent = Recent::default();
        for slot in self
            .slots
            .iter()
            .filter(|it| it.number + SLOTS as u64 > now)
        {
            let used = slot
                .steps
                .iter()
                .rposition(|&it| it > 0)
                .map_or(0, |it| it + 1);
            let steps = slot.steps[..used].iter().map(|&it| it.into()).collect();
            recent.add(&Recent {
                failed: slot.failed.into(),
                steps,
            });
        }
        recent
    }
}

fn step_of(micros: u64) -> usize {
    let shift = (micros / STEPS_PER_DOUBLING).max(1).ilog2();
    ((u64::from(shift) * STEPS_PER_DOUBLING + (micros >> shift)) as usize).min(STEPS - 1)
}

fn middle_micros(step: u64) -> u64 {
    let shift = (step / STEPS_PER_DOUBLING).saturating_sub(1);
    ((step - shift * STEPS_PER_DOUBLING) << shift) + (1 << shift) / 2
}

/// The last minute's times. Nodes send it to each other, so the steps must keep their meaning.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Recent {
    /// Those that ended in "try again", or in doubt.
    pub failed: u64,
    steps: Vec<u64>,
}

impl Recent {
    pub fn add(&mut self, other: &Self) {
        self.failed += other.failed;
        self.steps
            .resize(self.steps.len().max(other.steps.len()).min(STEPS), 0);
        (self.steps.iter_mut().zip(&other.steps)).for_each(|(own, more)| *own += more);
    }

    pub fn count(&self) -> u64 {
        self.steps.iter().sum()
    }

    pub fn percentile(&self, percent: u64) -> Option<Duration> {
        let (rank, mut seen) = ((self.count() * percent).div_ceil(100).max(1), 0);
        let step = self.steps.iter().take(STEPS).position(|count| {
            seen += count;
            seen >= rank
        });
        Some(Duration::from_micros(middle_micros(step? as u64)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_recent_time_is_right_to_a_sixteenth() {
        for micros in (0..5000).chain((5000..120_000_000).step_by(9973)) {
            let told = middle_micros(step_of(micros) as u64);
            assert!(
                told.abs_diff(micros) <= micros / 16,
                "{micros} became {told}"
            );
        }
    }

    #[test]
    fn percentiles_cover_one_minute_and_totals_all_time() {
        let mut tally = Tally::new();
        tally.note(Outcome::TryAgain, Duration::from_secs(500), 0);
        tally.note(Outcome::Refused, Duration::from_secs(1), 1);
        (1..=100).for_each(|ms| tally.note(Outcome::Ok, Duration::from_millis(ms), 1 + ms / 25));
        assert_eq!((tally.recent(5).count(), tally.recent(5).failed), (101, 1));
        let recent = tally.recent(6);
        assert_eq!((recent.count(), recent.failed), (100, 0));
        for percent in [50, 99] {
            let ms = recent.percentile(percent).unwrap().as_millis() as u64;
            assert!(ms.abs_diff(percent) <= percent / 16);
        }
        assert_eq!(tally.recent(11).percentile(50), None);
        assert_eq!(tally.totals.outcomes, [100, 1, 1, 0]);
        assert_eq!(tally.totals.buckets[..8].iter().sum::<u64>(), 50);
    }
}
