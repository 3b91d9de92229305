//! A server's peak load on each node, for as long as faults are caused from outside.
//!
//! It records every save and open, and where each database was active, under wall-clock times.
//! `scripts/fault-report` lays that record beside the times of the faults.

use std::convert::Infallible;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep, timeout_at};

use super::connections::Door;
use super::fault::{Fault, Trouble};
use super::loops::{self, Patience, Record};
use super::mix::Mix;
use super::report::{P99_LIMIT_MS, is_limited, saving_and_opening_p99};
use super::server::homes;
use super::users::Users;
use crate::admin::Admin;
use crate::cluster::{Cluster, Site, allow_many_connections};
use crate::load::{Arrivals, UserId};

/// 100 deliveries and 1,700 commands.
const PEAK_OPERATIONS_A_SECOND: u32 = 1800;
const SKEW: f64 = 0.8;
const WARM_UP: Duration = Duration::from_secs(5);
/// A node with more under way is sent nothing, as a balancer would do. Those operations are counted.
const MAX_UNDER_WAY_A_NODE: usize = 2000;
const STATUS_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    seconds: u64,
    /// Operations a second for each node, of the provider mix
    #[arg(long, default_value_t = PEAK_OPERATIONS_A_SECOND, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    #[arg(long, default_value_t = 30_000, value_parser = clap::value_parser!(u32).range(10..))]
    users: u32,
    /// The mail to load first
    #[arg(long, default_value_t = 3072)]
    data_mib: u32,
    /// Trouble for node 2. A running cluster needs `faulty_disks` for lies and storms
    #[arg(long)]
    fault: Option<Fault>,
    /// No client uses this node. The others take its share
    #[arg(long, value_name = "NODE")]
    without_clients: Option<usize>,
    /// At the end, read back only every Nth user's mail. Answers before then are all checked
    #[arg(long, value_name = "N", default_value_t = std::num::NonZeroUsize::MIN)]
    audit_every: std::num::NonZeroUsize,
    /// Where to write the record
    #[arg(long, value_name = "FILE")]
    record: PathBuf,
    /// Options for `candor dev`
    #[arg(
        long,
        default_value = "--databases 48 --tls",
        allow_hyphen_values = true
    )]
    dev: String,
    #[command(flatten)]
    site: Site,
}

/// The record's file. Each line is a word, a time in seconds since 1970, and more fields.
struct Recorder {
    file: Mutex<BufWriter<File>>,
    origin: (Instant, Duration),
}

impl Recorder {
    fn write(&self, word: &str, at: Instant, fields: std::fmt::Arguments) -> anyhow::Result<()> {
        let seconds = (self.origin.1 + (at - self.origin.0)).as_secs_f64();
        Ok(writeln!(self.file.lock(), "{word} {seconds:.3} {fields}")?)
    }

    /// Writes `actives`, then each database's active node and epoch, whenever those change.
    async fn follow_actives(&self, admin: &Admin) -> anyhow::Result<Infallible> {
        let mut last = String::new();
        loop {
            if let Ok(status) = admin.status().await {
                let databases = status.databases.iter();
                let words = databases.map(|it| format!("{}:{}", it.active.unwrap_or(0), it.epoch));
                let line = words.collect::<Vec<_>>().join(" ");
                if line != last {
                    self.write("actives", Instant::now(), format_args!("{line}"))?;
                    last = line;
                }
            }
            sleep(STATUS_INTERVAL).await;
        }
    }
}

/// Returns whether the p99 over the whole run, for all clients, was within the limit.
pub async fn run(options: Options) -> anyhow::Result<bool> {
    allow_many_connections()?;
    let file = File::create(&options.record);
    let recorder = Recorder {
        file: Mutex::new(BufWriter::new(file.context("cannot write the record")?)),
        origin: (Instant::now(), SystemTime::UNIX_EPOCH.elapsed()?),
    };
    let faulty = options.fault.map_or("", |_| "--faulty-disks");
    let dev = format!("--users {} {faulty} {}", options.users, options.dev);
    let cluster = Cluster::start(&options.site, &dev).await?;
    cluster.await_health().await?;

    let (seed, count, nodes) = (
        getrandom::u64()?,
        options.users as usize,
        cluster.nodes.len(),
    );
    let random = &mut ChaCha8Rng::seed_from_u64(!seed);
    let entries = (0..nodes).filter(|it| Some(it + 1) != options.without_clients);
    let entries: Arc<[usize]> = entries.collect();
    ensure!(!entries.is_empty(), "no node is left for the clients");
    let door_of = entries.iter().copied().cycle().take(count).collect();
    let doors = Door::all_of(&cluster)?;
    let users = &Arc::new(Users::new(Mix::Provider, seed, SKEW, doors, door_of));
    let rate = f64::from(options.rate) * nodes as f64;
    eprintln!("seed {seed}; loading mail");
    let homes = homes(&cluster, count).await?;
    loops::preload(users, u64::from(options.data_mib) << 20, random).await?;
    eprintln!("warming up");
    let log_in = |users: Arc<Users>, user| async move { users.log_in_once(user).await };
    loops::for_each_user(users, 0..count, log_in).await?;
    let connect = |users: Arc<Users>, user| async move { users.connect(user).await };
    let connected = 0..Mix::Provider.connected_users().min(count);
    loops::for_each_user(users, connected, connect).await?;
    let mut trouble = None;
    if let Some(fault) = options.fault {
        trouble = Some(Trouble::prepare(fault, &cluster, users, random).await?);
    }
    loops::open(users, rate, WARM_UP, Patience::Long, random).await?;

    eprintln!("measuring");
    let (length, retries) = (Duration::from_secs(options.seconds), users.doors.retries());
    recorder.write("start", Instant::now(), format_args!("{rate}"))?;
    let load = drive(users, &entries, rate, length, random.next_u64(), &recorder);
    let window = async {
        let Some(trouble) = &trouble else {
            return load.await;
        };
        let (record, outcome) = trouble.during(length, load).await?;
        println!("{}", serde_json::to_string(&outcome)?);
        Ok(record)
    };
    let record = tokio::select! {
        record = window => record?,
        Err(error) = recorder.follow_actives(cluster.admin(1)) => return Err(error),
    };
    for sample in &record.samples {
        let node = entries[sample.user.0 % entries.len()] + 1;
        let database = homes[sample.user.0].database;
        let (kind, ms) = (sample.kind, sample.latency().as_secs_f64() * 1e3);
        let fields = format_args!("{ms:.1} {kind:?} {node} {database} {}", sample.bytes);
        recorder.write("wait", sample.intended, fields)?;
    }
    recorder.file.lock().flush()?;
    let p99 = saving_and_opening_p99(record.samples.iter());
    let retries = users.doors.retries() - retries;
    println!("p99_ms={p99:.1} retries={retries}");

    eprintln!("reading the mail back");
    let audit = |users: Arc<Users>, user| async move { users.audit(user).await };
    let audited = (0..count).step_by(options.audit_every.get());
    loops::for_each_user(users, audited, audit).await?;
    println!("every answer was right");
    Ok(p99 <= P99_LIMIT_MS)
}

/// An open loop that outlasts a node's trouble. It keeps only the samples of saves and opens.
/// The users take turns among the doors in `entries`.
async fn drive(
    users: &Arc<Users>,
    entries: &Arc<[usize]>,
    rate: f64,
    length: Duration,
    seed: u64,
    recorder: &Recorder,
) -> anyhow::Result<Record> {
    let (nodes, entries) = (entries.len(), entries.clone());
    let room: Arc<[_]> = (0..nodes)
        .map(|_| Semaphore::new(MAX_UNDER_WAY_A_NODE))
        .collect();
    let (started, users) = (Instant::now(), users.clone());
    let (sender, mut results) = mpsc::channel(nodes * MAX_UNDER_WAY_A_NODE);
    let mut arrivals = Some(Arrivals::start(rate, seed, move |random, intended| {
        let (users, sender, room) = (users.clone(), sender.clone(), room.clone());
        let entries = entries.clone();
        let mut random = ChaCha8Rng::from_rng(random);
        async move {
            let node = std::sync::OnceLock::new();
            let admit = |user: UserId| {
                let permit = room[user.0 % nodes].try_acquire();
                permit
                    .inspect_err(|_| _ = node.set(entries[user.0 % nodes] + 1))
                    .ok()
            };
            let sample = users.act_if(&mut random, intended, admit).await;
            let _ = sender.send((intended, node.into_inner(), sample)).await;
        }
    }));
    let mut record = Record::default();
    loop {
        let result = match arrivals {
            Some(_) => timeout_at(started + length, results.recv()).await,
            None => Ok(results.recv().await),
        };
        match result {
            Ok(Some((intended, Some(node), _))) => {
                recorder.write("unsent", intended, format_args!("{node}"))?;
            }
            Ok(Some((_, None, sample))) => record.samples.extend(sample?.filter(is_limited)),
            Ok(None) => break,
            Err(_) => {}
        }
        arrivals.take_if(|_| started.elapsed() >= length);
    }
    ensure!(!record.samples.is_empty(), "nothing was saved or opened");
    record.took = started.elapsed();
    Ok(record)
}
