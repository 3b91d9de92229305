//! Messages and flags that are small enough to keep a history of.

use bytes::Bytes;
use candor_mail::Flags;

/// A message starts with its own description.
pub(super) const HEAD_BYTES: u64 = 16;
const KEYWORDS: [&str; 3] = ["work", "later", "junk"];

/// Decides every byte of one message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Mail {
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
        let word = |index: u64| ((self.number << 32) + index).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mut words: Vec<_> = indexes.clone().map(word).map(u64::to_le_bytes).collect();
        let head = [self.number, self.bytes]
            .into_iter()
            .skip(indexes.start as usize);
        for (word, value) in words.iter_mut().zip(head) {
            *word = value.to_le_bytes();
        }
        let skipped = (start % 8) as usize;
        Bytes::from(words.into_flattened()).slice(skipped..skipped + (end - start) as usize)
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
