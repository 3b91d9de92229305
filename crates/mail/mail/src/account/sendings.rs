//! What an account's scripts have sent. A relay can't take part in a transaction, so a sending is
//! noted before and after: one that is repeated is then known to be.

use candor_store::{ReadPages, WritePages};
use candor_tree::Tree;

use crate::account::disk_space;
use crate::account::mailbox::Mailbox;
use crate::job::Result;
use crate::schema::{Note, keys, records};
use crate::{Answer, Sending, SendingId, SendingStep};

/// Each new note looks at so many others. Ids are hashes, so about one note in as many has expired.
const SAMPLED_NOTES: usize = 8;
/// In each of 4,096 ranges of ids. No quota counts notes, so this bounds them: to 8 MiB an account.
const MAX_NEAR_NOTES: usize = 32;
const NOTE_BYTES: u64 = 64;
/// By then a sending is no longer under way: the relay has 70 s, and the note of its end 4 minutes.
const UNDER_WAY_SECONDS: u64 = 10 * 60;

impl Mailbox<'_> {
    pub fn has_seen(
        &self,
        pages: &mut dyn ReadPages,
        id: SendingId,
        unix_seconds: u64,
    ) -> Result<bool> {
        let Some(tree) = self.tree else {
            return Ok(false);
        };
        let note = records::get::<Note>(pages, tree, &keys::sending(id))?;
        Ok(note.is_some_and(|it| it.until_unix_seconds > unix_seconds))
    }

    /// An id that `duplicate` has seen is kept like a sending that has ended.
    pub fn note_seen(
        mut self,
        pages: &mut dyn WritePages,
        id: SendingId,
        unix_seconds: u64,
        kept_seconds: u64,
    ) -> Result<()> {
        let note = Note {
            until_unix_seconds: unix_seconds.saturating_add(kept_seconds),
            cause: None,
            is_repeated: false,
        };
        let tree = self.ensure_tree(pages)?;
        add(pages, tree, id, &note, unix_seconds).map(drop)
    }

    pub fn note_sending(
        mut self,
        pages: &mut dyn WritePages,
        id: SendingId,
        step: SendingStep,
    ) -> Result<Answer> {
        let (tree, key) = (self.ensure_tree(pages)?, keys::sending(id));
        match (step, records::get::<Note>(pages, tree, &key)?) {
            (
                SendingStep::Begin {
                    cause,
                    unix_seconds,
                    kept_seconds,
                },
                Some(note),
            ) if note.until_unix_seconds > unix_seconds => {
                // The message that left it in doubt may have been saved, and never come again.
                let until_unix_seconds = unix_seconds.saturating_add(kept_seconds);
                let age_seconds = until_unix_seconds.saturating_sub(note.until_unix_seconds);
                let is_taken_over = note.cause.is_some() && age_seconds >= UNDER_WAY_SECONDS;
                if !is_taken_over && note.cause != Some(cause) {
                    return Ok(Answer::Sending(Sending::Needless));
                }
                self.require_not_stopped(pages, id)?;
                let note = Note {
                    until_unix_seconds: match is_taken_over {
                        true => until_unix_seconds,
                        false => note.until_unix_seconds,
                    },
                    cause: Some(cause),
                    is_repeated: true,
                };
                records::put(pages, tree, &key, &note)?;
                return Ok(Answer::Sending(Sending::InDoubt));
            }
            (
                SendingStep::Begin {
                    cause,
                    unix_seconds,
                    kept_seconds,
                },
                _,
            ) => {
                self.require_not_stopped(pages, id)?;
                let note = Note {
                    until_unix_seconds: unix_seconds.saturating_add(kept_seconds),
                    cause: Some(cause),
                    is_repeated: false,
                };
                return add(pages, tree, id, &note, unix_seconds);
            }
            (SendingStep::Finish, Some(note)) => records::put(
                pages,
                tree,
                &key,
                &Note {
                    cause: None,
                    ..note
                },
            )?,
            (SendingStep::Withdraw, Some(note)) if note.cause.is_some() && !note.is_repeated => {
                records::delete(pages, tree, &key)?
            }
            (SendingStep::Finish | SendingStep::Withdraw, _) => {}
        }
        Ok(Answer::Done)
    }
}

fn add(
    pages: &mut dyn WritePages,
    tree: Tree,
    id: SendingId,
    note: &Note,
    unix_seconds: u64,
) -> Result<Answer> {
    for other in records::keys(pages, tree, keys::sendings_from(id), SAMPLED_NOTES)? {
        if records::require::<Note>(pages, tree, &other)?.until_unix_seconds <= unix_seconds {
            records::delete(pages, tree, &other)?;
        }
    }
    make_room(pages, tree, id)?;
    disk_space::require(pages, NOTE_BYTES)?;
    records::put(pages, tree, &keys::sending(id), note)?;
    Ok(Answer::Sending(Sending::New))
}

/// The note that would expire first gives way, and one in doubt only if all are.
fn make_room(pages: &mut dyn WritePages, tree: Tree, id: SendingId) -> Result<()> {
    let near = records::keys(pages, tree, keys::sendings_near(id), MAX_NEAR_NOTES)?;
    if near.len() < MAX_NEAR_NOTES {
        return Ok(());
    }
    let mut ranked = Vec::new();
    for key in near {
        let note: Note = records::require(pages, tree, &key)?;
        ranked.push((note.cause.is_some(), note.until_unix_seconds, key));
    }
    let (.., key) = ranked.into_iter().min().expect("the range is full");
    records::delete(pages, tree, &key)
}
