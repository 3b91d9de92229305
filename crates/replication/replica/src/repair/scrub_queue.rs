//! Hands a disk's scrubbing rate to its copies in turn, one read at a time.
//!
//! If each copy saved up its own share, they would all have enough for a read in the same instant.

use std::time::Duration;

use crate::PATROL;

/// No more than this much of the rate piles up, or a pause would be followed by a burst.
const MAX_CREDIT: Duration = PATROL.saturating_mul(2);

/// A place in the queue. It comes up once that many bytes have been earned.
pub(crate) struct Turn(u64);

#[derive(Default)]
pub(super) struct ScrubQueue {
    booked_bytes: u64,
    earned_bytes: u64,
    earned_at: Duration,
}

impl ScrubQueue {
    pub fn earn(&mut self, bytes_a_second: u64, now: Duration) {
        let worth = |time: Duration| (bytes_a_second as f64 * time.as_secs_f64()) as u64;
        let new_bytes = worth(now.saturating_sub(self.earned_at).min(MAX_CREDIT));
        self.earned_bytes =
            (self.earned_bytes + new_bytes).min(self.booked_bytes + worth(MAX_CREDIT));
        self.earned_at = self.earned_at.max(now);
    }

    pub fn admit(&mut self, turn: &mut Option<Turn>, bytes: u64) -> bool {
        if turn.is_none() {
            self.booked_bytes += bytes;
            *turn = Some(Turn(self.booked_bytes));
        }
        turn.take_if(|turn| turn.0 <= self.earned_bytes).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_share_the_rate_evenly_and_a_pause_brings_no_burst() {
        let mut queue = ScrubQueue::default();
        let (mut turns, mut reads) = ([const { None }; 48], [0; 48]);
        for patrol in (1..=59).chain(1000..1060) {
            queue.earn(16 << 20, PATROL * patrol);
            let before: u32 = reads.iter().sum();
            for (turn, count) in turns.iter_mut().zip(&mut reads) {
                while queue.admit(turn, 1 << 20) {
                    *count += 1;
                }
            }
            assert!(reads.iter().sum::<u32>() - before <= 8);
        }
        assert_eq!(reads.iter().sum::<u32>(), 480);
        assert!(reads[1..].iter().all(|count| (9..=10).contains(count)));
    }
}
