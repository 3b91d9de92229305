//! The one way to read and write a node's small files. A read error is never taken for a missing file,
//! since the next save would then overwrite what could not be read. Every call here blocks.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use rustix::fs::{Advice, fadvise};

use crate::pinned_folder::shown;

const READ_TRIES: usize = 5;
const READ_RETRY_PAUSE: Duration = Duration::from_millis(20);
/// Only damage makes one longer. Its checksum or its parser then refuses the part that was read.
const MAX_FILE_BYTES: u64 = 64 << 20;

/// A copy's disk counts as hung after as long, however slow it has been.
const READ_TIMEOUT: Duration = Duration::from_secs(30);
const BLOCK_BYTES: usize = 4096;
const WAIT_STEPS: u32 = 30;
/// More than one, since another disk may be mounted in the place of one that hangs for good.
const MAX_HUNG_READS_A_FILE: usize = 16;

/// The threads of the reads that were given up.
static HUNG_READS: Mutex<BTreeMap<PathBuf, Vec<JoinHandle<()>>>> = Mutex::new(BTreeMap::new());

/// `None` only if the file system says that there is no such file. It reads the disk, not the
/// kernel's cache, and tries again after an error. An error names the file, and is
/// [`ErrorKind::TimedOut`] if the disk hangs.
pub fn read(path: &Path) -> io::Result<Option<Vec<u8>>> {
    read_within(path, READ_TIMEOUT).map_err(|it| {
        io::Error::new(
            it.kind(),
            format!("cannot read {}: {it}", shown(path).display()),
        )
    })
}

/// If no further thread is to be had, the caller's own waits for the disk, with no deadline.
fn read_within(path: &Path, timeout: Duration) -> io::Result<Option<Vec<u8>>> {
    let hung_reads = || HUNG_READS.lock().unwrap_or_else(PoisonError::into_inner);
    let hung = hung_reads().get_mut(&shown(path)).map_or(0, |threads| {
        threads.retain(|it| !it.is_finished());
        threads.len()
    });
    let ((sender, outcome), own_path) = (mpsc::channel(), path.to_owned());
    let read = move || _ = sender.send(read_with_retries(&own_path));
    let reader = std::thread::Builder::new().name("small-file".into());
    let Some(Ok(thread)) = (hung < MAX_HUNG_READS_A_FILE).then(|| reader.spawn(read)) else {
        return read_with_retries(path);
    };
    // In steps, so that a pause of the process or a jump of the clock uses up only one.
    let mut steps = (0..WAIT_STEPS).map(|_| outcome.recv_timeout(timeout / WAIT_STEPS));
    steps.find_map(Result::ok).unwrap_or_else(|| {
        hung_reads().entry(shown(path)).or_default().push(thread);
        Err(io::Error::new(
            ErrorKind::TimedOut,
            "its disk does not answer",
        ))
    })
}

fn read_with_retries(path: &Path) -> io::Result<Option<Vec<u8>>> {
    let mut outcome = read_once(path);
    for _ in 1..READ_TRIES {
        if outcome.is_err() {
            std::thread::sleep(READ_RETRY_PAUSE);
            outcome = read_once(path);
        }
    }
    outcome
}

/// Like [`read`]. Bytes that are no text come back as an empty text, which passes no checksum.
pub fn read_text(path: &Path) -> io::Result<Option<String>> {
    Ok(read(path)?.map(|it| String::from_utf8(it).unwrap_or_default()))
}

fn read_once(path: &Path) -> io::Result<Option<Vec<u8>>> {
    let file = match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    _ = fadvise(&file, 0, None, Advice::DontNeed);
    let mut bytes = Vec::new();
    file.take(MAX_FILE_BYTES).read_to_end(&mut bytes)?;
    Ok(Some(bytes))
}

/// Whatever fails, the file has its old bytes or the new ones. Only one thread may save a file at a time.
///
/// On a full disk, a file of one block is overwritten instead.
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_added_extension("draft");
    let replaced = overwrite(&draft, bytes).and_then(|()| fs::rename(&draft, path));
    match replaced.inspect_err(|_| _ = fs::remove_file(&draft)) {
        Err(error) if error.kind() == ErrorKind::StorageFull && bytes.len() <= BLOCK_BYTES => {
            overwrite(path, bytes)?
        }
        replaced => replaced?,
    }
    File::open(path.with_file_name("."))?.sync_all()
}

/// In place, and so also on a full disk. A crash can tear the file, so this is only for a draft, for
/// one of a pair that are written in turn, and for a file of one sector. It does not sync the folder.
pub fn overwrite(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let file = (File::options().write(true).create(true).truncate(false)).open(path)?;
    file.write_all_at(bytes, 0)?;
    if file.metadata()?.len() > bytes.len() as u64 {
        file.set_len(bytes.len() as u64)?;
    }
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Opening a pipe waits for a writer.
    #[test]
    fn a_read_that_hangs_is_given_up_and_does_not_hold_up_the_next_file_at_that_path() {
        use rustix::fs::{CWD, FileType, Mode, mknodat};
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        mknodat(CWD, &path, FileType::Fifo, Mode::RWXU, 0).unwrap();
        let error = read_within(&path, Duration::from_millis(50)).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::TimedOut);
        replace(&path, b"text").unwrap();
        assert_eq!(read(&path).unwrap().unwrap(), b"text");
    }

    #[test]
    fn a_save_that_fails_leaves_the_old_bytes() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        replace(&path, b"old").unwrap();
        fs::create_dir(folder.path().join("file.draft")).unwrap();
        replace(&path, b"new").unwrap_err();
        assert_eq!(read(&path).unwrap().unwrap(), b"old");
    }

    #[test]
    fn a_file_that_cannot_be_read_is_not_absent() {
        let folder = tempfile::tempdir().unwrap();
        assert_eq!(read(&folder.path().join("absent")).unwrap(), None);
        let error = read(folder.path()).unwrap_err().to_string();
        assert!(error.contains(folder.path().to_str().unwrap()), "{error}");
    }
}
