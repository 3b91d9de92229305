use std::collections::BTreeMap;

use candor_tree::Tree;

use crate::btree::compare_with_model;
use crate::memory::Memory;
use crate::ownership::tree_pages;

#[test]
fn a_tree_with_a_head_behaves_like_an_ordered_map_under_interrupts() {
    for (seed, bound) in [(0, 200), (1, 2), (2, 200)] {
        compare_with_model(seed, Some(bound));
    }
}

/// Every 40th of its 2,000 keys has a newer value in the head.
fn with_newer_values() -> (Memory, Tree, BTreeMap<Vec<u8>, Vec<u8>>) {
    let (mut memory, mut model) = (Memory::default(), BTreeMap::new());
    let tree = memory.run(|pages| Tree::create(pages));
    for (step, value) in [(1, [1; 100]), (40, [2; 100])] {
        for key in (0..2000).step_by(step).map(u32::to_be_bytes) {
            memory.run(|pages| tree.put(pages, &key, &value));
            model.insert(key.to_vec(), value.to_vec());
        }
        memory.run(|pages| tree.ensure_head(pages, 1));
    }
    (memory, tree, model)
}

#[test]
fn puts_for_many_leaves_change_only_the_head() {
    let (mut memory, tree, _) = with_newer_values();
    let before = memory.committed.clone();
    for key in (1..2000).step_by(100).map(u32::to_be_bytes) {
        memory.run(|pages| tree.put(pages, &key, &[3; 50]));
    }
    let changed = (memory.committed.iter()).filter(|(page, now)| before.get(page) != Some(now));
    assert!(changed.map(|it| *it.0).eq([tree.root()]));
}

#[test]
fn a_survey_meets_each_key_once_with_its_newest_value() {
    let (mut memory, tree, model) = with_newer_values();
    let (mut met, mut next) = (BTreeMap::new(), Some(Vec::new()));
    while let Some(from) = next {
        let stretch = memory.run(|pages| {
            tree.survey(pages, &from, |(key, value)| {
                assert!(met.insert(key.to_vec(), value.to_vec()).is_none());
            })
        });
        assert_eq!(stretch.path[0], tree.root());
        next = stretch.end;
    }
    assert!(met == model);
}

#[test]
fn destroying_a_tree_frees_its_head_and_its_base() {
    let (mut memory, tree, _) = with_newer_values();
    assert!(tree_pages(&mut memory, tree).len() > 10);
    memory.run_steps(|pages| tree.destroy(pages, 3));
    assert_eq!(memory.usage().allocated, 0);
}
