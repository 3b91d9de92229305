//! What the cache keeps, when there is not room for everything.

use std::ops::Range;

use candor_store::{PAGE_BYTES, PageCache, PageId, WritePages};

use crate::harness::{JOB, Node, config, new_disk};

const CACHE_PAGES: u32 = 200;

fn write_body(node: &mut Node, body: Range<u32>) {
    let fill = |pages: &mut dyn WritePages| {
        (body.clone()).try_for_each(|page| pages.overwrite(PageId(page)).map(|it| it.fill(7)))
    };
    node.propose(fill).unwrap();
    node.commit_all();
    node.save();
}

fn is_in_memory(node: &mut Node, page: u32) -> bool {
    let result = (node.store).read(JOB, |pages| pages.read(PageId(page)).map(drop));
    result.is_ok()
}

#[test]
fn a_flood_of_long_bodies_does_not_push_out_the_short_ones() {
    let cache = PageCache::new(CACHE_PAGES as usize * PAGE_BYTES);
    let mut node = Node::create(new_disk(0), config(1), cache);
    node.open_epoch(1);
    let flood = |node: &mut Node, first: u32| {
        for start in (first..first + 4 * CACHE_PAGES).step_by(16) {
            write_body(node, start..start + 16);
        }
    };
    flood(&mut node, 1000);
    (0..50).for_each(|page| write_body(&mut node, page..page + 1));
    flood(&mut node, 2000);
    assert!((0..50).all(|page| is_in_memory(&mut node, page)));
    assert!(!is_in_memory(&mut node, 2000));
}

#[test]
fn pages_that_only_earlier_attempts_read_do_not_make_a_job_too_large() {
    const ATTEMPTS: u32 = 12;
    const PAGES: u32 = candor_store::MAX_JOB_PAGES as u32 / 8;
    let mut node = Node::leader();
    (0..ATTEMPTS).for_each(|page| _ = node.fill(page, 7));
    node.save();
    node.restart();
    let mut attempts = 0;
    let first_byte = node.query(|pages| {
        attempts += 1;
        for page in attempts * PAGES..(attempts + 1) * PAGES {
            pages.read(PageId(page))?;
        }
        pages
            .read(PageId(attempts.min(ATTEMPTS) - 1))
            .map(|it| it[0])
    });
    assert_eq!((first_byte, attempts), (Ok(7), ATTEMPTS + 1));
}

#[test]
fn a_job_gets_the_page_that_it_missed_though_it_then_reads_all_that_it_may() {
    let mut node = Node::leader();
    node.fill(0, 7);
    node.save();
    node.restart();
    let mut attempts = 0;
    let first_byte = node.query(|pages| {
        attempts += 1;
        assert!(attempts <= 2, "the page was not loaded");
        let first_byte = pages.read(PageId(0)).map(|it| it[0]);
        for page in (1000..).take(candor_store::MAX_JOB_PAGES) {
            _ = pages.read(PageId(page));
        }
        first_byte
    });
    assert_eq!((first_byte, attempts), (Ok(7), 2));
}
