//! What a stand-in remembers of the records in one of its files.

use candor_store::{Lsn, Position, Record, Run};

use crate::context::BATCH_BYTES;

/// Records of one epoch that follow each other, in the log and in a file.
#[derive(Clone, Copy)]
pub(super) struct Stretch {
    pub run: Run,
    pub offset: u64,
    /// The highest commit position that they carry.
    commit: Position,
}

#[derive(Clone, Default)]
pub(super) struct FileIndex {
    pub stretches: Vec<Stretch>,
    /// Where its last whole record ends.
    pub bytes: u64,
    /// It has those, or may have part of a record that a crash or an error has torn.
    pub is_used: bool,
    /// It may have the bytes of records that have been dropped.
    pub has_leftovers: bool,
}

impl FileIndex {
    /// The record lies at `offset`, beyond all that were added before.
    pub fn add(&mut self, offset: u64, record: &Record) {
        let (epoch, start, end) = (record.lsn().epoch, record.position(), record.end().position);
        match self.stretches.last_mut() {
            Some(last)
                if (last.run.epoch, last.run.end) == (epoch, start)
                    && offset == self.bytes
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
                offset,
                commit: record.commit(),
            }),
        }
        self.bytes = offset + (end - start);
    }

    /// All its records lie before this, or are of earlier epochs.
    pub fn end(&self) -> Lsn {
        let ends = self.stretches.iter().map(|it| Lsn {
            epoch: it.run.epoch,
            position: it.run.end,
        });
        ends.max().unwrap_or_default()
    }

    pub fn last_commit(&self) -> Lsn {
        let commits = self.stretches.iter().map(Stretch::commit);
        commits.max().unwrap_or_default()
    }
}

impl Stretch {
    pub fn commit(&self) -> Lsn {
        Lsn {
            epoch: self.run.epoch,
            position: self.commit,
        }
    }
}
