//! Sets of the levels of one name. Level 0 stands for its topmost ancestor, and the last level for
//! the name itself.

use candor_mail::MAX_NAMESPACE_PREFIX_BYTES;

const MAX_LEVELS: usize = candor_mail::MAX_LEVELS + MAX_NAMESPACE_PREFIX_BYTES / 2;
const _: () = assert!(MAX_LEVELS <= u128::BITS as usize);

#[derive(Clone, Copy, Default)]
pub struct Levels(u128);

impl Levels {
    pub const NONE: Self = Self(0);

    pub fn has(self, level: usize) -> bool {
        self.0 & bit(level) != 0
    }

    pub fn with(self, level: usize) -> Self {
        Self(self.0 | bit(level))
    }

    pub fn with_all_above(self, level: usize) -> Self {
        Self(self.0 | bit(level).wrapping_sub(1))
    }

    pub fn only_above(self, level: usize) -> Self {
        Self(self.0 & bit(level).wrapping_sub(1))
    }
}

fn bit(level: usize) -> u128 {
    if level < MAX_LEVELS { 1 << level } else { 0 }
}
