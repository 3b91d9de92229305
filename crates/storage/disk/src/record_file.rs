//! A file outside the copies' folders that takes records one after another, each write synced.
//!
//! It stays open and uses direct I/O, so a write is one request and a flush. That covers whole blocks:
//! what lies before the records in their first block is written again, and zeros follow them.

use std::io;
use std::path::Path;
use std::sync::Arc;

use crate::handle::Handle;
use crate::{BLOCK_BYTES, Buffer};

pub struct RecordFile {
    handle: Handle,
    /// Where the last write ended, and its bytes in that block.
    tail: (u64, Vec<u8>),
}

impl RecordFile {
    pub fn open(path: &Path, create: bool) -> io::Result<Self> {
        Ok(Self {
            handle: Handle::open(path, create)?,
            tail: Default::default(),
        })
    }

    /// False if another program has deleted or replaced it.
    pub fn is_at(&self, path: &Path) -> io::Result<bool> {
        self.handle.is_at(path)
    }

    /// A file that is shorter than `offset` gives `UnexpectedEof`.
    pub fn write(&mut self, offset: u64, records: &[impl AsRef<[u8]>]) -> io::Result<()> {
        if self.handle.length()? < offset {
            let why = "another program has shortened or deleted one";
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, why));
        }
        let kept = (offset % BLOCK_BYTES as u64) as usize;
        let start = offset - kept as u64;
        let length = kept + records.iter().map(|it| it.as_ref().len()).sum::<usize>();
        let (tail_end, mut tail) = std::mem::take(&mut self.tail);
        if tail_end != offset {
            let mut block = [Buffer::zeroed(BLOCK_BYTES)];
            if kept > 0 {
                self.handle.read(start, &mut block)?;
            }
            tail = block[0][..kept].to_vec();
        }
        let (mut buffer, mut at) = (Buffer::to_overwrite(length), 0);
        for bytes in [&tail[..]]
            .into_iter()
            .chain(records.iter().map(AsRef::as_ref))
        {
            buffer[at..][..bytes.len()].copy_from_slice(bytes);
            at += bytes.len();
        }
        buffer[length..].fill(0);
        tail.clear();
        tail.extend_from_slice(&buffer[length - length % BLOCK_BYTES..length]);
        self.handle.write(start, &[Arc::new(buffer)])?;
        self.handle.sync()?;
        self.tail = (start + length as u64, tail);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_of_any_length_follow_each_other_across_openings() {
        let folder = tempfile::tempdir().unwrap();
        let (path, mut wanted) = (folder.path().join("records"), Vec::new());
        let mut file = RecordFile::open(&path, true).unwrap();
        for (number, length) in (1..).zip([1, 4095, 4096, 100, 9000, 7, 3181]) {
            if number % 3 == 0 {
                file = RecordFile::open(&path, false).unwrap();
            }
            let record = vec![number; length];
            file.write(wanted.len() as u64, &[&record]).unwrap();
            wanted.extend(record);
            assert_eq!(std::fs::read(&path).unwrap(), *Buffer::padded(&wanted));
        }
        std::fs::File::create(&path).unwrap();
        let error = file.write(wanted.len() as u64, &[b"late"]).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
    }
}
