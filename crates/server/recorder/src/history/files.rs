//! The history's folder: one open file, and sealed ones of which the oldest go to make room.
//! A file is named after the time at which it was begun, in milliseconds.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use super::{open_file, sealed};

const OPEN: &str = "open";
const SEALED: &str = "sealed";
const UNFINISHED_NAME: &str = "sealing";
const MAX_DISK_PERCENT: u64 = 1;
/// The last of the disk is left to mail: this share, up to [`MAX_SPARED_BYTES`].
const SPARED_PERCENT: u64 = 5;
const MAX_SPARED_BYTES: u64 = 1 << 30;
/// Every search reads all of the open file, and a little of each sealed one.
const OPEN_FILES_IN_BOUND: u64 = 128;
const MIN_OPEN_BYTES: u64 = 64 << 10;
const MAX_OPEN_BYTES: u64 = 64 << 20;
/// A file goes when its first event is too old, so it covers at most this part of that time.
const FILES_IN_MAX_AGE: u64 = 30;

#[derive(Clone, Copy)]
pub struct Bounds {
    pub bytes: u64,
    pub age: Duration,
}

pub(super) struct Files {
    folder: PathBuf,
    bounds: Bounds,
    /// Its number. Forgotten after any error, to start afresh from what is there.
    open: Option<u64>,
    /// When the first write was made that has not been synced.
    pub unsynced_since: Option<Instant>,
    /// Lines that were spoilt when their file was sealed.
    pub garbled: u64,
}

fn create(path: &Path) -> io::Result<File> {
    File::options()
        .write(true)
        .create(true)
        .truncate(true)
        .mode(0o600)
        .open(path)
}

pub(super) fn unless_absent<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
        other => other,
    }
}

impl Files {
    pub fn new(folder: PathBuf, bounds: Bounds) -> Self {
        Self {
            folder,
            bounds,
            open: None,
            unsynced_since: None,
            garbled: 0,
        }
    }

    fn path(&self, number: u64, kind: &str) -> PathBuf {
        self.folder.join(format!("{number}.{kind}"))
    }

    /// Newest first.
    fn numbers(&self, kind: &str) -> io::Result<Vec<u64>> {
        let mut numbers = Vec::<u64>::new();
        for entry in unless_absent(fs::read_dir(&self.folder).map(Some))?
            .into_iter()
            .flatten()
        {
            let name = entry?.file_name();
            let parts = name.to_str().and_then(|it| it.split_once('.'));
            numbers.extend(
                parts
                    .filter(|it| it.1 == kind)
                    .and_then(|it| it.0.parse::<u64>().ok()),
            );
        }
        numbers.sort_unstable_by(|a, b| b.cmp(a));
        Ok(numbers)
    }

    /// The open files and the sealed ones, newest first.
    pub fn list(&self) -> io::Result<[Vec<PathBuf>; 2]> {
        let paths = |kind| {
            io::Result::Ok(Vec::from_iter(
                self.numbers(kind)?
                    .into_iter()
                    .map(|it| self.path(it, kind)),
            ))
        };
        Ok([paths(OPEN)?, paths(SEALED)?])
    }

    /// How much the history may take, and whether the disk has room for more.
    fn room(&self) -> io::Result<(u64, bool)> {
        let disk = rustix::fs::statvfs(self.folder.parent().unwrap_or(&self.folder))?;
        let [total, free] =
            [disk.f_blocks, disk.f_bavail].map(|it| it.saturating_mul(disk.f_frsize));
        // Some file systems do not tell.
        if total == 0 {
            return Ok((self.bounds.bytes, true));
        }
        let spared = MAX_SPARED_BYTES.min(total / 100 * SPARED_PERCENT);
        Ok((
            self.bounds.bytes.min(total / 100 * MAX_DISK_PERCENT),
            free > spared,
        ))
    }

    pub fn append(&mut self, lines: &[u8], now_ms: u64) -> io::Result<()> {
        let (max_bytes, true) = self.room()? else {
            return Err(ErrorKind::StorageFull.into());
        };
        let number = match self.open.take() {
            Some(number) => number,
            None => self.find_or_begin(now_ms)?,
        };
        let mut file = File::options().append(true).open(self.path(number, OPEN))?;
        if file.metadata()?.len() >= open_bytes(max_bytes) || self.is_due(number, now_ms) {
            self.seal(number)?;
            self.prune(now_ms)?;
            return self.append(lines, now_ms);
        }
        file.write_all(&open_file::encode(lines))?;
        self.open = Some(number);
        self.unsynced_since.get_or_insert_with(Instant::now);
        Ok(())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        match self.unsynced_since.take().and(self.open) {
            Some(number) => File::open(self.path(number, OPEN))?.sync_data(),
            None => Ok(()),
        }
    }

    fn is_due(&self, number: u64, now_ms: u64) -> bool {
        now_ms.saturating_sub(number) > self.bounds.age.as_millis() as u64 / FILES_IN_MAX_AGE
    }

    fn find_or_begin(&mut self, now_ms: u64) -> io::Result<u64> {
        let last_sealed = self.numbers(SEALED)?.first().copied().unwrap_or(0);
        for number in self.numbers(OPEN)? {
            match number > last_sealed {
                true => return Ok(number),
                false => self.seal(number)?,
            }
        }
        // Not its parents: a data folder that has gone must stay gone.
        if !self.folder.exists() {
            DirBuilder::new().mode(0o700).create(&self.folder)?;
        }
        let number = now_ms.max(last_sealed + 1);
        create(&self.path(number, OPEN))?;
        for folder in [&self.folder, &self.folder.join("..")] {
            File::open(folder)?.sync_all()?;
        }
        Ok(number)
    }

    /// After a crash in the middle, it is simply done again.
    fn seal(&mut self, number: u64) -> io::Result<()> {
        self.open = None;
        let (path, unfinished) = (self.path(number, OPEN), self.folder.join(UNFINISHED_NAME));
        let (stored, mut garbled) = (fs::read(&path)?, 0);
        let lines = open_file::decode(&stored).inspect(|it| garbled += u64::from(it.is_none()));
        let mut file = create(&unfinished)?;
        file.write_all(&sealed::encode(lines.flatten())?)?;
        file.sync_data()?;
        fs::rename(unfinished, self.path(number, SEALED))?;
        self.garbled += garbled;
        fs::remove_file(path)
    }

    pub fn remove_unfinished(&self) -> io::Result<()> {
        unless_absent(fs::remove_file(self.folder.join(UNFINISHED_NAME)))
    }

    /// Deletes what is beyond the bounds.
    pub fn prune(&mut self, now_ms: u64) -> io::Result<()> {
        for number in self.numbers(OPEN)? {
            if self.is_due(number, now_ms) || self.bounds.bytes == 0 {
                self.seal(number)?;
            }
        }
        let (max_bytes, _) = self.room()?;
        let mut bytes = open_bytes(max_bytes);
        for number in self.numbers(SEALED)? {
            let path = self.path(number, SEALED);
            bytes += fs::metadata(&path)?.len();
            if bytes > max_bytes
                || Duration::from_millis(now_ms.saturating_sub(number)) > self.bounds.age
            {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }
}

fn open_bytes(max_bytes: u64) -> u64 {
    (max_bytes / OPEN_FILES_IN_BOUND).clamp(MIN_OPEN_BYTES, MAX_OPEN_BYTES)
}
