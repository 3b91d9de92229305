//! The nodes and their etcd, set up as an operator would: by `candor init`, a host each.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tempfile::TempDir;
use tokio::process::{Child, Command};

use super::faults::{DISKS, Fault};
use super::network::{Host, Way};
use super::placement::Placement;
use super::site::{SITES, is_far, is_lost, site_of};
use super::{Options, VICTIM};
use crate::cluster::Cluster;

/// Above the nodes' numbers.
const FIRST_ETCD_HOST: u8 = 100;
const QUICK_ELECTIONS: &[&str] = &[
    "--heartbeat-interval=50",
    "--election-timeout=500",
    "--pre-vote",
];

/// Dropping it ends the processes, and then deletes their data.
pub struct Servers {
    pub victim: Server,
    /// With sites, the other nodes in the victim's, and its member of etcd.
    pub victims_site: Vec<Server>,
    pub etcd_urls: Vec<String>,
    _others: Vec<Server>,
    pub cluster: Cluster,
}

pub struct Server {
    process: Child,
    command: Command,
    pub host: Host,
}

impl Server {
    fn start(host: Host, mut command: Command, log: PathBuf) -> anyhow::Result<Self> {
        let log = File::create(log)?;
        let process = command.stdout(log.try_clone()?).stderr(log).spawn()?;
        Ok(Self {
            process,
            command,
            host,
        })
    }

    pub fn signal(&self, signal: Signal) -> anyhow::Result<()> {
        let id = (self.process.id()).and_then(|id| Pid::from_raw(id.cast_signed()));
        Ok(kill_process(id.context("no process id")?, signal)?)
    }

    pub async fn restart(&mut self) -> anyhow::Result<()> {
        self.process.kill().await?;
        self.process = self.command.spawn()?;
        Ok(())
    }
}

impl Servers {
    pub async fn start(options: &Options, placement: &Placement) -> anyhow::Result<Self> {
        let parent = options.dir.clone().unwrap_or_else(std::env::temp_dir);
        std::fs::create_dir_all(&parent)?;
        let folder = TempDir::with_prefix_in("candor-bench-", parent)?;
        let (dir, near) = (folder.path(), options.round_trip() / 2);
        let one_way = Way {
            near,
            far: (options.far_site_ms).map_or(near, |it| Duration::from_millis(it) / 2),
            // Each member of etcd is in the site of the node with its number.
            is_far: |host| {
                is_far(
                    host.checked_sub(FIRST_ETCD_HOST)
                        .map_or(host, |it| it + 1)
                        .max(1)
                        .into(),
                )
            },
        };
        let logs = options.logs.as_deref().unwrap_or(dir);
        std::fs::create_dir_all(logs)?;
        let beside = std::env::current_exe()?.with_file_name("candor");
        let program = options.candor.as_ref().unwrap_or(&beside);

        let mut hosts = Vec::new();
        for number in 1..=placement.nodes {
            hosts.push(Host::add(number, one_way).await?);
        }
        let members = if options.has_sites() { SITES } else { 1 };
        let settings = if options.quick_elections {
            QUICK_ELECTIONS
        } else {
            &[]
        };
        let (etcd, etcd_urls) = start_etcd(members, settings, dir, logs, one_way).await?;
        init(program, &hosts, &etcd_urls.join(","), dir, options).await?;

        let (mut servers, mut nodes, mut token) = (Vec::new(), Vec::new(), None);
        for (host, id) in hosts.into_iter().zip(1..) {
            let path = dir.join(format!("node{id}.toml"));
            let mut config: toml::Table = std::fs::read_to_string(&path)?.parse()?;
            let is_faulty = id == VICTIM && options.faults.iter().any(|it| it.needs_injector());
            config["faulty_disks"] = is_faulty.into();
            config["cache_mib"] = options.cache_mib.into();
            config["cluster"]["log_mib"] = options.log_mib.into();
            // All clients have one address.
            config["logins"]["connections_per_address"] = 0.into();
            std::fs::write(&path, config.to_string())?;
            std::fs::create_dir_all(dir.join(format!("node{id}")))?;
            if id == VICTIM && options.faults.contains(&Fault::Disks) {
                for disk in 1..=DISKS {
                    std::fs::create_dir(dir.join(format!("node{id}/disk{disk}")))?;
                }
            }

            let mut command = host.command(&placement.launcher(id), program);
            command.args(["node", "--config"]).arg(&path);
            let server = Server::start(host, command, logs.join(format!("node{id}.log")))?;
            let mut entry = serde_json::to_value(&config["listen"])?;
            (entry["id"], entry["pid"]) = (id.into(), server.process.id().into());
            token = config["cluster"]["admin_token"].as_str().map(String::from);
            nodes.push(entry);
            servers.push((id, server));
        }
        // An earlier release has one token for all nodes, and none for the operator.
        let token = (std::fs::read_to_string(dir.join("admin.token")).ok()).or(token);
        let token = token.as_deref().map(str::trim);
        let manifest = json!({"nodes": nodes, "admin_token": token, "ca_file": dir.join("ca.pem")});
        let path = dir.join("cluster.json");
        std::fs::write(&path, manifest.to_string())?;
        let (_, victim) = servers.remove(VICTIM as usize - 1);
        // Each member of etcd is in the site of the node with its number.
        servers.extend((1..).zip(etcd));
        let lost = servers.extract_if(.., |it| options.has_sites() && is_lost(it.0));
        Ok(Self {
            victim,
            victims_site: lost.map(|it| it.1).collect(),
            etcd_urls,
            _others: servers.into_iter().map(|it| it.1).collect(),
            cluster: Cluster::started_by_caller(&path, folder)?,
        })
    }
}

/// Also returns their URLs.
async fn start_etcd(
    members: u32,
    settings: &[&str],
    dir: &Path,
    logs: &Path,
    delay: Way,
) -> anyhow::Result<(Vec<Server>, Vec<String>)> {
    let mut hosts = Vec::new();
    for number in (FIRST_ETCD_HOST..).take(members as usize) {
        hosts.push(Host::add(number, delay).await?);
    }
    let peer_url = |host: &Host| format!("http://{}:2380", host.address);
    let all = Vec::from_iter(
        hosts
            .iter()
            .map(|it| format!("{}={}", it.address, peer_url(it))),
    );
    let (mut servers, mut urls) = (Vec::new(), Vec::new());
    for (host, number) in hosts.into_iter().zip(1..) {
        let (url, mut command) = (
            format!("http://{}:2379", host.address),
            host.command(&[], "etcd"),
        );
        command
            .arg("--data-dir")
            .arg(dir.join(format!("etcd{number}")));
        command.args(["--name", &host.address.to_string()]);
        command.args(["--initial-cluster", &all.join(",")]);
        command.args(["--listen-peer-urls", &peer_url(&host)]);
        command.args(["--initial-advertise-peer-urls", &peer_url(&host)]);
        command.args(["--listen-client-urls", &url]);
        command
            .args(["--advertise-client-urls", &url])
            .args(settings);
        servers.push(Server::start(
            host,
            command,
            logs.join(format!("etcd{number}.log")),
        )?);
        urls.push(url);
    }
    Ok((servers, urls))
}

async fn init(
    program: &Path,
    hosts: &[Host],
    etcd: &str,
    dir: &Path,
    options: &Options,
) -> anyhow::Result<()> {
    let help = (Command::new(program)
        .args(["init", "--help"])
        .output()
        .await)
        .with_context(|| format!("cannot start {}", program.display()))?;
    let help = String::from_utf8(help.stdout)?;
    let newer_options = ["--allow-cleartext-etcd", "--allow-unconfirmed-reads"];
    let databases = hosts.len() as u32 * options.actives;
    let place = |(host, id): (&Host, u32)| match options.has_sites() {
        true => format!("{}@site{}", host.address, site_of(id)),
        false => host.address.to_string(),
    };
    let output = Command::new(program)
        .arg("init")
        .args(hosts.iter().zip(1..).map(place))
        .args(
            options
                .has_sites()
                .then_some("--etcd-sites=site1,site2,site3"),
        )
        .args(["--etcd", etcd, "--lmtp-networks", "10.213.0.0/16"])
        .args(["--databases", &databases.to_string()])
        .args(newer_options.iter().filter(|&it| help.contains(it)))
        .args(["--out".as_ref(), dir, "--data-dir".as_ref(), dir])
        .output()
        .await?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`candor init` said: {complaint}");
    Ok(())
}
