//! Several new messages that are saved as one change.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Block, Flags, InternalDate, PIECE_BYTES, Refusal, UploadId};

/// With the limits on keywords and blocks, the list of a batch's messages fits in one record.
pub const MAX_BATCH_MESSAGES: usize = 5000;
const MAX_BATCH_KEYWORD_BYTES: usize = 100_000;
/// It bounds how long a batch closes its mailbox, and how many uploads it claims at once.
/// It holds for the messages, and again for their structures.
pub const MAX_BATCH_BYTES: u64 = 256 << 20;
/// Of the messages after the first, only longer ones may have uploads of their own. The others must
/// fit in a last piece, even if their binary parts have to be put into base64.
pub const MAX_SPOOLED_MESSAGE_BYTES: u64 = PIECE_BYTES as u64 / 2;

/// The *spool* is an upload that holds, of each message in turn, its last piece and its structure.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewBatch {
    pub messages: Vec<BatchMessage>,
    /// With the number of bytes uploaded, which may be none.
    pub spool: (UploadId, u64),
    /// At most one piece.
    pub end_of_spool: Bytes,
}

/// A [`crate::NewMessage`] with no prefix, whose bytes are elsewhere.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchMessage {
    pub uploaded: Option<(UploadId, u64)>,
    pub structure_bytes: u32,
    pub last_piece_bytes: u32,
    pub blocks: Vec<Block>,
    pub flags: Flags,
    pub date: InternalDate,
}

impl BatchMessage {
    /// When unpacked. If its blocks can't be its own, that is more than any limit.
    pub fn bytes(&self) -> u64 {
        let uploaded = self.uploaded.map_or(0, |(_, bytes)| bytes);
        let packed = uploaded.saturating_add(self.last_piece_bytes.into());
        candor_pack::unpacked_bytes(&self.blocks, packed).unwrap_or(u64::MAX)
    }
}

pub fn check_batch_size(
    messages: usize,
    mail_bytes: u64,
    structure_bytes: u64,
    keyword_bytes: usize,
) -> Result<(), Refusal> {
    let limit = if messages > MAX_BATCH_MESSAGES {
        format!("{MAX_BATCH_MESSAGES} messages")
    } else if mail_bytes.max(structure_bytes) > MAX_BATCH_BYTES {
        format!("{} MiB", MAX_BATCH_BYTES >> 20)
    } else if keyword_bytes > MAX_BATCH_KEYWORD_BYTES {
        format!("{MAX_BATCH_KEYWORD_BYTES} bytes of keywords")
    } else {
        return Ok(());
    };
    Err(Refusal::OverLimit(format!(
        "at most {limit} can be added at once"
    )))
}
