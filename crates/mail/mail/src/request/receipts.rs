//! What became of each change, for as long as its sender may ask again.
//!
//! ```text
//! key                               value
//! 0, origin u32                     its runs, the most recently used first
//! 1, origin u32, run u64, number    Receipt
//! 2                                 the Era, unless it is the first
//! 3, origin u32, run u64            the floor of a run whose receipts are gone
//! 4, root u32, bytes u64            (empty) a long change's booking: see `disk_space`
//! 5                                 the timeline whose accounts were confirmed: see `doubt`
//! 6                                 the graveyard's highest FolderId, once more
//! 7                                 the database's level: see `schema::level`
//! 16                                the table of slots: see `handover::table`
//! 30                                a conversion is unfinished: see `folder::conversion`
//! 40                                the timeline's record: see `account::timeline`
//! 50, address                       (empty) its long change is unfinished: see `long_change::unfinished`
//! 60                                (empty) a deleted account's pages are not blank yet: see `database::eraser`
//! 70                                (empty) mail has been cooled: see `message::cooling`
//! ```

use candor_replica::NodeId;
use candor_store::{ReadPages, WritePages};
use candor_tree::{Key, KeyRange, Tree, join};

use crate::job::Result;
use crate::schema::{Receipt, ReceiptId, Run, records};
use crate::{CallId, Era, Refusal};

pub(crate) const TREE: Tree = Tree::fixed(1);
const RUNS: u8 = 0;
const RECEIPT: u8 = 1;
const ERA: &[u8] = &[2];
const RETIRED: u8 = 3;
pub(crate) const BOOKING: u8 = 4;
pub(crate) const LONG_CHANGE: u8 = 50;
pub(crate) const CONFIRMED: &[u8] = &[5];
pub(crate) const HIGHEST_BURIED: &[u8] = &[6];
pub(crate) const RESTRAINING: &[u8] = &[42];
pub(crate) const BLANKING_OWED: &[u8] = &[60];
/// An origin has one live run. The others keep their receipts for a while, and then only a floor,
/// which stays for good: nothing bounds how long a call may outlive its process.
pub(crate) const KEPT_RUNS: usize = 4;
/// Each call adds one receipt, so this many removed soon catches up.
const MAX_PRUNED: usize = 32;

/// `None` if the call is new. A call that its sender has given up is refused.
pub(crate) fn find(pages: &mut dyn ReadPages, id: CallId) -> Result<Option<Receipt>> {
    let era = records::get(pages, TREE, ERA)?.unwrap_or_default();
    if id.era != era {
        return Err(Refusal::NewEra(era).into());
    }
    let known = runs(pages, id)?.into_iter().find(|run| run.run == id.run);
    match id.number < floor(pages, id, known)? {
        true => Err(Refusal::Unavailable.into()),
        false => records::get(pages, TREE, &receipt_key(id.into())),
    }
}

/// Adds the receipt of a new call, and removes some that are no longer needed.
pub(crate) fn leave(pages: &mut dyn WritePages, id: CallId, receipt: &Receipt) -> Result<()> {
    let mut runs = runs(pages, id)?;
    let known = runs.iter().position(|run| run.run == id.run);
    let floor = floor(pages, id, known.map(|index| runs.remove(index)))?;
    let settled_below = floor.max(id.settled_below.min(id.number));
    let run = id.run;
    runs.insert(0, Run { run, settled_below });

    let (start, mut end) = (run_prefix(id.origin, run), run_prefix(id.origin, run));
    end.extend(settled_below.to_be_bytes());
    prune(pages, KeyRange::new(&start[..]..&end[..]), MAX_PRUNED)?;
    let mut budget = MAX_PRUNED;
    while let Some(oldest) = runs.get_mut(KEPT_RUNS..).and_then(<[Run]>::last_mut) {
        retire(pages, id, oldest)?;
        budget -= prune(
            pages,
            KeyRange::prefix(&run_prefix(id.origin, oldest.run)),
            budget,
        )?;
        if budget == 0 {
            break;
        }
        runs.pop();
    }
    records::put(pages, TREE, &origin_key(RUNS, id.origin), &runs)?;
    records::put(pages, TREE, &receipt_key(id.into()), receipt)
}

/// Gives a long change its outcome, unless its sender has given up in the meantime.
pub(crate) fn conclude(pages: &mut dyn WritePages, id: ReceiptId, receipt: &Receipt) -> Result<()> {
    let key = receipt_key(id);
    match TREE.get(pages, &key)? {
        Some(_) => records::put(pages, TREE, &key, receipt),
        None => Ok(()),
    }
}

/// For a tree that has just been emptied.
pub(crate) fn begin_era(pages: &mut dyn WritePages, era: Era) -> Result<()> {
    records::put(pages, TREE, ERA, &era)
}

/// Calls below this number are refused.
fn floor(pages: &mut dyn ReadPages, id: CallId, known: Option<Run>) -> Result<u64> {
    match known {
        Some(run) => Ok(run.settled_below),
        None => Ok(records::get(pages, TREE, &retired_key(id, id.run))?.unwrap_or(0)),
    }
}

/// Raises the run's floor above all its receipts, so that they can go.
fn retire(pages: &mut dyn WritePages, id: CallId, run: &mut Run) -> Result<()> {
    let mut receipts = TREE.backward(KeyRange::prefix(&run_prefix(id.origin, run.run)));
    if let Some((key, _)) = receipts.next(pages)?
        && let Some(&number) = key.last_chunk()
    {
        let above = u64::from_be_bytes(number).saturating_add(1);
        run.settled_below = run.settled_below.max(above);
    }
    records::put(pages, TREE, &retired_key(id, run.run), &run.settled_below)
}

fn prune(pages: &mut dyn WritePages, range: KeyRange, limit: usize) -> Result<usize> {
    let keys = records::keys(pages, TREE, range, limit)?;
    for key in &keys {
        records::delete(pages, TREE, key)?;
    }
    Ok(keys.len())
}

fn runs(pages: &mut dyn ReadPages, id: CallId) -> Result<Vec<Run>> {
    Ok(records::get(pages, TREE, &origin_key(RUNS, id.origin))?.unwrap_or_default())
}

fn origin_key(tag: u8, origin: NodeId) -> Key {
    join(&[&[tag], &origin.0.to_be_bytes()])
}

fn run_prefix(origin: NodeId, run: u64) -> Key {
    join(&[&origin_key(RECEIPT, origin), &run.to_be_bytes()])
}

fn retired_key(id: CallId, run: u64) -> Key {
    join(&[&origin_key(RETIRED, id.origin), &run.to_be_bytes()])
}

fn receipt_key(id: ReceiptId) -> Key {
    join(&[&run_prefix(id.origin, id.run), &id.number.to_be_bytes()])
}
