//! Writing a body once. A first transaction allocates its pages and declares them, which puts none
//! of their bytes in the log. When two copies have synced them, the change itself takes them over.
//!
//! ```text
//! key in the receipts' tree    value
//! 4, epoch u32, job u64        for each chunk, its runs of pages
//! ```
//!
//! Until then the pages belong to no mailbox. So if a crash leaves them on no disk, nobody is
//! quarantined: the next active frees them, and a lost page that is free is written afresh.

use std::ops::Range;

use candor_store::{Epoch, Interrupt, JobId, PAYLOAD_BYTES, PageId, Payload};
use candor_store::{ReadPages, WritePages};
use candor_tree::space::{self, Extent};
use candor_tree::value::{CHUNK_BYTES, INLINE_BYTES};
use candor_tree::{KeyRange, Progress};

use super::receipts::TREE;
use super::{Result, records};
use crate::Change;

/// A shorter body is not worth a second round and a sync.
const STAGE_FROM_BYTES: usize = 64 << 10;
const STAGED: u8 = 4;

type Runs = Vec<Range<u32>>;

#[derive(Clone, Copy)]
pub(crate) struct StagingId(pub Epoch, pub JobId);

impl StagingId {
    fn key(self) -> Vec<u8> {
        let Self(Epoch(epoch), JobId(job)) = self;
        [&[STAGED][..], &epoch.to_be_bytes(), &job.to_be_bytes()].concat()
    }
}

/// The slices that the change will store as chunks with pages of their own.
fn chunks(change: &Change) -> Vec<&[u8]> {
    let body = match change {
        Change::Upload { piece, .. } => piece,
        Change::Append { message, .. } => &message.last_piece,
        _ => return Vec::new(),
    };
    let chunks = body.chunks(CHUNK_BYTES);
    chunks.filter(|chunk| chunk.len() > INLINE_BYTES).collect()
}

pub(crate) fn is_worthwhile(change: &Change) -> bool {
    chunks(change).iter().map(|it| it.len()).sum::<usize>() >= STAGE_FROM_BYTES
}

pub(crate) fn stage(pages: &mut dyn WritePages, id: StagingId, change: &Change) -> Result<()> {
    let mut staged = Vec::new();
    for chunk in chunks(change) {
        let (mut pieces, mut runs) = (chunk.chunks(PAYLOAD_BYTES), Runs::new());
        while pieces.len() > 0 {
            let extent = space::allocate_run(pages, pieces.len() as u32)?;
            for (page, piece) in extent.pages().zip(&mut pieces) {
                pages.declare(page)?[..piece.len()].copy_from_slice(piece);
            }
            runs.push(extent.start.0..extent.start.0 + extent.length);
        }
        staged.push(runs);
    }
    records::put(pages, TREE, &id.key(), &staged)
}

/// Makes the change with the pages that were staged for it, and frees those that it does not use.
pub(crate) fn take_over<T>(
    pages: &mut dyn WritePages,
    id: StagingId,
    change: &Change,
    make: impl FnOnce(&mut dyn WritePages) -> Result<T>,
) -> Result<T> {
    let staged: Vec<Runs> = records::get(pages, TREE, &id.key())?.unwrap_or_default();
    let chunks = chunks(change).into_iter().zip(staged).collect();
    let mut staged = Staged { pages, chunks };
    let made = make(&mut staged)?;
    let unused = staged.chunks.into_iter().map(|(_, runs)| runs).collect();
    free(pages, &id.key(), unused)?;
    Ok(made)
}

/// Frees what one of the jobs before `oldest_live` has left.
pub(crate) fn sweep(pages: &mut dyn WritePages, oldest_live: StagingId) -> Result<Progress> {
    let dead = KeyRange::new(&[STAGED][..]..&oldest_live.key()[..]);
    let Some(key) = records::first_key(pages, TREE, dead)? else {
        return Ok(Progress::Done);
    };
    let staged = records::require(pages, TREE, &key)?;
    free(pages, &key, staged)?;
    Ok(Progress::More)
}

fn free(pages: &mut dyn WritePages, key: &[u8], staged: Vec<Runs>) -> Result<()> {
    for run in staged.into_iter().flatten() {
        let (start, length) = (PageId(run.start), run.len() as u32);
        space::free(pages, Extent { start, length })?;
    }
    records::delete(pages, TREE, key)
}

struct Staged<'p, 'c> {
    pages: &'p mut dyn WritePages,
    chunks: Vec<(&'c [u8], Runs)>,
}

impl ReadPages for Staged<'_, '_> {
    fn read(&mut self, page: PageId) -> std::result::Result<&Payload, Interrupt> {
        self.pages.read(page)
    }

    fn prefetch(&mut self, page: PageId) {
        self.pages.prefetch(page);
    }
}

impl WritePages for Staged<'_, '_> {
    fn edit(&mut self, page: PageId) -> std::result::Result<&mut Payload, Interrupt> {
        self.pages.edit(page)
    }

    fn overwrite(&mut self, page: PageId) -> std::result::Result<&mut Payload, Interrupt> {
        self.pages.overwrite(page)
    }

    fn take_staged(&mut self, bytes: &[u8]) -> Option<Runs> {
        let index = (self.chunks.iter()).position(|&(chunk, _)| std::ptr::eq(chunk, bytes))?;
        Some(self.chunks.swap_remove(index).1)
    }
}
