//! Reads a message's bytes in pieces, and unpacks them a block at a time.

use std::ops::Range;

use bytes::Bytes;
use candor_mail::{Answer, FolderId, Message, Operation, PIECE_BYTES, Packed, Query, Refusal, Uid};
use candor_mime::{BadStructure, Envelope, Scanner, Structure};

use super::outcome::Failure;
use super::read_ahead::ReadAhead;
use super::user::User;
use crate::{MailService, pace};

/// Few headers are longer, and this much usually lies on one page. A first block of text fits in it.
pub const LIKELY_HEADER_BYTES: u64 = 12 * 1024;
/// Less than this is not worth a round trip: the next section is likely to lie close by.
const LEAST_READ_BYTES: u64 = 16 * 1024;

/// For a row that was read with its structure.
pub fn structure_of(message: &Message) -> Result<Structure, Failure> {
    Structure::decode(&message.structure).map_err(|error| unreadable(message, error))
}

/// Call it before [`structure_of`] if the message's parts are wanted. If the release that stored the
/// structure missed some of them, this reads the whole message, and gives the row a new structure.
pub async fn find_missed_parts(
    user: &User<impl MailService>,
    folder: FolderId,
    message: &mut Message,
) -> Result<(), Failure> {
    if !Structure::needs_another_scan(&message.structure) {
        return Ok(());
    }
    let scan = async {
        let mut content = Content::new(user, folder, &mut message.clone());
        let (mut scanner, mut unread) = (Scanner::new(), 0..message.bytes);
        while let Some(bytes) = content.next(&mut unread, PIECE_BYTES).await? {
            scanner.feed(&bytes);
            pace::spend(bytes.len()).await;
        }
        Ok(scanner.finish().encode())
    };
    match Box::pin(scan).await {
        Ok(structure) => message.structure = structure,
        // It has been expunged, which each command deals with in its own way.
        Err(Failure::Refused(Refusal::NoSuchMessage)) => {}
        Err(failure) => return Err(failure),
    }
    Ok(())
}

/// Like [`structure_of`], and much quicker.
pub fn envelope_of(message: &Message) -> Result<Envelope, Failure> {
    Envelope::decode(&message.structure).map_err(|error| unreadable(message, error))
}

fn unreadable(message: &Message, error: BadStructure) -> Failure {
    tracing::error!(%error, uid = message.uid.0, "a message's stored structure is unreadable");
    Failure::No("SERVERBUG", "The structure of a message is unreadable")
}

/// Holds one piece at a time: at first, the one that came with the row. Within a long range, the next is on its way.
pub struct Content<'a, S> {
    user: &'a User<S>,
    folder: FolderId,
    uid: Uid,
    piece: Packed,
    /// The piece after it.
    ahead: Option<ReadAhead>,
    has_asked: bool,
    /// The part of the piece that was last unpacked.
    block: Bytes,
    block_from: u64,
    /// What else the session keeps in memory while it waits for a piece.
    pub besides_bytes: usize,
}

impl<'a, S: MailService> Content<'a, S> {
    pub fn new(user: &'a User<S>, folder: FolderId, message: &mut Message) -> Self {
        Self {
            user,
            folder,
            uid: message.uid,
            piece: std::mem::take(&mut message.content),
            ahead: None,
            has_asked: false,
            block: Bytes::new(),
            block_from: 0,
            besides_bytes: 0,
        }
    }

    pub fn place(&self) -> (&'a User<S>, FolderId) {
        (self.user, self.folder)
    }

    pub fn uid(&self) -> Uid {
        self.uid
    }

    pub fn held_bytes(&self) -> usize {
        let ahead_bytes = self.ahead.as_ref().map_or(0, |_| ReadAhead::HELD_BYTES);
        self.piece.bytes.len() + self.unpacked_bytes() + ahead_bytes
    }

    /// Whether this byte of the message can be had without asking the store.
    pub fn holds(&self, offset: u64) -> bool {
        self.piece.range().contains(&offset)
    }

    /// How much memory stays in use for as long as the last bytes from [`Self::next`] do.
    pub fn pinned_bytes(&self) -> usize {
        match self.unpacked_bytes() {
            0 => self.piece.bytes.len(),
            bytes => bytes,
        }
    }

    /// A block that was stored as it came takes no memory beside its piece.
    fn unpacked_bytes(&self) -> usize {
        match self
            .piece
            .bytes
            .as_ptr_range()
            .contains(&self.block.as_ptr())
        {
            true => 0,
            false => self.block.len(),
        }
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
        let block_end = self.block_from + self.block.len() as u64;
        if !(self.block_from..block_end).contains(&range.start) {
            // Reading on does not give way within a piece: memory is counted only where a session
            // waits for its client or the store. But a command can jump about without end.
            if range.start != block_end {
                pace::spend(self.unpacked_bytes()).await;
            }
            self.block = Bytes::new();
            if !self.holds(range.start) {
                Box::pin(self.read(range)).await?;
            }
            (self.block_from, self.block) = self.piece.unpack_at(range.start).map_err(|error| {
                tracing::error!(%error, uid = self.uid.0, "a message's stored bytes are unreadable");
                Failure::No("SERVERBUG", "A message is unreadable")
            })?;
        }
        let start = (range.start - self.block_from) as usize;
        let length = wanted.min(limit.min(self.block.len() - start) as u64);
        range.start += length;
        Ok(Some(self.block.slice(start..start + length as usize)))
    }

    /// Replaces the piece with one that holds the start of `range`.
    async fn read(&mut self, range: &Range<u64>) -> Result<(), Failure> {
        let reads_on = std::mem::take(&mut self.piece).range().end == range.start;
        let early = match self.ahead.take().filter(|_| reads_on) {
            Some(ahead) => ahead.reply(None).await,
            None => None,
        };
        let answer = match early {
            Some(reply) => reply.map(|it| it.answer),
            None => {
                let operation = Operation::Query(self.query(range));
                self.user.ask_holding(operation, self.besides_bytes).await
            }
        };
        self.piece = match answer {
            Ok(Answer::Content(piece)) if !piece.bytes.is_empty() => piece,
            Ok(other) => return Err(Failure::unexpected(other)),
            Err(Refusal::NoSuchFolder) => return Err(Failure::FOLDER_GONE),
            Err(refusal) => return Err(refusal.into()),
        };
        let rest = self.piece.range().end..range.end;
        // Only for a reader that has shown that it takes whole pieces.
        if std::mem::replace(&mut self.has_asked, true) && reads_on && !rest.is_empty() {
            self.ahead = ReadAhead::start(self.user, self.query(&rest), None).await;
        }
        Ok(())
    }

    fn query(&self, range: &Range<u64>) -> Query {
        Query::Content {
            folder: self.folder,
            uid: self.uid,
            offset: range.start,
            length: (range.end - range.start).clamp(LEAST_READ_BYTES, PIECE_BYTES as u64),
        }
    }
}

/// The bytes of a stored message, or of one that is encoded inside it.
pub trait Source: Send {
    /// Like [`Content::next`].
    fn next(
        &mut self,
        range: &mut Range<u64>,
        limit: usize,
    ) -> impl Future<Output = Result<Option<Bytes>, Failure>> + Send;
}

impl<S: MailService> Source for Content<'_, S> {
    fn next(
        &mut self,
        range: &mut Range<u64>,
        limit: usize,
    ) -> impl Future<Output = Result<Option<Bytes>, Failure>> + Send {
        Content::next(self, range, limit)
    }
}
