//! The steps of a transfer. Whole passes are tested in `candor-transfer`.

use candor_store::Epoch;
use candor_store::sabotage::Sabotage;

use super::support::*;
use crate::*;

pub(super) const FIRST: TransferId = TransferId(1);
pub(super) const SECOND: TransferId = TransferId(2);
pub(super) const KEPT: UidValidity = UidValidity(1_234_567);

impl Lone {
    pub(super) fn step(&mut self, transfer: TransferId, step: Step) -> Result<Answer, Refusal> {
        let answer = self.change(ANN, Change::Transfer { transfer, step });
        self.read(|pages| crate::invariants::check(pages, Leaks::Forbidden))
            .unwrap();
        answer
    }

    pub(super) fn begin(
        &mut self,
        transfer: TransferId,
        name: &str,
        uid_validity: UidValidity,
    ) -> Result<FolderId, Refusal> {
        let step = Step::Begin {
            name: name.into(),
            seen: (transfer == SECOND).then_some(FIRST),
            uid_validity,
            is_validity_shared: name.starts_with("Shared"),
            is_vouched_for: name.starts_with("Vouched"),
        };
        match self.step(transfer, step)? {
            Answer::Origins(origins) => Ok(origins[0].folder.id),
            other => panic!("{other:?}"),
        }
    }

    /// Leaves it with UIDs 3 and 9,000, a UIDNEXT of 10,000 and a highest MODSEQ of 80.
    pub(super) fn transfer(&mut self, name: &str, validity: UidValidity) -> FolderId {
        let folder = self.begin(FIRST, name, validity).unwrap();
        for (uid, modseq) in [(9000, 40), (3, 70), (3, 70)] {
            self.step(FIRST, add_one(folder, uid, modseq)).unwrap();
        }
        self.step(FIRST, finish(folder, 10_000, 80)).unwrap();
        folder
    }

    /// As release 0.4.0 did it, which kept any value.
    pub(super) fn transfer_keeping(&mut self, name: &str, validity: UidValidity) {
        Sabotage::set(Some(Sabotage::KeepHighValidities));
        self.transfer(name, validity);
        Sabotage::set(None);
    }

    pub(super) fn modseqs(&mut self, folder: FolderId) -> Vec<(u32, u64)> {
        let messages = self.fetch(ANN, list(folder, set(EVERY), ModSeq(0), 0));
        messages.iter().map(|it| (it.uid.0, it.modseq.0)).collect()
    }

    pub(super) fn validity(&mut self, name: &str) -> UidValidity {
        self.open(ANN, name).folder.uid_validity
    }
}

pub(super) fn add_one(folder: FolderId, uid: u32, modseq: u64) -> Step {
    let messages = vec![(Uid(uid), ModSeq(modseq), message(5000))];
    Step::Add { folder, messages }
}

pub(super) fn finish(folder: FolderId, uid_next: u32, highest_modseq: u64) -> Step {
    Step::Finish {
        has_own_modseqs: false,
        folder,
        uid_next: Uid(uid_next),
        highest_modseq: ModSeq(highest_modseq),
    }
}

fn is_invalid<T>(result: Result<T, Refusal>) -> bool {
    matches!(result, Err(Refusal::Invalid(_)))
}

#[test]
fn a_folder_keeps_its_numbers_and_goes_on_from_them() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.transfer(INBOX, KEPT);
    assert_eq!(lone.modseqs(inbox), [(3, 70), (9000, 40)]);
    let folder = lone.open(ANN, INBOX).folder;
    assert_eq!((folder.highest_modseq, folder.recent), (ModSeq(80), 0));
    let (uid_validity, uid) = (KEPT, Uid(10_000));
    let appended = lone.must(ANN, append(message(1)));
    assert_eq!(appended, Answer::Appended { uid_validity, uid });
    let copied = lone.must(ANN, copy(inbox, set(3..=3), INBOX, false));
    assert!(matches!(
        copied,
        Answer::Copied {
            uid_validity: KEPT,
            ..
        }
    ));
    for (after, recorded) in [(79, None), (80, Some(UidSet::new()))] {
        let (folder, after) = (inbox, ModSeq(after));
        let answer = lone.ask(ANN, Query::Expunges { folder, after });
        assert_eq!(answer, Ok(Answer::Expunges(recorded)));
    }
}

#[test]
fn a_closed_folder_answers_try_again_even_after_a_restart() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    let watch = lone.open(ANN, INBOX).watch;
    lone.begin(FIRST, INBOX, KEPT).unwrap();
    lone.step(FIRST, add_one(inbox, 1, 1)).unwrap();
    lone.restart(CACHE_BYTES);
    let name = || INBOX.to_owned();
    for operation in [
        Operation::Query(Query::Select { name: name() }),
        Operation::Query(Query::Folder { name: name() }),
        Operation::Query(list(inbox, set(EVERY), ModSeq(0), 0)),
        Operation::Change(append(message(1))),
        Operation::Change(rename(INBOX, "Old")),
    ] {
        let call = lone.new_call(ANN, operation);
        assert_eq!(lone.call(&call), Err(Refusal::Unavailable));
    }
    let mut poll = lone.new_call(ANN, Operation::Query(Query::Nothing));
    poll.request.watch = Some(watch);
    assert_eq!(lone.call(&poll), Err(Refusal::Unavailable));
    lone.step(FIRST, finish(inbox, 2, 1)).unwrap();
    assert_eq!(lone.changes(ANN, watch).added, set(1..=1));
}

#[test]
fn a_later_pass_changes_only_above_what_sessions_saw() {
    let (mut lone, folder) = Lone::with_accounts(CACHE_BYTES);
    lone.transfer(INBOX, KEPT);
    lone.begin(SECOND, INBOX, KEPT).unwrap();
    assert!(is_invalid(lone.step(SECOND, add_one(folder, 9999, 90))));
    assert!(is_invalid(lone.step(SECOND, add_one(folder, u32::MAX, 9))));
    assert!(lone.step(SECOND, add_one(folder, 10_000, !0)).is_err());
    lone.step(SECOND, add_one(folder, 10_000, 90)).unwrap();
    // The second step changes no counter of the folder.
    for (seen, unseen) in [(3, 9000), (9000, 3)] {
        let messages = [(seen, Flags::SEEN), (unseen, 0)]
            .map(|(uid, system)| Update {
                uid: Uid(uid),
                modseq: ModSeq(5),
                flags: flags(system, &[]),
                date: message(0).date,
            })
            .into();
        let step = Step::Update { folder, messages };
        lone.step(SECOND, step).unwrap();
    }
    lone.step(SECOND, finish(folder, 1, 1)).unwrap();
    assert_eq!(lone.modseqs(folder), [(3, 81), (9000, 81), (10_000, 90)]);
}

#[test]
fn late_steps_destroy_nothing() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let folder = lone.transfer("Work", KEPT);
    let name = "Work".to_owned();
    let late = [super::hidden::hide(folder, &name, 3), Step::Delete { name }];
    for step in late.clone() {
        assert!(is_invalid(lone.step(FIRST, step)));
    }
    lone.begin(FIRST, "Work", KEPT).unwrap();
    assert_eq!(lone.modseqs(folder).len(), 2);
    lone.begin(SECOND, "Work", KEPT).unwrap();
    assert!(is_invalid(lone.begin(FIRST, "Work", KEPT)));
    for step in late.into_iter().chain([finish(folder, 1, 1)]) {
        assert!(is_invalid(lone.step(FIRST, step)));
    }
}

#[test]
fn other_mail_is_never_taken_over_or_discarded() {
    let (mut lone, folder) = Lone::with_accounts(CACHE_BYTES);
    lone.must(ANN, append(message(1)));
    let discard = || Step::Discard {
        folder,
        seen: FIRST,
        is_diverged: false,
    };
    assert!(is_invalid(lone.begin(FIRST, INBOX, KEPT)));
    assert!(is_invalid(lone.step(SECOND, discard())));
    lone.expunge(ANN, folder, set(EVERY));
    let login = lone.ask(ANN, Query::Account);
    lone.transfer(INBOX, KEPT);
    assert_ne!(lone.ask(ANN, Query::Account), login, "UID 1 is free again");

    assert!(is_invalid(lone.begin(SECOND, INBOX, UidValidity(5))));
    lone.must(ANN, append(message(1)));
    assert!(is_invalid(lone.begin(SECOND, INBOX, KEPT)));
    assert!(is_invalid(lone.step(SECOND, discard())));
    lone.expunge(ANN, folder, set(10_000..=10_000));
    lone.step(SECOND, discard()).unwrap();
    assert!(is_invalid(lone.begin(SECOND, INBOX, KEPT)));
    let (name, uids) = (INBOX.into(), vec![Uid(3), Uid(9000)]);
    lone.step(SECOND, Step::Hide { folder, name, uids })
        .unwrap();
    lone.begin(SECOND, INBOX, KEPT).unwrap();
    lone.step(SECOND, add_one(folder, 3, 70)).unwrap();
    lone.step(SECOND, finish(folder, 1, 1)).unwrap();
    assert_eq!(lone.modseqs(folder), [(3, 84)]);
}

#[test]
fn the_quota_holds() {
    let (mut lone, folder) = Lone::with_accounts(CACHE_BYTES);
    lone.must(ANN, Change::SetQuota { bytes: Some(9999) });
    lone.begin(FIRST, INBOX, KEPT).unwrap();
    lone.step(FIRST, add_one(folder, 1, 1)).unwrap();
    let refusal = lone.step(FIRST, add_one(folder, 2, 1));
    assert_eq!(refusal, Err(Refusal::OverQuota));
}

#[test]
fn a_name_that_is_used_again_never_repeats_a_kept_validity() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    let ahead = UidValidity(inbox.0 + 1_000_000);
    for name in ["Work", "Shared 1", "Shared 2"] {
        let validity = if name == "Work" { ahead } else { KEPT };
        lone.transfer(name, validity);
    }
    lone.must(ANN, delete_folder("Shared 1"));
    lone.must(ANN, rename("Shared 2", "Shared 1"));
    assert!(lone.validity("Shared 1").0 > KEPT.0);
    lone.must(ANN, rename("Work", "Play"));
    assert_eq!(lone.validity("Play"), ahead);
    lone.must(ANN, create_folder("Work"));
    assert!(lone.validity("Work").0 > ahead.0);
    lone.must(ANN, Change::DeleteAccount);
    lone.must(ANN, create_accounts([ANN]));
    assert!(lone.validity(INBOX).0 > ahead.0);

    lone.transfer_keeping("Highest", UidValidity(u32::MAX));
    lone.must(ANN, create_folder("Still possible"));
}

#[test]
fn a_forced_activation_raises_kept_validities_but_not_those_brought_later() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.transfer(INBOX, KEPT);
    lone.transfer("Work", UidValidity(KEPT.0 + 1));
    lone.lead_in(Epoch(inbox.0 + Epoch::TIMELINE_GAP));
    let lift = uid_validity_lift(lone.time().timeline);
    assert!(lift >= Epoch::TIMELINE_GAP);
    let shifted = [INBOX, "Work"].map(|name| lone.validity(name).0 - lift);
    assert_eq!(shifted, [KEPT.0, KEPT.0 + 1]);
    assert!(is_invalid(lone.begin(SECOND, INBOX, KEPT)));
    lone.transfer("Vouched", UidValidity(7));
    assert_eq!(lone.validity("Vouched"), UidValidity(7));
}

#[test]
fn a_validity_from_before_a_forced_activation_does_not_come_back() {
    for is_deleted in [false, true] {
        let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
        let folder = lone.begin(FIRST, "Work", KEPT).unwrap();
        lone.step(FIRST, finish(folder, 5, 1)).unwrap();
        lone.lead_in(Epoch(inbox.0 + Epoch::TIMELINE_GAP));
        let discard = Step::Discard {
            folder,
            seen: FIRST,
            is_diverged: false,
        };
        match is_deleted {
            true => lone.must(ANN, delete_folder("Work")),
            false => lone.step(SECOND, discard).unwrap(),
        };
        let folder = lone.begin(SECOND, "Work", KEPT).unwrap();
        lone.step(SECOND, finish(folder, 5, 1)).unwrap();
        assert_ne!(lone.validity("Work"), KEPT);
    }
}

#[test]
fn an_account_that_an_earlier_build_migrated_counts_as_cut_over() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let (id, ann) = (lone.transfer("Work", KEPT), address(ANN));
    let is_cut_over = |lone: &mut Lone| {
        let names = vec!["Work".into()];
        match lone.ask(ANN, Query::Origins { names }) {
            Ok(Answer::Origins(origins)) => origins[0].transfer.unwrap().is_cut_over,
            other => panic!("{other:?}"),
        }
    };
    assert!(!is_cut_over(&mut lone));
    let aged = lone.write(|pages| {
        let mailbox = crate::account::mailbox::Mailbox::open(pages, &ann)?;
        let mut folder = mailbox.folder(pages, id)?;
        folder.origin.as_mut().unwrap().source = None;
        folder.save(pages, mailbox.tree()?)
    });
    aged.unwrap();
    assert!(is_cut_over(&mut lone));
    lone.begin(SECOND, "Work", KEPT).unwrap();
    assert!(is_cut_over(&mut lone));
}

/// Deletes the account, and migrates an export that is older than the folder's last message.
fn bring_an_old_export_back(is_folder_deleted: bool) {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.must(ANN, create_folder("Work"));
    let (exported, folder, message) = (lone.validity("Work"), "Work".into(), message(10));
    lone.must(ANN, Change::Append { folder, message });
    if is_folder_deleted {
        lone.must(ANN, delete_folder("Work"));
    }
    lone.must(ANN, Change::DeleteAccount);
    lone.must(ANN, create_accounts([ANN]));
    let folder = lone.begin(FIRST, "Work", exported).unwrap();
    lone.step(FIRST, finish(folder, 1, 1)).unwrap();
    assert_ne!(lone.validity("Work"), exported, "the UIDVALIDITY is back");
}

#[test]
fn an_old_export_of_a_deleted_account_does_not_bring_its_validity_back() {
    bring_an_old_export_back(false);
}

#[test]
fn an_old_export_of_a_deleted_folder_does_not_bring_its_validity_back() {
    bring_an_old_export_back(true);
}

#[test]
fn nor_does_it_in_the_same_account_or_after_a_rename() {
    for parting in [delete_folder("Work"), rename("Work", "Play")] {
        let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
        lone.must(ANN, create_folder("Work"));
        let (exported, folder, message) = (lone.validity("Work"), "Work".into(), message(10));
        lone.must(ANN, Change::Append { folder, message });
        lone.must(ANN, parting);
        lone.transfer("Work", exported);
        assert_ne!(lone.validity("Work"), exported);
    }
}

#[test]
fn an_account_that_an_earlier_release_deleted_does_not_get_its_validity_back() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    let graveyard = crate::account::graveyard::TREE;
    (lone.write(|pages| crate::schema::records::put(pages, graveyard, &[0], &inbox))).unwrap();
    for _ in 0..2 {
        lone.transfer("Work", KEPT);
        assert_ne!(lone.validity("Work"), KEPT);
        lone.transfer("Vouched", KEPT);
        assert_eq!(lone.validity("Vouched"), KEPT);
        lone.must(ANN, Change::DeleteAccount);
        lone.must(ANN, create_accounts([ANN]));
    }
}

#[test]
fn after_forcing_validities_are_kept_only_on_the_operators_word() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    let keeps = |lone: &mut Lone, name: &str| {
        lone.transfer(name, KEPT);
        lone.validity(name) == KEPT
    };
    lone.must(ANN, Change::DeleteAccount);
    lone.lead_in(Epoch(inbox.0 + Epoch::TIMELINE_GAP));
    lone.must(ANN, create_accounts([ANN]));
    assert!(!keeps(&mut lone, "Before"));
    lone.must(ANN, Change::ConfirmAccounts);
    assert!(!keeps(&mut lone, "After"));
    lone.must(ANN, Change::DeleteAccount);
    lone.must(ANN, create_accounts([ANN]));
    assert!(!keeps(&mut lone, "Afresh"));

    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.must(ANN, Change::DeleteAccount);
    lone.lead_in(Epoch(inbox.0 + Epoch::TIMELINE_GAP));
    lone.must(ANN, Change::ConfirmAccounts);
    lone.must(ANN, create_accounts([ANN]));
    assert!(!keeps(&mut lone, "New"));
    assert!(keeps(&mut lone, "Vouched"));
}

#[test]
fn a_migration_that_forcing_has_undone_does_not_bring_its_validity_back() {
    let (mut given_up, inbox) = Lone::with_accounts(CACHE_BYTES);
    given_up.transfer(INBOX, KEPT);
    given_up.must(ANN, append(message(10)));
    let (mut forced, _) = Lone::with_accounts(CACHE_BYTES);
    forced.lead_in(Epoch(inbox.0 + Epoch::TIMELINE_GAP));
    forced.transfer(INBOX, KEPT);
    let [known, now] = [given_up, forced].map(|mut it| it.validity(INBOX));
    assert_ne!(known, now, "the UIDVALIDITY is back");
}

#[test]
fn special_uses_can_be_set_later() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let (name, uses) = ("Gesendet".to_owned(), Uses::SENT);
    let set_uses = Change::SetUses { name, uses };
    assert_eq!(
        lone.change(ANN, set_uses.clone()),
        Err(Refusal::NoSuchFolder)
    );
    lone.must(ANN, create_folder("Gesendet"));
    lone.must(ANN, set_uses);
    assert_eq!(lone.names(ANN)[0].uses, uses);
}

#[test]
fn a_long_change_is_confirmed_though_the_watched_folder_is_closed() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.must(ANN, create_folder("Notes"));
    let watch = lone.open(ANN, INBOX).watch;
    lone.begin(FIRST, INBOX, KEPT).unwrap();
    let batch = lone.spool(ANN, "Notes", &[PIECE_BYTES, 2].map(message));
    let mut call = lone.new_call(ANN, Operation::Change(batch));
    call.request.watch = Some(watch);
    assert_eq!(lone.call(&call).unwrap().news, None);
    assert_eq!(lone.open(ANN, "Notes").folder.messages, 2);
}
