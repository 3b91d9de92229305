//! The pieces of one stream that are on their way: one, or two if the stream has a single target.
//!
//! The second is sent without waiting for the answer to the first, so that the nodes work on both at
//! once. The store takes pieces only in order. One that has overtaken is refused, and is sent again.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use super::budget::Claim;
use super::deliveries::{Deliveries, NextPiece};
use crate::MailService;

/// A piece that fails so long after the one before it has had its chance.
const SEND_AGAIN_WITHIN: Duration = Duration::from_secs(1);

pub(super) struct Parcel {
    pub piece: Bytes,
    /// The change that the piece is for has at least so much mail.
    pub mail_bytes: u64,
    pub _claim: Option<Claim>,
}

/// Each piece has a task of its own, so that its memory is freed however slow the client is.
pub(super) struct Uploading<S: MailService> {
    last: JoinHandle<Option<Deliveries<S>>>,
    next: oneshot::Receiver<Option<NextPiece<S>>>,
}

impl<S: MailService> Uploading<S> {
    pub fn start(mut deliveries: Deliveries<S>, parcel: Parcel) -> Self {
        let (tell, next) = oneshot::channel();
        _ = tell.send(deliveries.piece_after(parcel.piece.len()));
        let last = tokio::spawn(async move {
            deliveries.upload(&parcel, None).await;
            Some(deliveries)
        });
        Self { last, next }
    }

    /// Waits until only the last piece is on its way. `None` means that the next must wait for that too.
    pub async fn await_room(&mut self) -> Option<NextPiece<S>> {
        (&mut self.next).await.ok()?
    }

    pub fn follow(self, place: NextPiece<S>, parcel: Parcel) -> Self {
        let (tell, next) = oneshot::channel();
        let last = tokio::spawn(async move {
            let earlier = async {
                let deliveries = self.finish().await?;
                _ = tell.send(deliveries.piece_after(parcel.piece.len()));
                Some((deliveries, Instant::now()))
            };
            let (earlier, result) = join(earlier, place.send(&parcel)).await;
            let (mut deliveries, ended) = earlier?;
            let stands = result.is_ok() || ended.elapsed() > SEND_AGAIN_WITHIN;
            deliveries.upload(&parcel, stands.then_some(result)).await;
            Some(deliveries)
        });
        Self { last, next }
    }

    /// `None` if a task was lost, as when the process is stopping.
    pub async fn finish(self) -> Option<Deliveries<S>> {
        self.last.await.ok()?
    }
}
