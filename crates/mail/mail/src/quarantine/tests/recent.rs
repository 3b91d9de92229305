//! A first SELECT claims \Recent, which is a write, and so may meet a lost page.

use std::sync::Arc;

use candor_disk::Buffer;

use super::*;

/// How many messages are recent for the caller.
fn select(trio: &mut Trio) -> Result<u64, Refusal> {
    match trio.ask(ANN, Query::Select { name: INBOX.into() })? {
        Answer::Opened(opened) => Ok(opened.uids.range_cardinality(opened.first_recent.0..)),
        other => panic!("{other:?}"),
    }
}

#[track_caller]
fn assert_recent_once_after_return(trio: &mut Trio, page: PageId, image: &Arc<Buffer>) {
    trio.write_page(trio.active_node(), page, image);
    trio.run_until(|trio| trio.active().quarantine() == QuarantineReport::default());
    assert_eq!([select(trio), select(trio)], [Ok(2), Ok(0)]);
}

#[test]
fn a_select_that_needs_a_lost_page_is_refused_and_claims_nothing() {
    let (mut trio, _) = with_mail();
    let root = trio.page_with(INBOX.as_bytes());
    let images = trio.lose(&[root]);
    assert_eq!(select(&mut trio), Err(Refusal::Unavailable));
    assert_eq!(trio.quarantined(), [ANN]);
    assert_recent_once_after_return(&mut trio, root, &images[0]);
}

#[test]
fn a_quarantined_mailbox_can_be_selected_and_keeps_its_recent_flags_for_later() {
    let (mut trio, inbox) = with_mail();
    let page = trio.body_page(b'a');
    let images = trio.lose(&[page]);
    assert_eq!(trio.read(ANN, inbox, 1), TRY_AGAIN);
    assert_eq!(select(&mut trio), Ok(0));
    trio.run_for(SECOND);
    assert_recent_once_after_return(&mut trio, page, &images[0]);
}

#[test]
fn a_claim_is_made_at_once_and_saved_while_a_page_that_every_change_needs_is_lost() {
    for page in [SUMMARY, RECEIPTS] {
        let (mut trio, _) = with_mail();
        trio.lose(&[page]);
        let asked = trio.now;
        assert_eq!((select(&mut trio), trio.now), (Ok(2), asked));
        trio.run_for(SECOND);
        assert!(trio.quarantined().is_empty());
        trio.restart();
        assert_eq!(select(&mut trio), Ok(0));
    }
}
