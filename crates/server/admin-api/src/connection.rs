//! One client's connection. A request is dropped when that closes, so that a change to an account
//! is not sent on after its client has gone (I11).

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::{Duration, Instant};

use axum::Router;
use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, Method, Request};
use candor_host::Host;
use candor_protocol::Transport;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::{Socket, TcpKeepalive};
use tokio::time::Sleep;

const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// What a client has sent behind a request that took this long is too old to be run.
const SLOW_REQUEST: Duration = Duration::from_secs(2);
/// After this silence, deleting an account waits until the kernel has heard from the client again.
const MAX_SILENCE_TO_DELETE: Duration = Duration::from_millis(100);
/// HTTP has no way to ask whether a client is still there, so the kernel does.
const CLOSE_WATCH: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(1))
    .with_interval(Duration::from_secs(1))
    .with_retries(2);
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// Longer than [`CLOSE_WATCH`] takes to end the connection.
const MAX_LOOKS: u32 = 500;

/// `socket` is the one beneath the stream.
pub async fn serve(
    stream: impl Transport,
    socket: Socket,
    router: Router,
    host: Host,
) -> hyper::Result<()> {
    let (router, socket) = (TowerToHyperService::new(router), Arc::new(socket));
    let service = service_fn(move |request| {
        let is_watched = edits_an_account(&request);
        if is_watched {
            // It fails only for a connection that has ended.
            _ = socket.set_tcp_keepalive(&CLOSE_WATCH);
        }
        let max_silence = match deletes_an_account(&request) {
            true => MAX_SILENCE_TO_DELETE,
            false => SLOW_REQUEST,
        };
        let (began, response) = (Instant::now(), router.call(request));
        let (socket, host) = (socket.clone(), host.clone());
        let is_heard = move || {
            !is_watched
                || candor_cluster::silence_of(&*socket).unwrap_or_default()
                    < max_silence.min(host.surely_awake())
        };
        async move {
            let Ok(mut response) = only_while(is_heard, response).await?;
            if began.elapsed() >= SLOW_REQUEST {
                let close = HeaderValue::from_static("close");
                response.headers_mut().insert(CONNECTION, close);
            }
            io::Result::Ok(response)
        }
    });
    hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .serve_connection(TokioIo::new(stream), service)
        .await
}

/// A node that was paused or frozen must not go on before the kernel has asked for the client again.
async fn only_while<T>(
    is_heard: impl Fn() -> bool,
    work: impl Future<Output = T>,
) -> io::Result<T> {
    let (mut work, mut pause, mut looks) = (pin!(work), None::<Pin<Box<Sleep>>>, 0);
    poll_fn(|context| {
        while !is_heard() {
            let sleep = pause.get_or_insert_with(|| Box::pin(tokio::time::sleep(LOOK_EVERY)));
            ready!(sleep.as_mut().poll(context));
            (pause, looks) = (None, looks + 1);
            if looks == MAX_LOOKS {
                return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
            }
        }
        looks = 0;
        work.as_mut().poll(context).map(Ok)
    })
    .await
}

fn deletes_an_account<B>(request: &Request<B>) -> bool {
    let rest = request.uri().path().strip_prefix("/v1/users/");
    request.method() == Method::DELETE && rest.is_some_and(|it| !it.contains('/'))
}

/// Transfers and restores are long, and must outlast a few lost packets.
fn edits_an_account<B>(request: &Request<B>) -> bool {
    let rest = request.uri().path().strip_prefix("/v1/users/");
    request.method() != Method::GET
        && rest.is_some_and(|it| !matches!(it.split('/').nth(1), Some("transfer" | "restore")))
}
