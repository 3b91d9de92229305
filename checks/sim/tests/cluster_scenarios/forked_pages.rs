//! A page of another history has the right number, version and tag, but other mail.
//!
//! The simulator cannot revert a process, so these scenarios write the page that such a fork leaves.

use std::panic;
use std::sync::Arc;

use candor_disk::{Disk, FileKind};
use candor_replica::NodeId;
use candor_sim::cluster::Cluster;
use candor_store::sabotage::Sabotage;
use candor_store::{Identity, PAGE_BYTES, PageId, reseal};

use crate::damage::*;
use crate::diverged::lose_a_page_unnoticed;
use crate::forcing::is_set_aside;
use crate::{SECOND, needs};

fn fork_page(cluster: &Cluster, disk: &dyn Disk, identity: Identity, page: PageId) {
    let file = cluster.file(FileKind::Pages);
    let (mut images, _) = disk.read_new(file, page.offset(), 1, PAGE_BYTES).unwrap();
    let mut image = images.remove(0);
    image[PAGE_BYTES / 2] ^= 1;
    reseal(&mut image, identity);
    disk.write(file, page.offset(), &[Arc::new(image)]).unwrap();
}

fn identity(cluster: &Cluster, node: NodeId) -> Identity {
    cluster.replica(node).store().config().identity
}

fn lacks(cluster: &Cluster, node: NodeId, page: PageId) -> bool {
    cluster.replica(node).store().pending().contains(page.0)
}

/// The running copies have both lost the page. Only the files of the copy that was set aside have it.
fn lose_a_page_beside_a_set_aside_copy(harm: impl Fn(&Cluster, &dyn Disk, PageId)) -> bool {
    let (mut cluster, nodes @ [dead, _, stale], page) = lose_a_page_unnoticed(0);
    cluster.start(dead);
    assert!(cluster.run_until(20 * SECOND, |it| is_set_aside(it, dead)));
    cluster.await_health();
    stop_clients(&mut cluster);
    harm(&cluster, cluster.set_aside(dead).next().unwrap(), page);
    for node in nodes {
        rot_page(&cluster, node, page);
        cluster.drop_page_cache(node);
    }
    nodes.into_iter().for_each(|node| cluster.verify(node));
    cluster.run_until(30 * SECOND, |it| !lacks(it, stale, page))
}

#[test]
fn a_set_aside_copy_supplies_no_page_of_a_fork() {
    let is_taken = || {
        lose_a_page_beside_a_set_aside_copy(|it, disk, page| {
            fork_page(it, disk, identity(it, it.active().unwrap()), page)
        })
    };
    assert!(!is_taken(), "repair took the fork's page");
    Sabotage::set(Some(Sabotage::NoFingerprintCheck));
    let unchecked = panic::catch_unwind(is_taken);
    Sabotage::set(None);
    assert!(unchecked.unwrap_or(true), "the fork's page was not offered");
}

#[test]
fn a_set_aside_copy_without_root_and_map_supplies_its_page() {
    assert!(lose_a_page_beside_a_set_aside_copy(|it, disk, _| {
        for kind in [FileKind::Root, FileKind::MapA, FileKind::MapB] {
            disk.remove(it.file(kind)).unwrap();
        }
    }));
}

#[test]
fn a_fork_s_page_on_a_running_copy_is_neither_served_nor_passed_on() {
    needs(Sabotage::NoFingerprintCheck, |cluster, nodes| {
        let [active, passive, _] = nodes;
        stop_clients(cluster);
        let page = new_body_page(cluster, COLD);
        stop_clients(cluster);
        for node in [active, passive] {
            let disk = cluster.disk(node).inner();
            fork_page(cluster, disk, identity(cluster, node), page);
            cluster.drop_page_cache(node);
        }
        assert!(cluster.read_inbox(active, COLD).is_some());
        cluster.verify(passive);
    });
}
