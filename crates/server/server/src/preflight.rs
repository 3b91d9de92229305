//! What can be known of a node's start without starting it.

use candor_admin_api::Certificates;
use candor_config::Config;
use candor_login::Authorities;

use crate::{doors, sieve, tls::NodeTls};

pub struct Preflight {
    pub certificates: Certificates,
    pub oauth_keys: Option<candor_auth::oauth::Keys>,
    /// With a lower limit, the node takes fewer connections than its config allows.
    pub open_files_needed: u64,
}

impl Preflight {
    /// Loads each file that the config names, as a starting node does. It needs a runtime.
    pub fn run(config: &Config) -> anyhow::Result<Self> {
        let certificates = NodeTls::load(config)?.certificates;
        if let Some(archive) = &config.archive {
            archive.history(&config.cluster)?;
        }
        sieve::filter_settings(config)?;
        let oauth_keys = Authorities::start(&config.auth)?.oauth_keys();
        let connections = config.limits.imap_connections + config.limits.lmtp_connections;
        Ok(Self {
            certificates,
            oauth_keys,
            open_files_needed: doors::reserved_files(config) + connections,
        })
    }
}
