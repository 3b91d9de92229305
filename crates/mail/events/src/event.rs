//! The events, and their JSON. None has a password, a subject or a body.

use std::borrow::Cow;
use std::fmt::{Display, Write as _};
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::time::Instant;

use jiff::Timestamp;
use serde::{Serialize, Serializer};
use serde_json::{Map, Value};

use crate::EventId;

/// Of text that a stranger can choose.
const MAX_TEXT_BYTES: usize = 256;
const MAX_UIDS_BYTES: usize = 2048;

pub const KINDS: [&str; 12] = [
    "delivery",
    "login",
    "append",
    "copy",
    "move",
    "mark_deleted",
    "expunge",
    "folder_create",
    "folder_delete",
    "folder_rename",
    "script",
    "admin",
];

pub struct Event<'a> {
    pub id: EventId,
    pub account: Option<&'a str>,
    pub client: &'a Client,
    pub outcome: Outcome,
    /// Why it was not `ok`.
    pub reason: Option<&'a str>,
    pub kind: Kind<'a>,
}

/// Who is at the other end of a connection.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Client {
    pub protocol: &'static str,
    #[serde(rename = "client", skip_serializing_if = "Option::is_none")]
    pub address: Option<IpAddr>,
    /// When it named the account, in its login or RCPT. The address may be another's by now.
    #[serde(skip)]
    pub since: Option<Instant>,
    /// What it calls itself.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub app: Option<Box<str>>,
    /// The master user who acts as the account.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub master: Option<Box<str>>,
    /// What the account is called, if it has been renamed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub account_name: Option<Box<str>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Ok,
    /// For a reason of the client's or the account's.
    Refused,
    /// For a reason of the server's.
    TryAgain,
    /// The change has happened once or not at all.
    InDoubt,
}

impl Outcome {
    pub const ALL: [Self; 4] = [Self::Ok, Self::Refused, Self::TryAgain, Self::InDoubt];

    pub fn name(self) -> &'static str {
        ["ok", "refused", "try_again", "in_doubt"][self as usize]
    }
}

#[derive(Serialize)]
#[serde(untagged)]
pub enum Kind<'a> {
    Delivery {
        sender: &'a str,
        recipient: &'a str,
        #[serde(skip_serializing_if = "Option::is_none")]
        message_id: Option<&'a str>,
        bytes: u64,
        /// The verdict, if a script ran.
        #[serde(skip_serializing_if = "Option::is_none")]
        sieve: Option<&'static str>,
        #[serde(skip_serializing_if = "<[_]>::is_empty")]
        redirects: &'a [String],
        saved: &'a [Place],
    },
    Login {
        method: &'static str,
    },
    Append {
        folder: &'a str,
        #[serde(flatten)]
        uids: Option<Uids>,
    },
    Copy {
        folder: &'a str,
        #[serde(flatten)]
        uids: Uids,
        to: &'a str,
        #[serde(skip_serializing_if = "Option::is_none")]
        to_uids: Option<String>,
        #[serde(skip)]
        is_move: bool,
    },
    MarkDeleted {
        folder: &'a str,
        #[serde(flatten)]
        uids: Uids,
    },
    Expunge {
        folder: &'a str,
        #[serde(flatten)]
        uids: Option<Uids>,
    },
    FolderCreate {
        folder: &'a str,
    },
    FolderDelete {
        folder: &'a str,
    },
    FolderRename {
        folder: &'a str,
        to: &'a str,
    },
    Script {
        action: &'static str,
        script: &'a str,
    },
    Admin {
        action: &'a str,
        method: &'a str,
        path: &'a str,
        /// What was asked for, as far as the path does not say.
        #[serde(skip_serializing_if = "Map::is_empty")]
        request: &'a Map<String, Value>,
        #[serde(skip_serializing_if = "Option::is_none")]
        status: Option<u16>,
        /// Its name.
        token: &'a str,
        /// A search for one token's events relies on this following the name.
        #[serde(skip_serializing_if = "Option::is_none")]
        token_domain: Option<&'a str>,
    },
}

impl Kind<'_> {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Delivery { .. } => "delivery",
            Self::Login { .. } => "login",
            Self::Append { .. } => "append",
            Self::Copy { is_move: false, .. } => "copy",
            Self::Copy { is_move: true, .. } => "move",
            Self::MarkDeleted { .. } => "mark_deleted",
            Self::Expunge { .. } => "expunge",
            Self::FolderCreate { .. } => "folder_create",
            Self::FolderDelete { .. } => "folder_delete",
            Self::FolderRename { .. } => "folder_rename",
            Self::Script { .. } => "script",
            Self::Admin { .. } => "admin",
        }
    }
}

/// Where a delivery has put its message.
#[derive(Clone, Debug, Serialize)]
pub struct Place {
    pub folder: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uid: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Uids {
    /// As IMAP spells a set. One that is too long ends in `,...`.
    pub uids: String,
    pub count: u64,
}

impl Uids {
    /// `uids` rise, and there are `count` of them.
    pub fn new(uids: impl IntoIterator<Item = u32>, count: u64) -> Self {
        let (mut rest, mut uids) = (uids.into_iter().peekable(), String::new());
        while let Some(first) = rest.next() {
            uids.extend((!uids.is_empty()).then_some(','));
            if uids.len() > MAX_UIDS_BYTES {
                uids += "...";
                break;
            }
            let mut last = first;
            while let Some(next) = rest.next_if(|&it| it - last == 1) {
                last = next;
            }
            _ = match last == first {
                true => write!(uids, "{first}"),
                false => write!(uids, "{first}:{last}"),
            };
        }
        Self { uids, count }
    }

    pub fn adjacent(first: u32, count: u64) -> Self {
        Self::new(
            RangeInclusive::new(first, u32::MAX).take(count as usize),
            count,
        )
    }
}

/// The start of a client's text.
pub fn clipped(text: &[u8]) -> Cow<'_, str> {
    String::from_utf8_lossy(&text[..text.len().min(MAX_TEXT_BYTES)])
}

/// Always of one length, so that times sort as text.
pub fn format_time(time: Timestamp) -> impl Display {
    std::fmt::from_fn(move |out| write!(out, "{time:.6}"))
}

fn serialize_time<S: Serializer>(time: &Timestamp, out: S) -> Result<S::Ok, S::Error> {
    out.collect_str(&format_time(*time))
}

/// The history relies on the order of the first three fields.
#[derive(Serialize)]
struct Line<'a> {
    #[serde(serialize_with = "serialize_time")]
    time: Timestamp,
    account: Option<&'a str>,
    event: &'static str,
    outcome: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'a str>,
    node: u32,
    #[serde(flatten)]
    client: &'a Client,
    #[serde(skip_serializing_if = "Option::is_none")]
    session_ms: Option<u64>,
    #[serde(flatten)]
    kind: &'a Kind<'a>,
    id: EventId,
}

impl Event<'_> {
    pub fn write_line(&self, node: u32, time: Timestamp, out: &mut Vec<u8>) {
        let line = Line {
            time,
            account: self.account,
            event: self.kind.name(),
            outcome: self.outcome.name(),
            reason: self.reason,
            node,
            client: self.client,
            session_ms: (self.client.since)
                .map(|it| it.elapsed().as_micros().div_ceil(1000) as u64),
            kind: &self.kind,
            id: self.id,
        };
        serde_json::to_writer(&mut *out, &line).expect("every event can be written to memory");
        out.push(b'\n');
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sets_are_spelled_in_ranges_and_within_a_bound() {
        assert_eq!(
            Uids::new([1, 2, 3, 7, u32::MAX], 5).uids,
            "1:3,7,4294967295"
        );
        assert_eq!(
            Uids::adjacent(u32::MAX - 1, 2).uids,
            "4294967294:4294967295"
        );
        let scattered = Uids::new((1..1_000_000).step_by(2), 500_000).uids;
        assert!(scattered.ends_with(",...") && scattered.len() < MAX_UIDS_BYTES + 30);
    }

    #[test]
    fn a_client_cannot_end_the_line_or_add_a_field() {
        let folder = "a\n\",\"account\":\"b@c\u{1b}";
        let event = Event {
            id: EventId::draw(),
            account: Some("a@b"),
            client: &Client::default(),
            outcome: Outcome::Ok,
            reason: None,
            kind: Kind::FolderCreate { folder },
        };
        let mut line = Vec::new();
        event.write_line(1, Timestamp::UNIX_EPOCH, &mut line);
        assert_eq!(line.iter().filter(|it| it.is_ascii_control()).count(), 1);
        let read: serde_json::Value = serde_json::from_slice(&line).unwrap();
        assert!(read["folder"] == folder && read["account"] == "a@b");
        assert_eq!(read["time"], "1970-01-01T00:00:00.000000Z");
    }
}
