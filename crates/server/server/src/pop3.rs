//! The POP3 listeners. They share IMAP's limit on connections, its proxies and its rules for logins.

use std::net::SocketAddr;
use std::sync::Arc;

use candor_admin_api::Connections;
use candor_protocol::pop3;
use candor_service::HostService;

use super::entrance::ImapEntrance;
use super::listener::{Door, bind_when_free};

pub const REFUSAL: &str = "-ERR [SYS/TEMP] Too many connections; try again later\r\n";

#[derive(Clone)]
pub struct Pop3 {
    pub entrance: Arc<ImapEntrance>,
    pub settings: pop3::Settings,
    pub service: HostService,
    pub limit: u64,
    pub connections: Connections,
}

impl Pop3 {
    pub async fn serve(self, address: SocketAddr, starts_with_tls: bool) {
        let host = self.service.host.clone();
        let door = Door {
            listener: bind_when_free(address, "POP3").await,
            limit: self.limit,
            refusal: if starts_with_tls { "" } else { REFUSAL },
            admission: Some((host, candor_host::Client::Person)),
            connections: self.connections.clone(),
        };
        let session = move |stream, peer| {
            let this = self.clone();
            async move {
                if let Some((stream, _, mut login)) =
                    this.entrance.admit(stream, peer, starts_with_tls).await
                {
                    login.set_protocol("pop3");
                    let service = this.service.under(login.master());
                    pop3::serve(stream, this.settings, service, login).await;
                }
            }
        };
        door.serve(session).await;
    }
}
