//! A fleet as processes on one machine, with a real etcd of three members: a cold start, the cost of
//! idling, the status, an import and a dead node. Mail from before all that is read back.

mod etcd;
mod nodes;

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use candor_client::imap::Imap;
use candor_client::lmtp::Lmtp;
use futures_util::{StreamExt, TryStreamExt, stream};
use rustix::process::Pid;
use tempfile::TempDir;
use tokio::process::Child;
use tokio::time::{sleep, timeout};

use crate::admin::{Admin, Status};
use crate::cluster::{PASSWORD, allow_many_connections, user_address};
use etcd::{Counts, Etcd};
use nodes::Nodes;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A copy is idle only once its checkpoint has been made and read back.
const SETTLING_TIME: Duration = Duration::from_secs(75);
const MAIL_USERS: usize = 200;
const CLIENTS_AT_ONCE: usize = 16;
/// Of [`PASSWORD`].
const PASSWORD_HASH: &str = "$6$fleetbenchsalt00$Zrks07enQ5BxwHONKXzuknG1JdSrsTjNwKpw7e1XM7Uvjen6SE9nPRWMMKJXZcQUyL/e/U1MbZ7vVFyJGgs6q.";

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 48, value_parser = clap::value_parser!(u16).range(3..=300))]
    nodes: u16,
    /// Each node has three times as many copies
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u32).range(1..=100))]
    databases_a_node: u32,
    /// For all three members together
    #[arg(long, default_value_t = 0.5)]
    etcd_cores: f64,
    /// How long the idle fleet is measured, after 75 s for it to settle. With 0 it is not
    #[arg(long, default_value_t = 20)]
    idle_seconds: u64,
    /// How long each step may take
    #[arg(long, default_value_t = 120)]
    timeout_seconds: u64,
    /// Time `candor user import` with this many accounts
    #[arg(long, default_value_t = 0)]
    import: usize,
    /// Where to put the cluster, which is deleted afterwards [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// etcd takes six ports from here up, and then each node five
    #[arg(long, default_value_t = 12300, value_parser = clap::value_parser!(u16).range(1..64_000))]
    base_port: u16,
    /// The server's program [default: `candor`, beside this one]
    #[arg(long)]
    candor: Option<PathBuf>,
}

impl Options {
    fn databases(&self) -> u32 {
        u32::from(self.nodes) * self.databases_a_node
    }
}

struct Fleet {
    nodes: Nodes,
    etcd: Etcd,
    admin: Admin,
    step_timeout: Duration,
}

/// Running totals.
struct Usage {
    at: Instant,
    nodes_cpu: Duration,
    etcd_cpu: Duration,
    etcd: Counts,
    loopback_bytes: f64,
}

pub async fn run(options: Options) -> anyhow::Result<bool> {
    ensure!(options.etcd_cores > 0.0, "--etcd-cores must be above zero");
    allow_many_connections()?;
    let parent = options.dir.clone().unwrap_or_else(std::env::temp_dir);
    let folder = TempDir::with_prefix_in("candor-bench-", parent)?;
    let mut etcd = Etcd::new(folder.path(), options.base_port, options.etcd_cores)?;
    let first_port = options.base_port + Etcd::PORTS;
    let nodes = Nodes::init(&options, folder.path(), first_port, &etcd.urls()).await?;
    etcd.start().await?;
    let mut fleet = Fleet {
        admin: nodes.admin()?,
        nodes,
        etcd,
        step_timeout: Duration::from_secs(options.timeout_seconds),
    };
    println!("{} nodes, {} databases", options.nodes, options.databases());
    fleet.start("first start, etcd unlimited").await?;
    fleet.deliver().await?;

    fleet.nodes.kill_from(0).await?;
    fleet.restart_etcd().await?;
    fleet.start("cold start").await?;

    if options.idle_seconds > 0 {
        sleep(SETTLING_TIME).await;
        let before = fleet.usage().await?;
        sleep(Duration::from_secs(options.idle_seconds)).await;
        fleet.report("idle", &before).await?;
    }

    let before = fleet.usage().await?;
    fleet.admin.status().await?;
    fleet.report("one status", &before).await?;
    if options.import > 0 {
        fleet.import(folder.path(), options.import).await?;
    }
    fleet.lose_a_node().await?;
    fleet.read_back().await?;
    println!("all {MAIL_USERS} messages were read back");
    fleet.print_status("with a dead node").await?;
    // Or the next caller would share the last one's answer.
    sleep(Duration::from_secs(2)).await;
    fleet.nodes.pause_last()?;
    fleet.print_status("as another is paused").await?;
    Ok(true)
}

impl Fleet {
    async fn restart_etcd(&mut self) -> anyhow::Result<()> {
        self.etcd.kill().await?;
        self.etcd.start().await?;
        self.etcd.limit_cpu();
        Ok(())
    }

    async fn start(&mut self, step: &str) -> anyhow::Result<()> {
        let before = self.usage().await?;
        self.nodes.start()?;
        let is_online = |it: &Status| it.databases.iter().all(|it| it.active.is_some());
        self.time(&format!("{step}: all online"), &before, is_online)
            .await?;
        self.time(&format!("{step}: all healthy"), &before, Status::is_healthy)
            .await
    }

    async fn lose_a_node(&mut self) -> anyhow::Result<()> {
        let (mut before, last) = (self.usage().await?, self.nodes.count);
        self.nodes.kill_from(last - 1).await?;
        before.nodes_cpu = self.nodes.cpu_time();
        let is_elsewhere = |active: Option<u32>| active.is_some_and(|it| it != u32::from(last));
        let is_online = |it: &Status| it.databases.iter().all(|it| is_elsewhere(it.active));
        self.time("a node is killed: all online", &before, is_online)
            .await
    }

    async fn print_status(&self, when: &str) -> anyhow::Result<()> {
        let (began, mut command) = (Instant::now(), self.nodes.command());
        let output = command
            .args(["status", "--config", "node1.toml"])
            .output()
            .await?;
        ensure!(output.status.success(), "the status gave {output:?}");
        let (seconds, text) = (
            began.elapsed().as_secs_f64(),
            String::from_utf8(output.stdout)?,
        );
        let (lines, first) = (
            text.lines().count(),
            text.lines().next().unwrap_or_default(),
        );
        println!("`candor status` {when}: {seconds:.2} s, {lines} lines: {first:.60}");
        Ok(())
    }

    async fn time(
        &self,
        step: &str,
        before: &Usage,
        is_done: impl Fn(&Status) -> bool,
    ) -> anyhow::Result<()> {
        let is_done = async || self.admin.status().await.is_ok_and(|it| is_done(&it));
        let outcome = until(step, self.step_timeout, is_done).await;
        let verdict = if outcome.is_ok() { "" } else { " NOT REACHED" };
        self.report(&format!("{step}{verdict}"), before).await?;
        outcome
    }

    async fn import(&self, folder: &Path, accounts: usize) -> anyhow::Result<()> {
        let mut file = BufWriter::new(File::create(folder.join("users"))?);
        let numbers = MAIL_USERS..MAIL_USERS + accounts;
        for number in numbers.clone() {
            file.write_all(passwd_line(number).as_bytes())?;
        }
        file.flush()?;
        let (before, mut import) = (self.usage().await?, self.nodes.command());
        import.args(["user", "import", "users", "--config", "node1.toml"]);
        let output = import.output().await?;
        let is_whole = (output.stdout).starts_with(format!("created: {accounts},").as_bytes());
        ensure!(
            output.status.success() && is_whole,
            "the import gave {output:?}"
        );
        self.report(&format!("import of {accounts} accounts"), &before)
            .await?;
        for number in numbers.step_by(accounts.div_ceil(100)) {
            self.admin.database_of(&user_address(number)).await?;
        }
        Ok(())
    }

    async fn deliver(&self) -> anyhow::Result<()> {
        self.admin
            .import((0..MAIL_USERS).map(passwd_line).collect())
            .await?;
        for_each_user(async |number| {
            let mut lmtp = Lmtp::connect(self.nodes.lmtp(number as u16 % self.nodes.count)).await?;
            lmtp.deliver(&user_address(number), message(number).as_bytes())
                .await
        })
        .await
    }

    async fn read_back(&self) -> anyhow::Result<()> {
        for_each_user(async |number| {
            let server = self.nodes.imap(number as u16 % (self.nodes.count - 1));
            let user = user_address(number);
            let mut imap = Imap::open_inbox(server, &user, PASSWORD).await?;
            let found = imap.fetch(1).await?.unwrap_or_default();
            let is_right = imap.exists() == 1 && found.ends_with(message(number).as_bytes());
            ensure!(is_right, "{user} has other mail than was delivered");
            Ok(())
        })
        .await
    }

    async fn usage(&self) -> anyhow::Result<Usage> {
        let etcd = self.etcd.counts().await?;
        Ok(Usage {
            at: Instant::now(),
            nodes_cpu: self.nodes.cpu_time(),
            etcd_cpu: self.etcd.cpu_time(),
            etcd,
            loopback_bytes: loopback_bytes()?,
        })
    }

    async fn report(&self, step: &str, before: &Usage) -> anyhow::Result<()> {
        let seconds = before.at.elapsed().as_secs_f64();
        let node_cpu =
            self.nodes.cpu_time().saturating_sub(before.nodes_cpu) / u32::from(self.nodes.count);
        let etcd_cpu = self.etcd.cpu_time().saturating_sub(before.etcd_cpu);
        let (etcd, loopback_bytes) = (self.etcd.counts().await?, loopback_bytes()?);
        println!(
            "{step}: {seconds:.2} s; a node {} ms of CPU ({:.2}%); etcd {} ms, {} calls, {} writes, \
             {} events, {:.1} MB sent; {:.1} MB on loopback",
            node_cpu.as_millis(),
            100.0 * node_cpu.as_secs_f64() / seconds,
            etcd_cpu.as_millis(),
            etcd.calls - before.etcd.calls,
            etcd.writes - before.etcd.writes,
            etcd.events - before.etcd.events,
            (etcd.sent_bytes - before.etcd.sent_bytes) / 1e6,
            (loopback_bytes - before.loopback_bytes) / 1e6,
        );
        Ok(())
    }
}

/// Of all programs in this network namespace.
fn loopback_bytes() -> anyhow::Result<f64> {
    let table = std::fs::read_to_string("/proc/self/net/dev")?;
    let row = table.lines().find_map(|it| it.trim().strip_prefix("lo:"));
    let bytes = row.and_then(|it| it.split_whitespace().next());
    Ok(bytes.context("there is no loopback device")?.parse()?)
}

pub(crate) fn passwd_line(number: usize) -> String {
    format!("{}:{PASSWORD_HASH}\n", user_address(number))
}

fn message(number: usize) -> String {
    format!("Subject: for user {number}\r\n\r\nThis was saved before the cold start.\r\n")
}

async fn for_each_user(work: impl AsyncFn(usize) -> anyhow::Result<()>) -> anyhow::Result<()> {
    let all = stream::iter(0..MAIL_USERS).map(|number| work(number));
    all.buffer_unordered(CLIENTS_AT_ONCE).try_collect().await
}

async fn until(what: &str, limit: Duration, is_done: impl AsyncFn() -> bool) -> anyhow::Result<()> {
    let waiting = async {
        while !is_done().await {
            sleep(POLL_INTERVAL).await;
        }
    };
    (timeout(limit, waiting).await).with_context(|| format!("waited in vain for: {what}"))
}

fn pid_of(child: &Child) -> Option<Pid> {
    Pid::from_raw(child.id()?.cast_signed())
}

/// Zero for a process that is gone.
fn cpu_time(pid: Pid) -> Duration {
    let clock = nix::time::clock_getcpuclockid(nix::unistd::Pid::from_raw(pid.as_raw_pid()));
    clock
        .and_then(|it| it.now())
        .map_or(Duration::ZERO, Duration::from)
}
