//! Level 4. Pages whose space has gone back to the file system: docs/operating/erasing.md.
//!
//! Such a page is logged, checked and repaired like any other, and its content tells each disk to
//! store it sparsely. It counts as allocated, so a free page always has its blocks. The graveyard
//! lists them in runs: the key has the first page, and the value their number.

use candor_store::{Identity, PageId, ReadPages, WritePages, mark_sparse};
use candor_tree::space::{self, Extent, Usage, erase};
use candor_tree::{Key, KeyRange, Progress, join};

use crate::account::graveyard::TREE;
use crate::job::stop::unless_damaged;
use crate::job::{Result, Stop};
use crate::schema::{keys, records};

pub(crate) const RUN: u8 = 33;
/// 8 MiB: about what new mail takes between two rounds of tidying.
const SPARE_PAGES: u32 = 512;
const TAKEN_BACK_STEP_PAGES: u32 = 64;
/// A hole has no reserve. With less room than this, the file grows at its end, which has one.
const TAKING_BACK_ROOM_BYTES: u64 = 256 << 20;

/// With fewer, the allocator would soon make the file longer.
fn fewest_free_pages(usage: Usage) -> u32 {
    usage.high_water / space::FRAGMENT_SHARE + SPARE_PAGES
}

fn most_free_pages(usage: Usage) -> u32 {
    fewest_free_pages(usage) + usage.high_water / 64 + SPARE_PAGES
}

/// Returns those of the pages that are free, as far as the database can spare them.
pub(crate) fn give_back(
    pages: &mut dyn WritePages,
    identity: Identity,
    ascending: &[PageId],
) -> Result<()> {
    // The caller is erasing these pages, which must not wait for a repair.
    let runs = unless_damaged(spare_runs(pages, ascending))?.unwrap_or_default();
    for page in runs.iter().flat_map(|it| it.pages()) {
        erase::allocate_at(pages, page)?;
        mark_sparse(pages.overwrite(page)?, identity, page);
    }
    for run in runs {
        records::insert(pages, TREE, &key(run.start), &u64::from(run.length))?;
    }
    Ok(())
}

fn spare_runs(pages: &mut dyn ReadPages, ascending: &[PageId]) -> Result<Vec<Extent>> {
    let (usage, mut runs) = (space::usage(pages)?, Vec::new());
    let mut spare = erase::only_free(pages, ascending)?;
    spare.truncate(usage.free.saturating_sub(most_free_pages(usage)) as usize);
    for run in spare.chunk_by(|a, b| a.0 + 1 == b.0) {
        let (start, length) = (run[0], run.len() as u32);
        // Damage must show before anything is changed.
        TREE.get(pages, &key(start))?;
        runs.push(Extent { start, length });
    }
    Ok(runs)
}

/// Makes some of them free pages again, if those are running out.
pub(crate) fn take_back(pages: &mut dyn WritePages) -> Result<Progress> {
    let mut taken = 0;
    while taken < TAKEN_BACK_STEP_PAGES {
        let Some(run) = unless_damaged(wanted_run(pages))?.flatten() else {
            return Ok(Progress::Done);
        };
        records::delete_listed(pages, TREE, &key(run.start))?;
        space::free(pages, run)?;
        for page in run.pages() {
            pages.overwrite(page)?;
        }
        taken += run.length.max(1);
    }
    Ok(Progress::More)
}

fn wanted_run(pages: &mut dyn WritePages) -> Result<Option<Extent>> {
    let Some(key) = records::first_key(pages, TREE, KeyRange::prefix(&[RUN]))? else {
        return Ok(None);
    };
    let usage = space::usage(pages)?;
    let has_room = pages.growth_limit() >= Some(TAKING_BACK_ROOM_BYTES);
    let is_wanted = has_room && usage.free < fewest_free_pages(usage);
    is_wanted.then(|| run_at(pages, &key)).transpose()
}

pub(crate) fn contains(pages: &mut dyn ReadPages, page: PageId) -> Result<bool> {
    let mut before = TREE.backward(KeyRange::new(&[RUN][..]..=&key(page)[..]));
    let Some(key) = before.next(pages)?.map(|(key, _)| key.to_vec()) else {
        return Ok(false);
    };
    let run = run_at(pages, &key)?;
    Ok(page.0.wrapping_sub(run.start.0) < run.length)
}

pub(crate) fn run_at(pages: &mut dyn ReadPages, key: &[u8]) -> Result<Extent> {
    let length = u16::try_from(records::require::<u64>(pages, TREE, key)?);
    Ok(Extent {
        start: PageId(u32::from_be_bytes(keys::parse_id(key)?)),
        length: (length.map_err(|_| Stop::broken("a run of returned pages is too long"))?).into(),
    })
}

fn key(start: PageId) -> Key {
    join(&[&[RUN], &start.0.to_be_bytes()])
}
