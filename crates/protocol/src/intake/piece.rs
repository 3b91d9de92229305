use std::mem;

use bytes::Bytes;
use candor_mail::PIECE_BYTES;

use super::budget::{Budget, Claim, Exhausted};

const FIRST_CAPACITY: usize = 4096;

/// The piece of a message that is being filled. All of its capacity is claimed from the budget.
pub(super) struct Piece {
    budget: Budget,
    bytes: Vec<u8>,
    claim: Claim,
}

impl Piece {
    pub fn new(budget: Budget) -> Self {
        Self {
            budget,
            bytes: Vec::new(),
            claim: Claim::default(),
        }
    }

    pub fn filled_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_full(&self) -> bool {
        self.bytes.len() == PIECE_BYTES
    }

    /// Takes as many of the bytes as fit, and tells how many.
    pub async fn fill(&mut self, bytes: &[u8]) -> Result<usize, Exhausted> {
        let taken = bytes.len().min(PIECE_BYTES - self.bytes.len());
        let needed = self.bytes.len() + taken;
        if needed > self.bytes.capacity() {
            let doubled = (2 * self.bytes.capacity()).clamp(FIRST_CAPACITY, PIECE_BYTES);
            let capacity = doubled.max(needed);
            self.budget.grow(&mut self.claim, capacity).await?;
            self.bytes.reserve_exact(capacity - self.bytes.len());
        }
        self.bytes.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    /// Starts afresh. Keep the claim for as long as the bytes.
    pub fn take(&mut self) -> (Bytes, Claim) {
        let bytes = mem::take(&mut self.bytes);
        (bytes.into(), mem::take(&mut self.claim))
    }
}
