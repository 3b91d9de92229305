//! A throwaway `candor dev` cluster, or one that already runs. Dropping the first kind ends its
//! processes and deletes its data.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use rustix::process::{
    Pid, Resource, Signal, getrlimit, kill_process, kill_process_group, setrlimit,
};
use rustix::thread::{CpuSet, sched_setaffinity};
use serde::Deserialize;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

use crate::admin::Admin;
use crate::bottleneck::{Bottleneck, Sender};

pub const PASSWORD: &str = "bench";
const CLUSTER_TIMEOUT: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(50);

/// Of an account that `candor dev --users` makes.
pub fn user_address(number: usize) -> String {
    format!("user{number}@example.test")
}

#[derive(Deserialize)]
struct Manifest {
    nodes: Vec<Node>,
    admin_token: String,
    ca_file: Option<PathBuf>,
}

#[derive(Deserialize)]
pub struct Node {
    pub id: u32,
    /// The name in its certificates. With this, only the ports of the addresses count.
    pub host: Option<String>,
    pub imap: SocketAddr,
    pub imaps: Option<SocketAddr>,
    pub lmtp: SocketAddr,
    admin: SocketAddr,
    peer: SocketAddr,
    // A cluster on other machines has none of these.
    #[serde(default)]
    pub data_dir: PathBuf,
    #[serde(default)]
    pub pid: i32,
    #[serde(default)]
    config: PathBuf,
    #[serde(default)]
    log: PathBuf,
    #[serde(default)]
    command: Vec<String>,
}

impl Node {
    fn look_up_host(&mut self) -> anyhow::Result<()> {
        let Some(host) = &self.host else {
            return Ok(());
        };
        let found = (host.as_str(), 0).to_socket_addrs().ok();
        let found = found.and_then(|mut all| all.find(|it| it.is_ipv4() == self.imap.is_ipv4()));
        let ip = found
            .with_context(|| format!("{host} has no address"))?
            .ip();
        let plain = [&mut self.imap, &mut self.lmtp, &mut self.peer];
        (plain.into_iter().chain(&mut self.imaps)).for_each(|it| it.set_ip(ip));
        Ok(())
    }

    fn admin_address(&self) -> String {
        match &self.host {
            Some(host) => format!("{host}:{}", self.admin.port()),
            None => self.admin.to_string(),
        }
    }

    pub fn kill(&self) -> anyhow::Result<()> {
        Ok(kill_process(
            Pid::from_raw(self.pid).context("no process id")?,
            Signal::KILL,
        )?)
    }

    /// After it has ended. It runs until the result is dropped.
    pub fn start_again(&self) -> anyhow::Result<Child> {
        Ok(self.launcher()?.kill_on_drop(true).spawn()?)
    }

    fn launcher(&self) -> anyhow::Result<Command> {
        let (program, arguments) = self.command.split_first().context("no command")?;
        let mut command = Command::new(program);
        (command.args(arguments).stdout(Stdio::null()))
            .stderr(std::fs::File::options().append(true).open(&self.log)?);
        Ok(command)
    }

    /// All its threads, and so those that they start.
    pub fn confine_to(&self, cores: &CpuSet) -> anyhow::Result<()> {
        confine_process(self.pid, cores)
    }

    pub fn resident_bytes(&self) -> anyhow::Result<u64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.pid))?;
        let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"));
        let kib = line.and_then(|line| line.trim().strip_suffix(" kB"));
        Ok(kib.context("no VmRSS")?.parse::<u64>()? * 1024)
    }

    /// From files, by plain system calls. With the fault injector on, that is all that it reads.
    pub fn bytes_read(&self) -> anyhow::Result<u64> {
        let counts = std::fs::read_to_string(format!("/proc/{}/io", self.pid))?;
        let line = counts.lines().find_map(|line| line.strip_prefix("rchar:"));
        Ok(line.context("no rchar")?.trim().parse()?)
    }

    /// In the kernel too, and with the threads that have ended.
    pub fn cpu_time(&self) -> anyhow::Result<Duration> {
        let clock = nix::time::clock_getcpuclockid(nix::unistd::Pid::from_raw(self.pid))?;
        Ok(clock.now()?.into())
    }
}

pub fn confine_process(process: i32, cores: &CpuSet) -> anyhow::Result<()> {
    for thread in std::fs::read_dir(format!("/proc/{process}/task"))? {
        let id = thread?.file_name().to_string_lossy().parse()?;
        match sched_setaffinity(Pid::from_raw(id), cores) {
            Ok(()) | Err(rustix::io::Errno::SRCH) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

/// Where a benchmark's cluster comes from.
#[derive(clap::Args)]
pub struct Site {
    /// Where to put the cluster, which is deleted afterwards [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The first of 25 ports
    #[arg(long, default_value_t = 12300, value_parser = clap::value_parser!(u16).range(1..65_500))]
    pub base_port: u16,
    /// The server's program [default: `candor`, beside this one]
    #[arg(long)]
    candor: Option<PathBuf>,
    /// Use a running cluster, described like `cluster.json`: `admin_token`, `ca_file`, and `nodes` with
    /// `id`, `imap`, `imaps`, `lmtp`, `admin` and `peer`. Its accounts, from user0@example.test up, must
    /// have the password "bench" and no mail
    #[arg(long, value_name = "FILE", conflicts_with = "candor")]
    pub cluster: Option<PathBuf>,
}

impl Site {
    /// A new one, which is deleted when dropped.
    pub fn folder(&self) -> anyhow::Result<TempDir> {
        let parent = self.dir.clone().unwrap_or_else(std::env::temp_dir);
        std::fs::create_dir_all(&parent)?;
        Ok(TempDir::with_prefix_in("candor-bench-", parent)?)
    }
}

/// As many as the system allows. Servers that are started later inherit the limit.
pub fn allow_many_connections() -> anyhow::Result<()> {
    candor_process::make_room_for_open_files();
    let mut files = getrlimit(Resource::Nofile);
    files.current = files.maximum;
    setrlimit(Resource::Nofile, files).context("cannot allow enough connections")
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    /// Present if the cluster uses TLS.
    pub ca_file: Option<PathBuf>,
    admins: Vec<Admin>,
    group: Option<ProcessGroup>,
    pub folder: TempDir,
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
    /// The `options` are those of `candor dev`.
    pub async fn start(site: &Site, options: &str) -> anyhow::Result<Self> {
        if let Some(manifest) = &site.cluster {
            return Self::described_in(manifest, None, site.folder()?);
        }
        let beside = std::env::current_exe()?.with_file_name("candor");
        let program = site.candor.as_ref().unwrap_or(&beside);
        let folder = site.folder()?;
        let mut dev = Command::new(program)
            .args(["dev", "--password", PASSWORD, "--dir"])
            .arg(folder.path())
            .args(["--base-port", &site.base_port.to_string()])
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
        timeout(CLUSTER_TIMEOUT, output.read_line(&mut line)).await??;
        ensure!(line.starts_with("ready"), "`candor dev` did not start");
        tokio::spawn(async move { tokio::io::copy(&mut output, &mut tokio::io::sink()).await });

        Self::described_in(&folder.path().join("cluster.json"), Some(group), folder)
    }

    /// The caller ends the processes. The folder goes with the cluster.
    pub fn started_by_caller(manifest: &Path, folder: TempDir) -> anyhow::Result<Self> {
        Self::described_in(manifest, None, folder)
    }

    fn described_in(
        manifest: &Path,
        group: Option<ProcessGroup>,
        folder: TempDir,
    ) -> anyhow::Result<Self> {
        let text = std::fs::read(manifest).with_context(|| format!("cannot read {manifest:?}"))?;
        let Manifest {
            mut nodes,
            admin_token,
            ca_file,
        } = serde_json::from_slice(&text)?;
        nodes.iter_mut().try_for_each(Node::look_up_host)?;
        let admins = nodes
            .iter()
            .map(|it| Admin::new(it.admin_address(), &admin_token, ca_file.as_deref()));
        Ok(Self {
            admins: admins.collect::<Result<_, _>>()?,
            nodes,
            ca_file,
            group,
            folder,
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
        (timeout(CLUSTER_TIMEOUT, healthy).await).context("the cluster did not become healthy")
    }

    /// Makes each database active on the node that `place` names for it.
    pub async fn place_actives(&self, place: impl Fn(u32) -> u32) -> anyhow::Result<()> {
        let admin = self.admin(1);
        let databases = admin.status().await?.databases;
        try_join_all(
            databases
                .iter()
                .map(|it| admin.switch_over(it.id, place(it.id))),
        )
        .await?;
        self.await_health().await?;
        let databases = admin.status().await?.databases;
        let are_placed = (databases.iter()).all(|it| it.active == Some(place(it.id)));
        ensure!(are_placed, "the databases did not stay where they were put");
        Ok(())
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

    /// That node then knows from its start that it has these cores alone. The others restart too.
    pub async fn restart_on(&mut self, id: u32, cores: &[usize]) -> anyhow::Result<()> {
        let cores = Vec::from_iter(cores.iter().map(usize::to_string)).join(",");
        let command = &mut self.nodes[id as usize - 1].command;
        command.splice(..0, ["taskset".into(), "--cpu-list".into(), cores]);
        self.restart_nodes().await
    }

    async fn restart_nodes(&mut self) -> anyhow::Result<()> {
        let group = (self.group.as_mut()).context("only a cluster of our own can be restarted")?;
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
            timeout(CLUSTER_TIMEOUT, ended).await?;
            let child = (node.launcher()?)
                .process_group(group.id.as_raw_nonzero().get())
                .spawn()?;
            node.pid = child.id().context("no process id")?.cast_signed();
            group.members.push(child);
        }
        self.await_health().await
    }
}
