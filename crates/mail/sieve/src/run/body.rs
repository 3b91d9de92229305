//! What the test `body` compares (RFC 5173).

use std::borrow::Cow;

use candor_mime::{FlatPart, FlatScanner};

use crate::html::without_tags;
use crate::message::is_of_type;
use crate::program::Source;
use crate::{Fuel, Message, Problem};

const UNITS_PER_DECODED_PART: usize = 128;

/// One for each of the parts that has one of the types.
pub(super) fn values<'a>(
    message: &Message<'a>,
    parts: &[FlatPart],
    source: Source,
    types: &[Cow<str>],
    fuel: &mut Fuel,
) -> Result<Vec<Cow<'a, [u8]>>, Problem> {
    let type_bytes: usize = types.iter().map(|it| it.len()).sum();
    let mut values = Vec::new();
    for flat in parts {
        let part = &flat.part;
        fuel.spend(Fuel::STEP * types.len() + type_bytes)?;
        let is_html = source == Source::BodyText
            && (is_of_type(part, "text/html") || is_of_type(part, "application/xhtml+xml"));
        if is_html || types.iter().any(|it| is_of_type(part, it)) {
            fuel.spend(UNITS_PER_DECODED_PART)?;
            let decoded = message.decoded(flat, fuel)?;
            values.push(match is_html {
                true => without_tags(&decoded).into(),
                false => decoded,
            });
        }
    }
    Ok(values)
}

/// The attached messages that have a transfer encoding, and lie in no other such.
pub(super) fn encoded_messages(
    message: &Message,
    fuel: &mut Fuel,
) -> Result<Vec<FlatPart>, Problem> {
    let mut parts = message.parts(FlatScanner::sparing_encoded_messages(), fuel)?;
    parts.retain(|it| it.part.content.is_encoded_message());
    Ok(parts)
}

/// Like [`values`], for the parts inside those `attached` messages, at any depth.
pub(super) fn values_of_attached(
    outermost: &Message,
    attached: &[FlatPart],
    source: Source,
    types: &[Cow<str>],
    fuel: &mut Fuel,
) -> Result<Vec<Vec<u8>>, Problem> {
    let (mut unread, mut found) = (decoded_messages(outermost, attached, fuel)?, Vec::new());
    while let Some(content) = unread.pop() {
        let message = Message {
            content: &content,
            ..Message::default()
        };
        let parts = message.parts(FlatScanner::sparing_encoded_messages(), fuel)?;
        let more = values(&message, &parts, source, types, fuel)?;
        found.extend(more.into_iter().map(Cow::into_owned));
        unread.extend(decoded_messages(&message, &parts, fuel)?);
    }
    Ok(found)
}

fn decoded_messages(
    message: &Message,
    parts: &[FlatPart],
    fuel: &mut Fuel,
) -> Result<Vec<Vec<u8>>, Problem> {
    let decode = |flat| {
        fuel.spend(UNITS_PER_DECODED_PART)?;
        Ok(message.decoded(flat, fuel)?.into_owned())
    };
    (parts
        .iter()
        .filter(|it| it.part.content.is_encoded_message()))
    .map(decode)
    .collect()
}
