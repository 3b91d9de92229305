//! Finding a message by its Message-ID, taking it out of sight, and putting it back.

use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Address, FolderId, HiddenId, Uid};

pub const WITHDRAWAL_LEVEL: u64 = 7;
/// By one [`WithdrawalChange::Withdraw`].
pub const MAX_WITHDRAWN_AT_ONCE: usize = 16;
const KEY_BYTES: usize = 16;

/// A digest of a Message-ID. As text it is the *order* that names a withdrawal, so there is no
/// list of orders that could be lost, and a repeated withdrawal has the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageKey([u8; KEY_BYTES]);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("an order is the 32 hexadecimal digits that `candor message withdraw` printed")]
pub struct BadOrder;

impl MessageKey {
    /// `None` if nothing is left of the value without its brackets, comments and blanks.
    /// Bytes that are not UTF-8 count as events show them, since no request can carry them.
    pub fn of_message_id(value: &[u8]) -> Option<Self> {
        let id = candor_mime::bare_message_id(String::from_utf8_lossy(value).as_bytes());
        let digest = *blake3::hash(&id).as_bytes().first_chunk()?;
        (!id.is_empty()).then_some(Self(digest))
    }

    pub(crate) fn of_structure(structure: &[u8]) -> Option<Self> {
        Self::of_message_id(&candor_mime::Envelope::decode(structure).ok()?.message_id?)
    }

    /// What the index keeps. Zero there stands for no message.
    pub(crate) fn short(self) -> [u8; 4] {
        let [a, b, c, d, ..] = self.0;
        [a | 1, b, c, d]
    }
}

impl fmt::Display for MessageKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl FromStr for MessageKey {
    type Err = BadOrder;

    fn from_str(text: &str) -> Result<Self, BadOrder> {
        let is_hex = text.len() == 2 * KEY_BYTES && text.bytes().all(|it| it.is_ascii_hexdigit());
        let number = u128::from_str_radix(text, 16).ok().filter(|_| is_hex);
        number.map(|it| Self(it.to_be_bytes())).ok_or(BadOrder)
    }
}

/// Which of an account's stored messages may be the one that is sought. No other is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lead {
    pub stored: Vec<u64>,
    /// Also all from this id on, which are above those.
    pub unread_from: Option<u64>,
}

/// How far a search of one account has got.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Search {
    pub(crate) key: MessageKey,
    pub(crate) lead: Lead,
    /// Stored messages that have the key, each with the number of its copies that are still to be met.
    pub(crate) sought: Vec<(u64, u64)>,
    /// The same messages, with the numbers that they had at first.
    pub(crate) counted: Vec<(u64, u64)>,
    /// The key in the account's tree from which to look for those.
    pub(crate) from: Bytes,
}

impl Search {
    pub fn new(key: MessageKey, lead: Lead) -> Self {
        Self {
            key,
            lead,
            sought: Vec::new(),
            counted: Vec::new(),
            from: Bytes::new(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FoundCopy {
    pub stored: u64,
    /// The folder that it is in, or that it has left. Empty in the outbox.
    pub folder: String,
    pub place: CopyPlace,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum CopyPlace {
    Folder(FolderId, Uid),
    /// Withdrawn, kept by a legal hold, or hidden by a transfer.
    Hidden(HiddenId),
    Outbox,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WithdrawalQuery {
    /// `Copies`.
    Copies(Search),
    /// `Unindexed`, among the database's next few accounts.
    Unindexed { after: Option<Address> },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum WithdrawalAnswer {
    Copies {
        found: Vec<FoundCopy>,
        next: Option<Search>,
        /// The counts of copies show that one has moved past the search, or has gone. Begin again.
        has_missed: bool,
    },
    Unindexed {
        accounts: Vec<Address>,
        next: Option<Address>,
    },
}

/// All are of [`WITHDRAWAL_LEVEL`]. Each passes over what is gone, or has another key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WithdrawalChange {
    /// `Expunged`.
    Withdraw {
        key: MessageKey,
        folder: FolderId,
        uids: Vec<Uid>,
    },
    /// `Appended`, or `Done` if it is passed over.
    Reinstate { key: MessageKey, id: HiddenId },
    /// `Indexed`, with the number of these accounts that it has finished. For a whole database.
    Index(Vec<Address>),
    /// `Done`. For a whole database, before an order searches it. A `Withdraw` or `Reinstate` that was sent
    /// earlier then runs only if its sender still waits.
    Fence,
}
