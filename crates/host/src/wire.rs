//! What nodes send each other. The links' handshake has made sure that both ends agree on this.

use bytes::Bytes;
use candor_cluster::Lane;
use candor_disk::DatabaseId;
use candor_mail::{Call, Refusal, Reply};
use candor_replica::{Chore, ChoreReport, Message, NodeId};
use serde::{Deserialize, Serialize};

use crate::push::{Interest, Word};
use crate::{IncidentExtract, NodeReport};

#[derive(Serialize, Deserialize)]
pub(crate) enum Frame {
    Replica(DatabaseId, Message),
    Switchover(DatabaseId, NodeId),
    /// The number comes back with the response.
    Ask(u64, Question),
    Respond(u64, Response),
    /// For that node, which may be one that the sender cannot reach.
    Word(NodeId, Word),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Question {
    Call(DatabaseId, Box<Call>, Option<Interest>),
    /// A call to pass on to a node that the asker cannot reach.
    Relay(NodeId, DatabaseId, Box<Call>, Option<Interest>),
    Chore(DatabaseId, Chore),
    Report,
    Incidents {
        limit: usize,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Response {
    Call(Box<Result<Reply, Refusal>>),
    Chore(ChoreReport),
    Report(NodeReport),
    Incidents(IncidentExtract),
    /// The copy is closed, or the response was too much for the link just now.
    Nothing,
}

impl Frame {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Replica(_, message) if message.is_bulk() => Lane::Bulk,
            Self::Replica(..) => Lane::Log,
            _ => Lane::Calls,
        }
    }

    pub fn encode(&self) -> Bytes {
        (postcard::to_stdvec(self).expect("every frame can be encoded")).into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, postcard::Error> {
        postcard::from_bytes(bytes)
    }
}

/// Decodes a frame, and encodes it again.
#[cfg(feature = "fuzzing")]
pub fn recode_frame(bytes: &[u8]) -> Option<Bytes> {
    Some(Frame::decode(bytes).ok()?.encode())
}
