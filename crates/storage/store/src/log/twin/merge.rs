//! What the twin adds to the log at a start. It writes nothing, so set-aside files are read the same way.
//!
//! Each file may have lost different writes, so the chain takes each record from whichever has it.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use candor_disk::{BLOCK_BYTES, Cause, FileKind};

use crate::log::Record;
use crate::log::reader::Cursor;
use crate::log::scan::find_records;
use crate::routine::Io;
use crate::{Config, Damage, Epoch, Finding, LogPoint, Position};

/// Gives the records of an epoch that begin within a range, from the file in which a leader's caller
/// has [synced them](crate::TwinUse::Elsewhere). It may give fewer, as a disk that forgets would.
pub type OtherFile = dyn Fn(Epoch, Range<Position>) -> Vec<Record> + Send + Sync;

#[derive(Default)]
pub(crate) struct FoundTwin {
    pub bytes: u64,
    /// It has every record of the chain before this.
    pub whole_through: Position,
    /// The end of its last record.
    pub reach: Position,
    /// The records of the chain that the log's own file lacks.
    pub supplied: Vec<Record>,
    /// How many of those only the caller's file had, and where they end.
    pub records_from_elsewhere: usize,
    pub elsewhere_end: Position,
    /// The same for the records beyond the chain.
    pub islands: Vec<Record>,
    /// It may have records that could not be read.
    pub unreadable: Option<Finding>,
}

/// The records of one file.
type Records = BTreeMap<Position, Record>;

/// `chain` has the log's unbroken records from the checkpoint on, and `beyond` its others. Both get the twin's too.
pub(crate) async fn merge(
    io: &Io,
    config: &Config,
    checkpoint: LogPoint,
    chain: &mut Vec<Record>,
    beyond: &mut Vec<Record>,
    elsewhere: &[Record],
) -> FoundTwin {
    let (mut found, in_twin) = read(io, config, checkpoint.position).await;
    if in_twin.is_empty() && elsewhere.is_empty() {
        return found;
    }
    let in_log = by_position(chain.iter().chain(&*beyond).cloned());
    *chain = choose_chain(checkpoint, &in_log, &in_twin);
    let elsewhere = by_position(elsewhere.iter().cloned());
    let end = chain.last().map_or(checkpoint, Record::end);
    for record in follow(end, &[&in_log, &in_twin, &elsewhere]) {
        if !has(&in_log, &record) && !has(&in_twin, &record) {
            found.records_from_elsewhere += 1;
            found.elsewhere_end = record.end_position();
        }
        chain.push(record);
    }
    let end = chain.last().map_or(checkpoint, Record::end);

    let last_in_both = chain.iter().take_while(|it| has(&in_twin, it)).last();
    found.whole_through = last_in_both.map_or(checkpoint.position, Record::end_position);
    found.reach = (in_twin.values().map(Record::end_position)).fold(found.reach, Position::max);
    found.supplied = Vec::from_iter(chain.iter().filter(|it| !has(&in_log, it)).cloned());
    // The log's own leftovers of earlier epochs get overwritten, but a twin may keep them for long.
    let is_island = |it: &Record| {
        it.position() >= end.position && it.lsn().epoch >= end.last.epoch && !has(&in_log, it)
    };
    found.islands = Vec::from_iter(in_twin.into_values().filter(is_island));
    beyond.retain(|it| it.position() >= end.position);
    beyond.extend(found.islands.iter().cloned());
    beyond.sort_by_key(Record::lsn);
    found
}

async fn read(io: &Io, config: &Config, from: Position) -> (FoundTwin, Records) {
    let mut found = FoundTwin {
        whole_through: from,
        ..FoundTwin::default()
    };
    if !config.has_twin {
        return (found, Records::new());
    }
    let file = config.file(FileKind::Twin);
    // What a killed process wrote can be read back without being durable.
    let length = async { io.sync(file).await.and(io.length(file).await) }.await;
    found.bytes = *length.as_ref().unwrap_or(&0);
    let (records, read_error) = match found.bytes - found.bytes % BLOCK_BYTES as u64 {
        0 => Default::default(),
        ring_bytes => {
            let lap_end = from + ring_bytes;
            let cursor = Cursor::new(io, config, from, lap_end).in_twin(ring_bytes);
            find_records(cursor, lap_end).await
        }
    };
    // Other nodes and the record of faults know the twin as part of the log.
    found.unreadable = (length.is_err() || read_error.is_some()).then(|| Finding {
        file: config.file(FileKind::Log),
        offset: 0,
        damage: Damage::Unreadable(Cause::from(io::Error::other("its twin gives read errors"))),
    });
    (found, by_position(records))
}

fn by_position(records: impl IntoIterator<Item = Record>) -> Records {
    (records.into_iter().map(|it| (it.position(), it))).collect()
}

fn has(file: &Records, record: &Record) -> bool {
    (file.get(&record.position())).is_some_and(|it| it.end() == record.end())
}

/// If the two files go on differently from some record, one of them has a tail that was cut.
/// That is the twin, which is not always written, unless it names a later epoch's commit beyond there.
fn choose_chain(from: LogPoint, in_log: &Records, in_twin: &Records) -> Vec<Record> {
    let (of_log, of_twin) = (
        follow(from, &[in_log, in_twin]),
        follow(from, &[in_twin, in_log]),
    );
    let parting = (of_log.iter().zip(&of_twin)).find(|(ours, theirs)| ours.end() != theirs.end());
    let last_epoch = |chain: &[Record]| chain.last().map(|it| it.lsn().epoch);
    let is_twin_right = parting.is_some_and(|(_, first)| {
        last_epoch(&of_twin) > last_epoch(&of_log)
            && of_twin.iter().any(|it| it.commit() > first.position())
    });
    match is_twin_right {
        true => of_twin,
        false => of_log,
    }
}

/// The chain that takes each record from the first of the `files` in which one follows.
fn follow(mut end: LogPoint, files: &[&Records]) -> Vec<Record> {
    let mut chain = Vec::new();
    while let Some(record) =
        (files.iter()).find_map(|file| file.get(&end.position).filter(|it| it.follows(&end)))
    {
        end = record.end();
        chain.push(record.clone());
    }
    chain
}
