//! Summaries: what sessions have worked out from many messages, kept so that it need not be worked
//! out again. They are stored and returned, but mean nothing here, and any may vanish at any time.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::*;

/// The messages of one summary have UIDs that are equal when divided by this.
pub const SUMMARY_BLOCK_UIDS: u32 = 1024;
/// What follows a summary's head can be read as this many stripes of equal length.
pub const SUMMARY_STRIPES: usize = 1024;
pub const MAX_STRIPES_AT_ONCE: usize = 16;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub uids: UidSet,
    pub head_bytes: u32,
    /// At most [`PIECE_BYTES`].
    pub bytes: Bytes,
}

/// What to read of each summary.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SummaryPart {
    Nothing,
    Whole,
    HeadAndStripes(Vec<u16>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summaries {
    /// In the order of their first UIDs. No two share a message.
    pub found: Vec<Summary>,
    /// If the reply is full, ask again for the UIDs from here on that it does not cover.
    pub next: Option<Uid>,
    /// `None` if no summary can be saved just now.
    pub filling: Option<Filling>,
}

/// Changes whenever a transfer takes the folder, which alone could put another message under a UID.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Filling(pub(crate) Option<(TransferId, ModSeq)>);

/// A question about a message's flags or its last change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FlagTest {
    /// One of the bits of [`Flags::system`].
    System(u8),
    Keyword(String),
    ChangedFrom(ModSeq),
    UnchangedSince(ModSeq),
}

impl FlagTest {
    pub fn holds(&self, flags: &Flags, modseq: ModSeq) -> bool {
        match self {
            Self::System(bit) => flags.has(*bit),
            Self::Keyword(name) => flags
                .keywords
                .iter()
                .any(|it| it.eq_ignore_ascii_case(name)),
            Self::ChangedFrom(least) => modseq >= *least,
            Self::UnchangedSince(most) => modseq <= *most,
        }
    }
}
