//! Every command, in small and large accounts, beside another IMAP server whose answers must agree.
//!
//! The client talks to a node that is not the active, so whatever a command needs crosses a link.
//! The servers take turns. Each case is first run once untimed, so that either may build its caches.

mod accounts;
mod answers;
mod cases;
mod mail;
mod report;
mod session;

use std::collections::HashSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use candor_client::lmtp::Lmtp;
use futures_util::future::try_join_all;
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep};

use crate::cluster::{Cluster, Site, user_address};
use crate::load::Latencies;
use accounts::Account;
use cases::{Case, Timed};
use report::Line;
use session::{Session, request};

const DOOR: u32 = 1;
const ACTIVE: u32 = 2;
const OTHER_USERS: usize = 16;
/// In this time each of them gets a message, reads it and flags it.
const OTHER_USERS_PERIOD: Duration = Duration::from_millis(100);
const SETTLE_INTERVAL: Duration = Duration::from_millis(150);
const SETTLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Short cases are noisy, and cheap to repeat.
const MORE_RUNS_IF_SHORT: u32 = 3;

#[derive(clap::Args)]
pub struct Options {
    /// Run only the cases whose names have all the words of one of these, as in "large search"
    cases: Vec<String>,
    /// Print the cases' names, and stop
    #[arg(long)]
    list: bool,
    /// How many the large account holds
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(200..=300_000))]
    messages: u32,
    #[arg(long, value_enum, value_delimiter = ',', default_value = "warm")]
    conditions: Vec<Condition>,
    /// Timed runs of each case on each server
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..=1000))]
    runs: u32,
    /// The IMAP address of the server to compare with. Its LMTP port is the next. It needs
    /// user0@example.test to user20@example.test, with the password "bench"
    #[arg(long, value_name = "IP:PORT")]
    peer: Option<SocketAddr>,
    /// The peer's mail folder, whose files `cold` drops from the system's cache
    #[arg(long, value_name = "DIR", requires = "peer")]
    peer_data: Option<PathBuf>,
    /// Each node's page cache
    #[arg(long, default_value_t = 2048)]
    cache_mib: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    site: Site,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Condition {
    Warm,
    /// No mail is in memory. Candor then runs with its fault injector, which can empty its cache
    Cold,
    /// Other users of the same database get, read and flag mail
    Busy,
}

#[derive(Clone, Copy)]
struct Server {
    imap: SocketAddr,
    lmtp: SocketAddr,
    is_peer: bool,
}

struct Bench {
    options: Options,
    cluster: Cluster,
    /// Candor first.
    servers: Vec<Server>,
}

struct Run {
    time: Duration,
    cpu_time: Duration,
    digest: u64,
}

/// Prints the report, and returns whether every limit was met.
pub async fn run(options: Options) -> anyhow::Result<bool> {
    let mut cases = cases::all(options.messages);
    cases.retain(|case| {
        let picks = |words: &String| {
            (words.split_whitespace()).all(|it| case.name.contains(&it.to_lowercase()))
        };
        options.cases.is_empty() || options.cases.iter().any(picks)
    });
    ensure!(!cases.is_empty(), "no case has such a name; see --list");
    if options.list {
        cases.iter().for_each(|it| println!("{}", it.name));
        return Ok(true);
    }
    let bench = Bench::start(options).await?;
    bench.fill(&cases).await?;
    report::print_head();
    let mut lines = Vec::new();
    for &condition in &bench.options.conditions {
        let mut others = JoinSet::new();
        for user in (0..OTHER_USERS).filter(|_| condition == Condition::Busy) {
            for &server in &bench.servers {
                others.spawn(keep_busy(server, Account::ALL.len() + user));
            }
        }
        for case in &cases {
            let line = bench
                .compare(case, condition)
                .await
                .with_context(|| case.name.clone())?;
            line.print();
            lines.push(line);
            if let Some(ended) = others.try_join_next() {
                ended?.context("one of the other users")?;
            }
        }
    }
    Ok(report::print_summary(&lines))
}

impl Bench {
    async fn start(options: Options) -> anyhow::Result<Self> {
        let (users, cache) = (Account::ALL.len() + OTHER_USERS, options.cache_mib);
        let mut dev = format!("--databases 1 --users {users} --cache-mib {cache}");
        if options.conditions.contains(&Condition::Cold) {
            ensure!(
                options.peer.is_some() == options.peer_data.is_some(),
                "`cold` needs --peer-data"
            );
            dev += " --faulty-disks";
        }
        let cluster = Cluster::start(&options.site, &dev).await?;
        cluster.place_actives(|_| ACTIVE).await?;
        let door = cluster.node(DOOR);
        let mut servers = vec![Server {
            imap: door.imap,
            lmtp: door.lmtp,
            is_peer: false,
        }];
        servers.extend(options.peer.map(|imap| Server {
            imap,
            lmtp: SocketAddr::new(imap.ip(), imap.port().saturating_add(1)),
            is_peer: true,
        }));
        Ok(Self {
            options,
            cluster,
            servers,
        })
    }

    async fn fill(&self, cases: &[Case]) -> anyhow::Result<()> {
        let (began, Options { seed, messages, .. }) = (Instant::now(), &self.options);
        let used = Account::ALL
            .into_iter()
            .filter(|&it| cases.iter().any(|case| case.account == it));
        try_join_all(used.flat_map(|account| {
            self.servers
                .iter()
                .map(move |it| account.fill(it.imap, *seed, *messages))
        }))
        .await?;
        self.cluster.admin(ACTIVE).checkpoint(0).await?;
        eprintln!("filled the accounts in {:.1?}", began.elapsed());
        Ok(())
    }

    async fn compare(&self, case: &Case, condition: Condition) -> anyhow::Result<Line> {
        let (mut digests, mut runs) = (HashSet::new(), self.options.runs * MORE_RUNS_IF_SHORT);
        let mut first_times = Vec::new();
        for &server in &self.servers {
            let first = self.run_once(server, case, Condition::Warm).await?;
            digests.insert(first.digest);
            first_times.push(first.time.as_secs_f64() * 1e3);
            if first.time.as_secs_f64() * 1e3 > report::LONG_MS || condition == Condition::Cold {
                runs = self.options.runs;
            }
        }
        self.settle(condition).await?;
        let (mut times, mut cpu_time) = (vec![Vec::new(); self.servers.len()], Duration::ZERO);
        for _ in 0..runs {
            for (&server, times) in self.servers.iter().zip(&mut times) {
                let run = self.run_once(server, case, condition).await?;
                digests.insert(run.digest);
                times.push(run.time);
                cpu_time += run.cpu_time * u32::from(!server.is_peer);
            }
        }
        let mut medians = times.into_iter().map(|it| Latencies::new(it).quantile(0.5));
        Ok(Line {
            name: format!("{condition:?} {}", case.name).to_lowercase(),
            candor_ms: medians.next().context("no server")?,
            first_ms: first_times,
            peer_ms: medians.next(),
            cpu_ms: (cpu_time / runs).as_secs_f64() * 1e3,
            do_answers_agree: digests.len() == 1,
        })
    }

    async fn run_once(
        &self,
        server: Server,
        case: &Case,
        condition: Condition,
    ) -> anyhow::Result<Run> {
        let (user, seed) = (case.account as usize, self.options.seed);
        let mut session = Session::open(server.imap, user).await?;
        session.run(&["SELECT INBOX"]).await?;
        for command in &case.before {
            session.run(&[command]).await?;
        }
        session.answer.clear();
        if condition == Condition::Cold {
            self.empty_cache(server).await?;
        }
        let mut run = match &case.timed {
            Timed::Commands(all) => {
                self.time(session.exchange(&request(all), all.len()))
                    .await?
            }
            Timed::InTurn(all) => {
                self.time(async {
                    for command in all {
                        session.run(&[command]).await?;
                    }
                    Ok(())
                })
                .await?
            }
            Timed::Append(bytes) => {
                let append = request(&[format!("APPEND a{}", mail::appended(seed, 1, *bytes))]);
                self.time(session.exchange(&append, 1)).await?
            }
            Timed::Delivery(bytes) => {
                let (mut lmtp, message) = (
                    Lmtp::connect(server.lmtp).await?,
                    mail::message(seed, 1, *bytes),
                );
                self.time(lmtp.deliver(&user_address(user), message.as_bytes()))
                    .await?
            }
            Timed::Login => self.time(Session::open(server.imap, user)).await?,
        };
        run.digest = tokio::task::block_in_place(|| answers::digest(&session.answer));
        for command in &case.after {
            session.run(&[command]).await?;
        }
        Ok(run)
    }

    async fn time<T>(&self, work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<Run> {
        let (cpu_before, began) = (self.cpu_time()?, Instant::now());
        work.await?;
        Ok(Run {
            time: began.elapsed(),
            cpu_time: self.cpu_time()? - cpu_before,
            digest: 0,
        })
    }

    fn cpu_time(&self) -> anyhow::Result<Duration> {
        self.cluster.nodes.iter().map(|it| it.cpu_time()).sum()
    }

    /// Until the nodes are nearly idle, which they never are with other users.
    async fn settle(&self, condition: Condition) -> anyhow::Result<()> {
        let deadline = Instant::now() + SETTLE_TIMEOUT;
        while condition != Condition::Busy && Instant::now() < deadline {
            let before = self.cpu_time()?;
            sleep(SETTLE_INTERVAL).await;
            if self.cpu_time()? - before < SETTLE_INTERVAL / 6 {
                break;
            }
        }
        Ok(())
    }

    async fn empty_cache(&self, server: Server) -> anyhow::Result<()> {
        if let Some(folder) = self.options.peer_data.as_ref().filter(|_| server.is_peer) {
            return evict(folder);
        }
        let admin = self.cluster.admin(ACTIVE);
        admin.checkpoint(0).await?;
        admin.fault(json!({"action": "drop-page-cache"})).await
    }
}

fn evict(folder: &Path) -> anyhow::Result<()> {
    for entry in std::fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_dir() {
            evict(&path)?;
        } else if let Ok(file) = std::fs::File::open(&path) {
            rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
        }
    }
    Ok(())
}

async fn keep_busy(server: Server, user: usize) -> anyhow::Result<()> {
    let (mut lmtp, mut session) = (
        Lmtp::connect(server.lmtp).await?,
        Session::open(server.imap, user).await?,
    );
    session.run(&["SELECT INBOX"]).await?;
    sleep(OTHER_USERS_PERIOD * user as u32 / OTHER_USERS as u32).await;
    let mut turns = interval(OTHER_USERS_PERIOD);
    for number in 0.. {
        turns.tick().await;
        let message = mail::message(user as u64, number, 0);
        lmtp.deliver(&user_address(user), message.as_bytes())
            .await?;
        session.run(&["NOOP"]).await?;
        session.run(&["FETCH * BODY.PEEK[]"]).await?;
        ensure!(
            String::from_utf8_lossy(&session.answer).contains(&message),
            "a wrong message"
        );
        session.run(&[r"STORE * +FLAGS (\Seen)"]).await?;
    }
    Ok(())
}
