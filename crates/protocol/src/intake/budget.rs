use std::sync::Arc;
use std::time::Duration;

use candor_mail::PIECE_BYTES;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Bounds the bytes of incoming messages that a node holds. Clones share the one bound.
///
/// A piece claims memory as it grows, so a client that has sent little holds little. That alone
/// could leave every piece part full and waiting for the others. So a quarter of the memory is a
/// reserve that is given out only in whole pieces: whoever gets one needs nothing more to go on.
#[derive(Clone, Debug)]
pub struct Budget {
    common_bytes: Arc<Semaphore>,
    reserve_pieces: Arc<Semaphore>,
    patience: Duration,
}

/// Memory for one piece, until it is dropped.
#[derive(Default)]
pub(super) struct Claim {
    common: Option<OwnedSemaphorePermit>,
    reserve: Option<OwnedSemaphorePermit>,
}

pub(super) struct Exhausted;

impl Budget {
    /// `bytes` is raised to two pieces if it is less. A message that has waited `patience` for
    /// memory is told to try again.
    pub fn new(bytes: usize, patience: Duration) -> Self {
        let bytes = bytes.clamp(2 * PIECE_BYTES, Semaphore::MAX_PERMITS);
        let reserve_pieces = (bytes / 4).div_ceil(PIECE_BYTES);
        Self {
            common_bytes: Arc::new(Semaphore::new(bytes - reserve_pieces * PIECE_BYTES)),
            reserve_pieces: Arc::new(Semaphore::new(reserve_pieces)),
            patience,
        }
    }

    pub fn free_bytes(&self) -> usize {
        self.common_bytes.available_permits()
            + self.reserve_pieces.available_permits() * PIECE_BYTES
    }

    /// Makes the claim cover `bytes`, which is at most a piece.
    pub(super) async fn grow(&self, claim: &mut Claim, bytes: usize) -> Result<(), Exhausted> {
        if claim.reserve.is_some() {
            return Ok(());
        }
        let held = claim.common.as_ref().map_or(0, |it| it.num_permits());
        let more = (bytes - held) as u32;
        tokio::select! {
            biased;
            Ok(permit) = self.common_bytes.clone().acquire_many_owned(more) => {
                match &mut claim.common {
                    Some(held) => held.merge(permit),
                    None => claim.common = Some(permit),
                }
            }
            Ok(permit) = self.reserve_pieces.clone().acquire_owned() => {
                claim.common = None;
                claim.reserve = Some(permit);
            }
            // In a block, so that no timer is made unless there is a wait.
            () = async { tokio::time::sleep(self.patience).await } => return Err(Exhausted),
        }
        Ok(())
    }
}

impl Default for Budget {
    fn default() -> Self {
        Self::new(256 << 20, Duration::from_secs(30))
    }
}
