//! Writes the log and its twin side by side, and says which records have a second place.
//! `log::twin` has the rules.

use std::time::Duration;

use candor_disk::{FileKind, Request};

use super::Store;
use super::twin_upkeep::TwinZeroing;
use crate::log::Twin;
use crate::outbox::Then;
use crate::sabotage::Sabotage;
use crate::{Position, Record};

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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TwinPlan {
    /// A leader has every commit, and must write its twin. So this is `Mirror` or `SyncedAlone`.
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
    /// The log before this may have been synced only in the twin.
    pub unsynced_log_end: Position,
    write: Option<LogWrite>,
    supplied_records: usize,
}

/// One group of records on its way to the files.
struct LogWrite {
    end: Position,
    pending_requests: usize,
    is_log_synced: bool,
    has_twin_failed: bool,
}

impl TwinState {
    pub fn new(file: Twin, supplied: &[Record]) -> Self {
        Self {
            file,
            plan: TwinPlan::default(),
            is_in_upkeep: false,
            may_resize: true,
            pause_end: None,
            zeroing: TwinZeroing::default(),
            unsynced_log_end: Position(0),
            write: None,
            supplied_records: supplied.len(),
        }
    }

    pub fn is_busy(&self) -> bool {
        self.is_in_upkeep || self.write.is_some()
    }
}

impl Store {
    pub fn plan_twin(&mut self, plan: TwinPlan) {
        assert!(matches!(
            plan.as_leader,
            TwinUse::Mirror | TwinUse::SyncedAlone
        ));
        self.twin.plan = plan;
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
            Some(_) => self.twin.plan.as_leader,
        }
    }

    pub(super) fn writes_twin(&self) -> bool {
        matches!(self.twin_use(), TwinUse::Mirror | TwinUse::SyncedAlone)
    }

    /// Whether this copy leads, and its twin lacks some of the log since the checkpoint.
    pub(super) fn has_gap_in_twin(&self) -> bool {
        let whole = &self.twin.file.whole;
        (self.config.has_twin && self.leader.is_some())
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
        let Some((mut to_log, end)) = self.log.next_write(&self.config, &mut self.out) else {
            return;
        };
        let to_twin = self.next_twin_writes(end);
        let is_log_synced = to_twin.is_empty() || self.twin_use() == TwinUse::Mirror;
        if !is_log_synced && let Request::Write { sync, .. } = &mut to_log {
            (*sync, self.twin.unsynced_log_end) = (false, end);
        }
        self.twin.write = Some(LogWrite {
            end,
            pending_requests: to_twin.len() + 1,
            is_log_synced,
            has_twin_failed: false,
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
        if write.pending_requests > 0 {
            return;
        }
        if write.has_twin_failed && !write.is_log_synced {
            (write.pending_requests, write.is_log_synced) = (1, true);
            let file = self.config.file(FileKind::Log);
            return self.out.submit(Request::Sync { file }, Then::LogWritten);
        }
        self.twin.write = None;
        self.log.written();
        self.apply();
    }
}
