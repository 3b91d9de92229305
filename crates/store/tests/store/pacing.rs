//! Writers do not wait for a checkpoint, even on a disk that is slow to answer.

use candor_store::{Config, Interrupt, PageId, WritePages};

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
    let mut node = Node::leader_on(new_disk(0), config);
    let mut asked = Vec::new();
    for round in 0..250 {
        let deliver = |pages: &mut dyn WritePages| -> Result<(), Interrupt> {
            for at in round * BODY_PAGES..(round + 1) * BODY_PAGES {
                pages.overwrite(PageId(FIRST_BODY + at))?.fill(7);
                pages.overwrite(PageId(at % INDEX_PAGES * 2))?[0] = 1;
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
