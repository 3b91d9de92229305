//! An operator forces the database on, and the copies that were missing come back.

use std::panic;

use candor_disk::{Disk, FileKind};
use candor_replica::{Loss, NodeId};
use candor_sim::cluster::{Cluster, NODES, Path};
use candor_store::sabotage::Sabotage;
use candor_store::{Epoch, PageId, Position};

use crate::diverged::assert_set_aside_without;
use crate::{PROMPT, SECOND, SEEDS, assert_delivers_within};

/// Longer than the nodes take to note a commit.
const NOTED: u32 = 9;

pub fn start(seed: u64) -> (Cluster, [NodeId; 3]) {
    let cluster = Cluster::calm_with_operator(seed);
    let mut nodes = NODES;
    nodes.rotate_left(cluster.active().unwrap().0 as usize);
    nodes[1..].rotate_left(seed as usize % 2);
    (cluster, nodes)
}

fn scenario(script: impl Fn(&mut Cluster, [NodeId; 3]) + panic::RefUnwindSafe) {
    for seed in 0..SEEDS {
        let run = panic::catch_unwind(|| {
            let (mut cluster, nodes) = start(seed);
            script(&mut cluster, nodes);
            cluster.finish();
        });
        assert!(run.is_ok(), "seed {seed} failed");
    }
}

/// `dead` alone keeps the newest mail. `empty` has lost its disk, and `stale` never had that mail.
pub fn lose_newest_mail(cluster: &mut Cluster, [dead, empty, stale]: [NodeId; 3]) -> Loss {
    cluster.isolate(stale);
    cluster.run_for(NOTED * SECOND);
    cluster.kill(dead);
    cluster.wipe_disk(empty);
    cluster.heal_network();
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.loss(), None, "one copy cannot go on alone");
    cluster.start(empty);
    let loss = await_loss(cluster);
    assert!(loss.known_commit > loss.kept && loss.missing == [dead]);
    loss
}

fn await_loss(cluster: &mut Cluster) -> Loss {
    cluster.run_for(4 * SECOND);
    cluster.loss().expect("it waits")
}

/// Clients log in again first.
pub fn force(cluster: &mut Cluster, loss: &Loss) {
    cluster.force(loss);
    assert!(cluster.run_until(5 * SECOND, |it| it.active().is_some()));
    assert_delivers_within(cluster, loss.answering[0], 3 * SECOND);
}

pub fn is_set_aside(cluster: &Cluster, node: NodeId) -> bool {
    cluster.set_aside(node).next().is_some()
}

#[test]
fn the_dead_node_is_set_aside_whole_when_it_returns() {
    scenario(|cluster, nodes @ [dead, ..]| {
        let loss = lose_newest_mail(cluster, nodes);
        force(cluster, &loss);
        let [log, twin] = [FileKind::Log, FileKind::Twin].map(|it| cluster.file(it));
        let read = |disk: &dyn Disk, it| disk.read_new(it, 0, 1, 8 << 20).unwrap().0.remove(0);
        let [before, twin] = [log, twin].map(|it| read(cluster.disk(dead).inner(), it));
        cluster.start(dead);
        cluster.await_health();
        let after = read(cluster.set_aside(dead).next().unwrap(), log);
        // The opening fills in what the crash had left only in the twin.
        let changed = Vec::from_iter((0..before.len()).filter(|&at| before[at] != after[at]));
        if let Some((&first, &last)) = changed.first().zip(changed.last()) {
            assert!(changed.iter().all(|&at| before[at] == 0));
            let gained = &after[first..=last];
            assert!(twin.windows(gained.len()).any(|it| it == gained));
        }
        assert_eq!(cluster.count(Path::CopySetAside), 1);
    });
}

/// The new timeline is still shorter than the noted commit, and than the log that returns.
fn return_amid_failover(cluster: &mut Cluster, nodes @ [dead, ..]: [NodeId; 3]) {
    let loss = lose_newest_mail(cluster, nodes);
    cluster.set_load(false);
    force(cluster, &loss);
    cluster.run_for(2 * SECOND);
    let active = cluster.active().unwrap();
    assert!(cluster.status(active).unwrap().log_end < loss.noted.position);
    cluster.kill(active);
    cluster.start(dead);
    assert_delivers_within(cluster, dead, 5 * SECOND);
    assert_ne!(cluster.active(), Some(dead));
}

#[test]
fn the_dead_node_neither_wins_nor_blocks_a_failover() {
    scenario(return_amid_failover);
}

fn assert_fails(sabotage: Sabotage, script: fn(&mut Cluster, [NodeId; 3]), kind: &str) {
    Sabotage::set(Some(sabotage));
    let run = panic::catch_unwind(|| {
        let (mut cluster, nodes) = start(0);
        script(&mut cluster, nodes);
    });
    Sabotage::set(None);
    let message = run.unwrap_err().downcast::<String>().expect("a message");
    assert!(message.starts_with(kind), "{message}");
}

#[test]
fn commits_that_outlive_their_timeline_block_that_failover() {
    assert_fails(
        Sabotage::CommitsOutliveTimeline,
        return_amid_failover,
        "a delivery took",
    );
}

#[test]
fn an_active_that_was_only_paused_serves_nothing_afterwards() {
    scenario(|cluster, [paused, empty, stale]| {
        cluster.isolate(stale);
        cluster.run_for(3 * SECOND);
        cluster.pause(paused);
        cluster.wipe_disk(empty);
        cluster.heal_network();
        cluster.start(empty);
        let loss = await_loss(cluster);
        force(cluster, &loss);
        cluster.resume(paused);
        cluster.await_health();
        assert!(is_set_aside(cluster, paused));
    });
}

#[test]
fn a_coordinator_restored_to_before_does_not_bring_the_old_timeline_back() {
    scenario(|cluster, nodes @ [dead, ..]| {
        let loss = lose_newest_mail(cluster, nodes);
        cluster.back_up_coordinator();
        force(cluster, &loss);
        let timeline = cluster.replica(nodes[1]).store().timeline();
        NODES.into_iter().for_each(|node| cluster.kill(node));
        cluster.restore_coordinator();
        NODES.into_iter().for_each(|node| cluster.start(node));
        cluster.await_health();
        assert_eq!(cluster.replica(dead).store().timeline(), timeline);
    });
}

#[test]
fn an_active_that_doubts_a_restored_coordinator_goes_on_with_all_its_mail() {
    scenario(|cluster, [_, restarted, dead]| {
        cluster.back_up_coordinator();
        cluster.kill(dead);
        assert!(cluster.run_until(5 * SECOND, |it| it.assignment().ackers == [restarted]));
        cluster.kill(restarted);
        cluster.run_for(SECOND);
        assert_eq!(cluster.loss(), None);
        cluster.restore_coordinator();
        cluster.start(restarted);
        let loss = await_loss(cluster);
        assert!(loss.kept >= loss.known_commit);
        force(cluster, &loss);
    });
}

#[test]
fn power_may_fail_at_any_moment_of_a_forced_activation() {
    for step in 0..24 {
        let (mut cluster, nodes @ [_, empty, stale]) = start(step);
        let loss = lose_newest_mail(&mut cluster, nodes);
        cluster.force(&loss);
        let has_opened = |it: &Cluster| it.replica(stale).store().timeline() > Epoch(0);
        match step {
            0..4 => cluster.run_for(step as u32 * SECOND / 2),
            _ => {
                let is_opened = |it: &Cluster| {
                    has_opened(it) || it.replica(empty).store().timeline() > Epoch(0)
                };
                assert!(cluster.run_until(5 * SECOND, is_opened));
                cluster.run_for((step as u32 - 4) * PROMPT / 32);
            }
        }
        for node in [empty, stale] {
            cluster.cut_power(node);
            cluster.start(node);
        }
        cluster.run_for(8 * SECOND);
        match cluster.loss() {
            Some(again) => force(&mut cluster, &again),
            None => assert_delivers_within(&mut cluster, stale, SECOND),
        }
        cluster.finish();
    }
}

/// Every root and ring goes on saying that more was committed, until the new timeline passes that.
#[test]
fn log_that_every_copy_has_lost_is_not_missed_again_at_a_restart() {
    scenario(|cluster, [active, ..]| {
        let restart_all = |cluster: &mut Cluster| {
            NODES.into_iter().for_each(|node| cluster.kill(node));
            NODES.into_iter().for_each(|node| cluster.start(node));
        };
        cluster.set_load(false);
        cluster.run_for(2 * SECOND);
        cluster.save(&NODES);
        let hole = cluster.replica(active).store().end().position;
        (0..30).for_each(|_| _ = cluster.deliver(active).unwrap());
        cluster.run_for(PROMPT);
        for node in NODES {
            cluster.spoil_record(node, hole);
            cluster.empty_stand_in(node);
        }
        restart_all(cluster);
        let loss = await_loss(cluster);
        assert_eq!((loss.kept, &loss.with_evidence[..]), (hole, &NODES[..]));
        force(cluster, &loss);
        for saves in [false, true] {
            cluster.await_health();
            if saves {
                cluster.save(&NODES);
            }
            restart_all(cluster);
            assert_delivers_within(cluster, active, 3 * SECOND);
            assert!(cluster.status(active).unwrap().log_end < loss.known_commit);
        }
    });
}

/// The copy that is forced on has lost an old page, which only the dead node has.
fn force_without_a_page(
    cluster: &mut Cluster,
    nodes @ [dead, empty, stale]: [NodeId; 3],
    is_rewritten: bool,
) -> PageId {
    const IDLE_ACCOUNT: usize = 40;
    cluster.set_load(false);
    cluster.run_for(2 * SECOND);
    let before = cluster.replica(dead).store().end().position;
    let bytes = if is_rewritten { 100 } else { 200_000 };
    cluster.deliver_to(dead, IDLE_ACCOUNT, bytes).unwrap();
    cluster.save(&NODES);
    let written = cluster.replica(stale).store().written(0..u32::MAX);
    let (page, version) = written.filter(|&(_, at)| at >= before).last().unwrap();
    cluster.set_repair(candor_replica::RepairSettings {
        log_rebuilds: false,
        ..Default::default()
    });
    if is_rewritten {
        cluster.isolate(stale);
        cluster.deliver_to(dead, IDLE_ACCOUNT, bytes).unwrap();
    }
    cluster.set_load(true);
    lose_newest_mail(cluster, nodes);
    cluster.kill(stale);
    let pages = cluster.file(FileKind::Pages);
    cluster
        .disk(stale)
        .flip_bit_at(pages, page.offset() + 100)
        .unwrap();
    // So that the empty copy cannot make the page from the log.
    cluster
        .disk(stale)
        .flip_bit_at(
            cluster.file(FileKind::Log),
            version.0 % cluster.replica(empty).store().config().log_bytes,
        )
        .unwrap();
    cluster.start(stale);
    let loss = await_loss(cluster);
    force(cluster, &loss);
    cluster.start_verification(stale);
    cluster.run_for(5 * SECOND);
    assert!(cluster.replica(stale).store().pending().contains(page.0));
    page
}

/// The first seed in which the dead copy had not let the page's log go before it began to keep log.
fn force_with_the_page_in_the_log(is_rewritten: bool) -> (Cluster, [NodeId; 3], PageId) {
    let attempt = |seed| {
        let (mut cluster, nodes @ [dead, _, stale]) = start(seed);
        let page = force_without_a_page(&mut cluster, nodes, is_rewritten);
        let version = cluster.replica(stale).store().version(page).position;
        let database = cluster.file(FileKind::Log).database;
        let kept = candor_disk::Disk::segments(cluster.disk(dead), database).unwrap();
        let is_kept = kept
            .iter()
            .any(|it| (it.start..it.end).contains(&version.0));
        is_kept.then_some((cluster, nodes, page))
    };
    (0..SEEDS)
        .find_map(attempt)
        .expect("no seed keeps that log")
}

fn return_with_the_last_good_page(cluster: &mut Cluster, nodes @ [dead, _, stale]: [NodeId; 3]) {
    let page = force_without_a_page(cluster, nodes, false);
    let is_repaired = |it: &Cluster| !it.replica(stale).store().pending().contains(page.0);
    let end = cluster.now() + 10 * SECOND;
    cluster.start(dead);
    assert!(cluster.run_until(10 * SECOND, |it| is_set_aside(it, dead)));
    // Later it would come from what was set aside.
    let was_supplied = is_repaired(cluster);
    cluster.run_for(end.saturating_sub(cluster.now()));
    assert!(
        was_supplied && is_repaired(cluster),
        "lost page: {page} was set aside"
    );
}

#[test]
fn a_diverged_copy_supplies_pages_before_it_is_set_aside() {
    scenario(return_with_the_last_good_page);
}

#[test]
fn a_diverged_copy_is_replaced_though_the_active_has_lost_a_page_for_good() {
    let (mut cluster, [dead, _, stale], page) = force_with_the_page_in_the_log(false);
    let (disk, pages) = (cluster.disk(dead), cluster.file(FileKind::Pages));
    disk.flip_bit_at(pages, page.offset() + 100).unwrap();
    cluster.set_load(false);
    cluster.start(dead);
    cluster.run_for(4 * SECOND);
    assert!(!is_set_aside(&cluster, dead), "it had no time to supply");
    assert_set_aside_without(&mut cluster, [dead, stale], page, 26);
}

#[test]
fn a_diverged_copy_is_replaced_if_its_image_of_a_lost_page_was_given_up() {
    let (mut cluster, [dead, _, stale], page) = force_with_the_page_in_the_log(true);
    cluster.set_load(false);
    cluster.start(dead);
    assert_set_aside_without(&mut cluster, [dead, stale], page, 120);
}

#[test]
fn setting_aside_at_once_loses_that_page() {
    assert_fails(
        Sabotage::SetAsideAtOnce,
        return_with_the_last_good_page,
        "lost page",
    );
}

/// Two disks and the coordinator forget together, which nothing can notice. So clients are wronged,
/// and the run does not end with the usual checks.
#[test]
fn a_copy_that_diverged_unforced_is_set_aside_only_when_two_others_agree() {
    for seed in 0..SEEDS {
        let (mut cluster, [first, second, honest]) = start(seed);
        cluster.judge_by_clients_alone();
        cluster.set_load(false);
        cluster.kill(honest);
        cluster.deliver(first).unwrap();
        assert!(cluster.run_until(5 * SECOND, |it| it.assignment().ackers == [second]));
        cluster.back_up_coordinator();
        [first, second]
            .into_iter()
            .for_each(|it| cluster.back_up_disk(it));
        cluster.start(honest);
        cluster.await_health();
        cluster.deliver(first).unwrap();
        cluster.run_for(SECOND);
        cluster.save(&NODES);
        cluster.kill(honest);
        [first, second]
            .into_iter()
            .for_each(|it| cluster.roll_back_disk(it));
        cluster.restore_coordinator();
        [first, second].into_iter().for_each(|it| cluster.start(it));
        assert_delivers_within(&mut cluster, first, 8 * SECOND);

        let active = cluster.active().unwrap();
        let passive = if active == first { second } else { first };
        cluster.kill(passive);
        cluster.start(honest);
        cluster.run_for(10 * SECOND);
        assert!(!is_set_aside(&cluster, honest));
        cluster.start(passive);
        cluster.await_health();
        assert!(is_set_aside(&cluster, honest));
    }
}

/// The same, but the forgotten epoch is used again. Only the hash chain shows the difference.
#[test]
fn a_copy_that_diverged_within_one_epoch_is_set_aside() {
    for seed in 0..SEEDS {
        let (mut cluster, [first, second, honest]) = start(seed);
        cluster.judge_by_clients_alone();
        cluster.set_load(false);
        cluster.kill(honest);
        cluster.deliver(first).unwrap();
        cluster.run_for(5 * SECOND);
        cluster.back_up_coordinator();
        for node in [first, second] {
            cluster.back_up_disk(node);
        }
        let mut epochs = Vec::new();
        for bytes in [1_000, 50_000] {
            NODES.into_iter().for_each(|node| cluster.kill(node));
            for node in [first, second] {
                cluster.roll_back_disk(node);
            }
            cluster.restore_coordinator();
            for node in [first, second] {
                cluster.start(node);
            }
            cluster.deliver_to(first, 0, bytes).unwrap();
            epochs.push(
                cluster
                    .replica(first)
                    .store()
                    .runs_from(Position::START)
                    .pop()
                    .unwrap(),
            );
            cluster.start(honest);
            cluster.await_health();
            cluster.run_for(SECOND);
            cluster.save(&NODES);
        }
        assert_eq!(
            (epochs[0].epoch, epochs[0].start),
            (epochs[1].epoch, epochs[1].start)
        );
        assert_eq!(cluster.set_aside(honest).count(), 1);
    }
}

/// Two activations are interrupted: the forced one, and then that of the dead node, which had come
/// back. The first is resumed, so the second leaves a later timeline that the database never had.
#[test]
fn a_timeline_that_was_opened_and_passed_by_blocks_no_restart() {
    scenario(|cluster, nodes @ [dead, empty, stale]| {
        let has_opened = |cluster: &Cluster, node| {
            let store = cluster.status(node).map(|_| cluster.replica(node).store());
            store.is_some_and(|it| it.timeline() > Epoch(0) && it.durable() == it.end().position)
        };
        let loss = lose_newest_mail(cluster, nodes);
        cluster.set_load(false);
        cluster.force(&loss);
        assert!(cluster.run_until(5 * SECOND, |it| has_opened(it, stale)));
        cluster.kill(stale);
        cluster.kill(empty);
        cluster.start(empty);
        cluster.start(dead);
        // Beside a copy that has got no log yet, another waits for the third.
        let vouch_if_asked = |cluster: &mut Cluster, node| {
            let asks = |it: &Cluster| {
                it.status(node)
                    .is_some_and(|it| it.unproven_watch.is_some())
            };
            if cluster.run_until(SECOND, asks) {
                cluster.vouch_for_silent_nodes();
            }
        };
        vouch_if_asked(cluster, dead);
        let has_timeline = |it: &Cluster| {
            it.status(dead).is_some() && it.replica(dead).store().timeline() > Epoch(0)
        };
        assert!(cluster.run_until(5 * SECOND, has_timeline));
        cluster.kill(empty);
        assert!(cluster.run_until(SECOND, |it| has_opened(it, dead)));
        cluster.kill(dead);
        cluster.start(empty);
        cluster.start(stale);
        vouch_if_asked(cluster, stale);
        assert_delivers_within(cluster, stale, 8 * SECOND);
        NODES.into_iter().for_each(|node| cluster.kill(node));
        NODES.into_iter().for_each(|node| cluster.start(node));
        assert_delivers_within(cluster, stale, 8 * SECOND);
    });
}
