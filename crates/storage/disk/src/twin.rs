//! A second file with the log's bytes, at the same offsets: journal/a-second-log-file.md.
//!
//! A truncation destroys the log under both of its names. The next opening fills the gap from the twin.
//!
//! 1. Each write and sync of the log goes to the twin too. So whatever leaves the log leaves the twin.
//! 2. The twin supplies only bytes that the log lacks. One that is stale or half made can therefore
//!    do no more than a lost write does, which the store bears.
//! 3. A twin that fails, or whose room is needed, is deleted. A new one begins later.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::handle::{Handle, Harm};
use crate::{BLOCK_BYTES, Buffer, DiskSpace};

/// No pattern that is meant for log files matches it.
const NAME: &str = "twin";
pub(crate) const FREE_BYTES_TO_KEEP: u64 = 512 << 20;
const FREE_BYTES_TO_BEGIN: u64 = 2 * FREE_BYTES_TO_KEEP;
const BEGIN_AGAIN_AFTER: Duration = Duration::from_secs(10);
const PIECE_BYTES: u64 = 1 << 20;
const BLOCK: u64 = BLOCK_BYTES as u64;

pub(crate) struct Twin {
    path: PathBuf,
    /// Held while the log is being filled, so that nobody uses it before.
    has_filled_log: Mutex<bool>,
    /// Never held while the disk is used.
    state: Mutex<State>,
    /// The log was truncated while open, so the twin may be the only file with some mail.
    is_needed: AtomicBool,
}

#[derive(Clone)]
pub(crate) enum State {
    Present(Arc<Handle>),
    Absent { until: Instant },
}

impl Twin {
    pub fn beside(log: &Path) -> Self {
        let until = Instant::now();
        Self {
            path: log.with_file_name(NAME),
            has_filled_log: Mutex::new(false),
            state: Mutex::new(State::Absent { until }),
            is_needed: false.into(),
        }
    }

    pub fn exists(&self) -> io::Result<bool> {
        self.path.try_exists()
    }

    pub fn state(&self) -> State {
        self.state.lock().clone()
    }

    fn handle(&self) -> Option<Arc<Handle>> {
        match self.state() {
            State::Present(twin) => Some(twin),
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
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            twin => {
                let twin = twin?;
                if fill_gaps(log, &twin)? {
                    log.sync()?;
                    tracing::warn!("{} has supplied what the log lacked", self.path.display());
                }
                *self.state.lock() = State::Present(twin.into());
            }
        }
        *has_filled_log = true;
        Ok(())
    }

    /// For a write that the log has taken.
    pub fn write(&self, log: &Handle, bytes: Range<u64>, from: &[Arc<Buffer>]) {
        if matches!(self.state(), State::Absent { until } if until <= Instant::now()) {
            self.note_absence();
            _ = self.begin(log);
        }
        if let Some(twin) = self.handle() {
            // The write could give a truncated twin its length back.
            let written = expect_unharmed(&twin).and_then(|()| {
                twin.grow_ahead(bytes.clone());
                twin.write(bytes.start, from)
            });
            written.unwrap_or_else(|error| self.delete(log, &error.to_string()));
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
        of_log
    }

    fn begin(&self, log: &Handle) -> io::Result<()> {
        let folder = self.path.with_file_name("");
        let has_room =
            DiskSpace::of_folder(&folder).is_none_or(|it| it.free_bytes >= FREE_BYTES_TO_BEGIN);
        // Another disk may have been mounted over the log's folder.
        if has_room && log.is_at(&folder.join(crate::FileKind::Log.name()))? {
            let twin = Handle::open(&self.path, true)?;
            File::open(folder)?.sync_all()?;
            *self.state.lock() = State::Present(twin.into());
        }
        Ok(())
    }

    pub fn note_truncation(&self) {
        self.is_needed.store(true, Ordering::SeqCst);
    }

    pub fn held_bytes(&self) -> u64 {
        (self.handle()).map_or(0, |twin| twin.held_bytes().unwrap_or(0))
    }

    /// Does nothing if the log has been truncated.
    pub fn delete(&self, log: &Handle, reason: &str) {
        let Some(twin) = self.handle() else {
            return;
        };
        let is_needed = matches!(log.harm(), Ok(Some(Harm::Truncated { .. })))
            || self.is_needed.load(Ordering::SeqCst);
        if is_needed && !matches!(twin.harm(), Ok(Some(_))) {
            return;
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

fn fill_piece(log: &Handle, twin: &Handle, piece: Range<u64>) -> io::Result<bool> {
    let read = |file: &Handle| {
        let mut buffers = [Buffer::zeroed((piece.end - piece.start) as usize)];
        let present = file.read(piece.start, &mut buffers)?;
        let [mut buffer] = buffers;
        buffer[present..].fill(0);
        io::Result::Ok(buffer)
    };
    let (mut ours, theirs) = (read(log)?, read(twin)?);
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
