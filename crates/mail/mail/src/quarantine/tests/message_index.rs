use super::*;
use crate::tests::withdrawals::{change, key, letter, scan};

#[test]
fn a_lost_page_of_the_index_hides_no_message_and_the_index_can_be_made_again() {
    let (mut trio, _) = with_mail();
    let anyone = Address::anyone().to_string();
    let index = || change(WithdrawalChange::Index(vec![address(ANN), address(BOB)]));
    let found = |trio: &mut Trio| match trio.ask(&anyone, scan(key(1), None)) {
        Ok(Answer::Scanned(it)) => Vec::from_iter(it.found.iter().map(|it| it.name().clone())),
        other => panic!("{other:?}"),
    };
    trio.change(BOB, letter(1, 9)).unwrap();
    assert_eq!(trio.change(&anyone, index()), Ok(Answer::Indexed(2)));
    trio.restart();
    let page = trio.page_with(&key(1).short());
    trio.lose(&[page]);
    for _ in 0..40 {
        assert_eq!(found(&mut trio), [address(BOB)]);
        trio.run_for(SECOND / 4);
        assert!(trio.quarantined().is_empty());
        trio.change(ANN, append(message(10))).unwrap();
    }
    assert_eq!(trio.change(&anyone, index()), Ok(Answer::Indexed(2)));
    assert_eq!(found(&mut trio), [address(BOB)]);
    trio.run_for(400 * SECOND);
    assert_eq!((trio.owners(), trio.pending_pages()), (vec![], 0));
}
