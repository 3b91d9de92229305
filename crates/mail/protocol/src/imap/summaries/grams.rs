//! The text index. It only rules messages out: those that are left are read and searched.
//!
//! A *gram* is four neighbouring bytes of folded text, with no blank among them. A text has every
//! gram of any of its substrings. Each message has a Bloom filter of its grams, which is
//! [`SUMMARY_STRIPES`] bits high and as wide as it needs to be. A summary has the filters side by
//! side, so one stripe says which of its messages may have a gram.
//!
//! ```text
//! head     each message's width in bits, as a byte. Zero if it has no filter
//! stripes  the bits of all messages, lowest first, padded to whole bytes
//! ```

use candor_mail::{MAX_STRIPES_AT_ONCE, SUMMARY_STRIPES, Summary, UidSet};

pub const GRAM_BYTES: usize = 4;
/// A filter then lets 28% of absent grams through, or fewer.
const BITS_A_GRAM: usize = 3;
const STRIPE_BITS: u32 = SUMMARY_STRIPES.ilog2();
const ACROSS_BITS: u32 = 10;
const HASH_BITS: u32 = STRIPE_BITS + ACROSS_BITS;

/// Hashed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Gram(u32);

impl Gram {
    fn all_in(folded: &[u8]) -> impl Iterator<Item = Self> {
        let words = folded.split(|&byte| byte <= b' ');
        words
            .flat_map(<[u8]>::array_windows::<GRAM_BYTES>)
            .map(|&bytes| {
                let mixed =
                    u64::from(u32::from_le_bytes(bytes)).wrapping_mul(0x9E37_79B9_7F4A_7C15);
                Self((mixed >> (u64::BITS - HASH_BITS)) as u32)
            })
    }

    fn stripe(self) -> usize {
        self.0 as usize >> ACROSS_BITS
    }

    fn bit(self, width: usize) -> usize {
        (self.0 as usize % (1 << ACROSS_BITS) * width) >> ACROSS_BITS
    }
}

/// Gathers one message's grams.
pub struct Grams {
    seen: Vec<u8>,
    distinct: Vec<Gram>,
}

impl Default for Grams {
    fn default() -> Self {
        Self {
            seen: vec![0; (1 << HASH_BITS) / 8],
            distinct: Vec::new(),
        }
    }
}

impl Grams {
    pub fn add(&mut self, folded: &str) {
        for gram in Gram::all_in(folded.as_bytes()) {
            if !has_bit(&self.seen, gram.0 as usize) {
                set_bit(&mut self.seen, gram.0 as usize);
                self.distinct.push(gram);
            }
        }
    }

    /// The filter, as [`SUMMARY_STRIPES`] bits for each bit of its width.
    pub fn into_cell(self) -> Vec<u8> {
        let width = (BITS_A_GRAM * self.distinct.len())
            .div_ceil(SUMMARY_STRIPES)
            .clamp(1, u8::MAX.into());
        let mut cell = vec![0; width * SUMMARY_STRIPES / 8];
        for gram in self.distinct {
            set_bit(&mut cell, gram.bit(width) * SUMMARY_STRIPES + gram.stripe());
        }
        cell
    }
}

pub fn pack(uids: UidSet, cells: &[Option<Vec<u8>>]) -> Summary {
    let filters = cells.iter().map(|it| {
        it.as_deref()
            .unwrap_or_default()
            .as_chunks::<{ SUMMARY_STRIPES / 8 }>()
            .0
    });
    let mut bytes = Vec::from_iter(filters.clone().map(|it| it.len() as u8));
    let stripe_bytes = stripe_bytes(&bytes);
    bytes.resize(cells.len() + SUMMARY_STRIPES * stripe_bytes, 0);
    let stripes = &mut bytes[cells.len()..];
    for (across, upright) in filters.flatten().enumerate() {
        for (index, &word) in upright.as_chunks().0.iter().enumerate() {
            let mut word = u64::from_le_bytes(word);
            while word != 0 {
                let stripe = 64 * index + word.trailing_zeros() as usize;
                set_bit(stripes, 8 * stripe * stripe_bytes + across);
                word &= word - 1;
            }
        }
    }
    Summary {
        uids,
        head_bytes: cells.len() as u32,
        bytes: bytes.into(),
    }
}

/// Some of the grams of a search string.
pub struct Probe(Vec<Gram>);

impl Probe {
    /// `None` if it has no gram.
    pub fn of(folded: &[u8]) -> Option<Self> {
        let mut grams = Vec::from_iter(Gram::all_in(folded));
        grams.sort_unstable();
        grams.dedup();
        grams.truncate(MAX_STRIPES_AT_ONCE);
        (!grams.is_empty()).then_some(Self(grams))
    }

    pub fn stripes(&self) -> Vec<u16> {
        self.0.iter().map(|it| it.stripe() as u16).collect()
    }

    /// The messages that may have the string, from a summary's head and [`Self::stripes`].
    /// `None` if those make no sense.
    pub fn candidates(&self, summary: &Summary) -> Option<UidSet> {
        let (widths, stripes) = summary
            .bytes
            .split_at_checked(summary.uids.len() as usize)?;
        let stripe_bytes = stripe_bytes(widths);
        if stripes.len() != self.0.len() * stripe_bytes {
            return None;
        }
        let (mut found, mut start) = (UidSet::new(), 0);
        for (uid, width) in summary
            .uids
            .iter()
            .zip(widths.iter().map(|&it| usize::from(it)))
        {
            let has = |(index, gram): (usize, &Gram)| {
                has_bit(stripes, 8 * index * stripe_bytes + start + gram.bit(width))
            };
            if width == 0 || self.0.iter().enumerate().all(has) {
                found.insert(uid);
            }
            start += width;
        }
        Some(found)
    }
}

fn stripe_bytes(widths: &[u8]) -> usize {
    widths
        .iter()
        .map(|&it| usize::from(it))
        .sum::<usize>()
        .div_ceil(8)
}

fn has_bit(bytes: &[u8], bit: usize) -> bool {
    bytes[bit / 8] & 1 << (bit % 8) != 0
}

fn set_bit(bytes: &mut [u8], bit: usize) {
    bytes[bit / 8] |= 1 << (bit % 8);
}
