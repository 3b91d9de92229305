//! Bounds the calls that this node passes on for others at one time.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const MAX_RELAYS: usize = 1024;
const MAX_RELAYED_BYTES: usize = 64 << 20;
/// Only the number of such calls is bounded, so that uploads can't crowd out reads.
const SMALL_BYTES: usize = 4 << 10;

pub(crate) struct Relays {
    calls: Arc<Semaphore>,
    bytes: Arc<Semaphore>,
}

impl Relays {
    pub fn new() -> Self {
        Self {
            calls: Arc::new(Semaphore::new(MAX_RELAYS)),
            bytes: Arc::new(Semaphore::new(MAX_RELAYED_BYTES)),
        }
    }

    /// The call has its room until the result is dropped.
    pub fn admit(&self, bytes: usize) -> Option<[OwnedSemaphorePermit; 2]> {
        let counted = if bytes <= SMALL_BYTES {
            0
        } else {
            u32::try_from(bytes).ok()?
        };
        Some([
            self.calls.clone().try_acquire_owned().ok()?,
            self.bytes.clone().try_acquire_many_owned(counted).ok()?,
        ])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_calls_are_bounded_by_their_bytes_and_leave_room_for_small_ones() {
        let relays = Relays::new();
        let fill = |bytes| Vec::from_iter(std::iter::from_fn(|| relays.admit(bytes)));
        for _ in 0..2 {
            let pieces = fill(1 << 20);
            assert_eq!(pieces.len(), MAX_RELAYED_BYTES >> 20);
            assert_eq!(fill(SMALL_BYTES).len(), MAX_RELAYS - pieces.len());
        }
    }
}
