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
