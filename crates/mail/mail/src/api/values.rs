use candor_store::Epoch;
use serde::{Deserialize, Serialize};

/// A folder's UIDs, or some of them. Its `rank` and `select` are IMAP's sequence numbers.
pub type UidSet = roaring::RoaringBitmap;

pub const INBOX: &str = "INBOX";
/// Between the levels of a folder's name.
pub const SEPARATOR: char = '/';
/// The most message bytes in one request or reply. Longer messages go in pieces of this size.
pub const PIECE_BYTES: usize = 4 * candor_tree::value::CHUNK_BYTES;
/// The longest [`crate::NewMessage::structure`].
pub const MAX_STRUCTURE_BYTES: usize = candor_tree::value::CHUNK_BYTES - 4096;
/// The most packed blocks in one message, or in all those of a batch. Their list must fit in a record.
pub const MAX_BLOCKS: usize = 4096;
/// The longest [`crate::NewMessage::prefix`].
pub const MAX_PREFIX_BYTES: usize = 2048;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Uid(pub u32);

/// Rises with every change to a folder, in the log's order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ModSeq(pub u64);

impl ModSeq {
    /// Of a salvaged message whose present flags are on a lost page. No other has it.
    pub const LOST: Self = Self(u64::MAX);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UidValidity(pub u32);

/// Never used twice within an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FolderId(pub u32);

/// What a login has proved. It ends when the account is deleted or its password is changed, or
/// the database is forced to activate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Incarnation {
    /// A new account's INBOX has a higher id than any folder of a deleted one.
    pub(crate) inbox: FolderId,
    pub(crate) created_in: Epoch,
    pub(crate) password_changes: u32,
    pub(crate) timeline: Epoch,
    pub(crate) has_namespace: bool,
}

impl Incarnation {
    /// Otherwise the account's [`super::Namespace`] is the plain one, and need not be asked for.
    pub fn has_namespace(&self) -> bool {
        self.has_namespace
    }

    pub fn inbox(&self) -> FolderId {
        self.inbox
    }

    /// The timeline in which the account was created.
    pub fn created_in(&self) -> Epoch {
        self.created_in
    }

    pub fn timeline(&self) -> Epoch {
        self.timeline
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub used_bytes: u64,
    pub limit_bytes: u64,
}

/// Random, and chosen by whoever sends a message in pieces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadId(pub [u8; 16]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct InternalDate {
    pub unix_seconds: i64,
    /// East of Greenwich.
    pub zone_minutes: i16,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flags {
    /// The bits named below.
    pub system: u8,
    /// Compared without regard to ASCII case.
    pub keywords: Vec<String>,
}

impl Flags {
    pub const SEEN: u8 = 1;
    pub const ANSWERED: u8 = 2;
    pub const FLAGGED: u8 = 4;
    pub const DELETED: u8 = 8;
    pub const DRAFT: u8 = 16;

    /// As a list of them is spelled.
    pub fn keyword_bytes(&self) -> usize {
        self.keywords.iter().map(|keyword| keyword.len() + 1).sum()
    }

    pub fn has(&self, bit: u8) -> bool {
        self.system & bit != 0
    }
}
