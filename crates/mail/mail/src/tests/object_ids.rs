use std::collections::BTreeSet;

use candor_store::Epoch;

use super::hidden::hide;
use super::support::*;
use super::transfers::{FIRST, KEPT, SECOND, finish};
use crate::*;

impl Lone {
    fn email_ids(&mut self, name: &str) -> Vec<ObjectId> {
        let (folder, uids) = (self.open(ANN, name).folder.id, set(EVERY));
        match self.ask(ANN, Query::EmailIds { folder, uids }) {
            Ok(Answer::EmailIds { ids, next: None }) => ids.into_iter().map(|it| it.1).collect(),
            other => panic!("{other:?}"),
        }
    }

    pub(super) fn folder_object_id(&mut self, name: &str) -> ObjectId {
        let Ok(Answer::Account(_, login)) = self.ask(ANN, Query::Account) else {
            panic!("no account");
        };
        let names = vec![name.to_owned()];
        match self.ask(ANN, Query::FoldersWithSalts { names }) {
            Ok(Answer::FoldersWithSalts(folders, salts)) => {
                login.folder_object_id(&address(ANN), &folders[0], salts[0])
            }
            other => panic!("{other:?}"),
        }
    }

    /// One message alone, and two in a batch.
    fn save_three(&mut self) -> Vec<ObjectId> {
        self.must(ANN, append(message(10)));
        let batch = self.spool(ANN, INBOX, &[message(10), message(10)]);
        self.must(ANN, batch);
        self.email_ids(INBOX)
    }
}

#[test]
fn ids_outlast_copies_renames_a_skip_a_move_to_another_database_and_this_release() {
    let ((mut lone, inbox), mut target) = (Lone::with_accounts(CACHE_BYTES), Lone::receiving());
    lone.must(ANN, create_folder("a"));
    lone.skips = 1;
    let emails = lone.save_three();
    let (folder, validity) = (lone.folder_object_id("a"), lone.validity("a"));
    lone.skips = 2;
    for change in [
        copy(inbox, set(EVERY), "a", true),
        create_folder("b"),
        delete_folder("b"),
        rename("a", "b"),
    ] {
        lone.must(ANN, change);
    }
    lone.restart(CACHE_BYTES);
    lone.copy_ann_to(&mut target);
    assert_ne!(target.validity("b"), validity);
    assert_eq!(
        (target.folder_object_id("b"), &target.email_ids("b")),
        (folder, &emails)
    );
    assert_eq!(
        [folder, emails[0], emails[1]].map(|it| it.to_string()),
        [
            "F66263a25a8c6f73ff7f51c0e637a7376",
            "M201a36829fa495b84846a42b59620153",
            "Me8b6c5b1c2074b1302c07497a8934349"
        ]
    );
}

#[test]
fn histories_that_part_give_their_messages_other_ids() {
    let histories = [
        (0, None),
        (1, None),
        (2, None),
        (0, Some(1_710_000_000)),
        (0, Some(1_710_000_001)),
    ];
    let ids = histories.map(|(skips, timeline)| {
        let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
        lone.skips = skips;
        timeline.into_iter().for_each(|it| lone.lead_in(Epoch(it)));
        lone.must(ANN, Change::ConfirmAccounts);
        lone.save_three()
    });
    assert_eq!(BTreeSet::from_iter(ids.concat()).len(), 3 * histories.len());
}

#[test]
fn a_folder_that_a_transfer_fills_afresh_gets_another_id() {
    for name in [INBOX, "Work"] {
        let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
        let folder = lone.transfer(name, KEPT);
        let before = lone.folder_object_id(name);
        let (seen, is_diverged) = (FIRST, true);
        for step in [
            Step::Discard {
                folder,
                seen,
                is_diverged,
            },
            hide(folder, name, 3),
            hide(folder, name, 9000),
        ] {
            lone.step(SECOND, step).unwrap();
        }
        let folder = lone.begin(SECOND, name, KEPT).unwrap();
        lone.step(SECOND, finish(folder, 1, 1)).unwrap();
        assert_ne!(lone.folder_object_id(name), before);
        lone.read(|pages| crate::invariants::check(pages, Leaks::Forbidden))
            .unwrap();
    }
}

#[test]
fn no_folder_gets_the_id_or_the_uidvalidity_of_one_that_was_forgotten() {
    let (mut ids, mut validities) = (BTreeSet::new(), BTreeSet::new());
    for skips in 0..3 {
        let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
        lone.skips = skips;
        for name in (0..100).map(|it| format!("{skips}-{it}")) {
            lone.must(ANN, create_folder(&name));
            assert!(ids.insert(lone.folder_object_id(&name)), "{name}");
            assert!(validities.insert(lone.open(ANN, &name).folder.uid_validity.0));
        }
        assert!(validities.last() < Some(&(inbox.0 + 400)));
        lone.read(|pages| crate::invariants::check(pages, Leaks::Forbidden))
            .unwrap();
    }
}

#[test]
fn no_folder_gets_the_id_of_one_of_very_many_that_were_forgotten() {
    let mut ids = BTreeSet::new();
    for (skips, count) in [(0, 300), (1, 1)] {
        let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
        lone.skips = skips;
        for name in (0..count).map(|it| format!("{skips}-{it}")) {
            lone.must(ANN, create_folder(&name));
            assert!(
                ids.insert(lone.folder_object_id(&name)),
                "the MAILBOXID came again"
            );
        }
    }
}
