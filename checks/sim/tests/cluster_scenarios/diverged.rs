//! A copy that has diverged may be the last source of a page whose loss nobody has noticed yet.

use candor_disk::{Fault, FileKind, Filter, Rule};
use candor_replica::NodeId;
use candor_sim::cluster::Cluster;
use candor_store::PageId;

use crate::damage::*;
use crate::forcing::{force, is_set_aside, lose_newest_mail, start};
use crate::{SECOND, assert_delivers_within};

/// The database was forced on without `dead`, which is still down and alone has the page.
pub fn lose_a_page_unnoticed(seed: u64) -> (Cluster, [NodeId; 3], PageId) {
    let (mut cluster, nodes @ [_, empty, stale]) = start(seed);
    cluster.set_repair(replicas_only());
    stop_clients(&mut cluster);
    let page = new_body_page(&mut cluster, COLD);
    // So that no new copy gets the page from the log.
    lap_the_ring(&mut cluster);
    lap_the_ring(&mut cluster);
    stop_clients(&mut cluster);
    cluster.set_load(true);
    let loss = lose_newest_mail(&mut cluster, nodes);
    force(&mut cluster, &loss);
    cluster.set_load(false);
    cluster.run_for(30 * SECOND);
    for node in [empty, stale] {
        rot_page(&cluster, node, page);
        // So that no cache has it.
        cluster.kill(node);
        cluster.start(node);
        cluster.run_for(5 * SECOND);
    }
    (cluster, nodes, page)
}

fn assert_has_page(cluster: &mut Cluster, node: NodeId, page: PageId) {
    cluster.verify(node);
    let pending = cluster.replica(node).store().pending();
    assert!(pending.is_empty(), "lost page: {page} was set aside");
}

/// Call it when the copy is set aside. Later its files would make up for its having gone too early.
fn is_supplied(cluster: &Cluster, page: PageId) -> bool {
    let active = cluster.active().unwrap();
    let pending = cluster.replica(active).store().pending();
    !pending.contains(page.0) && !cluster.harmed_pages(active).contains(&page)
}

/// The page comes back only afterwards, from the log that was set aside.
pub fn assert_set_aside_without(
    it: &mut Cluster,
    [dead, stale]: [NodeId; 2],
    page: PageId,
    secs: u32,
) {
    let lacks_page = |it: &Cluster| it.replica(stale).store().pending().contains(page.0);
    let is_replaced = it.run_until(secs * SECOND, |it| is_set_aside(it, dead));
    assert!(is_replaced, "the diverged copy stays");
    assert!(lacks_page(it));
    assert!(it.run_until(10 * SECOND, |it| !lacks_page(it)));
    assert_has_page(it, stale, page);
}

#[test]
fn a_diverged_copy_supplies_a_page_that_nobody_had_missed() {
    for seed in 0..2 {
        let (mut cluster, [dead, _, stale], page) = lose_a_page_unnoticed(seed);
        cluster.start(dead);
        assert!(cluster.run_until(20 * SECOND, |it| is_set_aside(it, dead)));
        assert!(is_supplied(&cluster, page), "it went too early");
        assert_has_page(&mut cluster, stale, page);
    }
}

/// `lie` has both other disks lose the page that the diverged copy supplies. `reveal` ends that.
/// Returns whether the active had it when that copy was set aside.
fn lose_the_supplied_page(
    seed: u64,
    lie: fn(&Cluster, NodeId, PageId),
    reveal: fn(&Cluster, NodeId),
) -> bool {
    let (mut cluster, [dead, empty, stale], page) = lose_a_page_unnoticed(seed);
    [empty, stale]
        .into_iter()
        .for_each(|node| lie(&cluster, node, page));
    cluster.start(dead);
    let mut was_supplied = None;
    let mut has_gone = |it: &Cluster| {
        is_set_aside(it, dead) && {
            was_supplied.get_or_insert_with(|| is_supplied(it, page));
            true
        }
    };
    cluster.run_until(5 * SECOND, &mut has_gone);
    // So that no new copy gets the page from a cache.
    cluster.isolate(dead);
    cluster.run_for(SECOND);
    for node in [empty, stale] {
        reveal(&cluster, node);
        cluster.drop_page_cache(node);
    }
    cluster.heal_network();
    assert!(cluster.run_until(60 * SECOND, has_gone));
    assert_has_page(&mut cluster, stale, page);
    was_supplied == Some(true)
}

#[test]
fn a_diverged_copy_stays_until_the_page_that_it_supplied_is_read_back() {
    let drop_write = |cluster: &Cluster, node, page| {
        let rule = Rule::new(Fault::Drop, cluster.file(FileKind::Pages));
        cluster.disk(node).script(rule.touching(bytes_of(page)));
    };
    for seed in 0..2 {
        let was_supplied = lose_the_supplied_page(seed, drop_write, |_, _| {});
        assert!(was_supplied, "it went too early");
    }
}

/// The disk's cache answers the read-back.
#[test]
fn a_supplied_page_outlasts_the_loss_of_two_disk_caches() {
    lose_the_supplied_page(
        0,
        |it, node, _| (it.disk(node)).start_cache_fault(Filter::kinds([FileKind::Pages])),
        |it, node| it.disk(node).lose_cache(),
    );
}

/// All three start, and the passive dies before the epoch is published. Returns the active and it.
fn lose_the_passive_amid_activation(
    cluster: &mut Cluster,
    nodes @ [_, empty, stale]: [NodeId; 3],
) -> [NodeId; 2] {
    let epoch = cluster.assignment().epoch;
    cluster.kill(empty);
    cluster.kill(stale);
    nodes.into_iter().for_each(|node| cluster.start(node));
    let opens = |it: &Cluster, node| {
        it.status(node).is_some() && it.replica(node).store().end().last.epoch > epoch
    };
    assert!(cluster.run_until(5 * SECOND, |it| opens(it, empty) || opens(it, stale)));
    let [active, passive] = match opens(cluster, stale) {
        true => [stale, empty],
        false => [empty, stale],
    };
    cluster.kill(passive);
    assert!(cluster.assignment().published_epoch <= epoch);
    [active, passive]
}

#[test]
fn a_diverged_copy_makes_way_if_the_database_cannot_come_online_without_its_node() {
    for seed in 0..2 {
        let (mut cluster, nodes @ [dead, ..]) = start(seed);
        let loss = lose_newest_mail(&mut cluster, nodes);
        force(&mut cluster, &loss);
        cluster.run_for(5 * SECOND);
        let [active, _] = lose_the_passive_amid_activation(&mut cluster, nodes);
        assert_delivers_within(&mut cluster, active, 8 * SECOND);
        assert!(is_set_aside(&cluster, dead));
    }
}

/// No page is read while the fate of the log's tail is open.
#[test]
fn a_diverged_copy_supplies_a_page_before_it_makes_way() {
    for seed in 1..4 {
        let (mut cluster, nodes @ [dead, ..], page) = lose_a_page_unnoticed(seed);
        let [active, late] = lose_the_passive_amid_activation(&mut cluster, nodes);
        cluster.run_for(10 * SECOND);
        cluster.start(late);
        assert!(cluster.run_until(60 * SECOND, |it| is_set_aside(it, dead)));
        cluster.run_for(5 * SECOND);
        assert_has_page(&mut cluster, active, page);
    }
}

#[test]
fn a_diverged_copy_makes_way_if_the_passive_dies_before_the_first_commit() {
    for seed in 0..2 {
        let (mut cluster, nodes @ [dead, empty, stale]) = start(seed);
        let loss = lose_newest_mail(&mut cluster, nodes);
        force(&mut cluster, &loss);
        cluster.run_for(5 * SECOND);
        cluster.set_load(false);
        cluster.deliver(stale).unwrap();
        let epoch = cluster.assignment().epoch;
        [empty, stale].into_iter().for_each(|it| cluster.kill(it));
        [empty, stale].into_iter().for_each(|it| cluster.start(it));
        assert!(cluster.run_until(5 * SECOND, |it| it.assignment().published_epoch > epoch));
        let active = cluster.assignment().active;
        cluster.kill(if active == stale { empty } else { stale });
        cluster.run_for(SECOND);
        assert!(cluster.replica(active).store().is_recovering());
        cluster.start(dead);
        assert_delivers_within(&mut cluster, active, 8 * SECOND);
    }
}

#[test]
fn an_active_that_lacks_a_page_comes_online_with_the_node_of_a_diverged_copy() {
    for seed in 1..3 {
        let (mut cluster, nodes @ [_, empty, stale], page) = lose_a_page_unnoticed(seed);
        [empty, stale].into_iter().for_each(|it| cluster.verify(it));
        cluster.deliver(stale).unwrap();
        cluster.save(&[empty, stale]);
        cluster.deliver(stale).unwrap();
        let [active, _] = lose_the_passive_amid_activation(&mut cluster, nodes);
        let store = cluster.replica(active).store();
        assert!(store.is_recovering() && store.pending().contains(page.0));
        assert_delivers_within(&mut cluster, active, 8 * SECOND);
        cluster.run_for(5 * SECOND);
        assert_has_page(&mut cluster, active, page);
    }
}

/// Nothing commits meanwhile, so the reading must not wait for the pages that clients have changed.
#[test]
fn a_diverged_copy_is_replaced_though_the_only_passive_has_died_under_load() {
    for seed in 0..4 {
        let (mut cluster, nodes @ [dead, empty, stale]) = start(seed);
        let loss = lose_newest_mail(&mut cluster, nodes);
        force(&mut cluster, &loss);
        cluster.run_for(5 * SECOND);
        let active = cluster.active().unwrap();
        cluster.kill(if active == stale { empty } else { stale });
        cluster.run_for(SECOND);
        cluster.start(dead);
        assert!(cluster.run_until(40 * SECOND, |it| is_set_aside(it, dead)));
        assert_delivers_within(&mut cluster, active, 8 * SECOND);
    }
}

#[test]
fn a_page_that_a_diverged_copy_could_not_read_in_time_comes_from_its_files_later() {
    let (mut cluster, [dead, _, stale], page) = lose_a_page_unnoticed(0);
    let rule = Rule::new(Fault::ReadError, cluster.file(FileKind::Pages));
    (cluster.disk(dead)).script(rule.touching(bytes_of(page)).times(u64::MAX));
    cluster.start(dead);
    assert!(cluster.run_until(30 * SECOND, |it| is_set_aside(it, dead)));
    assert!(!is_supplied(&cluster, page));
    assert!(cluster.run_until(30 * SECOND, |it| is_supplied(it, page)));
    assert_has_page(&mut cluster, stale, page);
}

#[test]
fn a_diverged_copy_is_replaced_within_30_s_though_no_copy_has_a_page() {
    let (mut cluster, [dead, ..], page) = lose_a_page_unnoticed(0);
    rot_page(&cluster, dead, page);
    cluster.start(dead);
    let is_replaced = cluster.run_until(30 * SECOND, |it| is_set_aside(it, dead));
    assert!(is_replaced, "the diverged copy stays");
}
