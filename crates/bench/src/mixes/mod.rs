//! Everyday work against any server that speaks LMTP and IMAP, with every answer checked.
//!
//! A run starts the server on an empty folder, fills it, warms it up, measures one window, and then
//! reads all the mail back. Costs count from an idle server to an idle server, so they include the
//! work that the window left for later, and none that was left from before.

mod connections;
mod fault;
mod fetch;
mod loops;
mod mailbox;
mod meter;
mod mix;
mod report;
mod search;
mod server;
mod users;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::builder::RangedU64ValueParser;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::cluster::allow_many_connections;
use fault::{Fault, Trouble};
use meter::Reading;
use mix::Mix;
use report::{Figures, P99_LIMIT_MS, Report, saving_and_opening_p99};
use server::Server;
use users::Users;

const WARM_UP: Duration = Duration::from_secs(3);
/// How far a server may fall behind at a given rate. It outlasts a failover.
const MAX_BACKLOG: Duration = Duration::from_secs(10);
/// No trial recovers from this.
const MAX_TRIAL_BACKLOG: Duration = Duration::from_secs(1);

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
    /// Trials start from --rate, or from half the closed loop's. A whole window confirms the result
    #[arg(long)]
    search: bool,
    /// The length of each trial of the search
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    trial_seconds: u64,
    /// Trouble for one of Candor's nodes during the window
    #[arg(long, requires = "rate", conflicts_with_all = ["start", "search"])]
    fault: Option<Fault>,
    /// [default: the mix's]
    #[arg(long, value_parser = RangedU64ValueParser::<usize>::new().range(10..))]
    users: Option<usize>,
    /// The user of rank n acts in proportion to 1 / n^SKEW
    #[arg(long, default_value_t = 0.8)]
    skew: f64,
    /// The mail to load first. The default is four times the caches of `candor dev` together
    #[arg(long, default_value_t = 3072)]
    data_mib: u32,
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

/// Prints the report, and returns whether the server kept up, and kept a fault's limit.
pub async fn run(options: Options) -> anyhow::Result<bool> {
    ensure!(
        (0.0..=2.0).contains(&options.skew),
        "--skew must be from 0 to 2"
    );
    allow_many_connections()?;
    let seed = options.seed.map_or_else(getrandom::u64, Ok)?;
    let count = options.users.unwrap_or(options.mix.users());
    let server = Server::start(&options.server, count, options.fault == Some(Fault::Lies)).await?;
    let door_of = server.assign_doors(&options.server, count).await?;
    let mut run = Run {
        users: Arc::new(Users::new(
            options.mix,
            seed,
            options.skew,
            server.doors(),
            door_of,
        )),
        options: &options,
        server: &server,
        count,
        seed,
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
    Ok(!report.figures.is_overrun && report.fault.is_none_or(|it| it.is_within_limit()))
}

struct Run<'a> {
    options: &'a Options,
    server: &'a Server,
    users: Arc<Users>,
    count: usize,
    seed: u64,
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
        loops::preload(
            users,
            self.count,
            u64::from(options.data_mib) << 20,
            &mut self.random,
        )
        .await?;
        self.say("warming up");
        let connected = options.mix.connected_users().min(self.count);
        loops::for_each_user(users, connected, |users, user| async move {
            users.connect(user).await
        })
        .await?;
        let rate = options.rate.map(f64::from);
        let warm_up = self.drive(rate, WARM_UP, MAX_BACKLOG).await?;
        let report = match options.search {
            true => {
                let half = warm_up.samples.len() as f64 / warm_up.took.as_secs_f64() / 2.0;
                self.search(rate.unwrap_or(half)).await?
            }
            false => self.measure(rate, MAX_BACKLOG).await?,
        };
        self.say("reading all the mail back");
        loops::for_each_user(users, self.count, |users, user| async move {
            users.audit(user).await
        })
        .await?;
        self.say("every answer was right, and nothing is lost");
        Ok(report)
    }

    async fn drive(
        &mut self,
        rate: Option<f64>,
        length: Duration,
        backlog: Duration,
    ) -> anyhow::Result<loops::Record> {
        match rate {
            Some(rate) => loops::open(&self.users, rate, length, backlog, &mut self.random).await,
            None => {
                loops::closed(&self.users, self.options.clients, length, &mut self.random).await
            }
        }
    }

    async fn settle(&self) -> anyhow::Result<bool> {
        (self
            .server
            .settle(Duration::from_secs(self.options.settle_seconds.into())))
        .await
    }

    async fn search(&mut self, first: f64) -> anyhow::Result<Report> {
        let length = Duration::from_secs(self.options.trial_seconds);
        let trial = async |rate| {
            self.settle().await?;
            let record = self.drive(Some(rate), length, MAX_TRIAL_BACKLOG).await?;
            let p99 = saving_and_opening_p99(record.samples.iter());
            self.say(&format!("{rate:.0} a second: p99 {p99:.1} ms"));
            Ok(p99 <= P99_LIMIT_MS && !record.is_overrun)
        };
        let mut rate = search::highest_rate(first, trial).await?;
        loop {
            ensure!(
                rate >= search::MIN_RATE,
                "no rate holds the limit for a whole window"
            );
            let report = self.measure(Some(rate), MAX_TRIAL_BACKLOG).await?;
            let p99 = report.figures.saving_and_opening_p99_ms;
            self.say(&format!(
                "{rate:.0} a second for a whole window: p99 {p99:.1} ms"
            ));
            if p99 <= P99_LIMIT_MS && !report.figures.is_overrun {
                return Ok(report);
            }
            rate /= search::PRECISION;
        }
    }

    async fn measure(&mut self, rate: Option<f64>, backlog: Duration) -> anyhow::Result<Report> {
        let (options, server) = (self.options, self.server);
        let length = Duration::from_secs(options.seconds);
        let trouble = match (options.fault, server) {
            (Some(fault), Server::Candor(cluster)) => {
                Some(Trouble::prepare(fault, cluster, self.count).await?)
            }
            _ => None,
        };
        let cause = async {
            match &trouble {
                Some(trouble) => trouble.cause(length).await.map(Some),
                None => Ok(None),
            }
        };
        self.say("waiting for the server to fall idle");
        let was_idle = self.settle().await?;
        self.say("measuring");
        let (before, retries) = (Reading::take(server.folder())?, self.users.doors.retries());
        let (record, began) = tokio::try_join!(self.drive(rate, length, backlog), cause)?;
        let memory_bytes = meter::server_memory_bytes();
        self.say("waiting for the work that it put off");
        let is_idle = self.settle().await?;
        let after = Reading::take(server.folder())?;
        let usual_label = match server {
            Server::Candor(_) => "candor",
            Server::Other(_) => "other",
        };
        Ok(Report {
            label: options.label.clone().unwrap_or(usual_label.into()),
            mix: options.mix,
            seed: self.seed,
            users: self.count,
            rate,
            figures: Figures::new(&record, before, after, memory_bytes),
            is_settled: was_idle && is_idle,
            retries: self.users.doors.retries() - retries,
            fault: match trouble.zip(began) {
                Some((trouble, began)) => Some(trouble.outcome(began, &record.samples).await?),
                None => None,
            },
        })
    }
}
