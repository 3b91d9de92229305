//! `[listen]`: the addresses of a node's ports.

use std::net::SocketAddr;

use serde::Deserialize;
use toml::Spanned;

use super::Listen;
use super::read::{Mistake, refuse};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ListenTable {
    /// IMAP, with STARTTLS.
    imap: Spanned<SocketAddr>,
    /// IMAP with TLS from the first byte.
    pub imaps: Option<Spanned<SocketAddr>>,
    /// ManageSieve.
    sieve: Option<Spanned<SocketAddr>>,
    /// POP3, with STLS.
    pop3: Option<Spanned<SocketAddr>>,
    /// POP3 with TLS from the first byte.
    pub pop3s: Option<Spanned<SocketAddr>>,
    /// Deliveries.
    lmtp: Spanned<SocketAddr>,
    /// Postfix's socketmap and policy requests about recipients, from `lmtp_networks`.
    lookups: Option<Spanned<SocketAddr>>,
    /// The admin API and the metrics.
    admin: Spanned<SocketAddr>,
    /// Links from the other nodes.
    peer: Spanned<SocketAddr>,
}

impl ListenTable {
    pub fn check(&self) -> Result<Listen, Mistake> {
        let always = [&self.imap, &self.lmtp, &self.admin, &self.peer];
        let all: Vec<_> = always
            .into_iter()
            .chain(&self.imaps)
            .chain(&self.sieve)
            .chain(&self.pop3)
            .chain(&self.pop3s)
            .chain(&self.lookups)
            .collect();
        for (index, address) in all.iter().enumerate() {
            if address.get_ref().port() == 0 {
                return refuse(address, "nobody could find port 0");
            }
            if all[..index].contains(address) {
                return refuse(address, "another listener has this address");
            }
        }
        let [imap, lmtp, admin, peer] = always.map(|address| *address.get_ref());
        Ok(Listen {
            imap,
            imaps: self.imaps.as_ref().map(|address| *address.get_ref()),
            pop3: self.pop3.as_ref().map(|address| *address.get_ref()),
            pop3s: self.pop3s.as_ref().map(|address| *address.get_ref()),
            sieve: self.sieve.as_ref().map(|address| *address.get_ref()),
            lmtp,
            lookups: self.lookups.as_ref().map(|address| *address.get_ref()),
            admin,
            peer,
        })
    }
}
