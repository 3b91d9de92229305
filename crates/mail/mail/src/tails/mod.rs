//! The tails of a mailbox's bodies share pages: docs/design/mailbox.md.
//!
//! A delivery gives its tail a page of its own, and an expunge leaves [`gaps`]. So neither reads or
//! writes a shared page. Both put the account on the [`worklist`], and [`packing`] does the rest.

mod gaps;
pub(crate) mod packing;
pub(crate) mod worklist;

use std::ops::Range;

use candor_store::ReadPages;
use candor_tree::Tree;
use candor_tree::value::Value;

use crate::job::{Result, Stop};
use crate::message::stored::read_value;
use crate::schema::keys::{self, Part};
use crate::schema::tails::{PageUsers, Tail, page_key, parse_page, users_key};
use crate::schema::{StoredId, StoredMessage, records};
pub(crate) use gaps::release;

/// `wanted` has offsets in the tail.
pub(crate) fn read(
    pages: &mut dyn ReadPages,
    tree: Tree,
    tail: &Tail,
    mut wanted: Range<u64>,
    out: &mut Vec<u8>,
) -> Result<()> {
    if wanted.is_empty() {
        return Ok(());
    }
    prefetch(pages, tree, tail)?;
    for fragment in &tail.fragments {
        for page in fragment.pages() {
            let Range { start, end } = fragment.split(page)[1].within_page();
            let length = end - start;
            let part = start + wanted.start.min(length)..start + wanted.end.min(length);
            read_value(pages, Value::new(tree, &page_key(page)), part, out)?;
            wanted = wanted.start.saturating_sub(length)..wanted.end.saturating_sub(length);
        }
    }
    match wanted.is_empty() {
        true => Ok(()),
        false => Err(Stop::broken("a message is shorter than its entry says")),
    }
}

fn prefetch(pages: &mut dyn ReadPages, tree: Tree, tail: &Tail) -> Result<()> {
    let mut found = Vec::new();
    for page in tail.pages() {
        Value::new(tree, &page_key(page)).visit_pages(pages, |it| found.push(it))?;
    }
    found.into_iter().for_each(|it| pages.prefetch(it));
    Ok(())
}

/// The stored messages that still have bytes in a shared page.
pub(crate) fn users_of(
    pages: &mut dyn ReadPages,
    tree: Tree,
    page: u64,
) -> Result<Vec<(StoredId, StoredMessage)>> {
    let users: PageUsers = records::get(pages, tree, &users_key(page))?.unwrap_or_default();
    let mut present = Vec::new();
    for id in users.ids {
        let stored = records::get(pages, tree, &keys::stored(id, Part::Record))?;
        let is_in_page =
            |it: &StoredMessage| it.tail.iter().flat_map(Tail::pages).any(|it| it == page);
        present.extend(stored.filter(is_in_page).map(|it| (id, it)));
    }
    Ok(present)
}

/// Whether the value is a shared page, all of whose mail has been deleted.
pub(crate) fn is_unused_page(pages: &mut dyn ReadPages, value: Value) -> Result<bool> {
    match parse_page(value.key) {
        Some(page) => Ok(users_of(pages, value.tree, page)?.is_empty()),
        None => Ok(false),
    }
}
