//! Makes a lost page anew, if every mailbox needs it and it holds nothing of any.

use std::collections::BTreeSet;

use candor_store::{Interrupt, PageId, WritePages};
use candor_tree::{Tree, space, value};

use crate::account::{doubt, graveyard};
use crate::folder::conversion;
use crate::job::Result;
use crate::job::stop::unless_damaged;
use crate::outbox::schedule;
use crate::quarantine::ledger;
use crate::quarantine::owners::{Node, is_damaged};
use crate::request::receipts;
use crate::{Era, Owner};

/// What the store knows, whatever is lost.
#[derive(Clone, Copy)]
pub(crate) struct Certainties {
    pub page_count: u32,
    /// Later than any that a sender has heard of.
    pub next_era: Era,
}

/// False if the page is sound, or is no longer its owner's.
pub(crate) fn renew(
    pages: &mut dyn WritePages,
    page: PageId,
    owner: &Owner,
    known: Certainties,
) -> Result<bool> {
    if !is_damaged(pages, page)? {
        return Ok(false);
    }
    match owner {
        Owner::SpaceSummary => space::rebuild_summary(pages, known.page_count)?,
        Owner::SpaceBitmap => space::forget_bitmap(pages, page, known.page_count)?,
        Owner::Drafts => return empty(pages, Tree::DRAFTS, page),
        Owner::Receipts if empty(pages, receipts::TREE, page)? => {
            receipts::begin_era(pages, known.next_era)?;
            unless_damaged(graveyard::back_up(pages))?;
            // Only the receipts said whether the operator has confirmed the accounts since.
            if graveyard::may_have_lost_accounts(pages)? {
                doubt::raise(pages)?;
            }
        }
        _ => return Ok(false),
    }
    Ok(true)
}

/// Cuts the node out of its tree. False if it is sound, or is no longer there. It stops at a node
/// that is not `without_source`.
pub(crate) fn cut_out(
    pages: &mut dyn WritePages,
    node: &Node,
    without_source: &BTreeSet<PageId>,
    unix_seconds: u64,
) -> Result<bool> {
    let Node { page, tree, key } = node;
    let cut = |pages: &mut dyn WritePages, key: &[u8]| -> Result<bool> {
        match tree.cut_out(pages, key)? {
            Some(page) if !without_source.contains(&page) => Err(Interrupt::Damaged(page).into()),
            page => Ok(page.is_some()),
        }
    };
    let is_fixed = [graveyard::TREE, ledger::TREE].contains(tree);
    if !is_fixed && !graveyard::holds(pages, *tree)?
        || tree.survey(pages, key, |_| {})?.path.last() != Some(page)
        || !cut(pages, key)?
    {
        return Ok(false);
    }
    if *tree == graveyard::TREE {
        while cut(pages, graveyard::HIGHEST_FOLDER)? {}
        schedule::begin_rebuilding(pages)?;
        conversion::mark_unfinished(pages)?;
        graveyard::make_up_for_loss(pages, unix_seconds)?;
    }
    Ok(true)
}

/// For a page that nothing refers to. False if it is sound.
pub(crate) fn forget(pages: &mut dyn WritePages, page: PageId) -> Result<bool> {
    let is_lost = !space::is_reserved(page) && is_damaged(pages, page)?;
    if is_lost {
        value::forget_drafts_near(pages, page)?;
        pages.overwrite(page)?;
    }
    Ok(is_lost)
}

/// Empties the tree if `lost` is one of its nodes. The few other nodes stay allocated, since
/// freeing them could need another page that is lost.
fn empty(pages: &mut dyn WritePages, tree: Tree, lost: PageId) -> Result<bool> {
    let mut next = Some(Vec::new());
    while let Some(from) = next {
        let stretch = tree.survey(pages, &from, |_| {})?;
        if stretch.path.contains(&lost) {
            pages.overwrite(lost)?;
            pages.overwrite(tree.root())?;
            return Ok(true);
        }
        next = stretch.end;
    }
    Ok(false)
}
