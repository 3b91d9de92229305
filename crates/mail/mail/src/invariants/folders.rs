//! A mailbox's names, counters, sets and indexes, against its messages.

use std::collections::BTreeSet;

use candor_store::ReadPages;
use candor_tree::Tree;

use super::all_keys;
use crate::account::mailbox::Mailbox;
use crate::folder::marks::{self, Mark};
use crate::folder::rows::Rows;
use crate::job::{Result, Stop};
use crate::schema::keys::{self, ChangeList, NameList};
use crate::schema::{Entry, FolderState, Named, Tally, Task, records};
use crate::{FolderId, INBOX, ModSeq, Uid, UidSet};

/// Returns every entry, with those of a folder that is being deleted.
pub(super) fn check(
    pages: &mut dyn ReadPages,
    mailbox: &Mailbox,
    task: Option<&Task>,
) -> Result<Vec<Entry>> {
    let (tree, header) = (mailbox.tree()?, mailbox.header);
    let named = check_names(pages, mailbox, matches!(task, Some(Task::Rename(_))))?;
    let removed = match task {
        Some(&Task::Remove(folder)) => Some(folder),
        _ => None,
    };
    let mut ranges = vec![(keys::every::folder(), 0)];
    ranges.extend(keys::every::part_of_a_folder().map(|it| (it, 0)));
    ranges.extend(keys::every::part_of_runs().map(|it| (it, 1)));
    for (range, skipped) in ranges {
        for key in all_keys(pages, tree, range)? {
            let id = u32::from_be_bytes(keys::parse_id(&key[skipped..])?);
            let has_name = named.contains(&id) || removed == Some(FolderId(id));
            ensure!(has_name, "nothing is left of a deleted folder", key);
        }
    }

    let (mut all, mut sums) = (Vec::new(), [0; 4]);
    for &id in &named {
        let folder = mailbox.folder(pages, FolderId(id))?;
        let entries = entries_of(pages, tree, &folder)?;
        super::flag_runs::check(pages, tree, &folder, &entries)?;
        check_counters(pages, mailbox, &folder, &entries)?;
        check_history(pages, tree, &folder, &entries)?;
        let counts = [
            folder.messages,
            folder.bytes,
            folder.overhead_bytes,
            folder.hint_bytes(),
        ];
        (sums.iter_mut().zip(counts)).for_each(|(sum, count)| *sum += count);
        all.extend(entries);
    }
    let usage = [
        header.messages,
        header.bytes,
        header.overhead_bytes,
        header.hint_bytes,
    ];
    ensure!(
        usage == sums,
        "an account's usage is the sum of its folders'",
        (usage, sums)
    );
    if let Some(folder) = removed {
        all.extend(entries_of(pages, tree, &FolderState::new(folder))?);
    }
    Ok(all.into_iter().map(|(_, entry)| entry).collect())
}

/// Returns the ids of the folders.
fn check_names(
    pages: &mut dyn ReadPages,
    mailbox: &Mailbox,
    is_renaming: bool,
) -> Result<BTreeSet<u32>> {
    let (tree, header) = (mailbox.tree()?, mailbox.header);
    let subscriptions = tally(pages, tree, NameList::Subscriptions)?;
    ensure!(
        subscriptions == header.subscriptions,
        "subscriptions are counted",
        subscriptions
    );
    // A rename counts the new names before it has moved any.
    let folders = tally(pages, tree, NameList::Folders)?;
    ensure!(
        is_renaming || folders == header.folders,
        "folders are counted",
        folders
    );

    let mut ids = BTreeSet::new();
    for key in all_keys(pages, tree, NameList::Folders.all())? {
        let Named { id, .. } = records::require(pages, tree, &key)?;
        ensure!(ids.insert(id.0), "a folder has one name", id);
        let is_given_out = (mailbox.inbox.0..=header.last_folder.0).contains(&id.0);
        ensure!(is_given_out, "a folder's id was given out", id);
    }
    let inbox = mailbox.named(pages, INBOX)?.map(|named| named.id);
    ensure!(inbox == Some(mailbox.inbox), "INBOX keeps its id", inbox);
    Ok(ids)
}

fn tally(pages: &mut dyn ReadPages, tree: Tree, list: NameList) -> Result<Tally> {
    let mut tally = Tally::default();
    for key in all_keys(pages, tree, list.all())? {
        tally.add(list, &NameList::parse(&key)?)?;
    }
    Ok(tally)
}

fn entries_of(
    pages: &mut dyn ReadPages,
    tree: Tree,
    folder: &FolderState,
) -> Result<Vec<(Uid, Entry)>> {
    let (mut rows, mut entries) = (Rows::new(tree, folder), Vec::new());
    for key in all_keys(pages, tree, keys::entries(folder.id))? {
        let uid = keys::parse_uid(&key)?;
        entries.push((uid, rows.require(pages, uid)?));
    }
    Ok(entries)
}

fn check_counters(
    pages: &mut dyn ReadPages,
    mailbox: &Mailbox,
    folder: &FolderState,
    entries: &[(Uid, Entry)],
) -> Result<()> {
    let mut counted = FolderState {
        bytes: entries.iter().map(|(_, entry)| entry.bytes).sum(),
        overhead_bytes: entries.iter().map(|(_, it)| it.overhead_bytes()).sum(),
        recent: (entries
            .iter()
            .filter(|(uid, _)| *uid >= folder.first_recent))
        .count() as u64,
        ..*folder
    };
    for mark in Mark::EACH {
        let marked = entries.iter().filter(|(_, it)| mark.applies_to(&it.flags));
        let marked = UidSet::from_iter(marked.map(|(uid, _)| uid.0));
        *mark.count(&mut counted) = marked.len();
        // Reading a set trusts the counter, so it must be told that the set has members.
        let mut nonempty = *folder;
        *mark.count(&mut nonempty) = 1;
        let stored = mailbox.marked(pages, &nonempty, mark, marks::ALL)?;
        ensure!(
            stored == marked,
            "a set of UIDs agrees with the flags",
            (stored, marked)
        );
    }
    ensure!(
        counted == *folder,
        "a folder's counters are its messages' sums",
        (folder, counted)
    );
    ensure!(
        folder.first_recent <= folder.uid_next,
        "no UID is claimed early",
        folder
    );
    for (uid, entry) in entries {
        let is_given_out = (Uid(1)..folder.uid_next).contains(uid);
        ensure!(is_given_out, "a UID is below UIDNEXT", (uid, folder));
        let is_given_out = entry.modseq <= folder.highest_modseq;
        ensure!(
            is_given_out,
            "no MODSEQ is above the highest",
            (uid, folder)
        );
    }
    Ok(())
}

fn check_history(
    pages: &mut dyn ReadPages,
    tree: Tree,
    folder: &FolderState,
    entries: &[(Uid, Entry)],
) -> Result<()> {
    let whole = |list: ChangeList| list.after(folder.id, Default::default());
    let indexed = all_keys(pages, tree, whole(ChangeList::Changes))?;
    let indexed: Result<Vec<_>> = indexed.iter().map(|key| ChangeList::parse(key)).collect();
    let mut changes = Vec::from_iter(entries.iter().map(|(uid, entry)| (entry.modseq, *uid)));
    changes.sort_unstable();
    changes.retain(|_| !folder.has_runs);
    ensure!(
        indexed? == changes || folder.has_runs && !folder.is_converted(),
        "each message is indexed by its MODSEQ, once, unless there are runs",
        folder
    );

    let (mut runs, mut last) = (0, folder.forgotten_expunge);
    for key in all_keys(pages, tree, whole(ChangeList::Expunges))? {
        let modseq: ModSeq = ChangeList::parse(&key)?.0;
        ensure!(
            modseq > last,
            "a forgotten expunge is not recorded",
            (modseq, folder)
        );
        for (from, to) in records::require::<Vec<(u32, u32)>>(pages, tree, &key)? {
            let exists = entries.iter().any(|(uid, _)| (from..=to).contains(&uid.0));
            let is_gone = !exists && to < folder.uid_next.0;
            ensure!(
                is_gone,
                "an expunged UID was given out, and is gone",
                (from, to)
            );
            runs += 1;
        }
        last = modseq;
    }
    let is_counted = runs == folder.expunged_runs && last == folder.last_expunge;
    ensure!(
        is_counted && last <= folder.highest_modseq,
        "expunges are counted",
        folder
    );
    Ok(())
}
