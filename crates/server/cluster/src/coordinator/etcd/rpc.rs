//! The calls that we make to one member of etcd.

use std::error::Error;
use std::io;

use candor_tls::{Connector, TlsStream};
use hyper_util::rt::TokioIo;
use prost::Message;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;
use tonic::client::Grpc;
use tonic::metadata::MetadataValue;
use tonic::transport::{Channel, Endpoint, Uri};
use tonic::{Request, Status, Streaming};
use tonic_prost::ProstCodec;

use super::messages::{
    CompactionRequest, CompactionResponse, RangeRequest, RangeResponse, StatusRequest,
    StatusResponse, TxnRequest, TxnResponse, WatchRequest, WatchResponse,
};
use crate::coordinator::backend::MAX_MESSAGE_BYTES;
use crate::destination::Destination;

#[derive(Clone)]
pub struct Connection(Grpc<Channel>);

impl Connection {
    /// It connects on first use.
    pub fn new(endpoint: &Endpoint, address: Destination, tls: Option<Connector>) -> Self {
        let channel = match tls {
            // tonic's own TLS would neither reload certificates nor leave the wall clock out.
            Some(tls) => endpoint.connect_with_connector_lazy(tower::service_fn(move |uri| {
                connect_with_tls(address.clone(), tls.clone(), uri)
            })),
            None => endpoint.connect_with_connector_lazy(tower::service_fn(move |_| {
                let address = address.clone();
                async move { connect(address).await.map(TokioIo::new) }
            })),
        };
        Self(Grpc::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES))
    }

    pub async fn range(&mut self, range: RangeRequest) -> Result<RangeResponse, Status> {
        self.unary("/etcdserverpb.KV/Range", range).await
    }

    pub async fn txn(&mut self, txn: TxnRequest) -> Result<TxnResponse, Status> {
        self.unary("/etcdserverpb.KV/Txn", txn).await
    }

    pub async fn status(&mut self) -> Result<StatusResponse, Status> {
        (self.unary("/etcdserverpb.Maintenance/Status", StatusRequest {})).await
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
        let response = self.0.streaming(request, path, ProstCodec::default());
        Ok(response.await?.into_inner())
    }

    async fn unary<Sent: Message + 'static, Received: Message + Default + 'static>(
        &mut self,
        path: &'static str,
        message: Sent,
    ) -> Result<Received, Status> {
        self.ready().await?;
        let (request, path) = (needing_leader(message), path.parse().expect("a valid path"));
        let response = self.0.unary(request, path, ProstCodec::default());
        Ok(response.await?.into_inner())
    }

    async fn ready(&mut self) -> Result<(), Status> {
        let ready = self.0.ready().await;
        ready.map_err(|error| Status::from_error(error.into()))
    }
}

async fn connect(address: Destination) -> io::Result<TcpStream> {
    let stream = address.connect().await?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

async fn connect_with_tls(
    address: Destination,
    tls: Connector,
    uri: Uri,
) -> io::Result<TokioIo<TlsStream<TcpStream>>> {
    let host = uri.host().ok_or(io::ErrorKind::InvalidInput)?;
    let host = host.trim_matches(['[', ']']);
    tls.connect(host, connect(address).await?)
        .await
        .map(TokioIo::new)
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
