//! All that a running node does with certificates: loads them, and follows their files.

use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use candor_admin_api::Certificates;
use candor_cluster::{PeerTls, certified_name};
use candor_config::{Config, CoordinatorChoice, NodeFiles};
use candor_tls::{Acceptor, Connector, Mutual, NamedCertificates, Reload, Reloaded, TicketKeys};
use tokio::signal::unix::{Signal, SignalKind, signal};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// IMAP's handshakes may take one core in this many.
const CORES_PER_HANDSHAKE_THREAD: usize = 4;

#[derive(Default)]
pub struct NodeTls {
    pub imap: Option<Acceptor>,
    pub lmtp: Option<Acceptor>,
    pub admin: Option<Acceptor>,
    pub peers: Option<PeerTls>,
    pub etcd: Option<Connector>,
    pub ticket_keys: TicketKeys,
    pub certificates: Certificates,
}

impl NodeTls {
    pub fn start(config: &Config) -> anyhow::Result<Self> {
        let tls = Self::load(config)?;
        for (purpose, files) in &tls.certificates {
            tokio::spawn(follow(
                purpose,
                files.clone(),
                signal(SignalKind::hangup())?,
            ));
        }
        Ok(tls)
    }

    pub fn load(config: &Config) -> anyhow::Result<Self> {
        let mut tls = Self::default();
        if let Some(files) = &config.tls.mail {
            let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
            let threads = cores.div_ceil(CORES_PER_HANDSHAKE_THREAD);
            let named = NamedCertificates::load(&config.tls.sni)?;
            let imap = Acceptor::load(files.clone(), named.clone(), threads)?;
            let imap = imap.with_ticket_keys(tls.ticket_keys.clone());
            tls.certificates.push(("mail", imap.files()));
            if !config.tls.sni.is_empty() {
                tls.certificates.push(("sni", named));
            }
            (tls.lmtp, tls.imap) = (Some(imap.with_own_thread()?), Some(imap));
        }
        if let Some(NodeFiles { ca, own }) = &config.tls.node {
            let cluster_id = config.cluster.keys.cluster_id;
            let name = certified_name(cluster_id, config.node);
            let mutual = Mutual::load(ca.clone(), own.clone(), name)?;
            tls.certificates.push(("node", mutual.files()));
            tls.admin = Some(mutual.acceptor()?);
            let peers = PeerTls { mutual, cluster_id };
            tls.peers = (!config.security.cleartext_between_nodes).then_some(peers);
        }
        if let CoordinatorChoice::Etcd(etcd) = &config.cluster.coordinator
            && let Some(files) = &etcd.tls
        {
            let connector = Connector::load(files.ca.clone(), files.own.clone())?;
            tls.certificates.push(("etcd", connector.files()));
            tls.etcd = Some(connector);
        }
        Ok(tls)
    }
}

async fn follow(purpose: &'static str, files: Arc<dyn Reload>, mut hangups: Signal) {
    loop {
        let is_told = tokio::time::timeout(LOOK_EVERY, hangups.recv())
            .await
            .is_ok();
        let files = files.clone();
        let read = move || {
            if is_told {
                files.reload()
            } else {
                files.look()
            }
        };
        match tokio::task::spawn_blocking(read).await {
            Ok(Reloaded::Unchanged) => {}
            Ok(Reloaded::Replaced) => tracing::info!(purpose, "reloaded the certificates"),
            Ok(Reloaded::Refused(error)) => {
                tracing::warn!(purpose, "keeping the old certificates: {error}");
            }
            // The runtime is shutting down.
            Err(_) => return,
        }
    }
}
