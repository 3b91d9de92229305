//! In a large fleet a link without traffic *dozes*, so that an idle node's cost does not grow with the fleet.
//!
//! Each end says so in place of a heartbeat, and is then excused for long. A frame in either direction
//! wakes both ends, so a dead peer is noticed as soon after its first use as ever.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::timeout;

/// With fewer, heartbeats cost little, and every link has them always.
pub const MIN_PEERS_TO_DOZE: usize = 16;
pub const DOZE_AFTER: Duration = Duration::from_secs(5);
const DOZING_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(20);
const DOZING_SILENCE_LIMIT: Duration = Duration::from_secs(30);

/// Shared by the lanes of one link.
#[derive(Default)]
pub struct Traffic {
    pub may_doze: bool,
    /// Reads and writes of anything but heartbeats.
    count: AtomicU64,
    moved: Notify,
    sent: Notify,
}

impl Traffic {
    pub fn new(may_doze: bool) -> Self {
        Self {
            may_doze,
            ..Self::default()
        }
    }

    pub fn count(&self) -> u64 {
        self.count.load(SeqCst)
    }

    pub fn note_received(&self) {
        if self.may_doze {
            self.count.fetch_add(1, SeqCst);
            self.moved.notify_waiters();
        }
    }

    pub fn note_sent(&self) {
        self.note_received();
        // The other end may count more peers, and doze although this one does not.
        self.sent.notify_waiters();
    }

    /// For a writer: ends when there has been traffic since that count, or a sign of life is due.
    pub async fn doze(&self, count: u64) {
        let moved = self.moved.notified();
        if self.count() == count {
            _ = timeout(DOZING_HEARTBEAT_INTERVAL, moved).await;
        }
    }

    /// For a reader whose peer dozes. Only what is sent is sure to wake that: what arrives may be old.
    pub async fn excuse_silence(&self) {
        _ = timeout(DOZING_SILENCE_LIMIT, self.sent.notified()).await;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use bytes::Bytes;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
    use tokio::task::JoinHandle;
    use tokio::time::{Instant, sleep};

    use super::super::lane::{Lane, read_lane, write_lane};
    use super::super::queue::{FrameSender, frame_queue};
    use super::*;

    /// One direction of a log lane.
    struct Way {
        frames: FrameSender,
        reader: JoinHandle<std::io::Result<()>>,
        /// `None` once the cable is cut.
        packets: Arc<parking_lot::Mutex<Option<u32>>>,
    }

    fn way(from: Arc<Traffic>, to: Arc<Traffic>) -> Way {
        let ((near, mut entry), (mut exit, far)) = (duplex(99), duplex(99));
        let ((frames, queue), packets) =
            (frame_queue(), Arc::new(parking_lot::Mutex::new(Some(0))));
        let counted = packets.clone();
        tokio::spawn(async move { write_lane(near, Lane::Log, queue, &from).await });
        tokio::spawn(async move {
            let mut packet = [0; 99];
            while let Ok(length @ 1..) = entry.read(&mut packet).await {
                if counted.lock().as_mut().map(|it| *it += 1).is_some() {
                    exit.write_all(&packet[..length]).await.unwrap();
                }
            }
        });
        let reader = tokio::spawn(async move { read_lane(far, Lane::Log, &to, |_| ()).await });
        Way {
            frames,
            reader,
            packets,
        }
    }

    async fn idle_link(may_doze: [bool; 2]) -> [Way; 2] {
        let [one, other] = may_doze.map(|it| Arc::new(Traffic::new(it)));
        let ways = [way(one.clone(), other.clone()), way(other, one)];
        sleep(Duration::from_secs(100)).await;
        ways
    }

    fn send(way: &Way) {
        assert!(way.frames.push(Bytes::from("frame").into()));
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_link_is_nearly_silent_and_survives_frames_at_any_moment() {
        for may_doze in [[true, true], [true, false]] {
            let ways = idle_link(may_doze).await;
            assert!(ways[0].packets.lock().unwrap() < 35);
            for step in 0..200 {
                send(&ways[step % 3 % 2]);
                sleep(Duration::from_millis(3000 + 37 * step as u64)).await;
            }
            assert!(ways.iter().all(|it| !it.reader.is_finished()));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_dead_peer_is_noticed_a_second_after_the_first_frame_or_else_in_the_end() {
        for (is_used, limit_ms) in [(true, 1100), (false, 31_100)] {
            let [out, back] = idle_link([true, true]).await;
            back.packets.lock().take();
            let died = Instant::now();
            if is_used {
                send(&out);
            }
            back.reader.await.unwrap().unwrap_err();
            assert!(died.elapsed() < Duration::from_millis(limit_ms));
        }
    }
}
