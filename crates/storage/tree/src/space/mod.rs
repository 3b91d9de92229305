//! Free space: which pages are allocated, and which to hand out next.
//!
//! Only the summary and the bitmaps are ever touched here. An allocated page holds whatever its
//! last owner left, so the new owner starts with `overwrite`.

mod bitmap;
pub mod erase;
mod salvage;
mod summary;

use candor_store::{PageId, ReadPages, WritePages};

use crate::error::{Result, TreeError, malformed, unless_damaged};
use bitmap::Bitmap;
pub use salvage::{forget_bitmap, rebuild_summary};
pub(crate) use summary::{DRAFTS_ROOT, FIXED_ROOTS};
use summary::{FIRST_ALLOCATABLE, Group, Summary};
pub use summary::{GROUP_PAGES, MAX_PAGES, SUMMARY_PAGE};

/// Once one page in this many is free, a broken-up body is better than a longer file.
pub const FRAGMENT_SHARE: u32 = 16;

/// So it is when the disk has less room than this.
const AMPLE_GROWTH_BYTES: u64 = 256 << 20;

/// How many bitmaps one search may read in vain. Each miss corrects the summary, so that the next
/// search gets further.
const MAX_MISSES: usize = 4;

/// More than the pages of one piece of a message.
const LONGEST_LIKELY_RUN: u32 = 128;

/// Adjacent pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub start: PageId,
    pub length: u32,
}

impl Extent {
    pub fn single(start: PageId) -> Self {
        Self { start, length: 1 }
    }

    pub fn pages(self) -> impl Iterator<Item = PageId> {
        (self.start.0..self.start.0.saturating_add(self.length)).map(PageId)
    }
}

/// In pages. What is neither allocated nor free is the summary, the bitmaps and the fixed roots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Usage {
    /// No page from this one on has been used.
    pub high_water: u32,
    pub allocated: u32,
    pub free: u32,
}

pub fn usage(pages: &mut (impl ReadPages + ?Sized)) -> Result<Usage> {
    let summary = Summary::read(pages)?;
    let high_water = summary.high_water();
    let groups = summary.groups();
    let later_bitmaps = groups.len() as u32 - 1;
    let allocatable = high_water - FIRST_ALLOCATABLE - later_bitmaps;
    let free: u64 = groups.iter().map(|group| u64::from(group.free)).sum();
    if free > u64::from(allocatable) {
        return Err(malformed(SUMMARY_PAGE, "more pages are free than exist"));
    }
    Ok(Usage {
        high_water,
        allocated: allocatable - free as u32,
        free: free as u32,
    })
}

/// Whether the page has a fixed purpose, and so is never allocated or freed.
pub fn is_reserved(page: PageId) -> bool {
    page.0 < FIRST_ALLOCATABLE || is_bitmap(page)
}

pub fn is_bitmap(page: PageId) -> bool {
    page != SUMMARY_PAGE && Group::of(page.0).0.bitmap_page() == page
}

pub fn is_allocated(pages: &mut (impl ReadPages + ?Sized), page: PageId) -> Result<bool> {
    if is_reserved(page) || page.0 >= Summary::read(pages)?.high_water() {
        return Ok(false);
    }
    let (group, bit) = Group::of(page.0);
    Ok(!read_bitmap(pages, group)?.is_free(bit))
}

pub fn allocate(pages: &mut (impl WritePages + ?Sized)) -> Result<PageId> {
    Ok(allocate_run(pages, 1)?.start)
}

/// Allocates from one to `want` adjacent pages, at the lowest address that has room. The run is
/// short when much of the file is free but only in fragments, or at the end of a group.
pub fn allocate_run(pages: &mut (impl WritePages + ?Sized), want: u32) -> Result<Extent> {
    let want = want.clamp(1, GROUP_PAGES - 1);
    let usage = usage(pages)?;
    let can_grow = usage.high_water < MAX_PAGES;
    let is_cramped = pages
        .growth_limit()
        .is_none_or(|bytes| bytes < AMPLE_GROWTH_BYTES);
    let use_fragments = !can_grow || is_cramped || usage.free >= usage.high_water / FRAGMENT_SHARE;
    let mut at_least = want;
    while at_least > 0 && usage.free > 0 {
        if let Some(extent) = reuse(pages, at_least, want)? {
            return Ok(extent);
        }
        at_least = if use_fragments { at_least / 2 } else { 0 };
    }
    if !can_grow {
        return Err(TreeError::Full);
    }
    let (group, bit) = Group::of(usage.high_water);
    let bit = bit.max(1); // A new group starts with its bitmap.
    let start = group.page(bit);
    let length = want.min(GROUP_PAGES - bit);
    Summary::edit(pages)?.set_high_water(start.0 + length);
    Ok(Extent { start, length })
}

/// Where the next allocation begins, whatever its length, unless the file grows: at a free run that is
/// longer than all before it. It goes as far as the pages can be read.
pub fn next_free_pages(pages: &mut dyn ReadPages) -> Vec<PageId> {
    let groups = Summary::read(pages).map_or(Vec::new(), |summary| {
        let longest = |it: &summary::GroupSummary| it.free.get().min(it.longest_run.get());
        summary.groups().iter().map(longest).collect()
    });
    let (mut starts, mut longest) = (Vec::new(), 0);
    for (group, bound) in (0..).map(Group).zip(groups) {
        while longest < bound.min(LONGEST_LIKELY_RUN)
            && let Ok(bitmap) = read_bitmap(pages, group)
            && let Some(bit) = bitmap.find_run(longest + 1)
        {
            starts.push(group.page(bit));
            longest = bitmap.free_from(bit);
        }
    }
    starts
}

/// Takes up to `want` pages from the first free run that has `at_least` pages.
fn reuse(
    pages: &mut (impl WritePages + ?Sized),
    at_least: u32,
    want: u32,
) -> Result<Option<Extent>> {
    let mut next_group = 0;
    let mut misses = 0;
    while misses < MAX_MISSES {
        let summary = Summary::read(pages)?;
        let high_water = summary.high_water();
        let Some(skipped) = summary.groups()[next_group..]
            .iter()
            .position(|group| group.free.get().min(group.longest_run.get()) >= at_least)
        else {
            break;
        };
        let group = Group((next_group + skipped) as u32);
        next_group += skipped + 1;

        let Some(bitmap) = unless_damaged(read_bitmap(pages, group))? else {
            continue;
        };
        let Some(bit) = bitmap.find_run(at_least) else {
            let counts = Summary::edit(pages)?.group_mut(group);
            counts.longest_run.set(at_least - 1);
            misses += 1;
            continue;
        };
        let start = group.page(bit);
        let length = bitmap.free_from(bit).min(want);
        let wrong = || malformed(group.bitmap_page(), "the bitmap contradicts the summary");
        if is_reserved(start) || start.0 + length > high_water {
            return Err(wrong());
        }
        Bitmap::of_mut(pages.edit(group.bitmap_page())?).flip(bit..bit + length);
        let free = &mut Summary::edit(pages)?.group_mut(group).free;
        free.set(free.get().checked_sub(length).ok_or_else(wrong)?);
        return Ok(Some(Extent { start, length }));
    }
    Ok(None)
}

/// Gives pages back, without reading or writing them. Every one of them must be allocated.
pub fn free(pages: &mut (impl WritePages + ?Sized), extent: Extent) -> Result<()> {
    let Extent { start, length } = extent;
    let not_allocated = |page| Err(TreeError::NotAllocated { page });
    let high_water = Summary::read(pages)?.high_water();
    if is_reserved(start) || start.0 >= high_water {
        return not_allocated(start);
    }
    let (group, first) = Group::of(start.0);
    let room = (high_water - start.0).min(GROUP_PAGES - first);
    if length > room {
        return not_allocated(PageId(start.0 + room));
    }
    let bits = first..first + length;
    let bitmap = read_bitmap(pages, group)?;
    if let Some(bit) = bits.clone().find(|&bit| bitmap.is_free(bit)) {
        return not_allocated(group.page(bit));
    }
    let run = bitmap.free_before(bits.start) + length + bitmap.free_from(bits.end);

    Bitmap::of_mut(pages.edit(group.bitmap_page())?).flip(bits);
    let counts = Summary::edit(pages)?.group_mut(group);
    counts.free.set(counts.free.get().saturating_add(length));
    counts.longest_run.set(counts.longest_run.get().max(run));
    Ok(())
}

fn read_bitmap(pages: &mut (impl ReadPages + ?Sized), group: Group) -> Result<&Bitmap> {
    Ok(Bitmap::of(pages.read(group.bitmap_page())?))
}
