//! What searching, sorting and threading take from a stored envelope.

use candor_mail::{InternalDate, Message};
use candor_mime::{Address, BaseSubject, Envelope, decode_header, parse_date, squeeze};

use crate::imap::syntax::EnvelopeField;

pub fn sent(envelope: &Envelope) -> Option<InternalDate> {
    let date = parse_date(envelope.date.as_deref()?)?;
    Some(InternalDate {
        unix_seconds: date.unix_seconds,
        zone_minutes: date.zone_minutes,
    })
}

/// The date that RFC 5256 orders by.
pub fn sent_or_arrived_seconds(envelope: &Envelope, message: &Message) -> i64 {
    sent(envelope).unwrap_or(message.date).unix_seconds
}

pub fn base_subject(envelope: &Envelope) -> BaseSubject {
    BaseSubject::of(envelope.subject.as_deref().unwrap_or_default())
}

/// The field as a user may spell it, one way a line. None if the message has no such field.
pub fn spellings(envelope: &Envelope, field: EnvelopeField) -> Option<String> {
    let list = match field {
        EnvelopeField::Subject => {
            let subject = decode_header(envelope.subject.as_deref()?);
            return Some([squeeze(&subject), subject].join("\n"));
        }
        EnvelopeField::From => &envelope.from,
        EnvelopeField::To => &envelope.to,
        EnvelopeField::Cc => &envelope.cc,
        EnvelopeField::Bcc => &envelope.bcc,
    };
    let (mut bare, mut quoted) = (String::new(), String::new());
    for address in list {
        let (name, spec) = (display_name(address), address_spec(address));
        bare.extend([&name, " <", &spec, ">, "]);
        quoted.extend(["\"", &name, "\" <", &spec, ">, "]);
    }
    (!list.is_empty()).then(|| [bare, quoted].join("\n"))
}

pub fn display_name(address: &Address) -> String {
    decode_header(address.name.as_deref().unwrap_or_default())
}

/// Of the start of a group, this is the group's name.
pub fn local_part(address: &Address) -> String {
    decode_header(address.given_mailbox().unwrap_or_default())
}

pub fn address_spec(address: &Address) -> String {
    match address.given_host() {
        Some(host) => local_part(address) + "@" + &String::from_utf8_lossy(host),
        None => local_part(address),
    }
}
