//! A twin's room. It always has blocks for the log since the checkpoint, and for what comes next.
//!
//! On a disk with little free space the twin is *short*: it gives up the rest of the ring, whose
//! mail is in the pages. Its copy then makes checkpoints more often, so that the reserve is enough.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::MutexGuard;

use super::{PIECE_BYTES, State, Twin};
use crate::handle::Handle;
use crate::{Buffer, Cause, FileKind};

/// With less free space twins are short. They are whole again once that leaves twice as much.
pub(crate) const SHORT_BELOW_BYTES: u64 = 512 << 20;
const MAX_FREED_PIECES_A_SAMPLE: usize = 32;

/// What a copy needs of its log's twin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TwinNeed {
    pub ring_bytes: u64,
    /// Positions in the log, which lie at their remainders in the ring.
    pub checkpoint: u64,
    pub end: u64,
    /// The room that the twin keeps however full the disk is.
    pub reserve_bytes: u64,
    /// The disk has refused one of the copy's writes for want of room.
    pub is_copy_stuck: bool,
    /// The twin can have no committed record that the log lacks.
    pub is_log_current: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TwinRoom {
    #[default]
    Ample,
    Short,
    /// The next records might be in the log alone, so new mail must wait.
    Lacking,
}

/// Each is named by its offset.
#[derive(Default)]
pub(super) struct Pieces {
    /// Those that have their blocks. In a short twin they have the needed records too.
    ready: BTreeSet<u64>,
    /// Those of a short twin that may have blocks.
    held: BTreeSet<u64>,
    /// Those of a short twin that were written since the last sample. Its need may not name them yet.
    written: BTreeSet<u64>,
}

impl Pieces {
    pub fn note_write(&mut self, bytes: &Range<u64>, has_landed: bool) {
        for piece in pieces_of(bytes.clone()) {
            self.held.insert(piece);
            self.written.insert(piece);
            if !has_landed {
                self.ready.remove(&piece);
            }
        }
    }
}

fn pieces_of(bytes: Range<u64>) -> impl Iterator<Item = u64> {
    (bytes.start / PIECE_BYTES * PIECE_BYTES..bytes.end).step_by(PIECE_BYTES as usize)
}

impl TwinNeed {
    /// How far the log may get until the next sample.
    fn next_end(&self) -> u64 {
        self.end + self.reserve_bytes / 4
    }

    /// From the checkpoint up to that position, in the log's order.
    fn pieces_until(&self, position: u64) -> impl Iterator<Item = u64> {
        let (ring, start) = (self.ring_bytes, self.checkpoint % self.ring_bytes);
        let end = start + position.saturating_sub(self.checkpoint).min(ring);
        pieces_of(start..end.min(ring)).chain(pieces_of(0..end.saturating_sub(ring)))
    }

    fn bytes_of(&self, piece: u64) -> Range<u64> {
        piece..self.ring_bytes.min(piece + PIECE_BYTES)
    }
}

pub(super) fn is_for_want_of_room(error: &io::Error) -> bool {
    Cause::from(io::Error::from(error.kind())) == Cause::NoSpace
}

impl Twin {
    /// Call it at each sample of the disk's space, from one thread at a time.
    pub fn keep_room(&self, log: &Handle, need: &TwinNeed) -> TwinRoom {
        let reserve_bytes = match self.cannot_shrink.load(SeqCst) {
            true => need.ring_bytes,
            false => need.reserve_bytes,
        };
        self.reserve_bytes.store(reserve_bytes, SeqCst);
        self.is_held.store(!need.is_log_current, SeqCst);
        // An idle log has no write that would notice harm, or begin a new twin.
        if self.has_failed.swap(false, SeqCst) {
            self.delete(log, "it failed earlier");
        } else if self.is_harmed(log) {
            self.delete(log, "it was deleted, renamed or truncated");
        }
        // Only a checkpoint lets it shrink, and that checkpoint is waiting for this room.
        if need.is_copy_stuck
            && !self.is_held()
            && self.is_short()
            && self.held_bytes() > need.reserve_bytes + PIECE_BYTES
            && need.next_end() > need.checkpoint + need.reserve_bytes
        {
            self.delete(log, "the copy's other files need its room");
            self.lacks_room.store(true, SeqCst);
        }
        if (self.lacks_room.load(SeqCst) || self.is_due_to_begin()) && !need.is_copy_stuck {
            self.begin(log, &(0..0));
        }
        let (kept, room) = match self.state() {
            State::Absent { .. } if self.lacks_room.load(SeqCst) => return TwinRoom::Lacking,
            State::Absent { .. } => return TwinRoom::Ample,
            State::Short(_) if self.is_held() => return TwinRoom::Short,
            State::Short(twin) => (self.move_on(log, &twin, need), TwinRoom::Short),
            State::Present(twin) | State::Outdated(twin) => {
                (self.reserve_ahead(&twin, need), TwinRoom::Ample)
            }
        };
        match kept {
            Err(error) if is_for_want_of_room(&error) => return TwinRoom::Lacking,
            Err(error) => self.delete(log, &error.to_string()),
            Ok(()) => {}
        }
        room
    }

    /// Both files seem to have lost their names if another disk has been mounted over theirs.
    fn is_harmed(&self, log: &Handle) -> bool {
        self.handle().is_some_and(|twin| {
            let log_path = self.path.with_file_name(FileKind::Log.name());
            matches!(twin.harm(), Ok(Some(_)))
                || matches!(twin.is_at(&self.path), Ok(false))
                    && matches!(log.is_at(&log_path), Ok(true))
        })
    }

    /// What it keeps however full the disk is.
    pub fn reserve_bytes(&self) -> u64 {
        self.reserve_bytes.load(SeqCst)
    }

    pub fn is_short(&self) -> bool {
        matches!(self.state(), State::Short(_))
    }

    pub fn make_short(&self) {
        let (State::Present(twin) | State::Outdated(twin)) = self.state() else {
            return;
        };
        let end = twin.length().unwrap_or(0);
        let mut state = self.state.lock();
        if matches!(&*state, State::Present(it) | State::Outdated(it) if Arc::ptr_eq(it, &twin)) {
            let held = BTreeSet::from_iter(pieces_of(0..end));
            *self.pieces.lock() = Pieces {
                ready: BTreeSet::new(),
                written: held.clone(),
                held,
            };
            *state = State::Short(twin);
        }
    }

    pub fn make_whole(&self) {
        if self.is_short() {
            let mut outdated_from = self.outdated_from.lock();
            let mut state = self.state.lock();
            if let State::Short(twin) = state.clone() {
                (*state, *outdated_from) = (State::Outdated(twin), 0);
            }
        }
    }

    /// Reserving makes the file's writers wait, so it is done in steps, and only where blocks are missing.
    fn reserve_ahead(&self, twin: &Handle, need: &TwinNeed) -> io::Result<()> {
        let is_new = |piece: &u64| !self.pieces.lock().ready.contains(piece);
        if !(need.pieces_until(need.next_end())).any(|it| is_new(&it)) {
            return Ok(());
        }
        for piece in need
            .pieces_until(need.next_end() + PIECE_BYTES)
            .filter(is_new)
        {
            let bytes = need.bytes_of(piece);
            if twin.next_hole(piece).is_none_or(|it| it < bytes.end) {
                reserve(twin, bytes)?;
            }
            self.pieces.lock().ready.insert(piece);
        }
        Ok(())
    }

    /// Gives up the pieces behind the checkpoint, and takes as many ahead of the log's end.
    fn move_on(&self, log: &Handle, twin: &Handle, need: &TwinNeed) -> io::Result<()> {
        let reserve_end = need.checkpoint + need.reserve_bytes.saturating_sub(PIECE_BYTES - 1);
        let wanted = Vec::from_iter(need.pieces_until(reserve_end.max(need.next_end())));
        let held = self.pieces.lock().held.clone();
        let spare = held.into_iter().filter(|it| !wanted.contains(it));
        for piece in spare.take(MAX_FREED_PIECES_A_SAMPLE) {
            let turn = self.outdated_from.lock();
            if !self.pieces.lock().written.contains(&piece) {
                self.give_up(twin, piece)?;
            }
            MutexGuard::unlock_fair(turn);
        }
        self.pieces.lock().written.clear();
        for piece in wanted {
            if self.pieces.lock().ready.contains(&piece) {
                continue;
            }
            let turn = self.outdated_from.lock();
            let was_held = !self.pieces.lock().held.insert(piece);
            reserve(twin, need.bytes_of(piece))?;
            if was_held || need.pieces_until(need.end).any(|it| it == piece) {
                self.update_piece(log, twin, piece)?;
            }
            self.pieces.lock().ready.insert(piece);
            MutexGuard::unlock_fair(turn);
        }
        Ok(())
    }

    /// The zeros reach the device first, since a file system erases nothing.
    fn give_up(&self, twin: &Handle, piece: u64) -> io::Result<()> {
        let bytes = piece..twin.length()?.min(piece + PIECE_BYTES);
        if !bytes.is_empty() && !twin.is_hole(bytes.clone()) {
            let zeros = Buffer::zeroed((bytes.end - piece) as usize);
            match twin.write(piece, &[Arc::new(zeros)]) {
                // The disk has taken them as far as the piece has blocks.
                Err(error) if is_for_want_of_room(&error) => {}
                written => written?,
            }
            twin.write_back(bytes)?;
        }
        match twin.punch_hole(piece..piece + PIECE_BYTES) {
            Err(error) if error.kind() == ErrorKind::Unsupported => {
                self.cannot_shrink.store(true, SeqCst);
            }
            punched => punched?,
        }
        let mut pieces = self.pieces.lock();
        pieces.held.remove(&piece);
        pieces.ready.remove(&piece);
        Ok(())
    }
}

/// A file system that cannot reserve has only the disk's margin to go on.
fn reserve(twin: &Handle, bytes: Range<u64>) -> io::Result<()> {
    (twin.reserve(bytes).err().filter(is_for_want_of_room)).map_or(Ok(()), Err)
}
