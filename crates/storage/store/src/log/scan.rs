//! Finding out what the ring holds after a restart.
//!
//! The first break in the chain may be the end of the log, or a hole. So the scan goes on, and
//! notes the islands of records beyond it: they prove what was committed, and may fill a hole in
//! another copy's log. The twin's records join in at both stages: see `twin::merge`.

use super::reader::Cursor;
use super::twin::{self, FoundTwin};
use super::writer::MAX_WRITE_BYTES;
use super::{Record, Run};
use crate::routine::Io;
use crate::{Config, Damage, Epoch, Finding, LogPoint, Position};

/// A hole longer than this looks like a lost tail, which peers must rule out anyway.
const HORIZON_BYTES: u64 = 64 << 20;
const MAX_ISLANDS: usize = 4096;

pub(crate) struct Scan {
    /// The bytes before the checkpoint in its block, unless the block cannot be read.
    pub block_before: Option<Vec<u8>>,
    /// The unbroken chain from the checkpoint on.
    pub records: Vec<Record>,
    pub end: LogPoint,
    /// What lies where the next record would.
    pub stopped_by: Finding,
    pub islands: Vec<Run>,
    /// The highest commit position that the chain's records name.
    pub chain_commit: Position,
    /// The same over the islands too. Those may lie on another chain, so it cannot be applied.
    pub known_commit: Position,
    /// The timeline of `end`.
    pub timeline: Epoch,
    /// The first block from the checkpoint on that could not be read.
    pub unreadable: Option<Finding>,
    /// The record before the checkpoint should be there, and is not.
    pub before_checkpoint: Option<Finding>,
    pub twin: FoundTwin,
}

impl Scan {
    /// A read error that may hide committed records. One that lies far beyond a clean end does not,
    /// unless the disk has lied about that end.
    pub fn unread(&self) -> Option<&Finding> {
        let is_broken = self.stopped_by.is_read_error() || !self.islands.is_empty();
        (self.unreadable.as_ref().filter(|_| is_broken)).or(self.twin.unreadable.as_ref())
    }

    /// The hole where the chain ends. That its records were committed does not show that they were
    /// synced here. Records beyond the reach of one write do, as writes go one at a time.
    ///
    /// Only the place counts: a record that is torn can look like any kind of damage.
    pub fn hole(&self, config: &Config) -> Finding {
        let reach = self.end.position + config.max_record_bytes() + MAX_WRITE_BYTES;
        let mut hole = self.stopped_by.clone();
        if self.islands.last().is_some_and(|last| last.end <= reach) {
            hole.damage = Damage::Interrupted;
        }
        hole
    }
}

/// `from` lies in `timeline`.
pub(crate) async fn scan(
    io: &Io,
    config: &Config,
    from: LogPoint,
    timeline: Epoch,
    expects_last: bool,
    elsewhere: &[Record],
) -> Scan {
    let mut before_checkpoint = None;
    if expects_last {
        let mut cursor = Cursor::new(io, config, from.last.position, from.position);
        before_checkpoint = match cursor.record().await {
            Ok(record) if record.end() == from => None,
            Ok(_) => Some(cursor.finding(Damage::Leftover)),
            Err(finding) => Some(finding),
        };
    }

    let lap_end = from.position + config.log_bytes;
    let mut cursor = Cursor::new(io, config, from.position, lap_end);
    let (mut records, mut end) = (Vec::new(), from);
    let block_before = cursor.block_before().await;
    let mut stopped_by = loop {
        if let Err(finding) = &block_before {
            break finding.clone();
        }
        match cursor.record().await {
            Ok(record) if record.follows(&end) => {
                cursor.skip(record.bytes().len() as u64);
                end = record.end();
                records.push(record);
            }
            Ok(_) => break cursor.finding(Damage::Leftover),
            Err(finding) => break finding,
        }
    };

    let (mut beyond, read_error) = find_records(cursor, lap_end).await;
    let unreadable = (Some(stopped_by.clone()).filter(Finding::is_read_error)).or(read_error);
    let twin = twin::merge(io, config, from, &mut records, &mut beyond, elsewhere).await;
    let end = records.last().map_or(from, Record::end);
    if !twin.supplied.is_empty() && !stopped_by.is_read_error() {
        (stopped_by.offset, stopped_by.damage) = (end.position.0 % config.log_bytes, Damage::Blank);
    }

    let chain_commit = (records.iter().map(Record::commit)).fold(from.position, Position::max);
    let opening = records.iter().rfind(|record| record.starts_timeline());
    let timeline = opening.map_or(timeline, |record| record.lsn().epoch);
    let (mut islands, mut known_commit) = (Vec::new(), chain_commit);
    // A forced activation has given up whatever an earlier timeline left here.
    for record in beyond.iter().filter(|it| it.lsn().epoch >= timeline) {
        known_commit = known_commit.max(record.commit());
        add_to_islands(&mut islands, record);
    }
    Scan {
        block_before: block_before.ok(),
        unreadable,
        records,
        end,
        stopped_by,
        islands,
        chain_commit,
        timeline,
        known_commit,
        before_checkpoint,
        twin,
    }
}

/// The records from the cursor up to `lap_end`, whether or not they follow each other, and the first read error.
pub(super) async fn find_records(
    mut cursor: Cursor<'_>,
    lap_end: Position,
) -> (Vec<Record>, Option<Finding>) {
    let (mut records, mut unreadable, mut last_found) = (Vec::new(), None, cursor.at);
    while cursor.at < lap_end.min(last_found + HORIZON_BYTES) {
        match cursor.record().await {
            Ok(record) => {
                cursor.skip(record.bytes().len() as u64);
                last_found = cursor.at;
                records.push(record);
            }
            Err(debris) => {
                cursor.skip_debris(&debris);
                unreadable = unreadable.or(Some(debris).filter(Finding::is_read_error));
            }
        }
    }
    (records, unreadable)
}

fn add_to_islands(islands: &mut Vec<Run>, record: &Record) {
    let run = Run {
        epoch: record.lsn().epoch,
        start: record.position(),
        end: record.end().position,
        parent: record.parent(),
    };
    match islands.last_mut() {
        Some(last) if last.end == run.start && last.epoch == run.epoch => last.end = run.end,
        _ => {
            // The last island always stays, as it tells how far the log went.
            islands.truncate(MAX_ISLANDS - 1);
            islands.push(run);
        }
    }
}
