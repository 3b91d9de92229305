//! The log that changed a page is kept until the page has been read back.

use candor_store::{Config, Event, Interrupt, MIN_LOG_BYTES, PageId, ReadId};

use crate::harness::{JOB, Node, config, new_disk};

fn reading_back() -> Node {
    Node::leader_on(
        new_disk(0),
        Config {
            reads_back: true,
            ..config(1)
        },
    )
}

/// Returns false if the writer was made to wait before the log had grown by a whole ring.
fn try_to_lap(node: &mut Node) -> bool {
    let goal = node.end().position + MIN_LOG_BYTES;
    while node.end().position < goal {
        let value = node.end().position.0 as u8 | 1;
        let fill = |pages: &mut dyn candor_store::WritePages| {
            pages.overwrite(PageId(20)).map(|bytes| bytes.fill(value))
        };
        if node.store.write(JOB, fill) == Err(Interrupt::Wait) {
            node.settle();
            return false;
        }
        node.commit_all();
    }
    true
}

#[test]
fn writers_wait_until_the_pages_of_the_oldest_log_have_been_read_back() {
    let mut node = reading_back();
    assert_eq!(node.begin_read_back(), None, "the cache might still answer");
    let stale = node.make_stale(3, 1);
    assert!(!node.is_read_back_late());
    assert!(!try_to_lap(&mut node));
    assert!(node.is_read_back_late());
    assert!(node.log_start() <= stale.expected.position);

    let pages = node.begin_read_back().unwrap();
    assert!((0..8).all(|page| pages.contains(page)));
    assert_eq!(node.begin_read_back(), None);
    node.cache.clear();
    assert_eq!(
        node.inspect(ReadId(1), pages.iter().map(PageId).collect()),
        []
    );
    node.settle();
    assert_eq!(node.faults(), [stale]);

    let is_woken = |node: &Node| node.events.iter().any(|it| matches!(it, Event::Ready(JOB)));
    node.events.clear();
    node.save();
    assert!(!is_woken(&node));
    node.finish_read_back();
    while node.begin_read_back().is_some() {
        node.finish_read_back();
    }
    node.settle();
    assert!(is_woken(&node));
}

#[test]
fn a_restart_forgets_no_page_that_has_yet_to_be_read_back() {
    let mut node = reading_back();
    assert!(!try_to_lap(&mut node));
    node.begin_read_back().unwrap();
    node.save();
    node.restart();
    assert!(!node.has_room_to_append());
    let pages = node.begin_read_back().unwrap();
    assert_eq!(Vec::from_iter(pages), [0, 1, 2, 3, 4, 5, 6, 7, 20]);
    node.finish_read_back();
    assert!(node.has_room_to_append());
}

#[test]
fn without_read_back_the_ring_is_recycled_freely() {
    let mut node = Node::leader();
    assert!(try_to_lap(&mut node));
    assert_eq!(node.begin_read_back(), None);
}

#[test]
fn a_segment_that_writers_wait_for_takes_few_requests_and_scrubs_clean() {
    let config = Config {
        reads_back: true,
        log_bytes: 32 << 20,
        ..config(1)
    };
    let mut node = Node::leader_on(new_disk(0), config);
    while try_to_lap(&mut node) {}
    node.begin_read_back().unwrap();
    let log = node.log_due_for_segment().unwrap();
    assert!(log.end - log.start > 6 << 20);
    node.write_segment(log, false);
    let mut rounds = 0;
    while let asked @ [_, ..] = &node.settle_but(|_| true)[..] {
        node.release(asked.to_vec());
        rounds += 1;
    }
    assert!(node.has_segments());
    assert!(rounds <= 13, "{rounds} requests in a row");

    node.begin_segment_scrub();
    while node.segment_scrub_bytes().is_some() {
        node.scrub_segment();
        node.settle();
    }
    assert_eq!(node.damaged_segments(), 0);
}
