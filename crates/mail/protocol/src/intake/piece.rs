use std::mem;

use bytes::Bytes;
use candor_mail::PIECE_BYTES;
use candor_pack::{Block, Packer};

use super::budget::{Claim, Claimant};

const FIRST_CAPACITY: usize = 4096;
/// No more than any open connection may cost. Short mail never waits for memory.
const UNCLAIMED_BYTES: usize = 16 * 1024;
/// A piece that had to wait may get no more, and should still be worth its commit.
const LEAST_AWAITED_BYTES: usize = PIECE_BYTES / 4;

/// The piece of a message that is being filled. Unless it is small, all of its capacity is claimed
/// from the budget. It claims as it grows, so a client that has sent little holds little.
pub(super) struct Piece {
    claimant: Claimant,
    bytes: Vec<u8>,
    claim: Option<Claim>,
    packer: Packer,
    /// Of the pieces before this one.
    taken_bytes: u64,
}

pub(super) enum NoRoom {
    /// It is full, or can't grow without waiting.
    MustGo,
    /// No memory came free in time.
    Exhausted,
}

impl Piece {
    pub fn new(claimant: Claimant) -> Self {
        Self {
            claimant,
            bytes: Vec::new(),
            claim: None,
            packer: Packer::default(),
            taken_bytes: 0,
        }
    }

    /// Bytes are packed from here on, over as many pieces as it takes.
    pub fn begin_packing(&mut self, most_blocks: usize) {
        self.packer = Packer::new(most_blocks);
    }

    pub fn end_packing(&mut self) -> Vec<Block> {
        mem::take(&mut self.packer).finish(&mut self.bytes)
    }

    /// Of this piece and those before. Packing that is under way may yet lower it.
    pub fn stream_bytes(&self) -> u64 {
        self.taken_bytes + self.bytes.len() as u64
    }

    pub fn has_claim(&self) -> bool {
        self.claim.is_some()
    }

    /// Takes as many of the bytes as fit, and tells how many.
    pub async fn fill(&mut self, bytes: &[u8]) -> Result<usize, NoRoom> {
        if self.bytes.len() == PIECE_BYTES {
            return Err(NoRoom::MustGo);
        }
        let room = self.packer.room().min(PIECE_BYTES - self.bytes.len());
        let taken = bytes.len().min(room);
        let needed = self.bytes.len() + taken;
        if needed > self.bytes.capacity() {
            let capacity = self.claim_room(needed).await?;
            self.bytes.reserve_exact(capacity - self.bytes.len());
        }
        self.packer.write(&bytes[..taken], &mut self.bytes);
        Ok(taken)
    }

    /// Starts afresh. Keep the claim for as long as the bytes.
    pub fn take(&mut self) -> (Bytes, Option<Claim>) {
        self.packer.close_block(&mut self.bytes);
        self.taken_bytes += self.bytes.len() as u64;
        (mem::take(&mut self.bytes).into(), self.claim.take())
    }

    /// Gives the capacity that the piece may now have.
    async fn claim_room(&mut self, needed: usize) -> Result<usize, NoRoom> {
        let capacity = (needed.next_power_of_two()).clamp(FIRST_CAPACITY, PIECE_BYTES);
        if capacity <= UNCLAIMED_BYTES {
            return Ok(capacity);
        }
        if let Some(claim) = &mut self.claim {
            let more = self.claimant.try_claim(capacity - claim.bytes());
            let more = more.filter(|_| claim.try_widen_place(capacity));
            claim.merge(more.ok_or(NoRoom::MustGo)?);
            return Ok(capacity);
        }
        let likely_bytes = capacity.max(LEAST_AWAITED_BYTES);
        let mut claim = match self.claimant.try_claim(capacity) {
            Some(claim) => claim,
            None => (self.claimant.claim(likely_bytes).await).ok_or(NoRoom::Exhausted)?,
        };
        self.claimant.enter_window(&mut claim, likely_bytes).await;
        Ok(self.claim.insert(claim).bytes())
    }
}
