//! The calls that we make to one member of etcd.

use std::error::Error;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use candor_tls::{Connector, TlsStream};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use prost::Message;
use tokio::net::TcpStream;
use tokio::sync::{OnceCell, mpsc};
use tokio::time::{Instant, sleep};
use tokio_stream::wrappers::ReceiverStream;
use tonic::client::Grpc;
use tonic::metadata::MetadataValue;
use tonic::transport::{Channel, Endpoint, Uri};
use tonic::{Code, Request, Status, Streaming};
use tonic_prost::ProstCodec;

use super::messages::{
    CompactionRequest, CompactionResponse, RangeRequest, RangeResponse, StatusRequest,
    StatusResponse, TxnRequest, TxnResponse, WatchRequest, WatchResponse,
};
use super::vote::{ClusterId, Identity};
use crate::coordinator::backend::{ConnectionCount, MAX_MESSAGE_BYTES};
use crate::coordinator::records::ROOT;

const STATUS_PATH: &str = "/etcdserverpb.Maintenance/Status";
const RANGE_PATH: &str = "/etcdserverpb.KV/Range";

const PROBE_AFTER: Duration = Duration::from_millis(400);
const SILENCE_LIMIT: Duration = Duration::from_secs(1);

/// One TCP connection. It is never made again, since another server may have taken the address.
#[derive(Clone)]
pub struct Connection {
    grpc: Grpc<Channel>,
    /// How often tonic has asked for a socket. It gets only the first.
    dials: Arc<AtomicU32>,
    identity: Arc<OnceCell<Identity>>,
    /// When the first call since the last answer began.
    unanswered_since: Arc<Mutex<Option<Instant>>>,
}

impl Connection {
    /// It connects on first use.
    pub fn new(
        endpoint: &Endpoint,
        address: SocketAddr,
        tls: Option<Connector>,
        made: ConnectionCount,
    ) -> Self {
        let dials = Arc::new(AtomicU32::new(0));
        let counter = dials.clone();
        let dial = move || connect_once(address, counter.clone(), made.clone());
        let channel = match tls {
            // tonic's own TLS would neither reload certificates nor leave the wall clock out.
            Some(tls) => endpoint.connect_with_connector_lazy(tower::service_fn(move |uri| {
                connect_with_tls(dial(), tls.clone(), uri)
            })),
            None => endpoint.connect_with_connector_lazy(tower::service_fn(move |_| {
                let socket = dial();
                async move { socket.await.map(TokioIo::new) }
            })),
        };
        Self {
            grpc: Grpc::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES),
            dials,
            identity: Arc::default(),
            unanswered_since: Arc::default(),
        }
    }

    pub fn has_ended(&self) -> bool {
        self.dials.load(Ordering::Relaxed) > 1
    }

    /// A member that is merely slow has answered the probe that follows a late call.
    pub fn is_silent(&self) -> bool {
        (self.unanswered_since.lock()).is_some_and(|since| since.elapsed() >= SILENCE_LIMIT)
    }

    /// Asks only the first time.
    pub async fn identity(&self) -> Result<Identity, Status> {
        let ask = async || self.clone().identify().await;
        self.identity.get_or_try_init(ask).await.copied()
    }

    /// A member answers this without a leader too.
    pub async fn identify(&mut self) -> Result<Identity, Status> {
        let request = Request::new(StatusRequest {});
        let status: Option<StatusResponse> = unless_denied(self.send(STATUS_PATH, request).await)?;
        let (header, is_new) = match status {
            // Each revision takes an entry of the raft log, which `snapshot restore` begins anew.
            Some(it) if it.raft_index < it.header.revision.unsigned_abs() => (it.header, true),
            Some(it) => {
                // etcd's roles may keep it from telling.
                let found = unless_denied(self.first_of_our_keys().await);
                (
                    it.header,
                    !found.is_ok_and(|it| it.is_none_or(|it| !it.kvs.is_empty())),
                )
            }
            None => {
                let found = self.first_of_our_keys().await?;
                (found.header, found.kvs.is_empty())
            }
        };
        Ok(Identity {
            cluster: ClusterId(header.cluster_id),
            member: header.member_id,
            is_new,
        })
    }

    async fn first_of_our_keys(&mut self) -> Result<RangeResponse, Status> {
        let mut range_end = Vec::from(ROOT);
        *range_end.last_mut().expect("it ends in a slash") += 1;
        let first_key = Request::new(RangeRequest {
            key: ROOT.into(),
            range_end,
            limit: 1,
            serializable: true,
            keys_only: true,
            ..RangeRequest::default()
        });
        self.send(RANGE_PATH, first_key).await
    }

    pub async fn range(&mut self, range: RangeRequest) -> Result<RangeResponse, Status> {
        self.unary(RANGE_PATH, range).await
    }

    pub async fn txn(&mut self, txn: TxnRequest) -> Result<TxnResponse, Status> {
        self.unary("/etcdserverpb.KV/Txn", txn).await
    }

    /// `None` from the releases of etcd that keep this call for root.
    pub async fn status(&mut self) -> Result<Option<StatusResponse>, Status> {
        unless_denied(self.unary(STATUS_PATH, StatusRequest {}).await)
    }

    pub async fn compact(&mut self, revision: i64) -> Result<CompactionResponse, Status> {
        let request = CompactionRequest { revision };
        self.unary("/etcdserverpb.KV/Compact", request).await
    }

    pub async fn watch(
        &mut self,
        requests: mpsc::Receiver<WatchRequest>,
    ) -> Result<Streaming<WatchResponse>, Status> {
        self.ready().await?;
        let path = "/etcdserverpb.Watch/Watch".parse().expect("a valid path");
        let request = needing_leader(ReceiverStream::new(requests));
        let response = self.grpc.streaming(request, path, ProstCodec::default());
        Ok(response.await?.into_inner())
    }

    async fn unary<Sent: Message + 'static, Received: Message + Default + 'static>(
        &mut self,
        path: &'static str,
        message: Sent,
    ) -> Result<Received, Status> {
        let mut prober = self.clone();
        // This takes neither the leader nor the disk.
        let probe = async {
            sleep(PROBE_AFTER).await;
            let request = Request::new(StatusRequest {});
            drop(prober.send::<_, StatusResponse>(STATUS_PATH, request).await);
            std::future::pending().await
        };
        tokio::select! {
            answer = self.send(path, needing_leader(message)) => answer,
            never = probe => never,
        }
    }

    async fn send<Sent: Message + 'static, Received: Message + Default + 'static>(
        &mut self,
        path: &'static str,
        request: Request<Sent>,
    ) -> Result<Received, Status> {
        self.unanswered_since
            .lock()
            .get_or_insert_with(Instant::now);
        self.ready().await?;
        let path = path.parse().expect("a valid path");
        let response = self.grpc.unary(request, path, ProstCodec::default()).await;
        if response
            .as_ref()
            .err()
            .is_none_or(|it| it.code() == Code::PermissionDenied)
        {
            *self.unanswered_since.lock() = None;
        }
        Ok(response?.into_inner())
    }

    async fn ready(&mut self) -> Result<(), Status> {
        let ready = self.grpc.ready().await;
        ready.map_err(|error| Status::from_error(error.into()))
    }
}

fn unless_denied<T>(answer: Result<T, Status>) -> Result<Option<T>, Status> {
    match answer {
        Err(status) if status.code() == Code::PermissionDenied => Ok(None),
        answer => answer.map(Some),
    }
}

async fn connect_once(
    address: SocketAddr,
    dials: Arc<AtomicU32>,
    made: ConnectionCount,
) -> io::Result<TcpStream> {
    if dials.fetch_add(1, Ordering::Relaxed) > 0 {
        return Err(io::Error::other("the connection has ended"));
    }
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    made.raise();
    Ok(stream)
}

async fn connect_with_tls(
    socket: impl Future<Output = io::Result<TcpStream>>,
    tls: Connector,
    uri: Uri,
) -> io::Result<TokioIo<TlsStream<TcpStream>>> {
    let host = uri.host().ok_or(io::ErrorKind::InvalidInput)?;
    let host = host.trim_matches(['[', ']']);
    tls.connect(host, socket.await?).await.map(TokioIo::new)
}

/// A member that is cut off from its leader then refuses at once, where it would have hung.
fn needing_leader<T>(message: T) -> Request<T> {
    let mut request = Request::new(message);
    let yes = MetadataValue::from_static("true");
    request.metadata_mut().insert("hasleader", yes);
    request
}

/// The innermost cause is the one that helps, such as "connection refused".
pub fn explain(status: &Status) -> String {
    let causes = std::iter::successors(status.source(), |&cause| cause.source());
    let innermost = causes.last();
    innermost.map_or_else(|| status.message().to_owned(), ToString::to_string)
}
