//! Changes to bytes that are too long, or too well guarded, to be the fuzzer's input themselves.

use serde::{Deserialize, Serialize};

use crate::script::encode;

#[derive(Clone, Serialize, Deserialize)]
pub struct Edit {
    /// A negative offset counts from the end.
    pub at: i16,
    pub change: Change,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Change {
    /// Replaces one of postcard's integers, and moves what follows.
    Varint(Number),
    /// Replaces a little-endian integer of 2 to the power `width` bytes.
    Word {
        width: u8,
        number: Number,
    },
    Overwrite(Vec<u8>),
    Insert(Vec<u8>),
    Remove(u8),
    Fill {
        byte: u8,
        length: u16,
    },
    Copy {
        from: i16,
        length: u8,
    },
}

/// The numbers that break things: a little off, or next to a power of two.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Number {
    Add(i16),
    Near { power: u8, offset: i8 },
}

impl Number {
    pub fn replacing(self, old: u64) -> u64 {
        match self {
            Self::Add(step) => old.wrapping_add_signed(step.into()),
            Self::Near { power, offset } => {
                (1u64.unbounded_shl(power.into())).wrapping_add_signed(offset.into())
            }
        }
    }
}

impl Edit {
    /// One edit of each kind, for seeds.
    pub fn examples(at: i16) -> impl Iterator<Item = Self> {
        let number = Number::Near {
            power: 64,
            offset: -1,
        };
        let changes = [
            Change::Varint(Number::Add(8)),
            Change::Varint(number),
            Change::Word {
                width: 0,
                number: Number::Add(1),
            },
            Change::Word { width: 3, number },
            Change::Overwrite(vec![1, 2]),
            Change::Insert(vec![0]),
            Change::Remove(1),
            Change::Fill {
                byte: 0,
                length: 40,
            },
            Change::Copy { from: 0, length: 8 },
        ];
        changes.into_iter().map(move |change| Self { at, change })
    }

    /// At each offset, the largest varints, one that is still a page number, and zero.
    pub fn extremes(offsets: impl Iterator<Item = i16>) -> impl Iterator<Item = Self> {
        offsets.flat_map(|at| {
            [64, 32, 26, 0].map(|power| Self {
                at,
                change: Change::Varint(Number::Near { power, offset: -1 }),
            })
        })
    }

    pub fn apply(&self, bytes: &mut Vec<u8>) {
        if bytes.is_empty() {
            return;
        }
        let end = bytes.len();
        let place = |offset: i16| isize::from(offset).rem_euclid(end as isize) as usize;
        let at = place(self.at);
        let same_length = |new: Vec<u8>| (new.len(), new);
        let (removed, new) = match &self.change {
            Change::Varint(number) => {
                let (old, rest) = postcard::take_from_bytes(&bytes[at..]).unwrap_or((0, &[]));
                (end - at - rest.len(), encode(&number.replacing(old)))
            }
            Change::Word { width, number } => {
                let (mut word, length) = ([0; 8], (end - at).min(1 << (width % 4)));
                word[..length].copy_from_slice(&bytes[at..at + length]);
                let new = number.replacing(u64::from_le_bytes(word));
                same_length(new.to_le_bytes()[..length].to_vec())
            }
            Change::Overwrite(new) => same_length(new.clone()),
            Change::Insert(new) => (0, new.clone()),
            &Change::Remove(length) => (length.into(), Vec::new()),
            &Change::Fill { byte, length } => {
                same_length(vec![byte; (end - at).min(length.into())])
            }
            &Change::Copy { from, length } => {
                let source = &bytes[place(from)..];
                same_length(source[..source.len().min(length.into())].to_vec())
            }
        };
        bytes.splice(at..end.min(at + removed), new);
    }

    pub fn apply_within(&self, bytes: &mut [u8]) {
        let mut edited = bytes.to_vec();
        self.apply(&mut edited);
        edited.resize(bytes.len(), 0);
        bytes.copy_from_slice(&edited);
    }
}
