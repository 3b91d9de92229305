//! Where a good page comes from when one, two or all three copies have lost it (I8).

use candor_disk::{Fault, FileKind, Filter, Rule};
use candor_replica::{NodeId, RepairSettings, RepairSource, SourceFailure, Symptom};
use candor_sim::cluster::{Cluster, NODES, Path};
use candor_store::{Damage, MIN_LOG_BYTES, PageId};

use crate::damage::*;
use crate::{PROMPT, SECOND, assert_delivers_within, scenario};

/// The simulation itself fails a run that uses a source which is off.
pub fn only(exact_patches: bool, newer_patches: bool, log_rebuilds: bool) -> RepairSettings {
    RepairSettings {
        exact_patches,
        newer_patches,
        log_rebuilds,
        ..unscrubbed()
    }
}

fn refusal(cluster: &Cluster, node: NodeId, source: NodeId) -> Option<SourceFailure> {
    cluster
        .incidents(node)
        .find_map(|it| it.refused.get(&source).cloned())
}

#[test]
fn exact_patches_alone_and_the_log_alone_repair_an_active_and_a_passive() {
    for (settings, path) in [
        (only(true, false, false), Path::RepairedByPatch),
        (only(false, false, true), Path::RepairedFromLog),
    ] {
        for victim in 0..2 {
            scenario(|cluster, nodes| {
                let victim = nodes[victim];
                cluster.set_repair(settings);
                lose_writes(cluster, &[victim], |it| deliver_long(it, COLD..COLD + 8));
                cluster.verify(victim);
                assert_mended_within(cluster, &[victim], SECOND);
                assert!(cluster.count(path) > 80);
                // Only the count of its bad pages may cost the active its role.
                let is_shunned = cluster.suspects(nodes[1]) == [(nodes[0], Symptom::BadPages)];
                assert!(cluster.active() == Some(nodes[0]) || (is_shunned && victim == nodes[0]));
            });
        }
        // As many pages, but too few at a time to cost the role, so each is mended on an active.
        scenario(|cluster, [active, ..]| {
            cluster.set_repair(settings);
            for first in [COLD, COLD + 4] {
                lose_writes(cluster, &[active], |it| deliver_long(it, first..first + 4));
                assert_eq!(cluster.active(), Some(active));
                cluster.verify(active);
                assert_mended_within(cluster, &[active], SECOND);
                assert_eq!(cluster.active(), Some(active));
                cluster.run_for(6 * SECOND);
            }
            assert!(cluster.count(path) > 80);
        });
    }
}

/// No copy is ever ahead of the active, so this source serves passives only.
#[test]
fn newer_patches_alone_repair_a_lagging_passive() {
    scenario(|cluster, [active, passive, _]| {
        cluster.set_repair(only(false, true, false));
        stop_clients(cluster);
        cluster.deliver(active).unwrap();
        let lost = lose_writes(cluster, &[passive], |it| _ = it.deliver(active).unwrap());
        restart(cluster, &[passive]);
        cluster.slow_disk(passive, 4 * PROMPT);
        crate::await_two_disks(cluster, active);
        cluster.start_verification(passive);
        let deadline = cluster.now() + 20 * SECOND;
        while counts(cluster, passive).from_newer_patches == 0 {
            assert!(cluster.now() < deadline);
            assert_delivers_within(cluster, active, PROMPT);
            cluster.run_for(PROMPT);
        }
        let is_newer = |source| matches!(source, Some(RepairSource::NewerPatch(_)));
        let incident = cluster.incidents(passive).find(|it| is_newer(it.source));
        let page = incident.unwrap().fault.page;
        cluster.run_for(2 * SECOND);
        assert!(lost.contains(&page) && !cluster.harmed_pages(passive).contains(&page));
    });
}

/// The read-back holds up the log until a bad page is repaired, and this patch needs that log.
#[test]
fn a_passive_catches_up_although_its_read_back_waits_for_a_newer_patch() {
    let script = |cluster: &mut Cluster, [active, passive, _]: [NodeId; 3], is_held_up| {
        cluster.set_repair(unscrubbed());
        stop_clients(cluster);
        cluster.deliver_to(active, COLD, 1_000).unwrap();
        lap_the_ring(cluster);
        stop_clients(cluster);
        let changed = changed_by(cluster, |it| {
            _ = it.deliver_to(active, COLD, 1_000).unwrap()
        });
        cluster.save(&NODES);
        // Too little for the read-back to begin. With the rest, too much for the log to pass it.
        add_log(cluster, MIN_LOG_BYTES / 4);
        cluster.save(&NODES);
        cluster.kill(passive);
        for &(page, _) in &changed {
            rot_page(cluster, passive, page);
        }
        add_log(cluster, MIN_LOG_BYTES * 9 / 16);
        cluster.deliver_to(active, COLD, 1_000).unwrap();

        // A segment lets the log pass, and at its first try may do so before the patch comes.
        cluster.refuse_segments(passive, is_held_up);
        cluster.start(passive);
        let is_caught_up = |it: &Cluster| it.status(passive).is_some_and(|it| it.caught_up);
        cluster.run_until(SECOND / 2, is_caught_up);
        cluster.refuse_segments(passive, false);
        assert!(cluster.run_until(SECOND * 3 / 2, is_caught_up));
        assert_eq!(cluster.count(Path::Seeding), 0);
        assert_mended_within(cluster, &[passive], 2 * SECOND);
        assert!(counts(cluster, passive).from_newer_patches > 0 || !is_held_up);
    };
    for is_held_up in [true, false] {
        scenario(|cluster, nodes| script(cluster, nodes, is_held_up));
    }
}

#[test]
fn a_lagging_peers_older_page_is_rolled_forward_on_an_active_and_a_passive() {
    for is_active in [true, false] {
        scenario(|cluster, [active, victim, lagging]| {
            cluster.set_repair(only(false, false, true));
            stop_clients(cluster);
            cluster.deliver(active).unwrap();
            lap_the_ring(cluster);
            stop_clients(cluster);
            cluster.disk(lagging).full(true);
            let changed = changed_by(cluster, |it| _ = it.deliver(active).unwrap());
            cluster.save(&[victim]);
            cluster.kill(victim);
            for &(page, _) in &changed {
                rot_page(cluster, victim, page);
            }
            cluster.start(victim);
            cluster.run_for(2 * SECOND);
            if is_active {
                make_active(cluster, victim);
            }
            cluster.verify(victim);
            assert_mended_within(cluster, &[victim], SECOND);
            // Peers are asked only once the log has failed with this disk's own image.
            let stale = refusal(cluster, victim, lagging);
            assert!(matches!(
                stale,
                Some(SourceFailure::Refused(Damage::Stale { .. }))
            ));
        });
    }
}

#[test]
fn a_source_that_lost_the_same_writes_is_refused_counted_and_itself_repaired() {
    for pair in [[0, 1], [1, 0], [1, 2]] {
        scenario(|cluster, nodes| {
            let pair @ [asker, stale] = pair.map(|at| nodes[at]);
            cluster.set_repair(replicas_only());
            stop_clients(cluster);
            lose_writes(cluster, &pair, |it| deliver_long(it, COLD..COLD + 12));
            cluster.verify(asker);
            assert_eq!(refusal(cluster, asker, stale), Some(SourceFailure::Damaged));
            assert!(counts(cluster, asker).sources_refused > 0);
            assert_mended_within(cluster, &pair, 2 * SECOND);
            assert!(counts(cluster, stale).from_patches > 100);
        });
    }
}

#[test]
fn a_restarted_source_whose_map_lost_the_writes_too_is_not_believed() {
    use FileKind::{Log, MapA, MapB, Pages, Root, Twin};
    let losses: [&[_]; 3] = [
        &[Pages, MapA, MapB],
        &[Pages, MapA, MapB, Root],
        &[Pages, MapA, MapB, Root, Log, Twin],
    ];
    for files in losses {
        scenario(|cluster, [active, stale, good]| {
            cluster.set_repair(replicas_only());
            stop_clients(cluster);
            cluster
                .disk(stale)
                .start_cache_fault(Filter::kinds(files.iter().copied()));
            lose_writes(cluster, &[active], |it| deliver_long(it, COLD..COLD + 12));
            cluster.save(&[stale]);
            cluster.kill(stale);
            let harmed = cluster.disk(stale).ledger().damaged_files();
            assert!(harmed.iter().any(|file| [MapA, MapB].contains(&file.kind)));
            harmed_on_all(cluster, &[active, stale]);
            // It stays as it came back for as long as it cannot write.
            cluster.disk(stale).full(true);
            cluster.start(stale);
            cluster.run_for(2 * SECOND);
            cluster.verify(active);
            assert_mended_within(cluster, &[active], SECOND);
            // With its log it can put the pages together again, and then it is a good source.
            if files.contains(&Log) {
                assert!(matches!(
                    refusal(cluster, active, stale),
                    Some(SourceFailure::Refused(_))
                ));
                assert!(counts(cluster, active).sources_refused > 0);
                let mut sources = cluster.incidents(active).filter_map(|it| it.source);
                assert!(
                    sources
                        .all(|it| [RepairSource::Patch(good), RepairSource::Local].contains(&it))
                );
            }
            cluster.disk(stale).full(false);
            cluster.await_health();
            cluster.save(&[stale]);
            assert_mended_within(cluster, &[stale], 2 * SECOND);
        });
    }
}

#[test]
fn bodies_and_chains_of_index_changes_that_all_three_lost_come_back_from_the_log() {
    scenario(|cluster, [active, ..]| {
        cluster.set_repair(unscrubbed());
        stop_clients(cluster);
        cluster.deliver_to(active, COLD, 1_000).unwrap();
        lap_the_ring(cluster);
        stop_clients(cluster);
        let lost = lose_writes(cluster, &NODES, |it| {
            for bytes in [1_000, LONG, 1_000, 1_000, LONG] {
                it.deliver_to(active, COLD, bytes).unwrap();
                it.save(&NODES);
            }
        });
        restart(cluster, &NODES);
        assert!(cluster.read_inbox(active, COLD).unwrap() < SECOND);
        assert_mended_within(cluster, &NODES, 2 * SECOND);
        let incidents = NODES.iter().flat_map(|&node| cluster.incidents(node));
        let rebuilt: Vec<_> = incidents
            .filter(|it| it.source == Some(RepairSource::Log))
            .collect();
        assert!(
            lost.iter()
                .all(|&page| rebuilt.iter().any(|it| it.fault.page == page))
        );
        assert!(
            rebuilt
                .iter()
                .any(|it| matches!(it.fault.damage, Damage::Stale { .. }))
        );
    });
}

/// Every disk fails the first `times` writes of a page of a body, which nobody reads.
/// Returns the page and its account.
fn lose_a_body_everywhere(cluster: &mut Cluster, fault: Fault, times: u64) -> (PageId, usize) {
    cluster.set_repair(unscrubbed());
    stop_clients(cluster);
    // Using up the free pages makes the place of the next body known.
    deliver_long(cluster, COLD..COLD + 8);
    stop_clients(cluster);
    let page = PageId(cluster.replica(NODES[0]).store().page_count() + 8);
    for node in NODES {
        let rule = Rule::new(fault, cluster.file(FileKind::Pages));
        cluster
            .disk(node)
            .script(rule.touching(bytes_of(page)).times(times));
    }
    deliver_long(cluster, COLD..COLD + 1);
    stop_clients(cluster);
    assert!(harmed_on_all(cluster, &NODES).contains(&page));
    restart(cluster, &NODES);
    (page, COLD)
}

#[test]
fn read_back_saves_a_page_that_all_three_lost_and_nobody_reads() {
    // The second time, the repair is lost as well.
    for times in [1, 2] {
        scenario(|cluster, [active, ..]| {
            // This gets the clients' log read back first. A restart would put the body in its batch.
            stop_clients(cluster);
            add_log(cluster, MIN_LOG_BYTES / 8);
            let (_, account) = lose_a_body_everywhere(cluster, Fault::Drop, times);
            add_log(cluster, MIN_LOG_BYTES / 16);
            assert_eq!(cluster.count(Path::PageFaultFound), 0);
            lap_the_ring(cluster);
            assert!(
                NODES
                    .iter()
                    .all(|&node| cluster.harmed_pages(node).is_empty())
            );
            assert!(cluster.count(Path::RepairedFromLog) > 0);
            cluster.read_inbox(active, account).unwrap();
        });
    }
}

/// With the scrubber alone, a week could pass in which that mail has a single good copy.
#[test]
fn a_write_that_any_two_copies_lost_is_repaired_before_its_log_is_recycled() {
    for keeper in 0..3 {
        scenario(|cluster, nodes| {
            cluster.set_repair(unscrubbed());
            stop_clients(cluster);
            lap_the_ring(cluster);
            // Using up the free pages makes the place of the next body known.
            deliver_long(cluster, COLD..COLD + 8);
            stop_clients(cluster);
            let page = PageId(cluster.replica(nodes[0]).store().page_count() + 8);
            let losers = [1, 2].map(|step| nodes[(keeper + step) % 3]);
            for node in losers {
                let rule = Rule::new(Fault::Drop, cluster.file(FileKind::Pages));
                (cluster.disk(node)).script(rule.touching(bytes_of(page)).times(1));
            }
            deliver_long(cluster, COLD..COLD + 1);
            stop_clients(cluster);
            assert!(harmed_on_all(cluster, &losers).contains(&page));
            lap_the_ring(cluster);
            for node in losers {
                assert!(cluster.harmed_pages(node).is_empty());
            }
        });
    }
}

fn assert_unrepairable(cluster: &Cluster, nodes: &[NodeId], page: PageId) {
    for &node in nodes {
        assert!(cluster.replica(node).unrepairable().0.contains(&page));
        assert!(
            cluster
                .incidents(node)
                .any(|it| it.fault.page == page && it.source.is_none())
        );
    }
}

/// The owner's delivery is the first call, so a new active has no time to find the damage again.
#[track_caller]
fn assert_only_quarantined(cluster: &mut Cluster, owner: usize) {
    assert_eq!(
        cluster.deliver_to(cluster.assignment().candidate, owner, 1_000),
        None
    );
    assert_eq!(cluster.quarantined_accounts(), [owner]);
    let active = cluster.active().unwrap();
    for account in (COLD - 8..COLD + 8).filter(|&account| account != owner) {
        assert!(cluster.deliver_to(active, account, 1_000).unwrap() < PROMPT);
        cluster.read_inbox(active, account).unwrap();
    }
}

#[track_caller]
fn assert_is_lifted(cluster: &mut Cluster, owner: usize) {
    assert!(cluster.deliver_to(NODES[0], owner, 1_000).unwrap() < SECOND);
    assert!(cluster.read_inbox(NODES[0], owner).unwrap() < SECOND);
    assert_eq!(cluster.quarantined_accounts(), []);
}

#[test]
fn without_read_back_such_a_page_has_no_source_until_one_disk_comes_up_with_it() {
    scenario(|cluster, [active, passive, _]| {
        cluster.set_read_back(false);
        let (page, account) = lose_a_body_everywhere(cluster, Fault::Reorder, 1);
        lap_the_ring(cluster);
        assert_eq!(cluster.count(Path::PageFaultFound), 0);
        assert_eq!(cluster.read_inbox(active, account), None);
        assert_unrepairable(cluster, &NODES, page);
        assert_only_quarantined(cluster, account);

        make_active(cluster, passive);
        assert_only_quarantined(cluster, account);
        for node in NODES {
            cluster.kill(node);
            cluster.start(node);
        }
        assert_only_quarantined(cluster, account);

        cluster.disk(passive).settle().unwrap();
        assert_mended_within(cluster, &NODES, 10 * SECOND);
        assert_is_lifted(cluster, account);
    });
}

#[test]
fn a_page_that_only_a_dead_copy_has_is_repaired_when_that_returns() {
    scenario(|cluster, [active, passive, dead]| {
        cluster.set_repair(unscrubbed());
        stop_clients(cluster);
        let page = new_body_page(cluster, COLD);
        lap_the_ring(cluster);
        // Those files can have older log than the ring.
        for node in NODES {
            cluster.kill(node);
            cluster.empty_stand_in(node);
        }
        restart(cluster, &NODES);
        cluster.kill(dead);
        rot_page(cluster, active, page);
        rot_page(cluster, passive, page);
        assert_eq!(cluster.read_inbox(active, COLD), None);
        assert_unrepairable(cluster, &[active, passive], page);
        assert_only_quarantined(cluster, COLD);

        cluster.start(dead);
        assert_mended_within(cluster, &NODES, 3 * SECOND);
        assert_is_lifted(cluster, COLD);
    });
}

#[test]
fn a_page_that_rots_on_every_disk_is_rebuilt_if_its_latest_change_covers_the_damage() {
    scenario(|cluster, [active, ..]| {
        cluster.set_repair(unscrubbed());
        stop_clients(cluster);
        cluster.deliver_to(active, COLD, 1_000).unwrap();
        lap_the_ring(cluster);
        lap_the_ring(cluster);
        let changed = changed_by(cluster, |it| {
            _ = it.deliver_to(active, COLD, 1_000).unwrap()
        });
        stop_clients(cluster);
        for node in NODES {
            cluster.kill(node);
            for (page, _) in &changed {
                rot(cluster, node, FileKind::Pages, page.offset());
            }
        }
        restart(cluster, &NODES);
        cluster.read_inbox(active, COLD).unwrap();
        assert!(cluster.count(Path::RepairedFromLog) > 0);
    });
}
