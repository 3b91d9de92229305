//! After a forcing or a restore, a quarantined account's UIDVALIDITYs must rise like any other's.

use super::access::quarantine_ann;
use super::*;

const FLOOR: UidValidity = UidValidity(3_000_000_000);

fn raise(trio: &mut Trio) -> Result<Answer, Refusal> {
    let edit = NameEdit::RaiseAbove { floor: FLOOR };
    trio.change(ANN, Change::EditNames(edit))
}

fn is_above_floor(trio: &mut Trio) -> bool {
    match trio.ask(ANN, Query::Folder { name: INBOX.into() }) {
        Ok(Answer::Folder(inbox)) => inbox.uid_validity.0 > FLOOR.0,
        other => panic!("{other:?}"),
    }
}

#[test]
fn an_account_that_has_lost_a_message_is_raised_and_stays_quarantined() {
    let (mut trio, inbox) = quarantine_ann(false);
    assert_eq!(raise(&mut trio), Ok(Answer::Created(1)));
    assert_eq!(raise(&mut trio), Ok(Answer::Created(0)));
    trio.restart();
    assert!(is_above_floor(&mut trio));
    assert_eq!(trio.read(ANN, inbox, 2), body(b'b'));
    assert_eq!(trio.change(ANN, letter(b'd')), TRY_AGAIN);
    assert_eq!(trio.quarantined(), [ANN]);
}
