//! Notifications by mail: `enotify` (RFC 5435) with the method `mailto` (RFC 5436).

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

use crate::Message;
use crate::message::mailbox;
use crate::program::Notify;
use crate::vacation::{header_address, header_text, is_automatic, plain_body};

/// Of one run. Each goes to one address.
pub(crate) const MAX_NOTIFICATIONS: usize = 4;
const MAX_URI_BYTES: usize = 16 << 10;
const SCHEME: &str = "mailto:";
/// All but what RFC 3986 calls unreserved.
const RESERVED: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'-')
    .remove(b'.')
    .remove(b'_')
    .remove(b'~');

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Notification {
    /// These two are fit for an SMTP command. The sender may be empty.
    pub sender: String,
    pub to: String,
    /// All but its `Date` and `Message-ID`.
    pub message: String,
}

/// What a `mailto:` URI asks for (RFC 6068). Other fields than these are ignored, as unsafe.
#[derive(Default)]
pub(crate) struct Mailto {
    to: Vec<String>,
    cc: Vec<String>,
    bcc: Vec<String>,
    subject: Option<String>,
    body: Option<String>,
}

pub(crate) fn encode_for_url(text: &str) -> String {
    utf8_percent_encode(text, RESERVED).to_string()
}

pub(crate) fn is_mailto(uri: &str) -> bool {
    (uri.get(..SCHEME.len())).is_some_and(|it| it.eq_ignore_ascii_case(SCHEME))
}

fn decode(text: &str) -> Result<String, &'static str> {
    let decoded = percent_decode_str(text).decode_utf8();
    decoded.map(Into::into).or(Err("its URI is not UTF-8"))
}

fn add_addresses(list: &mut Vec<String>, text: &str) -> Result<(), &'static str> {
    for address in decode(text)?.split(',').filter(|it| !it.is_empty()) {
        list.push(mailbox(address).ok_or("its URI has a recipient that is no address")?);
    }
    Ok(())
}

impl Mailto {
    pub(crate) fn parse(uri: &str) -> Result<Self, &'static str> {
        if !is_mailto(uri) {
            return Err("mailto is the only method");
        }
        if uri.len() > MAX_URI_BYTES {
            return Err("its URI has over 16 KiB");
        }
        let (rest, mut mailto) = (&uri[SCHEME.len()..], Self::default());
        let (to, fields) = rest.split_once('?').unwrap_or((rest, ""));
        add_addresses(&mut mailto.to, to)?;
        for field in fields.split('&').filter(|it| !it.is_empty()) {
            let (name, value) =
                (field.split_once('=')).ok_or("its URI has a field with no value")?;
            match &*decode(name)?.to_ascii_lowercase() {
                "to" => add_addresses(&mut mailto.to, value)?,
                "cc" => add_addresses(&mut mailto.cc, value)?,
                "bcc" => add_addresses(&mut mailto.bcc, value)?,
                "subject" => mailto.subject = Some(decode(value)?),
                "body" => mailto.body = Some(decode(value)?),
                _ => {}
            }
        }
        match mailto.recipients().count() {
            0 => Err("its URI has no recipient"),
            1..=MAX_NOTIFICATIONS => Ok(mailto),
            _ => Err("its URI has over 4 recipients"),
        }
    }

    fn recipients(&self) -> impl Iterator<Item = &String> {
        self.to.iter().chain(&self.cc).chain(&self.bcc)
    }
}

impl Notify {
    /// Its variables have been expanded. Mail that a program has sent causes none, since two could loop.
    pub(crate) fn notifications(
        &self,
        message: &Message,
    ) -> Result<Vec<Notification>, &'static str> {
        let mailto = Mailto::parse(&self.method)?;
        if message.fields().any(|it| is_automatic(&it)) {
            return Ok(Vec::new());
        }
        // Mail that came to a domain in Punycode may not allow UTF-8 in a header.
        let own = [message.account, message.recipient];
        let owner = own
            .into_iter()
            .find(|it| it.is_ascii())
            .unwrap_or(message.account);
        let owner = mailbox(owner).ok_or("the account's address cannot be a sender")?;
        let text = self.compose(message, &mailto, &owner);
        // The script's own :from is never the envelope's, so that no bounce goes to a stranger.
        let sender = if message.sender.is_empty() {
            ""
        } else {
            &owner
        };
        let notification = |to: &String| Notification {
            sender: sender.into(),
            to: to.clone(),
            message: text.clone(),
        };
        Ok(mailto.recipients().map(notification).collect())
    }

    fn compose(&self, message: &Message, mailto: &Mailto, owner: &str) -> String {
        let value = |name| {
            let field = message.fields().find(|it| it.is(name));
            field.map_or(String::new(), |it| candor_mime::decode_header(&it.value()))
        };
        let from = self.from.as_deref().filter(|it| mailbox(it).is_some());
        let mut text = format!(
            "Auto-Submitted: auto-notified; owner-email=\"{owner}\"\r\nFrom: {}\r\n",
            header_address(from.unwrap_or(owner))
        );
        for (name, list) in [("To", &mailto.to), ("Cc", &mailto.cc)] {
            if !list.is_empty() {
                text += &format!("{name}: <{}>\r\n", list.join(">,\r\n <"));
            }
        }
        let subject = self.message.clone().or(mailto.subject.clone());
        let subject = header_text(&subject.unwrap_or_else(|| value("subject")));
        text += &format!("Subject: {subject}\r\nPrecedence: bulk\r\nMIME-Version: 1.0\r\n");
        match self.importance.as_deref() {
            Some("1") => text += "Importance: High\r\n",
            Some("3") => text += "Importance: Low\r\n",
            _ => {}
        }
        text + &plain_body(
            mailto
                .body
                .as_deref()
                .unwrap_or("You have a new message.\r\n"),
        )
    }
}
