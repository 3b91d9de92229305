//! A log record is one whole transaction:
//!
//! ```text
//! envelope 44 | epoch 4 | position 8 | commit 8 | map digest 8 | previous hash 16
//!             | previous epoch 4 | change count 4 | mark 8 | changes ... | time 8 | padding to 8
//! ```
//!
//! The envelope's checksum is the link of the hash chain. A record without changes opens an epoch,
//! or sets the mark. Only a record with changes can have a time, and it need not. One that sets the
//! mark has a nonce in that place.

use std::collections::BTreeMap;
use std::mem::offset_of;
use std::ops::Range;

use bytes::Bytes;
use memchr::memmem;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::PAYLOAD_BYTES;
use crate::change::Change;
use crate::envelope::{self, Checksum, Envelope};
use crate::map::Digest;
use crate::{Damage, Epoch, Identity, LogPoint, Lsn, PageId, Payload, Position, VerifiedPage};

pub(super) const ALIGNMENT: usize = 8;
pub(super) const HEADER_BYTES: usize = size_of::<Header>();

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Header {
    envelope: Envelope,
    epoch: U32,
    position: U64,
    commit: U64,
    digest: U64,
    previous_hash: Checksum,
    previous_epoch: U32,
    changes: U32,
    mark: U64,
}

/// A record that is whole and well formed. Clones share its bytes.
#[derive(Clone)]
pub struct Record {
    bytes: Bytes,
    /// The header says so too, but searching the tail must not touch the bytes of each record.
    position: Position,
}

impl std::fmt::Debug for Record {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Record({}, {} bytes)", self.lsn(), self.bytes.len())
    }
}

impl Record {
    /// The length of a header, and so of the record that opens an epoch.
    pub const EMPTY_BYTES: u64 = HEADER_BYTES as u64;

    fn new(bytes: Bytes) -> Self {
        let position = Header::of(&bytes).lsn().position;
        Self { bytes, position }
    }

    /// Checks the record at the front of `bytes`, and takes it off.
    pub fn take(bytes: &mut Bytes, identity: Identity) -> Result<Self, Damage> {
        let length = envelope::open(bytes, envelope::RECORD, identity)?.len();
        if length < HEADER_BYTES || !length.is_multiple_of(ALIGNMENT) {
            return Err(Damage::Corrupt);
        }
        let record = Self::new(bytes.split_to(length));
        let sound = record.changes().count() == record.header().changes.get() as usize
            && record.commit() <= record.position()
            && record.position() >= Position::START
            && record.parent() <= record.lsn().epoch;
        sound.then_some(record).ok_or(Damage::Corrupt)
    }

    /// A record that is part of no log, and only says that the log is committed up to `commit`.
    pub fn stating(commit: Lsn, identity: Identity) -> Self {
        let after = LogPoint {
            position: commit.position,
            ..LogPoint::GENESIS
        };
        RecordBuilder::new(after, commit.epoch, 0).finish(identity, commit.position)
    }

    /// The version and length that the bytes claim, if they start with a header that we wrote.
    pub(super) fn claim(bytes: &[u8], identity: Identity) -> Option<(Lsn, usize)> {
        let header = Header::ref_from_prefix(bytes).ok()?.0;
        let ours = header.envelope.kind == envelope::RECORD && envelope::is_ours(bytes, identity);
        ours.then(|| (header.lsn(), header.envelope.length.get() as usize))
    }

    /// The next place from `from` on at which a header that we wrote begins, with the length that it claims.
    /// The record may be damaged, or end beyond `bytes`.
    pub fn find(bytes: &[u8], from: usize, identity: Identity) -> Option<Range<usize>> {
        let kinds = memmem::find_iter(bytes.get(from..)?, &envelope::RECORD);
        kinds
            .filter_map(|kind| kind.checked_sub(offset_of!(Envelope, kind)))
            .map(|start| from + start)
            .filter(|start| start.is_multiple_of(ALIGNMENT))
            .find_map(|start| Some(start..start + Self::claim(&bytes[start..], identity)?.1))
    }

    fn header(&self) -> &Header {
        Header::of(&self.bytes)
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn lsn(&self) -> Lsn {
        self.header().lsn()
    }

    pub fn position(&self) -> Position {
        self.position
    }

    /// The position of [`Self::end`].
    pub(crate) fn end_position(&self) -> Position {
        self.position + self.bytes.len() as u64
    }

    /// How far the log was known to be committed when this record was written.
    pub fn commit(&self) -> Position {
        Position(self.header().commit.get())
    }

    /// The epoch of the record before this one.
    pub fn parent(&self) -> Epoch {
        Epoch(self.header().previous_epoch.get())
    }

    pub(crate) fn starts_timeline(&self) -> bool {
        self.lsn().epoch.starts_timeline(self.parent())
    }

    pub fn end(&self) -> LogPoint {
        LogPoint {
            position: self.end_position(),
            last: self.lsn(),
            hash: self.header().envelope.checksum,
            digest: Digest(self.header().digest.get()),
            mark: self.header().mark.get(),
        }
    }

    pub fn follows(&self, point: &LogPoint) -> bool {
        self.position() == point.position
            && self.header().previous_hash == point.hash
            && self.parent() == point.last.epoch
    }

    /// What [`crate::Store::set_time`] had been told when the record was made.
    pub fn time(&self) -> Option<u64> {
        let mut rest = self.bytes.slice(HEADER_BYTES..);
        for _ in 0..self.header().changes.get() {
            Change::decode(&mut rest, self.lsn())?;
        }
        let time = rest.first_chunk().copied().map(u64::from_le_bytes);
        time.filter(|_| !self.has_nonce())
    }

    pub(super) fn has_nonce(&self) -> bool {
        self.header().changes.get() == 0 && self.bytes.len() > HEADER_BYTES
    }

    /// The pages that the record changes.
    pub fn pages(&self) -> impl Iterator<Item = PageId> {
        self.changes().map(|change| change.page)
    }

    /// Applies the record to plain payloads, for a check that keeps its own copy of the pages.
    pub fn redo(&self, pages: &mut BTreeMap<PageId, Box<Payload>>) {
        for change in self.changes() {
            let payload =
                (pages.entry(change.page)).or_insert_with(|| Box::new([0; PAYLOAD_BYTES]));
            if change.fresh {
                payload.fill(0);
            }
            change.apply(payload);
        }
    }

    pub(crate) fn changes(&self) -> impl Iterator<Item = Change> + use<> {
        let (mut rest, lsn) = (self.bytes.slice(HEADER_BYTES..), self.lsn());
        (0..self.header().changes.get()).map_while(move |_| Change::decode(&mut rest, lsn))
    }
}

impl Header {
    fn of(record: &[u8]) -> &Self {
        Self::ref_from_prefix(record)
            .expect("checked on the way in")
            .0
    }

    fn lsn(&self) -> Lsn {
        Lsn {
            epoch: Epoch(self.epoch.get()),
            position: Position(self.position.get()),
        }
    }
}

pub(crate) struct RecordBuilder {
    bytes: Vec<u8>,
    after: LogPoint,
    epoch: Epoch,
    digest: Digest,
    changes: u32,
}

impl RecordBuilder {
    pub fn new(after: LogPoint, epoch: Epoch, expected_bytes: usize) -> Self {
        let mut bytes = Vec::with_capacity(HEADER_BYTES + expected_bytes);
        bytes.resize(HEADER_BYTES, 0);
        Self {
            bytes,
            after,
            epoch,
            digest: after.digest,
            changes: 0,
        }
    }

    pub fn lsn(&self) -> Lsn {
        Lsn {
            epoch: self.epoch,
            position: self.after.position,
        }
    }

    pub fn add(
        &mut self,
        page: PageId,
        previous: Position,
        before: Option<&Payload>,
        after: &VerifiedPage,
    ) {
        Change::encode(&mut self.bytes, page, previous, before, after);
        self.digest = self.digest.moved(page, previous, self.after.position);
        self.changes += 1;
    }

    /// After the last change. Padding is shorter, so it is never taken for a time.
    pub fn add_time(&mut self, time: Option<u64>) {
        self.bytes
            .extend(time.into_iter().flat_map(u64::to_le_bytes));
    }

    /// For a record without changes.
    pub fn add_nonce(&mut self, nonce: u64) {
        self.bytes.extend(nonce.to_le_bytes());
    }

    pub fn finish(mut self, identity: Identity, commit: Position) -> Record {
        self.bytes
            .resize(self.bytes.len().next_multiple_of(ALIGNMENT), 0);
        let header = Header::mut_from_prefix(&mut self.bytes)
            .expect("reserved")
            .0;
        header.epoch = self.epoch.0.into();
        header.position = self.after.position.0.into();
        header.commit = commit.0.into();
        header.digest = self.digest.0.into();
        header.previous_hash = self.after.hash;
        header.previous_epoch = self.after.last.epoch.0.into();
        header.changes = self.changes.into();
        header.mark = self.after.mark.into();
        envelope::seal(&mut self.bytes, envelope::RECORD, identity);
        // Memory is accounted by length, so spare capacity must not linger.
        if self.bytes.capacity() > 2 * self.bytes.len() {
            self.bytes.shrink_to_fit();
        }
        Record::new(self.bytes.into())
    }
}
