//! Cold mail: large, old messages whose bytes lie in objects. See docs/design/cold-mail.md.
//!
//! A database never touches an object. It says which bytes of which object a reader needs, and the
//! reader's node fetches them. So no job waits for an object store.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use candor_store::Epoch;
use serde::{Deserialize, Serialize};

use super::{Block, FolderId, MAX_PREFIX_BYTES, Message, Packed, Uid};

/// The format level from which mail is cooled.
pub const COLD_LEVEL: u64 = 7;
/// No message of this size or less is cooled. journal/cold-mail.md compares other sizes.
pub const MAX_UNCOOLED_BYTES: u64 = 48 << 10;
/// At least this much of a message's start stays in pages, so that listings need no object.
pub const HOT_START_BYTES: u64 = 16 << 10;

/// With the longest prefix, and the longest block that can begin within it.
const MAX_HOT_START_BYTES: u64 = MAX_PREFIX_BYTES as u64 + HOT_START_BYTES + u16::MAX as u64;

impl Message {
    /// False if pages surely have its bytes up to `end`. Of cold mail, a listing brings only the hot start.
    pub fn may_need_object(&self, end: u64) -> bool {
        let held = self.content.range().end;
        self.bytes > MAX_UNCOOLED_BYTES
            && held <= MAX_HOT_START_BYTES
            && end > held.max(HOT_START_BYTES)
    }
}

/// Random, and drawn anew for each attempt. It stands for one content for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectName(pub [u8; 16]);

/// All that is needed to find an object and to check its bytes.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColdObject {
    /// The cluster that uploaded it. A restored cluster has another id.
    pub cluster: [u8; 16],
    pub name: ObjectName,
    pub key: [u8; 32],
    /// Before encryption.
    pub bytes: u64,
}

/// It leaves the key out.
impl fmt::Debug for ColdObject {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:02x?} of {} bytes", self.name.0, self.bytes)
    }
}

/// Some bytes of an object.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ObjectRange {
    pub object: ColdObject,
    pub range: Range<u64>,
}

/// A [`Packed`] whose bytes are still to be fetched. It has no other way to become one.
#[must_use]
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColdPiece {
    pub needs: ObjectRange,
    pub(crate) offset: u64,
    pub(crate) blocks: Vec<Block>,
}

impl ColdPiece {
    /// # Panics
    /// Unless it is given as many bytes as it needs.
    pub fn fill(self, bytes: Bytes) -> Packed {
        let Range { start, end } = self.needs.range;
        assert_eq!(bytes.len() as u64, end - start, "the piece is whole");
        Packed {
            offset: self.offset,
            blocks: self.blocks,
            bytes,
        }
    }
}

/// Names a stored message, but only within one epoch of its database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BodyId {
    /// Tells the account from an earlier one at its address.
    pub inbox: u32,
    pub stored: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Temperature {
    Hot,
    /// Both holders were given the object then. Readers still use the pages.
    Uploaded(ColdObject, u64),
    /// The pages are freed.
    Cold(ColdObject),
}

impl Temperature {
    pub fn object(self) -> Option<ColdObject> {
        match self {
            Self::Hot => None,
            Self::Uploaded(object, _) | Self::Cold(object) => Some(object),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Body {
    pub id: BodyId,
    pub temperature: Temperature,
    pub message_bytes: u64,
}

/// Each names the answer that it gets. None is asked below [`COLD_LEVEL`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ColdQuery {
    /// `Bodies`: the account's next few that have an object, or are large and were saved by then.
    /// The latter come first, so one that gets an object meanwhile is listed again.
    Bodies {
        from: Bytes,
        saved_by_unix_seconds: u64,
    },
    /// `Movable`: a piece of the packed bytes that belong in the object. It is refused with
    /// `NoSuchMessage` unless the message's record names that object, or like it none, and has its pages.
    Movable {
        id: BodyId,
        object: Option<ObjectName>,
        offset: u64,
    },
    /// `Needs`, or `Done` if the pages have that range of the message. A session asks this before
    /// it promises the bytes to its client. Its node answers `Done` once it has fetched them.
    Secure {
        folder: FolderId,
        uid: Uid,
        range: Range<u64>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ColdAnswer {
    Bodies {
        bodies: Vec<Body>,
        /// Where to go on from.
        next: Option<Bytes>,
        /// The account's usage, hot and cold.
        mail_bytes: u64,
    },
    Movable {
        piece: Bytes,
        total_bytes: u64,
    },
    /// Never reaches a session, whose node fetches the bytes.
    Needs(ObjectRange),
    /// Nor does this. It stands for [`super::Answer::Content`].
    Piece(ColdPiece),
}

/// It is answered with `Done`. It is refused with `NoSuchMessage` unless the database is still in
/// the epoch in which the bytes were read, and the message is as it was then.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColdChange {
    pub id: BodyId,
    pub epoch: Epoch,
    /// The one that its record names.
    pub object: Option<ObjectName>,
    pub step: ColdStep,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ColdStep {
    /// Both holders were given this object at that time. The pages stay.
    NoteUpload(ColdObject, u64),
    /// Both have returned the pages' own bytes, long after that time. It must still be the one noted.
    FreePages(u64),
}
