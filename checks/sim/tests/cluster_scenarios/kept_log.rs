//! A copy never gives up the last source of a page (I9).

mod old_log;

use std::panic::{AssertUnwindSafe, catch_unwind};

use candor_disk::{Fault, FaultRates, FileKind, Filter, Rule};
use candor_replica::{KeptLogAlarm, NodeId, RepairSettings};
use candor_sim::cluster::{Cluster, NODES, Path};
use candor_store::sabotage::Sabotage;
use candor_store::{MIN_LOG_BYTES, PageId};

use crate::damage::*;
use crate::{PROMPT, SECOND, scenario, scenario_of};

/// Makes the disks drop every write that touches the page.
pub fn never_take(cluster: &Cluster, nodes: &[NodeId], page: PageId) {
    for &node in nodes {
        let rule = Rule::new(Fault::Drop, cluster.file(FileKind::Pages));
        (cluster.disk(node)).script(rule.touching(bytes_of(page)).times(u64::MAX));
    }
}

/// A page in the middle of the next long body.
pub fn next_body_page(cluster: &mut Cluster) -> PageId {
    cluster.set_repair(unscrubbed());
    stop_clients(cluster);
    // Using up the free pages makes the place of the next body known.
    deliver_long(cluster, COLD + 1..COLD + 9);
    stop_clients(cluster);
    PageId(cluster.replica(NODES[0]).store().page_count() + 8)
}

/// Gives the segments 1% of a disk that is large enough for all else.
pub fn set_budget(cluster: &mut Cluster, bytes: u64) {
    for node in NODES {
        cluster.disk(node).inner().set_capacity(Some(100 * bytes));
    }
    cluster.set_repair(RepairSettings {
        kept_log_percent: 1,
        ..unscrubbed()
    });
    cluster.run_for(SECOND);
}

fn kept_bytes(cluster: &Cluster, node: NodeId) -> u64 {
    cluster.replica(node).store().segment_bytes().all
}

fn alarm(cluster: &Cluster, node: NodeId) -> Option<KeptLogAlarm> {
    cluster.status(node).unwrap().kept_log.alarm
}

/// Adds that many rings of log at a steady rate. No delivery may wait.
pub fn lap_promptly(cluster: &mut Cluster, laps: u64, mut check: impl FnMut(&Cluster)) {
    let goal = log_end(cluster) + laps * MIN_LOG_BYTES;
    while log_end(cluster) < goal {
        let took = cluster.deliver_to(cluster.active().unwrap(), COLD + 1, LONG);
        assert!(took.is_some_and(|took| took < PROMPT), "took {took:?}");
        cluster.run_for(PROMPT / 2);
        check(cluster);
    }
}

pub fn kill_and_start(cluster: &mut Cluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| cluster.kill(node));
    nodes.iter().for_each(|&node| cluster.start(node));
    assert!(cluster.run_until(10 * SECOND, |it| it.active().is_some()));
}

#[test]
fn three_sound_copies_keep_nothing_beyond_the_ring() {
    scenario(|cluster, _| {
        lap_promptly(cluster, 3, |_| {});
        assert_eq!(cluster.count(Path::LogKept), 0);
    });
}

#[test]
fn the_mail_of_the_first_seconds_without_a_copy_goes_before_the_copying_of_log() {
    scenario(|cluster, [active, passive, away]| {
        stop_clients(cluster);
        cluster.kill(away);
        let can_put_off = |it: &Cluster, node| it.replica(node).store().can_put_off_read_back();
        while can_put_off(cluster, active) || can_put_off(cluster, passive) {
            cluster.deliver_to(active, COLD, LONG).unwrap();
        }
        cluster.run_for(PROMPT);
        assert_eq!(cluster.count(Path::LogKept), 0);
        let both_keep = |it: &Cluster| [active, passive].iter().all(|&at| kept_bytes(it, at) > 0);
        assert!(cluster.run_until(7 * SECOND, both_keep));
    });
}

#[test]
fn a_copy_that_keeps_coming_and_going_puts_off_neither_the_copying_of_log_nor_mail() {
    scenario_of(0, |cluster, [active, passive, away]| {
        let page = next_body_page(cluster);
        cluster.kill(away);
        cluster.hang_disk(away);
        never_take(cluster, &[active, passive], page);
        let come_and_go = |cluster: &mut Cluster| {
            cluster.start(away);
            cluster.run_for(SECOND / 2);
            cluster.kill(away);
            cluster.run_for(PROMPT);
        };
        while cluster.replica(active).store().can_put_off_read_back() {
            come_and_go(cluster);
            deliver_long(cluster, COLD..COLD + 1);
        }
        assert_eq!(cluster.count(Path::LogKept), 0);
        (0..12).for_each(|_| come_and_go(cluster));
        assert_eq!(cluster.count(Path::LogKept), 2, "the respite has no end");
        for _ in 0..3 {
            come_and_go(cluster);
            lap_promptly(cluster, 1, |_| {});
        }
        assert!(harmed_on_all(cluster, &[active, passive]).contains(&page));
        kill_and_start(cluster, &[active, passive]);
        cluster.read_inbox(active, COLD).unwrap();
        assert_eq!(cluster.count(Path::KeptLogGivenUp), 0);
    });
}

#[test]
fn a_page_that_two_disks_never_take_outlives_the_ring_while_the_third_node_is_down() {
    scenario(|cluster, [active, passive, away]| {
        let page = next_body_page(cluster);
        // The precaution goes for want of room, so only the rule for last sources is left.
        set_budget(cluster, 2 * MIN_LOG_BYTES);
        cluster.kill(away);
        never_take(cluster, &[active, passive], page);
        deliver_long(cluster, COLD..COLD + 1);
        lap_promptly(cluster, 5, |_| {});
        assert!(harmed_on_all(cluster, &[active, passive]).contains(&page));
        assert_eq!(cluster.count(Path::KeptLogGivenUp), 2);
        kill_and_start(cluster, &[active, passive]);
        cluster.start(away);
        cluster.read_inbox(active, COLD).unwrap();
        assert_eq!(cluster.quarantined_accounts(), []);
    });
}

/// There are more such pages than the copies keep in memory.
#[test]
fn two_disks_that_take_no_page_at_all_supply_the_third_from_their_logs() {
    scenario_of(0, |cluster, [active, passive, away]| {
        next_body_page(cluster);
        cluster.kill(away);
        for node in [active, passive] {
            let rule = Rule::new(Fault::Drop, cluster.file(FileKind::Pages));
            cluster.disk(node).script(rule.times(u64::MAX));
        }
        deliver_long(cluster, COLD..COLD + 1);
        lap_the_ring(cluster);
        lap_the_ring(cluster);
        cluster.start(away);
        assert!(cluster.run_until(SECOND, |it| it.count(Path::Seeding) > 0));
        cluster.run_for(SECOND);
        let is_complete =
            cluster.run_until(60 * SECOND, |it| it.replica(away).store().is_complete());
        assert!(is_complete, "{:?}", NODES.map(|node| cluster.status(node)));
    });
}

#[test]
fn a_busy_page_that_no_disk_takes_stops_no_mail_and_fills_no_disk() {
    scenario(|cluster, [active, ..]| {
        next_body_page(cluster);
        let budget = 2 * MIN_LOG_BYTES;
        set_budget(cluster, budget);
        let changed = changed_by(cluster, |it| deliver_long(it, COLD + 1..COLD + 2));
        let again = changed_by(cluster, |it| deliver_long(it, COLD + 1..COLD + 2));
        let &(page, _) = again.iter().rfind(|it| changed.contains(it)).unwrap();
        never_take(cluster, &NODES, page);
        lap_promptly(cluster, 8, |it| {
            assert!(kept_bytes(it, active) < 2 * budget)
        });
        assert!(harmed_on_all(cluster, &NODES).contains(&page));
        assert!(cluster.status(active).unwrap().pages_rejected > 0);
        cluster.save(&NODES);
        kill_and_start(cluster, &NODES);
        cluster.read_inbox(active, COLD + 1).unwrap();
    });
}

#[test]
fn what_two_caches_lose_after_the_read_back_comes_from_the_log_kept_for_the_third() {
    scenario(|cluster, [active, passive, away]| {
        cluster.set_repair(unscrubbed());
        stop_clients(cluster);
        cluster.kill(away);
        let lost = lose_writes(cluster, &[active, passive], |it| {
            deliver_long(it, COLD..COLD + 4);
            lap_promptly(it, 3, |_| {});
        });
        assert!(lost.len() > 1_000);
        assert_eq!(cluster.count(Path::PageFaultFound), 0);
        kill_and_start(cluster, &[active, passive]);
        cluster.start(away);
        cluster.run_for(20 * SECOND);
        assert_mended_within(cluster, &NODES, 20 * SECOND);
        cluster.read_inbox(active, COLD).unwrap();
        assert!(cluster.run_until(60 * SECOND, |it| {
            NODES.iter().all(|&node| kept_bytes(it, node) == 0)
        }));
    });
}

#[test]
fn with_a_node_down_for_good_the_log_is_kept_within_its_share_and_no_writer_waits() {
    scenario(|cluster, [active, passive, away]| {
        stop_clients(cluster);
        let budget = 3 * MIN_LOG_BYTES;
        set_budget(cluster, budget);
        cluster.kill(away);
        lap_promptly(cluster, 2, |_| {});
        assert_eq!(alarm(cluster, active), None);
        lap_promptly(cluster, 6, |it| {
            for node in [active, passive] {
                assert!((MIN_LOG_BYTES..=budget).contains(&kept_bytes(it, node)));
            }
        });
        for node in [active, passive] {
            assert_eq!(alarm(cluster, node), Some(KeptLogAlarm::OutOfRoom));
        }
        cluster.start(away);
        assert!(cluster.run_until(60 * SECOND, |it| {
            kept_bytes(it, active) == 0 && alarm(it, active).is_none()
        }));
    });
}

#[test]
fn an_alarm_for_room_excuses_no_log_that_goes_once_there_is_room_again() {
    let mut cluster = Cluster::calm(0);
    let active = cluster.active().unwrap();
    stop_clients(&mut cluster);
    set_budget(&mut cluster, 2 * MIN_LOG_BYTES);
    cluster.kill(NODES.into_iter().find(|&it| it != active).unwrap());
    add_log(&mut cluster, 4 * MIN_LOG_BYTES);
    set_budget(&mut cluster, 100 * MIN_LOG_BYTES);
    lap_the_ring(&mut cluster);
    assert_eq!(alarm(&cluster, active), Some(KeptLogAlarm::OutOfRoom));
    Sabotage::set(Some(Sabotage::NoPrecaution));
    let run = catch_unwind(AssertUnwindSafe(|| {
        add_log(&mut cluster, 2 * MIN_LOG_BYTES)
    }));
    Sabotage::set(None);
    let verdict = run.unwrap_err().downcast::<String>().unwrap();
    assert!(verdict.starts_with("precaution given up"), "{verdict}");
}

#[test]
fn a_last_source_that_cannot_be_saved_stops_new_mail_and_is_not_recycled() {
    scenario(|cluster, [active, passive, away]| {
        let page = next_body_page(cluster);
        cluster.kill(away);
        never_take(cluster, &[active, passive], page);
        deliver_long(cluster, COLD..COLD + 1);
        for node in [active, passive] {
            cluster.refuse_segments(node, true);
        }
        let limit = log_end(cluster) + MIN_LOG_BYTES;
        while cluster.deliver_to(active, COLD + 1, LONG).is_some() {
            assert!(log_end(cluster) < limit);
        }
        let leader = cluster.active().unwrap();
        assert!(matches!(
            alarm(cluster, leader),
            Some(KeptLogAlarm::CannotSave(_))
        ));
        cluster.read_inbox(leader, COLD).unwrap();
        for node in [active, passive] {
            cluster.refuse_segments(node, false);
        }
        cluster.run_for(2 * SECOND);
        lap_the_ring(cluster);
        assert!(cluster.replica(leader).room().is_ok());
    });
}

#[test]
fn a_segment_that_the_disk_lied_about_does_not_count() {
    scenario(|cluster, [active, passive, away]| {
        let page = next_body_page(cluster);
        cluster.kill(away);
        never_take(cluster, &[active, passive], page);
        deliver_long(cluster, COLD..COLD + 1);
        // The ring's own writes are lost too, but only from here on.
        let rates = FaultRates::default().with(Fault::Drop, 0.3);
        let rates = rates.only(Filter::kinds([FileKind::Log]));
        cluster.disk(passive).set_rates(rates).unwrap();
        for _ in 0..2 {
            lap_the_ring(cluster);
        }
        cluster
            .disk(passive)
            .set_rates(FaultRates::default())
            .unwrap();
        let damaged = cluster.disk(passive).ledger().damaged_files();
        let store = cluster.replica(passive).store();
        assert!(store.may_rebuild(page));
        assert!(
            damaged.iter().filter(|file| file.kind.is_segment()).count() <= 1,
            "but for one under way"
        );
    });
}

#[test]
fn the_pages_of_a_seed_are_read_back_even_across_a_restart() {
    for restarts in [false, true] {
        scenario(|cluster, [active, new, _]| {
            cluster.set_repair(unscrubbed());
            stop_clients(cluster);
            deliver_long(cluster, COLD..COLD + 8);
            let page = new_body_page(cluster, COLD);
            lap_the_ring(cluster);
            cluster.wipe_disk(new);
            let rule = Rule::new(Fault::Drop, cluster.file(FileKind::Pages));
            cluster.disk(new).script(rule.touching(bytes_of(page)));
            cluster.start(new);
            cluster.run_for(2 * SECOND);
            cluster.await_health();
            assert_eq!(cluster.count(Path::Seeding), 1);
            assert!(cluster.harmed_pages(new).contains(&page));
            if restarts {
                cluster.save(&[new]);
                restart(cluster, &[new]);
            }
            assert_mended_within(cluster, &[new], 15 * SECOND);
            assert_eq!(cluster.active(), Some(active));
        });
    }
}

/// In the end, only the ring of the copy that is seeded can have the body.
#[test]
fn a_seed_from_a_leader_that_lacks_pages_does_not_discard_the_ring() {
    scenario(|cluster, [active, passive, keeper]| {
        let page = next_body_page(cluster);
        never_take(cluster, &[keeper], page);
        deliver_long(cluster, COLD..COLD + 1);
        cluster.run_for(SECOND);
        cluster.save(&NODES);
        cluster.kill(keeper);
        for node in [active, passive] {
            cluster.refuse_segments(node, true);
        }
        lap_the_ring(cluster);
        lap_the_ring(cluster);
        cluster.save(&[active, passive]);
        for node in [active, passive] {
            rot_page(cluster, node, page);
            cluster.refuse_segments(node, false);
        }
        kill_and_start(cluster, &[active, passive]);
        cluster.verify(cluster.active().unwrap());
        cluster.run_for(2 * SECOND);
        assert_eq!(cluster.quarantined_accounts(), [COLD]);

        cluster.start(keeper);
        assert!(cluster.run_until(20 * SECOND, |it| it.count(Path::Seeding) > 0));
        assert_mended_within(cluster, &[active, passive], 20 * SECOND);
        cluster.read_inbox(active, COLD).unwrap();
    });
}

/// The others count on the paused copy for the records that it has, and keep only later ones.
#[test]
fn a_seed_does_not_discard_log_whose_pages_were_never_read_back() {
    scenario(|cluster, [active, passive, keeper]| {
        let page = next_body_page(cluster);
        never_take(cluster, &[keeper], page);
        deliver_long(cluster, COLD..COLD + 1);
        cluster.run_for(SECOND);
        cluster.save(&NODES);
        // So that the page's batch has ended.
        for _ in 0..2 {
            add_log(cluster, MIN_LOG_BYTES / 12);
            cluster.run_for(SECOND);
            cluster.save(&NODES);
        }
        cluster.pause(keeper);
        lap_the_ring(cluster);
        lap_the_ring(cluster);
        cluster.save(&[active, passive]);
        for node in [active, passive] {
            rot_page(cluster, node, page);
            cluster.drop_page_cache(node);
        }

        cluster.resume(keeper);
        assert!(cluster.run_until(20 * SECOND, |it| it.count(Path::Seeding) > 0));
        cluster.run_for(20 * SECOND);
        assert_eq!(cluster.count(Path::KeptLogGivenUp), 0);
        cluster.read_inbox(active, COLD).unwrap();
    });
}
