//! What waits between a forcing or a restore and the operator's word.

use super::support::*;
use crate::account::doubt;
use crate::*;

const UNKNOWN: &str = "unknown@example.org";
const WAITS: Result<(), Refusal> = Err(Refusal::AccountsInDoubt);

impl Lone {
    /// What a mail server hears for Ann, at RCPT and at its end, and for an address without an account.
    fn answers_to_mail(&mut self) -> [Result<(), Refusal>; 3] {
        let delivery = self.new_call(ANN, Operation::Change(append(message(100))));
        [
            self.ask(ANN, Query::Recipient).map(drop),
            self.call(&delivery).map(drop),
            self.ask(UNKNOWN, Query::Recipient).map(drop),
        ]
    }
}

#[test]
fn all_mail_waits_until_the_accounts_are_confirmed() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    lone.force(1);
    assert_eq!(lone.answers_to_mail(), [WAITS; 3]);
    lone.must(ANN, Change::OperatorsWord(Word::Open));
    assert_eq!(lone.answers_to_mail(), [Ok(()), Ok(()), WAITS]);
    lone.must(ANN, Change::ConfirmAccounts);
    let bounces = Err(Refusal::NoSuchAccount);
    assert_eq!(lone.answers_to_mail(), [Ok(()), Ok(()), bounces]);
}

#[test]
fn giving_up_a_page_of_accounts_neither_opens_a_timeline_nor_closes_one() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let give_up = |lone: &mut Lone| lone.write(|pages| doubt::raise(pages)).unwrap();
    give_up(&mut lone);
    assert_eq!(lone.answers_to_mail(), [Ok(()), Ok(()), WAITS]);
    lone.force(1);
    give_up(&mut lone);
    assert_eq!(lone.answers_to_mail(), [WAITS; 3]);
    lone.must(ANN, Change::ConfirmAccounts);
    give_up(&mut lone);
    assert_eq!(lone.answers_to_mail(), [Ok(()), Ok(()), WAITS]);
    lone.force(2);
    assert_eq!(lone.answers_to_mail(), [WAITS; 3]);
}

#[test]
fn confirming_after_a_lost_page_restrains_no_script_again() {
    let (mut lone, _) = Lone::with_accounts(CACHE_BYTES);
    let is_restrained =
        |lone: &mut Lone| lone.ask(ANN, Query::Restraint) == Ok(Answer::Restraint(true));
    assert!(!is_restrained(&mut lone));
    lone.force(1);
    lone.must(ANN, Change::ConfirmAccounts);
    assert!(is_restrained(&mut lone));
    lone.must(ANN, Change::OperatorsWord(Word::AllowAllScripts));
    lone.write(|pages| doubt::raise(pages)).unwrap();
    lone.must(ANN, Change::ConfirmAccounts);
    assert!(!is_restrained(&mut lone));
}
