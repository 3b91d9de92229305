//! The one way to read a node's small files. A read error is never taken for a missing file, since
//! the next save would then overwrite what could not be read. Every call here blocks.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::path::Path;
use std::time::Duration;

use rustix::fs::{Advice, fadvise};

const READ_TRIES: usize = 5;
const READ_RETRY_PAUSE: Duration = Duration::from_millis(20);
/// Only damage makes one longer. Its checksum or its parser then refuses the part that was read.
const MAX_FILE_BYTES: u64 = 64 << 20;

/// `None` only if the file system says that there is no such file. It reads the disk, not the
/// kernel's cache, and tries again after an error. An error names the file.
pub fn read(path: &Path) -> io::Result<Option<Vec<u8>>> {
    let mut outcome = read_once(path);
    for _ in 1..READ_TRIES {
        if outcome.is_err() {
            std::thread::sleep(READ_RETRY_PAUSE);
            outcome = read_once(path);
        }
    }
    outcome.map_err(|it| io::Error::new(it.kind(), format!("cannot read {}: {it}", path.display())))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_cannot_be_read_is_not_absent() {
        let folder = tempfile::tempdir().unwrap();
        assert_eq!(read(&folder.path().join("absent")).unwrap(), None);
        let error = read(folder.path()).unwrap_err().to_string();
        assert!(error.contains(folder.path().to_str().unwrap()), "{error}");
    }
}
