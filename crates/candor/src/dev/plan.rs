//! Folders, ports and configuration files for one run.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use candor_archive::Bucket;
use candor_cluster::{LinkKey, Membership};
use candor_config::DataFolder;
use candor_config::certificates;
use candor_config::{
    Cluster, Config, CoordinatorChoice, Delivery, Etcd, Limits, LinkKeys, Listen, Logins, Member,
    OPERATOR, Proxies, Security, TlsFiles, first_racks, site_mistakes, token_hash,
};
use candor_process::files::{self, FolderLock};
use candor_replica::{NodeId, RepairSettings};
use candor_tls::PairFiles;

use super::Options;
use super::identity::Identity;

const LOOPBACK: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

pub struct Plan {
    /// Absolute.
    pub dir: PathBuf,
    pub cluster: Cluster,
    pub nodes: Vec<Config>,
    pub built_in_coordinator: Option<SocketAddr>,
    /// With `--tls`.
    pub authority: Option<PairFiles>,
    identity: Identity,
    /// The folders to make for the disks of nodes that have never run.
    new_disks: Vec<PathBuf>,
}

impl Plan {
    pub fn new(options: &Options, dir: &Path) -> anyhow::Result<Self> {
        if dir.to_str().is_none() {
            bail!("the path of --dir must be UTF-8");
        }
        let identity = Identity::load_or_invent(dir, options)?;
        let (listens, last_port) = ports(options.base_port, identity.nodes, options.tls)
            .context("the nodes' ports must lie between 1 and 65535; change --base-port")?;
        let mut listens: BTreeMap<_, _> = (1..).map(NodeId).zip(listens).collect();
        let member = |id, listen: Listen| Member {
            rack: identity.rack_of(id),
            site: identity.site_of(id),
            peer: listen.peer.to_string(),
            admin: listen.admin.to_string(),
        };
        let first = listens.iter().map(|(&id, &it)| (id, member(id, it)));
        let mut members: BTreeMap<_, _> = first.collect();
        let first = Vec::from_iter(members.values());
        if let Some(mistake) = site_mistakes(&first, &[]).pop() {
            bail!(mistake);
        }
        let first_racks = first_racks(&first);
        let mut changes = stored_membership(dir);
        changes.added.retain(|id, _| !changes.removed.contains(id));
        listens.retain(|id, _| !changes.removed.contains(id));
        for (&id, member) in &changes.added {
            listens.extend(added_listen(member, options.tls).map(|it| (id, it)));
            members.extend(changes.added_member(id).map(|it| (id, it)));
        }
        let built_in = (options.etcd.is_empty()).then_some(SocketAddr::new(LOOPBACK, last_port));
        let cluster = Cluster {
            keys: identity.keys.clone(),
            token_hashes: Default::default(),
            link_keys: Default::default(),
            databases: identity.databases,
            first_racks,
            added: changes.added.keys().copied().collect(),
            fleet: options.fleet,
            log_mib: identity.log_mib,
            coordinator: match built_in {
                Some(address) => CoordinatorChoice::BuiltIn(address.to_string()),
                None => CoordinatorChoice::Etcd(Etcd::new(
                    options.etcd.clone(),
                    &options.etcd_paths,
                    &std::env::current_dir()?,
                )?),
            },
            members,
        };
        cluster.layout().validate()?;
        let archive = options.archive.table()?;
        let cold = (options.cold).table(archive.as_ref(), identity.former_holder.clone())?;
        let earlier = earlier_configs(dir, listens.keys(), &cluster.keys.admin_token);
        let link_keys = (listens.keys().map(|&node| (node, link_key_of(dir, node)))).collect();
        // Nodes on other machines know the tokens that `node add` gave, and use their own.
        let given_to = |node| {
            let mut given = cluster.as_given_to(node);
            given.link_keys = LinkKeys::given_to(node, &link_keys);
            given.link_keys.public.extend(&changes.link_keys);
            let valid = earlier.values().flat_map(|it| it.valid_tokens(&changes));
            given.token_hashes.extend(valid);
            if let Some(own) = earlier.get(&node) {
                given.keys.admin_token.clone_from(&own.keys.admin_token);
            }
            given
        };
        let nodes = listens.into_iter().map(|(node, listen)| Config {
            node,
            data_dir: node_folder(dir, node).join("data"),
            cache_mib: options.cache_mib,
            faulty_disks: options.faulty_disks,
            return_space: options.return_space,
            allow_unconfirmed_reads: true,
            listen,
            tls: match options.tls {
                true => certificates::tls_files(&tls_folder(dir, node)),
                false => TlsFiles::default(),
            },
            security: match options.tls {
                true => Security::default(),
                false => Security::cleartext(),
            },
            limits: Limits::default(),
            logins: Logins::UNLIMITED,
            auth: Default::default(),
            delivery: Delivery::default(),
            proxies: Proxies::default(),
            events: Default::default(),
            repair: RepairSettings::default(),
            archive: archive.clone(),
            cold: cold.clone(),
            cluster: given_to(node),
        });
        let nodes: Vec<_> = nodes.collect();
        Ok(Self {
            dir: dir.to_owned(),
            new_disks: new_disks(&nodes, options.disks)?,
            nodes,
            cluster,
            built_in_coordinator: built_in,
            authority: options.tls.then(|| certificates::authority_files(dir)),
            identity,
        })
    }

    pub fn config_file(&self, node: NodeId) -> PathBuf {
        config_file(&self.dir, node)
    }

    pub fn log_file(&self, node: NodeId) -> PathBuf {
        node_folder(&self.dir, node).join("log")
    }

    /// A node left over from an earlier run would answer in place of the new one. This comes
    /// before any writing, while cluster.json still has its pid.
    pub fn check_that_no_node_runs(&self) -> anyhow::Result<()> {
        for Config { node, data_dir, .. } in &self.nodes {
            let folder = data_dir.display();
            let lock =
                FolderLock::take(data_dir).with_context(|| format!("cannot use {folder}"))?;
            if lock.is_none() {
                bail!("{folder} is in use: node {node} is still running. Stop it first");
            }
        }
        Ok(())
    }

    pub fn write(&self) -> anyhow::Result<()> {
        self.identity.save(&self.dir)?;
        for disk in &self.new_disks {
            std::fs::create_dir_all(disk)
                .with_context(|| format!("cannot make {}", disk.display()))?;
        }
        let archive = self.nodes.iter().find_map(|it| it.archive.as_ref());
        let cold = self
            .nodes
            .iter()
            .find_map(|it| it.cold.as_ref()?.url.as_ref());
        let urls = archive.map(|it| &it.url).into_iter().chain(cold);
        for folder in urls.filter_map(|it| Bucket::folder_of(it)) {
            // If this fails, the nodes say so, and take mail all the same.
            _ = std::fs::create_dir_all(folder);
        }
        if let Some(ca) = &self.authority {
            if !ca.certificate.exists() {
                certificates::create_authority(ca)?;
            }
            for config in &self.nodes {
                let folder = tls_folder(&self.dir, config.node);
                certificates::equip(config, ca, &folder, &["localhost".into()])?;
            }
        }
        for config in &self.nodes {
            let file = self.config_file(config.node);
            files::replace_private(&file, &config.to_toml())
                .with_context(|| format!("cannot write {}", file.display()))?;
        }
        Ok(())
    }
}

fn new_disks(nodes: &[Config], count: Option<u32>) -> anyhow::Result<Vec<PathBuf>> {
    let mut disks = Vec::new();
    for Config { node, data_dir, .. } in nodes {
        let disk = |number| data_dir.join(format!("disk{number}"));
        let wanted = (1..=count.unwrap_or(0)).map(disk);
        if !data_dir.join("owner").exists() {
            disks.extend(wanted);
        } else if count > Some(1) && !wanted.clone().any(|it| it.exists()) {
            bail!(
                "node {node} was made with one disk. Leave out --disks, and use `candor disk add`"
            );
        }
    }
    Ok(disks)
}

/// What the nodes' data folders remember of `candor node add` and `remove`.
fn stored_membership(dir: &Path) -> Membership {
    let mut membership = Membership::default();
    for entry in std::fs::read_dir(dir).into_iter().flatten().flatten() {
        let data = entry.path().join("data");
        if entry.file_name().to_string_lossy().starts_with("node") && data.is_dir() {
            membership.merge(&DataFolder::load_members(&data));
        }
    }
    membership
}

/// Those that go with this token of the operator's: changing it ends all others.
fn earlier_configs<'a>(
    dir: &Path,
    nodes: impl Iterator<Item = &'a NodeId>,
    token: &str,
) -> BTreeMap<NodeId, Cluster> {
    let operators = token_hash(OPERATOR, token);
    nodes
        .filter_map(|&node| Some((node, Config::load(&config_file(dir, node)).ok()?.cluster)))
        .filter(|(_, it)| it.lists_own_token() && it.token_hashes.contains(&operators))
        .collect()
}

/// A node keeps its key, since nodes on other machines know it.
fn link_key_of(dir: &Path, node: NodeId) -> LinkKey {
    let earlier = Config::load(&config_file(dir, node)).ok();
    (earlier.and_then(|it| it.cluster.link_keys.own)).unwrap_or_else(LinkKey::generate)
}

/// An added node keeps the ports that it was given. `None` if it is on another machine.
fn added_listen(member: &Member, has_imaps: bool) -> Option<Listen> {
    let peer: SocketAddr = member.peer.parse().ok()?;
    let first = peer.port().checked_sub(Listen::PORTS - 1)?;
    let imaps = SocketAddr::new(peer.ip(), peer.port().checked_add(1)?);
    peer.ip().is_loopback().then_some(Listen {
        imaps: has_imaps.then_some(imaps),
        pop3: Some(SocketAddr::new(
            peer.ip(),
            first.checked_add(Listen::added_pop3_offset(has_imaps))?,
        )),
        sieve: Some(SocketAddr::new(
            peer.ip(),
            first.checked_add(Listen::ADDED_SIEVE_OFFSET)?,
        )),
        ..Listen::from_port(peer.ip(), first)?
    })
}

fn node_folder(dir: &Path, node: NodeId) -> PathBuf {
    dir.join(format!("node{node}"))
}

fn config_file(dir: &Path, node: NodeId) -> PathBuf {
    node_folder(dir, node).join("config.toml")
}

fn tls_folder(dir: &Path, node: NodeId) -> PathBuf {
    node_folder(dir, node).join("tls")
}

/// The nodes' addresses, and the coordinator's port. IMAPS, ManageSieve and POP3 come last, so that
/// they move no other.
fn ports(base: u16, nodes: u16, has_imaps: bool) -> Option<(Vec<Listen>, u16)> {
    let after = base.checked_add(nodes.checked_mul(Listen::PORTS)?)?;
    let firsts = (base..after).step_by(Listen::PORTS.into());
    let listens = firsts.zip(1..).map(|(first, rank)| {
        let mut listen = Listen::from_port(LOOPBACK, first)?;
        if has_imaps {
            listen.imaps = Some(SocketAddr::new(LOOPBACK, after.checked_add(rank)?));
        }
        let last_taken = after.checked_add(if has_imaps { nodes } else { 0 })?;
        listen.sieve = Some(SocketAddr::new(LOOPBACK, last_taken.checked_add(rank)?));
        listen.pop3 = Some(SocketAddr::new(
            LOOPBACK,
            last_taken.checked_add(nodes + rank)?,
        ));
        Some(listen)
    });
    Some((listens.collect::<Option<_>>()?, after))
}
