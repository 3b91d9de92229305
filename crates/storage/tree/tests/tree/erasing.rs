use candor_tree::Tree;
use rand::seq::SliceRandom;

use crate::memory::{Memory, seeded};

const ENTRIES: u16 = 200;
const MARK: &[u8] = b"entry ";

/// The entries whose value any page holds, whether that page is free or not.
fn readable(memory: &Memory) -> Vec<u16> {
    let windows = (memory.committed.values()).flat_map(|page| page.windows(MARK.len() + 2));
    let numbers = windows.filter_map(|it| it.strip_prefix(MARK)?.try_into().ok());
    let mut found = Vec::from_iter(numbers.map(u16::from_be_bytes));
    found.sort_unstable();
    found
}

#[test]
fn no_page_keeps_an_entry_that_was_deleted_or_has_moved() {
    for seed in 0..3 {
        let (random, mut memory) = (&mut seeded(seed), Memory::default());
        let tree = memory.run(|pages| Tree::create(pages));
        let mut numbers = Vec::from_iter(0..ENTRIES);
        for number in &numbers {
            let key = number.to_be_bytes();
            let value = [MARK, &key, &[7; 1000]].concat();
            memory.run(|pages| tree.put(pages, &key, &value));
        }
        // In order, leaves run empty. Otherwise they merge.
        if seed > 0 {
            numbers.shuffle(random);
        }
        while !numbers.is_empty() {
            for number in numbers.split_off(numbers.len() - 20) {
                memory.run(|pages| tree.delete(pages, &number.to_be_bytes()));
            }
            let mut left = numbers.clone();
            left.sort_unstable();
            assert_eq!(readable(&memory), left);
        }
    }
}
