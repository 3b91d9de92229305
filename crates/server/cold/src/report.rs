//! What a node tells of cold mail.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::AddAssign;

use candor_disk::DatabaseId;
use candor_mail::{Address, ColdObject};
use serde::{Deserialize, Serialize};

use crate::object;

/// So many are named by one database, and by one node's readers.
pub(crate) const MAX_NAMED_LOSSES: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Store,
    Archive,
    /// It is only read.
    Former,
}

impl fmt::Display for Role {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            Self::Store => "cold store",
            Self::Archive => "archive",
            Self::Former => "former holder",
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HolderReport {
    pub role: Role,
    pub url: String,
    pub site: Option<String>,
    /// Of a cold store that the node can use: it differs between two folders at one URL.
    pub mark: Option<String>,
    /// Why nothing is cooled into it, or mended in it.
    pub problem: Option<String>,
    /// How often it has failed to return an object's bytes, since the node started.
    pub bad_objects: u64,
}

/// What a walk has counted. The copies of a message within an account count once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Census {
    /// Those whose pages have been freed, with their sizes as clients see them.
    pub messages: u64,
    pub bytes: u64,
    /// What their objects take in each holder.
    pub object_bytes: u64,
    /// Those that are uploaded, and still have their pages.
    pub settling_messages: u64,
    pub settling_bytes: u64,
    pub settling_object_bytes: u64,
    /// All mail, hot and cold, as quotas count it.
    pub mail_bytes: u64,
}

impl AddAssign for Census {
    fn add_assign(&mut self, other: Self) {
        self.messages += other.messages;
        self.bytes += other.bytes;
        self.object_bytes += other.object_bytes;
        self.settling_messages += other.settling_messages;
        self.settling_bytes += other.settling_bytes;
        self.settling_object_bytes += other.settling_object_bytes;
        self.mail_bytes += other.mail_bytes;
    }
}

/// An object counts once, however many of its holders are bad.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    pub objects: u64,
    pub bad: u64,
    pub repaired: u64,
    pub unrepairable: u64,
}

impl AddAssign for Findings {
    fn add_assign(&mut self, other: Self) {
        self.objects += other.objects;
        self.bad += other.bad;
        self.repaired += other.repaired;
        self.unrepairable += other.unrepairable;
    }
}

/// A message that no holder can supply. `candor user salvage` names its folder and UID.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LostMessage {
    pub account: String,
    /// Its key in each holder.
    pub object: String,
}

impl LostMessage {
    pub(crate) fn new(account: &Address, object: &ColdObject) -> Self {
        Self {
            account: account.to_string(),
            object: object::path(object),
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DatabaseReport {
    /// Of the last walk that came to its end.
    pub census: Option<Census>,
    /// That walk has met all the mail that the database has now.
    pub is_counted: bool,
    /// When the last full check of the present holders began, and what it found.
    pub checked_unix_seconds: Option<u64>,
    /// That check has mended objects, and will be repeated before a former holder may go.
    pub is_settling: bool,
    pub findings: Findings,
    pub lost: Vec<LostMessage>,
    /// How many accounts the walk that is under way has been through.
    pub accounts_walked: Option<u64>,
    /// Why the last walk left something undone.
    pub problem: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeReport {
    pub holders: Vec<HolderReport>,
    /// Those that are active on the node.
    pub databases: BTreeMap<DatabaseId, DatabaseReport>,
    /// What its own readers have found.
    pub lost: Vec<LostMessage>,
    /// These four count since the node started.
    pub reads: u64,
    pub failed_reads: u64,
    pub uploaded_bytes: u64,
    pub freed_bytes: u64,
}
