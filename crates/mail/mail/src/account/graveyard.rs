//! What is left of deleted accounts.
//!
//! ```text
//! key            value
//! 0              the highest FolderId that any of them had, less the lift, and any that `former` does not know
//! 0, 0           the count of skips that this id has heeded, from level 5 on. It lies in the same page
//! 1, root u32    (empty) a tree that is still to be freed
//! 2, address     what `former` remembers of the last of that address
//! 3, hash of an address u64, ...   the UIDVALIDITYs of its deleted accounts: see `transfer::validity_keys`
//! 8              the seconds that the database has been served, as `transfer::expiry` counts them
//! 9, hour u64, address   (empty) an account with hidden mail that is due by then
//! 16             the table of slots, once more: see `handover::table`
//! 17             see `stamping`
//! 18             see `former_passwords`
//! 21 and 22      see `outbox::schedule`
//! 30             see `folder::conversion`
//! 31 and 32      see `tails::worklist`
//! 33             see `returned_pages`
//! 40 and 41      see `timeline`
//! 50             see `withdrawal::index`
//! 70             see `message::cooling`
//! ```

use candor_store::{Epoch, Interrupt, PageId, ReadPages, WritePages};
use candor_tree::value::Value;
use candor_tree::{KeyRange, Progress, Tree, TreeError};

use crate::account::accounts::{FOLDERS_OF_A_LOST_HEADER, MAX_SEED};
use crate::folder::{skips, validity};
use crate::job::bad_records::BadRecords;
use crate::job::meter::WriteMeter;
use crate::job::stop::unless_damaged;
use crate::job::{Result, Stop};
use crate::request::receipts;
use crate::schema::{Highest, keys, records};
use crate::{Address, FolderId};

pub(crate) const TREE: Tree = Tree::fixed(2);
pub(crate) const HIGHEST_FOLDER: &[u8] = &[0];
pub(crate) const GRAVE: u8 = 1;
pub(crate) const FORMER: u8 = 2;
pub(crate) const VALIDITIES: u8 = 3;
const HEEDED_SKIPS: &[u8] = &[0, 0];
pub(crate) const SERVED: &[u8] = &[8];
pub(crate) const DUE: u8 = 9;
/// As [`highest_forgotten`]: some slots have come from a database that was forced or restored.
pub(crate) const FORGOTTEN_BY_SOURCE: FolderId = FolderId(u32::MAX - 1);
/// Below level 5 a login name could be freed without a record. Its account lay in another database, whose
/// count most often began within seconds of this one's. This number lies between two skips of folder ids.
pub(crate) const IDS_OF_UNRECORDED_NAMES: u32 = 4160;
const MAX_GRAVES_AT_ONCE: usize = 256;
/// The work of freeing one entry, chunk or leaf.
const FREE_WORK: usize = 4;
/// No clock and no transfer starts ids above `MAX_SEED`, and only new folders count on from there.
const ABOVE_ANY_FOLDER: u64 = MAX_SEED + (1 << 28);

pub(crate) fn highest_folder(pages: &mut dyn ReadPages) -> Result<FolderId> {
    let highest: Option<Highest> = records::get(pages, TREE, HIGHEST_FOLDER)?;
    Ok(highest.map_or(FolderId(0), |it| it.folder))
}

pub(crate) fn heeded_skips(pages: &mut dyn ReadPages) -> Result<Option<u64>> {
    records::get(pages, TREE, HEEDED_SKIPS)
}

/// Before an account is made. Passes over the ids of accounts that have left no record.
pub(crate) fn skip_ids(pages: &mut dyn WritePages, count: u64, is_first: bool) -> Result<()> {
    let heeded = heeded_skips(pages)?;
    if heeded == Some(count) {
        return Ok(());
    }
    let unrecorded = u32::from(heeded.is_none() && !is_first) * IDS_OF_UNRECORDED_NAMES;
    let last = FolderId(highest_folder(pages)?.0.saturating_add(unrecorded));
    let steps = count.saturating_sub(heeded.unwrap_or(0));
    bury(pages, None, skips::skipped_to(last, steps), Epoch(0))?;
    records::put(pages, TREE, HEEDED_SKIPS, &count)
}

/// Of any deleted account, as that timeline shows it.
pub(crate) fn highest_shown(pages: &mut dyn ReadPages, timeline: Epoch) -> Result<u32> {
    Ok((highest_folder(pages)?.0).saturating_add(validity::lift(timeline)))
}

/// Any address may have had UIDVALIDITYs up to this one, without `former` knowing.
pub(crate) fn highest_forgotten(pages: &mut dyn ReadPages) -> Result<FolderId> {
    let highest: Option<Highest> = records::get(pages, TREE, HIGHEST_FOLDER)?;
    Ok(highest.map_or(FolderId(0), |it| it.forgotten.unwrap_or(it.folder)))
}

/// What goes with slots that leave. Their target's timeline does not show that a forcing or a restore
/// may have undone accounts there.
pub(crate) fn forgotten_for_target(pages: &mut dyn ReadPages, timeline: Epoch) -> Result<FolderId> {
    let least = if timeline == Epoch(0) {
        0
    } else {
        FORGOTTEN_BY_SOURCE.0
    };
    Ok(FolderId(highest_forgotten(pages)?.0.max(least)))
}

/// Whether a page of the directory or of this tree has ever been given up.
pub(crate) fn may_have_lost_accounts(pages: &mut dyn ReadPages) -> Result<bool> {
    Ok(unless_damaged(highest_forgotten(pages))?.is_none_or(|it| it == FolderId(u32::MAX)))
}

/// For slots that come from a database whose [`highest_forgotten`] is that.
pub(crate) fn raise_forgotten(pages: &mut dyn WritePages, forgotten: FolderId) -> Result<()> {
    if forgotten.0 <= highest_forgotten(pages)?.0 {
        return Ok(());
    }
    let (folder, forgotten) = (highest_folder(pages)?, Some(forgotten));
    records::put(pages, TREE, HIGHEST_FOLDER, &Highest { folder, forgotten })
}

/// Keeps the highest id among the receipts too, in case its page here is lost.
pub(crate) fn back_up(pages: &mut dyn WritePages) -> Result<()> {
    let highest = highest_folder(pages)?;
    match records::get(pages, receipts::TREE, receipts::HIGHEST_BURIED)? == Some(highest) {
        true => Ok(()),
        false => records::put(pages, receipts::TREE, receipts::HIGHEST_BURIED, &highest),
    }
}

/// After a node has been cut out.
pub(crate) fn make_up_for_loss(pages: &mut dyn WritePages, unix_seconds: u64) -> Result<()> {
    let known = match records::get::<Highest>(pages, TREE, HIGHEST_FOLDER)? {
        None => records::get(pages, receipts::TREE, receipts::HIGHEST_BURIED)?,
        Some(kept) => Some(kept.folder),
    };
    match known {
        Some(highest) => doubt_all(pages, highest),
        None => bury_unknown(pages, unix_seconds),
    }
}

/// For accounts of which nothing is known.
pub(crate) fn bury_unknown(pages: &mut dyn WritePages, unix_seconds: u64) -> Result<()> {
    // The clock's share, or else the highest id, keeps this above the ids since an earlier loss.
    let beyond = (ABOVE_ANY_FOLDER + (unix_seconds / 8).min(1 << 29)) as u32;
    let above_last = (highest_folder(pages)?.0).saturating_add(FOLDERS_OF_A_LOST_HEADER);
    doubt_all(pages, FolderId(beyond.max(above_last)))
}

/// Any address may have had any source's UIDVALIDITY.
fn doubt_all(pages: &mut dyn WritePages, folder: FolderId) -> Result<()> {
    let highest = Highest {
        folder,
        forgotten: Some(FolderId(u32::MAX)),
    };
    records::put(pages, TREE, HIGHEST_FOLDER, &highest)?;
    back_up(pages)
}

pub(crate) fn bury(
    pages: &mut dyn WritePages,
    tree: Option<Tree>,
    last_folder: FolderId,
    timeline: Epoch,
) -> Result<()> {
    let last_folder = FolderId(last_folder.0.saturating_sub(validity::lift(timeline)));
    if last_folder.0 > highest_folder(pages)?.0 {
        let highest = Highest {
            folder: last_folder,
            forgotten: Some(highest_forgotten(pages)?),
        };
        records::put(pages, TREE, HIGHEST_FOLDER, &highest)?;
    }
    back_up(pages)?;
    tree.map_or(Ok(()), |tree| bury_tree(pages, tree))
}

pub(crate) fn bury_tree(pages: &mut dyn WritePages, tree: Tree) -> Result<()> {
    Ok(TREE.put(pages, &grave_key(tree), &[])?)
}

pub(crate) fn holds(pages: &mut dyn ReadPages, tree: Tree) -> Result<bool> {
    Ok(TREE.get(pages, &grave_key(tree))?.is_some())
}

/// True in doubt, too.
pub(crate) fn has_graves(pages: &mut dyn ReadPages) -> Result<bool> {
    let first = unless_damaged(records::keys(pages, TREE, KeyRange::prefix(&[GRAVE]), 1))?;
    Ok(first.is_none_or(|keys| !keys.is_empty()))
}

pub(crate) fn former_key(address: &Address) -> Vec<u8> {
    [&[FORMER], address.as_str().as_bytes()].concat()
}

fn grave_key(tree: Tree) -> Vec<u8> {
    [&[GRAVE][..], &tree.root().0.to_be_bytes()].concat()
}

/// The tree that the key buries, if it is a grave's.
pub(crate) fn parse(key: &[u8]) -> Option<Tree> {
    let root = key.strip_prefix(&[GRAVE])?.try_into().ok()?;
    Some(Tree::at(PageId(u32::from_be_bytes(root))))
}

/// Frees some of the trees. One that has a damaged page in the way is left for a later call.
pub(crate) fn clear(pages: &mut WriteMeter, bad: &mut BadRecords) -> Result<Progress> {
    let graves = records::keys(pages, TREE, KeyRange::prefix(&[GRAVE]), MAX_GRAVES_AT_ONCE)?;
    for grave in graves.iter().filter(|it| bad.begin(it)) {
        let tree = parse(grave).ok_or_else(|| Stop::broken("a deleted account has no root"))?;
        while !pages.is_spent() {
            // Freeing needs no page of the tree but those that this reads. So damage shows here,
            // before anything is half changed.
            let last = match tree.backward(KeyRange::all()).next(pages) {
                Err(TreeError::Interrupted(Interrupt::Damaged(_))) => break,
                last => last?.map(|(key, _)| key.to_vec()),
            };
            pages.charge(FREE_WORK);
            if free_last(pages, tree, last.as_deref())? == Progress::Done {
                TREE.delete(pages, grave)?;
                break;
            }
        }
    }
    let was_cut_short = pages.is_spent() || graves.len() == MAX_GRAVES_AT_ONCE;
    Ok(match was_cut_short && pages.has_written() {
        true => Progress::More,
        false => Progress::Done,
    })
}

/// Large values go first, since only their entries know their pages. Then whole leaves can go.
fn free_last(pages: &mut dyn WritePages, tree: Tree, last: Option<&[u8]>) -> Result<Progress> {
    let Some(key) = last.filter(|key| !keys::is_below_values(key)) else {
        return Ok(tree.destroy(pages, 1)?);
    };
    match keys::value_of(key) {
        Some(value) => _ = Value::new(tree, value).delete(pages, 1)?,
        None => _ = tree.delete(pages, key)?,
    }
    Ok(Progress::More)
}
