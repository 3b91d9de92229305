//! Legal holds and expiry, where the model of `comparison` does not reach.

use candor_store::Epoch;

use super::hidden::{hiding, listed};
use super::support::*;
use super::transfers::{FIRST, KEPT, SECOND, finish};
use crate::*;

const DAY_SECONDS: u64 = 24 * 3600;
const RULE: ExpiryRule = ExpiryRule {
    trash_seconds: Some(10 * DAY_SECONDS),
    junk_seconds: Some(3 * DAY_SECONDS),
};

pub(super) fn hold() -> Change {
    Change::Retention(RetentionChange::PlaceHold)
}

pub(super) fn release() -> Change {
    Change::Retention(RetentionChange::ReleaseHold)
}

pub(super) fn note(sweep: ExpirySweep) -> Change {
    Change::Retention(RetentionChange::NoteArrivals(sweep))
}

pub(super) fn expire(folder: &str, sweep: ExpirySweep) -> Change {
    let folder = folder.into();
    Change::Retention(RetentionChange::Expire { folder, sweep })
}

impl Lone {
    pub(super) fn all_hidden(&mut self, who: &str) -> Vec<HiddenMessage> {
        let mut all = Vec::<HiddenMessage>::new();
        loop {
            let after = all.last().map(|it| it.id);
            match listed(self.ask(who, Query::Hidden { after })) {
                more if more.is_empty() => return all,
                more => all.extend(more),
            }
        }
    }

    pub(super) fn hidden_content(&mut self, who: &str, message: &HiddenMessage) -> Vec<u8> {
        let (id, mut all) = (message.id, Vec::new());
        while (all.len() as u64) < message.bytes {
            let offset = all.len() as u64;
            let Ok(Answer::Content(piece)) = self.ask(who, Query::HiddenContent { id, offset })
            else {
                panic!("no content");
            };
            all.extend(piece.unpack_from(offset).unwrap());
        }
        all
    }

    pub(super) fn accounts_to_sweep(&mut self, sweep: ExpirySweep) -> Vec<Address> {
        let (mut all, mut after) = (Vec::new(), None);
        loop {
            let answer = self.ask(
                ANN,
                Query::Retention(RetentionQuery::ToSweep { sweep, after }),
            );
            let Ok(Answer::Retention(RetentionAnswer::ToSweep { accounts, next })) = answer else {
                panic!("{answer:?}");
            };
            all.extend(accounts);
            after = next;
            if after.is_none() {
                return all;
            }
        }
    }

    pub(super) fn sweep_now(&self) -> ExpirySweep {
        let (rule, unix_seconds) = (RULE, self.unix_seconds);
        ExpirySweep { rule, unix_seconds }
    }

    pub(super) fn pass_days(&mut self, days: u64) {
        self.unix_seconds += days * DAY_SECONDS;
        self.served_seconds += days * DAY_SECONDS;
        self.tidy();
    }

    /// Sweeps Ann's account after so many days. Returns the folders that have lost mail.
    fn sweep_after(&mut self, days: u64) -> Vec<String> {
        self.pass_days(days);
        let (sweep, mut names) = (self.sweep_now(), self.folder_names());
        if !self.accounts_to_sweep(sweep).contains(&address(ANN)) {
            return Vec::new();
        }
        names.retain(|it| self.must(ANN, expire(it, sweep)) != Answer::Expunged(UidSet::new()));
        self.must(ANN, note(sweep));
        names
    }

    /// Each folder has one message.
    fn with_folders(folders: &[(&str, Uses)]) -> Self {
        let (mut lone, _) = Self::with_accounts(CACHE_BYTES);
        for &(name, uses) in folders {
            _ = lone.change(ANN, create_folder(name));
            let (folder, name, message) = (name.into(), name.into(), message(10));
            if uses != Uses::NONE {
                lone.must(ANN, Change::SetUses { name, uses });
            }
            lone.must(ANN, Change::Append { folder, message });
        }
        lone
    }
}

const NONE: [&str; 0] = [];

#[test]
fn only_what_is_listed_as_trash_or_junk_expires_and_each_after_its_own_period() {
    let mut lone = Lone::with_folders(&[
        (INBOX, Uses::JUNK.with(Uses::SENT)),
        ("Trash", Uses::NONE),
        ("Trash/Old", Uses::NONE),
        ("Deleted Items", Uses::NONE),
        ("Werbung", Uses::JUNK),
        ("Spam", Uses::NONE),
        ("Both", Uses::JUNK.with(Uses::ARCHIVE)),
        (INBOX, Uses::JUNK),
    ]);
    let lost = [0, 3, 1, 6, 1, 1000].map(|days| lone.sweep_after(days).join(" "));
    assert_eq!(lost, ["", "", "Werbung", "", "Trash", ""]);
}

#[test]
fn old_mail_in_a_folder_that_becomes_trash_gets_a_whole_period() {
    let mut lone = Lone::with_folders(&[("Work", Uses::NONE)]);
    assert_eq!(lone.sweep_after(100), NONE);
    lone.must(ANN, rename("Work", "Trash"));
    assert_eq!(
        [100, 10, 1].map(|days| lone.sweep_after(days).len()),
        [0, 0, 1]
    );
}

#[test]
fn a_sweep_passes_over_mailboxes_whose_trash_has_neither_new_mail_nor_any_that_is_due() {
    let mut lone = Lone::with_folders(&[("Trash", Uses::NONE), ("Sent", Uses::NONE)]);
    for batch in 0..5 {
        lone.must(
            ANN,
            create_accounts((0..500).map(|it| format!("a{batch}-{it}@example.org"))),
        );
    }
    let (sweep, inbox) = (lone.sweep_now(), lone.open(ANN, INBOX).folder.id);
    assert_eq!(lone.accounts_to_sweep(sweep), [address(ANN)]);
    lone.sweep_after(0);
    lone.must(ANN, append(message(10)));
    lone.must(ANN, copy(inbox, set(EVERY), "Sent", false));
    assert_eq!(lone.accounts_to_sweep(sweep), []);
    lone.must(ANN, copy(inbox, set(EVERY), "Trash", true));
    assert_eq!(lone.accounts_to_sweep(sweep), [address(ANN)]);
}

#[test]
fn with_hourly_mail_none_goes_early_and_none_stays_much_longer() {
    let mut lone = Lone::with_folders(&[("Trash", Uses::NONE), (INBOX, Uses::NONE)]);
    let inbox = lone.open(ANN, INBOX).folder.id;
    for hour in 1..400 {
        lone.sweep_after(0);
        let left = lone.open(ANN, "Trash").folder.messages;
        assert!((hour.min(241)..=241 + 8).contains(&left), "{hour} {left}");
        (lone.unix_seconds, lone.served_seconds) =
            (lone.unix_seconds + 3600, lone.served_seconds + 3600);
        lone.must(ANN, copy(inbox, set(EVERY), "Trash", false));
    }
}

#[test]
fn a_migrated_folder_waits_for_the_cut_over_and_each_pass_begins_its_period_again() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let folder = lone.transfer("Trash", KEPT);
    assert_eq!([0, 100].map(|days| lone.sweep_after(days).len()), [0, 0]);
    lone.begin(SECOND, "Trash", KEPT).unwrap();
    lone.step(SECOND, finish(folder, 2, 1)).unwrap();
    lone.step(FIRST, Step::CutOver).unwrap();
    assert_eq!(
        [0, 10, 1].map(|days| lone.sweep_after(days).len()),
        [0, 0, 1]
    );
}

#[test]
fn after_a_forcing_nothing_expires_until_the_accounts_are_confirmed() {
    let mut lone = Lone::with_folders(&[("Trash", Uses::NONE)]);
    lone.sweep_after(0);
    lone.lead_in(Epoch(1_710_000_000));
    lone.pass_days(11);
    let refused = lone.change(ANN, expire("Trash", lone.sweep_now()));
    assert_eq!(refused, Err(Refusal::AccountsInDoubt));
    lone.must(ANN, Change::ConfirmAccounts);
    assert_eq!(lone.sweep_after(0), ["Trash"]);
}

#[test]
fn a_hold_keeps_the_account_and_what_a_migration_hid_until_a_month_after_its_release() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    for change in hiding(inbox, message(10))
        .into_iter()
        .chain([hold(), append(message(20))])
    {
        lone.must(ANN, change);
    }
    lone.expunge(ANN, inbox, set(EVERY));
    let refused = lone.change(ANN, Change::DeleteAccount);
    assert!(matches!(refused, Err(Refusal::Invalid(why)) if why.contains("legal hold")));
    let steps = [
        (hold(), 900),
        (release(), 29),
        (hold(), 900),
        (release(), 29),
        (release(), 2),
    ];
    let left = steps.map(|(change, days)| {
        lone.must(ANN, change);
        lone.pass_days(days);
        lone.order_destruction();
        lone.all_hidden(ANN).len()
    });
    assert_eq!(left, [2, 2, 2, 2, 0]);
    lone.must(ANN, Change::DeleteAccount);
}

#[test]
fn a_hold_its_month_of_grace_and_the_times_of_saving_move_with_the_account() {
    for (source_days, target_days, is_released) in [(400, 0, false), (400, 0, true), (0, 400, true)]
    {
        let mut source = Lone::with_folders(&[("Trash", Uses::NONE), ("Work", Uses::NONE)]);
        let mut target = Lone::receiving();
        source.served_seconds = source_days * DAY_SECONDS;
        target.served_seconds = target_days * DAY_SECONDS;
        source.sweep_after(0);
        for change in [hold(), delete_folder("Work")]
            .into_iter()
            .chain(is_released.then(release))
        {
            source.must(ANN, change);
        }
        source.copy_ann_to(&mut target);
        target.unix_seconds += 1000 * DAY_SECONDS;
        let left = [9, 2, 20].map(|days| {
            target.pass_days(days);
            target.must(ANN, expire("Trash", target.sweep_now()));
            (
                target.open(ANN, "Trash").folder.messages,
                target.all_hidden(ANN).len(),
            )
        });
        let expected = match is_released {
            true => [(1, 1), (0, 1), (0, 0)],
            false => [(1, 1), (0, 2), (0, 2)],
        };
        assert_eq!(left, expected);
    }
}

#[test]
fn the_longest_names_and_keywords_are_kept_within_the_bounds_of_a_step() {
    let ((mut lone, inbox), name) = (Lone::with_accounts(CACHE_BYTES), "n".repeat(1000));
    lone.fill(inbox, 3000);
    let long = flags(0, &[&"k".repeat(4000)]);
    for change in [
        store(inbox, set(100..=200), FlagEdit::Add, long.clone()),
        rename(INBOX, &name),
        hold(),
        delete_folder(&name),
    ] {
        lone.must(ANN, change);
    }
    let kept = lone.all_hidden(ANN);
    assert_eq!((kept.len(), &kept[150].flags), (3000, &long));
}

#[test]
fn trash_that_is_renamed_to_junk_gets_a_whole_period() {
    let mut lone = Lone::with_folders(&[("Trash", Uses::NONE)]);
    assert_eq!([0, 5].map(|days| lone.sweep_after(days).len()), [0, 0]);
    lone.must(ANN, rename("Trash", "Junk"));
    assert_eq!(
        [0, 3, 1].map(|days| lone.sweep_after(days).len()),
        [0, 0, 1]
    );
}

#[test]
fn a_folder_that_loses_its_use_and_gets_it_back_between_two_sweeps_gets_a_whole_period() {
    let set_uses = |name: &str, uses| {
        let name = name.into();
        Change::SetUses { name, uses }
    };
    let ways = [
        [rename("Trash", "Keep"), rename("Keep", "Trash")],
        [rename("Trash", "Junk"), rename("Junk", "Trash")],
        [
            set_uses("Trash", Uses::SENT),
            set_uses("Trash", Uses::TRASH),
        ],
        [set_uses("Bin", Uses::TRASH), delete_folder("Bin")],
    ];
    for way in ways {
        let mut lone = Lone::with_folders(&[("Trash", Uses::NONE), ("Bin", Uses::NONE)]);
        lone.sweep_after(0);
        for change in way.clone() {
            lone.pass_days(100);
            lone.must(ANN, change);
        }
        let lost = [0, 10, 1].map(|days| lone.sweep_after(days).len());
        assert_eq!(lost, [0, 0, 1], "{way:?}");
    }
}

#[test]
fn renaming_another_folder_puts_no_expiry_off() {
    let mut lone = Lone::with_folders(&[("Trash", Uses::NONE), ("Work", Uses::NONE)]);
    assert_eq!([0, 10].map(|days| lone.sweep_after(days).len()), [0, 0]);
    lone.must(ANN, rename("Work", "Play"));
    assert_eq!(lone.sweep_after(1), ["Trash"]);
}

#[test]
fn a_migrated_folder_waits_for_the_cut_over_after_a_restart_of_all_nodes_too() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.skips = 1;
    lone.transfer("Trash", KEPT);
    assert_eq!([0, 100].map(|days| lone.sweep_after(days).len()), [0, 0]);
    lone.begin(SECOND, "Trash", KEPT).unwrap();
}

#[test]
fn what_is_deleted_after_a_forcing_is_kept_until_the_operator_has_said_who_is_held() {
    for is_held_again in [false, true] {
        let mut lone = Lone::with_folders(&[(INBOX, Uses::NONE), ("Work", Uses::NONE)]);
        lone.lead_in(Epoch(1_710_000_000));
        let inbox = lone.open(ANN, INBOX).folder.id;
        lone.expunge(ANN, inbox, set(EVERY));
        lone.must(ANN, delete_folder("Work"));
        lone.pass_days(100);
        assert_eq!(lone.all_hidden(ANN).len(), 2);
        if is_held_again {
            lone.must(ANN, hold());
        }
        lone.must(ANN, Change::ConfirmAccounts);
        lone.pass_days(1);
        assert_eq!(lone.all_hidden(ANN).len(), 2 * usize::from(is_held_again));
    }
}

#[test]
fn hidden_mail_that_falls_due_after_a_forcing_waits_for_the_operator() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    for change in hiding(inbox, message(10)) {
        lone.must(ANN, change);
    }
    lone.lead_in(Epoch(1_710_000_000));
    lone.pass_days(100);
    assert_eq!(lone.all_hidden(ANN).len(), 1);
}

/// An earlier release's `user unhide` asks for all that is listed.
#[test]
fn kept_mail_returns_to_no_folder() {
    let (mut lone, inbox) = Lone::with_accounts(CACHE_BYTES);
    lone.must(ANN, hold());
    lone.must(ANN, append(message(20)));
    lone.expunge(ANN, inbox, set(EVERY));
    let kept = lone.all_hidden(ANN);
    lone.step(FIRST, Step::Unhide(vec![kept[0].id])).unwrap();
    assert_eq!(lone.open(ANN, INBOX).folder.messages, 0);
    assert_eq!(lone.all_hidden(ANN), kept);
}

#[test]
fn what_was_kept_in_doubt_goes_though_its_account_has_moved() {
    let (mut source, mut target) = (
        Lone::with_folders(&[("Work", Uses::NONE)]),
        Lone::receiving(),
    );
    source.lead_in(Epoch(1_710_000_000));
    source.must(ANN, delete_folder("Work"));
    source.tidy();
    source.must(ANN, Change::ConfirmAccounts);
    source.copy_ann_to(&mut target);
    assert_eq!(target.all_hidden(ANN).len(), 1);
    target.pass_days(1);
    assert_eq!(target.all_hidden(ANN).len(), 0);
}
