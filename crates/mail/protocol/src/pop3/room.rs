//! Bounds what a node's sessions hold, and each account's part of that.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use candor_mail::{Address, Refusal};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const ROOM_BYTES: usize = 512 << 20;
const ROOM_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_SESSIONS_PER_ACCOUNT: usize = 10;

/// Clones share it.
#[derive(Clone, Debug)]
pub struct Room {
    bytes: Arc<Semaphore>,
    sessions: Arc<Mutex<HashMap<Address, usize>>>,
}

pub(super) struct Seat {
    room: Room,
    pub account: Address,
}

impl Default for Room {
    fn default() -> Self {
        Self {
            bytes: Semaphore::new(ROOM_BYTES).into(),
            sessions: Arc::default(),
        }
    }
}

impl Room {
    pub(super) fn seat(&self, account: Address) -> Option<Seat> {
        let mut sessions = self.sessions.lock();
        let count = sessions.entry(account.clone()).or_default();
        (*count < MAX_SESSIONS_PER_ACCOUNT).then(|| {
            *count += 1;
            Seat {
                room: self.clone(),
                account,
            }
        })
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

impl Drop for Seat {
    fn drop(&mut self) {
        let mut sessions = self.room.sessions.lock();
        if let Some((account, count @ 2..)) = sessions.remove_entry(&self.account) {
            sessions.insert(account, count - 1);
        }
    }
}
