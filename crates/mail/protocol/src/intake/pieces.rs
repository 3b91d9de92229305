//! Sends a stream of bytes to its targets a piece at a time.
//!
//! Invariant: memory of the budget is kept for long only in waiting for the store. A piece that has
//! some goes as it is, rather than wait for more memory at all, or for its client over a second.

use std::mem;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use candor_mail::{Block, Refusal};
use tokio::time::{Instant, timeout_at};

use super::budget::{Claim, Claimant};
use super::deliveries::Deliveries;
use super::piece::{NoRoom, Piece};
use super::uploading::{Parcel, Uploading};
use crate::MailService;

const CLIENT_PATIENCE: Duration = Duration::from_secs(1);

/// Holds three pieces at most: one that fills, and two on their way to the targets.
pub(super) struct Pieces<S: MailService> {
    piece: Piece,
    /// When the piece goes, however little the client has added by then.
    due: Option<Instant>,
    stage: Stage<S>,
    /// The mail of the same change that is not counted by this stream's length.
    pub other_mail_bytes: u64,
    /// A batch's spool holds structures too, so its length does not count against the quota.
    pub is_spool: bool,
}

enum Stage<S: MailService> {
    Ready(Deliveries<S>),
    Uploading(Uploading<S>),
    /// The upload's task was lost, as when the process is stopping.
    Lost,
}

/// The end of the stream, which has not been uploaded.
pub(super) struct Rest<S: MailService> {
    pub deliveries: Deliveries<S>,
    pub last_piece: Bytes,
    pub _claim: Option<Claim>,
}

impl<S: MailService> Pieces<S> {
    pub fn new(claimant: Claimant, deliveries: Deliveries<S>) -> Self {
        Self {
            piece: Piece::new(claimant),
            due: None,
            stage: Stage::Ready(deliveries),
            other_mail_bytes: 0,
            is_spool: false,
        }
    }

    /// Until [`Self::end_packing`]. Other bytes go as they are written.
    pub fn begin_packing(&mut self, most_blocks: usize) {
        self.piece.begin_packing(most_blocks);
    }

    pub fn end_packing(&mut self) -> Vec<Block> {
        self.piece.end_packing()
    }

    /// How long the stream is so far. Not while packing.
    pub fn stream_bytes(&self) -> u64 {
        self.piece.stream_bytes()
    }

    /// The last of the bytes stays in the piece.
    pub async fn write(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() && self.is_wanted() {
            match self.piece.fill(bytes).await {
                Ok(taken) => bytes = &bytes[taken..],
                Err(NoRoom::MustGo) => self.release_memory().await,
                Err(NoRoom::Exhausted) => {
                    tracing::warn!("no memory came free for an incoming message; it is put off");
                    self.put_off().await;
                }
            }
        }
    }

    /// Every target is told to try again, and no more bytes are taken.
    pub async fn put_off(&mut self) {
        self.piece.take();
        if let Some(mut deliveries) = self.take_deliveries().await {
            deliveries.refuse_the_rest(Refusal::Unavailable);
            self.stage = Stage::Ready(deliveries);
        }
    }

    pub async fn wait_for<T>(&mut self, client: impl Future<Output = T>) -> T {
        let mut client = pin!(client);
        if self.piece.has_claim() {
            let due = *self
                .due
                .get_or_insert_with(|| Instant::now() + CLIENT_PATIENCE);
            if let Ok(sent) = timeout_at(due, &mut client).await {
                return sent;
            }
            self.release_memory().await;
        }
        client.await
    }

    pub async fn finish(mut self) -> Result<Rest<S>, Refusal> {
        let deliveries = self.take_deliveries().await.ok_or(Refusal::Unavailable)?;
        let (last_piece, _claim) = self.piece.take();
        Ok(Rest {
            deliveries,
            last_piece,
            _claim,
        })
    }

    /// False once every target has refused.
    pub fn is_wanted(&self) -> bool {
        match &self.stage {
            Stage::Ready(deliveries) => deliveries.any_under_way(),
            Stage::Uploading(_) => true,
            Stage::Lost => false,
        }
    }

    /// Sends the piece on its way, if it has memory of the budget.
    pub async fn release_memory(&mut self) {
        if !self.piece.has_claim() {
            return;
        }
        self.due = None;
        if let Stage::Uploading(uploading) = &mut self.stage
            && let Some(place) = uploading.await_room().await
            && let Stage::Uploading(uploading) = mem::replace(&mut self.stage, Stage::Lost)
        {
            self.stage = Stage::Uploading(uploading.follow(place, self.take_parcel()));
            return;
        }
        let (deliveries, parcel) = (self.take_deliveries().await, self.take_parcel());
        self.stage = match deliveries {
            Some(it) if it.any_under_way() => Stage::Uploading(Uploading::start(it, parcel)),
            Some(deliveries) => Stage::Ready(deliveries),
            None => Stage::Lost,
        };
    }

    fn take_parcel(&mut self) -> Parcel {
        let (piece, _claim) = self.piece.take();
        let own_bytes = match self.is_spool {
            true => 0,
            false => self.stream_bytes(),
        };
        Parcel {
            piece,
            mail_bytes: self.other_mail_bytes + own_bytes,
            _claim,
        }
    }

    async fn take_deliveries(&mut self) -> Option<Deliveries<S>> {
        match mem::replace(&mut self.stage, Stage::Lost) {
            Stage::Ready(deliveries) => Some(deliveries),
            Stage::Uploading(uploading) => uploading.finish().await,
            Stage::Lost => None,
        }
    }
}
