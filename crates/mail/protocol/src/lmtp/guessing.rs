//! Saves a short message before its recipient's look-up has been answered: journal/hiding-rcpt.md.
//!
//! The node guesses that the recipient is *plain*: an account of that very name, with no script and no
//! other name. The active checks that in the transaction that saves the message. If it is not, the
//! message is delivered as the look-up says.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use super::connection::{Connection, Ending};
use crate::Transport;

/// A longer message takes about as long to come as the look-up does.
const MAX_MESSAGE_BYTES: usize = 256 << 10;
const READ_BYTES: usize = 64 << 10;
/// Each holds its message twice, outside the budget for incoming mail.
/// A server at its peak has about two under way.
const MAX_GUESSES_AT_ONCE: usize = 8;
/// A right guess saves a round trip. A wrong one costs one, and the message is packed and sent twice.
const COST_OF_A_MISS: u8 = 3;
const LEAST_SCORE: u8 = 16;
const MAX_SCORE: u8 = 32;

/// Whether guessing pays on this node. Clones share it.
#[derive(Clone, Debug)]
pub struct Guessing {
    /// It stays high while about six recipients in seven are plain.
    score: Arc<AtomicU8>,
    permits: Arc<Semaphore>,
}

impl Default for Guessing {
    fn default() -> Self {
        Self {
            score: Arc::default(),
            permits: Semaphore::new(MAX_GUESSES_AT_ONCE).into(),
        }
    }
}

impl Guessing {
    pub(super) fn permit(&self) -> Option<OwnedSemaphorePermit> {
        let pays = self.score.load(Ordering::Relaxed) >= LEAST_SCORE;
        pays.then(|| self.permits.clone().try_acquire_owned().ok())?
    }

    /// For each look-up that could have been guessed at.
    pub(super) fn note(&self, is_plain: bool) {
        let next = |score: u8| match is_plain {
            true => Some(MAX_SCORE.min(score + 1)),
            false => Some(score.saturating_sub(COST_OF_A_MISS)),
        };
        _ = (self.score).fetch_update(Ordering::Relaxed, Ordering::Relaxed, next);
    }
}

/// Reads on, and consumes nothing. Returns whether the input now has a whole, short message.
/// Nothing is lost if the future is dropped.
pub(super) async fn read_ahead(
    connection: &mut Connection<impl Transport>,
    deadline: Instant,
) -> Result<bool, Ending> {
    const END: &[u8] = b"\r\n.\r\n";
    let mut searched = 0;
    loop {
        let input = &connection.input;
        if memchr::memmem::find(&input[searched..], END).is_some() || input.starts_with(&END[2..]) {
            return Ok(true);
        } else if input.len() >= MAX_MESSAGE_BYTES {
            return Ok(false);
        }
        searched = input.len().saturating_sub(END.len());
        connection.fill(READ_BYTES, deadline).await?;
    }
}
