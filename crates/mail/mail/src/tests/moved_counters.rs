//! What an account counts outside its changes goes along when it moves.

use std::time::Duration;

use super::handovers::{ATTEMPT, create_table, order};
use super::support::*;
use crate::account::directory;
use crate::testing::trio::Trio;
use crate::*;

fn with_new_mail() -> Trio {
    let mut trio = Trio::new();
    trio.change(ANN, create_accounts([ANN])).unwrap();
    trio.change(BOB, create_table(Some(SlotRange::ALL)))
        .unwrap();
    trio.change(ANN, append(message(10))).unwrap();
    trio
}

fn claim_recent(trio: &mut Trio) -> u32 {
    match trio.ask(ANN, Query::Select { name: INBOX.into() }) {
        Ok(Answer::Opened(opened)) => opened.folder.recent,
        other => panic!("{other:?}"),
    }
}

#[test]
fn recent_mail_of_a_closed_slot_is_left_for_a_later_session() {
    let mut trio = with_new_mail();
    let close = SlotOrder::Close {
        slots: SlotRange::ALL,
        attempt: ATTEMPT,
        seconds: 60,
    };
    trio.change(BOB, order(close)).unwrap();
    assert_eq!(claim_recent(&mut trio), 0);
    trio.change(BOB, order(SlotOrder::Cancel(ATTEMPT))).unwrap();
    assert_eq!(claim_recent(&mut trio), 1);
}

#[test]
fn a_mover_is_told_that_recent_mail_was_claimed() {
    let unchanged_since = |trio: &mut Trio| {
        let (address, from) = (address(ANN), Default::default());
        match trio.ask(ANN, Query::Export(Export::Outline { address, from })) {
            Ok(Answer::Exported(Exported::Outline { head, .. })) => head.unchanged_since.unwrap(),
            other => panic!("{other:?}"),
        }
    };
    let mut trio = with_new_mail();
    let before = unchanged_since(&mut trio);
    assert_eq!(claim_recent(&mut trio), 1);
    trio.run_for(Duration::from_secs(5));
    assert_ne!(unchanged_since(&mut trio), before);
}

#[test]
fn a_failover_of_its_target_takes_none_of_the_time_that_an_account_has_brought() {
    let ((mut source, _), mut target) = (Lone::with_accounts(CACHE_BYTES), Lone::receiving());
    (source.served_seconds, target.served_seconds) = (500_000, 900_000);
    source.copy_ann_to(&mut target);
    target.lead();
    let now = target.time();
    let served = target.read(|pages| {
        let arrival = directory::require(pages, &address(ANN))?.arrival;
        Ok(arrival.served_seconds(transfer::expiry::served_seconds(pages, now)?))
    });
    assert_eq!(served.unwrap(), 500_000);
}
