//! Takes several messages for one folder, and saves all or none of them.

use std::mem;

use candor_mail::{
    BatchMessage, Flags, InternalDate, MAX_BLOCKS, MAX_SPOOLED_MESSAGE_BYTES, NewBatch, Refusal,
    check_batch_size,
};
use candor_mime::Scanner;

use super::deliveries::Deliveries;
use super::pieces::Pieces;
use super::{Budget, Intake, Saved, Target};
use crate::MailService;

/// It holds pieces as an [`Intake`] does, and a few words for each message. If it is dropped before
/// [`Self::finish`], nothing is saved, and what was uploaded is abandoned.
pub struct Batch<S: MailService> {
    service: S,
    budget: Budget,
    target: Target,
    /// Its pieces are the spool's, unless the message that is coming in has its own.
    intake: Intake<S>,
    /// The spool meanwhile, with no memory of the budget.
    resting_spool: Option<Pieces<S>>,
    spooled_bytes: u64,
    messages: Vec<BatchMessage>,
    /// Those of the messages that have uploads of their own.
    long_messages: Vec<Deliveries<S>>,
    structure_bytes: u64,
    mail_bytes: u64,
    keyword_bytes: usize,
    blocks: usize,
}

impl<S: MailService> Batch<S> {
    /// `first` has had the first message, for the same target and without a prefix. The target's
    /// flags and date count for nothing: each message has its own.
    pub fn new(service: S, budget: Budget, target: Target, first: Intake<S>) -> Self {
        let mut batch = Self {
            service,
            budget,
            target,
            intake: first,
            resting_spool: None,
            spooled_bytes: 0,
            messages: Vec::new(),
            long_messages: Vec::new(),
            structure_bytes: 0,
            mail_bytes: 0,
            keyword_bytes: 0,
            blocks: 0,
        };
        let mut spool = batch.new_pieces();
        spool.is_spool = true;
        batch.resting_spool = Some(spool);
        batch
    }

    pub fn count(&self) -> usize {
        self.messages.len()
    }

    /// Gives the intake for the next message, which base64 may make longer than `bytes`.
    pub async fn begin_message(
        &mut self,
        bytes: u64,
        flags: &Flags,
    ) -> Result<&mut Intake<S>, Refusal> {
        self.check_room(bytes, flags)?;
        if bytes > MAX_SPOOLED_MESSAGE_BYTES {
            self.intake.pieces.release_memory().await;
            let own = self.new_pieces();
            self.resting_spool = Some(mem::replace(&mut self.intake.pieces, own));
        }
        self.intake.pieces.begin_packing(MAX_BLOCKS - self.blocks);
        Ok(&mut self.intake)
    }

    /// The intake has had the whole message.
    pub async fn end_message(&mut self, flags: Flags, date: InternalDate) -> Result<(), Refusal> {
        let blocks = self.intake.pieces.end_packing();
        let (uploaded, last_piece_bytes) = if let Some(spool) = self.resting_spool.take() {
            let mut own = mem::replace(&mut self.intake.pieces, spool);
            // The spool may have to wait for memory.
            own.release_memory().await;
            let rest = own.finish().await?;
            let uploaded = rest.deliveries.sole_upload()?;
            self.long_messages.extend(uploaded.map(|_| rest.deliveries));
            self.intake.pieces.write(&rest.last_piece).await;
            // A spool that has been refused takes no more, so its length would not tell.
            (uploaded, rest.last_piece.len() as u64)
        } else {
            (None, self.intake.pieces.stream_bytes() - self.spooled_bytes)
        };
        let scanner = mem::replace(&mut self.intake.scanner, Scanner::new());
        let structure = scanner.finish().encode();
        let message = BatchMessage {
            uploaded,
            structure_bytes: structure.len() as u32,
            last_piece_bytes: last_piece_bytes as u32,
            blocks,
            flags,
            date,
        };
        self.structure_bytes += u64::from(message.structure_bytes);
        self.check_room(message.bytes(), &message.flags)?;
        self.intake.pieces.write(&structure).await;
        self.spooled_bytes = self.intake.pieces.stream_bytes();
        self.mail_bytes += message.bytes();
        self.intake.pieces.other_mail_bytes = self.mail_bytes;
        self.keyword_bytes += message.flags.keyword_bytes();
        self.blocks += message.blocks.len();
        self.messages.push(message);
        Ok(())
    }

    /// The messages get adjacent UIDs, from that of the result on.
    pub async fn finish(self) -> Result<Saved, Refusal> {
        let rest = self.intake.pieces.finish().await?;
        let batch = NewBatch {
            messages: self.messages,
            spool: rest.deliveries.sole_upload_or_new()?,
            end_of_spool: rest.last_piece,
        };
        let saved = rest.deliveries.append_batch(batch).await?;
        self.long_messages.into_iter().for_each(Deliveries::keep);
        Ok(saved)
    }

    /// Whether one more such message would be within the limits.
    fn check_room(&self, bytes: u64, flags: &Flags) -> Result<(), Refusal> {
        check_batch_size(
            self.count() + 1,
            self.mail_bytes.saturating_add(bytes),
            self.structure_bytes,
            self.keyword_bytes + flags.keyword_bytes(),
        )
    }

    fn new_pieces(&self) -> Pieces<S> {
        let deliveries = Deliveries::new(self.service.clone(), vec![self.target.clone()]);
        let mut pieces = Pieces::new(
            self.budget
                .clone()
                .claimant(std::slice::from_ref(&self.target)),
            deliveries,
        );
        pieces.other_mail_bytes = self.mail_bytes;
        pieces
    }
}
