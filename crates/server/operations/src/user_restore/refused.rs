//! A message that meets a limit is left out and named. A refusal of the whole account ends the restore.

use std::collections::BTreeMap;

use candor_mail::Refusal;

use super::UserRestored;
use crate::OperationError;

/// How many messages were left out, by their kind and the reason.
#[derive(Default)]
pub(super) struct Refused(BTreeMap<(String, String), u64>);

impl Refused {
    /// Takes the outcome of saving one of the messages that `kind` describes.
    pub fn is_saved(
        &mut self,
        outcome: Result<(), Refusal>,
        kind: &str,
        done: &UserRestored,
    ) -> Result<bool, OperationError> {
        match outcome {
            Ok(()) => Ok(true),
            Err(why) if spares_other_mail(&why) => {
                *self
                    .0
                    .entry((kind.to_owned(), why.to_string()))
                    .or_default() += 1;
                Ok(false)
            }
            Err(why) => Err(OperationError::Archive(format!(
                "{why}. {} messages are back so far; run this again for the rest",
                done.messages
            ))),
        }
    }

    pub fn into_words(self) -> impl Iterator<Item = String> {
        (self.0.into_iter()).map(|((kind, why), count)| format!("{kind}, {count} in all: {why}"))
    }
}

/// Whether other messages may be saved, after one was refused for that reason.
pub(super) fn spares_other_mail(refusal: &Refusal) -> bool {
    matches!(
        refusal,
        Refusal::OverLimit(_) | Refusal::NoSuchFolder | Refusal::OnlyParent | Refusal::ObjectLost
    )
}
