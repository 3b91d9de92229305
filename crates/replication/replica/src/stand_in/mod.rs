//! A node that saves a database's newest log in place of a passive that is late or out (I6).
//!
//! A *stand-in* has no copy and applies nothing. It keeps records in two files, tells an activation
//! which it has, and supplies them. It drops them once the active says that all three copies have them.
//! `journal/one-commit-rule.md` has the reasons.

mod asking;
mod messages;
#[cfg(test)]
mod tests;

use std::io;
use std::ops::Range;

use bytes::Bytes;
use candor_store::sabotage::Sabotage;
use candor_store::{Epoch, Identity, Lsn, Position, Record, Run};

use crate::NodeId;
use crate::context::BATCH_BYTES;
pub(crate) use messages::{Answer, Request};
pub use messages::{FromStandIn, Holding, ToStandIn};

/// From this format level on, a reply needs three disks.
pub const THREE_DISK_LEVEL: u64 = 6;
/// A stand-in keeps the newest log of a database: at least this much, and about twice this at most.
pub const STAND_IN_FILE_BYTES: u64 = 16 << 20;

/// What an active must know of a node to choose its stand-ins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeInfo {
    pub id: NodeId,
    /// Nodes with the same number may fail together.
    pub rack: u32,
    pub is_draining: bool,
}

/// The two files, numbered 0 and 1, in which a node keeps one database's records. Calls may block.
pub trait StandInFiles {
    /// What the file has within that range. A file that was never written is empty.
    fn read(&mut self, file: usize, range: Range<u64>) -> io::Result<Bytes>;

    /// Cuts the file off at `offset`, appends the records, and syncs it. A file that is shorter than
    /// that gives `UnexpectedEof`, and is then read again.
    fn write(&mut self, file: usize, offset: u64, records: &[Bytes]) -> io::Result<()>;
}

/// Records of one epoch that follow each other, in the log and in a file.
#[derive(Clone, Copy)]
struct Stretch {
    run: Run,
    offset: u64,
    /// The highest commit position that they carry.
    commit: Position,
}

#[derive(Clone, Default)]
struct FileIndex {
    stretches: Vec<Stretch>,
    /// Where its whole records end.
    bytes: u64,
    /// It has those, or may have part of a record that a crash or an error has torn.
    is_used: bool,
}

impl FileIndex {
    fn add(&mut self, record: &Record) {
        let (epoch, start, end) = (record.lsn().epoch, record.position(), record.end().position);
        match self.stretches.last_mut() {
            Some(last)
                if (last.run.epoch, last.run.end) == (epoch, start)
                    && start - last.run.start < BATCH_BYTES =>
            {
                (last.run.end, last.commit) = (end, last.commit.max(record.commit()));
            }
            _ => self.stretches.push(Stretch {
                run: Run {
                    epoch,
                    start,
                    end,
                    parent: record.parent(),
                },
                offset: self.bytes,
                commit: record.commit(),
            }),
        }
        self.bytes += end - start;
    }

    /// Whether all its records lie before `point`, or are of earlier epochs.
    fn ends_by(&self, point: Lsn) -> bool {
        let mut runs = self.stretches.iter().map(|it| it.run);
        runs.all(|run| (run.epoch, run.end) <= (point.epoch, point.position))
    }

    fn last_commit(&self) -> Lsn {
        let commits = self.stretches.iter().map(Stretch::commit);
        commits.max().unwrap_or_default()
    }
}

impl Stretch {
    fn commit(&self) -> Lsn {
        Lsn {
            epoch: self.run.epoch,
            position: self.commit,
        }
    }
}

/// One node's part as a stand-in for one database.
pub struct StandIn<Files> {
    files: Files,
    identity: Identity,
    file_bytes: u64,
    /// `None` until both files have been read.
    index: Option<[FileIndex; 2]>,
    /// The file that takes new records.
    current: usize,
    /// The epochs whose actives an activation has replaced.
    fenced: Range<Epoch>,
}

/// What [`StandIn::handle`] has come to.
#[derive(Default)]
pub struct Handled {
    pub answers: Vec<(NodeId, FromStandIn)>,
    /// The last error that the files gave.
    pub error: Option<io::Error>,
}

impl<Files: StandInFiles> StandIn<Files> {
    /// It turns to the other file when one has `file_bytes`.
    pub fn new(files: Files, identity: Identity, file_bytes: u64) -> Self {
        Self {
            files,
            identity,
            file_bytes,
            index: None,
            current: 0,
            fenced: Range::default(),
        }
    }

    /// If its files may hold records: what to ask the active, so that they can be dropped.
    pub fn question_for_active(&self) -> Option<FromStandIn> {
        let is_empty = |files: &[FileIndex; 2]| files.iter().all(|it| !it.is_used);
        (!self.index.as_ref().is_some_and(is_empty)).then_some(FromStandIn(Answer::StillHolds))
    }

    /// All records among the requests share one write. While its files cannot be read it tells an
    /// activation nothing, since silence is safe and "I have none" is not.
    pub fn handle(&mut self, requests: Vec<(NodeId, ToStandIn)>) -> Handled {
        let mut handled = Handled {
            error: self.read_files().err(),
            ..Handled::default()
        };
        let (saves, others): (Vec<_>, _) =
            (requests.into_iter()).partition(|it| matches!(it.1.0, Request::Save { .. }));
        self.save(saves, &mut handled);
        for (asker, ToStandIn(request)) in others {
            match self.answer(request) {
                Ok(answer) => (handled.answers).extend(answer.map(|it| (asker, FromStandIn(it)))),
                Err(error) => handled.error = Some(error),
            }
        }
        handled
    }

    /// A file ends at its first record that is torn or damaged.
    fn read_files(&mut self) -> io::Result<()> {
        if self.index.is_none() {
            let mut files = <[FileIndex; 2]>::default();
            for (number, index) in files.iter_mut().enumerate() {
                let bytes = self.files.read(number, 0..u64::MAX)?;
                index.is_used = !bytes.is_empty();
                self.parse(bytes).for_each(|record| index.add(&record));
            }
            self.current = usize::from(files[1].last_commit() > files[0].last_commit());
            self.index = Some(files);
        }
        Ok(())
    }

    fn parse(&self, mut bytes: Bytes) -> impl Iterator<Item = Record> + use<Files> {
        let identity = self.identity;
        std::iter::from_fn(move || Record::take(&mut bytes, identity).ok())
    }

    fn save(&mut self, saves: Vec<(NodeId, ToStandIn)>, handled: &mut Handled) {
        let (mut to_write, mut outcomes) = (Vec::new(), Vec::new());
        for (asker, request) in saves {
            let Request::Save { active, records } = request.0 else {
                continue;
            };
            let records = Vec::from_iter(records.into_iter().map_while(|it| self.parse(it).next()));
            let is_unbroken = records.is_sorted_by(|one, next| next.follows(&one.end()));
            let is_welcome = is_unbroken && !self.fenced.contains(&active.0);
            let ends = records.first().zip(records.last()).filter(|_| is_welcome);
            let range = ends.map(|(first, last)| first.position()..last.end().position);
            outcomes.push((asker, active, range));
            to_write.extend(records.into_iter().filter(|_| is_welcome));
        }
        let is_written = self.append(&to_write).unwrap_or_else(|error| {
            if error.kind() == io::ErrorKind::UnexpectedEof {
                self.index = None;
            }
            handled.error = Some(error);
            false
        });
        for (asker, active, range) in outcomes {
            let range = range.filter(|_| is_written);
            (handled.answers).push((asker, FromStandIn(Answer::Saved { active, range })));
        }
    }

    /// Returns whether the records are synced.
    ///
    /// The older file gives way only once the newer shows that all of it was committed. So an activation
    /// that finds those records nowhere else knows that they are missing (I9).
    fn append(&mut self, records: &[Record]) -> io::Result<bool> {
        let Some(files) = self.index.as_mut().filter(|_| !records.is_empty()) else {
            return Ok(false);
        };
        let (newer, older) = (&files[self.current], &files[1 - self.current]);
        if newer.bytes >= self.file_bytes
            && (older.ends_by(newer.last_commit()) || newer.bytes >= 4 * self.file_bytes)
        {
            // Only the log of a timeline that was given up can be beyond so much that came later.
            self.current = 1 - self.current;
            files[self.current] = FileIndex::default();
        }
        let index = &mut files[self.current];
        if !Sabotage::StandInSavesNothing.is_on() {
            let bytes = Vec::from_iter(records.iter().map(|it| it.bytes().clone()));
            index.is_used = true;
            self.files.write(self.current, index.bytes, &bytes)?;
            records.iter().for_each(|record| index.add(record));
        }
        Ok(true)
    }

    fn answer(&mut self, request: Request) -> io::Result<Option<Answer>> {
        let Some(files) = &mut self.index else {
            return Ok(None);
        };
        match request {
            Request::Save { .. } => Ok(None),
            Request::Tell { asker, fence } => {
                if fence.end > self.fenced.end {
                    self.fenced = fence;
                }
                let stretches = files.iter().flat_map(|it| &it.stretches);
                let holding = Holding::of(stretches.map(|it| (it.run, it.commit())));
                Ok(Some(Answer::Holds { asker, holding }))
            }
            Request::Fetch(wanted) => {
                let records = self.records_from(wanted)?;
                let from = wanted.position;
                Ok(Some(Answer::Log { from, records }))
            }
            Request::Release(point) => {
                for (number, index) in files.iter_mut().enumerate() {
                    if index.is_used && index.ends_by(point) {
                        (index.stretches, index.bytes) = (Vec::new(), 0);
                        self.files.write(number, 0, &[])?;
                        index.is_used = false;
                    }
                }
                Ok(None)
            }
        }
    }

    /// A record may have been sent twice, so every stretch that has it is tried.
    fn records_from(&mut self, wanted: Lsn) -> io::Result<Vec<Bytes>> {
        for (number, index) in self.index.iter().flatten().enumerate() {
            for &Stretch { run, offset, .. } in &index.stretches {
                if run.epoch != wanted.epoch || !(run.start..run.end).contains(&wanted.position) {
                    continue;
                }
                let end = offset + (run.end - run.start);
                let bytes = self.files.read(number, offset..end)?;
                let records = self.parse(bytes).skip_while(|it| it.lsn() != wanted);
                let records = Vec::from_iter(records.map(|it| it.bytes().clone()));
                if !records.is_empty() {
                    return Ok(records);
                }
            }
        }
        Ok(Vec::new())
    }
}

/// [`StandInFiles`] in memory, for tests and simulations.
impl StandInFiles for std::sync::Arc<std::sync::Mutex<[Vec<u8>; 2]>> {
    fn read(&mut self, file: usize, range: Range<u64>) -> io::Result<Bytes> {
        let bytes = &self.lock().expect("no holder panics")[file];
        let [start, end] = [range.start, range.end].map(|it| it.min(bytes.len() as u64) as usize);
        Ok(Bytes::copy_from_slice(&bytes[start..end]))
    }

    fn write(&mut self, file: usize, offset: u64, records: &[Bytes]) -> io::Result<()> {
        let bytes = &mut self.lock().expect("no holder panics")[file];
        bytes.resize(offset as usize, 0);
        records.iter().for_each(|it| bytes.extend_from_slice(it));
        Ok(())
    }
}
