//! The coordinator's records. Whatever decodes must survive a round trip. An assignment is then
//! shown to three live copies, as if someone had edited it by hand, and again after a restart.

use std::fmt::Debug;

use candor_cluster::Layout;
use candor_cluster::fuzzing::{Commits, Record};
use candor_disk::DatabaseId;
use candor_replica::{Assignment, NodeId};

use crate::rigs::trio::{NODES, Trio};

pub fn run(input: &[u8]) {
    round_trip::<Commits>(input);
    if let Some(layout) = round_trip::<Layout>(input).filter(|layout| layout.validate().is_ok()) {
        for slot in [0, 1000, u16::MAX] {
            let mut copies = layout.copies(layout.database_of(slot));
            copies.sort();
            copies.dedup();
            assert_eq!(copies.len(), 3);
        }
    }
    if let Some(assignment) = round_trip::<Assignment>(input) {
        let mut trio = Trio::with_mail();
        trio.reassign(assignment.clone());
        trio.tick(25);
        trio.restart(NodeId(0));
        trio.reassign(assignment);
        trio.tick(25);
    }
}

fn round_trip<R: Record + PartialEq + Debug>(input: &[u8]) -> Option<R> {
    let record = R::decode("key", input).ok()?;
    assert_eq!(R::decode("key", &record.encode()).unwrap(), record);
    Some(record)
}

pub fn seeds() -> Vec<Vec<u8>> {
    let layout = Layout {
        cluster_id: [1; 16],
        added: Default::default(),
        secret_fingerprint: [2; 16],
        racks: Default::default(),
        nodes: NODES.into(),
        databases: 8,
        log_bytes: 32 << 20,
    };
    let records = [
        layout.encode(),
        Commits::from([(DatabaseId(1), Default::default())]).encode(),
        Assignment::new(NODES.into()).encode(),
        Trio::with_mail().assignment.encode(),
    ];
    records.map(|record| record.to_vec()).into()
}
