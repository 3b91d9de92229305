//! A session's read that must wait for a repair says so, once.

use super::*;

#[test]
fn a_read_of_a_damaged_page_is_told_so_and_its_retry_waits_for_the_repair() {
    let (mut trio, folder) = with_mail();
    let Ok(Answer::Account(_, incarnation)) = trio.ask(ANN, Query::Account) else {
        panic!("no account");
    };
    for (uid, mark, is_retry) in [(1, b'a', false), (2, b'b', true)] {
        let garbage = trio.read_page(SUMMARY);
        trio.write_page(trio.active_node(), trio.body_page(mark), &garbage);
        let query = Query::Content {
            folder,
            uid: Uid(uid),
            offset: 0,
            length: u64::MAX,
        };
        let mut call = trio.new_call(ANN, Operation::Query(query));
        (call.request.incarnation, call.id.is_retry) = (Some(incarnation), is_retry);
        match !is_retry {
            true => assert_eq!(trio.send(call), Err(Refusal::Repairing)),
            false => assert_eq!(trio.send(call), body(mark)),
        }
    }
}
