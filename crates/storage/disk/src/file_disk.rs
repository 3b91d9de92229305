use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::block::Span;
use crate::deleted;
use crate::handle::{Handle, Harm};
use crate::open_file::{OpenFile, OpenFiles};
use crate::sparse::{self, may_be_sparse};
use crate::twin;
use crate::{
    Buffer, Cause, DatabaseId, Disk, DiskError, DiskSpace, FileId, FileKind, Operation, ReadPath,
    Request, SegmentName, Shortcut,
};

/// Real files below one folder, with direct I/O where the file system allows it.
pub struct FileDisk {
    folder: PathBuf,
    /// The folders above `folder` whose entries may be new, innermost first.
    outer_folders: Vec<PathBuf>,
    files: Arc<OpenFiles>,
    /// The worst of any file so far.
    read_path: Mutex<ReadPath>,
    /// A copy that opens again and a process that ends may both want to.
    putting_back: Mutex<()>,
    truncations_told: AtomicU64,
    is_detached: AtomicBool,
}

impl FileDisk {
    /// Creates nothing. The folder, if absent, appears with the first write.
    pub fn open(folder: impl AsRef<Path>) -> io::Result<Self> {
        let folder = std::path::absolute(folder)?;
        if folder.try_exists()? && !folder.is_dir() {
            let message = format!("{} is not a folder", folder.display());
            return Err(io::Error::new(ErrorKind::NotADirectory, message));
        }
        let mut outer_folders = Vec::new();
        for outer in folder.ancestors().skip(1) {
            outer_folders.push(outer.to_owned());
            if outer.try_exists()? {
                break;
            }
        }
        Ok(Self::new(folder, outer_folders))
    }

    /// For a folder that will be there before any write. It touches neither the disk, nor ever the
    /// folder above, which may be on another.
    pub fn in_existing(folder: &Path) -> Self {
        Self::new(folder.to_owned(), Vec::new())
    }

    /// From now on it opens and removes no file, since another disk has taken its path.
    pub fn detach(&self) {
        self.is_detached.store(true, Ordering::SeqCst);
    }

    fn expect_attached(&self) -> io::Result<()> {
        match self.is_detached.load(Ordering::SeqCst) {
            true => Err(io::Error::other("the disk has been replaced")),
            false => Ok(()),
        }
    }

    fn new(folder: PathBuf, outer_folders: Vec<PathBuf>) -> Self {
        Self {
            folder,
            outer_folders,
            files: Arc::default(),
            read_path: Mutex::default(),
            putting_back: Mutex::default(),
            truncations_told: AtomicU64::default(),
            is_detached: AtomicBool::default(),
        }
    }

    /// Drops the database's handles. Calls under way finish, and a later call opens its file again.
    /// A deleted file is put back first, or else stays open.
    pub fn close(&self, database: DatabaseId) {
        let _turn = (self.misses_files(database)).then(|| self.putting_back.lock());
        let mut missed = self.missed_files(database);
        missed.retain(|&file| {
            let put_back = |open: Arc<OpenFile>| deleted::put_back(&open.handle, &self.path(file));
            let result = self.files.get(file).map_or(Ok(()), put_back);
            match &result {
                Ok(()) => tracing::error!("{file} was deleted while in use, and has been put back"),
                Err(error) => {
                    tracing::error!("{file} was deleted, and cannot be put back: {error}")
                }
            }
            result.is_err()
        });
        self.files.close(database, &missed);
    }

    /// Whether [`Self::close`] has a file to put back.
    pub fn misses_files(&self, database: DatabaseId) -> bool {
        !self.missed_files(database).is_empty()
    }

    /// Whether its log has been truncated, and no write has told of that yet.
    pub fn has_truncated_log(&self, database: DatabaseId) -> bool {
        let kind = FileKind::Log;
        (self.files.get(FileId { database, kind }))
            .is_some_and(|log| matches!(log.handle.harm(), Ok(Some(Harm::Truncated { .. }))))
    }

    /// How often a write has told of a truncated log. One that is truncated after that is so anew.
    pub fn truncations_told(&self) -> u64 {
        self.truncations_told.load(Ordering::SeqCst)
    }

    /// Records beyond a hole are of no use, so the store must hear of one before it writes on.
    fn expect_whole_log(&self, file: FileId) -> Result<(), DiskError> {
        if file.kind == FileKind::Log
            && let Some(log) = self.files.get(file)
            && let Ok(Some(Harm::Truncated { length })) = log.handle.harm()
        {
            tracing::error!("{file} was truncated while in use; its mail is saved from memory");
            log.handle.accept_length(length);
            self.truncations_told.fetch_add(1, Ordering::SeqCst);
            return Err(DiskError::new(file, Operation::Write, Cause::Truncated));
        }
        Ok(())
    }

    /// The page file is too large to copy, and the peers have its pages. While it is in place, the
    /// folder is still the one in which the others were opened.
    fn missed_files(&self, database: DatabaseId) -> Vec<FileId> {
        let file = |kind| FileId { database, kind };
        let pages = file(FileKind::Pages);
        if (self.files.get(pages)).is_none_or(|it| self.expect_in_place(pages, &it).is_err()) {
            return Vec::new();
        }
        let is_missed = |&file: &FileId| {
            let open = self.files.get(file);
            open.is_some_and(|it| deleted::is_missed(&it.handle, &self.path(file)))
        };
        FileKind::ALL
            .map(file)
            .into_iter()
            .filter(is_missed)
            .collect()
    }

    /// A killed process leaves the writes that took a [`Shortcut`] to the kernel. Until they have
    /// ended, one could land on top of a newer write. Call this before any file is used.
    pub fn wait_for_earlier_writes(
        &self,
        databases: impl IntoIterator<Item = DatabaseId>,
        patience: Duration,
    ) -> io::Result<()> {
        let began = Instant::now();
        for database in databases {
            let kinds = FileKind::ALL.into_iter().chain([FileKind::Twin]);
            for path in kinds.map(|kind| self.path(FileId { database, kind })) {
                while Handle::is_in_use(&path) {
                    if began.elapsed() >= patience {
                        let problem = format!(
                            "{} is locked: a write of an earlier process hangs, or another program has it",
                            path.display()
                        );
                        return Err(io::Error::new(ErrorKind::TimedOut, problem));
                    }
                    std::thread::sleep(Duration::from_millis(5));
                }
            }
        }
        Ok(())
    }

    fn path(&self, file: FileId) -> PathBuf {
        self.folder.join(file.to_string())
    }

    fn opened(&self, file: FileId, create: bool) -> io::Result<Arc<OpenFile>> {
        if let Some(open) = self.files.get(file) {
            return Ok(open);
        }
        self.expect_attached()?;
        let path = self.path(file);
        if file.kind == FileKind::Twin {
            self.expect_log_in_place(file.database)?;
        }
        if create && let Some(parent) = path.parent() {
            // Another disk may have been mounted there. The copy must open again, which finds that out.
            // That can also happen just after the look, so a copy in use never makes its folder.
            if !self.files.has_any(file.database) {
                fs::create_dir_all(parent)?;
            } else if !parent.try_exists()? {
                return Err(io::Error::other("its folder has gone while in use"));
            }
        }
        if file.kind == FileKind::Log {
            deleted::restore_first_name(&path)?;
        }
        let open = OpenFile::new(Handle::open(&path, create)?);
        // A disk may hold more segments than a process can keep open.
        Ok(match file.kind.is_segment() {
            true => Arc::new(open),
            false => self.files.add(file, open),
        })
    }

    /// Only a write creates the file. Any other operation on an absent one yields the default.
    fn run<T: Default>(
        &self,
        file: FileId,
        operation: Operation,
        work: impl FnOnce(&OpenFile) -> io::Result<T>,
    ) -> Result<T, DiskError> {
        let create = operation == Operation::Write;
        let open = match self.opened(file, create) {
            Err(error) if !create && is_absence(file, &error) => return Ok(T::default()),
            open => open.map_err(|error| DiskError::new(file, Operation::Open, error))?,
        };
        let result = work(&open);
        self.note_read_path(open.handle.read_path());
        let result = result.map_err(|error| DiskError::new(file, operation, error));
        if file.kind == FileKind::Twin && operation != Operation::Read {
            result
                .as_ref()
                .err()
                .into_iter()
                .for_each(twin::report_failure);
        }
        result
    }

    fn note_read_path(&self, path: ReadPath) {
        let Some(warning) = path.warning() else {
            return;
        };
        let mut worst = self.read_path.lock();
        if path > *worst {
            *worst = path;
            drop(worst);
            tracing::warn!(folder = %self.folder.display(), "{warning}");
        }
    }

    fn expect_in_place(&self, file: FileId, open: &OpenFile) -> io::Result<()> {
        if open.handle.is_at(&self.path(file))? {
            return Ok(());
        }
        let problem = format!("{file} was deleted or replaced while in use");
        Err(io::Error::other(problem))
    }

    /// It is not if another disk has been mounted over its folder. That disk's twin is not ours.
    fn expect_log_in_place(&self, database: DatabaseId) -> io::Result<()> {
        let kind = FileKind::Log;
        let log = FileId { database, kind };
        (self.files.get(log)).map_or(Ok(()), |open| self.expect_in_place(log, &open))
    }

    /// After a sync of `file`. Commits wait for the syncs of the log and its twin, so those look for no name.
    fn expect_names(&self, file: FileId, open: &OpenFile) -> io::Result<()> {
        let kind = FileKind::Log;
        let log = FileId { kind, ..file };
        if file.kind == FileKind::Twin {
            twin::expect_unharmed(&open.handle)?;
        } else if file != log {
            self.expect_in_place(file, open)?;
            if let Some(open) = self.files.get(log) {
                self.expect_in_place(log, &open)?;
                deleted::give_second_name(&open.handle, &self.path(log));
            }
        } else if open.handle.harm()? == Some(Harm::Deleted) {
            self.expect_in_place(log, open)?;
        } else if !open.was_ever_synced() {
            deleted::give_second_name(&open.handle, &self.path(log));
        }
        Ok(())
    }

    fn sync_entries(&self, file: FileId) -> io::Result<()> {
        let path = self.path(file);
        for folder in path
            .ancestors()
            .skip(1)
            .take_while(|folder| folder.starts_with(&self.folder))
        {
            File::open(folder)?.sync_all()?;
        }
        for folder in &self.outer_folders {
            match File::open(folder) {
                // An operator's folder, which we may only pass through.
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
                folder => folder?.sync_all()?,
            }
        }
        Ok(())
    }
}

/// A folder that has taken the twin's name holds no records, so it must not keep the copy waiting.
fn is_absence(file: FileId, error: &io::Error) -> bool {
    error.kind() == ErrorKind::NotFound
        || (file.kind == FileKind::Twin && error.kind() == ErrorKind::IsADirectory)
}

impl Disk for FileDisk {
    fn read(&self, file: FileId, offset: u64, into: &mut [Buffer]) -> Result<usize, DiskError> {
        Span::of_read(file, offset, into)?;
        let present = self.run(file, Operation::Read, |open| open.handle.read(offset, into))?;
        let mut left = present;
        for buffer in into {
            let filled = left.min(buffer.len());
            buffer[filled..].fill(0);
            left -= filled;
        }
        Ok(present)
    }

    fn write(&self, file: FileId, offset: u64, from: &[Arc<Buffer>]) -> Result<(), DiskError> {
        let span = Span::of_write(file, offset, from)?;
        self.expect_whole_log(file)?;
        self.run(file, Operation::Write, |open| {
            match file.kind {
                FileKind::Pages | FileKind::Log => {
                    open.handle.grow_ahead(offset..span.end_offset())
                }
                FileKind::Twin => twin::prepare_write(&open.handle, span.end_offset())?,
                // The others are small, and seldom written.
                _ => {}
            }
            let written = match from.iter().any(|it| may_be_sparse(file, it)) {
                true => sparse::write(&open.handle, file, offset, from),
                false => open.handle.write(offset, from),
            };
            open.note_write();
            written
        })
    }

    fn sync(&self, file: FileId) -> Result<(), DiskError> {
        let synced = self.run(file, Operation::Sync, |open| {
            let writes = open.writes();
            open.handle.sync()?;
            self.expect_names(file, open)?;
            if !open.was_ever_synced() {
                self.sync_entries(file)?;
            }
            open.note_sync(writes);
            Ok(())
        });
        if file.kind.is_expendable() {
            return synced;
        }
        // The copy will be opened again. It must not find the old descriptors, which may be dead,
        // nor the kernel's cache of what was never written. A deleted file may still get writes, so
        // then all stay open until the copy is released.
        synced.inspect_err(|_| {
            if !self.misses_files(file.database) {
                self.files.close(file.database, &[]);
            }
        })
    }

    fn segments(&self, database: DatabaseId) -> Result<Vec<SegmentName>, DiskError> {
        let kind = FileKind::Log;
        let log = FileId { database, kind };
        let list = || -> io::Result<Vec<SegmentName>> {
            let mut names = Vec::new();
            for entry in fs::read_dir(self.path(log).with_file_name(""))? {
                names.extend(entry?.file_name().to_str().and_then(SegmentName::parse));
            }
            names.sort_unstable();
            Ok(names)
        };
        match list() {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            names => names.map_err(|error| DiskError::new(log, Operation::Read, error)),
        }
    }

    fn remove(&self, file: FileId) -> Result<(), DiskError> {
        let remove = || {
            self.expect_attached()?;
            if file.kind == FileKind::Twin {
                self.expect_log_in_place(file.database)?;
                self.files.close_one(file);
                tracing::info!("{file} is made anew");
            }
            fs::remove_file(self.path(file))
        };
        match remove() {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                Err(DiskError::new(file, Operation::Remove, error))
            }
            _ => Ok(()),
        }
    }

    fn length(&self, file: FileId) -> Result<u64, DiskError> {
        self.run(file, Operation::Read, |open| open.handle.length())
    }

    fn space(&self) -> Option<DiskSpace> {
        DiskSpace::of_folder(&self.folder)
    }

    fn has_harmed_twin(&self, database: DatabaseId) -> bool {
        let kind = FileKind::Twin;
        let file = FileId { database, kind };
        (self.files.get(file)).is_some_and(|it| twin::is_harmed(&it.handle, &self.path(file)))
    }

    fn release(&self, database: DatabaseId) {
        self.close(database);
    }

    fn read_path(&self) -> ReadPath {
        *self.read_path.lock()
    }

    fn reserve(&self, file: FileId, bytes: Range<u64>) -> Result<(), DiskError> {
        self.run(file, Operation::Write, |open| match file.kind {
            FileKind::Pages => sparse::reserve(&open.handle, bytes),
            _ => open.handle.reserve(bytes),
        })
    }

    fn shortcut(&self, request: &Request) -> Option<Shortcut> {
        Shortcut::find(&self.files, request)
    }
}
