//! `[auth]`: the ways to log in, beyond an account's own password.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use candor_auth::{ldap, oauth};
use candor_mail::Address;
use serde::{Deserialize, Serialize};

use super::{Network, Security};

const HINT: &str =
    "# An [auth] table adds master users, trusted networks, LDAP, OAuth and SASL for Postfix.
# See docs/operating/accounts.md.
";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Auth {
    /// Accounts that may log in as any other.
    pub master_users: Vec<Address>,
    /// Webmail hosts, which may name their clients.
    pub trusted_networks: Vec<Network>,
    /// At the first login that LDAP or a token vouches for.
    // Saves adding each user by hand (not measured). Off, since anyone in the directory would get a
    // mailbox, also after `user delete`. Turn it on if the directory lists just the mail users. See
    // journal/other-ways-to-log-in.md and journal/bugs/ldap-took-other-spellings.md.
    pub create_accounts: bool,
    pub ldap: Option<ldap::Settings>,
    pub oauth: Option<oauth::Settings>,
    pub sasl: Option<Sasl>,
}

/// The port for Dovecot's authentication protocol.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sasl {
    /// Where Postfix asks about logins.
    pub listen: SocketAddr,
    /// Who may ask. By default, this host.
    #[serde(default = "loopback")]
    pub networks: Vec<Network>,
    /// The protocol has no TLS, so this must be set for any address but loopback.
    // Lets a Postfix on another host check logins. Off, since their passwords would cross the
    // network in the clear. Turn it on only on a trusted network. Nothing was measured. The port is
    // in journal/other-ways-to-log-in.md.
    #[serde(default)]
    pub cleartext: bool,
}

fn loopback() -> Vec<Network> {
    Security::default().lmtp_networks
}

impl Auth {
    /// Relative paths start at `folder`.
    pub(super) fn checked(mut self, folder: &Path) -> Result<Self, String> {
        let place = |path: &mut Option<PathBuf>| *path = path.take().map(|it| folder.join(it));
        if let Some(ldap) = &mut self.ldap {
            ldap.check().map_err(|why| format!("[auth.ldap]: {why}"))?;
            place(&mut ldap.ca);
        }
        if let Some(oauth) = &mut self.oauth {
            (oauth.check()).map_err(|why| format!("[auth.oauth]: {why}"))?;
            place(&mut oauth.ca);
            place(&mut oauth.keys_file);
        }
        if (self.sasl.as_ref()).is_some_and(|it| !it.listen.ip().is_loopback() && !it.cleartext) {
            return Err(
                "[auth.sasl]: this port has no TLS. Listen on loopback, or set \
                        cleartext = true if the network is private"
                    .into(),
            );
        }
        Ok(self)
    }

    pub(super) fn to_toml(&self) -> String {
        if *self == Self::default() {
            return HINT.into();
        }
        let table = std::collections::BTreeMap::from([("auth", self)]);
        toml::to_string(&table).expect("settings that were read from TOML can be written")
    }
}
