//! A folder's record of its latest expunges.
//!
//! It can be short. A session that has missed more is sent the set of UIDs that are left, which
//! costs no more than opening the folder.

use candor_store::{ReadPages, WritePages};
use candor_tree::Tree;

use crate::account::mailbox::Mailbox;
use crate::folder::marks::{self, Mark};
use crate::job::stop::{increase, reduce};
use crate::job::{Result, Stop};
use crate::schema::keys::{self, ChangeList};
use crate::schema::{FolderState, records};
use crate::{Expunged, ModSeq, Uid, UidSet};

pub(crate) const MAX_RUNS: u64 = 256;
/// With its key, if it has a record to itself.
pub(crate) const RUN_BYTES: u64 = 32;

/// The first and last of each run of adjacent UIDs.
type Runs = Vec<(u32, u32)>;

/// Notes that `uids`, which ascend, went at `modseq`. The record grows by `spare_bytes` at most.
pub(crate) fn record(
    pages: &mut dyn WritePages,
    tree: Tree,
    folder: &mut FolderState,
    (uids, modseq): (&[u32], ModSeq),
    spare_bytes: u64,
) -> Result<()> {
    if uids.is_empty() || modseq == folder.forgotten_expunge {
        return Ok(());
    }
    let most_runs = (folder.expunged_runs)
        .saturating_add(spare_bytes / RUN_BYTES)
        .min(MAX_RUNS);
    // The steps of a long change share one record.
    let key = ChangeList::Expunges.key(folder.id, modseq, Uid(0));
    let mut runs: Runs = records::get(pages, tree, &key)?.unwrap_or_default();
    for &uid in uids {
        match runs.last_mut() {
            Some((_, last)) if last.checked_add(1) == Some(uid) => *last = uid,
            _ => {
                runs.push((uid, uid));
                folder.expunged_runs = increase(folder.expunged_runs, 1)?;
            }
        }
    }
    folder.last_expunge = modseq;
    records::put(pages, tree, &key, &runs)?;

    while folder.expunged_runs > most_runs {
        let all = ChangeList::Expunges.after(folder.id, Default::default());
        let oldest = records::keys(pages, tree, all, 1)?.pop();
        let oldest = oldest.ok_or_else(|| Stop::broken("the record of expunges is missing"))?;
        let runs: Runs = records::require(pages, tree, &oldest)?;
        folder.expunged_runs = reduce(folder.expunged_runs, runs.len() as u64)?;
        folder.forgotten_expunge = ChangeList::parse(&oldest)?.0;
        records::delete(pages, tree, &oldest)?;
    }
    Ok(())
}

/// After this, a client that is behind at all is told which UIDs are left.
pub(crate) fn forget_all(
    pages: &mut dyn WritePages,
    tree: Tree,
    folder: &mut FolderState,
) -> Result<()> {
    let all = ChangeList::Expunges.after(folder.id, Default::default());
    for key in records::keys(pages, tree, all, MAX_RUNS as usize)? {
        records::delete(pages, tree, &key)?;
    }
    folder.expunged_runs = 0;
    folder.last_expunge = folder.highest_modseq;
    folder.forgotten_expunge = folder.highest_modseq;
    Ok(())
}

impl Mailbox<'_> {
    pub fn expunged_after(
        &self,
        pages: &mut dyn ReadPages,
        folder: &FolderState,
        known: ModSeq,
    ) -> Result<Expunged> {
        Ok(match self.recorded_expunges(pages, folder, known)? {
            Some(uids) => Expunged::These(uids),
            None => Expunged::AllBut(self.marked(pages, folder, Mark::Present, marks::ALL)?),
        })
    }

    /// `None` if some may have been forgotten.
    pub fn recorded_expunges(
        &self,
        pages: &mut dyn ReadPages,
        folder: &FolderState,
        known: ModSeq,
    ) -> Result<Option<UidSet>> {
        if known < folder.forgotten_expunge {
            return Ok(None);
        }
        let mut uids = UidSet::new();
        if known < folder.last_expunge {
            let tree = self.tree()?;
            let range = ChangeList::Expunges.after(folder.id, keys::end_of(known));
            for key in records::keys(pages, tree, range, MAX_RUNS as usize)? {
                for (first, last) in records::require::<Runs>(pages, tree, &key)? {
                    uids.insert_range(first..=last);
                }
            }
        }
        Ok(Some(uids))
    }
}
