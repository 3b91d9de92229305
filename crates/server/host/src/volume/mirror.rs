//! A duplicate of a copy's files in the folder `arriving` of another disk. Every call here blocks.
//!
//! Whatever is written there is synced, read back and compared. The duplicate takes a copy's place
//! on that disk by one rename, so a crash leaves it there whole or not at all.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use candor_disk::{
    BLOCK_BYTES, Buffer, DatabaseId, Disk, DiskError, FileDisk, FileId, FileKind, Outcome, Request,
};
use candor_store::{Identity, PAGE_BYTES, make_sparse_if_marked};
use roaring::RoaringBitmap;
use twox_hash::XxHash3_64;

use super::Volume;
use super::inventory::FolderClaim;
use super::manifest::numbered;
use crate::disk::{Changes, DiskQueue};

const FOLDER: &str = "arriving";
const PIECES_A_WRITE: usize = 64;
const WRITES_A_SYNC: usize = 32;
const MAX_REST: Duration = Duration::from_secs(1);
/// Shorter than a stall, which is therefore the new disk's.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Debug, thiserror::Error)]
pub enum MirrorError {
    #[error("its files cannot be read: {0}")]
    Source(String),
    #[error("the new disk does not take its files: {0}")]
    Target(String),
    #[error("the copying of its files was interrupted, and begins again")]
    Interrupted,
}

fn at_source(error: impl ToString) -> MirrorError {
    MirrorError::Source(error.to_string())
}

fn at_target(error: impl ToString) -> MirrorError {
    MirrorError::Target(error.to_string())
}

/// Lets a task watch, and stop, the thread that copies.
#[derive(Default)]
pub(super) struct Progress {
    pub steps: AtomicU64,
    pub is_cancelled: AtomicBool,
}

pub(super) struct Mirror {
    database: DatabaseId,
    identity: Identity,
    /// Some log or pages could not be read, and were left out.
    pub has_gaps: bool,
    source: Arc<DiskQueue>,
    target: FileDisk,
    /// The files that have been copied from end to end.
    copied: BTreeSet<FileKind>,
    progress: Arc<Progress>,
    claim: FolderClaim,
}

impl Mirror {
    pub fn begin(
        source: &Volume,
        claim: FolderClaim,
        identity: Identity,
        progress: Arc<Progress>,
    ) -> Result<Self, MirrorError> {
        discard(&claim).map_err(at_target)?;
        Ok(Self {
            database: claim.database,
            identity,
            has_gaps: false,
            source: source.queue.clone(),
            target: FileDisk::in_existing(&claim.volume.path.join(FOLDER)),
            copied: BTreeSet::new(),
            progress,
            claim,
        })
    }

    /// Copies the `changes`, and each file that is new. Returns how many pieces that was.
    /// While the copy `is_serving`, it leaves the disks idle for half of the time.
    pub fn catch_up(&mut self, mut changes: Changes, is_serving: bool) -> Result<u64, MirrorError> {
        let database = self.database;
        let log = FileId {
            database,
            kind: FileKind::Log,
        };
        let Outcome::Segments(segments) = self.ask_source(Request::Segments { log })? else {
            unreachable!("a listing ends in segments");
        };
        let segments = segments.into_iter().map(FileKind::Segment);
        let kinds = BTreeSet::from_iter(FileKind::ALL.into_iter().chain(segments));
        for kind in self.copied.clone() {
            if !kinds.contains(&kind) || changes.get(&kind).is_some_and(|it| it.was_removed) {
                (self.target.remove(FileId { database, kind })).map_err(at_target)?;
                self.target.release(database);
                self.copied.remove(&kind);
            }
        }
        let mut count = 0;
        for kind in kinds {
            let file = FileId { database, kind };
            let mut pieces = changes.remove(&kind).unwrap_or_default().pieces;
            if self.copied.insert(kind) {
                let Outcome::Length(length) = self.ask_source(Request::Length { file })? else {
                    unreachable!("it was asked for a length");
                };
                pieces.insert_range(0..length.div_ceil(PAGE_BYTES as u64) as u32);
            }
            count += pieces.len();
            for runs in runs_of(&pieces).chunks(WRITES_A_SYNC) {
                self.copy_runs(file, runs, is_serving)?;
            }
        }
        Ok(count)
    }

    fn copy_runs(
        &mut self,
        file: FileId,
        runs: &[(u64, usize)],
        rests: bool,
    ) -> Result<(), MirrorError> {
        let mut written = Vec::new();
        for &(offset, count) in runs {
            self.step()?;
            let began = Instant::now();
            let (mut pieces, present) = match self.await_source(reading(file, offset, count))? {
                // The other copies supply these. Without its map or root, the rest is of no use.
                Err(_) if matches!(file.kind, FileKind::Log | FileKind::Pages) => {
                    self.has_gaps = true;
                    continue;
                }
                read => pieces_of(read.map_err(at_source)?),
            };
            (pieces.iter_mut()).for_each(|it| make_sparse_if_marked(it, self.identity));
            pieces.truncate(present.div_ceil(PAGE_BYTES));
            let checksums = checksums_of(&pieces);
            let Some(last) = pieces.last_mut() else {
                continue;
            };
            // The file must not get longer than it is.
            let last_bytes = (present - 1) % PAGE_BYTES + 1;
            *last = Buffer::padded(&last[..last_bytes.next_multiple_of(BLOCK_BYTES)]);
            let pieces = Vec::from_iter(pieces.into_iter().map(Arc::new));
            (self.target.write(file, offset, &pieces)).map_err(at_target)?;
            written.push((offset, checksums));
            if rests {
                std::thread::sleep(began.elapsed().min(MAX_REST));
            }
        }
        self.target.sync(file).map_err(at_target)?;
        for (offset, checksums) in written {
            self.step()?;
            let read = reading(file, offset, checksums.len()).run(&self.target);
            let (pieces, _) = pieces_of(read.map_err(at_target)?);
            if checksums_of(&pieces) != checksums {
                return Err(at_target(format!(
                    "it has lost a write to {file} at byte {offset}"
                )));
            }
        }
        Ok(())
    }

    fn ask_source(&self, request: Request) -> Result<Outcome, MirrorError> {
        self.await_source(request)?.map_err(at_source)
    }

    /// Through the old disk's queue, so that this thread never hangs on that disk.
    fn await_source(&self, request: Request) -> Result<Result<Outcome, DiskError>, MirrorError> {
        let (sender, result) = mpsc::channel();
        self.source.submit(request, move |it| _ = sender.send(it));
        let result = result
            .recv_timeout(SOURCE_TIMEOUT)
            .map_err(|_| at_source("the disk hangs"))?;
        self.step()?;
        Ok(result)
    }

    fn step(&self) -> Result<(), MirrorError> {
        self.progress.steps.fetch_add(1, Relaxed);
        match self.progress.is_cancelled.load(Relaxed) {
            true => Err(MirrorError::Interrupted),
            false => Ok(()),
        }
    }

    /// Gives the duplicate a copy's name. The copy must be closed, and all its changes caught up with.
    pub fn put_in_place(self) -> Result<FolderClaim, MirrorError> {
        self.step()?;
        drop(self.target);
        let volume = &self.claim.volume;
        fs::rename(
            folder_of(&self.claim),
            volume.folders.of_copy(self.database),
        )
        .and_then(|()| File::open(&volume.path)?.sync_all())
        .map_err(at_target)?;
        _ = fs::remove_dir(volume.path.join(FOLDER));
        Ok(self.claim)
    }
}

/// Removes a duplicate that was never put in place. No commit has relied on it.
fn discard(claim: &FolderClaim) -> io::Result<()> {
    match fs::remove_dir_all(folder_of(claim)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

/// Removes those that nobody is working on, whatever left them there.
pub(super) fn discard_abandoned(volume: &Arc<Volume>) -> io::Result<()> {
    let found = numbered(&volume.path.join(FOLDER), "db")?.into_iter();
    (found.filter_map(|it| FolderClaim::take(volume, DatabaseId(it))))
        .try_for_each(|it| discard(&it))
}

fn folder_of(claim: &FolderClaim) -> PathBuf {
    (claim.volume.path).join(format!("{FOLDER}/db{}", claim.database))
}

fn reading(file: FileId, offset: u64, pieces: usize) -> Request {
    Request::Read {
        file,
        offset,
        pieces,
        piece_bytes: PAGE_BYTES,
    }
}

/// With how many of their bytes lay inside the file.
fn pieces_of(outcome: Outcome) -> (Vec<Buffer>, usize) {
    let Outcome::Read { pieces, present } = outcome else {
        unreachable!("a read ends in pieces");
    };
    (pieces, present)
}

fn checksums_of(pieces: &[Buffer]) -> Vec<u64> {
    pieces.iter().map(|it| XxHash3_64::oneshot(it)).collect()
}

/// Adjacent pieces, each run as its offset and their number.
fn runs_of(pieces: &RoaringBitmap) -> Vec<(u64, usize)> {
    let mut runs = Vec::<(u64, usize)>::new();
    for offset in pieces.iter().map(|it| u64::from(it) * PAGE_BYTES as u64) {
        match runs.last_mut() {
            Some((start, count))
                if *count < PIECES_A_WRITE && *start + (*count * PAGE_BYTES) as u64 == offset =>
            {
                *count += 1
            }
            _ => runs.push((offset, 1)),
        }
    }
    runs
}
