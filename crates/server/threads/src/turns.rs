//! How long a task's turns take, and so how long its next is likely to.

use std::cell::Cell;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

use crate::queue::LONG_TURN;

/// A long turn counts for half after this.
pub(crate) const LONG_WORK_MEMORY: Duration = Duration::from_millis(100);
/// A download's or a search's turns are long and short by turns. After this much, all count as long.
/// That is a seventh of a core. With much less, a sender of ordinary mail would keep waking helpers.
const MUCH_LONG_WORK: Duration = Duration::from_millis(20);

thread_local! {
    /// The thread's processor time when that was last read, and the length of its turns since then.
    static USED: Cell<(Duration, Duration)> = const { Cell::new((Duration::ZERO, Duration::ZERO)) };
}

/// Of a turn that has just ended on this thread, without most of the time in which it had no core.
/// Or a crowded machine would make all turns look long, and call ever more helpers.
pub(crate) fn processor_time(took: Duration) -> Duration {
    let (read, since) = USED.get();
    // The thread's own clock costs a system call.
    if since + took < LONG_TURN {
        USED.set((read, since + took));
        return took;
    }
    let Ok(used) = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)) else {
        return took;
    };
    USED.set((used, Duration::ZERO));
    took.min(used.saturating_sub(read + since))
}

#[derive(Default)]
pub(crate) struct History {
    mean: Duration,
    /// The fading sum of its long turns, and when that was worked out.
    long_work: Option<(Duration, Instant)>,
}

impl History {
    /// Returns how long the next is likely to take.
    pub fn note_turn(&mut self, took: Duration, now: Instant) -> Duration {
        self.mean = (3 * self.mean + took.min(5 * LONG_TURN)) / 4;
        let mut long_work = self.long_work.map_or(Duration::ZERO, |(sum, at)| {
            sum.mul_f32(0.5_f32.powf((now - at).div_duration_f32(LONG_WORK_MEMORY)))
        });
        if took >= LONG_TURN {
            long_work += took;
        }
        self.long_work = (long_work >= LONG_TURN / 2).then_some((long_work, now));
        match long_work >= MUCH_LONG_WORK {
            true => self.mean.max(LONG_TURN),
            false => self.mean,
        }
    }
}
