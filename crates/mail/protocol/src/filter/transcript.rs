//! Keeps as much of an incoming message as its recipients' scripts need.

use std::sync::Arc;

use bytes::Bytes;
use candor_mail::Refusal;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Filtering;

/// No script runs on a message with a longer header.
const MAX_HEADER_BYTES: usize = 512 << 10;
/// No more than the connection's own buffer, so short mail is never put off.
const UNCLAIMED_BYTES: usize = 64 << 10;
const UNCLAIMED_VERDICT_BYTES: usize = 1 << 10;
const USUAL_MEMORY_BYTES: usize = 256 << 20;

/// Bounds what a node keeps for scripts. Clones share the one bound.
#[derive(Clone, Debug)]
pub struct Memory(Arc<Semaphore>);

impl Memory {
    /// With room for two of the largest messages at least.
    pub fn for_messages_of(bytes: usize) -> Self {
        Self(Arc::new(Semaphore::new(USUAL_MEMORY_BYTES.max(2 * bytes))))
    }

    /// For what is kept of a verdict until the message is saved.
    pub(crate) fn claim(&self, bytes: usize) -> Result<Option<OwnedSemaphorePermit>, Refusal> {
        let claim = || self.0.clone().try_acquire_many_owned(bytes as u32);
        let claim = (bytes > UNCLAIMED_VERDICT_BYTES).then(claim).transpose();
        claim.or(Err(Refusal::Busy))
    }
}

impl Default for Memory {
    fn default() -> Self {
        Self::for_messages_of(0)
    }
}

pub(crate) struct Transcript {
    memory: Memory,
    needs_body: bool,
    /// Absent if there is no script, or once memory has run out.
    kept: Option<Vec<u8>>,
    claim: Option<OwnedSemaphorePermit>,
    header_bytes: Option<usize>,
    bytes: u64,
}

pub(crate) struct Content {
    pub kept: Bytes,
    /// Absent if the header is too long.
    pub header_bytes: Option<usize>,
    /// Of the whole message.
    pub bytes: u64,
    _claim: Option<OwnedSemaphorePermit>,
}

impl Transcript {
    pub fn new(memory: &Memory, filterings: &[Filtering]) -> Self {
        let mut scripts = filterings.iter().flat_map(|it| &it.scripts).peekable();
        Self {
            memory: memory.clone(),
            kept: scripts.peek().map(|_| Vec::new()),
            needs_body: scripts.any(|it| it.needs.body),
            claim: None,
            header_bytes: None,
            bytes: 0,
        }
    }

    pub fn write(&mut self, mut bytes: &[u8]) {
        self.bytes += bytes.len() as u64;
        let Some(kept) = &mut self.kept else {
            return;
        };
        if self.header_bytes.is_none() {
            while let Some(line) = bytes.split_inclusive(|&it| it == b'\n').next() {
                if kept.len() + line.len() > MAX_HEADER_BYTES {
                    // So that the header is known to be too long, whatever follows.
                    kept.resize(MAX_HEADER_BYTES + 1, 0);
                    return;
                }
                kept.extend_from_slice(line);
                bytes = &bytes[line.len()..];
                if let [b'\n'] | [b'\r', b'\n'] | [.., b'\n', b'\n'] | [.., b'\n', b'\r', b'\n'] =
                    kept[..]
                {
                    self.header_bytes = Some(kept.len());
                    break;
                }
            }
        }
        if self.needs_body {
            kept.extend_from_slice(bytes);
        }
        let claimed = self
            .claim
            .as_ref()
            .map_or(0, OwnedSemaphorePermit::num_permits);
        if let more @ 1.. = kept.len().saturating_sub(UNCLAIMED_BYTES + claimed) {
            match (
                self.memory.0.clone().try_acquire_many_owned(more as u32),
                &mut self.claim,
            ) {
                (Ok(more), Some(claim)) => claim.merge(more),
                (Ok(first), None) => self.claim = Some(first),
                (Err(_), _) => (self.kept, self.claim) = (None, None),
            }
        }
    }

    pub fn finish(self) -> Result<Content, Refusal> {
        let kept = self.kept.ok_or(Refusal::Busy)?;
        Ok(Content {
            header_bytes: (self.header_bytes)
                .or((kept.len() <= MAX_HEADER_BYTES).then_some(kept.len())),
            kept: kept.into(),
            bytes: self.bytes,
            _claim: self.claim,
        })
    }
}
