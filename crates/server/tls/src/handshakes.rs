//! Threads for one port's handshakes.
//!
//! A stranger's hello costs us a key exchange and a signature. On threads of their own, at a low priority,
//! a flood of them delays the handshakes of that port and nothing else.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use candor_threads::Niceness;
use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsStream};

use crate::TlsError;

/// Long enough for a poor mobile network, and for the queue that a node's death sends here.
const TIME_LIMIT: Duration = Duration::from_secs(15);

/// The runtime is absent only while this is dropped.
pub struct Handshakes(Option<Runtime>);

impl Handshakes {
    pub fn start(threads: usize) -> Result<Self, TlsError> {
        let runtime = (Builder::new_multi_thread().worker_threads(threads))
            .thread_name("handshakes")
            .on_thread_start(|| Niceness::LONG_WORK_FOR_CLIENTS.apply_to_this_thread())
            .build();
        Ok(Self(Some(runtime.map_err(TlsError::Threads)?)))
    }

    /// The caller's runtime keeps the socket and the timer. `has_begun` is set once a thread takes it up.
    pub async fn accept<S>(
        &self,
        config: Arc<ServerConfig>,
        stream: S,
        has_begun: Arc<AtomicBool>,
    ) -> io::Result<TlsStream<S>>
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let runtime = self.0.as_ref().expect("it is not being dropped");
        // A set ends its task when it is dropped, and with it the connection.
        let mut task = JoinSet::new();
        let handshake = async move {
            has_begun.store(true, Relaxed);
            TlsAcceptor::from(config).accept(stream).await
        };
        task.spawn_on(handshake, runtime.handle());
        match timeout(TIME_LIMIT, task.join_next()).await {
            Ok(ended) => Ok(ended.expect("one task was spawned")??.into()),
            Err(_) => Err(io::Error::new(
                io::ErrorKind::TimedOut,
                "no TLS handshake in time",
            )),
        }
    }
}

impl Drop for Handshakes {
    /// A plain drop waits for the threads, which is not allowed inside another runtime.
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
