use super::*;
use crate::repair::window::READERS_EXTRA_PAGES;

const PEER: Supplier = Supplier::Peer(NodeId(2));
const NOW: Duration = Duration::from_secs(1);

#[test]
fn a_copy_that_has_gone_has_no_share_of_the_kept_log() {
    let (pacer, kept) = (Pacer::default(), SegmentBytes { all: 9, needed: 1 });
    pacer.note_segment_bytes(DatabaseId(0), kept);
    pacer.note_segment_bytes(DatabaseId(1), kept);
    pacer.withdraw(DatabaseId(0));
    assert_eq!(pacer.segment_bytes(), kept);
}

/// Takes all that work of this urgency can get.
fn fill(pacer: &Pacer, urgency: Urgency) -> Vec<Grant> {
    std::iter::from_fn(|| pacer.grant(PEER, urgency, &[1; 4], NOW)).collect()
}

#[test]
fn readers_get_pages_while_background_work_fills_the_window() {
    let pacer = Pacer::default();
    let _background = fill(&pacer, Urgency::Background);
    let readers = fill(&pacer, Urgency::Reader);
    let pages: usize = readers.iter().map(|grant| grant.pages).sum();
    assert_eq!(pages, READERS_EXTRA_PAGES);
}

#[test]
fn readers_starve_neither_another_copys_reader_nor_log_reuse() {
    let pacer = Pacer::default();
    for _ in 0..200 {
        let grant = pacer.grant(PEER, Urgency::Reader, &[1], NOW).unwrap();
        grant.finish(NOW, Duration::ZERO);
    }
    let _readers = fill(&pacer, Urgency::Reader);
    assert!(
        pacer
            .grant(PEER, Urgency::LogReuse, &[1; 32], NOW)
            .is_none()
    );
    assert!(
        pacer
            .grant(PEER, Urgency::FirstLogReuse, &[1; 32], NOW)
            .is_some()
    );
    assert!(
        pacer
            .grant(PEER, Urgency::FirstReader, &[1; 32], NOW)
            .is_some()
    );
}

/// The I/Os that background work gets in a second, if each page takes one, and each request that long.
fn scattered_ios_a_second(supplier: Supplier, took: Duration) -> usize {
    let (pacer, scattered) = (Pacer::default(), Vec::from_iter(1..=32));
    let (mut now, mut ios) = (NOW, 0);
    while now < 11 * NOW {
        let grant = pacer.grant(supplier, Urgency::Background, &scattered, now);
        now += if grant.is_some() { took } else { crate::TICK };
        if let Some(grant) = grant {
            assert!(grant.pages <= 4);
            ios += grant.pages;
            grant.finish(now, Duration::ZERO);
        }
    }
    ios / 10
}

#[test]
fn background_work_has_many_ios_of_a_quick_disk_and_few_of_a_busy_one() {
    for supplier in [Supplier::Disk, Supplier::Log, PEER] {
        let ios = |micros| scattered_ios_a_second(supplier, Duration::from_micros(micros));
        assert!(ios(200) > 4_000);
        assert!((600..700).contains(&ios(2_000)));
        assert!((120..140).contains(&ios(10_000)));
    }
}

#[test]
fn the_log_and_the_sweep_share_one_budget_which_holds_no_reader_back() {
    let pacer = Pacer::default();
    let _sweep = pacer.grant(Supplier::Disk, Urgency::Background, &[1, 2, 3, 4], NOW);
    let is_granted = |urgency| pacer.grant(Supplier::Log, urgency, &[1], NOW).is_some();
    assert!(!is_granted(Urgency::Background));
    assert!(is_granted(Urgency::Reader));
}

#[test]
fn peers_are_scarce_while_their_answers_queue_and_this_disks_do_not() {
    let pacer = Pacer::default();
    let congest = |supplier| {
        for millis in [1, 30] {
            let grant = pacer.grant(supplier, Urgency::Reader, &[1], NOW).unwrap();
            grant.finish(NOW + Duration::from_millis(millis), Duration::ZERO);
        }
    };
    assert!(!pacer.are_peers_scarce(NOW));
    congest(PEER);
    assert!(pacer.are_peers_scarce(NOW) && !pacer.are_peers_scarce(3 * NOW));
    congest(Supplier::Disk);
    assert!(!pacer.are_peers_scarce(NOW));
}

#[test]
fn a_storm_that_a_peer_shared_speaks_for_no_move_however_long_it_lasts() {
    let pacer = Pacer::default();
    let is_storm_after = |seconds: std::ops::Range<u32>| {
        for second in seconds {
            (0..300).for_each(|_| pacer.note_repaired_page(second * NOW));
        }
        let health = pacer.health();
        health.start(NodeId(1), &[1, 2, 3].map(NodeId), Duration::ZERO);
        !health.report_storm().messages.is_empty()
    };
    pacer.note_shared_damage(NOW);
    assert!(!is_storm_after(1..60));
    assert!(is_storm_after(80..81));
}
