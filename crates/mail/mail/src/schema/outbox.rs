//! The record of a redirect in an account's outbox.

use candor_store::Epoch;

use super::records::Record;
use super::tagged::{fields, record};
use super::{Entry, StoredId};
use crate::{Flags, InternalDate, ModSeq, Redirect};

record! {
    struct Queued {
        1 => redirect: Redirect,
        2 => due_unix_seconds: u64,
        /// Some folder has got the message, or none is to get it.
        3 => is_filed: bool,
        /// These four are as in a folder's entry.
        4 => stored: StoredId,
        5 => bytes: u64,
        6 => structure_bytes: u32,
        7 => arrived_unix_seconds: u64,
        /// In which it was queued.
        8 => timeline: Epoch,
        /// The rest is from level 6 on. If this is set, INBOX gets nothing when it is given up.
        9 => is_expendable: bool,
        /// Its message is a vacation response or a notification.
        10 => is_letter: bool,
        /// These two are the flags with which the message goes to INBOX.
        11 => system_flags: u8,
        12 => keywords: Vec<String>,
        /// Level 7, as is the next. The site's script has asked for it.
        13 => is_of_site: bool,
        /// The listing's count when it was queued.
        14 => outbox_stops: u32,
    }
}

fields!(Redirect { 1 => id, 2 => cause, 3 => sender, 4 => to, 5 => since_unix_seconds });

impl Record for Queued {}

impl Queued {
    /// The message as a folder would list it, but for its MODSEQ.
    pub fn entry(&self) -> Entry {
        Entry {
            saved_unix_seconds: 0,
            id_salt: 0,
            modseq: ModSeq::default(),
            flags: Flags {
                system: self.system_flags,
                keywords: self.keywords.clone(),
            },
            date: InternalDate {
                unix_seconds: self.arrived_unix_seconds as i64,
                zone_minutes: 0,
            },
            bytes: self.bytes,
            structure_bytes: self.structure_bytes,
            stored: self.stored,
        }
    }
}
