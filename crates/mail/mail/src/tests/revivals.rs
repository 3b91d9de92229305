//! What a restore of one account asks of the database.

use candor_store::Epoch;

use super::support::*;
use crate::account::graveyard;
use crate::*;

impl Lone {
    fn login(&mut self) -> (Account, Access, Incarnation) {
        match self.ask(ANN, Query::Access) {
            Ok(Answer::Access(account, access, incarnation)) => (account, access, incarnation),
            other => panic!("{other:?}"),
        }
    }

    fn revive(&mut self, was: Incarnation) -> Revival {
        let locked = Account {
            password_hash: "none".into(),
            quota_bytes: None,
        };
        match self.must(ANN, Change::ReviveAccount { was, locked }) {
            Answer::Revival(revival) => revival,
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_deleted_account_comes_back_with_the_access_that_it_had_last() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let was = lone.login().2;
    lone.must(ANN, Change::SetPassword { hash: "new".into() });
    lone.must(ANN, Change::EditAccess(AccessEdit::Suspend));
    assert_eq!(lone.revive(was), Revival::NeverDeleted);
    for _ in 0..2 {
        lone.must(ANN, Change::DeleteAccount);
        assert_eq!(lone.revive(was), Revival::Made);
        let (account, access, _) = lone.login();
        assert!(account.password_hash == "new" && access.is_suspended);
        assert_eq!(lone.revive(was), Revival::MadeBefore);
    }
}

#[test]
fn two_owners_of_an_address_get_nothing_of_each_other() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let first = lone.login().2;
    lone.must(ANN, Change::DeleteAccount);
    lone.must(ANN, create_accounts([ANN]));
    let second = lone.login().2;
    assert_eq!(lone.revive(first), Revival::Taken);
    lone.must(ANN, Change::DeleteAccount);
    assert_eq!(lone.revive(first), Revival::MadeLocked);
    let (account, access, _) = lone.login();
    assert!(account.password_hash == "none" && access.is_suspended);
    assert_eq!(lone.revive(second), Revival::Taken);
}

#[test]
fn an_alias_leads_to_its_account_after_restores_past_other_owners() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.must(ANN, Change::EditNames(NameEdit::ExpectAliases));
    let alias = Query::RecipientOfAlias(lone.login().2.account_id());
    for _ in 0..3 {
        let was = lone.login().2;
        lone.must(ANN, Change::DeleteAccount);
        lone.must(ANN, create_accounts([ANN]));
        assert_eq!(lone.ask(ANN, alias.clone()), Err(Refusal::NoSuchAccount));
        lone.must(ANN, Change::DeleteAccount);
        lone.revive(was);
        lone.ask(ANN, alias.clone()).unwrap();
    }
}

#[test]
fn a_deleted_accounts_passwords_are_kept_for_a_month_and_gone_after_two() {
    let others = Vec::from_iter((0..100).map(|it| format!("a{it}@example.org")));
    for (days, expected) in [(29, Revival::Made), (61, Revival::MadeLocked)] {
        for days_before in [0, 1, 30] {
            let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
            lone.must(ANN, create_accounts(&others));
            (others.iter()).for_each(|it| _ = lone.must(it, Change::DeleteAccount));
            (0..days_before).for_each(|_| lone.pass_days(1));
            let was = lone.login().2;
            lone.must(ANN, Change::DeleteAccount);
            for _ in 0..days {
                lone.lead();
                lone.pass_days(1);
            }
            assert_eq!(lone.revive(was), expected, "{days_before} {days}");
        }
    }
}

/// After a loss, the first account of an address has the same ids in every timeline.
fn added_after_loss(is_later: bool) -> (Incarnation, Lone) {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let now = lone.unix_seconds;
    lone.must(ANN, Change::DeleteAccount);
    (lone.write(|pages| graveyard::bury_unknown(pages, now))).unwrap();
    if is_later {
        lone.lead_in(Epoch(now as u32 + Epoch::TIMELINE_GAP));
    }
    lone.must(ANN, create_accounts([ANN]));
    (lone.login().2, lone)
}

#[test]
fn an_owner_whom_a_new_timeline_has_undone_gives_nothing_to_the_next() {
    let ((undone, _), (next, mut lone)) = (added_after_loss(false), added_after_loss(true));
    assert_eq!(lone.revive(next), Revival::NeverDeleted);
    assert_eq!(lone.revive(undone), Revival::Taken);
    lone.must(ANN, Change::DeleteAccount);
    assert_eq!(lone.revive(undone), Revival::MadeLocked);
    assert_eq!(lone.revive(undone), Revival::MadeBefore);
    assert_eq!(lone.revive(next), Revival::Taken);
}

#[test]
fn an_owner_of_a_timeline_that_was_given_up_gives_nothing_to_an_earlier_one() {
    let ((_, mut lone), (undone, _)) = (added_after_loss(false), added_after_loss(true));
    lone.lead_in(Epoch(undone.timeline.0 + Epoch::TIMELINE_GAP));
    let is_told_apart = lone.revive(undone) == Revival::Taken;
    assert!(is_told_apart, "two owners were taken for one");
    lone.must(ANN, Change::DeleteAccount);
    assert_eq!(lone.revive(undone), Revival::MadeLocked);
}

#[test]
fn an_account_is_known_again_in_any_timeline_that_it_has_lived_in() {
    let [mut given_up, mut lone] = [(); 2].map(|()| added_after_loss(false).1);
    given_up.lead_in(Epoch(2 * Epoch::TIMELINE_GAP));
    lone.lead_in(Epoch(4 * Epoch::TIMELINE_GAP));
    let Ok(Answer::Account(_, was)) = given_up.ask(ANN, Query::FirstIncarnation) else {
        panic!("no account");
    };
    assert_eq!(lone.revive(was), Revival::NeverDeleted);
    lone.must(ANN, Change::DeleteAccount);
    assert_eq!(lone.revive(was), Revival::Made);
    assert_eq!(lone.revive(was), Revival::MadeBefore);
}

#[test]
fn only_the_latest_restore_puts_anything_back() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let mut take = |run, step| {
        let transfer = TransferId(run);
        lone.change(ANN, Change::Transfer { transfer, step })
            .is_ok()
    };
    let put_back = || Step::PutBack {
        folder: INBOX.into(),
        message: message(10),
    };
    assert!(take(1, Step::BeginRestore) && take(1, put_back()));
    assert!(take(2, Step::BeginRestore) && take(2, put_back()));
    assert!(!take(1, put_back()));
}
