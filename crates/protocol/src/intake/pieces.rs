//! Sends a stream of bytes to its targets a piece at a time.

use std::mem;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use candor_mail::Refusal;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout_at};

use super::budget::Claim;
use super::deliveries::Deliveries;
use super::piece::Piece;
use super::{Budget, Target};
use crate::MailService;

/// A piece that has had this much for this long goes as it is, so slow clients hold little memory.
const EARLY_BYTES: usize = 32 * 1024;
const EARLY_AFTER: Duration = Duration::from_secs(1);

/// Holds two pieces at most: one that fills, and one on its way to the targets.
pub(super) struct Pieces<S: MailService> {
    piece: Piece,
    due: Option<Instant>,
    stage: Stage<S>,
}

enum Stage<S: MailService> {
    Ready(Deliveries<S>),
    /// On a task of its own, so that the piece's memory is freed however slow the client is.
    Uploading(JoinHandle<Deliveries<S>>),
    /// The upload's task was lost, as when the process is stopping.
    Lost,
}

/// The end of the stream, which has not been uploaded.
pub(super) struct Rest<S: MailService> {
    pub deliveries: Deliveries<S>,
    pub last_piece: Bytes,
    pub _claim: Claim,
}

impl<S: MailService> Pieces<S> {
    pub fn new(service: S, budget: Budget, targets: Vec<Target>) -> Self {
        Self {
            piece: Piece::new(budget),
            due: None,
            stage: Stage::Ready(Deliveries::new(service, targets)),
        }
    }

    pub async fn write(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() && self.is_wanted() {
            if self.piece.is_full() {
                self.upload_piece().await;
            } else if let Ok(taken) = self.piece.fill(bytes).await {
                bytes = &bytes[taken..];
            } else {
                tracing::warn!("no memory came free for an incoming message; it is put off");
                self.piece.take();
                if let Some(mut deliveries) = self.take_deliveries().await {
                    deliveries.refuse_the_rest(Refusal::Unavailable);
                    self.stage = Stage::Ready(deliveries);
                }
            }
        }
    }

    pub async fn wait_for<T>(&mut self, client: impl Future<Output = T>) -> T {
        let mut client = pin!(client);
        if self.piece.filled_bytes() >= EARLY_BYTES {
            let due = *self.due.get_or_insert_with(|| Instant::now() + EARLY_AFTER);
            if let Ok(sent) = timeout_at(due, &mut client).await {
                return sent;
            }
            self.upload_piece().await;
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

    async fn upload_piece(&mut self) {
        self.due = None;
        let deliveries = self.take_deliveries().await;
        let (piece, claim) = self.piece.take();
        self.stage = match deliveries {
            Some(mut deliveries) if deliveries.any_under_way() => {
                Stage::Uploading(tokio::spawn(async move {
                    deliveries.upload(piece).await;
                    drop(claim);
                    deliveries
                }))
            }
            Some(deliveries) => Stage::Ready(deliveries),
            None => Stage::Lost,
        };
    }

    async fn take_deliveries(&mut self) -> Option<Deliveries<S>> {
        match mem::replace(&mut self.stage, Stage::Lost) {
            Stage::Ready(deliveries) => Some(deliveries),
            Stage::Uploading(task) => task.await.ok(),
            Stage::Lost => None,
        }
    }
}
