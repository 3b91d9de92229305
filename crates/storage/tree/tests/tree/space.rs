use std::collections::BTreeSet;

use candor_store::{PAGE_BYTES, PageId};
use candor_tree::space::{self, Extent, GROUP_PAGES, MAX_PAGES};
use candor_tree::{Tree, TreeError};
use rand::RngExt;

use crate::memory::{Memory, seeded};

fn allocate(memory: &mut Memory, want: u32) -> Extent {
    memory.run(|pages| space::allocate_run(pages, want))
}

fn extent(start: u32, length: u32) -> Extent {
    let start = PageId(start);
    Extent { start, length }
}

fn free(memory: &mut Memory, extent: Extent) {
    memory.run(|pages| space::free(pages, extent));
}

fn fill_groups(memory: &mut Memory, groups: u32) -> Vec<Extent> {
    (0..groups).map(|_| allocate(memory, u32::MAX)).collect()
}

#[test]
fn a_new_database_hands_out_adjacent_runs_after_the_fixed_roots() {
    let mut memory = Memory::default();
    assert_eq!(memory.usage().allocated, 0);
    let first = Tree::fixed(3).root().0 + 1;
    assert_eq!(allocate(&mut memory, 5), extent(first, 5));
    assert_eq!(allocate(&mut memory, 16), extent(first + 5, 16));
    assert_eq!(memory.usage().allocated, 21);
}

#[test]
fn a_run_goes_to_the_lowest_place_where_it_fits() {
    let mut random = seeded(1);
    let mut memory = Memory::interrupting(1);
    let mut free_pages = BTreeSet::new();
    let mut held: Vec<Extent> = Vec::new();
    for _ in 0..5000 {
        if held.len() > random.random_range(0..200) {
            let extent = held.swap_remove(random.random_range(0..held.len()));
            free(&mut memory, extent);
            free_pages.extend(extent.pages());
            continue;
        }
        let longest = [4, 20, 150][random.random_range(0..3)];
        let want = random.random_range(1..=longest);
        let all_free = |run: &Extent| run.pages().all(|page| free_pages.contains(&page));
        let mut runs = free_pages.iter().map(|page| extent(page.0, want));
        let first_fit = runs.find(all_free);
        let high_water = memory.usage().high_water;
        let got = allocate(&mut memory, want);
        match first_fit {
            Some(expected) => assert_eq!(got, expected),
            None if got.start.0 == high_water => assert_eq!(got.length, want),
            None => assert!(all_free(&got) && (1..want).contains(&got.length)),
        }
        for page in got.pages() {
            free_pages.remove(&page);
        }
        held.push(got);
        assert_eq!(memory.usage().free as usize, free_pages.len());
    }
}

#[test]
fn fragments_are_used_only_once_they_are_a_fair_share_of_the_file() {
    let mut memory = Memory::default();
    let start = allocate(&mut memory, 1000).start.0;
    (0..10).for_each(|n| free(&mut memory, extent(start + 4 * n, 2)));
    assert_eq!(allocate(&mut memory, 8), extent(start + 1000, 8));
    (10..100).for_each(|n| free(&mut memory, extent(start + 4 * n, 2)));
    assert_eq!(allocate(&mut memory, 8), extent(start, 2));
}

#[test]
fn only_allocated_pages_can_be_freed() {
    let mut memory = Memory::default();
    fill_groups(&mut memory, 1);
    let last = allocate(&mut memory, 10).start.0;
    free(&mut memory, extent(100, 4));
    assert!((100..104).all(|page| !memory.cost.touched.contains(&PageId(page))));
    let second_bitmap = 1 + GROUP_PAGES;
    for (wrong, culprit) in [
        (extent(100, 1), 100),
        (extent(98, 3), 100),
        (extent(0, 1), 0),
        (extent(3, 1), 3),
        (extent(second_bitmap - 2, 5), second_bitmap),
        (extent(last, 11), last + 10),
        (extent(u32::MAX, u32::MAX), u32::MAX),
    ] {
        let page = PageId(culprit);
        let result = memory.try_run(|pages| space::free(pages, wrong));
        assert_eq!(result, Err(TreeError::NotAllocated { page }));
    }
}

#[test]
fn allocation_steps_around_a_damaged_bitmap() {
    let mut memory = Memory::default();
    let groups = fill_groups(&mut memory, 2);
    let holes = [0, 1].map(|group| extent(groups[group].start.0 + 9, 4));
    holes.iter().for_each(|&hole| free(&mut memory, hole));
    memory.damaged.insert(PageId(1));
    assert_eq!(allocate(&mut memory, 4), holes[1]);
    assert_eq!(allocate(&mut memory, 4), extent(2 + 2 * GROUP_PAGES, 4));
    memory.damaged.clear();
    assert_eq!(allocate(&mut memory, 4), holes[0]);
}

#[test]
fn a_fragmented_200_gigabytes_is_not_searched_again_and_again() {
    let mut memory = Memory::default();
    let count = (200_000_000_000 / PAGE_BYTES as u64) as u32 / GROUP_PAGES;
    // Every group once had a long run, and has only single pages left.
    for group in fill_groups(&mut memory, count) {
        free(&mut memory, extent(group.start.0, 16));
        (1..40).for_each(|n| free(&mut memory, extent(group.start.0 + 100 * n, 1)));
    }
    for _ in 0..count {
        allocate(&mut memory, 16);
        assert!(memory.cost.touched.len() <= 3);
    }
    allocate(&mut memory, 16);
    allocate(&mut memory, 16);
    assert_eq!(memory.cost.touched.len(), 1);
}

#[test]
fn a_full_database_says_so_and_still_reuses_pages() {
    let mut memory = Memory::default();
    fill_groups(&mut memory, MAX_PAGES / GROUP_PAGES);
    let result = memory.try_run(|pages| space::allocate(pages));
    assert_eq!(result, Err(TreeError::Full));
    let hole = extent(MAX_PAGES - 3, 3);
    free(&mut memory, hole);
    assert_eq!(allocate(&mut memory, 16), hole);
}
