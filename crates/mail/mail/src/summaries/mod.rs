//! Keeps summaries, in a second tree of each account that has any.
//!
//! They are derived data. So whatever would be hard is done by giving up the whole tree: removing
//! very many, and getting past a damaged page. A summary goes with the first of its messages that
//! leaves the folder, so no text of expunged mail stays behind.

mod reading;
#[cfg(test)]
pub(crate) mod tests;

use candor_store::{PageId, ReadPages, WritePages};
use candor_tree::value::Value;
use candor_tree::{KeyRange, MAX_STEP, Tree};

use crate::account::mailbox::Mailbox;
use crate::account::{directory, disk_space, graveyard, limits};
use crate::folder::marks::Mark;
use crate::job::stop::unless_damaged;
use crate::job::{Result, Stop};
use crate::message::stored::write_value;
use crate::schema::summaries::{Kind, StoredSummary, SummaryKey, blocks};
use crate::schema::{Action, Task, records};
use crate::{Address, Filling, FolderId, PIECE_BYTES, SUMMARY_BLOCK_UIDS, Summary, UidSet};

/// Summaries do not count against the quota. Beyond these, a block begins anew with the latest.
const MAX_SUMMARIES_A_BLOCK: usize = 96;
const MAX_BYTES_A_MESSAGE: u64 = 40 << 10;
/// The most that one change removes one by one, and the most blocks that it looks at to do so.
const MAX_REMOVALS: usize = 128;

impl Mailbox<'_> {
    /// Does nothing if it is out of date, or another of its kind has any of its messages.
    pub fn save_summary(
        &self,
        pages: &mut dyn WritePages,
        (folder, filling): (FolderId, Filling),
        kind: &[u8],
        summary: &Summary,
    ) -> Result<()> {
        let (first, kind) = (checked_first_uid(summary)?, Kind::named(kind));
        let folder = self.folder(pages, folder)?;
        let start = first - first % SUMMARY_BLOCK_UIDS;
        let present = self.marked(
            pages,
            &folder,
            Mark::Present,
            start..=start + (SUMMARY_BLOCK_UIDS - 1),
        )?;
        if reading::filling(&folder) != filling || !summary.uids.is_subset(&present) {
            return Ok(());
        }
        let bytes = limits::stored_bytes(summary.bytes.len() as u64);
        disk_space::require_for_entries(pages, bytes)?;
        let tree = ensure_tree(pages, self.address)?;
        let Some(others) = unless_damaged(listed(pages, tree, blocks(folder.id, first..=first)))?
        else {
            return discard(pages, self.address);
        };
        if (others.iter()).any(|(key, it)| key.is_of(kind) && !it.uids.is_disjoint(&summary.uids)) {
            return Ok(());
        }
        let used: u64 = others
            .iter()
            .map(|(_, it)| limits::stored_bytes(it.bytes.into()))
            .sum();
        let message_bytes = (folder.bytes + folder.overhead_bytes) / folder.messages.max(1);
        let room = present.len() * message_bytes.min(MAX_BYTES_A_MESSAGE);
        if others.len() >= MAX_SUMMARIES_A_BLOCK || used + bytes > room {
            (others.iter()).try_for_each(|&(key, _)| remove(pages, tree, key))?;
        }
        let key = SummaryKey::new(folder.id, kind, first);
        let record = StoredSummary {
            uids: summary.uids.clone(),
            head_bytes: summary.head_bytes,
            bytes: summary.bytes.len() as u32,
        };
        records::put(pages, tree, &key.0, &record)?;
        write_value(pages, Value::new(tree, &key.of_bytes()), &summary.bytes)
    }
}

fn checked_first_uid(summary: &Summary) -> Result<u32> {
    let [first, last] =
        [summary.uids.min(), summary.uids.max()].map(|it| Some(it? / SUMMARY_BLOCK_UIDS));
    let fits = (summary.head_bytes.max(1) as usize..=PIECE_BYTES).contains(&summary.bytes.len());
    (summary.uids.min().filter(|_| fits && first == last))
        .ok_or_else(|| Stop::invalid("a summary is of one block, and of one piece at most"))
}

/// Removes the summaries of the messages that the task will take out of their folder.
pub(crate) fn forget_before(
    pages: &mut dyn WritePages,
    address: &Address,
    task: &Task,
) -> Result<()> {
    let (folder, uids) = match task {
        Task::Messages(plan) | Task::EmptyInbox(plan) => match plan.action {
            Action::Store { .. } | Action::Copy { remove: false, .. } => return Ok(()),
            Action::Copy { remove: true, .. } | Action::Expunge => (plan.folder, Some(&plan.uids)),
        },
        Task::Remove(folder) => (*folder, None),
        Task::Rename(_) | Task::Append(_) => return Ok(()),
    };
    forget(pages, address, folder, uids)
}

/// Removes the summaries of those messages, or of the whole folder.
pub(crate) fn forget(
    pages: &mut dyn WritePages,
    address: &Address,
    folder: FolderId,
    uids: Option<&UidSet>,
) -> Result<()> {
    let Some(tree) = tree_of(pages, address)? else {
        return Ok(());
    };
    match unless_damaged(touched(pages, tree, folder, uids))?.flatten() {
        Some(keys) => keys
            .into_iter()
            .try_for_each(|key| remove(pages, tree, key)),
        None => discard(pages, address),
    }
}

/// Those that have any of `uids`, or else all of the folder's. `None` if they are too many.
fn touched(
    pages: &mut dyn ReadPages,
    tree: Tree,
    folder: FolderId,
    uids: Option<&UidSet>,
) -> Result<Option<Vec<SummaryKey>>> {
    let (mut keys, mut next) = (Vec::new(), Some(0));
    for _ in 0..MAX_REMOVALS {
        let from = next.and_then(|from| uids.map_or(Some(from), |it| it.range(from..).next()));
        let first = match from {
            Some(from) => records::first_key(pages, tree, blocks(folder, from..=u32::MAX))?,
            None => None,
        };
        let Some(first) = first else {
            return Ok(Some(keys));
        };
        let first =
            SummaryKey::parse(&first).ok_or_else(|| Stop::broken("a summary has no record"))?;
        let start = first.block_start();
        let block = listed(pages, tree, blocks(folder, start..=start))?.into_iter();
        keys.extend(
            block
                .filter(|(_, it)| uids.is_none_or(|uids| !uids.is_disjoint(&it.uids)))
                .map(|it| it.0),
        );
        if keys.len() > MAX_REMOVALS {
            break;
        }
        next = start.checked_add(SUMMARY_BLOCK_UIDS);
    }
    Ok(None)
}

/// Gives up all of the account's summaries. It reads none of their pages.
pub(crate) fn discard(pages: &mut dyn WritePages, address: &Address) -> Result<()> {
    if let Some(mut listing) = directory::find(pages, address)?
        && let Some(root) = listing.summaries.take()
    {
        graveyard::bury_tree(pages, Tree::at(root))?;
        directory::put(pages, address, &listing)?;
    }
    Ok(())
}

pub(crate) fn tree_of(pages: &mut dyn ReadPages, address: &Address) -> Result<Option<Tree>> {
    let root: Option<PageId> = directory::find(pages, address)?.and_then(|it| it.summaries);
    Ok(root.map(Tree::at))
}

fn ensure_tree(pages: &mut dyn WritePages, address: &Address) -> Result<Tree> {
    let mut listing = directory::require(pages, address)?;
    if let Some(root) = listing.summaries {
        return Ok(Tree::at(root));
    }
    let tree = Tree::create(pages)?;
    listing.summaries = Some(tree.root());
    directory::put(pages, address, &listing)?;
    Ok(tree)
}

fn listed(
    pages: &mut dyn ReadPages,
    tree: Tree,
    range: KeyRange,
) -> Result<Vec<(SummaryKey, StoredSummary)>> {
    let (mut cursor, mut found) = (tree.forward(range), Vec::new());
    while let Some((key, value)) = cursor.next(pages)? {
        if let Some(parsed) = SummaryKey::parse(key) {
            found.push((parsed, records::decode(key, value)?));
        }
    }
    Ok(found)
}

fn remove(pages: &mut dyn WritePages, tree: Tree, key: SummaryKey) -> Result<()> {
    _ = Value::new(tree, &key.of_bytes()).delete(pages, MAX_STEP)?;
    records::delete_listed(pages, tree, &key.0)
}

/// The summaries' rule, for a check of a whole database: each names only messages that exist.
pub(crate) fn name_only_present_mail(pages: &mut dyn ReadPages, mailbox: &Mailbox) -> Result<bool> {
    let Some(tree) = tree_of(pages, mailbox.address)? else {
        return Ok(true);
    };
    for (key, summary) in listed(pages, tree, KeyRange::all())? {
        let id = u32::from_be_bytes(crate::schema::keys::parse_id(&key.0)?);
        let folder = records::require(
            pages,
            mailbox.tree()?,
            &crate::schema::keys::folder(FolderId(id)),
        )?;
        if mailbox.marked_among(pages, &folder, Mark::Present, &summary.uids)? != summary.uids {
            return Ok(false);
        }
    }
    Ok(true)
}
