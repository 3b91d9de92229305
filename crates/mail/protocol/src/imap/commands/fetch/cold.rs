//! Fetches what a FETCH needs of cold mail, before any of it is marked seen or promised to the client.
//!
//! Once a literal has begun, only closing the connection could say that its object is missing.

use std::ops::Range;

use candor_mail::{ColdQuery, Flags, FolderId, Message, Operation, Query, Refusal};
use futures_util::future::join_all;

use super::excerpt::{Source, narrow, needs_structure};
use crate::MailService;
use crate::imap::content::structure_of;
use crate::imap::outcome::Failure;
use crate::imap::syntax::{Excerpt, Label, SectionText};
use crate::imap::user::User;

const MESSAGES_AT_ONCE: usize = 8;
/// Sections that lie closer than this are fetched together.
const MAX_BRIDGED_BYTES: u64 = 256 << 10;
/// Quoted-printable triples a byte, and breaks lines.
const MAX_ENCODING_GROWTH: u64 = 4;

/// Takes out the messages that no holder has. True if there were any.
pub async fn secure(
    user: &User<impl MailService>,
    folder: FolderId,
    messages: &mut Vec<Message>,
    excerpts: &[Excerpt],
    marks_seen: bool,
) -> Result<bool, Failure> {
    let mut doubtful = Vec::new();
    for message in messages.iter().filter(|it| it.may_need_object(it.bytes)) {
        let ranges = needed(message, excerpts, marks_seen)?.into_iter();
        let ranges = ranges.filter(|it| message.may_need_object(it.end));
        doubtful.extend(ranges.map(|it| (message.uid, it)));
    }
    let mut lost = Vec::new();
    for some in doubtful.chunks(MESSAGES_AT_ONCE) {
        let asking = some.iter().cloned().map(|(uid, range)| {
            let query = Query::Cold(ColdQuery::Secure { folder, uid, range });
            user.ask(Operation::Query(query))
        });
        for ((uid, _), answer) in some.iter().zip(join_all(Vec::from_iter(asking)).await) {
            match answer {
                // Reading it will tell of that.
                Ok(_) | Err(Refusal::NoSuchMessage | Refusal::NoSuchFolder) => {}
                Err(Refusal::ObjectLost) => lost.push(*uid),
                Err(refusal) => return Err(refusal.into()),
            }
        }
    }
    messages.retain(|it| !lost.contains(&it.uid));
    Ok(!lost.is_empty())
}

/// In order, and apart.
fn needed(
    message: &Message,
    excerpts: &[Excerpt],
    marks_seen: bool,
) -> Result<Vec<Range<u64>>, Failure> {
    let structure = (excerpts.iter().any(needs_structure)).then(|| structure_of(message));
    let (structure, mut ranges) = (structure.transpose()?, Vec::new());
    for excerpt in excerpts {
        match Source::of(excerpt, structure.as_ref(), message.bytes) {
            Source::Stored(place) => ranges.push(match excerpt.section.text {
                SectionText::Fields { .. } => place,
                _ => narrow(place, excerpt.partial),
            }),
            Source::Preview(part) => ranges.extend(part.map(|it| it.preview_source())),
            // These decode all that they need before they put anything. A download in many
            // partials must not fetch the whole part each time, but only before the message is marked seen.
            Source::Binary
                if excerpts.len() == 1
                    && (!marks_seen || message.flags.has(Flags::SEEN))
                    && (excerpt.label == Label::BinarySize
                        || excerpt.partial.is_some_and(|it| it.offset > 0)) => {}
            Source::Binary => {
                let stretches =
                    (structure.iter()).flat_map(|it| it.stretches(&excerpt.section.path));
                let most =
                    (excerpt.partial).map_or(u64::MAX, |it| it.offset.saturating_add(it.length));
                let most = most.saturating_mul(MAX_ENCODING_GROWTH);
                let shortened =
                    |it: Range<u64>| it.start..it.end.min(it.start.saturating_add(most));
                ranges.extend(stretches.flatten().map(|it| shortened(it.range)));
            }
        }
    }
    ranges.retain(|it| !it.is_empty());
    ranges.sort_by_key(|it| it.start);
    ranges.dedup_by(|next, last| {
        let is_near = next.start <= last.end.saturating_add(MAX_BRIDGED_BYTES);
        last.end = last.end.max(next.end * u64::from(is_near));
        is_near
    });
    Ok(ranges)
}
