//! The record and one copy, as this model keeps them and as the product's rules read them.

use candor_replica::decisions::Standing;
use candor_replica::{Assignment, CleanStop, DataFolderId, InstanceId, Member};
use candor_store::{Epoch, Position, Run};

use super::{COPIES, node};

const EPOCH_BYTES: u64 = 1000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Identity {
    pub instance: u8,
    pub folder: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Record {
    pub version: u8,
    pub epoch: u8,
    pub published: u8,
    pub active: u8,
    pub ackers: [bool; 3],
    pub members: [Option<Identity>; 3],
    pub doubted: bool,
    pub has_word_of_stop: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Log {
    /// A bit for each.
    pub epochs: u16,
    pub has_mail: bool,
    pub marked_version: u8,
    /// It was empty, and has got only the first epoch so far.
    pub is_refilling: bool,
}

/// A swap whose writer has had no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct LateSwap {
    pub writer: usize,
    pub expected: Record,
    pub new: Record,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Replica {
    pub identity: Identity,
    pub log: Log,
    pub promised: u8,
    pub version: u8,
    pub trusted: bool,
    pub is_watch_proven: bool,
    /// The record that it last wrote, while it is a candidate or the active.
    pub own: Option<Record>,
}

impl Identity {
    pub fn member(self) -> Member {
        let folder = DataFolderId(self.folder.into());
        Member::succeeding(None, InstanceId(self.instance.into()), folder)
    }
}

impl Record {
    pub fn assignment(self) -> Assignment {
        let published_epoch = Epoch(self.published.into());
        let stop = CleanStop {
            epoch: published_epoch,
            position: Position::START + EPOCH_BYTES,
            id: None,
        };
        let member = |it: usize| Some((node(it), self.members[it]?.member()));
        Assignment {
            version: self.version.into(),
            epoch: Epoch(self.epoch.into()),
            published_epoch,
            active: node(self.active.into()),
            doubted: self.doubted,
            ackers: Vec::from_iter(COPIES.into_iter().filter(|&it| self.ackers[it]).map(node)),
            members: COPIES.into_iter().filter_map(member).collect(),
            clean_stop: self.has_word_of_stop.then(|| Box::new(stop)),
            ..Assignment::new(COPIES.map(node).into())
        }
    }
}

impl Replica {
    pub fn standing(self) -> Standing {
        let mut parent = Epoch(0);
        let epochs = (1..u16::BITS).filter(|it| self.log.epochs & (1 << it) != 0);
        let runs = (0..).zip(epochs).map(|(at, epoch): (u64, _)| Run {
            epoch: Epoch(epoch),
            start: Position::START + at * EPOCH_BYTES,
            end: Position::START + (at + 1) * EPOCH_BYTES,
            parent: std::mem::replace(&mut parent, Epoch(epoch)),
        });
        Standing {
            instance: self.identity.member().instance,
            folder: self.identity.member().folder,
            promised: Epoch(self.promised.into()),
            version: self.version.into(),
            trusted: self.trusted,
            runs: runs.collect(),
            log_start: match self.log.is_refilling {
                true => Standing::REFILLING,
                false => Position::START,
            },
            ..Standing::default()
        }
    }

    pub fn published(self) -> Option<Record> {
        self.own.filter(|it| it.published == it.epoch)
    }

    pub fn restart(&mut self) {
        self.identity.instance += 1;
        *self = Self {
            identity: self.identity,
            log: self.log,
            promised: self.log.epochs.checked_ilog2().unwrap_or(0) as u8,
            version: self.log.marked_version,
            ..Self::default()
        };
    }
}
