//! Writes the log and its twin side by side, and says which records have a second place.
//! `log::twin` has the rules.

use std::time::Duration;

use candor_disk::{FileKind, Request};

use super::Store;
use super::twin_upkeep::TwinZeroing;
use crate::Position;
use crate::log::{FoundTwin, Twin};
use crate::outbox::Then;
use crate::sabotage::Sabotage;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TwinUse {
    /// The twin may have committed records that the log lacks, so it is left alone.
    #[default]
    Held,
    /// It has its blocks, for when this copy leads, but is not written.
    Spare,
    /// Both files are written and synced.
    Mirror,
    /// Both files are written, and only the twin is synced. The log is synced with each checkpoint.
    SyncedAlone,
    /// Only the log is written, and synced with each checkpoint. The caller syncs the records in a file
    /// of its own, and has done so up to here. It keeps them while [`Store::relies_on_other_file`], and
    /// hands them to [`Store::open_with`]. Until a root says so, this is taken for `SyncedAlone`.
    Elsewhere(Position),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TwinPlan {
    /// A leader has every commit, and must write it twice. So this is neither `Held` nor `Spare`.
    pub as_leader: TwinUse,
    pub as_follower: TwinUse,
    /// The twin may grow to this size. It is a power of two.
    pub allowed_bytes: u64,
    /// A twin that is larger than this makes way for a smaller one.
    pub tolerated_bytes: u64,
}

impl Default for TwinPlan {
    fn default() -> Self {
        Self {
            as_leader: TwinUse::Mirror,
            as_follower: TwinUse::Held,
            allowed_bytes: u64::MAX,
            tolerated_bytes: u64::MAX,
        }
    }
}

pub(super) struct TwinState {
    pub file: Twin,
    pub plan: TwinPlan,
    /// It is being resized or zeroed.
    pub is_in_upkeep: bool,
    /// Whether it may be resized or made anew. After a failure that takes a pause, which ends at `pause_end`.
    pub may_resize: bool,
    pub pause_end: Option<Duration>,
    pub zeroing: TwinZeroing,
    /// The log before this may have been synced only in another file.
    pub unsynced_log_end: Position,
    /// The same for the caller's file alone.
    elsewhere_end: Position,
    write: Option<LogWrite>,
    supplied_records: usize,
}

/// One group of records on its way to the files.
struct LogWrite {
    end: Position,
    pending_requests: usize,
    is_log_synced: bool,
    /// No second file has taken it.
    has_twin_failed: bool,
    awaits_other_file: bool,
}

impl TwinState {
    pub fn new(found: &FoundTwin, checkpoint: Position) -> Self {
        Self {
            file: Twin::new(found, checkpoint),
            plan: TwinPlan::default(),
            is_in_upkeep: false,
            may_resize: true,
            pause_end: None,
            zeroing: TwinZeroing::default(),
            unsynced_log_end: Position(0),
            elsewhere_end: found.elsewhere_end,
            write: None,
            supplied_records: found.supplied.len() - found.records_from_elsewhere,
        }
    }

    pub fn is_offered_other_file(&self) -> bool {
        matches!(self.plan.as_leader, TwinUse::Elsewhere(_))
    }

    pub fn is_busy(&self) -> bool {
        self.is_in_upkeep || self.write.is_some()
    }
}

impl Store {
    pub fn plan_twin(&mut self, plan: TwinPlan) {
        assert!(!matches!(plan.as_leader, TwinUse::Held | TwinUse::Spare));
        self.twin.plan = plan;
        self.finish_log_write();
    }

    /// Whether some log since the checkpoint has been synced only [elsewhere](TwinUse::Elsewhere).
    pub fn relies_on_other_file(&self) -> bool {
        self.twin.elsewhere_end > self.checkpoint().position
    }

    /// Call it if another program has deleted, renamed or truncated the twin.
    pub fn note_harmed_twin(&mut self) {
        self.twin.file.give_up();
    }

    /// How many records the start took from the twin, since the log lacked them.
    pub fn records_from_twin(&self) -> usize {
        self.twin.supplied_records
    }

    /// The durable records before this position are in a second file too: the twin, or the pages.
    /// No reply may depend on a later one.
    pub fn saved_twice(&self) -> Position {
        let checkpoint = self.checkpoint().position;
        match checkpoint < self.twin.file.missed_through && !Sabotage::ReplyWithoutTwin.is_on() {
            true => checkpoint,
            false => Position(u64::MAX),
        }
    }

    pub(super) fn twin_use(&self) -> TwinUse {
        match &self.leader {
            _ if !self.config.has_twin => TwinUse::Held,
            None => self.twin.plan.as_follower,
            // The log's file may have a tail that was cut in this very place. Only a sync is sure to replace that.
            Some(leader) if self.applied().position < leader.opened => TwinUse::Mirror,
            Some(_) if self.twin.is_offered_other_file() && !self.would_start_ask_elsewhere() => {
                TwinUse::SyncedAlone
            }
            Some(_) => self.twin.plan.as_leader,
        }
    }

    fn would_start_ask_elsewhere(&self) -> bool {
        self.checkpoints.root.epoch_elsewhere == self.end().last.epoch
    }

    pub(super) fn writes_twin(&self) -> bool {
        matches!(self.twin_use(), TwinUse::Mirror | TwinUse::SyncedAlone)
    }

    /// Whether this copy leads, and its twin lacks some of the log since the checkpoint.
    pub(super) fn has_gap_in_twin(&self) -> bool {
        let whole = &self.twin.file.whole;
        (self.config.has_twin && self.leader.is_some() && !self.relies_on_other_file())
            && (whole.start > self.checkpoint().position || whole.end < self.applied().position)
    }

    pub(super) fn twin_awaits_checkpoint(&self) -> bool {
        self.checkpoint().position < self.twin.file.missed_through
            || (self.must_replace_twin() && self.needed_in_twin().is_some())
    }

    pub(super) fn write_log(&mut self) {
        if self.twin.is_in_upkeep && self.writes_twin() {
            return;
        }
        let is_elsewhere = matches!(self.twin_use(), TwinUse::Elsewhere(_));
        // The caller saves only what it has asked to have written.
        let limit = match is_elsewhere {
            true => self.write_through.max(self.durable()),
            false => Position(u64::MAX),
        };
        let Some((mut to_log, end)) = self.log.next_write(&self.config, limit, &mut self.out)
        else {
            return;
        };
        let to_twin = self.next_twin_writes(end);
        let awaits_other_file = is_elsewhere && end > self.durable();
        let is_log_synced = (to_twin.is_empty() && !awaits_other_file)
            || self.twin_use() == TwinUse::Mirror
            || self.twin.file.is_log_cut;
        // A write that only catches up on durable records does not reach the place of the cut.
        self.twin.file.is_log_cut &= end <= self.durable();
        if !is_log_synced && let Request::Write { sync, .. } = &mut to_log {
            (*sync, self.twin.unsynced_log_end) = (false, end);
        }
        self.twin.write = Some(LogWrite {
            end,
            pending_requests: to_twin.len() + 1,
            is_log_synced,
            has_twin_failed: false,
            awaits_other_file,
        });
        for request in to_twin {
            self.out.submit(request, Then::TwinWritten);
        }
        self.out.submit(to_log, Then::LogWritten);
    }

    fn next_twin_writes(&mut self, end: Position) -> Vec<Request> {
        let (checkpoint, applied) = (self.checkpoint().position, self.applied().position);
        // The log's file may be catching up on records that are durable already.
        if !self.writes_twin() || end <= self.durable() {
            return Vec::new();
        }
        let writes = match self.must_replace_twin() {
            true => None,
            false => (self.twin.file).writes(&self.config, &self.log, checkpoint, applied..end),
        };
        match writes {
            Some(_) => self.twin.zeroing.note_write(),
            None => self.note_missed(end),
        }
        writes.unwrap_or_default()
    }

    fn note_missed(&mut self, end: Position) {
        if self.leader.is_some() {
            self.twin.file.missed_through = end;
        }
    }

    pub(super) fn twin_write_ended(&mut self, is_ok: bool) {
        if let Some(write) = self.twin.write.as_mut().filter(|_| !is_ok) {
            write.has_twin_failed = true;
            let end = write.end;
            self.twin.file.give_up();
            self.note_missed(end);
        }
        self.log_write_ended();
    }

    pub(super) fn log_write_ended(&mut self) {
        let write = self.twin.write.as_mut().expect("a write is under way");
        write.pending_requests -= 1;
        self.finish_log_write();
    }

    /// Ends the write that is under way, once its records are synced in some file.
    fn finish_log_write(&mut self) {
        let Some(mut write) = self.twin.write.take_if(|_| self.failure.is_none()) else {
            return;
        };
        if write.awaits_other_file {
            self.look_at_other_file(&mut write);
        }
        // The next leader lets the other file go once this copy has acknowledged its log.
        let leaves_other_file = self.leader.is_none() && self.relies_on_other_file();
        if write.pending_requests > 0 || write.awaits_other_file {
            self.twin.write = Some(write);
        } else if leaves_other_file || (write.has_twin_failed && !write.is_log_synced) {
            (write.pending_requests, write.is_log_synced) = (1, true);
            if leaves_other_file {
                self.twin.elsewhere_end = Position(0);
            }
            self.twin.write = Some(write);
            let file = self.config.file(FileKind::Log);
            self.out.submit(Request::Sync { file }, Then::LogWritten);
        } else {
            self.log.written();
            self.apply();
        }
    }

    /// If the caller no longer offers its file, the twin takes the records after all.
    fn look_at_other_file(&mut self, write: &mut LogWrite) {
        match self.twin_use() {
            TwinUse::Elsewhere(saved) if saved >= write.end => {
                (write.awaits_other_file, self.twin.elsewhere_end) = (false, write.end);
            }
            TwinUse::Elsewhere(_) => {}
            _ if self.twin.is_in_upkeep && self.leader.is_some() => {}
            _ => {
                let to_twin = match self.leader {
                    Some(_) => self.next_twin_writes(write.end.min(self.end().position)),
                    None => Vec::new(),
                };
                (write.awaits_other_file, write.has_twin_failed) = (false, to_twin.is_empty());
                write.pending_requests += to_twin.len();
                for request in to_twin {
                    self.out.submit(request, Then::TwinWritten);
                }
            }
        }
    }
}
