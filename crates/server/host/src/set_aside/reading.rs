//! Reads pages from the copies in `set-aside`, for repair and to put mail back. It changes nothing there.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use candor_disk::{Buffer, DatabaseId, Disk, DiskError, FileId, FileKind, Operation, SegmentName};
use candor_replica::SetAsidePages;
use candor_store::{
    Config, Epoch, PageId, SetAsideCopy, SetAsideSnapshot, VerifiedPage, WantedPages,
};

use super::SetAside;

/// Opening a copy reads its whole map, so one opening serves many searches.
const KEEP_OPEN: Duration = Duration::from_secs(60);

/// By path.
pub(super) type Opened = BTreeMap<String, (Instant, SetAsideCopy)>;

/// The entry whose mail was read last, and when.
pub(super) type LastSnapshot = Option<(String, Instant, SetAsideSnapshot)>;

impl SetAside {
    /// The database's entries. Those of a forcing have no old pages, but their log may.
    pub fn copies(&self, database: DatabaseId) -> io::Result<Vec<String>> {
        self.refresh()?;
        let entries = self.entries().into_iter();
        let copies = entries.filter(|(id, _)| *id == database);
        Ok(copies.map(|it| it.1).collect())
    }

    pub fn find_pages(&self, config: Config, wanted: &WantedPages) -> SetAsidePages {
        let copies = self.copies(config.database);
        let mut found = SetAsidePages {
            images: Vec::new(),
            has_read_error: copies.is_err(),
        };
        for path in copies.unwrap_or_default() {
            let disk = Entry(Path::new(&path), AtomicBool::new(false));
            let mut opened = self.opened.lock();
            let open = || (Instant::now(), SetAsideCopy::open(config).finish(&disk));
            let (_, copy) = opened.entry(path.clone()).or_insert_with(open);
            (found.images).extend(copy.find(wanted).finish(&disk));
            if disk.1.into_inner() {
                tracing::warn!(
                    "{path} gives read errors. No page is given up while it may be there"
                );
                opened.remove(&path);
                found.has_read_error = true;
            }
        }
        found
    }

    /// Returns the entry's timeline, and its pages as they were at the end of its log.
    pub fn read_pages(
        &self,
        config: Config,
        path: &str,
        pages: Vec<PageId>,
    ) -> Result<(Epoch, Vec<Option<VerifiedPage>>), String> {
        let entries = self
            .copies(config.database)
            .map_err(|error| error.to_string())?;
        if !entries.iter().any(|it| it == path) {
            return Err(format!("{path} is not there"));
        }
        let (disk, mut last) = (
            Entry(Path::new(path), AtomicBool::new(false)),
            self.snapshot.lock(),
        );
        let snapshot = match last.take().filter(|it| it.0 == path) {
            Some((.., snapshot)) => snapshot,
            None => (SetAsideSnapshot::open(config).finish(&disk))
                .map_err(|error| format!("{path} cannot be opened: {error}"))?,
        };
        let (timeline, read) = (snapshot.timeline(), snapshot.read(pages).finish(&disk));
        // A log that gave read errors may have been cut short, and with it the mail.
        if disk.1.into_inner() {
            return Err(format!("{path} gives read errors"));
        }
        *last = Some((path.to_owned(), Instant::now(), snapshot));
        Ok((
            timeline,
            read.map_err(|page| format!("{path} lacks page {page}"))?,
        ))
    }

    /// It does not wait for a search.
    pub fn close_old_copies(&self) {
        if let Some(mut last) = self.snapshot.try_lock() {
            last.take_if(|(_, at, _)| at.elapsed() >= KEEP_OPEN);
        }
        if let Some(mut opened) = self.opened.try_lock() {
            opened.retain(|_, (at, _)| at.elapsed() < KEEP_OPEN);
        }
    }
}

/// One entry's files, and whether any read of them has failed.
struct Entry<'a>(&'a Path, AtomicBool);

impl Entry<'_> {
    fn path(&self, file: FileId) -> PathBuf {
        let path = PathBuf::from(file.to_string());
        self.0.join(path.file_name().expect("a file has a name"))
    }

    /// A file that is absent is empty.
    fn judge<T: Default>(&self, file: FileId, result: io::Result<T>) -> Result<T, DiskError> {
        result.or_else(|error| {
            if error.kind() == ErrorKind::NotFound {
                return Ok(T::default());
            }
            self.1.store(true, Ordering::Relaxed);
            Err(DiskError::new(file, Operation::Read, error))
        })
    }
}

fn refuse(file: FileId, operation: Operation) -> Result<(), DiskError> {
    let error = io::Error::from(ErrorKind::ReadOnlyFilesystem);
    Err(DiskError::new(file, operation, error))
}

impl Disk for Entry<'_> {
    fn read(&self, file: FileId, offset: u64, into: &mut [Buffer]) -> Result<usize, DiskError> {
        into.iter_mut().for_each(|buffer| buffer.fill(0));
        let read = File::open(self.path(file)).and_then(|open| {
            let (left, mut present) = (open.metadata()?.len().saturating_sub(offset), 0);
            for buffer in into {
                let bytes = (left - present).min(buffer.len() as u64);
                open.read_exact_at(&mut buffer[..bytes as usize], offset + present)?;
                present += bytes;
            }
            Ok(present as usize)
        });
        self.judge(file, read)
    }

    fn length(&self, file: FileId) -> Result<u64, DiskError> {
        self.judge(file, fs::metadata(self.path(file)).map(|it| it.len()))
    }

    fn segments(&self, database: DatabaseId) -> Result<Vec<SegmentName>, DiskError> {
        let names = fs::read_dir(self.0).and_then(|listing| {
            let mut names = Vec::new();
            for entry in listing {
                names.extend(entry?.file_name().to_str().and_then(SegmentName::parse));
            }
            names.sort_unstable();
            Ok(names)
        });
        let kind = FileKind::Log;
        self.judge(FileId { database, kind }, names)
    }

    fn sync(&self, _: FileId) -> Result<(), DiskError> {
        Ok(())
    }

    fn write(&self, file: FileId, _: u64, _: &[Arc<Buffer>]) -> Result<(), DiskError> {
        refuse(file, Operation::Write)
    }

    fn remove(&self, file: FileId) -> Result<(), DiskError> {
        refuse(file, Operation::Remove)
    }
}
