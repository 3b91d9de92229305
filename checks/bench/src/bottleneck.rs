//! A slow network port, made of TCP proxies that share one first-in, first-out queue.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

const CHUNK_BYTES: usize = 32 << 10;
const MAX_CHUNKS_A_CONNECTION: usize = 1 << 14;
/// A shorter sleep would be rounded up to this, and delay an idle port.
const TIMER_STEP: Duration = Duration::from_millis(1);

/// Whose bytes go through the bottleneck.
#[derive(Clone, Copy)]
pub enum Sender {
    Dialler,
    Listener,
}

#[derive(Clone)]
pub struct Bottleneck {
    bytes_a_second: f64,
    /// How long a full buffer takes to drain. Senders wait while it is full; nothing is dropped.
    buffer: Duration,
    empty_at: Arc<Mutex<Instant>>,
}

impl Bottleneck {
    pub fn new(bytes_a_second: f64, buffer: Duration) -> Self {
        Self {
            bytes_a_second,
            buffer,
            empty_at: Arc::new(Mutex::new(Instant::now())),
        }
    }

    /// Passes each connection to `front` on to `target`, for as long as the runtime lasts.
    pub async fn proxy(
        &self,
        front: SocketAddr,
        target: SocketAddr,
        sender: Sender,
    ) -> io::Result<()> {
        let (listener, this) = (TcpListener::bind(front).await?, self.clone());
        tokio::spawn(async move {
            while let Ok((dialler, _)) = listener.accept().await {
                tokio::spawn(this.clone().relay(dialler, target, sender));
            }
        });
        Ok(())
    }

    async fn relay(self, dialler: TcpStream, target: SocketAddr, sender: Sender) -> io::Result<()> {
        let listener = TcpStream::connect(target).await?;
        dialler.set_nodelay(true)?;
        listener.set_nodelay(true)?;
        let ((from_slow, mut to_slow), (mut from_fast, to_fast)) = match sender {
            Sender::Dialler => (dialler.into_split(), listener.into_split()),
            Sender::Listener => (listener.into_split(), dialler.into_split()),
        };
        let back = async move { tokio::io::copy(&mut from_fast, &mut to_slow).await };
        tokio::try_join!(self.carry(from_slow, to_fast), back).map(drop)
    }

    async fn carry(&self, mut from: OwnedReadHalf, mut to: OwnedWriteHalf) -> io::Result<()> {
        let (queue, mut queued) = mpsc::channel(MAX_CHUNKS_A_CONNECTION);
        let fill = async move {
            let mut chunk = vec![0; CHUNK_BYTES];
            while let Ok(length @ 1..) = from.read(&mut chunk).await {
                let leaves = self.join_queue(length);
                let _ = queue.send((leaves, chunk[..length].to_vec())).await;
                wait_until(leaves - self.buffer).await;
            }
            Ok(())
        };
        let drain = async move {
            while let Some((leaves, chunk)) = queued.recv().await {
                wait_until(leaves).await;
                to.write_all(&chunk).await?;
            }
            Ok(())
        };
        tokio::try_join!(fill, drain).map(drop)
    }

    /// Returns when the bytes will have left.
    fn join_queue(&self, bytes: usize) -> Instant {
        let takes = Duration::from_secs_f64(bytes as f64 / self.bytes_a_second);
        let mut empty_at = self.empty_at.lock();
        *empty_at = (*empty_at).max(Instant::now()) + takes;
        *empty_at
    }
}

async fn wait_until(time: Instant) {
    if time > Instant::now() + TIMER_STEP {
        sleep_until(time).await;
    }
}
