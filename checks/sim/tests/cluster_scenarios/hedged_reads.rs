//! The active's disk is late with a page, so a peer is asked too.

use candor_disk::{FileKind, Operation, Rule};
use candor_replica::NodeId;
use candor_sim::cluster::Cluster;
use candor_store::PageId;

use crate::damage::*;
use crate::{PROMPT, SECOND, scenario};

/// Returns a page of cold mail, whose next read on the active takes a second.
fn late_page(cluster: &mut Cluster, active: NodeId) -> PageId {
    cluster.set_repair(unscrubbed());
    stop_clients(cluster);
    let page = new_body_page(cluster, COLD);
    cluster.save(&candor_sim::cluster::NODES);
    cluster.drop_page_cache(active);
    let stall = Rule::stall(cluster.file(FileKind::Pages), Operation::Read, SECOND);
    cluster.disk(active).script(stall.touching(bytes_of(page)));
    page
}

#[test]
fn a_late_read_holds_no_reader_up_and_blames_no_disk() {
    scenario(|cluster, [active, ..]| {
        late_page(cluster, active);
        assert!(cluster.read_inbox(active, COLD).unwrap() < PROMPT);
        cluster.run_for(2 * SECOND);
        let counts = counts(cluster, active);
        assert!(counts.hedged_pages > 0);
        assert_eq!((counts.pages_detected, counts.sources_refused), (0, 0));
        assert_eq!(cluster.status(active).unwrap().pages_unconfirmed, 0);
    });
}

#[test]
fn a_page_that_is_late_and_bad_is_still_found_and_the_other_peer_stands_in_for_a_bad_one() {
    scenario(|cluster, [active, one, _]| {
        let page = late_page(cluster, active);
        rot_page(cluster, active, page);
        rot_page(cluster, one, page);
        cluster.drop_page_cache(one);
        assert!(cluster.read_inbox(active, COLD).unwrap() < 2 * PROMPT);
        assert_eq!(counts(cluster, active).pages_detected, 0);
        assert_mended_within(cluster, &[active], 2 * SECOND);
        assert_eq!(counts(cluster, active).pages_detected, 1);
    });
}
