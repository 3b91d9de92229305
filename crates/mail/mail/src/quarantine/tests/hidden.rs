//! A lost page of mail that a transfer has hidden.

use super::*;
use crate::tests::hidden::{hiding, listed};

#[test]
fn a_hidden_message_is_given_up_like_any_other() {
    let mut trio = Trio::new();
    trio.change(ANN, create_accounts([ANN])).unwrap();
    let (Ok(Answer::Folder(inbox)), Change::Append { message, .. }) = (
        trio.ask(ANN, Query::Folder { name: INBOX.into() }),
        letter(b'a'),
    ) else {
        panic!("no INBOX");
    };
    for change in hiding(inbox.id, message) {
        trio.change(ANN, change).unwrap();
    }
    let id = listed(trio.ask(ANN, Query::Hidden { after: None }))[0].id;
    let whole = trio.change(ANN, Change::GiveUpHidden(id));
    assert!(matches!(whole, Err(Refusal::Invalid(_))));
    trio.restart();
    trio.lose(&[trio.body_page(b'a')]);
    trio.scrub_until_named(1);
    trio.run_for(60 * SECOND);
    assert_eq!(trio.quarantined(), [ANN]);
    trio.change(ANN, Change::GiveUpHidden(id)).unwrap();
    trio.run_for(10 * SECOND);
    assert_eq!(trio.owners(), []);
    trio.change(ANN, letter(b'd')).unwrap();
}
