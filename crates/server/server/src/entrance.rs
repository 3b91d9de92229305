//! What comes between accepting a connection and its session: who may enter, and TLS.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use candor_config::Network;
use candor_login::{Gate, Visitor};
use candor_protocol::{Kickable, Transport};
use candor_service::HostService;
use candor_tls::Acceptor;
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::parting::hang_up;
use super::proxy::find_client;
use super::seldom::Seldom;
use super::stream::ClientStream;

const FIRST_BYTE_PATIENCE: Duration = Duration::from_secs(15);
const FAREWELL_PATIENCE: Duration = Duration::from_secs(1);
const FAREWELL_BYTES: u64 = 64 << 10;
/// The type of a TLS handshake's record, with which no HTTP request starts.
const TLS_HANDSHAKE: u8 = 22;

/// Not a 554: a list that lacks one of the provider's own servers must not bounce mail.
pub const NOT_LISTED: &str = "421 4.7.1 Your address is not among this server's lmtp_networks\r\n";
const NEEDS_HTTPS: &str = "HTTP/1.1 400 Bad Request\r\nconnection: close\r\n\
                           content-type: application/json\r\n\r\n\
                           {\"error\": \"this port speaks HTTPS only\"}\n";

/// For a port on which TLS comes first.
async fn with_implicit_tls(stream: TcpStream, tls: Option<Acceptor>) -> Option<ClientStream> {
    let mut stream = ClientStream::Clear(stream, tls);
    stream.start_tls().await.ok().map(|()| stream)
}

/// POP3 and ManageSieve have one too.
#[derive(Clone)]
pub struct ImapEntrance {
    pub proxies: Vec<Network>,
    pub gate: Arc<Gate<HostService>>,
    pub tls: Option<Acceptor>,
    /// For a client whose address has too many connections.
    pub crowded: &'static str,
}

impl ImapEntrance {
    pub async fn admit(
        &self,
        mut stream: TcpStream,
        peer: SocketAddr,
        starts_with_tls: bool,
    ) -> Option<(Kickable<ClientStream>, SocketAddr, Visitor<HostService>)> {
        let client = find_client(&self.proxies, &mut stream, peer).await?;
        // Before the handshake, so that those that stall count too.
        let Some(visitor) = self.gate.admit(client.ip()) else {
            if !starts_with_tls {
                let _ = rustix::io::write(&stream, self.crowded.as_bytes());
            }
            hang_up(&stream);
            return None;
        };
        let stream = match starts_with_tls {
            true => with_implicit_tls(stream, self.tls.clone()).await?,
            false => ClientStream::Clear(stream, self.tls.clone()),
        };
        Some((Kickable::new(stream, visitor.kick()), client, visitor))
    }
}

#[derive(Clone)]
pub struct LmtpEntrance {
    pub proxies: Vec<Network>,
    pub networks: Vec<Network>,
    pub tls: Option<Acceptor>,
    /// For a client that is not among `networks`.
    pub not_listed: &'static str,
}

impl LmtpEntrance {
    pub async fn admit(
        &self,
        mut stream: TcpStream,
        peer: SocketAddr,
    ) -> Option<(ClientStream, SocketAddr)> {
        let client = find_client(&self.proxies, &mut stream, peer).await?;
        if self.networks.iter().any(|it| it.contains(client.ip())) {
            return Some((ClientStream::Clear(stream, self.tls.clone()), client));
        }
        // A new socket has room for one line, so a stranger holds no place among the connections.
        let _ = rustix::io::write(&stream, self.not_listed.as_bytes());
        static WARNING: Seldom = Seldom::new();
        if WARNING.is_due() {
            tracing::warn!(%client, "refused an LMTP client that is not among lmtp_networks");
        }
        None
    }
}

pub struct SaslEntrance {
    pub networks: Vec<Network>,
    pub gate: Arc<Gate<HostService>>,
}

impl SaslEntrance {
    pub fn admit(&self, stream: &TcpStream, peer: SocketAddr) -> Option<Visitor<HostService>> {
        // Any close is then a reset. Postfix notices that at its next write, and connects again.
        // After a plain close it would fail one more login, which may be another user's.
        SockRef::from(stream)
            .set_linger(Some(Duration::ZERO))
            .ok()?;
        let is_listed = self.networks.iter().any(|it| it.contains(peer.ip()));
        static WARNING: Seldom = Seldom::new();
        if !is_listed && WARNING.is_due() {
            tracing::warn!(%peer, "refused a SASL client that is not among auth.sasl.networks");
        }
        is_listed.then(|| self.gate.admit_mail_server(peer.ip()))
    }
}

#[derive(Clone)]
pub struct AdminEntrance {
    pub tls: Option<Acceptor>,
    pub allows_cleartext: bool,
}

impl AdminEntrance {
    /// Not even `/healthz` answers in the clear, or a client would go on to send its token.
    pub async fn admit(self, mut stream: TcpStream) -> Option<ClientStream> {
        if self.tls.is_some() {
            let mut first = [0];
            let peek = timeout(FIRST_BYTE_PATIENCE, stream.peek(&mut first));
            peek.await.ok()?.ok()?;
            if first == [TLS_HANDSHAKE] {
                return with_implicit_tls(stream, self.tls).await;
            }
        }
        if self.allows_cleartext {
            return Some(ClientStream::Clear(stream, None));
        }
        let refuse = async {
            stream.write_all(NEEDS_HTTPS.as_bytes()).await?;
            stream.shutdown().await?;
            // Closing with the request unread would reset the connection, and lose the answer.
            tokio::io::copy(&mut stream.take(FAREWELL_BYTES), &mut tokio::io::sink()).await
        };
        let _ = timeout(FAREWELL_PATIENCE, refuse).await;
        None
    }
}
