//! SEARCH, in up to three stages: whole sets, then rows, then the messages' text. Each stage
//! looks only at the messages that those before it could not decide.

mod bounds;
mod text;
mod verdict;

use candor_mail::{Answer, Message, PIECE_BYTES, Query, Refusal, Uid, UidSet};

use crate::MailService;
use crate::imap::connection::Stream;
use crate::imap::content::{Content, LIKELY_HEADER_BYTES, structure_of};
use crate::imap::outcome::{Done, Failure, Outcome};
use crate::imap::rows::{Extras, Rows};
use crate::imap::selection::Selection;
use crate::imap::syntax::{Key, Numbering, Search};
use crate::imap::view::View;
use bounds::{Bounds, Marks};
use text::Strings;
use verdict::{Facts, Stars, Text};

pub async fn search(
    selection: &mut Selection<'_, impl Stream, impl MailService>,
    command: &Search,
) -> Outcome {
    let is_known = |name: &Vec<u8>| {
        name.eq_ignore_ascii_case(b"UTF-8") || name.eq_ignore_ascii_case(b"US-ASCII")
    };
    if !command.charset.as_ref().is_none_or(is_known) {
        return Err(Failure::No(
            "BADCHARSET (UTF-8 US-ASCII)",
            "Unknown charset",
        ));
    }
    let strings = Strings::new(&command.strings)?;
    let found = find(selection, &command.key, &strings).await?;
    // Nothing is said until all is known, so that a failure can't pass for a shorter result.
    let (connection, view) = (&mut *selection.connection, &*selection.view);
    connection.out.put("* SEARCH");
    for uid in found - view.expunged() {
        connection.make_room().await?;
        connection.out.put(" ").number(match command.numbering {
            Numbering::Uid => uid,
            Numbering::Sequence => view.sequence_number(Uid(uid)),
        });
    }
    connection.out.put("\r\n");
    Ok(Done::Plainly)
}

async fn find(
    selection: &mut Selection<'_, impl Stream, impl MailService>,
    key: &Key,
    strings: &Strings<'_>,
) -> Result<UidSet, Failure> {
    let needs_text = |key: &Key| matches!(key, Key::Contains(_) | Key::Sent(..));
    let is_set = |key: &Key| matches!(key, Key::All | Key::Among(_)) || Marks::cover(key);
    let with_text = Extras {
        structure: true,
        content_bytes: match () {
            () if strings.reach_body() => PIECE_BYTES as u64,
            () if strings.reach_header() => LIKELY_HEADER_BYTES,
            () => 0,
        },
        ..Extras::default()
    };
    let mut extras = match key.any_leaf(&|key| !is_set(key) && !needs_text(key)) {
        true => Extras::default(),
        false => with_text,
    };

    let uses_marks = key.any_leaf(&Marks::cover);
    let (mut found, mut rows);
    if uses_marks || !key.any_leaf(&|key| !is_set(key)) {
        let query = |view: &View| match uses_marks {
            true => Query::Marked {
                folder: view.folder(),
            },
            false => Query::Nothing,
        };
        let marks = match selection.settled_query(query).await? {
            Answer::Marked { unseen, deleted } => Some(Marks { unseen, deleted }),
            Answer::Done if !uses_marks => None,
            other => return Err(Failure::unexpected(other)),
        };
        let bounds = Bounds::of(key, selection.view, marks.as_ref());
        rows = Rows::of(bounds.possible - &bounds.certain, extras);
        found = bounds.certain;
    } else {
        let guess = selection.view.lookahead();
        let choose = |view: &View| Bounds::of(key, view, None).possible;
        rows = Rows::fresh(selection, choose, guess, extras).await?;
        found = UidSet::new();
    }

    let stars = Stars::of(selection.view);
    loop {
        let mut undecided = UidSet::new();
        while let Some(messages) = rows.next(selection).await? {
            for mut message in messages {
                let mut text = None;
                if extras.structure {
                    text = read_text(selection, &mut message, strings).await?;
                }
                let facts = Facts {
                    message: &message,
                    sequence_number: selection.view.sequence_number(message.uid),
                    stars,
                    text: text.as_ref(),
                };
                match facts.verdict(key) {
                    Some(true) => _ = found.insert(message.uid.0),
                    None if !extras.structure => _ = undecided.insert(message.uid.0),
                    _ => {}
                }
                tokio::task::coop::consume_budget().await;
            }
        }
        if undecided.is_empty() {
            return Ok(found);
        }
        extras = with_text;
        rows = Rows::of(undecided, extras);
    }
}

/// None if the message was expunged meanwhile.
async fn read_text(
    selection: &mut Selection<'_, impl Stream, impl MailService>,
    message: &mut Message,
    strings: &Strings<'_>,
) -> Result<Option<Text>, Failure> {
    let structure = structure_of(message)?;
    let mut content = Content::new(selection.user, selection.view.folder(), message);
    match strings.look_in(&structure, &mut content).await {
        Ok(has_string) => Ok(Some(Text::new(&structure, has_string))),
        Err(Failure::Refused(Refusal::NoSuchMessage)) => Ok(None),
        Err(failure) => Err(failure),
    }
}
