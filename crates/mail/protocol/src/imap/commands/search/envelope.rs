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
    match field {
        EnvelopeField::Subject => envelope.subject.as_deref().map(spellings_of_subject),
        EnvelopeField::From => spellings_of_list(&envelope.from),
        EnvelopeField::To => spellings_of_list(&envelope.to),
        EnvelopeField::Cc => spellings_of_list(&envelope.cc),
        EnvelopeField::Bcc => spellings_of_list(&envelope.bcc),
    }
}

/// The same from the header, for an envelope that lacks some of it.
pub fn spellings_of_value(value: &[u8], field: EnvelopeField) -> Option<String> {
    match field {
        EnvelopeField::Subject => Some(spellings_of_subject(value)),
        _ => spellings_of_list(&candor_mime::parse_all_addresses(value)),
    }
}

fn spellings_of_subject(value: &[u8]) -> String {
    let subject = decode_header(value);
    [squeeze(&subject), subject].join("\n")
}

/// The envelope does not tell how a list was written, so it is spelled in each style that mail apps have:
/// with quotes around no name, every name or those that need them, and with or without brackets
/// around an address that has no name.
fn spellings_of_list(list: &[Address]) -> Option<String> {
    const STYLES: [(Quotes, bool); 6] = [
        (Quotes::Never, true),
        (Quotes::Always, false),
        (Quotes::Never, false),
        (Quotes::Always, true),
        (Quotes::IfNeeded, false),
        (Quotes::IfNeeded, true),
    ];
    let mut lines = STYLES.map(|_| String::new());
    let mut gap = "";
    for address in list {
        // Many mail apps fold a line by putting a tab for a space.
        let (name, spec) = (
            display_name(address).replace('\t', " "),
            address_spec(address),
        );
        let is_group = address.host.is_none();
        for (line, (quotes, has_brackets)) in lines.iter_mut().zip(STYLES) {
            match is_group {
                true if address.mailbox.is_none() => line.push(';'),
                true => line.extend([gap, &spec, ":"]),
                false if name.is_empty() && has_brackets => line.extend([gap, "<", &spec, ">"]),
                false if name.is_empty() => line.extend([gap, &spec]),
                false if quotes.surround(&name) => {
                    line.extend([gap, "\"", &name, "\" <", &spec, ">"])
                }
                false => line.extend([gap, &name, " <", &spec, ">"]),
            }
        }
        gap = if is_group && address.mailbox.is_some() {
            " "
        } else {
            ", "
        };
    }
    let mut distinct = Vec::new();
    for line in lines.into_iter().chain(rejoined(list)) {
        if !distinct.contains(&line) {
            distinct.push(line);
        }
    }
    (!list.is_empty()).then(|| distinct.join("\n"))
}

#[derive(Clone, Copy)]
enum Quotes {
    Never,
    Always,
    IfNeeded,
}

impl Quotes {
    fn surround(self, name: &str) -> bool {
        match self {
            Self::Never => false,
            Self::Always => true,
            // These are the specials of RFC 5322.
            Self::IfNeeded => name.contains(|it| "()<>[]:;@\\,.\"".contains(it)),
        }
    }
}

/// A bare `,` or `:` cuts an encoded word in two, and its start is stored as an address with no host.
/// None if the list has no such start.
fn rejoined(list: &[Address]) -> Option<String> {
    fn text(address: &Address) -> &[u8] {
        (address.given_mailbox().or(address.name.as_deref())).unwrap_or_default()
    }
    let has_word = |address| text(address).windows(2).any(|pair| pair == b"=?");
    (list.iter()).find(|&address| address.given_host().is_none() && has_word(address))?;
    let mut value = Vec::new();
    for address in list {
        let name = address.name.as_deref().unwrap_or_default();
        let mailbox = address.given_mailbox().unwrap_or_default();
        value.extend(match (address.given_host(), &address.host) {
            (Some(host), _) => [name, b" <", mailbox, b"@", host, b">, "].concat(),
            (None, Some(_)) => [text(address), b","].concat(),
            (None, None) if address.mailbox.is_some() => [mailbox, b":"].concat(),
            (None, None) => continue,
        });
    }
    Some(decode_header(&value))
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
