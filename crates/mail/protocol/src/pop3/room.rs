//! Bounds what a node's sessions hold.

use std::sync::Arc;
use std::time::Duration;

use candor_mail::{Address, Refusal};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const ROOM_BYTES: usize = 512 << 20;
const ROOM_TIMEOUT: Duration = Duration::from_secs(10);

/// Clones share it.
#[derive(Clone, Debug)]
pub struct Room {
    bytes: Arc<Semaphore>,
}

pub(super) struct Seat {
    room: Room,
    pub account: Address,
}

impl Default for Room {
    fn default() -> Self {
        Self {
            bytes: Semaphore::new(ROOM_BYTES).into(),
        }
    }
}

impl Room {
    pub(super) fn seat(&self, account: Address) -> Seat {
        Seat {
            room: self.clone(),
            account,
        }
    }
}

impl Seat {
    pub async fn claim(&self, bytes: usize) -> Result<OwnedSemaphorePermit, Refusal> {
        let claim = self
            .room
            .bytes
            .clone()
            .acquire_many_owned(bytes.min(ROOM_BYTES) as u32);
        let claim = tokio::time::timeout(ROOM_TIMEOUT, claim).await;
        claim.ok().and_then(Result::ok).ok_or(Refusal::Busy)
    }
}
