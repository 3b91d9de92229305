use super::*;

#[test]
fn no_message_is_saved_with_a_lost_page_whose_owner_is_not_known_yet() {
    let (mut trio, _) = with_mail();
    trio.change(ANN, upload(0)).unwrap();
    trio.change(ANN, upload(1)).unwrap();
    trio.restart();
    let page = trio.page_with(&text(1, 600));
    trio.lose(&[page]);
    trio.scrubs = true;
    trio.run_until(|trio| trio.active().replica().store().pending().contains(page.0));
    assert_eq!(trio.owners(), []);
    assert_eq!(trio.change(ANN, append_uploaded(2)), TRY_AGAIN);
    trio.run_for(10 * SECOND);
    assert_eq!(trio.messages(ANN), 2);
    trio.change(ANN, letter(b'd')).unwrap();
}

#[test]
fn verify_calls_no_page_repaired_that_went_with_its_upload() {
    let mut found = 0;
    for ticks in 0..60 {
        let (mut trio, _) = with_mail();
        trio.change(ANN, upload(0)).unwrap();
        trio.change(ANN, upload(1)).unwrap();
        trio.restart();
        let page = trio.page_with(&text(1, 600));
        trio.lose(&[page]);
        trio.scrubs = true;
        trio.run_until(|trio| trio.active().replica().unrepairable().0.contains(&page));
        trio.run_for(ticks * candor_replica::TICK);
        if trio.pending_pages() == 0 {
            return assert!(found > 0);
        }
        trio.start_verifying();
        trio.run_until(|trio| trio.verified.len() == 3);
        for report in &trio.verified {
            assert_eq!(report.bad, report.unrepairable, "after {ticks} ticks");
            found += report.bad;
        }
    }
    panic!("the page was never given up");
}
