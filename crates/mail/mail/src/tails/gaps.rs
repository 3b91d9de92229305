//! What deleted mail leaves of the stream. Each gap lies within one page, and goes with that page.

use std::ops::Range;

use candor_store::WritePages;
use candor_tree::value::{self, Value};
use candor_tree::{KeyRange, Tree};

use super::users_of;
use super::worklist::Worklist;
use crate::job::Result;
use crate::job::stop::{increase, reduce};
use crate::schema::tails::{Fragment, SHARED_PAGE_BYTES, STREAM, Stream, Tail, gap_key, users_key};
use crate::schema::{keys, records};

/// From here on, the space is worth having at once.
const URGENT_GAP_BYTES: u64 = 256 << 10;

/// For the tails of a few stored messages whose records have just been deleted.
pub(crate) fn release<'t>(
    pages: &mut dyn WritePages,
    tree: Tree,
    tails: impl IntoIterator<Item = &'t Tail>,
) -> Result<()> {
    let mut released = Vec::new();
    (tails.into_iter().flat_map(|it| &it.fragments)).for_each(|it| it.add_to(&mut released));
    if released.is_empty() {
        return Ok(());
    }
    let mut stream: Stream = records::require(pages, tree, STREAM)?;
    // All their records are gone already, so a page may be freed before its last fragment's turn.
    let mut freed = Vec::new();
    for fragment in released {
        stream.used_bytes = reduce(stream.used_bytes, fragment.length.into())?;
        let covered =
            fragment.start.div_ceil(SHARED_PAGE_BYTES)..fragment.end() / SHARED_PAGE_BYTES;
        free_pages(pages, tree, covered.clone())?;
        // A single tail seldom is its page's last, and finding that out takes reads.
        let may_be_last = u64::from(fragment.length) > SHARED_PAGE_BYTES || stream.used_bytes == 0;
        for page in fragment.pages().filter(|it| !covered.contains(it)) {
            if freed.contains(&page) {
                continue;
            }
            if may_be_last && users_of(pages, tree, page)?.is_empty() {
                free_pages(pages, tree, page..page + 1)?;
                forget_page(pages, tree, &mut stream, page)?;
                freed.push(page);
            } else {
                add(pages, tree, &mut stream, fragment.split(page)[1])?;
            }
        }
    }
    records::insert(pages, tree, STREAM, &stream)?;
    match stream.gap_bytes {
        0 => Ok(()),
        bytes if bytes < stream.used_bytes.min(URGENT_GAP_BYTES) => {
            Worklist::Later.add(pages, &stream.owner)
        }
        _ => Worklist::Soon.add(pages, &stream.owner),
    }
}

pub(super) fn add(
    pages: &mut dyn WritePages,
    tree: Tree,
    stream: &mut Stream,
    unused: Fragment,
) -> Result<()> {
    stream.gap_bytes = increase(stream.gap_bytes, unused.length.into())?;
    let mut gaps = unused.pages().map(|page| unused.split(page)[1]);
    gaps.try_for_each(|gap| records::insert(pages, tree, &gap_key(gap.start), &gap))
}

/// It does not read them, so they may be lost pages.
pub(super) fn free_pages(
    pages: &mut dyn WritePages,
    tree: Tree,
    numbers: Range<u64>,
) -> Result<()> {
    if numbers.is_empty() {
        return Ok(());
    }
    let range = KeyRange::new(&users_key(numbers.start)[..]..&users_key(numbers.end)[..]);
    let (mut cursor, mut body) = (tree.forward(range.clone()), Vec::new());
    while let Some(entry) = cursor.next(pages)? {
        if let Some(key) = keys::value_of(entry.0) {
            body.extend(Value::new(tree, key).pages_of_chunk(entry));
        }
    }
    value::free_body_pages(pages, &body)?;
    _ = tree.delete_range(pages, range, usize::MAX)?;
    Ok(())
}

/// For a page that has left the tree.
pub(super) fn forget_page(
    pages: &mut dyn WritePages,
    tree: Tree,
    stream: &mut Stream,
    page: u64,
) -> Result<()> {
    let start = page * SHARED_PAGE_BYTES;
    let end = increase(start, SHARED_PAGE_BYTES)?;
    stream.end = stream.end.max(end);
    let range = KeyRange::new(&gap_key(start)[..]..&gap_key(end)[..]);
    for key in records::keys(pages, tree, range, usize::MAX)? {
        let gap: Fragment = records::require(pages, tree, &key)?;
        stream.gap_bytes = reduce(stream.gap_bytes, gap.length.into())?;
        records::delete_listed(pages, tree, &key)?;
    }
    Ok(())
}
