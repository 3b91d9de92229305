//! A second file with the log's bytes, at the same offsets: journal/a-second-log-file.md.
//!
//! A truncation destroys the log under both of its names. The next opening fills the gap from the twin.
//!
//! 1. Each write and sync of the log goes to the twin too. So whatever leaves the log leaves the twin.
//! 2. The twin supplies only bytes that the log lacks. One that is stale or half made can therefore
//!    do no more than a lost write does, which the store bears.
//! 3. A twin that fails is deleted. A new one begins later, even if the log is idle.
//! 4. A twin that is new or stale gets all the log's bytes within seconds.
//! 5. On a disk with little room it keeps only the log since the checkpoint: see `room`.
//! 6. From each opening on it is *held*, until the copy says that its log is current. It may have
//!    records that the log lacks, so meanwhile it is not updated, shortened or deleted.

mod room;

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

use crate::handle::{Handle, Harm};
use crate::{BLOCK_BYTES, Buffer, DiskSpace};
pub(crate) use room::SHORT_BELOW_BYTES;
use room::{Pieces, is_for_want_of_room};
pub use room::{TwinNeed, TwinRoom};

/// No pattern that is meant for log files matches it.
pub const TWIN_NAME: &str = "twin";
/// A new twin leaves a disk's last blocks to the other files.
const FREE_BYTES_TO_BEGIN: u64 = 4 << 20;
const BEGIN_AGAIN_AFTER: Duration = Duration::from_secs(10);
const PIECE_BYTES: u64 = 1 << 20;
const BLOCK: u64 = BLOCK_BYTES as u64;

pub(crate) struct Twin {
    path: PathBuf,
    /// Held while the log is being filled, so that nobody uses it before.
    has_filled_log: Mutex<bool>,
    /// Never held while the disk is used.
    state: Mutex<State>,
    /// Where the twin begins to differ from the log, if it may. Held during each write to the twin.
    outdated_from: Mutex<u64>,
    /// The log was truncated and is not saved again yet, so the twin may be the only file with some mail.
    is_needed: AtomicBool,
    /// Never held while the disk is used.
    pieces: Mutex<Pieces>,
    reserve_bytes: AtomicU64,
    /// Its file system has no holes.
    cannot_shrink: AtomicBool,
    /// It is absent for want of room.
    lacks_room: AtomicBool,
    is_held: AtomicBool,
    /// It failed while it could not be deleted.
    has_failed: AtomicBool,
}

#[derive(Clone)]
pub(crate) enum State {
    Present(Arc<Handle>),
    /// It is being brought up to date.
    Outdated(Arc<Handle>),
    /// It has only the log since the checkpoint.
    Short(Arc<Handle>),
    Absent {
        until: Instant,
    },
}

impl Twin {
    pub fn beside(log: &Path) -> Self {
        let until = Instant::now();
        Self {
            path: log.with_file_name(TWIN_NAME),
            has_filled_log: Mutex::new(false),
            state: Mutex::new(State::Absent { until }),
            outdated_from: Mutex::new(0),
            is_needed: false.into(),
            pieces: Mutex::default(),
            reserve_bytes: 0.into(),
            cannot_shrink: false.into(),
            lacks_room: false.into(),
            is_held: true.into(),
            has_failed: false.into(),
        }
    }

    pub fn exists(&self) -> io::Result<bool> {
        self.path.try_exists()
    }

    fn is_held(&self) -> bool {
        self.is_held.load(Ordering::SeqCst)
    }

    pub fn state(&self) -> State {
        self.state.lock().clone()
    }

    fn handle(&self) -> Option<Arc<Handle>> {
        match self.state() {
            State::Present(twin) | State::Outdated(twin) | State::Short(twin) => Some(twin),
            State::Absent { .. } => None,
        }
    }

    /// Call it before each use of the log. It does nothing once it has succeeded.
    pub fn fill_gaps_of(&self, log: &Handle) -> io::Result<()> {
        let mut has_filled_log = self.has_filled_log.lock();
        if *has_filled_log {
            return Ok(());
        }
        match Handle::open(&self.path, false) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                (self.lacks_room).store(!self.has_room_to_begin(), Ordering::SeqCst);
            }
            Err(error) => {
                let log_bytes = log.length()?;
                if fs::metadata(&self.path).is_ok_and(|it| it.is_file() && it.len() > log_bytes) {
                    return Err(self.cannot_supply(&error));
                }
                tracing::warn!("the log does without {}: {error}", self.path.display());
            }
            Ok(twin) => {
                if fill_gaps(log, &twin).map_err(|it| self.cannot_supply(&it))? {
                    log.sync()?;
                    tracing::warn!("{} has supplied what the log lacked", self.path.display());
                }
                *self.state.lock() = match has_changed_without_twin(&self.path.with_file_name("")) {
                    true => State::Outdated(twin.into()),
                    false => State::Present(twin.into()),
                };
            }
        }
        *has_filled_log = true;
        Ok(())
    }

    fn cannot_supply(&self, error: &io::Error) -> io::Error {
        let path = self.path.display();
        io::Error::new(
            error.kind(),
            format!("cannot take what it lacks from {path}: {error}"),
        )
    }

    /// Works on an outdated twin until the `deadline`.
    pub fn update(&self, log: &Handle, deadline: Instant) {
        while Instant::now() < deadline
            && !self.is_held()
            && let State::Outdated(twin) = self.state()
            && let Some(mut from) = self.outdated_from.try_lock_until(deadline)
        {
            match self.update_piece(log, &twin, *from) {
                Ok(Some(next)) => *from = next,
                Ok(None) => {
                    let mut state = self.state.lock();
                    if matches!(&*state, State::Outdated(it) if Arc::ptr_eq(it, &twin)) {
                        *state = State::Present(twin);
                    }
                }
                Err(error) => return self.delete(log, &error.to_string()),
            }
            MutexGuard::unlock_fair(from);
        }
    }

    /// Returns where the next piece begins, unless all is done.
    fn update_piece(&self, log: &Handle, twin: &Handle, from: u64) -> io::Result<Option<u64>> {
        let piece = from..log.length()?.max(twin.length()?).min(from + PIECE_BYTES);
        if piece.is_empty() {
            return twin.sync().map(|()| None);
        }
        let (ours, theirs) = (read(log, &piece)?, read(twin, &piece)?);
        if self.is_needed_by(log) {
            return Err(io::Error::other("the log was truncated"));
        } else if ours[..] != theirs[..] {
            twin.write(from, &[Arc::new(ours)])?;
        }
        Ok(Some(from + PIECE_BYTES))
    }

    fn is_needed_by(&self, log: &Handle) -> bool {
        matches!(log.harm(), Ok(Some(Harm::Truncated { .. })))
            || self.is_needed.load(Ordering::SeqCst)
    }

    /// For a write that the log has taken.
    pub fn write(&self, log: &Handle, bytes: Range<u64>, from: &[Arc<Buffer>]) {
        if self.is_due_to_begin() {
            self.begin(log, &bytes);
        }
        if let Some(twin) = self.handle() {
            let _turn = self.outdated_from.lock();
            // The write could give a truncated twin its length back.
            let written = expect_unharmed(&twin).and_then(|()| {
                if !self.is_short() {
                    twin.grow_ahead(bytes.clone());
                }
                twin.write(bytes.start, from)
            });
            match &written {
                Err(error) if is_for_want_of_room(error) => self.make_short(),
                Err(error) => self.delete(log, &error.to_string()),
                Ok(()) => {}
            }
            if self.is_short() {
                self.pieces.lock().note_write(&bytes, written.is_ok());
            }
        }
    }

    /// Syncs both files side by side, so that a commit waits for one sync. Only the log's can fail.
    pub fn sync_with(&self, log: &Handle) -> io::Result<()> {
        let Some(twin) = self.handle() else {
            return log.sync();
        };
        let sync_twin = || twin.sync().and_then(|()| expect_unharmed(&twin));
        let (of_log, of_twin) = std::thread::scope(|scope| {
            match std::thread::Builder::new().spawn_scoped(scope, sync_twin) {
                Ok(thread) => (log.sync(), thread.join().expect("a sync does not panic")),
                Err(_) => (log.sync(), sync_twin()),
            }
        });
        of_twin.unwrap_or_else(|error| self.delete(log, &error.to_string()));
        // After a truncation the store writes on only once it has saved what was lost.
        of_log.inspect(|()| self.is_needed.store(false, Ordering::SeqCst))
    }

    fn is_due_to_begin(&self) -> bool {
        matches!(self.state(), State::Absent { until } if until <= Instant::now())
    }

    fn has_room_to_begin(&self) -> bool {
        DiskSpace::of_folder(&self.path).is_none_or(|it| it.free_bytes >= FREE_BYTES_TO_BEGIN)
    }

    fn begin(&self, log: &Handle, first_write: &Range<u64>) {
        let mut outdated_from = self.outdated_from.lock();
        if self.handle().is_none() {
            self.note_absence();
            (*outdated_from, *self.pieces.lock()) = (0, Pieces::default());
            let lacks_room = !self.has_room_to_begin()
                || (self.create(log, first_write)).is_err_and(|it| is_for_want_of_room(&it));
            self.lacks_room.store(lacks_room, Ordering::SeqCst);
        }
    }

    fn create(&self, log: &Handle, first_write: &Range<u64>) -> io::Result<()> {
        let folder = self.path.with_file_name("");
        // Another disk may have been mounted over the log's folder.
        if log.is_at(&folder.join(crate::FileKind::Log.name()))? {
            let twin = match Handle::open(&self.path, true) {
                Err(_) if !self.is_held() && fs::remove_file(&self.path).is_ok() => {
                    Handle::open(&self.path, true)?
                }
                twin => twin?,
            };
            File::open(folder)?.sync_all()?;
            let is_log_new = !first_write.is_empty()
                && log.is_hole(0..first_write.start)
                && log.length()? == first_write.end
                && twin.length()? == 0;
            *self.state.lock() = match is_log_new {
                true => State::Present(twin.into()),
                false => State::Outdated(twin.into()),
            };
        }
        Ok(())
    }

    pub fn note_truncation(&self) {
        self.is_needed.store(true, Ordering::SeqCst);
    }

    pub fn held_bytes(&self) -> u64 {
        (self.handle()).map_or(0, |twin| twin.held_bytes().unwrap_or(0))
    }

    /// Does nothing if the log has been truncated. A twin that is held is deleted later.
    pub fn delete(&self, log: &Handle, reason: &str) {
        let Some(twin) = self.handle() else {
            return;
        };
        if !matches!(twin.harm(), Ok(Some(_))) {
            if self.is_held() || log.harm().is_err() {
                return self.has_failed.store(true, Ordering::SeqCst);
            } else if self.is_needed_by(log) {
                return;
            }
        }
        self.note_absence();
        if twin.is_at(&self.path).unwrap_or(false) {
            _ = fs::remove_file(&self.path);
        }
        tracing::info!(
            "the log does without {} for now: {reason}",
            self.path.display()
        );
    }

    fn note_absence(&self) {
        let until = Instant::now() + BEGIN_AGAIN_AFTER;
        *self.state.lock() = State::Absent { until };
    }
}

/// Has the next opening give the twin in a copy's `folder` all the log's bytes.
pub fn mark_twin_outdated(folder: &Path) -> io::Result<()> {
    File::open(folder.join(TWIN_NAME))?.set_modified(std::time::UNIX_EPOCH)
}

/// Whether the log in a copy's `folder` was written after its twin, as by an older build or another
/// program. That is a reason to update the twin, and never says which of the two has more mail.
fn has_changed_without_twin(folder: &Path) -> bool {
    let written = |name| fs::metadata(folder.join(name))?.modified();
    let times = [crate::FileKind::Log.name(), TWIN_NAME].map(written);
    matches!(times, [Ok(log), Ok(twin)] if log > twin)
}

pub(crate) fn expect_unharmed(twin: &Handle) -> io::Result<()> {
    match twin.harm()? {
        None => Ok(()),
        Some(_) => Err(io::Error::other("it was deleted or truncated")),
    }
}

/// A gap is what lies beyond the log's end, or a hole, which a write after the truncation leaves.
/// Returns whether the log has changed.
fn fill_gaps(log: &Handle, twin: &Handle) -> io::Result<bool> {
    let (log_end, twin_end) = (log.length()?, twin.length()?);
    let (mut gaps, mut from) = (Vec::new(), 0);
    while let Some(hole) = log.next_hole(from).filter(|&it| it < log_end) {
        from = log.next_data(hole).unwrap_or(log_end).max(hole + 1);
        gaps.push(hole..from);
    }
    gaps.push(log_end..twin_end);
    let mut has_changed = false;
    for gap in gaps.into_iter().filter(|gap| gap.start < twin_end) {
        // The truncation may have cut the block before the gap short.
        let first = gap.start.saturating_sub(1) / BLOCK * BLOCK;
        for start in (first..gap.end.min(twin_end)).step_by(PIECE_BYTES as usize) {
            let end = gap.end.min(start + PIECE_BYTES).min(twin_end);
            if !twin.is_hole(start.max(gap.start)..end) {
                has_changed |= fill_piece(log, twin, start..end)?;
            }
        }
    }
    Ok(has_changed)
}

fn read(file: &Handle, piece: &Range<u64>) -> io::Result<Buffer> {
    let mut buffers = [Buffer::zeroed((piece.end - piece.start) as usize)];
    let present = file.read(piece.start, &mut buffers)?;
    let [mut buffer] = buffers;
    buffer[present..].fill(0);
    Ok(buffer)
}

fn fill_piece(log: &Handle, twin: &Handle, piece: Range<u64>) -> io::Result<bool> {
    let (mut ours, theirs) = (read(log, &piece)?, read(twin, &piece)?);
    let mut has_changed = false;
    for (block, whole) in ours.chunks_mut(BLOCK_BYTES).zip(theirs.chunks(BLOCK_BYTES)) {
        let kept = block.iter().rposition(|&it| it != 0).map_or(0, |it| it + 1);
        if block != whole && block[..kept] == whole[..kept] {
            block.copy_from_slice(whole);
            has_changed = true;
        }
    }
    if has_changed {
        log.write(piece.start, &[Arc::new(ours)])?;
    }
    Ok(has_changed)
}
