//! Finds the addresses that Postfix takes for the same as a given one, such as `weiß@` for `weiss@`.

use candor_mail::{Address, Answer, Operation, Query, Refusal, SPELLING_NOTES_LEVEL};

use super::level_5_spellings::guesses;
use crate::MailService;

/// Some of them may not be in use.
pub(super) async fn others(
    service: &impl MailService,
    given: &Address,
) -> Result<Vec<Address>, Refusal> {
    if !given.may_have_other_spellings() {
        return Ok(Vec::new());
    }
    let mut found = Vec::from_iter(given.folded());
    if service.level() < SPELLING_NOTES_LEVEL {
        let guessed = found.iter().flat_map(|it| guesses(it.to_string()));
        found = guessed.filter_map(|it| it.parse().ok()).collect();
    } else {
        for place in given.spelling_notes() {
            match service
                .ask(&place, Operation::Query(Query::Recipient))
                .await
            {
                Ok(Answer::Alias(note)) => found.push(note.account),
                Ok(_) => {}
                Err(Refusal::NoSuchAccount) => break,
                Err(refusal) => return Err(refusal),
            }
        }
    }
    found.retain(|it| it != given);
    Ok(found)
}

/// Whether mail for an address that is not in use may be meant for an account that once had it.
/// That mail must not reach someone else. Below level 6 the database may be unable to tell.
pub(super) async fn may_have_had_account(
    service: &impl MailService,
    given: &Address,
) -> Result<bool, Refusal> {
    let query = Operation::Query(Query::HadAccount);
    Ok(service.level() < SPELLING_NOTES_LEVEL
        || service.ask(given, query).await? != Answer::Seen(false))
}
