//! A step that misses a page starts again. So at its first miss it asks for the pages of the messages
//! that follow too, and they are loaded together.

use candor_store::{Interrupt, ReadPages};
use candor_tree::{Finder, Tree};

use crate::job::meter::Meter;
use crate::job::misses::Misses;
use crate::job::{Result, Stop, Stride};
use crate::message::copies;
use crate::schema::keys::{self, Part};
use crate::schema::{Entry, FlagChunk, records};
use crate::{FolderId, Uid};

/// A little more than a step writes.
const MAX_GATHERED_PAGES: usize = 56;

/// What a change reads of each message, beside its run.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Needs {
    Nothing,
    Entry,
    EntryAndRecord,
}

/// Call it with a step's outcome. `next_from` gives the change's first UID that is not below the one given.
pub(crate) fn after_miss<T>(
    outcome: &Result<T>,
    pages: &mut dyn ReadPages,
    (tree, folder): (Tree, FolderId),
    needs: Needs,
    mut next_from: impl FnMut(u32) -> Option<u32>,
) {
    if !matches!(outcome, Err(Stop::Interrupted(Interrupt::Wait))) {
        return;
    }
    // The step has left its pages half changed, so no error means anything here.
    let (mut misses, mut from) = (Misses::new(pages), 0);
    // The job holds the pages that are found too, and needs room for the step's own.
    let mut pages = Meter::new(&mut misses);
    let [mut chunks, mut entries, mut stored] = [tree; 3].map(Finder::new);
    let mut last_chunk = None;
    for _ in 0..Stride::USUAL.records() / 2 {
        let has_room = pages.inner().count() < MAX_GATHERED_PAGES && !pages.is_spent();
        let Some(uid) = next_from(from).filter(|_| has_room) else {
            break;
        };
        let chunk = FlagChunk::number_of(Uid(uid));
        if last_chunk.replace(chunk) != Some(chunk) {
            _ = chunks.get(&mut pages, &keys::flag_chunk(folder, chunk), |_| ());
        }
        if needs == Needs::Nothing {
            from = FlagChunk::uids_of(chunk).end().saturating_add(1);
            continue;
        }
        from = uid.saturating_add(1);
        let entry = records::get_near(&mut pages, &mut entries, &keys::entry(folder, Uid(uid)));
        if let (Ok(Some(Entry { stored: id, .. })), Needs::EntryAndRecord) = (entry, needs)
            && matches!(copies::of(&mut pages, tree, id), Ok(0))
        {
            _ = stored.get(&mut pages, &keys::stored(id, Part::Record), |_| ());
        }
    }
    misses.prefetch_missed();
}
