//! A node's configuration file.

mod accounts;
mod archive;
mod auth;
pub mod certificates;
mod cold;
pub mod data_folder;
mod etcd;
mod fleet;
mod link_keys;
mod listen;
mod proxies;
mod read;
mod repair;
mod restore_plan;
mod security;
mod sites;
#[cfg(test)]
mod tests;
mod tokens;
mod write;

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use candor_cluster::{CoordinatorAddress, FirstRacks, Layout, Secret, StorageSecret, TokenHash};
use candor_process::random_bytes;
use candor_replica::{NodeId, RepairSettings};
use candor_tls::Connector;
use serde::{Deserialize, Serialize};

pub use accounts::{Delivery, Logins};
pub use archive::{Archive, ArchiveOptions, check_archive_url, read_archive_key};
pub use auth::Auth;
pub use candor_cluster::Member;
pub use candor_planner::COPIES;
pub use cold::{Cold, ColdOptions};
pub use data_folder::DataFolder;
pub use etcd::{Etcd, EtcdPaths, check_etcd_url};
pub use fleet::{FleetSettings, check_host_and_port, check_rack_name, check_site_name};
pub use link_keys::LinkKeys;
pub use proxies::Proxies;
pub use repair::RepairTable;
pub use restore_plan::RestorePlan;
pub use security::{Network, NodeFiles, Security, TlsFiles};
pub use sites::{SiteMistake, first_racks, site_mistakes};
pub use tokens::{OPERATOR, new_token, token_hash};

pub const DEFAULT_CACHE_MIB: u64 = 1024;
/// The flush map of a full copy, 200 GB, at its largest.
pub const FULL_MAP_MIB: u64 = 128;
/// Of its 64 MiB, each copy but the first leaves so much for flush maps. The rest come out of the cache.
pub const MAP_MIB_A_FURTHER_COPY: u64 = 24;
/// The cache keeps one part in so many, however large the maps are. Without it no mail would flow.
pub const CACHE_PARTS: u64 = 4;
pub const MAX_CACHE_MIB: u64 = 1 << 24;
const MIB: u64 = 1 << 20;

/// The default, or more if the flush maps of so many full copies need it.
pub fn cache_mib_for(copies: u64) -> u64 {
    let owed = copies * FULL_MAP_MIB - copies.saturating_sub(1) * MAP_MIB_A_FURTHER_COPY;
    (owed * CACHE_PARTS)
        .div_ceil(CACHE_PARTS - 1)
        .max(DEFAULT_CACHE_MIB)
}

#[derive(Clone, PartialEq)]
pub struct Config {
    pub node: NodeId,
    pub data_dir: PathBuf,
    pub cache_mib: u64,
    // Lets `candor fault` make this node's disk lie. Off, since the admin token could then destroy
    // mail, and the injector does without io_uring (journal/threads-or-io-uring.md). Turn it on for
    // tests and drills alone. Its cost was not measured. What it found is in
    // journal/fault-suite.md.
    pub faulty_disks: bool,
    // Lets the node run on ZFS, NFS, FUSE or tmpfs. Off, since a cache there can answer the read-back
    // that lets log go (journal/unconfirmed-reads.md). Turn it on for mail that may be lost.
    pub allow_unconfirmed_reads: bool,
    // Gives three quarters of the spare free pages' space back to the file system. Off, since each
    // hole locks the page file, and other mail waits (journal/returning-space.md). Turn it on, on all
    // nodes, while room matters more than waits.
    pub return_space: bool,
    pub listen: Listen,
    pub tls: TlsFiles,
    pub security: Security,
    pub limits: Limits,
    pub logins: Logins,
    pub auth: Auth,
    pub delivery: Delivery,
    pub proxies: Proxies,
    pub events: candor_recorder::Settings,
    pub repair: RepairSettings,
    pub archive: Option<Archive>,
    pub cold: Option<Cold>,
    pub cluster: Cluster,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Listen {
    pub imap: SocketAddr,
    /// IMAP with TLS from the first byte.
    pub imaps: Option<SocketAddr>,
    /// ManageSieve.
    pub sieve: Option<SocketAddr>,
    pub pop3: Option<SocketAddr>,
    /// POP3 with TLS from the first byte.
    pub pop3s: Option<SocketAddr>,
    pub lmtp: SocketAddr,
    /// Where Postfix asks about recipients.
    pub lookups: Option<SocketAddr>,
    pub admin: SocketAddr,
    pub peer: SocketAddr,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Limits {
    pub max_message_bytes: u64,
    pub imap_connections: u64,
    pub lmtp_connections: u64,
}

/// Said of settings that lack a storage secret, after the name of the file.
pub const NO_STORAGE_SECRET: &str = "there is no `storage_secret`. If this cluster was made before \
    format 3, its mail has format 2 or older, which this program cannot read. Run the Candor that \
    wrote it, make a new cluster beside it, and copy each account over with `candor migrate \
    ADDRESS --from imap://OLD-NODE`. Otherwise copy the secret from another node's config. Nothing was changed";

/// The part that is the same on every node, but for the admin token and the link key.
#[derive(Clone, PartialEq)]
pub struct Cluster {
    pub keys: Keys,
    pub token_hashes: BTreeSet<TokenHash>,
    pub link_keys: LinkKeys,
    pub databases: u32,
    pub log_mib: u64,
    pub first_racks: FirstRacks,
    pub fleet: FleetSettings,
    pub coordinator: CoordinatorChoice,
    pub members: BTreeMap<NodeId, Member>,
    /// The members that joined later, and so are no part of the layout.
    pub added: BTreeSet<NodeId>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Keys {
    #[serde(with = "hex")]
    pub cluster_id: [u8; 16],
    #[serde(with = "hex")]
    pub storage_secret: [u8; 32],
    #[serde(with = "hex")]
    pub peer_secret: [u8; 32],
    pub admin_token: String,
}

#[derive(Clone, PartialEq)]
pub enum CoordinatorChoice {
    Etcd(Etcd),
    BuiltIn(String),
}

impl Config {
    pub fn cache_bytes(&self) -> usize {
        usize::try_from(self.cache_mib * MIB).unwrap_or(usize::MAX)
    }
}

impl Listen {
    pub const PORTS: u16 = 4;
    /// From the first port to that of ManageSieve, for a node that is added to a host that has one.
    pub const ADDED_SIEVE_OFFSET: u16 = 5;
    pub const ADDED_LOOKUPS_OFFSET: u16 = 9;

    /// The same for POP3, which takes the place of IMAPS if that is free. POP3S follows it.
    pub fn added_pop3_offset(has_tls: bool) -> u16 {
        if has_tls { 7 } else { Self::PORTS }
    }

    /// `None` if the ports would not all be valid.
    pub fn from_port(ip: IpAddr, first: u16) -> Option<Self> {
        let port = |index| Some(SocketAddr::new(ip, first.checked_add(index)?));
        (first > 0).then_some(Self {
            imap: port(0)?,
            imaps: None,
            sieve: None,
            pop3: None,
            pop3s: None,
            lmtp: port(1)?,
            lookups: None,
            admin: port(2)?,
            peer: port(3)?,
        })
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_message_bytes: 64 * MIB,
            imap_connections: 30_000,
            lmtp_connections: 2_000,
        }
    }
}

impl Cluster {
    /// Only `candor dev` has the built-in coordinator.
    pub fn is_for_development(&self) -> bool {
        matches!(self.coordinator, CoordinatorChoice::BuiltIn(_))
    }

    pub fn layout(&self) -> Layout {
        Layout {
            added: Default::default(),
            cluster_id: self.keys.cluster_id,
            secret_fingerprint: self.storage_secret().fingerprint(),
            nodes: (self.members.keys().copied())
                .filter(|it| !self.added.contains(it))
                .collect(),
            racks: self.first_racks.clone(),
            databases: self.databases,
            log_bytes: self.log_mib * MIB,
        }
    }

    pub fn storage_secret(&self) -> StorageSecret {
        StorageSecret(self.keys.storage_secret)
    }

    pub fn secret(&self) -> Secret {
        Secret(self.keys.peer_secret)
    }

    pub fn coordinator_address(&self, tls: Option<Connector>) -> CoordinatorAddress {
        match &self.coordinator {
            CoordinatorChoice::Etcd(etcd) => CoordinatorAddress::Etcd {
                urls: etcd.urls.clone(),
                tls,
            },
            CoordinatorChoice::BuiltIn(address) => CoordinatorAddress::BuiltIn {
                address: address.clone(),
                secret: self.secret(),
            },
        }
    }
}

impl Keys {
    pub fn generate() -> Self {
        Self {
            cluster_id: random_bytes(),
            storage_secret: random_bytes(),
            peer_secret: random_bytes(),
            admin_token: new_token(),
        }
    }
}
