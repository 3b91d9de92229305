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
use super::network::Host;
use super::{Options, VICTIM};
use crate::cluster::Cluster;

/// Dropping it ends the processes, and then deletes their data.
pub struct Servers {
    pub victim: Server,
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
    pub async fn start(options: &Options) -> anyhow::Result<Self> {
        let parent = options.dir.clone().unwrap_or_else(std::env::temp_dir);
        std::fs::create_dir_all(&parent)?;
        let folder = TempDir::with_prefix_in("candor-bench-", parent)?;
        let (dir, one_way) = (folder.path(), options.round_trip() / 2);
        let logs = options.logs.as_deref().unwrap_or(dir);
        std::fs::create_dir_all(logs)?;
        let beside = std::env::current_exe()?.with_file_name("candor");
        let program = options.candor.as_ref().unwrap_or(&beside);

        let mut hosts = Vec::new();
        for number in 1..=options.nodes {
            hosts.push(Host::add(number, one_way).await?);
        }
        let (etcd, url) = start_etcd(dir, logs, one_way).await?;
        init(program, &hosts, &url, dir, options).await?;

        let (mut servers, mut nodes, mut token) = (vec![etcd], Vec::new(), None);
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

            let mut command = host.command(program);
            command.args(["node", "--config"]).arg(&path);
            let server = Server::start(host, command, logs.join(format!("node{id}.log")))?;
            let mut entry = serde_json::to_value(&config["listen"])?;
            (entry["id"], entry["pid"]) = (id.into(), server.process.id().into());
            token = config["cluster"]["admin_token"].as_str().map(String::from);
            nodes.push(entry);
            servers.push(server);
        }
        // An earlier release has one token for all nodes, and none for the operator.
        let token = (std::fs::read_to_string(dir.join("admin.token")).ok()).or(token);
        let token = token.as_deref().map(str::trim);
        let manifest = json!({"nodes": nodes, "admin_token": token, "ca_file": dir.join("ca.pem")});
        let path = dir.join("cluster.json");
        std::fs::write(&path, manifest.to_string())?;
        Ok(Self {
            victim: servers.remove(VICTIM as usize),
            _others: servers,
            cluster: Cluster::started_by_caller(&path, folder)?,
        })
    }
}

/// Also returns its URL.
async fn start_etcd(dir: &Path, logs: &Path, delay: Duration) -> anyhow::Result<(Server, String)> {
    let host = Host::add(0, delay).await?;
    let url = format!("http://{}:2379", host.address);
    let mut command = host.command("etcd");
    command.arg("--data-dir").arg(dir.join("etcd"));
    command.args(["--listen-client-urls", &url]);
    command.args(["--advertise-client-urls", &url]);
    Ok((Server::start(host, command, logs.join("etcd.log"))?, url))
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
    let databases = u32::from(options.nodes) * options.actives;
    let output = Command::new(program)
        .arg("init")
        .args(hosts.iter().map(|it| it.address.to_string()))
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
