//! TLS 1.3 between nodes, each of which shows a certificate from the cluster's CA.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use rustls::client::{Resumption, verify_server_name};
use rustls::pki_types::{ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::version::TLS13;
use rustls::{ClientConfig, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsStream;

use crate::acceptor::open_to_all;
use crate::connector::{connect, dateless_client};
use crate::material::{Material, accepting_provider};
use crate::reload::Loaded;
use crate::{Acceptor, PairFiles, Reload, TlsError, dateless};

/// For verifiers that ignore it.
const UNUSED_TIME: UnixTime = UnixTime::since_unix_epoch(Duration::ZERO);

#[derive(Clone)]
pub struct Mutual {
    configs: Arc<Loaded<Configs>>,
    acceptor: Acceptor,
}

struct Configs {
    dialling: Arc<ClientConfig>,
    accepting: Arc<ServerConfig>,
    open: Arc<ServerConfig>,
}

impl Mutual {
    /// Refuses, now and at each reload, a certificate that peers would not take for `name`.
    pub fn load(ca: PathBuf, own: PairFiles, name: String) -> Result<Self, TlsError> {
        let (ca_file, own_files) = (Some(ca.clone()), Some(own.clone()));
        let build = move |material: &Material| Configs::new(material, &ca, &own, &name);
        let configs = Loaded::new(ca_file, own_files, build)?;
        let acceptor = Acceptor::new(configs.clone(), |it| &it.accepting, 1)?;
        Ok(Self { configs, acceptor })
    }

    /// Shows the same certificate on another port, to clients that have none.
    pub fn acceptor(&self) -> Result<Acceptor, TlsError> {
        Acceptor::new(self.configs.clone(), |it| &it.open, 1)
    }

    pub fn files(&self) -> Arc<dyn Reload> {
        self.configs.clone()
    }

    /// Succeeds only with the holder of `name`. The caller bounds the time.
    pub async fn dial<S>(&self, name: &str, stream: S) -> io::Result<TlsStream<S>>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        connect(self.configs.get().dialling.clone(), name, stream).await
    }

    /// Succeeds with any holder of a certificate from the CA. [`has_name`] tells which.
    pub async fn accept<S>(&self, stream: S) -> io::Result<TlsStream<S>>
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        self.acceptor.accept(stream).await
    }
}

impl fmt::Debug for Mutual {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Mutual(..)")
    }
}

/// Whether the other end's certificate is good for `name`.
pub fn has_name<S>(stream: &TlsStream<S>, name: &str) -> bool {
    let check = || {
        let certificate = stream.get_ref().1.peer_certificates()?.first()?;
        let certificate = ParsedCertificate::try_from(certificate).ok()?;
        verify_server_name(&certificate, &ServerName::try_from(name).ok()?).ok()
    };
    check().is_some()
}

impl Configs {
    fn new(material: &Material, ca: &Path, own: &PairFiles, name: &str) -> Result<Self, TlsError> {
        let (roots, pair) = (material.roots(ca)?, material.pair(own)?);
        let (servers, clients) = (
            dateless::servers(roots.clone()),
            dateless::clients(roots.clone()),
        );

        let chain = material.certificates(&own.certificate)?;
        let check_own = || {
            let name =
                ServerName::try_from(name).map_err(|_| rustls::Error::UnsupportedNameType)?;
            servers.verify_server_cert(&chain[0], &chain[1..], &name, &[], UNUSED_TIME)?;
            clients.verify_client_cert(&chain[0], &chain[1..], UNUSED_TIME)
        };
        check_own().map_err(|cause| TlsError::NotForThisNode {
            certificate: own.certificate.clone(),
            ca: ca.to_owned(),
            name: name.to_owned(),
            cause: cause.into(),
        })?;

        // Resumed sessions would bring the wall clock back in, and links are made seldom.
        let mut dialling = dateless_client(roots).with_client_cert_resolver(pair.clone());
        dialling.resumption = Resumption::disabled();
        let mut accepting = ServerConfig::builder_with_provider(accepting_provider())
            .with_protocol_versions(&[&TLS13])
            .expect("ring supports TLS 1.3")
            .with_client_cert_verifier(clients)
            .with_cert_resolver(pair.clone());
        accepting.send_tls13_tickets = 0;
        Ok(Self {
            dialling: Arc::new(dialling),
            accepting: Arc::new(accepting),
            open: open_to_all(pair),
        })
    }
}
