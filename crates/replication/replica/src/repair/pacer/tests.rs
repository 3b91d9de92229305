use super::*;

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
    std::iter::from_fn(|| pacer.grant(PEER, urgency, 4, NOW)).collect()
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
        let grant = pacer.grant(PEER, Urgency::Reader, 1, NOW).unwrap();
        grant.finish(NOW, Duration::ZERO);
    }
    let _readers = fill(&pacer, Urgency::Reader);
    assert!(pacer.grant(PEER, Urgency::LogReuse, 32, NOW).is_none());
    assert!(pacer.grant(PEER, Urgency::FirstLogReuse, 32, NOW).is_some());
    assert!(pacer.grant(PEER, Urgency::FirstReader, 32, NOW).is_some());
}
