use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::address::{self, Address};
use crate::codec::encoded_bytes;
use crate::message_id::{MessageId, cut_references, parse_references};

/// Values are unfolded but not decoded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope {
    pub date: Option<Bytes>,
    pub subject: Option<Bytes>,
    pub from: Vec<Address>,
    /// As in the message. IMAP wants [`Self::sender_or_from`].
    pub sender: Vec<Address>,
    /// As in the message. IMAP wants [`Self::reply_to_or_from`].
    pub reply_to: Vec<Address>,
    pub to: Vec<Address>,
    pub cc: Vec<Address>,
    pub bcc: Vec<Address>,
    pub in_reply_to: Option<Bytes>,
    pub message_id: Option<Bytes>,
    /// No part of IMAP's envelope. With it, threads are found without reading any header.
    pub references: Vec<MessageId>,
}

/// The values that an [`Envelope`] is made from.
#[derive(Default)]
pub(crate) struct EnvelopeFields {
    date: Option<Vec<u8>>,
    subject: Option<Vec<u8>>,
    from: Option<Vec<u8>>,
    sender: Option<Vec<u8>>,
    reply_to: Option<Vec<u8>>,
    to: Option<Vec<u8>>,
    cc: Option<Vec<u8>>,
    bcc: Option<Vec<u8>>,
    in_reply_to: Option<Vec<u8>>,
    message_id: Option<Vec<u8>>,
    references: Option<Vec<u8>>,
    /// Only the last is kept.
    pub has_several_subjects: bool,
}

impl EnvelopeFields {
    /// Where the value goes of the field that has this name in lower case.
    pub fn slot(&mut self, name: &[u8]) -> Option<&mut Option<Vec<u8>>> {
        Some(match name {
            b"date" => &mut self.date,
            b"subject" => &mut self.subject,
            b"from" => &mut self.from,
            b"sender" => &mut self.sender,
            b"reply-to" => &mut self.reply_to,
            b"to" => &mut self.to,
            b"cc" => &mut self.cc,
            b"bcc" => &mut self.bcc,
            b"in-reply-to" => &mut self.in_reply_to,
            b"message-id" => &mut self.message_id,
            b"references" => &mut self.references,
            _ => return None,
        })
    }

    pub fn is_list(name: &[u8]) -> bool {
        matches!(
            name,
            b"from" | b"sender" | b"reply-to" | b"to" | b"cc" | b"bcc"
        )
    }

    /// And whether it has all of the subjects and addresses. A value of `long_bytes` may have been cut.
    pub fn parse_to_fit(self, room: usize, long_bytes: usize) -> (Envelope, bool) {
        let searched = [&self.subject, &self.from, &self.to, &self.cc, &self.bcc];
        let is_all_read = !self.has_several_subjects
            && (searched.into_iter().flatten()).all(|it| it.len() < long_bytes);
        let envelope = self.parse();
        let lists = [&envelope.from, &envelope.to, &envelope.cc, &envelope.bcc];
        let is_whole = is_all_read
            && lists.iter().all(|it| it.len() < address::MAX_ADDRESSES)
            && encoded_bytes(&envelope) <= room;
        (envelope.fit(room), is_whole)
    }

    fn parse(self) -> Envelope {
        let list = |value: Option<Vec<u8>>| address::parse_list(&value.unwrap_or_default());
        Envelope {
            date: self.date.map(Bytes::from),
            subject: self
                .subject
                .map(|it| Bytes::copy_from_slice(it.trim_ascii_start())),
            from: list(self.from),
            sender: list(self.sender),
            reply_to: list(self.reply_to),
            to: list(self.to),
            cc: list(self.cc),
            bcc: list(self.bcc),
            in_reply_to: self.in_reply_to.map(Bytes::from),
            message_id: self.message_id.map(Bytes::from),
            references: parse_references(&self.references.unwrap_or_default()),
        }
    }
}

impl Envelope {
    pub fn sender_or_from(&self) -> &[Address] {
        self.or_from(&self.sender)
    }

    pub fn reply_to_or_from(&self) -> &[Address] {
        self.or_from(&self.reply_to)
    }

    fn or_from<'a>(&'a self, list: &'a [Address]) -> &'a [Address] {
        if list.is_empty() { &self.from } else { list }
    }

    /// Cuts the longest values until the encoding fits, or nothing is left.
    fn fit(mut self, room: usize) -> Self {
        let mut limit = room;
        while encoded_bytes(&self) > room {
            if limit == 0 {
                return Self::default();
            }
            limit /= 2;
            let texts = [
                &mut self.date,
                &mut self.subject,
                &mut self.in_reply_to,
                &mut self.message_id,
            ];
            for text in texts.into_iter().flatten().filter(|it| it.len() > limit) {
                // A copy, so that the rest is freed.
                *text = Bytes::copy_from_slice(&text[..limit]);
            }
            for list in [
                &mut self.from,
                &mut self.sender,
                &mut self.reply_to,
                &mut self.to,
                &mut self.cc,
                &mut self.bcc,
            ] {
                address::cut_list(list, limit);
            }
            cut_references(&mut self.references, limit / size_of::<MessageId>());
        }
        self
    }
}
