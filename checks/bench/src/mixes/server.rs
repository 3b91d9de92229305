//! The server under test: a `candor dev` cluster, or whatever a command starts.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use rustix::process::{Signal, WaitOptions, kill_process, waitpid};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::connections::Door;
use super::meter;
use crate::cluster::{Cluster, PASSWORD, Site, user_address};

/// A server that uses less of a core than this, for a whole second, has no work left.
const IDLE_CORES: f64 = 0.1;
const STOP_PATIENCE: Duration = Duration::from_secs(120);
const STOP_POLL: Duration = Duration::from_millis(50);
const LOOKUPS_AT_ONCE: usize = 32;
const MIN_FREE_BYTES: u64 = 2 << 30;

#[derive(clap::Args)]
#[group(id = "server")]
#[command(next_help_heading = "The server")]
pub struct Options {
    /// A shell command that starts another server than Candor, and returns when it is ready. It must
    /// keep its mail under $DIR, and have $USERS accounts from user0@example.test up, with $PASSWORD.
    /// $PORT is the base port. All the processes that it leaves behind are measured
    #[arg(long, value_name = "COMMAND")]
    start: Option<String>,
    /// Clears up after that server, once its processes have been killed
    #[arg(long, value_name = "COMMAND", requires = "start")]
    stop: Option<String>,
    /// Where that server takes IMAP [default: the base port]
    #[arg(long, requires = "start")]
    imap: Option<SocketAddr>,
    /// Where that server takes LMTP [default: the port after it]
    #[arg(long, requires = "start")]
    lmtp: Option<SocketAddr>,
    /// Each Candor node's cache
    #[arg(long, default_value_t = 256, conflicts_with = "start")]
    pub cache_mib: u32,
    /// When Candor's scrubber runs
    #[arg(long, default_value = "always", conflicts_with = "start")]
    scrubbing: Scrubbing,
    /// More options for `candor dev`, such as "--databases 12"
    #[arg(
        long,
        default_value = "",
        allow_hyphen_values = true,
        conflicts_with = "start"
    )]
    dev: String,
    /// Connect each user to the active node of their database, and not to any node
    #[arg(long, conflicts_with = "start")]
    direct: bool,
    #[command(flatten)]
    site: Site,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Scrubbing {
    /// At its usual rate and without rests, as on a server with real amounts of mail
    Always,
    /// It rests at first and between passes, so a short run may see none of it
    AsConfigured,
    Never,
}

impl Scrubbing {
    fn settings(self) -> Option<Value> {
        match self {
            Self::Always => Some(json!({"scrub_every_seconds": 0})),
            Self::AsConfigured => None,
            Self::Never => Some(json!({"scrub_mib_per_second": 0})),
        }
    }
}

pub enum Server {
    Candor(Cluster),
    Other(Other),
}

/// Dropping it ends its processes and deletes its data.
pub struct Other {
    door: Door,
    stop: Option<Command>,
    folder: TempDir,
}

impl Drop for Other {
    fn drop(&mut self) {
        // Again and again, since one may have been forked meanwhile.
        let deadline = Instant::now() + STOP_PATIENCE;
        loop {
            let processes = meter::server_processes();
            if processes.is_empty() || Instant::now() > deadline {
                break;
            }
            for process in processes {
                let _ = kill_process(process.id, Signal::KILL);
                let _ = waitpid(Some(process.id), WaitOptions::NOHANG);
            }
            std::thread::sleep(STOP_POLL);
        }
        if let Some(stop) = &mut self.stop {
            let _ = stop.status();
        }
    }
}

impl Server {
    pub async fn start(
        options: &Options,
        users: usize,
        with_faulty_disks: bool,
    ) -> anyhow::Result<Self> {
        ensure!(
            options.site.cluster.is_none(),
            "costs can be measured only on this machine: use `peak` with --cluster"
        );
        meter::adopt_orphans()?;
        let Some(start) = &options.start else {
            let faulty = if with_faulty_disks {
                "--faulty-disks"
            } else {
                ""
            };
            let Options { cache_mib, dev, .. } = options;
            let dev = format!("--users {users} --cache-mib {cache_mib} {faulty} {dev}");
            let cluster = Cluster::start(&options.site, &dev).await?;
            cluster.await_health().await?;
            if let Some(settings) = options.scrubbing.settings() {
                for node in &cluster.nodes {
                    cluster.admin(node.id).set_repair(settings.clone()).await?;
                }
            }
            return Ok(Self::Candor(cluster));
        };
        let (folder, port) = (options.site.folder()?, options.site.base_port);
        let shell = |script: &String| {
            let mut command = Command::new("sh");
            command.args(["-c", script]).stdout(std::io::stderr());
            command
                .env("DIR", folder.path())
                .env("PORT", port.to_string());
            command
                .env("USERS", users.to_string())
                .env("PASSWORD", PASSWORD);
            command
        };
        let local = |port| SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        let (start, stop) = (shell(start), options.stop.as_ref().map(shell));
        let door = Door {
            imap: options.imap.unwrap_or(local(port)),
            lmtp: options.lmtp.unwrap_or(local(port + 1)),
            tls: None,
        };
        let server = Other { door, stop, folder };
        let status = tokio::process::Command::from(start).status().await?;
        ensure!(status.success(), "the server did not start: {status}");
        ensure!(
            !meter::server_processes().is_empty(),
            "the command left no process to measure"
        );
        Ok(Self::Other(server))
    }

    /// Returns once the next run could have its ports.
    pub async fn stop(self) -> anyhow::Result<()> {
        drop(self);
        let ended = async {
            while !meter::server_processes().iter().all(|it| it.has_ended) {
                sleep(STOP_POLL).await;
            }
        };
        (timeout(STOP_PATIENCE, ended).await).context("the server's processes did not end")
    }

    pub fn folder(&self) -> &Path {
        match self {
            Self::Candor(cluster) => cluster.folder.path(),
            Self::Other(other) => other.folder.path(),
        }
    }

    pub fn doors(&self) -> anyhow::Result<Vec<Door>> {
        match self {
            Self::Candor(cluster) => Door::all_of(cluster),
            Self::Other(other) => Ok(vec![other.door.clone()]),
        }
    }

    /// For each user.
    pub async fn assign_doors(
        &self,
        options: &Options,
        users: usize,
    ) -> anyhow::Result<Vec<usize>> {
        match self {
            Self::Candor(cluster) if options.direct => {
                let homes = homes(cluster, users).await?;
                Ok(homes.iter().map(|home| home.node as usize - 1).collect())
            }
            _ => Ok((0..self.doors()?.len()).cycle().take(users).collect()),
        }
    }

    /// Lets the server do the work that it has put off, such as writing pages or feeding a replica.
    /// Returns whether it then fell idle in time.
    pub async fn settle(&self, patience: Duration) -> anyhow::Result<bool> {
        let deadline = Instant::now() + patience;
        if let Self::Candor(cluster) = self {
            let admin = cluster.admin(1);
            let databases = admin.status().await?.databases;
            try_join_all(databases.iter().map(|it| admin.checkpoint(it.id))).await?;
        }
        let mut is_idle = false;
        while !is_idle && Instant::now() < deadline {
            let before = meter::server_cpu_seconds();
            sleep(Duration::from_secs(1)).await;
            is_idle = meter::server_cpu_seconds() - before < IDLE_CORES;
        }
        let folder = std::fs::File::open(self.folder())?;
        spawn_blocking(move || rustix::fs::syncfs(folder)).await??;
        Ok(is_idle)
    }

    /// Ends only with an error, before the disk is full.
    pub async fn watch_space<T>(&self) -> anyhow::Result<T> {
        loop {
            let disk = rustix::fs::statvfs(self.folder())?;
            ensure!(
                disk.f_bavail * disk.f_frsize > MIN_FREE_BYTES,
                "the disk is nearly full: give fewer --seconds, or another --dir"
            );
            sleep(Duration::from_millis(500)).await;
        }
    }
}

#[derive(Clone, Copy)]
pub struct Home {
    pub database: u32,
    /// Where that is active.
    pub node: u32,
}

/// For each user.
pub async fn homes(cluster: &Cluster, users: usize) -> anyhow::Result<Vec<Home>> {
    let admin = cluster.admin(1);
    let databases = &admin.status().await?.databases;
    let home = async |user| {
        let database = admin.database_of(&user_address(user)).await?;
        let status = databases.iter().find(|it| it.id == database);
        let node = (status.and_then(|it| it.active)).context("a database has no active copy")?;
        Ok(Home { database, node })
    };
    let homes = stream::iter(0..users).map(home);
    homes.buffered(LOOKUPS_AT_ONCE).try_collect().await
}
