//! Takes one message as it streams in, and saves it to one or several folders.

mod budget;
mod deliveries;
mod piece;

use std::mem;

use bytes::Bytes;
use candor_mail::{
    Address, Flags, Incarnation, InternalDate, MAX_STRUCTURE_BYTES, News, Refusal, Uid,
    UidValidity, Watch,
};
use candor_mime::Scanner;
use tokio::task::JoinHandle;

use crate::MailService;
pub use budget::Budget;
use deliveries::Deliveries;
use piece::Piece;

const _: () = assert!(candor_mime::MAX_ENCODED_BYTES <= MAX_STRUCTURE_BYTES);

/// Where one copy of the message goes.
#[derive(Clone, Debug)]
pub struct Target {
    pub account: Address,
    /// Absent if the message is for whoever has the address.
    pub incarnation: Option<Incarnation>,
    pub folder: String,
    /// Whole header lines to put in front, at most [`candor_mail::MAX_PREFIX_BYTES`].
    pub prefix: Bytes,
    pub flags: Flags,
    pub date: InternalDate,
    /// Goes with the request that saves the message.
    pub watch: Option<Watch>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Saved {
    pub uid_validity: UidValidity,
    pub uid: Uid,
    pub news: Option<News>,
}

/// Holds two pieces of the message at most: one that fills, and one on its way to the targets.
/// If it is dropped before [`Self::finish`], nothing is saved, and what was uploaded is abandoned.
pub struct Intake<S: MailService> {
    scanner: Scanner,
    piece: Piece,
    targets: usize,
    stage: Stage<S>,
}

enum Stage<S: MailService> {
    Ready(Deliveries<S>),
    /// On a task of its own, so that the piece's memory is freed however slow the client is.
    Uploading(JoinHandle<Deliveries<S>>),
    /// The upload's task was lost, as when the process is stopping.
    Lost,
}

impl<S: MailService> Intake<S> {
    pub fn new(service: S, budget: Budget, targets: Vec<Target>) -> Self {
        Self {
            scanner: Scanner::new(),
            piece: Piece::new(budget),
            targets: targets.len(),
            stage: Stage::Ready(Deliveries::new(service, targets)),
        }
    }

    /// Takes the next bytes, to be stored exactly as given. Failures are told by [`Self::finish`],
    /// since the client's message has to be read to its end anyway. Waits are bounded.
    /// If this future is dropped, the intake must be dropped too.
    pub async fn write(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() && self.is_wanted() {
            if self.piece.is_full() {
                self.upload_piece().await;
            } else if let Ok(taken) = self.piece.fill(bytes).await {
                self.scanner.feed(&bytes[..taken]);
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

    /// Saves the message. There is one result for each target, in their order.
    pub async fn finish(mut self) -> Vec<Result<Saved, Refusal>> {
        let Some(deliveries) = self.take_deliveries().await else {
            return vec![Err(Refusal::Unavailable); self.targets];
        };
        let (last_piece, _claim) = self.piece.take();
        deliveries.append(last_piece, self.scanner.finish()).await
    }

    fn is_wanted(&self) -> bool {
        match &self.stage {
            Stage::Ready(deliveries) => deliveries.any_under_way(),
            Stage::Uploading(_) => true,
            Stage::Lost => false,
        }
    }

    async fn upload_piece(&mut self) {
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
