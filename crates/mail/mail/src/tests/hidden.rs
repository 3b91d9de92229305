//! Mail that a transfer has hidden.

use std::time::Duration;

use super::support::*;
use super::transfers::{FIRST, KEPT, SECOND, finish};
use crate::testing::trio::Trio;
use crate::*;

const DAY_SECONDS: u64 = 24 * 3600;
const HOUR_SECONDS: u64 = 3600;

/// The changes that leave Ann's empty INBOX with this message hidden.
pub(crate) fn hiding(folder: FolderId, message: NewMessage) -> [Change; 4] {
    let begin = Step::Begin {
        name: INBOX.into(),
        seen: None,
        uid_validity: KEPT,
        is_validity_shared: false,
        is_vouched_for: false,
    };
    let messages = vec![(Uid(1), ModSeq(1), message)];
    let steps = [
        begin,
        Step::Add { folder, messages },
        hide(folder, INBOX, 1),
        finish(folder, 2, 1),
    ];
    let transfer = FIRST;
    steps.map(|step| Change::Transfer { transfer, step })
}

pub(crate) fn listed(answer: Result<Answer, Refusal>) -> Vec<HiddenMessage> {
    match answer {
        Ok(Answer::Hidden(messages)) => messages,
        other => panic!("{other:?}"),
    }
}

pub(super) fn hide(folder: FolderId, name: &str, uid: u32) -> Step {
    let (name, uids) = (name.into(), vec![Uid(uid)]);
    Step::Hide { folder, name, uids }
}

impl Lone {
    fn hidden(&mut self) -> Vec<HiddenMessage> {
        listed(self.ask(ANN, Query::Hidden { after: None }))
    }

    fn with_hidden(message: NewMessage) -> (Self, FolderId) {
        let (mut lone, inbox) = Self::with_accounts(CACHE_BYTES);
        for change in hiding(inbox, message) {
            lone.must(ANN, change);
        }
        (lone, inbox)
    }

    /// As `candor user hidden --destroy` does.
    pub(super) fn order_destruction(&mut self) {
        let ids = self.hidden().iter().map(|it| it.id).collect();
        self.step(SECOND, Step::DestroyHidden(ids)).unwrap();
    }

    /// Returns how many messages are still hidden, though an operator wants them gone.
    fn serve(&mut self, seconds: u64) -> usize {
        self.served_seconds += seconds;
        self.tidy();
        self.order_destruction();
        self.tidy();
        let checked = self.read(|pages| crate::invariants::check(pages, Leaks::Forbidden));
        checked.unwrap();
        self.hidden().len()
    }
}

#[test]
fn it_costs_no_quota_and_returns_once_with_its_bytes_and_keywords() {
    let flags = flags(Flags::DELETED | Flags::SEEN, &["Paid"]);
    let (mut lone, inbox) = Lone::with_hidden(NewMessage {
        flags,
        ..message(50_000)
    });
    let (messages, bytes) = (0, 0);
    assert_eq!(
        lone.ask(ANN, Query::Usage),
        Ok(Answer::Usage { messages, bytes })
    );
    let unhide = Step::Unhide(vec![lone.hidden()[0].id]);
    lone.must(ANN, Change::SetQuota { bytes: Some(100) });
    assert_eq!(lone.step(SECOND, unhide.clone()), Err(Refusal::OverQuota));
    lone.must(ANN, Change::SetQuota { bytes: None });
    lone.restart(CACHE_BYTES);
    for _ in 0..2 {
        lone.step(SECOND, unhide.clone()).unwrap();
    }
    assert_eq!(lone.serve(2 * HIDDEN_DAYS * DAY_SECONDS), 0);
    let [found] = &lone.fetch(ANN, list(inbox, set(EVERY), ModSeq(0), 0))[..] else {
        panic!("it is not there once");
    };
    assert_eq!(found.flags, super::support::flags(Flags::SEEN, &["Paid"]));
    assert_eq!(lone.content(ANN, inbox, 2, 0), text(0, 50_000));
}

#[test]
fn a_message_that_is_marked_and_then_taken_out_at_once_is_hidden_once() {
    let (mut lone, folder) = Lone::with_accounts(CACHE_BYTES);
    let [begin, add, hide, finish] = hiding(folder, message(50_000));
    lone.must(ANN, begin);
    lone.must(ANN, add);
    let messages = vec![Update {
        uid: Uid(1),
        modseq: ModSeq(2),
        flags: flags(Flags::DELETED, &[]),
        date: message(1).date,
    }];
    lone.step(FIRST, Step::Update { folder, messages }).unwrap();
    assert_eq!(lone.hidden().len(), 1);
    lone.must(ANN, hide);
    lone.must(ANN, finish);
    assert_eq!(lone.serve(0), 1);
    assert_eq!(lone.serve(2 * HIDDEN_DAYS * DAY_SECONDS), 0);
}

#[test]
fn no_time_destroys_it_without_an_operators_word() {
    let (mut lone, inbox) = Lone::with_hidden(message(5000));
    lone.served_seconds += 100 * HIDDEN_DAYS * DAY_SECONDS;
    lone.tidy();
    let hidden = lone.hidden();
    assert_eq!(Vec::from_iter(hidden.iter().map(|it| it.seconds_left)), [0]);
    lone.step(SECOND, Step::Unhide(vec![hidden[0].id])).unwrap();
    assert_eq!(lone.content(ANN, inbox, 2, 0), text(0, 5000));
}

#[test]
fn only_time_served_destroys_it_and_then_its_pages_are_free() {
    let (mut lone, _) = Lone::with_hidden(message(500_000));
    let allocated = lone.allocated();
    lone.unix_seconds += 3650 * DAY_SECONDS;
    assert_eq!(lone.serve(0), 1);
    for _ in 1..HIDDEN_DAYS {
        assert_eq!(lone.serve(DAY_SECONDS), 1);
        lone.lead();
    }
    assert_eq!(lone.hidden()[0].seconds_left, DAY_SECONDS);
    assert_eq!(lone.serve(DAY_SECONDS - 1), 1);
    assert_eq!(lone.serve(HOUR_SECONDS), 0);
    lone.tidy();
    assert!(lone.allocated() < allocated - 25);
}

#[test]
fn each_message_has_its_own_time_even_in_an_account_that_is_made_again() {
    let (mut lone, _) = Lone::with_hidden(message(10));
    lone.serve(10 * DAY_SECONDS);
    lone.must(ANN, Change::DeleteAccount);
    lone.must(ANN, create_accounts([ANN]));
    let folder = lone.transfer("Work", UidValidity(KEPT.0 + 1));
    for uid in [3, 9000] {
        lone.begin(SECOND, "Work", UidValidity(KEPT.0 + 1)).unwrap();
        lone.step(SECOND, hide(folder, "Work", uid)).unwrap();
        lone.serve(5 * DAY_SECONDS);
    }
    let counts = [19, 2, 3, 2].map(|days| lone.serve(days * DAY_SECONDS));
    assert_eq!(counts, [2, 1, 1, 0]);
}

#[test]
fn a_transfer_cannot_delete_a_folder_that_has_mail() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let folder = lone.transfer("Work", KEPT);
    let discard = Step::Discard {
        folder,
        seen: FIRST,
        is_diverged: false,
    };
    lone.step(SECOND, discard).unwrap();
    let delete = || Step::Delete {
        name: "Work".into(),
    };
    for uid in [3, 9000] {
        assert!(lone.step(SECOND, delete()).is_err());
        lone.step(SECOND, hide(folder, "Work", uid)).unwrap();
    }
    lone.step(SECOND, delete()).unwrap();
    let ids = lone.hidden().iter().map(|it| it.id).collect();
    lone.step(SECOND, Step::Unhide(ids)).unwrap();
    assert_eq!(lone.open(ANN, "Work").folder.messages, 2);
}

#[test]
fn time_passes_in_an_idle_database() {
    let mut trio = Trio::new();
    trio.change(ANN, create_accounts([ANN])).unwrap();
    let Ok(Answer::Folder(inbox)) = trio.ask(ANN, Query::Folder { name: INBOX.into() }) else {
        panic!("no INBOX");
    };
    for change in hiding(inbox.id, message(10)) {
        trio.change(ANN, change).unwrap();
    }
    trio.scrubs = true;
    for _ in 0..HOUR_SECONDS * 3 / 2 {
        trio.now += Duration::from_secs(1);
        trio.run_for(Duration::from_millis(1));
    }
    let left = listed(trio.ask(ANN, Query::Hidden { after: None }))[0].seconds_left;
    assert!(left < HIDDEN_DAYS * DAY_SECONDS - HOUR_SECONDS / 2);
}

#[test]
fn an_export_is_told_of_the_numbers_that_a_folder_has_yet_to_skip() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.must(ANN, append(message(1)));
    lone.skips = 1;
    let names = vec![INBOX.into()];
    let Ok(Answer::Origins(origins)) = lone.ask(ANN, Query::Origins { names }) else {
        panic!("no INBOX");
    };
    let Answer::Appended { uid, .. } = lone.must(ANN, append(message(1))) else {
        panic!("not saved");
    };
    let modseq = lone.open(ANN, INBOX).folder.highest_modseq;
    assert_eq!(origins[0].resumes_at, (uid, ModSeq(modseq.0 - 1)));
}
