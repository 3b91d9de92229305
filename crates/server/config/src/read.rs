//! From TOML to a checked [`Config`]. Values keep their places, so that each error has a line.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};

use candor_cluster::{LayoutError, LinkKey, PublicLinkKey};
use candor_replica::NodeId;
use serde::Deserialize;
use toml::Spanned;

use super::listen::ListenTable;
use super::security::TlsTable;
use super::*;

const MAX_LOG_MIB: u64 = 1 << 20;
const MIN_TOKEN_BYTES: usize = 16;
const CONNECTIONS: RangeInclusive<u64> = 1..=10_000_000;

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read {file}: {cause}")]
    Unreadable {
        file: PathBuf,
        cause: std::io::Error,
    },
    #[error("{file}, line {line}: {problem}")]
    Invalid {
        file: PathBuf,
        line: usize,
        problem: String,
    },
}

pub(super) struct Mistake {
    place: Range<usize>,
    problem: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Document {
    /// This node's `id` among `[[nodes]]`.
    node: Spanned<u32>,
    /// All that the node stores.
    data_dir: Spanned<PathBuf>,
    /// The page cache, which all the copies on this node share.
    cache_mib: Option<Spanned<u64>>,
    /// Lets `candor fault` make this node's disks lie. For tests only.
    #[serde(default)]
    faulty_disks: bool,
    /// Lets the node run on ZFS, NFS, FUSE or tmpfs, where a lost write can go unnoticed.
    allow_unconfirmed_reads: Option<bool>,
    /// Has the databases that are active here give free space back to the file system. Mail waits longer meanwhile.
    #[serde(default)]
    return_space: bool,
    listen: ListenTable,
    tls: Option<Spanned<TlsTable>>,
    security: Option<Spanned<Security>>,
    #[serde(default)]
    limits: LimitsTable,
    #[serde(default)]
    logins: Logins,
    auth: Option<Spanned<Auth>>,
    #[serde(default)]
    delivery: Delivery,
    #[serde(default)]
    proxies: Proxies,
    events: Option<Spanned<candor_recorder::Settings>>,
    repair: Option<Spanned<RepairTable>>,
    archive: Option<Spanned<Archive>>,
    cold: Option<Spanned<Cold>>,
    cluster: ClusterTable,
    #[serde(default)]
    fleet: FleetSettings,
    coordinator: Spanned<CoordinatorTable>,
    nodes: Spanned<Vec<NodeTable>>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct LimitsTable {
    /// From 1 KiB to 1 GiB.
    max_message_bytes: Option<Spanned<u64>>,
    /// To this node, at once.
    imap_connections: Option<Spanned<u64>>,
    /// To this node, at once.
    lmtp_connections: Option<Spanned<u64>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ClusterTable {
    /// Fixed once the cluster has started.
    id: Spanned<String>,
    /// How many the cluster began with. Fixed: `candor database grow` adds more.
    databases: Spanned<u32>,
    /// Each copy's log ring. Fixed.
    log_mib: Spanned<u64>,
    /// The racks of the first nodes, by number. Fixed.
    #[serde(default)]
    first_racks: FirstRacks,
    /// The key of the checksums. No stored mail opens without it, so keep a copy.
    storage_secret: Option<Spanned<String>>,
    /// What nodes prove to each other that they know.
    peer_secret: Spanned<String>,
    /// This node's own token for the admin API.
    admin_token: Spanned<String>,
    /// Each node's token, and the operator's as 0.
    #[serde(default)]
    token_hashes: BTreeSet<TokenHash>,
    /// Also accepted from peers, while `peer_secret` is being changed.
    #[serde(default)]
    other_peer_secrets: Vec<Spanned<String>>,
    /// This node's private key for its links.
    link_key: Option<Spanned<String>>,
    /// Each node's public key.
    #[serde(default)]
    link_public_keys: BTreeSet<PublicLinkKey>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CoordinatorTable {
    /// The URLs of etcd's members.
    etcd: Option<Spanned<Vec<Spanned<String>>>>,
    /// The site of each member, in the order of `etcd`. A node asks those in its own site first.
    #[serde(default)]
    etcd_sites: Vec<Spanned<String>>,
    /// The CA of their certificates.
    etcd_ca: Option<PathBuf>,
    /// This node's certificate for etcd, if that asks for one.
    etcd_certificate: Option<PathBuf>,
    /// Its key.
    etcd_key: Option<PathBuf>,
    /// Instead of `etcd`, the address of `candor dev`'s own coordinator.
    built_in: Option<Spanned<String>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NodeTable {
    /// No number is used twice.
    id: Spanned<u32>,
    /// Where other nodes reach it, as `host:port`.
    peer: Spanned<String>,
    /// Where commands reach it, as `host:port`.
    admin: Spanned<String>,
    /// Without one, the node is a rack of its own.
    rack: Option<Spanned<String>>,
    /// Its data centre. Give every node one, or none.
    site: Option<Spanned<String>>,
    /// It joined after the cluster was made.
    #[serde(default)]
    added: bool,
}

impl Config {
    pub fn load(file: &Path) -> Result<Self, ConfigError> {
        Self::parse(&read_text(file)?, file)
    }

    /// As the model for another host's config: relative paths stay as they are written.
    pub fn load_as_written(file: &Path) -> Result<Self, ConfigError> {
        Self::parse_in(Path::new(""), &read_text(file)?, file)
    }

    pub(super) fn parse(text: &str, file: &Path) -> Result<Self, ConfigError> {
        Self::parse_in(file.parent().unwrap_or(Path::new("")), text, file)
    }

    /// Relative paths start at `folder`.
    fn parse_in(folder: &Path, text: &str, file: &Path) -> Result<Self, ConfigError> {
        let document = toml::from_str::<Document>(text).map_err(|error| Mistake {
            place: error.span().unwrap_or_default(),
            problem: without_value(error.message()),
        });
        let config = document.and_then(|document| document.check(folder));
        config.map_err(|Mistake { place, problem }| {
            let before = text.bytes().take(place.start);
            ConfigError::Invalid {
                file: file.to_owned(),
                line: 1 + before.filter(|&byte| byte == b'\n').count(),
                problem,
            }
        })
    }
}

fn read_text(file: &Path) -> Result<String, ConfigError> {
    candor_text::read_settings(file).map_err(|cause| ConfigError::Unreadable {
        file: file.to_owned(),
        cause,
    })
}

/// The parser quotes a value of the wrong type, and that may be a secret.
fn without_value(message: &str) -> String {
    let parts = message.strip_prefix("invalid type: ");
    match parts.and_then(|it| it.rsplit_once(", expected ")) {
        Some((found, expected)) => {
            let kind = found
                .split(['"', '`'])
                .next()
                .unwrap_or_default()
                .trim_end();
            format!("invalid type: {kind}, expected {expected}")
        }
        None => message.to_owned(),
    }
}

impl Document {
    fn check(&self, folder: &Path) -> Result<Config, Mistake> {
        let (tls, security) = self.protection(folder)?;
        let cluster = Cluster {
            keys: self.cluster.keys()?,
            token_hashes: self.cluster.token_hashes.clone(),
            link_keys: self.cluster.link_keys()?,
            databases: *self.cluster.databases.get_ref(),
            log_mib: within(&self.cluster.log_mib, 1..=MAX_LOG_MIB)?,
            first_racks: self.cluster.first_racks.clone(),
            fleet: self.fleet,
            coordinator: coordinator(&self.coordinator, folder)?,
            members: members(&self.nodes)?,
            added: (self.nodes.get_ref().iter().filter(|it| it.added))
                .map(|it| NodeId(*it.id.get_ref()))
                .collect(),
        };
        (cluster.layout().validate()).or_else(|error| match error {
            LayoutError::DatabaseCount(_) => refuse(&self.cluster.databases, error),
            LayoutError::TooFewRacks(_) | LayoutError::RackCount { .. } => {
                refuse(&self.cluster.id, format!("first_racks: {error}"))
            }
            LayoutError::LogSize(_) => refuse(&self.cluster.log_mib, error),
            LayoutError::TooFewNodes(_) | LayoutError::RepeatedNode(_) => {
                refuse(&self.nodes, error)
            }
        })?;
        let node = NodeId(*self.node.get_ref());
        if !cluster.members.contains_key(&node) {
            return refuse(&self.node, format!("node {node} is not among [[nodes]]"));
        }
        if self.data_dir.get_ref().as_os_str().is_empty() {
            return refuse(&self.data_dir, "data_dir must name a folder");
        }
        let repair = match &self.repair {
            Some(table) => (table.get_ref().applied_to(RepairSettings::default()))
                .or_else(|error| refuse(table, error))?,
            None => RepairSettings::default(),
        };
        Ok(Config {
            node,
            data_dir: folder.join(self.data_dir.get_ref()),
            cache_mib: optional(&self.cache_mib, 1..=MAX_CACHE_MIB)?.unwrap_or(DEFAULT_CACHE_MIB),
            faulty_disks: self.faulty_disks,
            return_space: self.return_space,
            allow_unconfirmed_reads: (self.allow_unconfirmed_reads)
                .unwrap_or(cluster.is_for_development()),
            listen: self.listen.check()?,
            tls,
            security,
            limits: self.limits.check()?,
            logins: self.logins,
            auth: match &self.auth {
                Some(table) => {
                    (table.get_ref().clone().checked(folder)).or_else(|why| refuse(table, why))?
                }
                None => Auth::default(),
            },
            delivery: Delivery {
                global_scripts: self
                    .delivery
                    .global_scripts
                    .as_ref()
                    .map(|it| folder.join(it)),
                site_script: self.delivery.site_script.as_ref().map(|it| folder.join(it)),
                ..self.delivery.clone()
            },
            proxies: self.proxies.clone(),
            events: match &self.events {
                Some(table) => {
                    (table.get_ref().clone().checked(folder)).or_else(|why| refuse(table, why))?
                }
                None => Default::default(),
            },
            repair,
            archive: (self.archive.as_ref())
                .map(|table| {
                    table
                        .get_ref()
                        .check(folder)
                        .or_else(|why| refuse(table, why))
                })
                .transpose()?,
            cold: self.cold()?,
            cluster,
        })
    }

    fn cold(&self) -> Result<Option<Cold>, Mistake> {
        let archive = self.archive.as_ref().map(Spanned::get_ref);
        let check = |it: &Spanned<Cold>| it.get_ref().check(archive).or_else(|why| refuse(it, why));
        self.cold.as_ref().map(check).transpose()
    }

    fn protection(&self, folder: &Path) -> Result<(TlsFiles, Security), Mistake> {
        let files = match &self.tls {
            Some(table) => (table.get_ref().check(folder)).or_else(|why| refuse(table, why))?,
            None => TlsFiles::default(),
        };
        if let (Some(pop3s), None) = (&self.listen.pop3s, &files.mail) {
            return refuse(pop3s, "pop3s needs mail_certificate and mail_key in [tls]");
        }
        if let (Some(imaps), None) = (&self.listen.imaps, &files.mail) {
            return refuse(imaps, "imaps needs mail_certificate and mail_key in [tls]");
        }
        let unwritten = Spanned::new(0..0, Security::default());
        let table = self.security.as_ref().unwrap_or(&unwritten);
        (table.get_ref().check_against(&files)).or_else(|why| refuse(table, why))?;
        Ok((files, table.get_ref().clone()))
    }
}

impl LimitsTable {
    fn check(&self) -> Result<Limits, Mistake> {
        let usual = Limits::default();
        Ok(Limits {
            max_message_bytes: optional(&self.max_message_bytes, 1024..=1024 * MIB)?
                .unwrap_or(usual.max_message_bytes),
            imap_connections: optional(&self.imap_connections, CONNECTIONS)?
                .unwrap_or(usual.imap_connections),
            lmtp_connections: optional(&self.lmtp_connections, CONNECTIONS)?
                .unwrap_or(usual.lmtp_connections),
        })
    }
}

impl ClusterTable {
    fn link_keys(&self) -> Result<LinkKeys, Mistake> {
        let other_secrets = self.other_peer_secrets.iter().map(hexadecimal);
        Ok(LinkKeys {
            own: (self.link_key.as_ref().map(hexadecimal).transpose()?).map(LinkKey),
            public: self.link_public_keys.clone(),
            other_peer_secrets: other_secrets.collect::<Result<_, _>>()?,
        })
    }

    fn keys(&self) -> Result<Keys, Mistake> {
        let token = self.admin_token.get_ref();
        if token.len() < MIN_TOKEN_BYTES || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            let problem = format!("expected {MIN_TOKEN_BYTES} or more visible ASCII characters");
            return refuse(&self.admin_token, problem);
        }
        let Some(storage_secret) = &self.storage_secret else {
            return refuse(&self.id, super::NO_STORAGE_SECRET);
        };
        Ok(Keys {
            storage_secret: hexadecimal(storage_secret)?,
            cluster_id: hexadecimal(&self.id)?,
            peer_secret: hexadecimal(&self.peer_secret)?,
            admin_token: token.clone(),
        })
    }
}

fn coordinator(
    table: &Spanned<CoordinatorTable>,
    folder: &Path,
) -> Result<CoordinatorChoice, Mistake> {
    let written = table.get_ref();
    let paths = EtcdPaths {
        etcd_ca: written.etcd_ca.clone(),
        etcd_certificate: written.etcd_certificate.clone(),
        etcd_key: written.etcd_key.clone(),
    };
    let sites = (written.etcd_sites.iter().map(site)).collect::<Result<_, _>>()?;
    match (&written.etcd, &written.built_in) {
        (Some(urls), None) if urls.get_ref().is_empty() => refuse(urls, "etcd needs a URL"),
        (Some(urls), None) => (urls.get_ref().iter())
            .map(|url| check_etcd_url(url.get_ref()).or_else(|problem| refuse(url, problem)))
            .collect::<Result<_, _>>()
            .and_then(|it| Etcd::new(it, &paths, folder).or_else(|why| refuse(urls, why)))
            .map(|etcd| CoordinatorChoice::Etcd(Etcd { sites, ..etcd })),
        (None, Some(address)) => host_and_port(address).map(CoordinatorChoice::BuiltIn),
        _ => refuse(table, "give either `etcd` or `built_in`"),
    }
}

fn site(name: &Spanned<String>) -> Result<String, Mistake> {
    check_site_name(name.get_ref()).or_else(|why| refuse(name, why))
}

fn members(tables: &Spanned<Vec<NodeTable>>) -> Result<BTreeMap<NodeId, Member>, Mistake> {
    let mut members = BTreeMap::<_, Member>::new();
    for table in tables.get_ref() {
        let rack =
            |it: &Spanned<String>| check_rack_name(it.get_ref()).or_else(|why| refuse(it, why));
        let member = Member {
            rack: table.rack.as_ref().map(rack).transpose()?,
            site: table.site.as_ref().map(site).transpose()?,
            peer: host_and_port(&table.peer)?,
            admin: host_and_port(&table.admin)?,
        };
        // A node that was added may have the address of one that was removed.
        if !table.added && members.values().any(|other| other.peer == member.peer) {
            return refuse(&table.peer, "another node has this address");
        }
        let id = NodeId(*table.id.get_ref());
        if members.insert(id, member).is_some() {
            return refuse(&table.id, format!("node {id} is listed twice"));
        }
    }
    Ok(members)
}

fn host_and_port(value: &Spanned<String>) -> Result<String, Mistake> {
    check_host_and_port(value.get_ref()).or_else(|why| refuse(value, why))?;
    Ok(value.get_ref().clone())
}

fn hexadecimal<const N: usize>(value: &Spanned<String>) -> Result<[u8; N], Mistake> {
    let mut bytes = [0; N];
    match hex::decode_to_slice(value.get_ref(), &mut bytes) {
        Ok(()) => Ok(bytes),
        Err(_) => refuse(value, format!("expected {} hexadecimal digits", 2 * N)),
    }
}

fn within(value: &Spanned<u64>, range: RangeInclusive<u64>) -> Result<u64, Mistake> {
    let (least, most) = (range.start(), range.end());
    match range.contains(value.get_ref()) {
        true => Ok(*value.get_ref()),
        false => refuse(value, format!("expected a number from {least} to {most}")),
    }
}

fn optional(
    value: &Option<Spanned<u64>>,
    range: RangeInclusive<u64>,
) -> Result<Option<u64>, Mistake> {
    value.as_ref().map(|value| within(value, range)).transpose()
}

pub(super) fn refuse<T, U>(value: &Spanned<T>, problem: impl ToString) -> Result<U, Mistake> {
    Err(Mistake {
        place: value.span(),
        problem: problem.to_string(),
    })
}
