//! Gives the twin its size, makes it anew after a failure, and zeroes the deleted mail in it.
//! Writes of the twin wait meanwhile.

use std::ops::Range;
use std::time::Duration;

use candor_disk::{BLOCK_BYTES, DiskError, FileId, FileKind};

use super::{Finished, Store, TwinUse};
use crate::Position;
use crate::routine::{Io, Routine};

pub const MIN_TWIN_BYTES: u64 = 4 << 20;
const BLOCK: u64 = BLOCK_BYTES as u64;
/// A twin that keeps failing is made anew no more often than this.
const PAUSE: Duration = Duration::from_secs(10);
/// Commits wait for the zeroing of one piece.
const PIECE_BYTES: u64 = 256 << 10;

pub(crate) enum Upkeep {
    Resized {
        bytes: u64,
        is_new: bool,
    },
    /// It could not grow, and is as it was.
    Unchanged,
    /// With whether the piece had anything to zero.
    Zeroed(bool),
    Failed,
}

/// A pass reads the whole twin, and zeroes what is not needed. Passes are repeated until one finds
/// nothing, since a disk may drop those writes.
#[derive(Default)]
pub(super) struct TwinZeroing {
    /// How far the pass has got, if one is under way.
    offset: Option<u64>,
    /// Since the latest pass began, nothing has been found, spared or written.
    is_clean: bool,
    /// The last piece took no write, so the next need not wait for a patrol.
    goes_on: bool,
}

impl TwinZeroing {
    pub fn begin_pass(&mut self) {
        if !self.is_clean && self.offset.is_none() {
            (self.offset, self.is_clean) = (Some(0), true);
        }
    }

    pub fn note_write(&mut self) {
        self.is_clean = false;
    }
}

impl Store {
    /// The most log that the twin holds, or will hold once it has grown.
    pub(super) fn twin_capacity(&self) -> Option<u64> {
        let (twin, plan) = (&self.twin.file, &self.twin.plan);
        let bytes = plan.allowed_bytes.max(twin.bytes.min(plan.tolerated_bytes));
        (self.config.has_twin).then_some(bytes.min(self.config.log_bytes * 2))
    }

    /// It grows with a new log, so that a new cluster has small files.
    fn wanted_twin_bytes(&self) -> u64 {
        let for_log = (2 * self.end().position.0).next_power_of_two();
        let most = (2 * self.config.window_bytes()).min(self.twin.plan.allowed_bytes);
        for_log.min(most).max(MIN_TWIN_BYTES)
    }

    /// The part of the log that it may have, and that the checkpoint has not made needless.
    pub(super) fn needed_in_twin(&self) -> Option<Range<Position>> {
        let needed = self.checkpoint().position..self.twin.file.reach.min(self.end().position);
        (!needed.is_empty()).then_some(needed)
    }

    /// Whether it is due for a change that its records do not outlast. Growing moves them all to
    /// other places, unless they are of the first lap.
    pub(super) fn must_replace_twin(&self) -> bool {
        let twin = &self.twin.file;
        let is_small = twin.bytes < self.wanted_twin_bytes() && twin.reach.0 > twin.bytes;
        (self.twin.may_resize && self.twin_use() != TwinUse::Held)
            && (twin.is_broken || twin.bytes > self.twin.plan.tolerated_bytes || is_small)
    }

    pub(super) fn resize_twin(&mut self) {
        if self.twin.is_busy() || !self.twin.may_resize || self.twin_use() == TwinUse::Held {
            return;
        }
        let (bytes, twin) = (self.wanted_twin_bytes(), &self.twin.file);
        let is_due = match self.must_replace_twin() {
            true => self.needed_in_twin().is_none(),
            false => twin.bytes < bytes,
        };
        if !is_due {
            return;
        }
        let (old_bytes, is_new) = (twin.bytes, twin.is_broken || twin.bytes > bytes);
        let loses_records = self.must_replace_twin();
        self.twin.may_resize = !twin.is_broken;
        if loses_records {
            self.twin.file.whole = Position(0)..Position(0);
            self.twin.file.reach = Position(0);
        }
        let file = self.config.file(FileKind::Twin);
        self.begin_upkeep(move |io| async move {
            let result = resize(&io, file, bytes, is_new).await;
            // Only its length tells, since a disk may drop the write that sets it.
            match (result, io.length(file).await) {
                (Ok(()), Ok(length)) if length == bytes => Upkeep::Resized { bytes, is_new },
                (_, Ok(length)) if length == old_bytes && !is_new => Upkeep::Unchanged,
                _ => Upkeep::Failed,
            }
        });
    }

    fn begin_upkeep<F>(&mut self, work: impl FnOnce(Io) -> F)
    where
        F: Future<Output = Upkeep> + Send + 'static,
    {
        self.twin.is_in_upkeep = true;
        self.proceed(Routine::start(|io| {
            let work = work(io);
            async move { Finished::Twin(work.await) }
        }));
    }

    pub(super) fn twin_upkeep_done(&mut self, done: Upkeep) {
        let twin = &mut self.twin;
        twin.is_in_upkeep = false;
        match done {
            Upkeep::Resized { bytes, is_new } => {
                twin.file.bytes = bytes;
                twin.file.is_broken &= !is_new;
            }
            Upkeep::Unchanged => twin.may_resize = false,
            Upkeep::Zeroed(had_bytes) => {
                twin.zeroing.is_clean &= !had_bytes;
                twin.zeroing.goes_on = !had_bytes;
            }
            Upkeep::Failed => {
                twin.file.give_up();
                twin.may_resize = false;
            }
        }
    }

    /// Call it a few times a second.
    pub fn patrol_twin(&mut self, now: Duration) {
        let twin = &mut self.twin;
        if !twin.may_resize && now >= *twin.pause_end.get_or_insert(now + PAUSE) {
            (twin.may_resize, twin.pause_end) = (true, None);
        }
        twin.zeroing.goes_on = true;
    }

    pub(super) fn zero_next_piece_of_twin(&mut self) {
        let is_free = !self.twin.is_busy() && !self.twin.file.is_broken;
        if !is_free
            || self.twin_use() == TwinUse::Held
            || !std::mem::take(&mut self.twin.zeroing.goes_on)
        {
            return;
        }
        let (ring, needed) = (self.twin.file.bytes, self.needed_in_twin());
        let zeroing = &mut self.twin.zeroing;
        let Some(offset) = zeroing.offset.take().filter(|&it| it < ring) else {
            return;
        };
        let mut bytes = PIECE_BYTES.min(ring - offset);
        if let Some(needed) = needed {
            zeroing.is_clean = false;
            let first = needed.start.block_start();
            let length = (needed.end - first).next_multiple_of(BLOCK);
            let past_first = (offset + ring - first.0 % ring) % ring;
            if past_first < length {
                zeroing.offset = Some(offset + length - past_first);
                return;
            }
            bytes = bytes.min(ring - past_first);
        }
        zeroing.offset = Some(offset + bytes);
        let file = self.config.file(FileKind::Twin);
        self.begin_upkeep(move |io| async move {
            (zero(&io, file, offset, bytes as usize).await).map_or(Upkeep::Failed, Upkeep::Zeroed)
        });
    }
}

async fn resize(io: &Io, file: FileId, bytes: u64, is_new: bool) -> Result<(), DiskError> {
    if is_new {
        io.remove(file).await?;
    }
    io.write(file, bytes - BLOCK, &[0; BLOCK_BYTES]).await?;
    io.sync(file).await
}

/// Returns whether there was anything to zero.
async fn zero(io: &Io, file: FileId, offset: u64, bytes: usize) -> Result<bool, DiskError> {
    let found = io.read(file, offset, bytes).await;
    if found.is_ok_and(|(found, _)| found.iter().all(|&byte| byte == 0)) {
        return Ok(false);
    }
    io.write(file, offset, &vec![0; bytes]).await?;
    io.sync(file).await.map(|()| true)
}
