//! Takes several messages for one folder, and saves all or none of them.

use candor_mail::{BatchMessage, Flags, InternalDate, NewBatch, Refusal, check_batch_size};

use super::deliveries::Deliveries;
use super::pieces::Pieces;
use super::{Budget, Intake, Saved, Target};
use crate::MailService;

/// It holds pieces as an [`Intake`] does, and a few words for each message. If it is dropped before
/// [`Self::finish`], nothing is saved, and what was uploaded is abandoned.
pub struct Batch<S: MailService> {
    spool: Pieces<S>,
    messages: Vec<BatchMessage>,
    /// Those of the messages that have uploads of their own.
    long_messages: Vec<Deliveries<S>>,
    bytes: u64,
    keyword_bytes: usize,
}

impl<S: MailService> Batch<S> {
    /// The target's flags and date count for nothing: each message has its own.
    pub fn new(service: S, budget: Budget, target: Target) -> Self {
        Self {
            spool: Pieces::new(service, budget, vec![target]),
            messages: Vec::new(),
            long_messages: Vec::new(),
            bytes: 0,
            keyword_bytes: 0,
        }
    }

    pub fn count(&self) -> usize {
        self.messages.len()
    }

    /// Whether one more such message would be within the limits.
    pub fn check_room(&self, bytes: u64, flags: &Flags) -> Result<(), Refusal> {
        check_batch_size(
            self.count() + 1,
            self.bytes.saturating_add(bytes),
            self.keyword_bytes + flags.keyword_bytes(),
        )
    }

    /// `intake` has had a whole message, for the batch's target and without a prefix.
    pub async fn add(
        &mut self,
        intake: Intake<S>,
        flags: Flags,
        date: InternalDate,
    ) -> Result<(), Refusal> {
        let rest = intake.pieces.finish().await?;
        let structure = intake.scanner.finish().encode();
        let message = BatchMessage {
            uploaded: rest.deliveries.sole_upload()?,
            structure_bytes: structure.len() as u32,
            last_piece_bytes: rest.last_piece.len() as u32,
            flags,
            date,
        };
        self.check_room(message.stored_bytes(), &message.flags)?;
        self.spool.write(&structure).await;
        self.spool.write(&rest.last_piece).await;
        self.bytes += message.stored_bytes();
        self.keyword_bytes += message.flags.keyword_bytes();
        if message.uploaded.is_some() {
            self.long_messages.push(rest.deliveries);
        }
        self.messages.push(message);
        Ok(())
    }

    /// The messages get adjacent UIDs, from that of the result on.
    pub async fn finish(self) -> Result<Saved, Refusal> {
        let rest = self.spool.finish().await?;
        let batch = NewBatch {
            messages: self.messages,
            spool: rest.deliveries.sole_upload_or_new()?,
            end_of_spool: rest.last_piece,
        };
        let saved = rest.deliveries.append_batch(batch).await?;
        self.long_messages.into_iter().for_each(Deliveries::keep);
        Ok(saved)
    }
}
