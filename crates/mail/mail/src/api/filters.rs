//! An account's Sieve scripts, and what running them needs. A script is only bytes here.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Flags, Uses};

/// From this level on, a mailbox counts the edits of its scripts.
pub const SCRIPT_EDITS_LEVEL: u64 = 7;
pub const MAX_SCRIPTS: usize = 32;
pub const MAX_SCRIPT_BYTES: usize = 128 << 10;
pub const MAX_SCRIPT_NAME_BYTES: usize = 512;
/// The most folders that one delivery goes to.
pub const MAX_FILINGS: usize = 65;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scripts {
    pub names: Vec<String>,
    pub active: Option<String>,
}

/// Each gets `Script`, with the reason if it changed nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ScriptEdit {
    Put {
        name: String,
        source: Bytes,
    },
    /// With no name, no script is active.
    Activate {
        name: Option<String>,
    },
    Delete {
        name: String,
    },
    Rename {
        from: String,
        to: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScriptRefusal {
    NoSuchScript,
    Exists,
    IsActive,
    TooMany,
    TooLong,
    BadName,
}

/// One of the folders that a delivery goes to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filing {
    pub folder: String,
    pub flags: Flags,
    /// If present, a missing folder is created with these uses, and subscribed to.
    pub creates: Option<Uses>,
}

/// Names something that is to be sent only once: a redirect, or a response to one sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SendingId(pub [u8; 16]);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum SendingStep {
    /// `Sending`. It must be saved before the relay is given anything.
    /// The refusal is `Suspended` if the outbox has that sending, and has stopped it.
    Begin {
        /// Names the incoming message, and is the same if that comes again.
        cause: [u8; 16],
        unix_seconds: u64,
        kept_seconds: u64,
    },
    /// `Done`. The relay has taken it.
    Finish,
    /// `Done`. The relay has certainly not taken it at this try. If another has begun, it stays in doubt.
    Withdraw,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sending {
    New,
    /// It was begun for the same message before, or long ago for another, and may have been sent.
    InDoubt,
    /// It has been sent, or is another message's to send.
    Needless,
}
