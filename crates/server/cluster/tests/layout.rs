use std::collections::{BTreeMap, BTreeSet};

use candor_cluster::{Layout, LayoutError, StorageSecret};
use candor_disk::DatabaseId;
use candor_replica::NodeId;

fn layout(nodes: u32, databases: u32) -> Layout {
    Layout {
        cluster_id: [7; 16],
        added: Default::default(),
        secret_fingerprint: [2; 16],
        racks: Default::default(),
        nodes: (1..=nodes).map(NodeId).collect(),
        databases,
        log_bytes: 32 << 20,
    }
}

fn changed(change: impl FnOnce(&mut Layout)) -> Layout {
    let mut layout = layout(3, 6);
    change(&mut layout);
    layout
}

/// The most that any of the nodes was chosen, less the least.
fn spread(nodes: &[NodeId], chosen: impl Iterator<Item = NodeId>) -> u32 {
    let mut counts: BTreeMap<_, u32> = nodes.iter().map(|node| (*node, 0)).collect();
    for node in chosen {
        *counts.get_mut(&node).unwrap() += 1;
    }
    counts.values().max().unwrap() - counts.values().min().unwrap()
}

#[test]
fn each_limit_is_enforced_at_its_edge() {
    assert_eq!(layout(3, 1).validate(), Ok(()));
    assert_eq!(layout(3, 65_536).validate(), Ok(()));
    assert_eq!(layout(2, 6).validate(), Err(LayoutError::TooFewNodes(2)));
    let repeated = changed(|layout| layout.nodes.push(NodeId(2)));
    assert_eq!(
        repeated.validate(),
        Err(LayoutError::RepeatedNode(NodeId(2)))
    );
    for count in [0, 65_537] {
        assert_eq!(
            layout(3, count).validate(),
            Err(LayoutError::DatabaseCount(count))
        );
    }
    for bytes in [31 << 20, (32 << 20) + 4096] {
        let layout = changed(|layout| layout.log_bytes = bytes);
        assert_eq!(layout.validate(), Err(LayoutError::LogSize(bytes)));
    }
}

#[test]
fn every_field_changes_the_fingerprint() {
    let layouts = [
        layout(3, 6),
        layout(4, 6),
        layout(3, 7),
        changed(|layout| layout.nodes.reverse()),
        changed(|layout| layout.cluster_id[15] = 0),
        changed(|layout| layout.log_bytes *= 2),
        changed(|layout| layout.secret_fingerprint[15] = 0),
    ];
    let fingerprints: BTreeSet<_> = layouts.iter().map(Layout::fingerprint).collect();
    assert_eq!(fingerprints.len(), layouts.len());
}

#[test]
fn no_two_databases_share_an_identity() {
    let layouts = [layout(3, 6), changed(|layout| layout.cluster_id[0] = 0)];
    let mut values = BTreeSet::new();
    for secret in [StorageSecret([1; 32]), StorageSecret([2; 32])] {
        values.insert(secret.fingerprint());
        for layout in &layouts {
            values.extend(
                layout
                    .database_ids()
                    .map(|id| secret.identity(layout, id).0),
            );
        }
    }
    assert_eq!(values.len(), 2 * (1 + 12));
}

#[test]
fn slots_fall_in_contiguous_equal_ranges() {
    for databases in [1, 6, 1000, 65_535, 65_536] {
        let layout = layout(3, databases);
        let table: Vec<_> = (0..=u16::MAX)
            .map(|slot| layout.database_of(slot))
            .collect();
        let ranges = || table.chunk_by(PartialEq::eq);
        assert!(ranges().map(|range| range[0]).eq(layout.database_ids()));
        let least = 65_536 / databases as usize;
        assert!(ranges().all(|range| (least..=least + 1).contains(&range.len())));
    }
}

#[test]
fn copies_and_a_dead_nodes_work_are_spread_evenly() {
    for (nodes, databases) in (3..=12).flat_map(|nodes| (1..=300).map(move |count| (nodes, count)))
    {
        let layout = layout(nodes, databases);
        let placed: Vec<_> = layout.database_ids().map(|id| layout.copies(id)).collect();
        assert!(
            placed
                .iter()
                .all(|copies| BTreeSet::from_iter(copies).len() == 3)
        );
        assert!(spread(&layout.nodes, placed.iter().map(|copies| copies[0])) <= 1);
        let allowed = match databases {
            _ if databases.is_multiple_of(nodes) => 0,
            _ if databases < nodes => 1,
            _ => 3,
        };
        assert!(
            spread(&layout.nodes, placed.concat().into_iter()) <= allowed,
            "{layout:?}"
        );
        for dead in &layout.nodes {
            let mut others = layout.nodes.clone();
            others.retain(|node| node != dead);
            let orphans = placed.iter().filter(|copies| copies[0] == *dead);
            assert!(
                spread(&others, orphans.map(|copies| copies[1])) <= 1,
                "{layout:?}"
            );
        }
    }
}

/// Existing clusters find their mail by these values.
#[test]
fn placement_and_identities_never_change() {
    let layout = layout(4, 10);
    let numbers = |id| {
        layout
            .copies(id)
            .iter()
            .fold(0, |digits, node| digits * 10 + node.0)
    };
    let placed: Vec<_> = layout.database_ids().map(numbers).collect();
    assert_eq!(placed, [123, 234, 341, 412, 134, 241, 312, 423, 142, 324]);
    let identity = u128::from_be_bytes(StorageSecret([9; 32]).identity(&layout, DatabaseId(1)).0);
    assert_eq!(identity, 0x84edd423df593e267f1adc0c8ab851e3);
}
