//! One connection of a link: its reader, its writer and its heartbeats.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use candor_threads::after_ready_tasks;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{Instant, sleep, timeout};

use super::dozing::{DOZE_AFTER, Traffic};
use super::framing::{FrameReader, write_frames, write_heartbeat};
use super::queue::FrameReceiver;
use crate::sleep_aligned;

/// Each lane has its own TCP connection, so none queues behind another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    Log,
    Calls,
    Bulk,
}

impl Lane {
    pub const ALL: [Lane; 3] = [Lane::Log, Lane::Calls, Lane::Bulk];

    /// The log lane watches the peer. The others need only notice the loss of their own connection.
    fn heartbeat_interval(self) -> Duration {
        match self {
            Lane::Log => Duration::from_millis(200),
            Lane::Calls => Duration::from_secs(1),
            Lane::Bulk => Duration::from_secs(3),
        }
    }

    pub const fn silence_limit(self) -> Duration {
        match self {
            Lane::Log => Duration::from_secs(1),
            // Well within a client's patience, so that its call has time to go another way.
            Lane::Calls => Duration::from_secs(4),
            Lane::Bulk => Duration::from_secs(10),
        }
    }
}

/// In a large fleet, a node's heartbeats all leave at the moment at which it patrols its copies.
const SHARED_TICK: Duration = candor_replica::PATROL;
/// A timer can fire before the runtime has polled the sockets, so silence gets a second look.
const SECOND_LOOK: Duration = Duration::from_millis(30);
/// A wait that ends this much too late shows that this node was not running.
const OVERSLEPT: Duration = Duration::from_millis(100);
/// What stalled this node may have stalled the peer too: allow it time for a heartbeat.
const LOOK_AFTER_STALL: Duration = Duration::from_millis(300);
/// Even a node that is always starved must give up on a dead peer.
const MAX_LOOKS: usize = 5;

/// Delivers frames until the connection fails or falls silent.
pub async fn read_lane(
    stream: impl AsyncRead + Unpin,
    lane: Lane,
    traffic: &Traffic,
    deliver: impl Fn(&mut Vec<Bytes>),
) -> io::Result<()> {
    let mut reader = FrameReader::new(stream);
    let mut frames = Vec::new();
    loop {
        let excuse = reader.sender_dozes.then_some(traffic);
        match unless_silent(lane.silence_limit(), excuse, reader.read(&mut frames)).await {
            // Part of a TLS record: a sign of life like any other.
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            read => read?,
        }
        if !frames.is_empty() || reader.is_within_frame() {
            traffic.note_received();
        }
        if frames.is_empty() {
            frames.shrink_to(16);
        } else {
            deliver(&mut frames);
            frames.clear();
        }
    }
}

async fn unless_silent(
    limit: Duration,
    excuse: Option<&Traffic>,
    read: impl Future<Output = io::Result<()>>,
) -> io::Result<()> {
    let mut read = std::pin::pin!(read);
    if let Some(traffic) = excuse {
        tokio::select! {
            result = &mut read => return result,
            () = traffic.excuse_silence() => {}
        }
    }
    let mut wait = limit;
    for look in 0..MAX_LOOKS {
        let started = Instant::now();
        if let Ok(result) = timeout(wait, &mut read).await {
            return result;
        }
        wait = if started.elapsed() > wait + OVERSLEPT {
            LOOK_AFTER_STALL
        } else if look == 0 {
            SECOND_LOOK
        } else {
            break;
        };
    }
    Err(io::Error::new(
        io::ErrorKind::TimedOut,
        format!("silent for {limit:?}"),
    ))
}

/// Writes queued frames, and heartbeats when there are none, until the connection fails.
pub async fn write_lane(
    mut stream: impl AsyncWrite + Unpin,
    lane: Lane,
    mut queue: FrameReceiver,
    traffic: &Traffic,
) -> io::Result<()> {
    let (mut count, mut quiet_since, mut dozes) = (traffic.count(), Instant::now(), false);
    loop {
        let heartbeat_is_due = async {
            match dozes {
                true => traffic.doze(count).await,
                false if traffic.may_doze => {
                    sleep_aligned(lane.heartbeat_interval().max(SHARED_TICK)).await
                }
                false => sleep(lane.heartbeat_interval()).await,
            }
        };
        let has_frames = tokio::select! {
            biased;
            batch = queue.next_batch() => match batch {
                Some(_) => true,
                None => return Ok(()),
            },
            () = heartbeat_is_due => false,
        };
        if has_frames {
            traffic.note_sent();
            dozes = false;
            // They may have frames too, which then share this write.
            after_ready_tasks().await;
            write_frames(&mut stream, queue.longer_batch()).await?;
        } else {
            if std::mem::replace(&mut count, traffic.count()) != count {
                quiet_since = Instant::now();
            }
            dozes = traffic.may_doze && quiet_since.elapsed() >= DOZE_AFTER;
            write_heartbeat(&mut stream, dozes).await?;
        }
    }
}
