//! The record on disk: numbered files of JSON lines, of which the oldest is deleted to make room.
//!
//! They lie on the very disk that they accuse. So each line opens with a checksum of its rest,
//! `{"checksum":"<16 hex digits>","time":...}`, and a reader skips whatever does not match.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::path::PathBuf;

use twox_hash::XxHash3_64;

use super::IncidentRecord;

#[derive(Clone, Copy)]
pub(super) struct Bounds {
    pub files: usize,
    /// A file is full once it has this many. Its last line may go beyond.
    pub file_bytes: u64,
}

pub(super) struct RecordFiles {
    folder: PathBuf,
    bounds: Bounds,
    /// The newest file, and its length. Dropped after any error, to start afresh from what is there.
    open: Option<(File, u64)>,
}

impl RecordFiles {
    /// The folder appears with the first record.
    pub fn new(folder: PathBuf, bounds: Bounds) -> Self {
        let open = None;
        Self {
            folder,
            bounds,
            open,
        }
    }

    pub fn append(&mut self, records: &[IncidentRecord]) -> io::Result<()> {
        let mut records = records.iter().peekable();
        while records.peek().is_some() {
            let (mut file, mut length) = match self.open.take() {
                Some(open) => open,
                None => self.open_newest()?,
            };
            let mut lines = Vec::new();
            for record in records.by_ref() {
                encode(record, &mut lines);
                if length + lines.len() as u64 >= self.bounds.file_bytes {
                    break;
                }
            }
            file.write_all(&lines)?;
            length += lines.len() as u64;
            match length < self.bounds.file_bytes {
                true => self.open = Some((file, length)),
                false => file.sync_data()?,
            }
        }
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        (self.open.as_ref()).map_or(Ok(()), |(file, _)| file.sync_data())
    }

    /// Newest first. Also returns the number of lines and files on the way that made no sense.
    pub fn newest(&self, limit: usize) -> (Vec<IncidentRecord>, u64) {
        let Ok(numbers) = self.numbers() else {
            return (Vec::new(), 1);
        };
        let (mut records, mut garbled) = (Vec::new(), 0);
        for &number in numbers.iter().rev() {
            let mut bytes = Vec::new();
            // Even the length may be a lie.
            let most = 2 * self.bounds.file_bytes;
            let read = File::open(self.path(number))
                .and_then(|file| file.take(most).read_to_end(&mut bytes));
            garbled += u64::from(read.is_err());
            // A lost write leaves zeros, which must not take the line after them along.
            let lines = bytes.rsplit(|&byte| byte == b'\n' || byte == 0);
            for line in lines.filter(|line| !line.is_empty()) {
                if records.len() == limit {
                    return (records, garbled);
                }
                match decode(line) {
                    Some(record) => records.push(record),
                    None => garbled += 1,
                }
            }
        }
        (records, garbled)
    }

    fn open_newest(&self) -> io::Result<(File, u64)> {
        fs::create_dir_all(&self.folder)?;
        let mut numbers = self.numbers()?;
        let newest = numbers.last().copied();
        if let Some(Ok(mut file)) =
            newest.map(|it| File::options().append(true).open(self.path(it)))
            && let length = file.metadata()?.len()
            && length + 1 < self.bounds.file_bytes
        {
            // Ends a line that a crash may have cut short.
            file.write_all(b"\n")?;
            return Ok((file, length + 1));
        }
        let surplus = (numbers.len() + 1).saturating_sub(self.bounds.files);
        for number in numbers.drain(..surplus) {
            fs::remove_file(self.path(number))?;
        }
        let file = File::create_new(self.path(newest.map_or(0, |it| it.saturating_add(1))))?;
        File::open(&self.folder)?.sync_all()?;
        Ok((file, 0))
    }

    fn path(&self, number: u64) -> PathBuf {
        self.folder.join(format!("{number:08}.jsonl"))
    }

    /// Oldest first.
    fn numbers(&self) -> io::Result<Vec<u64>> {
        let entries = match fs::read_dir(&self.folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let ours = entries.flatten().filter_map(|entry| {
            let path = entry.path();
            let number = path.file_stem()?.to_str()?.parse().ok()?;
            (path == self.path(number)).then_some(number)
        });
        let mut numbers: Vec<_> = ours.collect();
        numbers.sort_unstable();
        Ok(numbers)
    }
}

fn opening(rest: &[u8]) -> String {
    format!(r#"{{"checksum":"{:016x}","#, XxHash3_64::oneshot(rest))
}

fn encode(record: &IncidentRecord, lines: &mut Vec<u8>) {
    let object = serde_json::to_vec(record).expect("every record can be encoded");
    let rest = &object[1..];
    lines.extend(opening(rest).as_bytes());
    lines.extend(rest);
    lines.push(b'\n');
}

fn decode(line: &[u8]) -> Option<IncidentRecord> {
    let (start, rest) = line.split_at(line.iter().position(|&byte| byte == b',')? + 1);
    (start == opening(rest).as_bytes()).then(|| serde_json::from_slice(line).ok())?
}
