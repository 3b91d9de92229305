//! Records from other copies and from stand-ins, which bridge the holes that rebuilds meet in this copy's kept log.

use std::collections::{BTreeMap, BTreeSet};

use candor_disk::FileKind;

use super::{Finished, Store};
use crate::log::BackwardReader;
use crate::rebuild::LentChanges;
use crate::routine::Routine;
use crate::{Damage, Finding, Position, ReadId, Record};

const MAX_HOLES: usize = 64;
const MAX_BYTES: usize = 8 << 20;
const MAX_CHANGE_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(super) struct Borrowed {
    /// Met since the caller last asked.
    holes: BTreeSet<Position>,
    records: BTreeMap<Position, Record>,
    pub changes: LentChanges,
}

impl Borrowed {
    pub fn note_holes(&mut self, holes: Vec<Position>) {
        let room = MAX_HOLES - self.holes.len();
        self.holes.extend(holes.into_iter().take(room));
    }
}

impl Store {
    /// The log as a rebuild reads it.
    pub(super) fn history(&self) -> BackwardReader {
        let borrowed = self.borrowed.records.range(..self.log.tail_start());
        let borrowed = borrowed.map(|(_, record)| record);
        BackwardReader::new(
            self.rebuild_start(),
            self.log.epochs.clone(),
            self.segments.of_log().collect(),
            (borrowed.chain(self.log.records_from(Position(0))).cloned()).collect(),
        )
    }

    /// Where rebuilds have lacked a record, since the last call.
    pub fn take_holes(&mut self) -> BTreeSet<Position> {
        std::mem::take(&mut self.borrowed.holes)
    }

    /// Reads one applied record, from a segment if need be. The result comes as `Event::LogRead`.
    pub fn read_kept_record(&mut self, id: ReadId, at: Position) {
        let (config, mut history) = (self.config, self.history());
        let is_applied = (Position::START..self.applied().position).contains(&at);
        let absent = Finding {
            file: config.file(FileKind::Log),
            offset: at.0 % config.log_bytes,
            damage: Damage::Truncated,
        };
        self.proceed(Routine::start(move |io| async move {
            let record = match is_applied {
                true => history.record(&io, &config, at).await,
                false => None,
            };
            Finished::LogRead(id, record.map(|it| vec![it]).ok_or(absent))
        }));
    }

    /// Keeps an applied record, from any source, for the rebuilds that follow.
    pub fn borrow_record(&mut self, record: Record) {
        let (at, records) = (record.position(), &mut self.borrowed.records);
        if at >= self.pager.applied.position || record.lsn() != self.log.epochs.lsn(at) {
            return;
        }
        if records.values().map(|it| it.bytes().len()).sum::<usize>() >= MAX_BYTES {
            records.clear();
        }
        records.insert(at, record);
    }

    /// Keeps what the `records` did to pending pages, for the rebuilds that follow. Returns whether any of it is new.
    ///
    /// Their source cannot tell a fork that used the same epoch from this log. So they serve only pages whose
    /// fingerprint shows that (I8), and are passed on to nobody.
    pub fn borrow_changes(&mut self, records: impl Iterator<Item = Record>) -> bool {
        let mut kept = std::mem::take(&mut self.borrowed.changes);
        kept.retain(|(_, page), _| self.pending().contains(page.0));
        let (count, mut bytes) = (kept.len(), 0);
        kept.values().for_each(|it| bytes += it.memory_bytes());
        let applied = records.filter(|it| self.has_applied(it.lsn()));
        for change in applied.flat_map(|it| it.changes()) {
            let page = change.page;
            if self.pending().contains(page.0)
                && self.pager.map.fingerprint(page).is_known()
                && bytes < MAX_CHANGE_BYTES
            {
                bytes += change.memory_bytes();
                kept.insert((change.version.position, page), change.copied());
            }
        }
        self.borrowed.changes = kept;
        self.borrowed.changes.len() > count
    }

    pub fn forget_borrowed_records(&mut self) {
        self.borrowed.changes.clear();
        self.borrowed.records.clear();
    }
}
