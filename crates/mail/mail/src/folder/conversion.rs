//! Gives the folders of lower levels their runs of flags, and their trees a head, and lists their
//! accounts for the packing of tails. No client can tell.
//!
//! | a folder's state | readers use | changes keep up |
//! |---|---|---|
//! | no runs | entries and their index | those |
//! | `converted_chunks` | entries and their index | those, and the runs of these chunks |
//! | `has_runs` and `converted_chunks` | runs | runs, while the index is deleted |
//! | `has_runs` | runs | runs |
//!
//! One walk through the directory converts all. Its place is saved with each step. Should that page be
//! lost, a mark beside the database's level has the walk begin again.

use candor_store::{PAGE_BYTES, ReadPages, WritePages};
use candor_tree::{KeyRange, Progress, Tree};

use crate::account::graveyard::TREE;
use crate::account::{directory, disk_space, stamping};
use crate::folder::flag_runs;
use crate::folder::rows::Rows;
use crate::handover::table;
use crate::job::Result;
use crate::job::meter::{CHANGE_WORK, WriteMeter};
use crate::job::stop::unless_damaged;
use crate::request::receipts;
use crate::schema::keys::{self, ChangeList};
use crate::schema::{CHUNK_UIDS, Conversion, FlagChunk, FolderState, Intent, RunFlags, Task};
use crate::schema::{level, records};
use crate::tails::worklist;
use crate::{Address, FolderId, Uid};

/// In the graveyard, during the walk.
const KEY: &[u8] = &[30];
/// Among the receipts, until the walk has ended. If they are lost so is the level, which then rises again.
const UNFINISHED: &[u8] = &[30];
/// Its value once a walk has begun since it was set. Before that it is empty.
const BEGUN: &[u8] = &[1];
/// Keys of the index that go together. They fill less than a leaf.
const INDEX_KEYS: usize = 256;
/// Of finding an account and reading its first pages from the disk, in the units of a meter.
const ACCOUNT_WORK: usize = 256;
/// About as much as a step adds.
const STEP_BYTES: u64 = 16 * PAGE_BYTES as u64;

/// For a database whose level is raised to one that is served.
pub(crate) fn begin(pages: &mut dyn WritePages) -> Result<()> {
    let first_account =
        unless_damaged(records::first_key(pages, directory::TREE, KeyRange::all()))?;
    if first_account == Some(None) {
        return Ok(());
    }
    receipts::TREE.put(pages, UNFINISHED, &[])?;
    // Mailboxes work unconverted, so no mail waits for a damaged page here.
    match unless_damaged(under_way(pages))?.is_some() {
        true => records::put(pages, TREE, KEY, &Conversion::default()),
        false => Ok(()),
    }
}

/// For when a list of accounts in the graveyard may lack some.
pub(crate) fn mark_unfinished(pages: &mut dyn WritePages) -> Result<()> {
    if unless_damaged(level::of(pages))?.is_some() {
        receipts::TREE.put(pages, UNFINISHED, &[])?;
    }
    Ok(())
}

/// For the tree of an account that has come from another database.
pub(crate) fn note_arrival(pages: &mut dyn WritePages, tree: Tree) -> Result<()> {
    let mut folders = tree.forward(keys::every::folder());
    while let Some((key, bytes)) = folders.next(pages)? {
        if !records::decode::<FolderState>(key, bytes)?.is_converted() {
            let again = |walk| Conversion {
                has_skipped: true,
                ..walk
            };
            let walk = under_way(pages)?.map(again).unwrap_or_default();
            return records::put(pages, TREE, KEY, &walk);
        }
    }
    Ok(())
}

pub(crate) fn under_way(pages: &mut dyn ReadPages) -> Result<Option<Conversion>> {
    match records::get(pages, TREE, KEY)? {
        None => Ok((receipts::TREE.get(pages, UNFINISHED)?).map(|_| Conversion::default())),
        saved => Ok(saved),
    }
}

/// `Done` at the end of a walk. If that has skipped an account, the next step begins another.
///
/// If it fails in an account, that is left in `at`.
pub(crate) fn step(
    pages: &mut WriteMeter,
    is_skipped: &dyn Fn(&Address) -> bool,
    at: &mut Option<Address>,
) -> Result<Progress> {
    let Some(mut walk) = under_way(pages)? else {
        return Ok(Progress::Done);
    };
    // The walk would pass over accounts that have been adopted, and are not served yet.
    if unless_damaged(table::read(pages))?
        .flatten()
        .is_some_and(|it| it.inflow.is_some())
    {
        return Ok(Progress::More);
    }
    disk_space::require_for_entries(pages, STEP_BYTES)?;
    if let Some([]) = receipts::TREE.get(pages, UNFINISHED)? {
        receipts::TREE.put(pages, UNFINISHED, BEGUN)?;
        walk = Conversion::default();
    }
    if TREE.get(pages, KEY)?.is_none() {
        stamping::begin_again(pages)?;
    }
    let addresses = directory::list(pages, walk.after.as_ref())?;
    if addresses.is_empty() {
        match walk.has_skipped {
            true => records::put(pages, TREE, KEY, &Conversion::default())?,
            false => {
                records::delete(pages, TREE, KEY)?;
                receipts::TREE.delete(pages, UNFINISHED)?;
            }
        }
        return Ok(Progress::Done);
    }
    for address in addresses {
        *at = Some(address.clone());
        if is_skipped(&address) {
            walk.has_skipped = true;
        } else if let Some(root) = directory::require(pages, &address)?.root {
            let place = walk.within.take().filter(|(it, _)| *it == address);
            let from = place.map_or(FolderId(0), |(_, folder)| folder);
            if let Some(folder) = convert_account(pages, Tree::at(root), from)? {
                walk.within = Some((address, folder));
                break;
            }
            worklist::note_unknown(pages, &address, Tree::at(root))?;
            pages.charge(ACCOUNT_WORK);
        }
        walk.after = Some(address);
        if pages.is_spent() {
            break;
        }
    }
    *at = None;
    records::put(pages, TREE, KEY, &walk).map(|()| Progress::More)
}

/// Gives the folder to go on with, unless all are done.
fn convert_account(
    pages: &mut WriteMeter,
    tree: Tree,
    mut from: FolderId,
) -> Result<Option<FolderId>> {
    let task = records::get::<Intent>(pages, tree, keys::INTENT)?.map(|it| it.task);
    while let Some(key) = records::first_key(pages, tree, keys::folders_from(from))? {
        let mut folder: FolderState = records::require(pages, tree, &key)?;
        let is_removed = matches!(task, Some(Task::Remove(id)) if id == folder.id);
        if pages.is_spent() {
            return Ok(Some(folder.id));
        }
        if !folder.is_converted() && !is_removed {
            convert_folder(pages, tree, &mut folder)?;
            folder.save(pages, tree)?;
            if !folder.is_converted() {
                return Ok(Some(folder.id));
            }
        }
        pages.charge(1);
        match u32::from_be_bytes(keys::parse_id(&key)?).checked_add(1) {
            Some(next) => from = FolderId(next),
            None => break,
        }
    }
    tree.ensure_head(pages, keys::HEAD_BOUND)?;
    Ok(None)
}

fn convert_folder(pages: &mut WriteMeter, tree: Tree, folder: &mut FolderState) -> Result<()> {
    while !folder.is_converted() && !pages.is_spent() {
        if folder.has_runs {
            let index = ChangeList::Changes.after(folder.id, Default::default());
            if tree.delete_range(pages, index, INDEX_KEYS)?.progress == Progress::Done {
                folder.converted_chunks = 0;
            }
            pages.charge(INDEX_KEYS / 4);
        } else {
            convert_chunks(pages, tree, folder)?;
        }
    }
    Ok(())
}

fn convert_chunks(pages: &mut WriteMeter, tree: Tree, folder: &mut FolderState) -> Result<()> {
    let first = *FlagChunk::uids_of(folder.converted_chunks).start();
    let [start, end] = [first, u32::MAX].map(|uid| keys::entry(folder.id, Uid(uid)));
    // One scan has their leaves loaded together.
    let most = pages.work_left() + CHUNK_UIDS as usize;
    let keys = records::keys(pages, tree, KeyRange::new(&start[..]..=&end[..]), most)?;
    let uids = (keys.iter().map(|key| keys::parse_uid(key))).collect::<Result<Vec<_>>>()?;
    // The meter is spent before a chunk that the scan has cut short.
    for uids in uids.chunk_by(|&a, &b| FlagChunk::number_of(a) == FlagChunk::number_of(b)) {
        let (mut rows, mut chunk) = (Rows::new(tree, folder), FlagChunk::default());
        for &uid in uids {
            let entry = rows.require(pages, uid)?;
            pages.charge(entry.work());
            let flags = chunk.index_for(RunFlags::of(&entry.flags));
            chunk.set(uid, Some((entry.modseq, flags)));
        }
        let number = FlagChunk::number_of(uids[0]);
        flag_runs::save(pages, tree, folder.id, (number, &chunk))?;
        folder.converted_chunks = number + 1;
        pages.charge(CHANGE_WORK);
        if pages.is_spent() {
            return Ok(());
        }
    }
    folder.has_runs = true;
    Ok(())
}

impl FolderState {
    /// An empty folder gets runs with its next message.
    pub fn is_converted(&self) -> bool {
        self.converted_chunks == 0 && (self.has_runs || self.messages == 0)
    }
}
