//! Reads a message's bytes in pieces.

use std::ops::Range;

use bytes::Bytes;
use candor_mail::{Answer, FolderId, Message, Operation, PIECE_BYTES, Query, Refusal, Uid};
use candor_mime::{BadStructure, Envelope, Structure};

use super::outcome::Failure;
use super::user::User;
use crate::MailService;

/// Few headers are longer, and this much usually lies on one page.
pub const LIKELY_HEADER_BYTES: u64 = 12 * 1024;
/// Less than this is not worth a round trip: the next section is likely to lie close by.
const LEAST_READ_BYTES: u64 = 16 * 1024;

/// For a row that was read with its structure.
pub fn structure_of(message: &Message) -> Result<Structure, Failure> {
    Structure::decode(&message.structure).map_err(|error| unreadable(message, error))
}

/// Likewise, and much quicker.
pub fn envelope_of(message: &Message) -> Result<Envelope, Failure> {
    Envelope::decode(&message.structure).map_err(|error| unreadable(message, error))
}

fn unreadable(message: &Message, error: BadStructure) -> Failure {
    tracing::error!(%error, uid = message.uid.0, "a message's stored structure is unreadable");
    Failure::No("SERVERBUG", "The structure of a message is unreadable")
}

/// Holds one piece at a time: at first, the one that came with the row.
pub struct Content<'a, S> {
    user: &'a User<S>,
    folder: FolderId,
    uid: Uid,
    held: Bytes,
    held_from: u64,
    /// What else the session keeps in memory while it waits for a piece.
    pub besides_bytes: usize,
}

impl<'a, S: MailService> Content<'a, S> {
    pub fn new(user: &'a User<S>, folder: FolderId, message: &mut Message) -> Self {
        Self {
            user,
            folder,
            uid: message.uid,
            held: std::mem::take(&mut message.content),
            held_from: 0,
            besides_bytes: 0,
        }
    }

    pub fn uid(&self) -> Uid {
        self.uid
    }

    pub fn held_bytes(&self) -> usize {
        self.held.len()
    }

    /// Takes at most `limit` bytes off the front of `range`. None once it is empty.
    pub async fn next(
        &mut self,
        range: &mut Range<u64>,
        limit: usize,
    ) -> Result<Option<Bytes>, Failure> {
        if range.is_empty() {
            return Ok(None);
        }
        let wanted = range.end - range.start;
        if !(self.held_from..self.held_from + self.held.len() as u64).contains(&range.start) {
            self.held = Bytes::new();
            self.held = self.read(range.start, wanted).await?;
            self.held_from = range.start;
        }
        let start = (range.start - self.held_from) as usize;
        let length = wanted.min(limit.min(self.held.len() - start) as u64);
        range.start += length;
        Ok(Some(self.held.slice(start..start + length as usize)))
    }

    async fn read(&self, offset: u64, wanted: u64) -> Result<Bytes, Failure> {
        // Ending where a stored piece ends spares the store from reading any twice.
        let to_boundary = PIECE_BYTES as u64 - offset % PIECE_BYTES as u64;
        let query = Query::Content {
            folder: self.folder,
            uid: self.uid,
            offset,
            length: wanted.max(LEAST_READ_BYTES).min(to_boundary),
        };
        match self
            .user
            .ask_holding(Operation::Query(query), self.besides_bytes)
            .await
        {
            Ok(Answer::Content(bytes)) if !bytes.is_empty() => Ok(bytes),
            Ok(other) => Err(Failure::unexpected(other)),
            Err(Refusal::NoSuchFolder) => Err(Failure::FOLDER_GONE),
            Err(refusal) => Err(refusal.into()),
        }
    }
}
