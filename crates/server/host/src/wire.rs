//! What nodes send each other. The links' handshake has made sure that both ends agree on this.
//!
//! Mail is most of the bytes, and is not copied into its frame or out of it. A frame with large
//! *loads* is encoded without them, and followed by their numbers and lengths, then the loads.

mod level_six;

use std::collections::BTreeMap;

use bytes::Bytes;
use candor_archive::UnixMs;
use candor_cluster::{Lane, Parts};
use candor_disk::DatabaseId;
use candor_mail::{Answer, Call, Change, Operation, Refusal, Reply};
use candor_replica::{
    Chore, ChoreReport, EpochHistory, HealthMessage, Loss, Message, MoveOrder, NodeId, NodeMemory,
    NotRestored, Poll, Vote, Witness, Witnesses,
};
use candor_store::{Epoch, Lsn};
use serde::{Deserialize, Serialize};

use crate::archive;
use crate::members::KnownNodes;
use crate::push::{Interest, Word};
use crate::set_aside::{SetAsideAnswer, SetAsideQuestion};
use crate::{IncidentExtract, NodeReport, Reach};

/// Copying less than this is cheaper than keeping it apart.
const MIN_LOAD_BYTES: usize = 4 << 10;
/// A load that is not copied keeps alive the buffer that it was read into.
const MIN_SHARED_BYTES: usize = 32 << 10;

#[derive(Serialize, Deserialize)]
pub(crate) enum Frame {
    Replica(DatabaseId, Message),
    Switchover(DatabaseId, NodeId),
    /// The number comes back with the response.
    Ask(u64, Question),
    Respond(u64, Response),
    /// For that node, which may be one that the sender cannot reach.
    Word(NodeId, Word),
    /// The link had no room for a response. Waiting for any may be in vain.
    ResponsesLost,
    Health(HealthMessage),
    Prefer(DatabaseId, NodeId),
    Move(DatabaseId, MoveOrder),
    NotRestored(DatabaseId, NotRestored),
    Polls(Vec<(DatabaseId, Poll)>),
    Votes(Vec<(DatabaseId, Vote)>),
    /// `by` has lost its link to `node`. This goes through every other node to `node`, and from there
    /// back to `by`. So it wakes each link that may have failed too, and the far end of the lost one.
    Missing {
        node: NodeId,
        by: NodeId,
    },
    /// This and the next exist only on a link: see [`level_six`].
    ToStandInAtLevelSix(DatabaseId, candor_replica::LevelSixRequest),
    FromStandInAtLevelSix(DatabaseId, candor_replica::LevelSixAnswer),
    /// From level 7 on, in place of `Votes`.
    VoteBatch(candor_replica::VoteBatch),
    ToStandIn(DatabaseId, candor_replica::ToStandIn),
    FromStandIn(DatabaseId, candor_replica::FromStandIn),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Question {
    Call(DatabaseId, Box<Call>, Option<Interest>, Option<Witness>),
    /// A call to pass on to a node that the asker cannot reach.
    Relay(NodeId, DatabaseId, Box<Call>, Option<Interest>),
    Chore(DatabaseId, Chore),
    Report,
    Incidents {
        limit: usize,
    },
    /// With the end of the log that a forced activation keeps.
    KeepEvidence(DatabaseId, Lsn),
    /// With the archive's last timeline.
    Force(DatabaseId, Box<Loss>, Epoch),
    /// Only a copy that serves answers it.
    History(DatabaseId),
    Confirmed(DatabaseId),
    SetAside(DatabaseId, SetAsideQuestion),
    Archive(archive::Ask),
    Keeper(Vec<u8>),
    /// With the nodes to try.
    Reach(Vec<NodeId>),
    Echo,
    Members,
    /// With the node to add to the voters first.
    Memory {
        enrol: Option<NodeId>,
    },
    /// By the node's own wall clock.
    Time,
    Restore(DatabaseId, crate::restoring::Ask),
    /// A query whose asker also asks an acker for its witness.
    UnprovenCall(DatabaseId, Box<Call>, Option<Interest>),
    Witness(DatabaseId),
    Disk(crate::DiskNumber, crate::DiskOrder),
    /// From level 4 on.
    Admin(Bytes),
    /// At level 5: commits that the asker is about to confirm. They are synced before the answer.
    Remember(BTreeMap<DatabaseId, Lsn>),
    /// From level 5 on: the highest of those from before the epoch that the asker has claimed.
    SavedCommit(DatabaseId, Epoch),
    /// From level 5 on: commits to note in the coordinator, which the asker cannot reach.
    Note(BTreeMap<DatabaseId, crate::commit_notes::Commit>),
    /// From level 5 on: a question for a node that the asker cannot reach.
    Pass(NodeId, crate::peers::detours::Passed),
    /// From level 5 on: the coordinator's record, read just now by a node that can write it.
    Record(DatabaseId),
    /// From level 6 on.
    Notes(DatabaseId, crate::safeguards::Ask),
    /// From level 7 on: see [`Loss::kept_with_stand_ins`].
    KeptWithStandIns(DatabaseId),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Response {
    Call(Box<Result<Reply, Refusal>>),
    Chore(ChoreReport),
    Report(NodeReport),
    Incidents(IncidentExtract),
    /// Where it is kept, or why it could not be.
    Evidence(Result<Option<String>, String>),
    History(EpochHistory),
    Confirmed(Lsn),
    SetAside(SetAsideAnswer),
    Archive(archive::Told),
    /// The copy is closed, or the response was too much for the link just now.
    Nothing,
    Keeper(Vec<u8>),
    Reach(Reach),
    Echo,
    Members(KnownNodes),
    Memory(NodeMemory),
    Time(UnixMs),
    Restore(crate::restoring::Told),
    /// No client may hear it without the word of one of these.
    Unproven(Box<Result<Reply, Refusal>>, Witnesses),
    Witness(Witness),
    Disk(Result<(), crate::DiskRefusal>),
    Admin(Bytes),
    Record(crate::stepping_down::RecordSeen),
    Notes(Bytes),
}

impl Frame {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Replica(_, message) if message.is_bulk() => Lane::Bulk,
            Self::Replica(..)
            | Self::Missing { .. }
            | Self::Health(_)
            | Self::ToStandIn(..)
            | Self::FromStandIn(..)
            | Self::Polls(_)
            | Self::Votes(_)
            | Self::VoteBatch(_) => Lane::Log,
            Self::Respond(_, Response::Archive(archive::Told::Log(_))) => Lane::Bulk,
            Self::Respond(_, Response::SetAside(_) | Response::Admin(_) | Response::Notes(_)) => {
                Lane::Bulk
            }
            Self::Ask(_, Question::Restore(_, crate::restoring::Ask::Order(..))) => Lane::Bulk,
            _ => Lane::Calls,
        }
    }

    /// Whether it may come from a peer that could be a clone's, or go to one.
    pub fn is_harmless(&self) -> bool {
        matches!(
            self,
            Self::Respond(..)
                | Self::Missing { .. }
                | Self::ResponsesLost
                | Self::Word(..)
                | Self::Health(_)
        )
    }

    fn for_each_load(&mut self, mut visit: impl FnMut(usize, &mut Bytes)) {
        match self {
            Self::Replica(_, message) => {
                (message.records_mut().iter_mut().enumerate()).for_each(|(at, it)| visit(at, it));
            }
            Self::ToStandIn(_, request) => {
                (request.records_mut().iter_mut().enumerate()).for_each(|(at, it)| visit(at, it));
            }
            Self::ToStandInAtLevelSix(_, request) => {
                (request.records_mut().iter_mut().enumerate()).for_each(|(at, it)| visit(at, it));
            }
            Self::Ask(_, Question::Call(_, call, ..)) => match &mut call.request.operation {
                Operation::Change(Change::Upload { piece, .. }) => visit(0, piece),
                Operation::Change(
                    Change::Append { message, .. }
                    | Change::AppendIfPlain { message }
                    | Change::File { message, .. },
                ) => visit(0, &mut message.last_piece),
                Operation::Change(Change::Deliver(delivery)) => {
                    (delivery.message.iter_mut()).for_each(|it| visit(0, &mut it.last_piece));
                }
                Operation::Change(Change::DeliverAtLevelSix(delivery)) => {
                    (delivery.message.iter_mut()).for_each(|it| visit(0, &mut it.last_piece));
                }
                _ => {}
            },
            Self::Respond(_, Response::Call(result) | Response::Unproven(result, _)) => {
                match result.as_mut().as_mut().map(|it| &mut it.answer) {
                    Ok(Answer::Content(content)) => visit(0, &mut content.bytes),
                    Ok(Answer::Messages { messages, .. }) => {
                        (messages.iter_mut().enumerate())
                            .for_each(|(at, it)| visit(at, &mut it.content.bytes));
                    }
                    _ => {}
                }
            }
            _ => {}
        }
    }

    pub fn encode(mut self) -> Parts {
        let (mut labels, mut rest) = (Vec::new(), Vec::new());
        self.for_each_load(|number, load| {
            if load.len() >= MIN_LOAD_BYTES {
                labels.push((number, load.len()));
                rest.push(std::mem::take(load));
            }
        });
        let room = Vec::with_capacity(256);
        let first = match labels.is_empty() {
            true => postcard::to_extend(&self, room),
            false => postcard::to_extend(&(self, labels), room),
        };
        let first = first.expect("every frame can be encoded").into();
        Parts { first, rest }
    }

    pub fn decode(bytes: &Bytes) -> Result<Self, postcard::Error> {
        let (mut frame, rest) = postcard::take_from_bytes::<Self>(bytes)?;
        if rest.is_empty() {
            return Ok(frame.into_current());
        }
        let (labels, mut rest) = postcard::take_from_bytes::<Vec<(usize, usize)>>(rest)?;
        let mut labels = labels.into_iter().peekable();
        frame.for_each_load(|number, load| {
            if let Some((_, length)) =
                labels.next_if(|&(of, length)| of == number && length <= rest.len())
            {
                let own;
                (own, rest) = rest.split_at(length);
                *load = match length >= MIN_SHARED_BYTES {
                    true => bytes.slice_ref(own),
                    false => Bytes::copy_from_slice(own),
                };
            }
        });
        let is_whole = labels.next().is_none() && rest.is_empty();
        is_whole
            .then(|| frame.into_current())
            .ok_or(postcard::Error::DeserializeBadEncoding)
    }
}

#[cfg(any(test, feature = "fuzzing"))]
fn joined(frame: Frame) -> Bytes {
    frame.encode().slices().collect::<Vec<_>>().concat().into()
}

/// Decodes a frame, and encodes it again.
#[cfg(feature = "fuzzing")]
pub fn recode_frame(bytes: &[u8]) -> Option<Bytes> {
    Frame::decode(&Bytes::copy_from_slice(bytes))
        .ok()
        .map(joined)
}

#[cfg(test)]
mod tests {
    use candor_store::Position;

    use super::*;

    #[test]
    fn loads_come_back_in_their_places_and_a_frame_of_the_wrong_length_is_refused() {
        let lengths = [
            5,
            MIN_LOAD_BYTES,
            0,
            MIN_SHARED_BYTES,
            9,
            MIN_LOAD_BYTES + 1,
        ];
        let records = lengths.map(|length| Bytes::from(vec![length as u8; length]));
        let message = Message::Log {
            from: Position::START,
            records: records.to_vec(),
        };
        let bytes = joined(Frame::Replica(DatabaseId(1), message));
        let Ok(Frame::Replica(_, mut decoded)) = Frame::decode(&bytes) else {
            panic!("not decoded");
        };
        assert_eq!(decoded.records_mut(), records);
        assert!(Frame::decode(&bytes.slice(..bytes.len() - 1)).is_err());
        assert!(Frame::decode(&[&bytes[..], &[0]].concat().into()).is_err());
    }
}
