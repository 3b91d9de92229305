//! Zeroes old log that the ring is slow to come round to, since it holds deleted mail: journal/zeroing-old-log.md.
//!
//! 1. The checkpoint's position is noted. After [`Config::old_log_after`], the log before it is *old*.
//!    The time during which the node was down counts, so a start may find that this is overdue.
//! 2. Its pages and the map are read back, by the same rules as before the ring reuses log (I9).
//! 3. A root is saved that no longer names the old log.
//! 4. The old log is overwritten, a piece at a time, while the log's writer stands aside.
//!    So is what lies beyond the log's end, where a tail that was cut or torn may be left.
//! 5. A disk may drop those writes. So they are made again one period
//!    later, and then after the scrubber's passes.
//!
//! The copy is then like one that was seeded at that position.

use std::time::Duration;

use candor_disk::{BLOCK_BYTES, FileKind};

use crate::Position;
use crate::log::{self, Stretch};
use crate::root::{OldLog, Root};
use crate::routine::Routine;
use crate::store::{Finished, Store};

/// Commits wait for the write of one piece.
const PIECE_BYTES: u64 = 256 << 10;
/// With the usual period, all old log is zeroed anew once a day at most.
const PERIODS_A_REPEAT: u8 = 24;
/// An idle copy makes no checkpoints of its own.
const SAVES_A_PERIOD: u32 = 12;
/// A run may be too short for any of those saves. So until the first is due, progress is saved in these steps.
const EARLY_SAVE_BYTES: u64 = 8 << 20;

#[derive(Default)]
pub(super) struct Zeroing {
    pub old_log: OldLog,
    has_just_grown: bool,
    /// How much of what lies beyond the log's end has been zeroed in this period.
    zeroed_beyond_bytes: u64,
    /// The time up to which `old_log` has aged.
    aged_until: Option<Duration>,
    /// For how long it has aged since the start.
    ran_for: Duration,
    /// Zero if nobody has told it.
    unix_seconds: u64,
}

impl Zeroing {
    /// A copy that has fallen back on an earlier checkpoint begins again.
    pub fn new(root: &Root) -> Self {
        let is_possible = |it: &OldLog| {
            let noted = it.noted.unwrap_or_default();
            [
                it.zeroed_twice_before,
                it.repeat_before,
                it.zeroed_before,
                it.old_before,
                noted,
                root.checkpoint.position,
            ]
            .is_sorted()
        };
        let mut old_log = Some(root.old_log).filter(is_possible).unwrap_or_default();
        // It has been idle since for an unknown time.
        if old_log.zeroed_twice_before == root.checkpoint.position {
            old_log.periods = PERIODS_A_REPEAT;
        }
        Self {
            old_log,
            ..Self::default()
        }
    }

    pub fn is_noted(&self, position: Position) -> bool {
        self.old_log.noted == Some(position)
    }

    /// Returns whether a period has ended.
    fn age(&mut self, now: Duration, period: Duration, checkpoint: Position) -> bool {
        let it = &mut self.old_log;
        let age = Duration::from_millis(it.noted_for_ms.into());
        let age = match self.aged_until.replace(now) {
            Some(last) => {
                self.ran_for += now.saturating_sub(last);
                age + Duration::from_millis(now.as_millis().saturating_sub(last.as_millis()) as u64)
            }
            // A wrong clock can only bring the zeroing forward, and the log is still kept while it is needed.
            None if it.noted_unix_seconds > 0 => age.max(Duration::from_secs(
                self.unix_seconds.saturating_sub(it.noted_unix_seconds),
            )),
            None => age,
        };
        it.noted_for_ms = age.as_millis().try_into().unwrap_or(u32::MAX);
        it.noted_unix_seconds = self.unix_seconds.saturating_sub(age.as_secs());
        let noted = *it.noted.get_or_insert(checkpoint);
        if u128::from(it.noted_for_ms) < period.as_millis() {
            return false;
        }
        it.periods = it.periods.saturating_add(1);
        it.repeat_before = it.zeroed_before;
        self.zeroed_beyond_bytes = 0;
        self.has_just_grown = noted > it.old_before;
        (it.old_before, it.noted, it.noted_for_ms) = (noted, Some(checkpoint), 0);
        it.noted_unix_seconds = self.unix_seconds;
        true
    }
}

impl Store {
    /// Call it before [`Self::zero_old_log`]. Without it, only the time that the copy runs makes log old.
    pub fn set_wall_clock(&mut self, unix_seconds: u64) {
        self.read_back.zeroing.unix_seconds = unix_seconds;
    }

    /// Takes the next step. Call it a few times a second. No other copy, and no archive, may need
    /// the log before `unneeded_before`.
    pub fn zero_old_log(&mut self, now: Duration, unneeded_before: Position) {
        self.read_back.zeroing.has_just_grown = false;
        let is_whole = self.has_pages()
            && self.unread.is_none()
            && self.known_commit <= self.end().position
            && self.checkpoints.is_root_whole()
            && !self.checkpoints.root_is_amended
            && !self.is_seeding();
        if !is_whole {
            return;
        }
        let (period, checkpoint) = (self.config.old_log_after, self.checkpoint().position);
        let zeroing = &mut self.read_back.zeroing;
        // An earlier run may have ended in the middle of a pass.
        let was_unfinished = zeroing.aged_until.is_none()
            && zeroing.old_log.zeroed_twice_before < zeroing.old_log.old_before;
        if zeroing.age(now, period, checkpoint) || was_unfinished {
            self.twin.zeroing.begin_pass();
        }
        self.save_age();

        let in_ring_from = Position(self.rebuild_start().0.next_multiple_of(BLOCK_BYTES as u64));
        let old_log = self.read_back.old_log();
        let limit = unneeded_before.min(self.read_back_from());
        let is_due = |from: Position, until: Position| {
            from.max(in_ring_from).max(Position::START) < until && until <= limit
        };
        let is_first_pass = is_due(old_log.zeroed_before, old_log.old_before);
        let (from, until) = match is_first_pass {
            true => (old_log.zeroed_before, old_log.old_before),
            false => (old_log.zeroed_twice_before, old_log.repeat_before),
        };
        if !self.unconfirmed().is_empty() {
            return;
        }
        if !is_due(from, until) {
            let has_changed = old_log.zeroed_twice_before < old_log.old_before;
            if (has_changed || old_log.periods == 0)
                && self.has_old_log()
                && old_log.old_before <= limit
            {
                self.zero_beyond_end();
            }
        } else if self.checkpoints.root.first_boundary() < until {
            self.give_up_log_before(until);
        } else if !self.log.is_writing() {
            let from = from.max(in_ring_from).block_start();
            let (to, old_log) = (
                until.min(from + PIECE_BYTES),
                &mut self.read_back.zeroing.old_log,
            );
            match is_first_pass {
                true => old_log.zeroed_before = to,
                false => old_log.zeroed_twice_before = to,
            }
            self.zero(from, to);
        }
    }

    /// Whether the copy is a whole period old.
    pub fn has_old_log(&self) -> bool {
        self.read_back.old_log().old_before > Position(0)
    }

    /// How far the second pass over the old log has got.
    pub fn zeroed_twice_before(&self) -> Position {
        self.read_back.old_log().zeroed_twice_before
    }

    /// It works back from as far as a tail can reach, since the log's end may be moving on.
    fn zero_beyond_end(&mut self) {
        let (config, end) = (self.config, self.end().position);
        if self.log.is_writing() || self.applied().position < self.log.reach() {
            return;
        }
        let zeroing = &mut self.read_back.zeroing;
        let span = (3 * config.max_record_bytes()).next_multiple_of(PIECE_BYTES);
        let left = span - zeroing.zeroed_beyond_bytes;
        let to = end.0.next_multiple_of(BLOCK_BYTES as u64) + left;
        let bytes = left.min(PIECE_BYTES).min((to - 1) % config.log_bytes + 1);
        // The last lap's records lie there too, and may still be needed.
        if bytes == 0 || to > zeroing.old_log.zeroed_before.0 + config.log_bytes {
            return;
        }
        zeroing.zeroed_beyond_bytes += bytes;
        let (file, offset) = (config.file(FileKind::Log), (to - bytes) % config.log_bytes);
        self.log.stand_aside();
        self.proceed(Routine::start(move |io| async move {
            let zeroing = async {
                let bytes = bytes.min(io.length(file).await?.saturating_sub(offset));
                if bytes > 0 {
                    io.write(file, offset, &vec![0; bytes as usize]).await?;
                    io.sync(file).await?;
                }
                Ok(None)
            };
            Finished::LogMended(zeroing.await)
        }));
    }

    /// Call it after each pass of the scrubber.
    pub fn zero_old_log_again(&mut self) {
        let zeroing = &mut self.read_back.zeroing;
        if zeroing.old_log.periods >= PERIODS_A_REPEAT {
            (zeroing.old_log.periods, zeroing.zeroed_beyond_bytes) = (0, 0);
            zeroing.old_log.zeroed_twice_before = Position(0);
        }
    }

    /// Once all is zeroed, the age is worth no checkpoint.
    fn save_age(&mut self) {
        let (saved, it) = (self.checkpoints.root.old_log, self.read_back.old_log());
        let unsaved = Duration::from_millis(it.noted_for_ms.abs_diff(saved.noted_for_ms).into());
        let has_work = saved.zeroed_twice_before < self.checkpoint().position;
        let interval = self.config.old_log_after / SAVES_A_PERIOD;
        let has_aged = (it.noted, it.old_before) != (saved.noted.or(it.noted), saved.old_before);
        let is_due = has_work && (has_aged || unsaved >= interval) && self.unsaved_bytes() == 0;
        let zeroed_bytes = (it.zeroed_before - saved.zeroed_before)
            + (it.zeroed_twice_before - saved.zeroed_twice_before);
        let is_due_early = self.read_back.zeroing.ran_for < interval
            && (zeroed_bytes >= EARLY_SAVE_BYTES
                || (self.unsaved_bytes() > 0 && it.periods != saved.periods));
        if (is_due || is_due_early) && !self.is_behind_root() {
            self.checkpoints.request_if_idle();
        }
    }

    /// Whether more log became old in the last step.
    pub fn has_newly_old_log(&self) -> bool {
        self.read_back.zeroing.has_just_grown
    }

    /// A checkpoint that is under way may bring the old marks back. Then this is done again.
    fn give_up_log_before(&mut self, boundary: Position) {
        let root = &mut self.checkpoints.root;
        // A root's marks lie at least a sixteenth of the ring apart.
        let next = boundary + root.log_bytes / 16;
        root.marks.retain(|&mark| mark >= next);
        root.marks.insert(0, boundary);
        self.checkpoints.root_is_amended = true;
        self.request_checkpoint();
    }

    fn zero(&mut self, from: Position, to: Position) {
        // Otherwise the next write would put the old bytes of the last block back.
        self.log.release(to);
        let mut stretch = Stretch::of_zeros(from..to);
        self.log.complete(&mut stretch);
        self.log.stand_aside();
        let config = self.config;
        self.proceed(Routine::start(move |io| async move {
            Finished::LogMended(log::mend(&io, &config, stretch).await)
        }));
    }
}
