//! Long changes whose sender has died with their active.

use std::time::Duration;

use crate::testing::trio::Trio;
use crate::tests::support::*;
use crate::*;

const DOUBLINGS: u32 = 13;

fn with_a_held_folder_half_deleted() -> Trio {
    let mut trio = Trio::new();
    trio.change(ANN, create_accounts([ANN])).unwrap();
    trio.change(ANN, append(message(10))).unwrap();
    let Ok(Answer::Folder(inbox)) = trio.ask(ANN, Query::Folder { name: INBOX.into() }) else {
        panic!("no INBOX");
    };
    for _ in 0..DOUBLINGS {
        trio.change(ANN, copy(inbox.id, set(EVERY), INBOX, false))
            .unwrap();
    }
    trio.change(ANN, rename(INBOX, "Work")).unwrap();
    trio.change(ANN, Change::Retention(RetentionChange::PlaceHold))
        .unwrap();
    trio.run_for(Duration::from_secs(5));
    trio.begin_and_crash(ANN, delete_folder("Work"));
    trio
}

#[test]
fn what_a_hold_keeps_of_a_half_deleted_folder_is_listed_whole() {
    let (mut trio, mut after, mut count) = (with_a_held_folder_half_deleted(), None, 0);
    while let Answer::Hidden(found) = trio.ask(ANN, Query::Hidden { after }).unwrap()
        && let Some(last) = found.last()
    {
        (after, count) = (Some(last.id), count + found.len());
    }
    assert_eq!(count, 1 << DOUBLINGS);
}

#[test]
fn a_new_active_finishes_a_long_change_that_nobody_asks_for() {
    let mut trio = with_a_held_folder_half_deleted();
    trio.run_for(Duration::from_secs(30));
    // This query would take any step that is left.
    trio.changed.clear();
    let (messages, bytes) = (0, 0);
    assert_eq!(
        trio.ask(ANN, Query::Usage),
        Ok(Answer::Usage { messages, bytes })
    );
    assert_eq!(trio.changed, []);
}
