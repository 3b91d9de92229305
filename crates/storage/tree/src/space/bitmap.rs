//! The bitmap of one group.
//!
//! The payload is an array of little-endian 64-bit words. Bit `n % 64` of word `n / 64` is set when
//! page `n` of the group is free. Pages above the high-water mark have clear bits, so that growing
//! the file changes no bitmap.

use std::ops::Range;

use candor_store::{PAYLOAD_BYTES, Payload};
use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

const WORDS: usize = PAYLOAD_BYTES / size_of::<U64>();
pub(super) const BITS: u32 = WORDS as u32 * 64;

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable)]
#[repr(C)]
pub(super) struct Bitmap([U64; WORDS]);

impl Bitmap {
    pub fn of(payload: &Payload) -> &Self {
        Self::ref_from_prefix(payload).expect("sized to fit").0
    }

    pub fn of_mut(payload: &mut Payload) -> &mut Self {
        Self::mut_from_prefix(payload).expect("sized to fit").0
    }

    /// Where the first run of at least `length` free pages starts.
    pub fn find_run(&self, length: u32) -> Option<u32> {
        // The free pages just before the current word.
        let mut carried = 0;
        for (word, base) in self.0.iter().zip((0..).step_by(64)) {
            let word = word.get();
            if word == 0 {
                carried = 0;
                continue;
            }
            if carried + word.trailing_ones() >= length {
                return Some(base - carried);
            }
            let starts = run_starts(word, length);
            if starts != 0 {
                return Some(base + starts.trailing_zeros());
            }
            carried = match word {
                u64::MAX => carried + 64,
                _ => word.leading_ones(),
            };
        }
        None
    }

    /// How many pages in a row are free from `bit` on.
    pub fn free_from(&self, bit: u32) -> u32 {
        let mut end = bit;
        while end < BITS {
            let skipped = end % 64;
            let ones = (self.0[end as usize / 64].get() >> skipped).trailing_ones();
            end += ones;
            if ones < 64 - skipped {
                break;
            }
        }
        end - bit
    }

    /// How many pages in a row are free just before `bit`.
    pub fn free_before(&self, bit: u32) -> u32 {
        let mut start = bit;
        while start > 0 {
            let last = start - 1;
            let skipped = 63 - last % 64;
            let ones = (self.0[last as usize / 64].get() << skipped).leading_ones();
            start -= ones;
            if ones < 64 - skipped {
                break;
            }
        }
        bit - start
    }

    pub fn free_count(&self) -> u32 {
        self.0.iter().map(|word| word.get().count_ones()).sum()
    }

    pub fn is_free(&self, bit: u32) -> bool {
        self.0[bit as usize / 64].get() >> (bit % 64) & 1 == 1
    }

    /// The pages that are free here, and were not in `before`.
    pub fn freed_since(&self, before: &Self) -> impl Iterator<Item = u32> {
        let words = self.0.iter().zip(&before.0);
        (words.map(|(now, then)| now.get() & !then.get()))
            .zip((0..).step_by(64))
            .filter(|&(word, _)| word != 0)
            .flat_map(|(word, base)| {
                let bits = (0..64).filter(move |bit| word >> bit & 1 == 1);
                bits.map(move |bit| base + bit)
            })
    }

    /// Makes free pages allocated, and allocated pages free.
    pub fn flip(&mut self, bits: Range<u32>) {
        for bit in bits {
            self.0[bit as usize / 64] ^= 1 << (bit % 64);
        }
    }
}

/// The bits of `word` at which `length` set bits in a row begin.
fn run_starts(mut word: u64, length: u32) -> u64 {
    let mut covered = 1;
    while covered < length && word != 0 {
        let shift = covered.min(length - covered).min(32);
        word &= word >> shift;
        covered += shift;
    }
    word
}
