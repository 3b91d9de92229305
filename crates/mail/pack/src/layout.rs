//! Finds a message's bytes among its packed ones.
//!
//! A list of blocks describes the start of some packed bytes. Whatever follows the last block is as
//! it came, so an empty list means that nothing is packed.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Unreadable, block};

/// If the two lengths are the same, the bytes are as they came, and any part of them can be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub bytes: u16,
    pub packed_bytes: u16,
}

impl Block {
    pub fn plain(bytes: u16) -> Self {
        Self {
            bytes,
            packed_bytes: bytes,
        }
    }

    pub(crate) fn is_packed(self) -> bool {
        self.bytes != self.packed_bytes
    }
}

/// How long that many packed bytes are when unpacked. `None` if the list can't be theirs.
pub fn unpacked_bytes(blocks: &[Block], packed_bytes: u64) -> Option<u64> {
    let (mut listed, mut rest) = (0, packed_bytes);
    for block in blocks {
        if !(1..=block.bytes).contains(&block.packed_bytes) {
            return None;
        }
        listed += u64::from(block.bytes);
        rest = rest.checked_sub(block.packed_bytes.into())?;
    }
    rest.checked_add(listed)
}

/// What to read of a message's packed bytes, to have some range of the message.
#[derive(Debug, PartialEq, Eq)]
pub struct Span {
    /// Where in the message it starts.
    pub offset: u64,
    pub packed: Range<u64>,
    pub blocks: Vec<Block>,
}

impl Span {
    /// It takes in the whole of each packed block that `wanted` touches, but ends early rather than
    /// come to more than `most_bytes` of packed bytes. `wanted` lies within the message.
    pub fn covering(
        blocks: impl IntoIterator<Item = Block>,
        wanted: Range<u64>,
        most_bytes: u64,
    ) -> Self {
        let mut blocks = blocks.into_iter().peekable();
        let (mut offset, mut start) = (0, 0);
        while let Some(passed) = blocks.next_if(|it| offset + u64::from(it.bytes) <= wanted.start) {
            offset += u64::from(passed.bytes);
            start += u64::from(passed.packed_bytes);
        }
        let mut skipped = 0;
        if !blocks.peek().is_some_and(|first| first.is_packed()) {
            skipped = wanted.start - offset;
        }
        (offset, start) = (offset + skipped, start.saturating_add(skipped));
        let (mut reached, mut taken, mut listed) = (offset, 0, Vec::new());
        while reached < wanted.end && taken < most_bytes {
            let most_plain = (wanted.end - reached).min(most_bytes - taken);
            let block = match blocks.next() {
                None => {
                    taken += most_plain;
                    break;
                }
                Some(block) if !block.is_packed() => {
                    Block::plain(most_plain.min(u64::from(block.bytes) - skipped) as u16)
                }
                Some(block) if taken + u64::from(block.packed_bytes) > most_bytes => break,
                Some(block) => block,
            };
            listed.push(block);
            reached = reached.saturating_add(block.bytes.into());
            taken += u64::from(block.packed_bytes);
            skipped = 0;
        }
        while listed.pop_if(|block| !block.is_packed()).is_some() {}
        Self {
            offset,
            packed: start..start.saturating_add(taken),
            blocks: listed,
        }
    }
}

/// Some of a message, as it is stored.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packed {
    /// Where in the message it starts.
    pub offset: u64,
    pub blocks: Vec<Block>,
    pub bytes: Bytes,
}

impl Packed {
    /// The start of a message, as it came.
    pub fn plain(bytes: impl Into<Bytes>) -> Self {
        Self {
            bytes: bytes.into(),
            ..Self::default()
        }
    }

    /// The part of the message that it holds.
    pub fn range(&self) -> Range<u64> {
        let bytes = unpacked_bytes(&self.blocks, self.bytes.len() as u64);
        self.offset..self.offset.saturating_add(bytes.unwrap_or(0))
    }

    /// The block that holds this byte of the message, and where in the message it starts.
    pub fn unpack_at(&self, offset: u64) -> Result<(u64, Bytes), Unreadable> {
        if !self.range().contains(&offset) {
            return Err(Unreadable::OutOfRange);
        }
        let (mut start, mut rest) = (self.offset, &self.bytes[..]);
        for block in &self.blocks {
            let stored;
            (stored, rest) = rest.split_at(block.packed_bytes.into());
            if offset - start < block.bytes.into() {
                return Ok(match block.is_packed() {
                    true => (start, block::unpack(stored, block.bytes)?.into()),
                    false => (start, self.bytes.slice_ref(stored)),
                });
            }
            start += u64::from(block.bytes);
        }
        Ok((start, self.bytes.slice_ref(rest)))
    }

    /// All that it holds from this byte of the message on, at once.
    pub fn unpack_from(&self, mut offset: u64) -> Result<Vec<u8>, Unreadable> {
        let (mut all, end) = (Vec::new(), self.range().end);
        while offset < end {
            let (start, block) = self.unpack_at(offset)?;
            all.extend_from_slice(&block[(offset - start) as usize..]);
            offset = start.saturating_add(block.len() as u64);
        }
        Ok(all)
    }
}
