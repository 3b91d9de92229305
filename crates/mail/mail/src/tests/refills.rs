//! Folders that are filled again under a UIDVALIDITY that their address has shown before.

use super::support::*;
use super::transfers::{FIRST, KEPT, SECOND, add_one, finish};
use crate::folder::names::MAX_NAMES;
use crate::*;

impl Lone {
    fn delete_and_add_ann(&mut self) {
        self.must(ANN, Change::DeleteAccount);
        self.must(ANN, create_accounts([ANN]));
    }

    /// With one message, whose length is `source`. It checks no invariants, and so is quick.
    fn fill_folder(&mut self, name: &str, uid_validity: UidValidity, source: usize) {
        let mut take = |step| {
            self.must(
                ANN,
                Change::Transfer {
                    transfer: FIRST,
                    step,
                },
            )
        };
        let Answer::Origins(origins) = take(Step::Begin {
            name: name.into(),
            seen: None,
            uid_validity,
            is_validity_shared: false,
            is_vouched_for: false,
        }) else {
            panic!("no folder");
        };
        let (folder, messages) = (
            origins[0].folder.id,
            vec![(Uid(1), ModSeq(5), message(source))],
        );
        take(Step::Add { folder, messages });
        take(finish(folder, 2, 5));
    }

    /// Fills so many folders, and returns how many of them have kept their source's value.
    fn fill_folders(&mut self, count: u32, source: usize) -> usize {
        let keeps_value = |&number: &u32| {
            let (name, validity) = (format!("F{number}"), UidValidity(KEPT.0 + number));
            self.fill_folder(&name, validity, source);
            self.validity(&name) == validity
        };
        (0..count).filter(keeps_value).count()
    }

    fn highest_modseq(&mut self, name: &str) -> ModSeq {
        self.open(ANN, name).folder.highest_modseq
    }

    /// As a pass with `--replace` does.
    fn replace_folder(&mut self, name: &str, folder: FolderId) {
        let (seen, is_diverged) = (FIRST, false);
        self.step(
            SECOND,
            Step::Discard {
                folder,
                seen,
                is_diverged,
            },
        )
        .unwrap();
        let hide = Step::Hide {
            folder,
            name: name.into(),
            uids: vec![Uid(3), Uid(9000)],
        };
        self.step(SECOND, hide).unwrap();
        self.begin(SECOND, name, KEPT).unwrap();
        for step in [
            add_one(folder, 3, 70),
            add_one(folder, 9000, 40),
            finish(folder, 10_000, 80),
        ] {
            self.step(SECOND, step).unwrap();
        }
    }

    /// The folder keeps its value, and an app that knows `shown` hears of every message.
    fn assert_refill_is_above(&mut self, name: &str, shown: ModSeq) {
        let folder = self.transfer(name, KEPT);
        assert_eq!(self.validity(name), KEPT);
        let modseqs = self.modseqs(folder);
        assert!(
            modseqs.len() == 2 && modseqs.iter().all(|it| it.1 > shown.0),
            "{modseqs:?}"
        );
        let expunges = self.ask(
            ANN,
            Query::Expunges {
                folder,
                after: shown,
            },
        );
        assert_eq!(expunges, Ok(Answer::Expunges(None)));
    }
}

#[test]
fn the_largest_account_keeps_all_its_values_for_the_same_source_and_none_for_another() {
    let (mut lone, _) = Lone::with_accounts(64 << 20);
    let count = MAX_NAMES as u32 - 1;
    for (source, kept) in [(10, count as usize), (10, count as usize), (20, 0)] {
        assert_eq!(lone.fill_folders(count, source), kept);
        lone.delete_and_add_ann();
    }
}

#[test]
fn renaming_many_folders_after_the_cut_over_spends_only_their_values() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.fill_folders(200, 10);
    lone.step(FIRST, Step::CutOver).unwrap();
    for number in 0..200 {
        lone.must(ANN, rename(&format!("F{number}"), &format!("G{number}")));
    }
    assert_eq!(lone.fill_folders(210, 10), 10);
}

#[test]
fn what_an_address_has_shown_moves_with_it() {
    let (mut source, mut target) = (Lone::with_accounts(CACHE_BYTES).0, Lone::receiving());
    source.fill_folders(200, 10);
    let inbox = source.transfer(INBOX, UidValidity(KEPT.0 - 1));
    source.must(ANN, add(inbox, set(EVERY), Flags::SEEN));
    source.must(ANN, append_to("F7"));
    source.delete_and_add_ann();
    source.copy_ann_to(&mut target);
    assert_eq!(target.fill_folders(200, 10), 199);
    target.transfer(INBOX, UidValidity(KEPT.0 - 1));
    assert!(target.highest_modseq(INBOX) > ModSeq(81));
}

fn append_to(folder: &str) -> Change {
    let (folder, message) = (folder.into(), message(9));
    Change::Append { folder, message }
}

#[test]
fn a_rehearsal_without_changes_leaves_the_sources_modseqs() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    for _ in 0..3 {
        let inbox = lone.transfer(INBOX, KEPT);
        assert_eq!(lone.modseqs(inbox), [(3, 70), (9000, 40)]);
        assert_eq!(
            (lone.validity(INBOX), lone.highest_modseq(INBOX)),
            (KEPT, ModSeq(80))
        );
        lone.delete_and_add_ann();
    }
}

#[test]
fn modseqs_rise_after_a_rehearsal_that_set_flags_and_after_every_later_one() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let inbox = lone.transfer(INBOX, KEPT);
    lone.must(ANN, add(inbox, set(EVERY), Flags::SEEN));
    for _ in 0..3 {
        let shown = lone.highest_modseq(INBOX);
        lone.delete_and_add_ann();
        lone.assert_refill_is_above(INBOX, shown);
    }
}

#[test]
fn modseqs_rise_after_a_replaced_folder_or_its_account_is_deleted() {
    for deletes_account in [false, true] {
        let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
        let folder = lone.transfer("Work", KEPT);
        lone.must(ANN, add(folder, set(EVERY), Flags::SEEN));
        lone.replace_folder("Work", folder);
        let shown = lone.highest_modseq("Work");
        match deletes_account {
            true => lone.delete_and_add_ann(),
            false => _ = lone.must(ANN, delete_folder("Work")),
        }
        lone.assert_refill_is_above("Work", shown);
    }
}

#[test]
fn a_server_starts_above_the_modseqs_that_its_maildir_was_given() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let (folder, highest_modseq) = (lone.begin(FIRST, INBOX, KEPT).unwrap(), ModSeq(1 << 40));
    lone.step(FIRST, add_one(folder, 3, highest_modseq.0))
        .unwrap();
    let (uid_next, has_own_modseqs) = (Uid(4), true);
    lone.step(
        FIRST,
        Step::Finish {
            folder,
            uid_next,
            highest_modseq,
            has_own_modseqs,
        },
    )
    .unwrap();
    lone.delete_and_add_ann();
    lone.assert_refill_is_above(INBOX, highest_modseq);
}

#[test]
fn a_folder_gets_another_value_if_its_source_has_lower_modseqs_or_would_bring_a_uid_back() {
    for is_expunged in [false, true] {
        let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
        let inbox = lone.transfer(INBOX, KEPT);
        if is_expunged {
            lone.expunge(ANN, inbox, set(3..=3));
        } else {
            lone.begin(SECOND, INBOX, KEPT).unwrap();
            lone.step(SECOND, finish(inbox, 10_000, 500)).unwrap();
        }
        lone.delete_and_add_ann();
        lone.transfer(INBOX, KEPT);
        assert_ne!(lone.validity(INBOX), KEPT);
    }
}

#[test]
fn level_5_gets_no_key_and_what_it_has_listed_holds_later() {
    let mut lone = Lone::new(CACHE_BYTES);
    lone.cluster_level = Some(5);
    lone.must(ANN, create_accounts([ANN]));
    lone.fill_folders(10, 10);
    assert!(
        lone.folder_states(ANN)
            .iter()
            .flat_map(|it| it.origin)
            .all(|it| !it.has_source_modseqs)
    );
    lone.must(ANN, append_to("F7"));
    lone.delete_and_add_ann();
    let spent = lone
        .read(|it| account::former::spent(it, &address(ANN)))
        .unwrap();
    assert_eq!(
        (spent.keys, spent.modseqs.len(), spent.samples.len()),
        (0, 0, 10)
    );

    lone.cluster_level = Some(6);
    lone.delete_and_add_ann();
    assert_eq!(lone.fill_folders(10, 10), 9);
    lone.delete_and_add_ann();
    assert_eq!(lone.fill_folders(10, 20), 0);
}
