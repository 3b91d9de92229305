//! Lost writes under a real B+tree and real free space.

use candor_disk::{Disk, Fault, FileKind, Outcome, Request};
use candor_store::{Damage, Interrupt, Lsn, PageId, ReadPages};
use candor_tree::space::{self, Extent};
use candor_tree::{Tree, TreeError};

use crate::harness::{Node, fault};

const TREE: Tree = Tree::fixed(0);

fn empty_leader() -> Node {
    let mut node = Node::follower();
    node.open_epoch(1);
    node
}

fn value_of(key: u8) -> Vec<u8> {
    vec![key; 1500]
}

fn tree_pages(node: &mut Node) -> Vec<PageId> {
    let list = |pages: &mut dyn ReadPages| {
        let mut found = Vec::new();
        TREE.check(pages, |page| found.push(page)).map(|()| found)
    };
    node.query(list).unwrap()
}

fn look_up(node: &mut Node, key: u8) -> Result<Option<Vec<u8>>, TreeError> {
    node.query(|pages| Ok(TREE.get(pages, &[key])?.map(<[u8]>::to_vec)))
}

#[derive(Clone, Copy, PartialEq)]
enum Part {
    OldHalf,
    NewHalf,
    Parent,
}

fn lose_part_of_a_split(part: Part) {
    let mut node = empty_leader();
    // Falling keys, so that a split moves entries. Stop at the first split below the root.
    let mut keys = Vec::new();
    let before = loop {
        node.save();
        let before: Vec<_> = (tree_pages(&mut node).into_iter())
            .map(|page| (page, node.version(page)))
            .collect();
        let key = 200 - keys.len() as u8;
        node.propose(|pages| TREE.put(pages, &[key], &value_of(key)))
            .unwrap();
        keys.push(key);
        if before.len() == 3 && node.history.last().unwrap().pages().count() > 1 {
            break before;
        }
        node.commit_all();
    };
    node.commit_all();
    let split = node.end().last;
    let version_before = |page| before.iter().find(|old| old.0 == page).map(|old| old.1);
    let part_of = |page| match version_before(page) {
        _ if page == TREE.root() => Part::Parent,
        Some(_) => Part::OldHalf,
        None => Part::NewHalf,
    };
    let mut changed = tree_pages(&mut node);
    changed.retain(|&page| node.version(page) == split);
    assert_eq!(changed.len(), 3);
    let victim = changed.into_iter().find(|&page| part_of(page) == part);
    let victim = victim.unwrap();

    lose_only(&mut node, victim);
    let damage = version_before(victim).map_or(Damage::Blank, |found| Damage::Stale { found });
    node.cache.clear();
    let mut refused = 0;
    for &key in &keys {
        match look_up(&mut node, key) {
            Err(error) => {
                assert_eq!(error, Interrupt::Damaged(victim).into());
                refused += 1;
            }
            Ok(found) => assert_eq!(found, Some(value_of(key))),
        }
    }
    assert_eq!(node.faults(), [fault(victim.0, split, damage)]);
    assert!(refused > 0);
    assert_eq!(refused == keys.len(), part == Part::Parent);

    node.assert_repairs(&[victim.0]);
    assert_eq!(tree_pages(&mut node).len(), 4);
    for key in keys {
        assert_eq!(look_up(&mut node, key), Ok(Some(value_of(key))));
    }
}

/// Takes a checkpoint, and loses this page alone, though it may share a write with its neighbours.
fn lose_only(node: &mut Node, victim: PageId) {
    node.request_checkpoint();
    node.lose_next_write_of(victim.0);
    let is_page_write = |request: &Request| {
        matches!(request, Request::Write { .. }) && request.file().kind == FileKind::Pages
    };
    for (id, request) in node.settle_but(is_page_write) {
        if let Request::Write {
            file, offset, data, ..
        } = request
        {
            for (index, page) in data.chunks(1).enumerate() {
                let offset = offset + PageId(index as u32).offset();
                node.disk.write(file, offset, page).unwrap();
            }
        }
        node.complete(id, Ok(Outcome::Done));
    }
    node.save();
    assert_eq!(node.strikes(Fault::Drop), 1);
    assert_eq!(node.harmed_pages(), [victim.0]);
    // A later page makes the file long enough to hold a lost new one.
    node.fill(100, 1);
    node.save();
}

#[test]
fn a_split_that_lost_its_old_half_is_caught() {
    lose_part_of_a_split(Part::OldHalf);
}

#[test]
fn a_split_that_lost_its_new_half_is_caught() {
    lose_part_of_a_split(Part::NewHalf);
}

#[test]
fn a_split_that_lost_its_parent_is_caught() {
    lose_part_of_a_split(Part::Parent);
}

fn allocate_filled(node: &mut Node, value: u8) -> (PageId, Lsn) {
    let page = node.propose(|pages| {
        let page = space::allocate(pages)?;
        pages.overwrite(page)?[..100].fill(value);
        Ok::<_, TreeError>(page)
    });
    node.commit_all();
    (page.unwrap(), node.end().last)
}

#[test]
fn a_lost_write_to_a_freed_and_reused_page_does_not_show_its_last_owner() {
    let mut node = empty_leader();
    let (page, found) = allocate_filled(&mut node, 1);
    node.save();
    node.propose(|pages| space::free(pages, Extent::single(page)))
        .unwrap();
    node.commit_all();
    node.save();
    let (reused, expected) = allocate_filled(&mut node, 2);
    assert_eq!(reused, page);

    lose_only(&mut node, page);
    node.assert_catches(&fault(page.0, expected, Damage::Stale { found }));
    node.assert_repairs(&[page.0]);
    assert_eq!(node.get_from_disk(page.0).unwrap()[..100], [2; 100]);
}

#[test]
fn a_missed_page_is_loaded_however_many_hints_follow_it() {
    let mut node = Node::leader();
    node.fill(3, 1);
    node.save();
    node.cache.clear();
    let mut attempts = 0;
    let read = node.query(|pages| {
        attempts += 1;
        assert!(attempts <= 2, "the page was not loaded");
        let read = pages.read(PageId(3)).map(drop);
        (1000..2000).for_each(|page| pages.prefetch(PageId(page)));
        read
    });
    assert_eq!((read, attempts), (Ok(()), 2));
}
