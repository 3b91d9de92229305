//! The types that come by the thousand. Their present fields have fixed places and no tags, which
//! keeps them small. Any later field is tagged, and follows those.
//!
//! So an entry of level 1 is one of level 2 as well, and changing its flags does not make it grow.

use serde::{Deserialize, Serialize};

use super::records::Stored;
use super::tagged::{Decoded, Field, Fields, Unreadable, read_fields};
use super::{Entry, StoredId};
use crate::{BatchMessage, Block, Flags, InternalDate, ModSeq, UploadId};

/// Reads values that follow each other, in postcard's encoding. Ask it only for the language's own
/// types, so that no change to another type can change the format.
pub(super) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub fn take<T: Deserialize<'a>>(&mut self) -> Decoded<T> {
        let (value, rest) = postcard::take_from_bytes(self.0).map_err(|_| Unreadable::Malformed)?;
        self.0 = rest;
        Ok(value)
    }

    pub fn list<T>(&mut self, read: impl Fn(&mut Self) -> Decoded<T>) -> Decoded<Vec<T>> {
        (0..self.take::<u32>()?).map(|_| read(self)).collect()
    }

    pub fn flags(&mut self) -> Decoded<Flags> {
        let (system, keywords) = self.take()?;
        Ok(Flags { system, keywords })
    }

    fn date(&mut self) -> Decoded<InternalDate> {
        Ok(InternalDate {
            unix_seconds: self.take()?,
            zone_minutes: self.take()?,
        })
    }

    pub fn uploaded(&mut self) -> Decoded<Option<(UploadId, u64)>> {
        Ok((self.take::<Option<_>>()?).map(|(id, bytes)| (UploadId(id), bytes)))
    }

    pub fn blocks(&mut self) -> Decoded<Vec<Block>> {
        self.list(|from| {
            Ok(Block {
                bytes: from.take()?,
                packed_bytes: from.take()?,
            })
        })
    }

    pub fn batch_message(&mut self) -> Decoded<BatchMessage> {
        Ok(BatchMessage {
            uploaded: self.uploaded()?,
            structure_bytes: self.take()?,
            last_piece_bytes: self.take()?,
            blocks: self.blocks()?,
            flags: self.flags()?,
            date: self.date()?,
        })
    }
}

pub(super) fn write(out: &mut Vec<u8>, values: impl Serialize) {
    *out = postcard::to_extend(&values, std::mem::take(out)).expect("a Vec takes any bytes");
}

fn write_date(out: &mut Vec<u8>, date: InternalDate) {
    write(out, (date.unix_seconds, date.zone_minutes));
}

impl Stored for Entry {
    fn encode(&self, out: &mut Vec<u8>) {
        // If a larger MODSEQ took more bytes, marking a folder as deleted would split all its leaves.
        write(out, self.modseq.0.to_le_bytes());
        self.flags.write_fields(out);
        write_date(out, self.date);
        write(out, (self.bytes, self.structure_bytes, self.stored.0));
        self.saved_unix_seconds.write_all(1, out);
        self.id_salt.write_all(2, out);
    }

    fn decode(bytes: &[u8]) -> Decoded<Self> {
        let mut from = Reader(bytes);
        let entry = Self {
            modseq: ModSeq(u64::from_le_bytes(from.take()?)),
            flags: from.flags()?,
            date: from.date()?,
            bytes: from.take()?,
            structure_bytes: from.take()?,
            stored: StoredId(from.take()?),
            saved_unix_seconds: 0,
            id_salt: 0,
        };
        read_fields!(from.0, 1 => saved_unix_seconds, 2 => id_salt,);
        Ok(Self {
            saved_unix_seconds,
            id_salt,
            ..entry
        })
    }
}

/// The start of an [`Entry`]. Its keywords are counted, which is far quicker than decoding them.
pub(crate) struct EntrySize {
    pub bytes: u64,
    pub keywords: usize,
}

impl Stored for EntrySize {
    fn encode(&self, _: &mut Vec<u8>) {
        unreachable!("only whole entries are stored");
    }

    fn decode(bytes: &[u8]) -> Decoded<Self> {
        let mut from = Reader(bytes);
        let _modseq_and_system_flags: ([u8; 8], u8) = from.take()?;
        let keywords = from.list(|from| from.take::<&[u8]>().map(drop))?.len();
        from.date()?;
        let bytes = from.take()?;
        Ok(Self { bytes, keywords })
    }
}

impl Fields for Flags {
    fn write_fields(&self, out: &mut Vec<u8>) {
        write(out, (self.system, &self.keywords));
    }

    fn read_fields(bytes: &[u8]) -> Decoded<Self> {
        let mut from = Reader(bytes);
        let flags = from.flags()?;
        read_fields!(from.0,);
        Ok(flags)
    }
}

impl Fields for BatchMessage {
    fn write_fields(&self, out: &mut Vec<u8>) {
        write(out, self.uploaded.map(|(id, bytes)| (id.0, bytes)));
        write(out, (self.structure_bytes, self.last_piece_bytes));
        let blocks = self.blocks.iter().map(|it| (it.bytes, it.packed_bytes));
        write(out, Vec::from_iter(blocks));
        self.flags.write_fields(out);
        write_date(out, self.date);
    }

    fn read_fields(bytes: &[u8]) -> Decoded<Self> {
        let mut from = Reader(bytes);
        let message = from.batch_message()?;
        read_fields!(from.0,);
        Ok(message)
    }
}
