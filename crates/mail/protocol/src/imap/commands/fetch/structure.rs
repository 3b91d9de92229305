//! ENVELOPE, BODY and BODYSTRUCTURE.

use std::borrow::Cow;

use candor_mime::{Address, Content, Envelope, Inside, Parameter, Part};

use crate::imap::output::Output;

pub fn put_envelope(out: &mut Output, envelope: &Envelope) {
    out.put("(").string_or_nil(envelope.date.as_ref());
    out.put(" ")
        .string_or_nil(envelope.subject.as_deref().map(tidied));
    for addresses in [
        &envelope.from,
        envelope.sender_or_from(),
        envelope.reply_to_or_from(),
        &envelope.to,
        &envelope.cc,
        &envelope.bcc,
    ] {
        put_list(out.put(" "), addresses, "", put_address);
    }
    out.put(" ").string_or_nil(envelope.in_reply_to.as_ref());
    out.put(" ").string_or_nil(envelope.message_id.as_ref());
    out.put(")");
}

fn put_address(out: &mut Output, address: &Address) {
    out.put("(")
        .string_or_nil(address.name.as_deref().map(tidied));
    for piece in [&address.route, &address.mailbox, &address.host] {
        out.put(" ").string_or_nil(piece.as_ref());
    }
    out.put(")");
}

/// Words for people, with one space between them however they were folded.
fn tidied(text: &[u8]) -> Cow<'_, [u8]> {
    let words = text.split(|byte| b" \t\r".contains(byte));
    match words.clone().any(<[u8]>::is_empty) || memchr::memchr2(b'\t', b'\r', text).is_some() {
        true => Vec::from_iter(words.filter(|it| !it.is_empty()))
            .join(&b' ')
            .into(),
        false => text.into(),
    }
}

/// BODYSTRUCTURE is the `extended` form of BODY.
pub fn put_part(out: &mut Output, part: &Part, extended: bool) {
    let content = &part.content;
    out.put("(");
    if let Inside::Parts(parts) = &part.inside {
        for part in parts {
            put_part(out, part, extended);
        }
        out.put(" ").string(&content.subtype);
        if extended {
            put_parameters(out.put(" "), &content.parameters);
        }
    } else {
        put_single_part(out, part, extended);
    }
    if extended {
        put_presentation(out, content);
    }
    out.put(")");
}

fn put_single_part(out: &mut Output, part: &Part, extended: bool) {
    let content = &part.content;
    out.string(&content.media_type);
    out.put(" ").string(&content.subtype);
    put_parameters(out.put(" "), &content.parameters);
    out.put(" ").string_or_nil(content.id.as_ref());
    out.put(" ").string_or_nil(content.description.as_ref());
    out.put(" ").string(&content.encoding);
    out.put(" ").number(part.body_bytes());
    // In IMAP4rev1's grammar, `message/global` is a plain part.
    if let Inside::Message(message) = &part.inside
        && (out.enabled.rev2 || content.is("message", "rfc822"))
    {
        put_envelope(out.put(" "), &message.envelope);
        put_part(out.put(" "), &message.root, extended);
        out.put(" ").number(part.lines);
    } else if content.is_type("text") {
        out.put(" ").number(part.lines);
    }
    if extended {
        out.put(" ").string_or_nil(content.md5.as_ref());
    }
}

fn put_presentation(out: &mut Output, content: &Content) {
    let disposition = content.disposition.as_slice();
    put_list(out.put(" "), disposition, "", |out, disposition| {
        out.string(&disposition.kind);
        put_parameters(out.put(" "), &disposition.parameters);
    });
    put_list(out.put(" "), &content.languages, " ", |out, language| {
        out.string(language);
    });
    out.put(" ").string_or_nil(content.location.as_ref());
}

fn put_parameters(out: &mut Output, parameters: &[Parameter]) {
    put_list(out, parameters, " ", |out, parameter| {
        out.string(&parameter.name);
        out.put(" ").string(&parameter.value);
    });
}

/// An empty list is NIL.
fn put_list<T>(out: &mut Output, items: &[T], gap: &str, put_item: impl Fn(&mut Output, &T)) {
    for (index, item) in items.iter().enumerate() {
        put_item(out.put(if index == 0 { "(" } else { gap }), item);
    }
    out.put(if items.is_empty() { "NIL" } else { ")" });
}
