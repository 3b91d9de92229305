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
use candor_replica::Contents;
use candor_store::{
    Config, Epoch, OpenMode, PageCache, PageId, Run, SetAsideCopy, SetAsideSnapshot, Store,
    VerifiedPage, WantedPages,
};

use super::SetAside;

/// Opening a copy reads its whole map, so one opening serves many searches.
const KEEP_OPEN: Duration = Duration::from_secs(60);

type Images = Vec<(PageId, Buffer)>;

/// By path.
pub(super) type Opened = BTreeMap<PathBuf, (Instant, SetAsideCopy)>;

/// The entry whose mail was read last, and when.
pub(super) type LastSnapshot = Option<(String, Instant, SetAsideSnapshot)>;

impl SetAside {
    /// The database's entries. Those of a forcing have no old pages, but their log may.
    pub fn copies(&self, database: DatabaseId) -> io::Result<Vec<String>> {
        let entries = self.list()?.into_iter();
        let copies = entries.filter(|(id, _)| *id == database);
        Ok(copies.map(|it| it.1).collect())
    }

    /// Searches each of the database's entries. Returns whether all could be read.
    pub fn find_pages(&self, config: Config, wanted: &WantedPages, images: &mut Images) -> bool {
        let Ok(copies) = self.copies(config.database) else {
            return false;
        };
        let is_unread = |path: &&String| !self.search(Path::new(path), config, wanted, images);
        copies.iter().filter(is_unread).count() == 0
    }

    /// Searches any folder of this disk that has a copy's files. Returns whether it could be read.
    pub fn search(
        &self,
        folder: &Path,
        config: Config,
        wanted: &WantedPages,
        images: &mut Images,
    ) -> bool {
        let (disk, mut opened) = (Entry::new(folder), self.opened.lock());
        let open = || (Instant::now(), SetAsideCopy::open(config).finish(&disk));
        let (_, copy) = opened.entry(folder.to_owned()).or_insert_with(open);
        images.extend(copy.find(wanted).finish(&disk));
        let has_failed = disk.has_failed.into_inner();
        if has_failed {
            let path = folder.display();
            tracing::warn!("{path} gives read errors. No page is given up while it may be there");
            opened.remove(folder);
        }
        !has_failed
    }

    /// Returns the entry's timeline, and its pages as they were at the end of its log.
    /// Asked for no page, it fails if that log has a hole.
    pub fn read_pages(
        &self,
        config: Config,
        path: &str,
        pages: Vec<PageId>,
    ) -> Result<(Epoch, Vec<Option<VerifiedPage>>), String> {
        self.with_snapshot(config, path, |snapshot, disk| {
            if let Some(at) = snapshot.hole().filter(|_| pages.is_empty()) {
                return Err(format!(
                    "the log of {path} is damaged at {at}, so what was saved later cannot be read"
                ));
            }
            let images = snapshot.read(pages).finish(disk);
            let images = images.map_err(|page| lacks_page(path, page))?;
            Ok((snapshot.timeline(), images))
        })
    }

    /// The entry's log, epoch by epoch.
    pub fn runs(&self, config: Config, path: &str) -> Result<Vec<Run>, String> {
        self.with_snapshot(config, path, |snapshot, _| Ok(snapshot.runs()))
    }

    fn with_snapshot<T>(
        &self,
        config: Config,
        path: &str,
        read: impl FnOnce(&SetAsideSnapshot, &Entry) -> Result<T, String>,
    ) -> Result<T, String> {
        let entries = self
            .copies(config.database)
            .map_err(|error| error.to_string())?;
        if !entries.iter().any(|it| it == path) {
            return Err(format!("{path} is not there"));
        }
        let (disk, mut last) = (Entry::new(Path::new(path)), self.snapshot.lock());
        let snapshot = match last.take().filter(|it| it.0 == path) {
            Some((.., snapshot)) => snapshot,
            None => (SetAsideSnapshot::open(config).finish(&disk))
                .map_err(|error| format!("{path} cannot be opened: {error}"))?,
        };
        let result = read(&snapshot, &disk);
        // A log that gave read errors may have been cut short, and with it the mail.
        if disk.has_failed.into_inner() {
            return Err(format!("{path} gives read errors"));
        }
        *last = Some((path.to_owned(), Instant::now(), snapshot));
        result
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

/// What a node answers if the entry at `path` has no good image of a page. It is all that tells
/// the asking node which page is lost, so every release uses these words.
pub fn lacks_page(path: &str, page: PageId) -> String {
    format!("{path} lacks page {page}")
}

/// Reads the whole map of the copy's files in `folder`, and their log since.
pub(crate) fn read_contents(folder: &Path, config: Config) -> io::Result<Contents> {
    read_contents_with(folder, FileKind::Log.name(), config)
}

/// The same, with the file called `log_name` as their log.
pub(super) fn read_contents_with(
    folder: &Path,
    log_name: &str,
    config: Config,
) -> io::Result<Contents> {
    let (disk, database) = (
        Entry {
            log_name,
            ..Entry::new(folder)
        },
        config.database,
    );
    let is_blank = Contents::is_nothing_on(&disk, database);
    let contents = match Store::open(config, PageCache::new(0), OpenMode::Existing).finish(&disk) {
        _ if is_blank => Contents::Nothing,
        Ok(store) => Contents::of(&store),
        Err(_) => Contents::Unknown,
    };
    match disk.has_failed.into_inner() {
        true => Err(io::Error::other(format!(
            "{} gives read errors",
            folder.display()
        ))),
        false => Ok(contents),
    }
}

/// One entry's files.
struct Entry<'a> {
    folder: &'a Path,
    log_name: &'a str,
    /// Whether any read of them has failed.
    has_failed: AtomicBool,
}

impl<'a> Entry<'a> {
    fn new(folder: &'a Path) -> Self {
        Self {
            folder,
            log_name: FileKind::Log.name(),
            has_failed: AtomicBool::new(false),
        }
    }

    fn path(&self, file: FileId) -> PathBuf {
        if file.kind == FileKind::Log {
            return self.folder.join(self.log_name);
        }
        let path = PathBuf::from(file.to_string());
        self.folder
            .join(path.file_name().expect("a file has a name"))
    }

    /// A file that is absent is empty.
    fn judge<T: Default>(&self, file: FileId, result: io::Result<T>) -> Result<T, DiskError> {
        result.or_else(|error| {
            if error.kind() == ErrorKind::NotFound {
                return Ok(T::default());
            }
            self.has_failed.store(true, Ordering::Relaxed);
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
        let names = fs::read_dir(self.folder).and_then(|listing| {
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
