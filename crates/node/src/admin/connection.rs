//! One client's connection. A request is dropped when that closes, so that a change to an account
//! is not sent on after its client has gone (I11).

use std::convert::Infallible;
use std::time::{Duration, Instant};

use axum::Router;
use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, Method, Request};
use candor_protocol::Transport;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::{Socket, TcpKeepalive};

const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// What a client has sent behind a request that took this long is too old to be run.
const SLOW_REQUEST: Duration = Duration::from_secs(2);
/// HTTP has no way to ask whether a client is still there, so the kernel does.
const CLOSE_WATCH: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(1))
    .with_interval(Duration::from_secs(1))
    .with_retries(2);

/// `socket` is the one beneath the stream.
pub async fn serve(stream: impl Transport, socket: Socket, router: Router) -> hyper::Result<()> {
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |request| {
        if edits_an_account(&request) {
            // It fails only for a connection that has ended.
            _ = socket.set_tcp_keepalive(&CLOSE_WATCH);
        }
        let (began, response) = (Instant::now(), router.call(request));
        async move {
            let mut response = response.await?;
            if began.elapsed() >= SLOW_REQUEST {
                let close = HeaderValue::from_static("close");
                response.headers_mut().insert(CONNECTION, close);
            }
            Ok::<_, Infallible>(response)
        }
    });
    hyper::server::conn::http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .serve_connection(TokioIo::new(stream), service)
        .await
}

/// Transfers and restores are long, and must outlast a few lost packets.
fn edits_an_account<B>(request: &Request<B>) -> bool {
    let rest = request.uri().path().strip_prefix("/v1/users/");
    request.method() != Method::GET
        && rest.is_some_and(|it| !matches!(it.split('/').nth(1), Some("transfer" | "restore")))
}
