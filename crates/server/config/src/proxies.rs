//! `[proxies]`: whose word is taken for a client's address.

use serde::Deserialize;
use toml::Value;

use super::Network;

#[derive(Clone, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Proxies {
    /// Your load balancers. Their connections must begin with a PROXY header.
    pub imap_proxies: Vec<Network>,
    /// The same for LMTP.
    pub lmtp_proxies: Vec<Network>,
}

impl Proxies {
    pub(super) fn to_toml(&self) -> String {
        let list =
            |list: &[Network]| Value::from(Vec::from_iter(list.iter().map(Network::to_string)));
        format!(
            "[proxies]
# Connections from these networks must begin with a PROXY header, of version 1 or 2, and the
# address in it is taken for the client's. So list your own load balancers alone.
imap_proxies = {}
lmtp_proxies = {}
",
            list(&self.imap_proxies),
            list(&self.lmtp_proxies)
        )
    }
}
