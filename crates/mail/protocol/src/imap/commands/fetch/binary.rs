//! BINARY and BINARY.SIZE (RFC 3516): a part with its transfer encoding undone.

use std::collections::BTreeSet;
use std::ops::Range;

use candor_mail::Message;

use crate::imap::connection::Connection;
use crate::imap::content::{Content, structure_of};
use crate::imap::decoded::{Bookmarks, Decoded};
use crate::imap::outcome::Failure;
use crate::imap::summaries::decoded_size::{DecodedSize, MIN_REMEMBERED_BYTES};
use crate::imap::syntax::{Excerpt, Label, Partial};
use crate::{MailService, Transport, pace};

pub const UNKNOWN_ENCODING: Failure =
    Failure::No("UNKNOWN-CTE", "A part has an unknown transfer encoding");
/// A literal starts with its length, so more than this is decoded twice: to count, and to send.
const MAX_HELD_BYTES: u64 = 128 * 1024;

/// Takes out the messages that can't be decoded, before any is marked seen. True if there were any.
pub async fn drop_undecodable(
    messages: &mut Vec<Message>,
    excerpts: &[Excerpt],
) -> Result<bool, Failure> {
    let count = messages.len();
    let binaries = excerpts.iter().filter(|it| it.label.is_binary());
    let paths = BTreeSet::from_iter(binaries.map(|it| &it.section.path));
    for message in std::mem::take(messages) {
        pace::spend(paths.len() * message.structure.len()).await;
        let structure = structure_of(&message)?;
        if paths.iter().all(|path| structure.stretches(path).is_ok()) {
            messages.push(message);
        }
    }
    Ok(messages.len() < count)
}

pub async fn put(
    connection: &mut Connection<impl Transport>,
    content: &mut Content<'_, impl MailService>,
    bookmarks: &mut Option<Box<Bookmarks>>,
    excerpt: &Excerpt,
    message: &Message,
) -> Result<(), Failure> {
    let path = &excerpt.section.path;
    pace::spend(message.structure.len()).await;
    let stretches = (structure_of(message)?.stretches(path)).map_err(|_| UNKNOWN_ENCODING)?;
    content.besides_bytes += size_of_val(&stretches[..]) + 2 * MAX_HELD_BYTES as usize;
    let encoded = stretches.iter().filter(|it| !it.decoder.is_plain());
    let encoded_bytes: u64 = encoded.map(|it| it.range.end - it.range.start).sum();
    let size = match excerpt.partial.is_none() && encoded_bytes >= MIN_REMEMBERED_BYTES {
        true => Some(DecodedSize::look_up(content, path, encoded_bytes).await?),
        false => None,
    };
    let mut part = Decoded::new(content, path, stretches, bookmarks);
    part.size = size.as_ref().and_then(|it| it.saved);
    match (excerpt.label, excerpt.partial) {
        (Label::BinarySize, _) => _ = connection.out.number(part.reach(u64::MAX).await?),
        (_, None) => put_bytes(connection, &mut part, 0..u64::MAX).await?,
        (_, Some(Partial { offset, length })) => {
            put_bytes(connection, &mut part, offset..offset.saturating_add(length)).await?;
        }
    }
    if let Some((size, bytes)) = size.zip(part.size) {
        size.save(&connection.settings.summaries, bytes);
    }
    part.leave_bookmarks(bookmarks);
    Ok(())
}

async fn put_bytes(
    connection: &mut Connection<impl Transport>,
    part: &mut Decoded<'_, '_, impl MailService>,
    mut wanted: Range<u64>,
) -> Result<(), Failure> {
    let mut held = Vec::new();
    while (held.len() as u64) < MAX_HELD_BYTES {
        match part.next(&mut wanted).await? {
            Some(bytes) => held.extend_from_slice(&bytes),
            None => break,
        }
    }
    let is_all = (held.len() as u64) < MAX_HELD_BYTES;
    wanted.end = match is_all {
        true => wanted.start,
        false => part.reach(wanted.end).await?,
    };
    connection
        .make_room_holding(part.held_bytes() + held.capacity())
        .await?;
    if !wanted.is_empty() || memchr::memchr(0, &held).is_some() {
        connection.out.put("~");
    }
    (connection.out).announce_literal(held.len() as u64 + wanted.end - wanted.start);
    connection.out.share(held.into());
    while let Some(bytes) = part.next(&mut wanted).await? {
        connection.make_room_holding(part.held_bytes()).await?;
        connection.out.put(bytes);
    }
    Ok(())
}
