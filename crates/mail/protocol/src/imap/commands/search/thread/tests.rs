use candor_mail::Uid;
use candor_mime::MessageId;

use super::{Lineage, Token, first_id, references};
use crate::imap::SearchBudget;
use crate::imap::outcome::Failure;
use crate::imap::search_budget::Pace;

const LENGTH: u32 = 100_000;

fn id(number: u32) -> MessageId {
    first_id(Some(format!("<{number}@x>").as_bytes())).unwrap()
}

fn message(number: u32, ancestors: impl IntoIterator<Item = u32>) -> Lineage {
    Lineage {
        uid: Uid(number),
        sent_seconds: 0,
        subject: None,
        is_reply: false,
        id: Some(id(number)),
        ancestors: ancestors.into_iter().map(id).collect(),
    }
}

fn threads(messages: impl Iterator<Item = Lineage>) -> Result<Vec<Token>, Failure> {
    let (budget, account) = (SearchBudget::default(), "a@x.test".parse().unwrap());
    let messages: Vec<_> = messages.collect();
    Ok(references::link(&messages, &mut Pace::new(&budget, &account).memory())?.tokens())
}

fn line(numbers: impl Iterator<Item = u32>) -> Vec<Token> {
    let messages = numbers.map(|number| Token::Message(Uid(number)));
    let tokens = [Token::Open].into_iter().chain(messages);
    tokens.chain([Token::Close]).collect()
}

#[test]
fn a_very_long_chain_is_one_thread_in_any_order_of_arrival() {
    let orders: [fn(u32) -> u32; 4] = [
        |place| place,
        |place| LENGTH - 1 - place,
        |place| place ^ 1,
        |place| place * 7919 % LENGTH,
    ];
    for order in orders {
        let numbers = (0..LENGTH).map(order);
        let tokens = threads(numbers.map(|number| message(number + 1, [number])));
        assert!(tokens.unwrap() == line(1..=LENGTH));
    }
}

#[test]
fn a_very_long_loop_is_cut_at_its_last_link() {
    let ring = (0..LENGTH).map(|number| message(number, [(number + 1) % LENGTH]));
    assert!(threads(ring).unwrap() == line((0..LENGTH).rev()));
}

#[test]
fn a_thread_that_forks_at_every_level_needs_no_stack() {
    let comb = (2..LENGTH).map(|number| message(number, [number / 2 * 2 - 2]));
    let tokens = threads(comb).unwrap();
    let opened = tokens.iter().filter(|&&token| token == Token::Open);
    assert_eq!(opened.count() as u32, LENGTH - 1);
}

#[test]
fn threads_forged_to_take_square_time_are_refused() {
    let chain = (1..LENGTH / 2).map(|number| message(number, [number - 1]));
    // The first of each pair asks for a loop. The second breaks a link, and with it all shortcuts.
    let forged = (LENGTH..LENGTH + LENGTH / 2).map(|number| match number % 2 {
        0 => message(number, [LENGTH / 2 - 1, 0, number + 1]),
        _ => message(number, []),
    });
    let refusal = threads(chain.chain(forged)).err();
    assert!(matches!(refusal, Some(Failure::No("LIMIT", words)) if words.contains("tangled")));
}
