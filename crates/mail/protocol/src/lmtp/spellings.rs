//! Finds the addresses that Postfix takes for the same as a given one, such as `weiß@` for `weiss@`.
//! Only Postfix's lookups use this. No mail goes to another spelling, which may be another person's.

use candor_mail::{Address, Answer, Operation, Query, Refusal};

use super::guessed_spellings::guesses;
use super::{Settings, recipient};
use crate::MailService;

#[derive(Clone, Copy)]
pub(super) enum Search {
    Noted,
    /// Costs more reads. It is for the map, whose denial refuses mail even if a note is only missing.
    NotedAndGuessed,
}

/// Whether another spelling of the address, with or without its detail, is in use.
pub(super) async fn is_another_in_use(
    service: &impl MailService,
    settings: &Settings,
    address: &str,
    search: Search,
) -> Result<bool, Refusal> {
    for (name, ..) in recipient::names(settings, address)? {
        if !name.may_have_other_spellings() {
            continue;
        }
        let mut others = noted(service, &name).await?;
        others.extend(name.folded());
        if let (Search::NotedAndGuessed, Some(key)) = (search, name.folded()) {
            let guessed = guesses(key.to_string()).into_iter();
            others.extend(guessed.filter_map(|it| it.parse::<Address>().ok()));
        }
        for other in others.iter().filter(|&it| *it != name) {
            if recipient::is_in_use(service, other).await? {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Some of them may not be in use.
async fn noted(service: &impl MailService, given: &Address) -> Result<Vec<Address>, Refusal> {
    let mut found = Vec::new();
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
    Ok(found)
}
