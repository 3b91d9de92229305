use super::*;
use crate::schema::summaries::{Kind, SummaryKey};
use crate::summaries::tests::{read, save};

#[test]
fn a_lost_page_of_summaries_holds_nobody_up_and_they_can_be_saved_again() {
    for is_node in [false, true] {
        let (mut trio, inbox) = with_mail();
        let saving = || save(inbox, 1..=2, vec![b's'; BODY_BYTES].into());
        let count =
            |trio: &mut Trio| match trio.ask(ANN, read(inbox, set(1..=2), SummaryPart::Whole)) {
                Ok(Answer::Summaries(answer)) => answer.found.len(),
                other => panic!("{other:?}"),
            };
        trio.change(ANN, saving()).unwrap();
        trio.restart();
        assert_eq!(count(&mut trio), 1);
        let page = match is_node {
            true => trio.page_with(&SummaryKey::new(inbox, Kind::named(b"a"), 1).0[9..25]),
            false => trio.body_page(b's'),
        };
        trio.lose(&[page]);
        assert_eq!(count(&mut trio), 0);
        for _ in 0..40 {
            trio.run_for(SECOND / 4);
            assert!(trio.quarantined().is_empty());
            trio.change(ANN, append(message(10))).unwrap();
        }
        trio.change(ANN, saving()).unwrap();
        assert_eq!(count(&mut trio), 1);
        trio.run_for(400 * SECOND);
        assert_eq!((trio.owners(), trio.pending_pages()), (vec![], 0));
    }
}
