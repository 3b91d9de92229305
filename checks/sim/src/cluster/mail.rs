//! Messages and flags that are small enough to keep a history of.

use std::ops::Range;

use bytes::Bytes;
use candor_mail::{Flags, PIECE_BYTES, Packed};

use super::forgery::{self, SLOT_BYTES};

/// A message starts with its own description.
pub(super) const HEAD_BYTES: u64 = 16;
/// Of every other message, these bytes are zeros. So one block is packed, among some that are not.
const ZEROS: Range<u64> = 17_000..19_000;
/// The most that a block holds when it is unpacked.
const BLOCK_BYTES: u64 = 32 * 1024;
const KEYWORDS: [&str; 3] = ["work", "later", "junk"];

/// Decides every byte of one message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Mail {
    /// A serial number, and in the upper half the place in the ring that a hostile body aims at.
    pub number: u64,
    pub bytes: u64,
}

impl Mail {
    pub fn from_head(content: &[u8]) -> Option<Self> {
        let (&[number, bytes, ..], _) = content.as_chunks() else {
            return None;
        };
        Some(Self {
            number: u64::from_le_bytes(number),
            bytes: u64::from_le_bytes(bytes),
        })
    }

    /// As much of that range as the message has.
    pub fn content(self, offset: u64, length: u64) -> Bytes {
        let end = (offset + length).min(self.bytes);
        let start = offset.min(end);
        let indexes = start / 8..end.div_ceil(8);
        let word = |index: u64| match self.is_packed() && ZEROS.contains(&(index * 8)) {
            true => 0,
            false => ((self.number << 32) + index).wrapping_mul(0x9e37_79b9_7f4a_7c15),
        };
        let mut words: Vec<_> = indexes.clone().map(word).map(u64::to_le_bytes).collect();
        if let aim @ 1.. = self.number >> 32 {
            let (from, bytes) = (indexes.start * 8, words.as_flattened_mut());
            let slots =
                (from / SLOT_BYTES..).flat_map(|slot| forgery::slot(aim + slot * SLOT_BYTES));
            let forged = slots.skip((from % SLOT_BYTES) as usize);
            bytes
                .iter_mut()
                .zip(forged)
                .for_each(|(byte, forged)| *byte = forged);
        }
        let head = [self.number, self.bytes]
            .into_iter()
            .skip(indexes.start as usize);
        for (word, value) in words.iter_mut().zip(head) {
            *word = value.to_le_bytes();
        }
        let skipped = (start % 8) as usize;
        Bytes::from(words.into_flattened()).slice(skipped..skipped + (end - start) as usize)
    }

    pub fn packed_from(self, offset: u64) -> Packed {
        let content = self.content(offset, self.bytes);
        match self.is_packed() {
            true => candor_pack::pack(&content),
            false => Packed::plain(content),
        }
    }

    /// Whether that is the right answer to a read of the range.
    pub fn is_in(self, answer: &Packed, offset: u64, length: u64) -> bool {
        let wanted = self.content(offset, length);
        match answer.unpack_from(offset) {
            // Blocks come whole, so it may start before the range and end after it, or be full early.
            Ok(found) if self.is_packed() => {
                let starts_near = (answer.offset..answer.offset + BLOCK_BYTES).contains(&offset);
                let is_full = answer.bytes.len() == PIECE_BYTES && starts_near && !found.is_empty();
                (found.len() >= wanted.len() || is_full)
                    && found == self.content(offset, found.len() as u64)
            }
            found => found.is_ok_and(|found| found == wanted),
        }
    }

    fn is_packed(self) -> bool {
        self.number >> 32 == 0 && self.number % 2 == 1 && self.bytes > ZEROS.end
    }

    pub fn structure(self) -> Bytes {
        format!("the structure of {}", self.number).into()
    }
}

/// The five system flags, then one bit for each keyword.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Marks(pub u8);

impl Marks {
    const SYSTEM_BITS: usize = 5;

    pub fn flags(self) -> Flags {
        let set = (0..KEYWORDS.len()).filter(|bit| self.0 >> (Self::SYSTEM_BITS + bit) & 1 == 1);
        Flags {
            system: self.0 % (1 << Self::SYSTEM_BITS),
            keywords: set.map(|bit| KEYWORDS[bit].to_owned()).collect(),
        }
    }

    pub fn of(flags: &Flags) -> Self {
        Self(flags.keywords.iter().fold(flags.system, |marks, keyword| {
            let bit = KEYWORDS.iter().position(|known| known == keyword);
            marks | 1 << (Self::SYSTEM_BITS + bit.expect("wrong bytes: an unknown keyword"))
        }))
    }
}
