//! Whether a message gets an automatic response, and what that says (RFC 5230, RFC 3834).

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use candor_mime::Field;

use crate::message::{addresses, mailbox};
use crate::program::Vacation;
use crate::{Message, Problem};

pub(crate) const DAY_SECONDS: u64 = 24 * 60 * 60;
const USUAL_SECONDS: u64 = 7 * DAY_SECONDS;
/// Slows a loop with a responder that does not mark its mail.
const MIN_SECONDS: u64 = 60;
const MAX_SECONDS: u64 = 60 * DAY_SECONDS;
const MAX_SUBJECT_BYTES: usize = 256;
const MAX_REFERENCES_BYTES: usize = 900;
/// Of text in one encoded word, and in one line of base64.
const WORD_BYTES: usize = 39;
const LINE_BYTES: usize = 57;
/// Of the recipients in a header, so many are looked up.
const MAX_POSSIBLE_ALIASES: usize = 16;
const RECIPIENT_FIELDS: [&str; 6] = ["to", "cc", "bcc", "resent-to", "resent-cc", "resent-bcc"];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Response {
    pub to: String,
    /// One response with this handle goes to one address within `seconds`.
    pub handle: String,
    pub seconds: u64,
    /// All but its `Date` and `Message-ID`.
    pub message: String,
}

impl Vacation {
    /// Its variables have been expanded, and it has a handle.
    pub(crate) fn respond(
        self,
        message: &Message,
        possible_aliases: &mut Vec<String>,
    ) -> Result<Option<Response>, Problem> {
        if self.from.as_deref().is_some_and(|it| mailbox(it).is_none()) {
            return Err(Problem::invalid("the :from of vacation is no address"));
        }
        let aliases = Vec::from_iter(
            self.addresses
                .iter()
                .flat_map(|it| addresses(it.as_bytes())),
        );
        let known = message.aliases.unwrap_or_default();
        let is_own = |address: &str| {
            let mut own = [message.account, message.recipient]
                .into_iter()
                .chain(aliases.iter().chain(known).map(String::as_str));
            own.any(|it| it.eq_ignore_ascii_case(address))
        };
        let Some(to) = mailbox(message.sender).filter(|it| !is_own(it) && !is_program(it)) else {
            return Ok(None);
        };
        if message.fields().any(|it| forbids_response(&it)) {
            return Ok(None);
        }
        let named = || {
            (message.fields())
                .filter(|field| RECIPIENT_FIELDS.iter().any(|it| field.is(it)))
                .flat_map(|field| Vec::from_iter(addresses(&field.value())))
        };
        let written_to = named().find(|it| is_own(it));
        if message.aliases.is_some() {
            possible_aliases.push(to.clone());
            if written_to.is_none() {
                possible_aliases.extend(named().take(MAX_POSSIBLE_ALIASES));
            }
        } else if message.is_for_account(to.as_bytes()) {
            possible_aliases.push(to.clone());
        }
        let Some(written_to) = written_to else {
            return Ok(None);
        };
        // Whoever knows only an alias is not told the account's address.
        let mut own = known.iter().map(String::as_str).chain([message.recipient]);
        let alias = own.find(|it| !known.is_empty() && it.eq_ignore_ascii_case(&written_to));
        // Mail that came to a domain in Punycode may not allow UTF-8 in a header.
        let in_ascii =
            Some(message.recipient).filter(|it| it.is_ascii() && !message.account.is_ascii());
        let from = alias.or(in_ascii).and_then(mailbox);
        Ok(Some(Response {
            message: self.compose(message, from.as_deref().unwrap_or(message.account), &to),
            to,
            handle: self.handle.unwrap_or_default(),
            seconds: (self.seconds.unwrap_or(USUAL_SECONDS)).clamp(MIN_SECONDS, MAX_SECONDS),
        }))
    }

    fn compose(&self, message: &Message, usual_from: &str, to: &str) -> String {
        let value = |name| message.fields().find(|it| it.is(name)).map(|it| it.value());
        let subject = self
            .subject
            .clone()
            .unwrap_or_else(|| match value("subject") {
                Some(subject) => format!("Auto: {}", candor_mime::decode_header(&subject)),
                None => "Automated reply".into(),
            });
        let from = header_address(self.from.as_deref().unwrap_or(usual_from));
        let mut text = format!(
            "From: {from}\r\nTo: <{to}>\r\nSubject: {}\r\n\
             Auto-Submitted: auto-replied (vacation)\r\nPrecedence: bulk\r\nMIME-Version: 1.0\r\n",
            header_text(&subject)
        );
        let ids = |name| {
            let ids = String::from_utf8(value(name)?.into())
                .ok()?
                .replace('\t', " ");
            (ids.len() < MAX_REFERENCES_BYTES && is_printable(&ids)).then_some(ids)
        };
        if let Some(id) = ids("message-id") {
            let earlier = ids("references").map_or(String::new(), |it| it + "\r\n ");
            text += &format!("In-Reply-To: {id}\r\nReferences: {earlier}{id}\r\n");
        }
        if self.is_mime && has_header(&self.reason) {
            return text + &self.reason;
        }
        text + &plain_body(&self.reason)
    }
}

/// The last fields of a header, and the body.
pub(crate) fn plain_body(body: &str) -> String {
    let mut text = String::from("Content-Type: text/plain; charset=utf-8\r\n");
    if body.lines().all(|it| it.len() < 998 && is_printable(it)) {
        return text + "\r\n" + body;
    }
    text += "Content-Transfer-Encoding: base64\r\n\r\n";
    text.extend((body.as_bytes().chunks(LINE_BYTES)).map(|it| BASE64.encode(it) + "\r\n"));
    text
}

fn is_printable(text: &str) -> bool {
    text.bytes().all(|it| (b' '..=b'~').contains(&it))
}

/// An empty one counts. Without any, the text itself would become lines of the response's header.
fn has_header(entity: &str) -> bool {
    let is_name = |name: &str| !name.is_empty() && name.bytes().all(|it| it.is_ascii_graphic());
    let first = entity.lines().next().unwrap_or_default();
    first.is_empty() || first.split_once(':').is_some_and(|it| is_name(it.0))
}

/// Only the address itself may be beyond ASCII.
pub(crate) fn header_address(text: &str) -> String {
    let Some(address) = mailbox(text).filter(|_| !text.is_ascii()) else {
        return text.into();
    };
    let parsed = candor_mime::parse_addresses(text.as_bytes());
    match parsed.first().and_then(|it| it.name.as_deref()) {
        Some(name) => format!(
            "{} <{address}>",
            header_name(&String::from_utf8_lossy(name))
        ),
        None => address,
    }
}

fn header_name(name: &str) -> String {
    match name.is_ascii() {
        true => format!("\"{}\"", name.replace('\\', "\\\\").replace('"', "\\\"")),
        false => header_text(name),
    }
}

pub(crate) fn header_text(text: &str) -> String {
    let text = text[..text.floor_char_boundary(MAX_SUBJECT_BYTES)].replace(char::is_control, " ");
    if text.is_ascii() {
        return text;
    }
    let (mut words, mut rest) = (Vec::new(), text.as_str());
    while !rest.is_empty() {
        let word;
        (word, rest) = rest.split_at(rest.floor_char_boundary(WORD_BYTES));
        words.push(format!("=?utf-8?B?{}?=", BASE64.encode(word)));
    }
    words.join("\r\n ")
}

fn is_program(address: &str) -> bool {
    let local = address
        .split('@')
        .next()
        .unwrap_or_default()
        .to_ascii_lowercase();
    ["mailer-daemon", "listserv", "majordomo"].contains(&local.as_str())
        || local.starts_with("owner-")
        || local.ends_with("-request")
}

pub(crate) fn is_automatic(field: &Field) -> bool {
    field.is("auto-submitted")
        && !candor_mime::keywords(&field.value())[0].eq_ignore_ascii_case(b"no")
}

fn forbids_response(field: &Field) -> bool {
    let name = field.name.to_ascii_lowercase();
    let has = |words: &[&str]| {
        (candor_mime::keywords(&field.value()).iter()).any(|word| {
            words
                .iter()
                .any(|it| word.eq_ignore_ascii_case(it.as_bytes()))
        })
    };
    match &name[..] {
        b"auto-submitted" => is_automatic(field),
        b"precedence" => has(&["bulk", "list", "junk"]),
        b"x-auto-response-suppress" => has(&["all", "oof", "autoreply"]),
        name => name.starts_with(b"list-"),
    }
}
