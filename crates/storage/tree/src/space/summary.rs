//! Where things are in the file, and the summary on page 0.
//!
//! ```text
//! page 0                    the summary
//! page 1 + g * GROUP_PAGES  the bitmap of group g, which is also the first page of that group
//! page 2                    the root of the drafts tree
//! pages 3 to 6              the roots of the fixed trees
//! ```
//!
//! The summary, in little-endian 32-bit numbers:
//!
//! ```text
//! high water                no page from here on was ever allocated; 0 in a new database
//! for each group:
//!     free                  how many bits are set in its bitmap
//!     longest run           no run of free pages in the group is longer; it may well be shorter
//! ```

use candor_store::{PAYLOAD_BYTES, PageId, Payload, ReadPages, WritePages};
use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::bitmap;
use crate::error::{Result, malformed};

pub const SUMMARY_PAGE: PageId = PageId(0);
pub(crate) const DRAFTS_ROOT: PageId = PageId(2);
pub(crate) const FIXED_ROOTS: [PageId; 4] = [PageId(3), PageId(4), PageId(5), PageId(6)];
pub(super) const FIRST_ALLOCATABLE: u32 = FIXED_ROOTS[FIXED_ROOTS.len() - 1].0 + 1;

/// How many pages share one bitmap.
pub const GROUP_PAGES: u32 = bitmap::BITS;
const MAX_GROUPS: usize = (PAYLOAD_BYTES - size_of::<U32>()) / size_of::<GroupSummary>();
/// The most pages that a database can have.
pub const MAX_PAGES: u32 = 1 + MAX_GROUPS as u32 * GROUP_PAGES;

#[derive(Clone, Copy)]
pub(super) struct Group(pub u32);

impl Group {
    /// The group of any page but the summary, and the page's bit in that group's bitmap.
    pub fn of(page: u32) -> (Self, u32) {
        (Self((page - 1) / GROUP_PAGES), (page - 1) % GROUP_PAGES)
    }

    pub fn page(self, bit: u32) -> PageId {
        PageId(1 + self.0 * GROUP_PAGES + bit)
    }

    pub fn bitmap_page(self) -> PageId {
        self.page(0)
    }
}

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable)]
#[repr(C)]
pub(super) struct GroupSummary {
    pub free: U32,
    pub longest_run: U32,
}

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable)]
#[repr(C)]
pub(super) struct Summary {
    high_water: U32,
    groups: [GroupSummary; MAX_GROUPS],
}

impl Summary {
    pub fn read(pages: &mut (impl ReadPages + ?Sized)) -> Result<&Self> {
        let payload: &Payload = pages.read(SUMMARY_PAGE)?;
        let summary = Self::ref_from_prefix(payload).expect("sized to fit").0;
        if summary.high_water() > MAX_PAGES {
            return Err(malformed(SUMMARY_PAGE, "the high-water mark is too high"));
        }
        Ok(summary)
    }

    pub fn edit(pages: &mut (impl WritePages + ?Sized)) -> Result<&mut Self> {
        let payload = pages.edit(SUMMARY_PAGE)?;
        Ok(Self::mut_from_prefix(payload).expect("sized to fit").0)
    }

    pub fn high_water(&self) -> u32 {
        self.high_water.get().max(FIRST_ALLOCATABLE)
    }

    pub fn set_high_water(&mut self, page: u32) {
        self.high_water.set(page);
    }

    /// The groups that start below the high-water mark.
    pub fn groups(&self) -> &[GroupSummary] {
        &self.groups[..(self.high_water() - 1).div_ceil(GROUP_PAGES) as usize]
    }

    pub fn group_mut(&mut self, group: Group) -> &mut GroupSummary {
        &mut self.groups[group.0 as usize]
    }
}
