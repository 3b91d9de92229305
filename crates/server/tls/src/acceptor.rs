//! TLS 1.2 and 1.3 for a port whose clients show no certificate.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use rustls::ServerConfig;
use rustls::server::ResolvesServerCert;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;
use tokio_rustls::TlsStream;

use crate::by_name::{NamedCertificates, NamedPair, Resolver};
use crate::handshakes::Handshakes;
use crate::material::{Material, accepting_provider};
use crate::reload::Loaded;
use crate::{PairFiles, Reload, TicketKeys, TlsError, tickets};

const HURRIED_TIME_LIMIT: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct Acceptor {
    config: Arc<dyn Fn() -> Arc<ServerConfig> + Send + Sync>,
    files: Arc<dyn Reload>,
    handshakes: Arc<Handshakes>,
    ticket_keys: Option<TicketKeys>,
    is_hurried: Arc<dyn Fn() -> bool + Send + Sync>,
}

impl Acceptor {
    /// Its handshakes never take more than `threads` cores.
    pub fn load(
        files: PairFiles,
        others: Arc<NamedCertificates>,
        threads: usize,
    ) -> Result<Self, TlsError> {
        let own = Some(files.clone());
        let build = move |material: &Material| {
            let (usual, others) = (NamedPair::new(material, &files)?.into(), others.clone());
            Ok(open_to_all(Arc::new(Resolver { usual, others })))
        };
        Self::new(Loaded::new(None, own, build)?, |it| it, threads)
    }

    pub(crate) fn new<T: Send + Sync + 'static>(
        loaded: Arc<Loaded<T>>,
        pick: fn(&T) -> &Arc<ServerConfig>,
        threads: usize,
    ) -> Result<Self, TlsError> {
        Ok(Self {
            files: loaded.clone(),
            config: Arc::new(move || pick(&loaded.get()).clone()),
            handshakes: Arc::new(Handshakes::start(threads)?),
            ticket_keys: None,
            is_hurried: Arc::new(|| false),
        })
    }

    /// The same certificate, for a port that must not queue behind this one's handshakes.
    pub fn with_own_thread(&self) -> Result<Self, TlsError> {
        Ok(Self {
            handshakes: Arc::new(Handshakes::start(1)?),
            ..self.clone()
        })
    }

    /// Sessions of TLS 1.3 then resume on any server that has these keys.
    pub fn with_ticket_keys(self, keys: TicketKeys) -> Self {
        let ticket_keys = Some(keys);
        Self {
            ticket_keys,
            ..self
        }
    }

    /// While `is_hurried` says so, a handshake that has waited long for a thread is given up. One that
    /// has begun is finished, since its work is done and its client would only ask for it again.
    pub fn hurried_when(self, is_hurried: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        let is_hurried = Arc::new(is_hurried);
        Self { is_hurried, ..self }
    }

    pub fn files(&self) -> Arc<dyn Reload> {
        self.files.clone()
    }

    /// Ends within a time limit.
    pub async fn accept<S>(&self, stream: S) -> io::Result<TlsStream<S>>
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let config = match &self.ticket_keys {
            Some(keys) => tickets::for_one_connection(&(self.config)(), keys),
            None => (self.config)(),
        };
        let has_begun = Arc::new(AtomicBool::new(false));
        let mut handshake = pin!(self.handshakes.accept(config, stream, has_begun.clone()));
        loop {
            match timeout(HURRIED_TIME_LIMIT, &mut handshake).await {
                Ok(result) => return result,
                Err(_) if has_begun.load(Relaxed) => return handshake.await,
                Err(elapsed) if (self.is_hurried)() => return Err(elapsed.into()),
                Err(_) => {}
            }
        }
    }
}

pub fn open_to_all(resolver: Arc<dyn ResolvesServerCert>) -> Arc<ServerConfig> {
    let config = ServerConfig::builder_with_provider(accepting_provider())
        .with_safe_default_protocol_versions()
        .expect("ring supports the default versions")
        .with_no_client_auth()
        .with_cert_resolver(resolver);
    Arc::new(config)
}
