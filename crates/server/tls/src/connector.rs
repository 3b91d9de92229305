//! The client's side of TLS.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, io};

use rustls::client::{Resumption, WantsClientCert};
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::{TlsConnector, TlsStream};

use crate::material::{Material, provider};
use crate::reload::Loaded;
use crate::{PairFiles, Reload, TlsError, dateless};

/// For a gRPC service that the cluster cannot do without. Dates are not checked: see `dateless`.
#[derive(Clone)]
pub struct Connector(Arc<Loaded<ClientConfig>>);

impl Connector {
    pub fn load(ca: PathBuf, own: Option<PairFiles>) -> Result<Self, TlsError> {
        let (ca_file, own_files) = (Some(ca.clone()), own.clone());
        let build = move |material: &Material| {
            let builder = dateless_client(material.roots(&ca)?);
            let mut config = match &own {
                Some(own) => builder.with_client_cert_resolver(material.pair(own)?),
                None => builder.with_no_client_auth(),
            };
            config.alpn_protocols = vec![b"h2".to_vec()];
            config.resumption = Resumption::disabled();
            Ok(config)
        };
        Loaded::new(ca_file, own_files, build).map(Self)
    }

    pub fn files(&self) -> Arc<dyn Reload> {
        self.0.clone()
    }

    /// The caller bounds the time.
    pub async fn connect<S>(&self, host: &str, stream: S) -> io::Result<TlsStream<S>>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        connect(self.0.get(), host, stream).await
    }
}

impl fmt::Debug for Connector {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Connector(..)")
    }
}

/// Where Debian and Red Hat keep the CAs that the system trusts.
const SYSTEM_CAS: [&str; 2] = [
    "/etc/ssl/certs/ca-certificates.crt",
    "/etc/pki/tls/certs/ca-bundle.crt",
];

pub fn system_cas<'a>() -> Option<&'a Path> {
    SYSTEM_CAS.into_iter().map(Path::new).find(|it| it.exists())
}

/// For the command line. It trusts these CAs alone, and checks dates.
pub fn verifying_client(ca: Option<&Path>) -> Result<ClientConfig, TlsError> {
    let roots = match ca {
        Some(ca) => Material::read(&[ca.to_owned()])?.roots(ca)?,
        None => Arc::new(RootCertStore::empty()),
    };
    Ok(client().with_root_certificates(roots).with_no_client_auth())
}

fn client() -> ConfigBuilder<ClientConfig, rustls::WantsVerifier> {
    (ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions())
        .expect("ring supports the default versions")
}

pub fn dateless_client(roots: Arc<RootCertStore>) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    (client().dangerous()).with_custom_certificate_verifier(dateless::servers(roots))
}

pub async fn connect<S>(
    config: Arc<ClientConfig>,
    name: &str,
    stream: S,
) -> io::Result<TlsStream<S>>
where
    S: AsyncRead + AsyncWrite + Unpin,
{
    let name = ServerName::try_from(name.to_owned()).map_err(io::Error::other)?;
    Ok(TlsConnector::from(config)
        .connect(name, stream)
        .await?
        .into())
}
