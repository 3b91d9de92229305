//! A throwaway `candor dev` cluster. Dropping it ends its processes and deletes its data.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use serde::Deserialize;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

use crate::admin::Admin;
use crate::bottleneck::{Bottleneck, Sender};

pub const PASSWORD: &str = "bench";
const PATIENCE: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(50);

#[derive(Deserialize)]
struct Manifest {
    nodes: Vec<Node>,
    admin_token: String,
}

#[derive(Deserialize)]
pub struct Node {
    pub id: u32,
    pub imap: SocketAddr,
    pub lmtp: SocketAddr,
    admin: SocketAddr,
    peer: SocketAddr,
    pid: i32,
    config: PathBuf,
    log: PathBuf,
    command: Vec<String>,
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    admins: Vec<Admin>,
    group: ProcessGroup,
    _folder: TempDir,
}

/// `candor dev` and all the nodes. Its leader is never reaped, so the id stays this group's.
struct ProcessGroup {
    id: Pid,
    members: Vec<Child>,
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        let _ = kill_process_group(self.id, Signal::KILL);
    }
}

impl Cluster {
    /// Makes a new folder inside `parent`. The `options` are those of `candor dev`.
    pub async fn start(program: &Path, parent: &Path, options: &str) -> anyhow::Result<Self> {
        std::fs::create_dir_all(parent)?;
        let folder = TempDir::with_prefix_in("candor-bench-", parent)?;
        let mut dev = Command::new(program)
            .args(["dev", "--password", PASSWORD, "--dir"])
            .arg(folder.path())
            .args(options.split_whitespace())
            .stdout(Stdio::piped())
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot start {}", program.display()))?;
        let mut output = BufReader::new(dev.stdout.take().context("no output")?);
        let id = dev.id().and_then(|id| Pid::from_raw(id.cast_signed()));
        let group = ProcessGroup {
            id: id.context("no process id")?,
            members: vec![dev],
        };
        let mut line = String::new();
        timeout(PATIENCE, output.read_line(&mut line)).await??;
        ensure!(line.starts_with("ready"), "`candor dev` did not start");
        tokio::spawn(async move { tokio::io::copy(&mut output, &mut tokio::io::sink()).await });

        let Manifest { nodes, admin_token } =
            serde_json::from_slice(&std::fs::read(folder.path().join("cluster.json"))?)?;
        let admins = nodes.iter().map(|it| Admin::new(it.admin, &admin_token));
        Ok(Self {
            admins: admins.collect::<Result<_, _>>()?,
            nodes,
            group,
            _folder: folder,
        })
    }

    pub fn node(&self, id: u32) -> &Node {
        &self.nodes[id as usize - 1]
    }

    pub fn admin(&self, id: u32) -> &Admin {
        &self.admins[id as usize - 1]
    }

    pub async fn await_health(&self) -> anyhow::Result<()> {
        let healthy = async {
            for admin in &self.admins {
                while !admin.status().await.is_ok_and(|it| it.is_healthy()) {
                    sleep(POLL).await;
                }
            }
        };
        (timeout(PATIENCE, healthy).await).context("the cluster did not become healthy")
    }

    /// Sends all that a node says to its peers through the bottleneck, whichever end dials.
    /// It takes a port for each node, from `first_port` up, and restarts the nodes.
    pub async fn cap_egress(
        &mut self,
        capped: u32,
        bottleneck: &Bottleneck,
        first_port: u16,
    ) -> anyhow::Result<()> {
        for (target, port) in self.nodes.iter().zip(first_port..) {
            let front = SocketAddr::new(target.peer.ip(), port);
            let sender = match target.id == capped {
                true => Sender::Listener,
                false => Sender::Dialler,
            };
            bottleneck.proxy(front, target.peer, sender).await?;
            let entry = |address| format!("id = {}\npeer = \"{address}\"", target.id);
            let crosses = |node: &&Node| (node.id == capped) != (target.id == capped);
            for Node { config, .. } in self.nodes.iter().filter(crosses) {
                let text = std::fs::read_to_string(config)?;
                let direct = entry(target.peer);
                ensure!(text.contains(&direct), "{config:?} lacks {direct:?}");
                std::fs::write(config, text.replace(&direct, &entry(front)))?;
            }
        }
        self.restart_nodes().await
    }

    async fn restart_nodes(&mut self) -> anyhow::Result<()> {
        let pid = |node: &Node| Pid::from_raw(node.pid).context("no process id");
        for node in &self.nodes {
            kill_process(pid(node)?, Signal::TERM)?;
        }
        for node in &mut self.nodes {
            let old = pid(node)?;
            let ended = async {
                while rustix::process::test_kill_process(old).is_ok() {
                    sleep(POLL).await;
                }
            };
            timeout(PATIENCE, ended).await?;
            let child = Command::new(&node.command[0])
                .args(&node.command[1..])
                .stdout(Stdio::null())
                .stderr(std::fs::File::options().append(true).open(&node.log)?)
                .process_group(self.group.id.as_raw_nonzero().get())
                .spawn()?;
            node.pid = child.id().context("no process id")?.cast_signed();
            self.group.members.push(child);
        }
        self.await_health().await
    }
}
