//! When pages are written, and in how many requests.

use candor_disk::{FileKind, Request};
use candor_store::{Config, Interrupt, PAYLOAD_BYTES, PageCache, PageId, WritePages};

use crate::harness::{JOB, Node, config, new_disk};

const BODY_PAGES: u32 = 16;
const INDEX_PAGES: u32 = 1000;
const FIRST_BODY: u32 = 2 * INDEX_PAGES;

/// In each round the disk answers all that it was asked in the last, and a body is delivered.
#[test]
fn deliveries_go_on_while_checkpoints_write_many_scattered_pages() {
    let config = Config {
        log_bytes: 64 << 20,
        ..config(1)
    };
    let mut node = Node::create(new_disk(0), config, PageCache::new(256 << 20));
    node.open_epoch(1);
    for page in 0..INDEX_PAGES {
        node.edit(2 * page, 1);
    }
    node.save();
    let mut asked = Vec::new();
    for round in 0..250 {
        let deliver = |pages: &mut dyn WritePages| -> Result<(), Interrupt> {
            for at in round * BODY_PAGES..(round + 1) * BODY_PAGES {
                pages.overwrite(PageId(FIRST_BODY + at))?.fill(7);
                pages.edit(PageId(at % INDEX_PAGES * 2))?[0] += 1;
            }
            Ok(())
        };
        assert_eq!(node.store.write(JOB, deliver), Ok(()), "in round {round}");
        let end = node.end().position;
        node.store.commit(end);
        node.release(asked);
        asked = node.settle_but(|_| true);
    }
    assert!(node.checkpoint().position.0 > 40 << 20);
}

#[test]
fn adjacent_bodies_share_one_write_however_little_their_last_pages_hold() {
    let mut node = Node::leader();
    node.save();
    let bodies = |pages: &mut dyn WritePages| -> Result<(), Interrupt> {
        for at in 0..40 {
            let bytes = if at % 4 == 3 { 10 } else { PAYLOAD_BYTES };
            pages.overwrite(PageId(FIRST_BODY + at))?[..bytes].fill(7);
        }
        Ok(())
    };
    node.propose(bodies).unwrap();
    let end = node.end().position;
    node.store.commit(end);
    let asked = node.settle_but(|request| request.file().kind == FileKind::Pages);
    assert!(matches!(&asked[..], [(_, Request::Write { data, .. })] if data.len() == 40));
}
