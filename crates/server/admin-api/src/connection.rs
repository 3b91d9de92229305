//! One client's connection. A request is dropped when that closes, so that a change to an account
//! is not sent on after its client has gone (I11).

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, Request};
use candor_cluster::requester::Effect;
use candor_protocol::Transport;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use socket2::{Socket, TcpKeepalive};

const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// What a client has sent behind a request that took this long is too old to be run.
const SLOW_REQUEST: Duration = Duration::from_secs(2);
/// After this silence, a change waits until the kernel has heard from the client again.
const MAX_SILENCE: Duration = Duration::from_millis(100);
/// The same for a change that only adds. A client that answers [`CLOSE_WATCH`] never reaches it.
const MAX_SILENCE_FOR_ADDING: Duration = Duration::from_millis(1500);
/// HTTP has no way to ask whether a client is still there, so the kernel does.
const CLOSE_WATCH: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(1))
    .with_interval(Duration::from_secs(1))
    .with_retries(2);
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// Longer than [`CLOSE_WATCH`] takes to end the connection.
const MAX_LOOKS: u32 = 500;

/// Tells whether the client of a request is still there.
#[derive(Clone)]
pub(super) struct Connection(Arc<Socket>);

impl Connection {
    pub fn address(&self) -> Option<std::net::IpAddr> {
        Some(self.0.peer_addr().ok()?.as_socket()?.ip().to_canonical())
    }

    /// No sign of life from before this call counts that is older than `awake`. A later one counts
    /// even if a busy node looks too late to see it fresh.
    pub async fn is_there(&self, effect: Effect, awake: Duration) -> bool {
        let max_silence = match effect {
            Effect::OnlyAdds => MAX_SILENCE_FOR_ADDING,
            Effect::MayUndoLaterWork => MAX_SILENCE,
        };
        let asked = Instant::now();
        for look in 0..MAX_LOOKS {
            let waited = asked.elapsed();
            let allowed = (max_silence.min(awake.saturating_add(waited)))
                .max(waited.min(MAX_SILENCE_FOR_ADDING));
            let silence = candor_cluster::silence_of(&*self.0).unwrap_or_default();
            if self.has_hung_up() {
                return false;
            } else if silence < allowed {
                return true;
            } else if look == 0 {
                self.watch();
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
        false
    }

    /// A closed socket's kernel still answers probes, and `hyper` sees no close behind unread input.
    fn has_hung_up(&self) -> bool {
        let mut watched = [PollFd::new(&*self.0, PollFlags::RDHUP)];
        retry_on_intr(|| poll(&mut watched, Some(&Timespec::default()))) != Ok(0)
    }

    fn watch(&self) {
        // It fails only for a connection that has ended.
        _ = self.0.set_tcp_keepalive(&CLOSE_WATCH);
    }
}

/// `socket` is the one beneath the stream.
pub async fn serve(stream: impl Transport, socket: Socket, router: Router) -> hyper::Result<()> {
    let (router, connection) = (TowerToHyperService::new(router), Connection(socket.into()));
    let service = service_fn(move |mut request: Request<_>| {
        request.extensions_mut().insert(connection.clone());
        let (began, response) = (Instant::now(), router.call(request));
        async move {
            let Ok(mut response) = response.await;
            if began.elapsed() >= SLOW_REQUEST {
                let close = HeaderValue::from_static("close");
                response.headers_mut().insert(CONNECTION, close);
            }
            // Or a client that pipelines its requests would keep a thread from the mail.
            tokio::task::yield_now().await;
            io::Result::Ok(response)
        }
    });
    hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .serve_connection(TokioIo::new(stream), service)
        .await
}
