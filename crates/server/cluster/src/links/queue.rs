//! The frames that wait for one lane's socket, bounded in bytes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::sync::mpsc;

use super::{MAX_FRAME_BYTES, Parts};

const QUEUE_BYTES: usize = 64 << 20;
/// Charged for each frame, so that tiny frames are bounded too.
const OVERHEAD_BYTES: usize = 64;
/// Most frames are two slices, and Linux takes 1,024 in a write.
const BATCH_FRAMES: usize = 512;

pub struct FrameSender {
    frames: mpsc::UnboundedSender<Parts>,
    held_bytes: Arc<AtomicUsize>,
}

pub struct FrameReceiver {
    frames: mpsc::UnboundedReceiver<Parts>,
    held_bytes: Arc<AtomicUsize>,
    batch: Vec<Parts>,
}

pub fn frame_queue() -> (FrameSender, FrameReceiver) {
    let (sender, receiver) = mpsc::unbounded_channel();
    let held_bytes = Arc::new(AtomicUsize::new(0));
    (
        FrameSender {
            frames: sender,
            held_bytes: held_bytes.clone(),
        },
        FrameReceiver {
            frames: receiver,
            held_bytes,
            batch: Vec::new(),
        },
    )
}

fn cost(frame: &Parts) -> usize {
    frame.bytes() + OVERHEAD_BYTES
}

impl FrameSender {
    pub fn push(&self, frame: Parts) -> bool {
        let charge = |held| Some(held + cost(&frame)).filter(|&total| total <= QUEUE_BYTES);
        frame.bytes() <= MAX_FRAME_BYTES
            && self
                .held_bytes
                .fetch_update(Relaxed, Relaxed, charge)
                .is_ok()
            && self.frames.send(frame).is_ok()
    }
}

impl FrameReceiver {
    /// Waits for frames, which count against the bound until the next call. `None` means that the
    /// sender is gone. Cancelling loses nothing.
    pub async fn next_batch(&mut self) -> Option<&[Parts]> {
        let written = self.batch.drain(..).map(|frame| cost(&frame)).sum();
        self.held_bytes.fetch_sub(written, Relaxed);
        let count = self.frames.recv_many(&mut self.batch, BATCH_FRAMES).await;
        (count > 0).then_some(&self.batch)
    }

    /// The last batch, and what has been queued since.
    pub fn longer_batch(&mut self) -> &[Parts] {
        while self.batch.len() < BATCH_FRAMES
            && let Ok(frame) = self.frames.try_recv()
        {
            self.batch.push(frame);
        }
        &self.batch
    }
}
