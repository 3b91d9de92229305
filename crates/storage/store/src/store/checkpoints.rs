//! When to checkpoint, and the first half of one: getting its pages written.

use std::collections::BTreeSet;
use std::time::Duration;

use candor_disk::{Cause, DiskError};

use super::{Finished, Store};
use crate::checkpoint::{self, Plan};
use crate::outbox::Event;
use crate::root::Root;
use crate::routine::Routine;
use crate::{Config, Epoch, LogPoint, MapImage, PageId};

/// 2^32 divided by the golden ratio. Its multiples lie evenly round a circle, however many there are.
const PHASE_STEP: u32 = 0x9E37_79B9;

/// A new leader's twin lacks the earlier log. The checkpoint that ends this waits, so that it adds no load to the failover.
const TWIN_GAP_DELAY: Duration = Duration::from_secs(3);

/// When to checkpoint a change that is made `now`. Each database has its own moment in the interval,
/// or a node's copies, which all start together, would flood its disk together for ever.
fn next_turn(config: &Config, now: Duration) -> Duration {
    let interval = config.checkpoint_interval.as_nanos().max(1);
    let phase = (interval * u128::from(config.database.0.wrapping_mul(PHASE_STEP))) >> 32;
    let mut wait = interval - (now.as_nanos() + phase) % interval;
    // A checkpoint so soon would save little. The one after this is back on its moment.
    if wait < interval / 3 {
        wait += interval / 2;
    }
    now.saturating_add(Duration::from_nanos(wait.try_into().unwrap_or(u64::MAX)))
}

enum Stage {
    Idle,
    WritingPages {
        image: Box<MapImage>,
        changed: BTreeSet<PageId>,
    },
    Persisting,
}

pub(super) struct Checkpoints {
    /// The last durable root.
    pub root: Root,
    /// Recovery fell back on an earlier map, so `root` is no longer just what the disk holds.
    pub root_is_amended: bool,
    /// For the next root.
    pub refill_goal: Epoch,
    is_behind_root: bool,
    stage: Stage,
    requested: bool,
    needs_snapshot: bool,
    is_writing_snapshot: bool,
    /// The root still describes the state from before a seed.
    saving_seed: bool,
    /// The running checkpoint writes no pages, so it is not the one that anybody asked for.
    only_makes_room: bool,
    /// Set by the first tick that sees changes beyond the checkpoint.
    due_at: Option<Duration>,
}

impl Checkpoints {
    /// A state that `is_behind_root` is not saved until it moves on, as the next start may read more.
    pub fn new(root: Root, needs_snapshot: bool, is_behind_root: bool) -> Self {
        Self {
            refill_goal: root.refill_goal,
            root,
            root_is_amended: needs_snapshot,
            is_behind_root,
            stage: Stage::Idle,
            requested: needs_snapshot && !is_behind_root,
            needs_snapshot,
            is_writing_snapshot: false,
            saving_seed: false,
            only_makes_room: false,
            due_at: None,
        }
    }

    pub fn request_snapshot(&mut self) {
        (self.requested, self.needs_snapshot) = (true, true);
    }

    pub fn start_over(&mut self) {
        self.request_snapshot();
        self.stage = Stage::Idle;
        self.saving_seed = true;
        self.root.marks.clear();
    }

    /// The map that `root` names is not known to be damaged, or about to be replaced.
    pub fn is_root_whole(&self) -> bool {
        !(self.needs_snapshot || self.is_writing_snapshot || self.saving_seed)
    }

    pub fn request_if_idle(&mut self) {
        self.requested |= matches!(self.stage, Stage::Idle);
    }

    pub fn is_saving_seed(&self) -> bool {
        self.saving_seed
    }
}

impl Store {
    pub fn checkpoint(&self) -> LogPoint {
        self.checkpoints.root.checkpoint
    }

    /// The start found less than the root names. A later one may find more, until a checkpoint is made.
    pub fn is_behind_root(&self) -> bool {
        self.checkpoints.is_behind_root
    }

    /// Asks for everything applied so far to be written out. That is done once
    /// `Event::Checkpointed` has the returned number, or a higher one.
    pub fn request_checkpoint(&mut self) -> u64 {
        let checkpoints = &mut self.checkpoints;
        checkpoints.requested = true;
        checkpoints.root.sequence
            + if matches!(checkpoints.stage, Stage::Idle) {
                1
            } else {
                2
            }
    }

    /// A checkpoint saves what is applied, and the rest is written again. A copy that can make
    /// no checkpoint yet writes all again.
    pub fn save_truncated_log(&mut self) {
        let mut from = self.applied().position;
        if self.is_recovering() || self.holds_checkpoints() {
            self.log.take_back_released();
            from = self.checkpoint().position.max(self.log.tail_start());
        }
        self.log.write_again_from(from);
        self.request_checkpoint();
    }

    pub(super) fn write_refused(&mut self, error: &DiskError) {
        if error.cause == Cause::Truncated && self.failure.is_none() {
            self.save_truncated_log();
            self.out.retry_refused();
        }
    }

    /// Until then no restart would find new records. A copy that can make no checkpoint yet needs them first.
    pub(super) fn awaits_checkpoint_past_hole(&self) -> bool {
        self.checkpoint().position < self.log.gone_before()
            && !(self.is_recovering() || self.holds_checkpoints())
    }

    pub(super) fn checkpoint_if_old(&mut self, now: Duration) {
        if self.applied().position > self.checkpoint().position {
            let (config, has_gap) = (&self.config, self.has_gap_in_twin());
            let due_at = (self.checkpoints.due_at).get_or_insert_with(|| next_turn(config, now));
            if has_gap {
                *due_at = (*due_at).min(now + TWIN_GAP_DELAY);
            }
            self.checkpoints.requested |=
                now >= *due_at && matches!(self.checkpoints.stage, Stage::Idle);
        }
    }

    pub(super) fn unsaved_bytes(&self) -> u64 {
        self.applied().position - self.checkpoint().position
    }

    /// A small twin narrows the window. A copy that can make no checkpoint has the whole of it.
    pub(super) fn window_bytes(&self) -> u64 {
        let is_stuck =
            || self.is_recovering() || self.holds_checkpoints() || self.refused_write().is_some();
        match self.twin_capacity().filter(|_| !is_stuck()) {
            Some(bytes) => self.config.window_bytes().min(bytes * 3 / 4),
            None => self.config.window_bytes(),
        }
    }

    /// A checkpoint begins at half the window, and writers wait at the whole.
    pub(super) fn is_checkpoint_late(&self) -> bool {
        self.unsaved_bytes() > self.window_bytes() * 5 / 8
    }

    /// If the disk has lost its last roots, the log that is found at start can fill the ring, and
    /// leave no room for the records that say what is committed. No page may be written before
    /// that is known, so this checkpoint lists the whole backlog as pending instead.
    pub(super) fn make_room_in_ring(&mut self) {
        let next_end = self.end().position + self.config.max_record_bytes();
        let is_idle = matches!(self.checkpoints.stage, Stage::Idle) && !self.holds_checkpoints();
        if is_idle && self.unsaved_bytes() > 0 && !self.ring_reaches(next_end) {
            (self.checkpoints.only_makes_room, self.checkpoints.requested) = (true, true);
            self.checkpoints.stage = Stage::WritingPages {
                changed: self.pager.begin_checkpoint_without_writes(),
                image: Box::new(self.pager.image()),
            };
            self.advance_checkpoint();
        }
    }

    pub(super) fn advance_checkpoint(&mut self) {
        if self.holds_checkpoints() {
            return;
        }
        let unsaved = self.unsaved_bytes();
        let is_awaited = self.checkpoints.needs_snapshot && self.read_back_end().is_some();
        let is_urgent = self.is_draining() || self.twin_awaits_checkpoint();
        let is_due = unsaved >= self.window_bytes() / 2 || (unsaved > 0 && is_urgent) || is_awaited;
        let checkpoints = &mut self.checkpoints;
        if matches!(checkpoints.stage, Stage::Idle) && (checkpoints.requested || is_due) {
            checkpoints.requested = false;
            checkpoints.stage = Stage::WritingPages {
                changed: self.pager.begin_checkpoint(),
                image: Box::new(self.pager.image()),
            };
        }
        if !matches!(checkpoints.stage, Stage::WritingPages { .. }) {
            return;
        }
        let Some(unwritten) = self.pager.settle_checkpoint() else {
            return;
        };
        let Stage::WritingPages { mut image, changed } =
            std::mem::replace(&mut checkpoints.stage, Stage::Persisting)
        else {
            unreachable!("checked above");
        };
        image.pending |= unwritten;
        image.unconfirmed = self.pager.states.unconfirmed() - &image.pending;
        image.unconfirmed.optimize();
        let last = &checkpoints.root;
        let snapshot = std::mem::take(&mut checkpoints.needs_snapshot) || last.map.wants_snapshot();
        checkpoints.is_writing_snapshot = snapshot;
        if !checkpoints.saving_seed {
            let pages = changed.iter().map(|page| page.0).collect();
            let log = last.checkpoint.position..image.point.position;
            self.read_back.add(&self.config, log, pages);
        }
        // Recovery blames the disk if the log ends before this, so it leaves out what is still
        // being written.
        let known_commit = match self.known_commit > self.log.end().position {
            true => self.known_commit,
            false => self.known_commit.min(self.log.durable()),
        };
        let is_new_timeline = last.checkpoint.last.epoch < self.log.timeline();
        let known_commit = match is_new_timeline {
            true => known_commit,
            false => known_commit.max(last.known_commit),
        };
        if image.point.last.epoch >= checkpoints.refill_goal {
            checkpoints.refill_goal = Epoch(0);
        }
        let plan = Plan {
            root: Root {
                read_back_from: self.read_back.oldest().unwrap_or(image.point.position),
                bookmark: self.bookmark,
                old_log: self.read_back.old_log(),
                refill_goal: checkpoints.refill_goal,
                epoch_elsewhere: (self.leader.as_ref())
                    .filter(|it| it.opened <= image.point.position)
                    .map(|_| image.point.last.epoch)
                    .filter(|&it| it == last.epoch_elsewhere || self.twin.is_offered_other_file())
                    .unwrap_or_default(),
                ..last.successor(image.point, known_commit)
            },
            parts: match snapshot {
                true => image.into_parts(),
                false => image.into_delta(last.checkpoint.position, changed),
            },
            snapshot,
            syncs_log: self.twin.unsynced_log_end > last.checkpoint.position,
        };
        let config = self.config;
        self.proceed(Routine::start(move |io| async move {
            Finished::Checkpoint(checkpoint::persist(&io, &config, plan).await)
        }));
    }

    pub(super) fn checkpoint_done(&mut self, root: Root) {
        let checkpoints = &mut self.checkpoints;
        if !std::mem::take(&mut checkpoints.only_makes_room) {
            self.out.push(Event::Checkpointed(root.sequence));
        }
        self.read_back.note_map(&root);
        checkpoints.root = root;
        checkpoints.is_writing_snapshot = false;
        checkpoints.root_is_amended = false;
        checkpoints.is_behind_root = false;
        checkpoints.stage = Stage::Idle;
        // The seed may have cut short a checkpoint that someone was counting on.
        checkpoints.requested |= std::mem::take(&mut checkpoints.saving_seed);
        checkpoints.due_at = None;
    }
}

#[cfg(test)]
mod tests {
    use candor_disk::DatabaseId;

    use super::*;
    use crate::Identity;

    #[test]
    fn busy_copies_that_start_together_take_turns_once_an_interval() {
        let mut by_second = [0; 300];
        for database in (0..48).map(DatabaseId) {
            let config = Config::new(database, Identity([0; 16]));
            let mut now = Duration::ZERO;
            while let turn = next_turn(&config, now)
                && let Some(count) = by_second.get_mut(turn.as_secs() as usize)
            {
                assert!(turn - now <= config.checkpoint_interval);
                *count += 1;
                now = turn + Duration::from_millis(300);
            }
        }
        assert!(by_second.iter().all(|&count| count <= 3), "{by_second:?}");
        assert_eq!(by_second[120..].iter().sum::<u32>(), 3 * 48);
    }
}
