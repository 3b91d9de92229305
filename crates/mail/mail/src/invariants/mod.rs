//! Checks all that a database's pages hold against itself. Every transaction must leave this true,
//! each step of a long change included.
//!
//! It reads the whole database at once, so it is for tests and the simulator, not for a job.

/// Takes a condition, the rule in words, and what to show if it is broken.
macro_rules! ensure {
    ($holds:expr, $rule:literal, $detail:expr) => {
        if !$holds {
            return Err(Stop::Broken(format!("{}: {:?}", $rule, $detail)));
        }
    };
}

mod bodies;
mod flag_runs;
mod folders;
mod tails;

use std::collections::BTreeSet;

use candor_store::{PageId, ReadPages};
use candor_tree::value::{self, Value};
use candor_tree::{KeyRange, Tree, space};

use crate::account::mailbox::Mailbox;
use crate::account::{directory, graveyard, returned_pages};
use crate::job::{Result, Stop};
use crate::quarantine::ledger;
use crate::request::receipts;
use crate::schema::{Hidden, Intent, keys, records};
use crate::transfer::hidden;
use crate::{Address, outbox};

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BrokenInvariant(String);

/// Making a lost page anew forgets what it listed, which leaves pages allocated for good.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Leaks {
    Forbidden,
    Allowed,
}

/// The values that are being uploaded or freed, by their tree's root and their key.
type Drafts = BTreeSet<(PageId, Vec<u8>)>;

/// `pages` must have every page at hand.
pub fn check_invariants(
    pages: &mut dyn ReadPages,
    leaks: Leaks,
) -> std::result::Result<(), BrokenInvariant> {
    check(pages, leaks).map_err(|stop| BrokenInvariant(stop.to_string()))
}

pub(super) fn check(pages: &mut dyn ReadPages, leaks: Leaks) -> Result<()> {
    let mut drafts = Drafts::new();
    value::visit_drafts(pages, |it| {
        _ = drafts.insert((it.tree.root(), it.key.into()))
    })?;
    let mut trees = vec![
        Tree::DRAFTS,
        directory::TREE,
        receipts::TREE,
        graveyard::TREE,
        ledger::TREE,
    ];
    let graves = all_keys(pages, graveyard::TREE, KeyRange::all())?;
    trees.extend(graves.iter().filter_map(|key| graveyard::parse(key)));

    trees.extend(crate::withdrawal::index::tree(pages)?);

    let mut accounts = Vec::new();
    let mut cursor = directory::TREE.forward(KeyRange::all());
    while let Some((key, value)) = cursor.next(pages)? {
        let (address, listing) = directory::parse(key, value)?;
        match listing.is_partial {
            true => trees.extend(listing.root.map(Tree::at)),
            false => accounts.extend(listing.root.map(|root| (address, Tree::at(root)))),
        }
        trees.extend(listing.summaries.map(Tree::at));
    }
    trees.extend(accounts.iter().map(|&(_, tree)| tree));
    check_ownership(pages, &trees, leaks)?;

    for (root, key) in &drafts {
        let tree = Tree::at(*root);
        let exists = trees.contains(&tree) && Value::new(tree, key).length(pages)?.is_some();
        ensure!(exists, "a listed draft exists", (root, key));
    }
    for (address, _) in &accounts {
        check_mailbox(pages, address, &drafts, leaks).map_err(|stop| match stop {
            Stop::Broken(rule) => Stop::Broken(format!("{rule}, in {address}")),
            other => other,
        })?;
    }
    Ok(())
}

fn check_ownership(pages: &mut dyn ReadPages, trees: &[Tree], leaks: Leaks) -> Result<()> {
    let mut owned = Vec::new();
    for &tree in trees {
        tree.check(pages, |page| owned.push(page))?;
        let mut cursor = tree.forward(KeyRange::all());
        while let Some(entry) = cursor.next(pages)? {
            if let Some(key) = keys::value_of(entry.0) {
                owned.extend(Value::new(tree, key).pages_of_chunk(entry));
            }
        }
    }
    for key in all_keys(
        pages,
        graveyard::TREE,
        KeyRange::prefix(&[returned_pages::RUN]),
    )? {
        owned.extend(returned_pages::run_at(pages, &key)?.pages());
    }
    owned.sort_unstable();
    let shared = owned.windows(2).find(|pair| pair[0] == pair[1]);
    ensure!(shared.is_none(), "no page has two owners", shared);

    let usage = space::usage(pages)?;
    let is_in_file = owned.iter().all(|page| page.0 < usage.high_water);
    ensure!(is_in_file, "an owned page lies in the file", owned.last());
    let mut allocated = 0;
    for page in (0..usage.high_water).map(PageId) {
        let is_owned = owned.binary_search(&page).is_ok();
        if space::is_allocated(pages, page)? {
            allocated += 1;
            let is_excused = leaks == Leaks::Allowed;
            ensure!(
                is_owned || is_excused,
                "an allocated page has an owner",
                page
            );
        } else {
            let is_fixed = space::is_reserved(page);
            ensure!(!is_owned || is_fixed, "an owned page is not free", page);
        }
    }
    let counts = (allocated, usage.allocated);
    ensure!(
        counts.0 == counts.1,
        "the summary agrees with the bitmaps",
        counts
    );
    Ok(())
}

fn check_mailbox(
    pages: &mut dyn ReadPages,
    address: &Address,
    drafts: &Drafts,
    leaks: Leaks,
) -> Result<()> {
    let mailbox = Mailbox::find(pages, address)?;
    let mailbox = mailbox.ok_or_else(|| Stop::broken("a listed account is not found"))?;
    let mailbox = mailbox.with_closed_folders();
    let (tree, is_closed) = (mailbox.tree()?, mailbox.header.has_long_change);
    let task = records::get::<Intent>(pages, tree, keys::INTENT)?.map(|it| it.task);
    let saved = [task.is_some(), tree.get(pages, keys::ADVANCE)?.is_some()];
    ensure!(
        saved == [is_closed; 2],
        "a mailbox is closed just while it has a task",
        saved
    );

    let holds_folders = tree.get(pages, keys::HOLDING)?.is_some();
    ensure!(
        is_closed || !holds_folders,
        "only a task holds folders",
        saved
    );
    let are_current = crate::summaries::name_only_present_mail(pages, &mailbox)?;
    ensure!(are_current, "a summary goes before its messages", address);
    let mut entries = folders::check(pages, &mailbox, task.as_ref())?;
    for queued in outbox::all(pages, tree)? {
        let due = queued.due(address);
        let is_due = leaks == Leaks::Allowed || outbox::schedule::has(pages, &due)?;
        ensure!(is_due, "a redirect is on the schedule", due);
        entries.push(queued.entry());
    }
    for key in all_keys(pages, tree, hidden::all())? {
        entries.push(records::require::<Hidden>(pages, tree, &key)?.entry);
    }
    let second = records::get::<Intent>(pages, tree, keys::SECOND_INTENT)?.map(|it| it.task);
    let holding = records::get::<crate::schema::Holding>(pages, tree, keys::HOLDING)?;
    let is_held = holding.is_some_and(|it| it.second_target.is_some());
    ensure!(
        second.is_some() == is_held,
        "a second task holds its folder",
        address
    );
    bodies::check(pages, &mailbox, second.or(task).as_ref(), &entries)?;
    tails::check(pages, address, tree)?;
    match leaks {
        Leaks::Forbidden => bodies::check_values_are_used(pages, tree, drafts),
        Leaks::Allowed => Ok(()),
    }
}

fn all_keys(pages: &mut dyn ReadPages, tree: Tree, range: KeyRange) -> Result<Vec<Vec<u8>>> {
    records::keys(pages, tree, range, usize::MAX)
}
