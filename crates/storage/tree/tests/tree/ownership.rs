//! Who owns which page.

use std::collections::BTreeSet;

use candor_store::PageId;
use candor_tree::value::{self, Value};
use candor_tree::{Tree, space};

use crate::memory::Memory;

/// Checks the tree, in steps, and lists its pages.
pub fn tree_pages(memory: &mut Memory, tree: Tree) -> Vec<PageId> {
    let mut all = Vec::new();
    let mut next = Some(Vec::new());
    while let Some(from) = next {
        let seen;
        (next, seen) = memory.run(|pages| {
            let mut seen = Vec::new();
            let next = tree.check_step(pages, &from, 50, |page| seen.push(page))?;
            Ok((next, seen))
        });
        all.extend(seen);
    }
    all
}

pub fn body_pages(memory: &mut Memory, value: Value) -> Vec<PageId> {
    memory.run(|pages| {
        let mut seen = Vec::new();
        value.visit_pages(pages, |page| seen.push(page))?;
        Ok(seen)
    })
}

pub fn drafts(memory: &mut Memory) -> Vec<(Tree, Vec<u8>)> {
    memory.run(|pages| {
        let mut seen = Vec::new();
        value::visit_drafts(pages, |draft| seen.push((draft.tree, draft.key.to_vec())))?;
        Ok(seen)
    })
}

/// The allocated pages are exactly those of these trees and values and of the drafts, and no page
/// has two owners.
pub fn assert_all_owned_once(memory: &mut Memory, trees: &[Tree], finished: &[Value]) {
    let mut owned = tree_pages(memory, Tree::DRAFTS);
    for &tree in trees {
        owned.extend(tree_pages(memory, tree));
    }
    for &value in finished {
        owned.extend(body_pages(memory, value));
    }
    for (tree, key) in drafts(memory) {
        owned.extend(body_pages(memory, Value::new(tree, &key)));
    }
    owned.retain(|&page| !space::is_reserved(page));
    owned.sort();

    let usage = memory.usage();
    let allocated: BTreeSet<_> = (0..usage.high_water)
        .map(PageId)
        .filter(|&page| memory.run(|pages| space::is_allocated(pages, page)))
        .collect();
    assert_eq!(owned, Vec::from_iter(allocated));
    assert_eq!(owned.len(), usage.allocated as usize);
}
