//! The active converts its mailboxes by itself.

use std::time::Duration;

use crate::database::converter::REST_BETWEEN_WALKS;
use crate::testing::trio::Trio;
use crate::tests::support::*;
use crate::*;

const SECOND: Duration = Duration::from_secs(1);

/// At level 2. Ann has 16,384 messages, and Bob one. The next change begins their conversion.
fn with_mail() -> (Trio, FolderId) {
    let mut trio = Trio::new();
    trio.change(ANN, create_accounts([ANN, BOB])).unwrap();
    trio.change(ANN, append(message(10))).unwrap();
    let last_piece = vec![b'b'; 9000].into();
    let letter = NewMessage {
        last_piece,
        ..message(0)
    };
    trio.change(BOB, append(letter)).unwrap();
    let Ok(Answer::Folder(inbox)) = trio.ask(ANN, Query::Folder { name: INBOX.into() }) else {
        panic!("no INBOX");
    };
    for doubling in 0..14 {
        let flagged = add(
            inbox.id,
            set(1 << doubling..=1 << doubling),
            1 << (doubling % 3),
        );
        trio.change(ANN, flagged).unwrap();
        trio.change(ANN, copy(inbox.id, set(EVERY), INBOX, false))
            .unwrap();
    }
    let replica = &mut trio.active_mut().replica;
    let job = replica.new_job();
    replica
        .write(job, crate::testing::aging::age_database)
        .unwrap();
    trio.run_for(SECOND);
    (trio, inbox.id)
}

fn is_converting(trio: &mut Trio) -> bool {
    trio.ask(ANN, Query::Converting) != Ok(Answer::Converting(false))
}

#[test]
fn a_conversion_is_paced_and_each_active_goes_on_where_the_last_stopped() {
    let (mut trio, inbox) = with_mail();
    let sample = list(inbox, (1..=16_384).step_by(9).collect(), ModSeq(3), 0);
    let before = trio.ask(ANN, sample.clone());
    trio.change(ANN, Change::RaiseLevel { to: LEVEL }).unwrap();
    let mut restarts = 0;
    while is_converting(&mut trio) {
        trio.restart();
        restarts += 1;
        assert!(trio.ask(ANN, sample.clone()) == before && restarts < 10);
    }
    assert!(restarts >= 2);

    let start = trio.active().log_end();
    trio.change(ANN, add(inbox, set(EVERY), Flags::DRAFT))
        .unwrap();
    assert!(trio.active().log_end() - start < 100_000);
}

#[test]
fn the_step_from_a_served_level_converts_nothing() {
    let mut trio = Trio::new();
    trio.set_level(LOWEST_WRITTEN_LEVEL);
    trio.change(ANN, create_accounts([ANN])).unwrap();
    trio.change(ANN, Change::RaiseLevel { to: LEVEL }).unwrap();
    assert!(!is_converting(&mut trio));
}

#[test]
fn a_quarantined_mailbox_is_converted_by_a_later_walk() {
    let (mut trio, _) = with_mail();
    trio.restart();
    let is_bobs = |&page: &candor_store::PageId| trio.read_page(page)[1000..2000] == [b'b'; 1000];
    let body = (0..).map(candor_store::PageId).find(is_bobs).unwrap();
    let image = trio.lose(&[body]).remove(0);
    trio.scrubs = true;
    trio.run_for(60 * SECOND);
    assert_eq!(
        trio.ask(BOB, Query::Quarantined),
        Ok(Answer::Quarantined(true))
    );
    trio.scrubs = false;
    trio.change(ANN, Change::RaiseLevel { to: LEVEL }).unwrap();
    trio.run_for(10 * SECOND);
    assert!(is_converting(&mut trio));

    trio.write_page(trio.active_node(), body, &image);
    trio.run_for(REST_BETWEEN_WALKS);
    // The patrol wakes an idle database.
    trio.scrubs = true;
    trio.run_for(10 * SECOND);
    assert!(!is_converting(&mut trio));
}

#[test]
fn a_conversion_ends_though_the_page_with_its_place_is_lost() {
    for is_lost_first in [true, false] {
        let (mut trio, inbox) = with_mail();
        let graveyard = [account::graveyard::TREE.root()];
        if is_lost_first {
            trio.lose(&graveyard);
        }
        trio.change(ANN, Change::RaiseLevel { to: LEVEL }).unwrap();
        if !is_lost_first {
            trio.lose(&graveyard);
        }
        trio.scrubs = true;
        trio.run_for(400 * SECOND);
        assert!(!is_converting(&mut trio));

        let start = trio.active().log_end();
        trio.change(ANN, add(inbox, set(EVERY), Flags::DRAFT))
            .unwrap();
        assert!(trio.active().log_end() - start < 100_000);
    }
}
