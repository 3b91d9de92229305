//! Accepting connections, up to a limit.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use candor_admin_api::Connections;
use candor_host::{Client, Host};
use candor_process::files::PREDECESSOR_PATIENCE;
use candor_threads::Pool;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use super::parting::hang_up;
use super::seldom::Seldom;

/// After a node's death, all its clients arrive at once. The kernel lowers this to its own cap.
const BACKLOG: u32 = 16_384;
/// Or the kernel would keep megabytes for each client that does not read.
pub const UNSENT_BYTES: u32 = 128 * 1024;
/// Sooner than firewalls and load balancers commonly forget a silent connection. A client that has
/// vanished loses its seat after five minutes.
pub const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(180))
    .with_interval(Duration::from_secs(30))
    .with_retries(4);
const PAUSE: Duration = Duration::from_millis(50);

pub struct Door {
    pub listener: TcpListener,
    pub limit: u64,
    /// What a client over the limit is told, in its own protocol.
    pub refusal: &'static str,
    pub connections: Connections,
    /// Whose scheduler says when such a client may come in. Without it, all may at once.
    pub admission: Option<(Host, Client)>,
}

pub async fn bind(address: SocketAddr, purpose: &str) -> anyhow::Result<TcpListener> {
    let deadline = Instant::now() + PREDECESSOR_PATIENCE;
    loop {
        match try_bind(address) {
            Err(error) if error.kind() == ErrorKind::AddrInUse && Instant::now() < deadline => {
                tokio::time::sleep(PAUSE).await;
            }
            bound => {
                return bound.with_context(|| format!("cannot listen for {purpose} on {address}"));
            }
        }
    }
}

fn try_bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit both.
    SockRef::from(&socket).set_tcp_keepalive(&KEEPALIVE)?;
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// For a port without which the node still serves mail.
pub async fn bind_when_free(address: SocketAddr, purpose: &'static str) -> TcpListener {
    const RETRY_INTERVAL: Duration = Duration::from_secs(10);
    let mut has_warned = false;
    loop {
        match bind(address, purpose).await {
            Ok(listener) => return listener,
            Err(_) if std::mem::replace(&mut has_warned, true) => {}
            Err(error) => tracing::warn!("{error:#}; serving mail without it, and trying on"),
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

impl Door {
    /// Runs each session as a task of its own in the current pool, for ever.
    pub async fn serve<Session>(self, session: impl Fn(TcpStream, SocketAddr) -> Session)
    where
        Session: Future + Send + 'static,
    {
        // Accepted sockets inherit it.
        #[cfg(target_os = "linux")]
        if let Err(error) = SockRef::from(&self.listener).set_tcp_notsent_lowat(UNSENT_BYTES) {
            tracing::warn!(%error, "cannot limit what the kernel keeps for slow clients");
        }
        let (warning, pool) = (Seldom::new(), Pool::current());
        let (admission, mut pause) = (Arc::new(self.admission), Duration::ZERO);
        loop {
            if !pause.is_zero() {
                tokio::time::sleep(std::mem::take(&mut pause)).await;
            }
            let (stream, client) = match self.listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => continue,
                Err(error) => {
                    // Out of descriptors, most likely. The backlog holds the clients meanwhile.
                    if warning.is_due() {
                        tracing::warn!(%error, "cannot accept connections");
                    }
                    tokio::time::sleep(PAUSE).await;
                    continue;
                }
            };
            let has_room = self.connections.open.get().unsigned_abs() < self.limit;
            let may_stay;
            (may_stay, pause) = match &*admission {
                Some((host, client)) if has_room => host.calls().take_connection(*client),
                _ => (has_room, Duration::ZERO),
            };
            if !may_stay {
                self.connections.refused.inc();
                // A new socket has room for one line, so this neither waits nor needs a task.
                let _ = rustix::io::write(&stream, self.refusal.as_bytes());
                hang_up(&stream);
                continue;
            }
            self.connections.accepted.inc();
            let (open, admission) = (self.connections.open.clone(), admission.clone());
            open.inc();
            // Boxed, or the task would hold room for the session twice over.
            let session = Box::pin(session(stream, client));
            let task = pool.spawn(async move {
                session.await;
                open.dec();
                if let Some((host, client)) = &*admission {
                    host.calls().end_connection(*client);
                }
            });
            task.detach();
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    async fn greeting(address: SocketAddr) -> (TcpStream, [u8; 4]) {
        let mut stream = TcpStream::connect(address).await.unwrap();
        let mut word = [0; 4];
        stream.read_exact(&mut word).await.unwrap();
        (stream, word)
    }

    #[tokio::test]
    async fn a_silent_client_is_probed_and_given_up_within_five_minutes() {
        let listener = bind(([127, 0, 0, 1], 0).into(), "tests").await.unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await;
        let (stream, _) = listener.accept().await.unwrap();
        let socket = SockRef::from(&stream);
        assert!(socket.keepalive().unwrap());
        let probing =
            socket.tcp_keepalive_interval().unwrap() * socket.tcp_keepalive_retries().unwrap();
        let patience = socket.tcp_keepalive_time().unwrap() + probing;
        assert_eq!(patience, Duration::from_secs(5 * 60));
    }

    #[tokio::test]
    async fn responses_are_sent_without_delay() {
        let listener = bind(([127, 0, 0, 1], 0).into(), "tests").await.unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await;
        assert!(listener.accept().await.unwrap().0.nodelay().unwrap());
    }

    #[tokio::test]
    async fn a_client_over_the_limit_is_told_so_until_another_leaves() {
        let listener = bind(([127, 0, 0, 1], 0).into(), "tests").await.unwrap();
        let address = listener.local_addr().unwrap();
        let connections = Connections::default();
        let door = Door {
            listener,
            limit: 1,
            refusal: "busy",
            connections: connections.clone(),
            admission: None,
        };
        tokio::spawn(door.serve(|mut stream, _| async move {
            stream.write_all(b"open").await?;
            stream.read_u8().await
        }));
        let (first, word) = greeting(address).await;
        assert_eq!(&word, b"open");
        assert_eq!(&greeting(address).await.1, b"busy");
        drop(first);
        let left = async {
            while connections.open.get() > 0 {
                tokio::task::yield_now().await;
            }
        };
        (tokio::time::timeout(Duration::from_secs(60), left).await).unwrap();
        assert_eq!(&greeting(address).await.1, b"open");
    }
}
