//! The listener at which Postfix asks about recipients. It is open to those who may deliver.

use std::net::SocketAddr;
use std::sync::Arc;

use candor_protocol::lmtp;
use candor_service::HostService;

use super::entrance::LmtpEntrance;
use super::listener::{Door, bind_when_free};

/// Postfix has up to two for each `smtpd` process.
pub const CONNECTIONS: u64 = 2048;
/// Neither protocol has a greeting. Postfix puts mail off when a connection closes.
pub const REFUSAL: &str = "";

pub async fn serve(
    address: SocketAddr,
    entrance: Arc<LmtpEntrance>,
    settings: Arc<lmtp::Settings>,
    service: HostService,
) {
    let host = service.host.clone();
    let door = Door {
        listener: bind_when_free(address, "lookups").await,
        limit: CONNECTIONS,
        refusal: REFUSAL,
        admission: Some((host, candor_host::Client::MailServer)),
        connections: Default::default(),
    };
    let shared = (entrance, settings, service);
    let session = move |stream, peer| {
        let (entrance, settings, service) = shared.clone();
        async move {
            if let Some((stream, _)) = entrance.admit(stream, peer).await {
                lmtp::lookups::serve(stream, settings, service).await;
            }
        }
    };
    door.serve(session).await;
}
