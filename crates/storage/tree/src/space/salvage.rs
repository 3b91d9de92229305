//! Going on without a summary or a bitmap that no copy has.
//!
//! `page_count` is one more than the last page that was ever written. A page is written by the
//! transaction that allocates it, so that is the high-water mark.

use candor_store::{PageId, WritePages};

use super::summary::{Group, Summary};
use super::{GROUP_PAGES, SUMMARY_PAGE, read_bitmap};
use crate::error::{Result, unless_damaged};

/// Works the summary out from the bitmaps. Nothing is lost.
pub fn rebuild_summary(pages: &mut (impl WritePages + ?Sized), page_count: u32) -> Result<()> {
    let groups = (0..page_count.saturating_sub(1).div_ceil(GROUP_PAGES)).map(Group);
    let mut counts = Vec::new();
    for group in groups {
        counts.push((group, read_bitmap(pages, group)?.free_count()));
    }
    pages.overwrite(SUMMARY_PAGE)?;
    Summary::edit(pages)?.set_high_water(page_count);
    for (group, free) in counts {
        set_free(pages, group, free)?;
    }
    Ok(())
}

/// Counts every page of the bitmap's group as allocated. Those that were free are never used again.
pub fn forget_bitmap(
    pages: &mut (impl WritePages + ?Sized),
    bitmap: PageId,
    page_count: u32,
) -> Result<()> {
    pages.overwrite(bitmap)?;
    if unless_damaged(Summary::read(pages))?.is_some() {
        return set_free(pages, Group::of(bitmap.0).0, 0);
    }
    // If that takes another lost bitmap, the summary stays lost until that one is forgotten too.
    // Should it be repaired first, it counts too many free pages, which costs only a search.
    unless_damaged(rebuild_summary(pages, page_count)).map(drop)
}

fn set_free(pages: &mut (impl WritePages + ?Sized), group: Group, free: u32) -> Result<()> {
    let counts = Summary::edit(pages)?.group_mut(group);
    counts.free.set(free);
    counts.longest_run.set(free);
    Ok(())
}
