//! Whose word counts at a login, beside the account's own record.

use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::Context;
use candor_auth::ldap::Directory;
use candor_auth::oauth::{Issuer, Keys};
use candor_config::{Auth, Network};
use candor_mail::Address;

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
            candor_tls::verifying_client(ca.as_deref().or(candor_tls::system_cas()))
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

    pub fn oauth_keys(&self) -> Option<Keys> {
        self.issuer.as_ref().map(|it| it.keys().clone())
    }

    pub fn trusts(&self, address: IpAddr) -> bool {
        self.trusted_networks.iter().any(|it| it.contains(address))
    }
}
