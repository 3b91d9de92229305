//! An account's outbox: the redirects and letters that the relay has not taken yet.

use serde::{Deserialize, Serialize};

use super::{Address, InternalDate, NewMessage, SendingId};

/// Beyond either, a delivery gets "try again". No quota counts an outbox.
pub const MAX_OUTBOX_REDIRECTS: usize = 256;
pub const MAX_OUTBOX_BYTES: u64 = 256 << 20;
/// These are counted apart from the redirects. Beyond it a message gets no letter.
pub const MAX_OUTBOX_LETTERS: usize = 256;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Redirect {
    pub id: SendingId,
    /// As in [`super::SendingStep::Begin`].
    pub cause: [u8; 16],
    /// Empty for the null sender.
    pub sender: String,
    pub to: String,
    /// When it was queued. Absent until two clocks have agreed.
    pub since_unix_seconds: Option<u64>,
}

/// A redirect as its outbox lists it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueuedRedirect {
    pub redirect: Redirect,
    pub bytes: u64,
    pub date: InternalDate,
    /// Otherwise the outbox has the account's only copy of the message.
    pub is_filed: bool,
    /// A restore or a forced activation has since dropped some history, and with it any note of a sending.
    pub is_from_earlier_timeline: bool,
}

/// An entry in a database's schedule of redirects. It may outlast its redirect, and its account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DueRedirect {
    pub unix_seconds: u64,
    pub id: SendingId,
    pub account: Address,
}

/// Each gets `Done`, even if the redirect is gone, except as `Postpone` says.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OutboxStep {
    /// Before each try. It takes the entry of `due` off the schedule, and sets the next try.
    /// Only one try can take an entry, and so claim the redirect. The others get `NoSuchMessage`.
    Postpone { due: u64, unix_seconds: u64 },
    /// The relay has taken it.
    Remove,
    /// It is not tried again. The notice goes to INBOX, and so does the message if no folder got it.
    /// A letter, or the redirect of a rejected message, is only removed.
    Return { notice: NewMessage },
    /// If it has been stopped, its last try is due at once. From level 7 on.
    HastenIfStopped,
}
