//! Whose word counts at a login, beside the account's own record.

use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::Context;
use candor_auth::ldap::Directory;
use candor_auth::oauth::Issuer;
use candor_config::{Auth, Network};
use candor_mail::Address;

/// Where Debian and Red Hat keep the CAs that the system trusts.
const SYSTEM_CAS: [&str; 2] = [
    "/etc/ssl/certs/ca-certificates.crt",
    "/etc/pki/tls/certs/ca-bundle.crt",
];

#[derive(Default)]
pub struct Authorities {
    pub masters: Vec<Address>,
    pub trusted_networks: Vec<Network>,
    pub creates_accounts: bool,
    pub directory: Option<Directory>,
    pub issuer: Option<Issuer>,
}

impl Authorities {
    /// Waits for no server.
    pub fn start(settings: &Auth) -> anyhow::Result<Self> {
        let trusting = |ca: &Option<PathBuf>| {
            let system = SYSTEM_CAS.into_iter().map(Path::new).find(|it| it.exists());
            candor_tls::verifying_client(ca.as_deref().or(system))
        };
        let directory = (settings.ldap.as_ref())
            .map(|it| anyhow::Ok(Directory::new(it.clone(), trusting(&it.ca)?)?));
        let issuer = (settings.oauth.as_ref())
            .map(|it| anyhow::Ok(Issuer::start(it.clone(), trusting(&it.ca)?)?));
        Ok(Self {
            masters: settings.master_users.clone(),
            trusted_networks: settings.trusted_networks.clone(),
            creates_accounts: settings.create_accounts,
            directory: directory.transpose().context("[auth.ldap]")?,
            issuer: issuer.transpose().context("[auth.oauth]")?,
        })
    }

    pub fn trusts(&self, address: IpAddr) -> bool {
        self.trusted_networks.iter().any(|it| it.contains(address))
    }
}
