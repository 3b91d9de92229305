//! Everyday work against any server that speaks LMTP and IMAP, with every answer checked.
//!
//! A run starts the server on an empty folder, fills it, warms it up, measures one window, and then
//! reads all the mail back. Costs count from an idle server to an idle server, so they include the
//! work that the window left for later, and none that was left from before.

pub(crate) mod connections;
mod cuttable;
mod fault;
mod fetch;
pub(crate) mod loops;
pub(crate) mod mailbox;
mod meter;
pub(crate) mod mix;
pub mod peak;
pub(crate) mod report;
mod search;
pub(crate) mod server;
pub(crate) mod storm;
mod timeline;
mod traced_io;
pub(crate) mod users;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::builder::RangedU64ValueParser;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::cluster::allow_many_connections;
use fault::{Fault, Trouble};
use loops::{Patience, Record};
use meter::Reading;
use mix::Mix;
use report::{Figures, P99_LIMIT_MS, Report};
use server::Server;
use timeline::Timeline;
use users::Users;

const WARM_UP: Duration = Duration::from_secs(3);
/// Of the closed loop's rate.
const FIRST_TRIAL: f64 = 0.8;

#[derive(clap::Args)]
pub struct Options {
    mix: Mix,
    /// The length of the measured window
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    seconds: u64,
    /// The clients of the closed loop
    #[arg(long, default_value_t = 64, value_parser = RangedU64ValueParser::<usize>::new().range(1..=4096))]
    clients: usize,
    /// Run an open loop, of this many operations a second
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// Find the highest rate with a p99 of 50 ms for saving and for opening messages of up to 1 MiB.
    /// Each trial is a whole window, unless it fails sooner. The first is at --rate, or a little under
    /// the closed loop's
    #[arg(long)]
    search: bool,
    /// Trouble for one of Candor's nodes during the window
    #[arg(long, requires = "rate", conflicts_with_all = ["start", "search"])]
    fault: Option<Fault>,
    /// Count the syncs and the bytes of each kind of file, with strace. That slows the server, so
    /// give a low --rate, and disregard the times
    #[arg(long, conflicts_with = "search")]
    count_syncs: bool,
    /// In the window, each call to each of Candor's disks takes from 1 ms up to this
    #[arg(long, value_name = "MS", conflicts_with = "start", value_parser = clap::value_parser!(u64).range(1..=1000))]
    disk_ms: Option<u64>,
    /// [default: the mix's]
    #[arg(long, value_parser = RangedU64ValueParser::<usize>::new().range(10..))]
    users: Option<usize>,
    /// The user of rank n acts in proportion to 1 / n^SKEW
    #[arg(long, default_value_t = 0.8)]
    skew: f64,
    /// The mail to load first. The default is four times the caches of `candor dev` together
    #[arg(long, default_value_t = 3072)]
    data_mib: u32,
    /// What a Candor node may take beyond its cache, in the steady mix
    #[arg(long, default_value_t = 384)]
    overhead_mib: u32,
    /// At the end, read back only every Nth user's mail. Answers before then are all checked
    #[arg(long, value_name = "N", default_value_t = NonZeroUsize::MIN)]
    audit_every: NonZeroUsize,
    /// How long to wait for the server to fall idle, before and after the window
    #[arg(long, default_value_t = 300)]
    settle_seconds: u32,
    /// [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    /// The server's name in the report [default: candor, or other]
    #[arg(long)]
    label: Option<String>,
    /// Also write the report to this file
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    #[command(flatten)]
    server: server::Options,
}

/// Prints the report, and returns whether the server kept up, and kept the limits of a fault or of the steady mix.
pub async fn run(options: Options) -> anyhow::Result<bool> {
    ensure!(
        (0.0..=2.0).contains(&options.skew),
        "--skew must be from 0 to 2"
    );
    allow_many_connections()?;
    let seed = options.seed.map_or_else(getrandom::u64, Ok)?;
    let count = options.users.unwrap_or(options.mix.users());
    // With the injector on, threads do all the I/O, and strace can see it.
    let needs_faulty_disks = options.count_syncs
        || options.disk_ms.is_some()
        || options.fault.is_some_and(|it| it != Fault::Kill);
    let server = Server::start(&options.server, count, needs_faulty_disks).await?;
    let door_of = server.assign_doors(&options.server, count).await?;
    let mut run = Run {
        users: Arc::new(Users::new(
            options.mix,
            seed,
            options.skew,
            server.doors()?,
            door_of,
        )),
        options: &options,
        server: &server,
        seed,
        is_idle: false,
        random: ChaCha8Rng::seed_from_u64(!seed),
        started: std::time::Instant::now(),
    };
    let report = tokio::select! {
        report = run.all() => report?,
        full = server.watch_space() => full?,
    };
    drop(run);
    server.stop().await?;
    if let Some(file) = &options.json {
        let text = serde_json::to_string_pretty(&report)?;
        std::fs::write(file, text).with_context(|| format!("cannot write {file:?}"))?;
    }
    report.print();
    Ok(report.is_within_limits())
}

struct Run<'a> {
    options: &'a Options,
    server: &'a Server,
    users: Arc<Users>,
    seed: u64,
    /// It has fallen idle, and been given no work since.
    is_idle: bool,
    random: ChaCha8Rng,
    started: std::time::Instant,
}

impl Run<'_> {
    fn say(&self, news: &str) {
        eprintln!("{:4.0} s: {news}", self.started.elapsed().as_secs_f64());
    }

    async fn all(&mut self) -> anyhow::Result<Report> {
        let (options, users) = (self.options, &self.users.clone());
        self.say(&format!("seed {}; loading mail", self.seed));
        loops::preload(users, u64::from(options.data_mib) << 20, &mut self.random).await?;
        self.say("warming up");
        let connected = 0..options.mix.connected_users().min(users.count());
        loops::for_each_user(users, connected, |users, user| async move {
            users.connect(user).await
        })
        .await?;
        let rate = options.rate.map(f64::from);
        let warm_up = self.drive(rate, WARM_UP, Patience::Long).await?;
        let report = match options.search {
            true => {
                let reached = warm_up.samples.len() as f64 / warm_up.took.as_secs_f64();
                let first = rate.unwrap_or(reached * FIRST_TRIAL);
                search::highest_rate(first, async |rate| self.trial(rate).await).await?
            }
            false => self.measure(rate, Patience::Long).await?,
        };
        self.say("reading the mail back");
        let audited = (0..users.count()).step_by(options.audit_every.get());
        loops::for_each_user(users, audited, |users, user| async move {
            users.audit(user).await
        })
        .await?;
        self.say("every answer was right");
        Ok(report)
    }

    async fn drive(
        &mut self,
        rate: Option<f64>,
        length: Duration,
        patience: Patience,
    ) -> anyhow::Result<Record> {
        self.is_idle = false;
        let (users, random) = (&self.users, &mut self.random);
        match rate {
            Some(rate) => loops::open(users, rate, length, patience, random).await,
            None => loops::closed(users, self.options.clients, length, random).await,
        }
    }

    async fn settle(&mut self) -> anyhow::Result<bool> {
        if !self.is_idle {
            self.say("waiting for the work that the server has put off");
            let patience = Duration::from_secs(self.options.settle_seconds.into());
            self.is_idle = self.server.settle(patience).await?;
        }
        Ok(self.is_idle)
    }

    async fn trial(&mut self, rate: f64) -> anyhow::Result<Option<Report>> {
        let report = self.measure(Some(rate), Patience::Trial).await?;
        let p99 = report.figures.saving_and_opening_p99_ms;
        self.say(&format!("{rate:.0} a second: p99 {p99:.1} ms"));
        Ok((p99 <= P99_LIMIT_MS && !report.figures.is_overrun).then_some(report))
    }

    async fn measure(&mut self, rate: Option<f64>, patience: Patience) -> anyhow::Result<Report> {
        let (options, server) = (self.options, self.server);
        let cluster = match server {
            Server::Candor(cluster) => Some(cluster),
            Server::Other(_) => None,
        };
        let mut trouble = None;
        if let Some((fault, cluster)) = options.fault.zip(cluster) {
            trouble = Some(Trouble::prepare(fault, cluster, &self.users, &mut self.random).await?);
        }
        let was_idle = self.settle().await?;
        if let Some((most, cluster)) = options.disk_ms.zip(cluster) {
            let order = json!({"action": "slow", "delay_ms": 1, "random_delay_ms": most - 1});
            for node in &cluster.nodes {
                cluster.admin(node.id).fault(order.clone()).await?;
            }
        }
        self.say("measuring");
        let trace = match options.count_syncs {
            true => Some(traced_io::Trace::start().await?),
            false => None,
        };
        let (before, retries) = (Reading::take(server.folder())?, self.users.doors.retries());
        let length = Duration::from_secs(options.seconds);
        let window = async {
            let load = self.drive(rate, length, patience);
            match &trouble {
                Some(trouble) => (trouble.during(length, load).await).map(|it| (it.0, Some(it.1))),
                None => Ok((load.await?, None)),
            }
        };
        let mut timeline = cluster.map(|_| Timeline::default());
        let (record, fault) = match timeline.as_mut().zip(cluster) {
            Some((timeline, cluster)) => timeline.record_during(cluster, window).await?,
            None => window.await?,
        };
        let memory_bytes = meter::server_memory_bytes();
        let is_idle = self.settle().await?;
        let after = Reading::take(server.folder())?;
        if let Some(trace) = trace {
            trace.finish()?.print(record.samples.len());
        }

        let figures = Figures::new(&record, before, after, memory_bytes);
        let memory_limit_mib =
            f64::from(options.server.cache_mib) + f64::from(options.overhead_mib);
        let judged = timeline.as_ref().filter(|_| options.mix == Mix::Steady);
        let steadiness = judged.map(|it| {
            let p99s = &figures.saving_and_opening_p99_ms_by_second;
            it.steadiness(p99s, figures.delivered_mib(), memory_limit_mib)
        });
        let usual_label = cluster.map_or("other", |_| "candor");
        Ok(Report {
            label: options.label.clone().unwrap_or(usual_label.into()),
            mix: options.mix,
            seed: self.seed,
            users: self.users.count(),
            rate,
            figures,
            is_settled: was_idle && is_idle,
            retries: self.users.doors.retries() - retries,
            fault,
            timeline,
            steadiness,
        })
    }
}
