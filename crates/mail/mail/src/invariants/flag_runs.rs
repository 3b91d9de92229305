//! A folder's runs of flags, against its messages.

use std::collections::BTreeMap;

use candor_store::ReadPages;
use candor_tree::Tree;

use super::all_keys;
use crate::Uid;
use crate::folder::flag_runs::{self, Chunks};
use crate::folder::marks;
use crate::job::{Result, Stop};
use crate::schema::{Entry, FlagChunk, FolderState, RunFlags, keys};

pub(super) fn check(
    pages: &mut dyn ReadPages,
    tree: Tree,
    folder: &FolderState,
    entries: &[(Uid, Entry)],
) -> Result<()> {
    let (mut in_runs, mut highest) = (Vec::new(), BTreeMap::new());
    for key in all_keys(pages, tree, keys::flag_chunks(folder.id))? {
        let number = keys::parse_chunk(&key)?;
        let chunk = flag_runs::load(pages, tree, folder.id, number)?;
        highest.insert(number, chunk.highest_modseq());
        for uid in FlagChunk::uids_of(number).map(Uid) {
            let state = chunk.get(uid);
            in_runs.extend(state.map(|(modseq, flags)| (uid, modseq, chunk.flags(flags).clone())));
        }
    }
    let expected = (entries.iter().filter(|it| folder.keeps_run_for(it.0)))
        .map(|(uid, entry)| (*uid, entry.modseq, RunFlags::of(&entry.flags)));
    ensure!(
        expected.eq(in_runs),
        "the runs have just the messages that are converted",
        folder
    );

    let (mut chunks, mut in_groups) = (Chunks::new(tree, folder.id, marks::ALL), BTreeMap::new());
    while let Some((number, modseq)) = chunks.next(pages)? {
        in_groups.insert(number, Some(modseq));
    }
    ensure!(
        in_groups == highest,
        "the groups have each chunk's highest MODSEQ",
        (in_groups, highest)
    );
    Ok(())
}
