//! Three etcd members that share a budget of processor time.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};

use super::{cpu_time, pid_of, until};

const MEMBERS: u16 = 3;
const BUDGET_PERIOD: Duration = Duration::from_millis(5);
/// As with a cgroup's quota, no more than this much of the budget can be saved up.
const BURST_SECONDS: f64 = 0.1;

pub struct Etcd {
    folder: PathBuf,
    first_port: u16,
    cores: f64,
    /// It ends when the sender is dropped, which must be before the members are reaped.
    throttle: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
    members: Vec<Child>,
    client: reqwest::Client,
}

/// Since etcd started.
#[derive(Default)]
pub struct Counts {
    pub calls: f64,
    pub writes: f64,
    /// Each write counts once for each watch that gets it.
    pub events: f64,
    pub sent_bytes: f64,
}

impl Etcd {
    pub const PORTS: u16 = 2 * MEMBERS;

    pub fn new(folder: &Path, first_port: u16, cores: f64) -> anyhow::Result<Self> {
        let client = reqwest::Client::builder().no_proxy();
        let client = client.tls_backend_preconfigured(candor_tls::verifying_client(None)?);
        Ok(Self {
            folder: folder.to_owned(),
            first_port,
            cores,
            throttle: None,
            members: Vec::new(),
            client: client.timeout(Duration::from_secs(20)).build()?,
        })
    }

    fn url(&self, offset: u16) -> String {
        format!("http://127.0.0.1:{}", self.first_port + offset)
    }

    pub fn urls(&self) -> String {
        Vec::from_iter((0..MEMBERS).map(|it| self.url(it))).join(",")
    }

    pub async fn start(&mut self) -> anyhow::Result<()> {
        let all = (0..MEMBERS).map(|it| format!("etcd{it}={}", self.url(MEMBERS + it)));
        let all = Vec::from_iter(all).join(",");
        for member in 0..MEMBERS {
            let name = format!("etcd{member}");
            let (clients, peers) = (self.url(member), self.url(MEMBERS + member));
            let child = Command::new("etcd")
                .args(["--name", &name, "--initial-cluster", &all])
                .args(["--listen-client-urls", &clients])
                .args(["--advertise-client-urls", &clients])
                .args(["--listen-peer-urls", &peers])
                .args(["--initial-advertise-peer-urls", &peers])
                .env("GOMAXPROCS", self.cores.ceil().to_string())
                .current_dir(&self.folder)
                .stderr(File::create(self.folder.join(format!("{name}.log")))?)
                .kill_on_drop(true)
                .spawn();
            self.members.push(child.context("cannot start etcd")?);
        }
        for member in 0..MEMBERS {
            let is_well =
                async || (self.get(member, "health").await).is_ok_and(|it| it.contains("true"));
            until("etcd to start", Duration::from_secs(60), is_well).await?;
        }
        Ok(())
    }

    /// From now until it is killed.
    pub fn limit_cpu(&mut self) {
        let (pids, cores) = (
            Vec::from_iter(self.members.iter().filter_map(pid_of)),
            self.cores,
        );
        let (sender, ended) = mpsc::channel();
        let thread = std::thread::spawn(move || hold_to_budget(&pids, cores, &ended));
        self.throttle = Some((sender, thread));
    }

    fn end_limit(&mut self) {
        if let Some((sender, thread)) = self.throttle.take() {
            drop(sender);
            _ = thread.join();
        }
    }

    pub async fn kill(&mut self) -> anyhow::Result<()> {
        self.end_limit();
        for mut member in self.members.drain(..) {
            member.kill().await?;
        }
        Ok(())
    }

    pub fn cpu_time(&self) -> Duration {
        self.members.iter().filter_map(pid_of).map(cpu_time).sum()
    }

    pub async fn counts(&self) -> anyhow::Result<Counts> {
        let mut counts = Counts::default();
        for member in 0..MEMBERS {
            let metrics = self.get(member, "metrics").await?;
            for (name, value) in metrics.lines().filter_map(|it| it.rsplit_once(' ')) {
                let count = match name {
                    "etcd_debugging_mvcc_put_total" if member == 0 => &mut counts.writes,
                    "etcd_debugging_mvcc_events_total" => &mut counts.events,
                    "etcd_network_client_grpc_sent_bytes_total" => &mut counts.sent_bytes,
                    _ if name.starts_with("grpc_server_started_total{") => &mut counts.calls,
                    _ => continue,
                };
                *count += value.parse::<f64>()?;
            }
        }
        Ok(counts)
    }

    async fn get(&self, member: u16, path: &str) -> reqwest::Result<String> {
        let url = format!("{}/{path}", self.url(member));
        self.client.get(url).send().await?.text().await
    }
}

impl Drop for Etcd {
    fn drop(&mut self) {
        self.end_limit();
    }
}

/// Pauses the processes while they have overspent. Unlike a cgroup, that takes no privileges.
fn hold_to_budget(pids: &[Pid], cores: f64, ended: &mpsc::Receiver<()>) {
    let used = || pids.iter().copied().map(cpu_time).sum::<Duration>();
    let (mut last, mut credit_seconds, mut is_paused) = ((Instant::now(), used()), 0.0, false);
    while ended.recv_timeout(BUDGET_PERIOD) == Err(RecvTimeoutError::Timeout) {
        let (then, had_used) = std::mem::replace(&mut last, (Instant::now(), used()));
        credit_seconds += (last.0 - then).as_secs_f64() * cores;
        credit_seconds -= last.1.saturating_sub(had_used).as_secs_f64();
        credit_seconds = credit_seconds.min(BURST_SECONDS * cores);
        if std::mem::replace(&mut is_paused, credit_seconds < 0.0) != is_paused {
            let signal = if is_paused {
                Signal::STOP
            } else {
                Signal::CONT
            };
            pids.iter().for_each(|&pid| _ = kill_process(pid, signal));
        }
    }
}
