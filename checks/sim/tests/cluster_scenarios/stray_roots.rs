//! Misdirected writes leave forged roots on a copy that has nothing of its own yet (I10).

use std::sync::Arc;

use candor_disk::{Buffer, Disk, FileKind};
use candor_replica::NodeId;
use candor_sim::cluster::Cluster;
use candor_store::{FORMAT, Identity, PAGE_BYTES, reseal};

use crate::{SECOND, scenario_of};

/// Empties the disk, forges a root in each of the slots, and says whether the copy then opens.
fn opens_with_stray_roots(cluster: &mut Cluster, node: NodeId, slots: &[u64]) -> bool {
    let mut root = [1; 128];
    root[16..20].copy_from_slice(b"CdRt");
    root[20..24].copy_from_slice(&FORMAT.to_le_bytes());
    root[40..44].copy_from_slice(&128u32.to_le_bytes());
    reseal(&mut root, Identity([0; 16]));
    cluster.wipe_disk(node);
    for slot in slots {
        let (file, offset) = (cluster.file(FileKind::Root), slot * 2 * PAGE_BYTES as u64);
        let block = Arc::new(Buffer::padded(&root));
        (cluster.disk(node).inner().write(file, offset, &[block])).unwrap();
    }
    cluster.start(node);
    cluster.run_until(10 * SECOND, |it| it.status(node).is_some())
}

#[test]
fn an_empty_copy_with_one_stray_root_is_rebuilt() {
    for slot in 0..2 {
        scenario_of(0, |cluster, [_, passive, _]| {
            assert!(opens_with_stray_roots(cluster, passive, &[slot]));
        });
    }
}

#[test]
fn an_empty_copy_with_two_stray_roots_is_rebuilt() {
    scenario_of(0, |cluster, [_, passive, _]| {
        assert!(opens_with_stray_roots(cluster, passive, &[0, 1]));
    });
}
