//! A change that needs a reservation of UIDVALIDITYs waits for the coordinator, and nothing else does.

use super::*;

#[test]
fn a_create_beyond_the_limit_waits_for_the_note_while_mail_flows() {
    let mut trio = Trio::new();
    trio.set_level(crate::LEVEL);
    trio.change(ANN, create_accounts([ANN])).unwrap();
    trio.fails_notes = true;
    for number in 0..128 {
        let name = format!("Work {number}");
        trio.change(ANN, create_folder(&name)).unwrap();
    }
    let call = trio.new_call(ANN, Operation::Change(create_folder("More")));
    trio.submit_and_run(&[&call]);
    trio.run_for(2 * SECOND);
    assert_eq!(trio.take_answer(&call), None);
    trio.change(ANN, append(message(10))).unwrap();
    let names = vec!["More".into()];
    let found = trio.ask(ANN, Query::Folders { names });
    assert_eq!(found, Ok(Answer::Folders(Vec::new())));

    trio.fails_notes = false;
    trio.run_for(SECOND);
    assert!(matches!(trio.take_answer(&call), Some(Ok(_))));
}

#[test]
fn a_new_account_takes_mail_and_serves_no_session_until_its_creation_is_noted() {
    let mut trio = Trio::new();
    trio.set_level(crate::LEVEL);
    trio.change(BOB, create_accounts([BOB])).unwrap();
    trio.fails_notes = true;
    trio.change(ANN, create_accounts([ANN])).unwrap();
    trio.change(ANN, append(message(10))).unwrap();
    let [new, old] = [ANN, BOB].map(|who| {
        let Ok(Answer::Account(_, login)) = trio.ask(who, Query::Account) else {
            panic!("{who} has no account");
        };
        let names = vec![crate::INBOX.into()];
        let mut call = trio.new_call(who, Operation::Query(Query::Folders { names }));
        call.request.incarnation = Some(login);
        call
    });
    trio.submit_and_run(&[&new, &old]);
    trio.run_for(2 * SECOND);
    assert!(matches!(trio.take_answer(&old), Some(Ok(_))));
    assert_eq!(trio.take_answer(&new), None);

    trio.fails_notes = false;
    trio.run_for(SECOND);
    assert!(matches!(trio.take_answer(&new), Some(Ok(_))));
}

#[test]
fn a_lockout_is_not_held_up_by_a_coordinator_that_is_away() {
    let mut trio = Trio::new();
    trio.set_level(crate::LEVEL);
    trio.change(ANN, create_accounts([ANN])).unwrap();
    trio.fails_notes = true;
    let suspension = crate::Change::EditAccess(crate::AccessEdit::Suspend);
    let call = trio.new_call(ANN, Operation::Change(suspension));
    trio.submit_and_run(&[&call]);
    trio.run_for(SECOND / 2);
    assert!(matches!(trio.take_answer(&call), Some(Ok(_))));
}
