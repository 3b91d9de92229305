//! One cache fault loses many pages under load, and clients ask for just that mail.
//!
//! Node 1 is the victim, and is active for the four databases that it damages. Node 2 is always
//! healthy, and is active for the other two, so its own log competes with the patches that it sends.

mod aims;
mod report;
mod traffic;
mod watch;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use futures_util::future::try_join_all;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::bottleneck::Bottleneck;
use crate::cluster::{Cluster, Site, allow_many_connections};
use crate::load::UserId;
use report::Run;
use traffic::Traffic;
use watch::Watch;

const VICTIM: u32 = 1;
const SOURCE: u32 = 2;
const THIRD: u32 = 3;
const DATABASES: u32 = 6;
const STORM_DATABASES: [u32; 4] = [0, 1, 2, 3];
const USERS: usize = 240;
const CACHE_MIB: u32 = 64;
/// About five times the cache.
const PRELOADED_MESSAGES: u32 = 4400;
const CAP_BYTES_A_SECOND: f64 = 40e6;
const CAP_BUFFER: Duration = Duration::from_millis(250);
/// The ports after those of `candor dev`.
const PROXY_PORT_OFFSET: u16 = 22;
/// Lets the disk finish with a bulk load, so that a measured phase is not blamed for it.
const SETTLE: Duration = Duration::from_secs(2);
const QUIET: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(250);
/// For each 40,000 pages.
const REPAIR_LIMIT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Variant {
    /// Repair may use every source
    All,
    /// Only replicas' patches
    Patches,
    /// Only patches, from the one healthy copy, whose node can send 40 MB/s
    Capped,
    /// As capped, with repair's pacing off
    Unpaced,
    /// Two disks lose the pages, and every disk has a limit on its I/Os. Repair may use every source
    ScarceIos,
    /// As capped, but repair may use every source
    ScarceLink,
}

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value = "scarce-ios")]
    variant: Variant,
    /// How many pages to lose, at least
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u64).range(1000..))]
    pages: u64,
    /// What each disk can do in the variant scarce-ios
    #[arg(long, default_value_t = 2000)]
    ios_per_second: u32,
    /// Write latency, lag and damage over time to this file
    #[arg(long)]
    csv: Option<PathBuf>,
    /// [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    #[command(flatten)]
    site: Site,
}

impl Variant {
    fn is_capped(self) -> bool {
        matches!(self, Self::Capped | Self::Unpaced | Self::ScarceLink)
    }

    /// It is held to the stricter limits of [`aims`], against a control with the same rush of readers.
    fn has_aims(self) -> bool {
        matches!(self, Self::ScarceIos | Self::ScarceLink)
    }

    fn lying_nodes(self) -> &'static [u32] {
        match self.is_capped() || self == Self::ScarceIos {
            true => &[VICTIM, THIRD],
            false => &[VICTIM],
        }
    }
}

fn active_for(database: u32) -> u32 {
    match STORM_DATABASES.contains(&database) {
        true => VICTIM,
        false => SOURCE,
    }
}

/// Such a user gets no mail once the load has begun, so none of that mailbox's pages is lost.
/// The databases take turns among the users, and each gets a quarter of its own.
fn is_bystander(user: UserId) -> bool {
    user.0 / DATABASES as usize % 4 == 1
}

/// Prints the report, and returns whether every limit was met.
pub async fn run(options: Options) -> anyhow::Result<bool> {
    allow_many_connections()?;
    let run = measure(&options).await?;
    if let Some(file) = &options.csv {
        std::fs::write(file, run.csv()).with_context(|| format!("cannot write {file:?}"))?;
    }
    Ok(run.report())
}

async fn measure(options: &Options) -> anyhow::Result<Run> {
    let seed = options.seed.map_or_else(getrandom::u64, Ok)?;
    let cluster = start_cluster(options).await?;
    let traffic = Traffic::new(&cluster, seed).await?;
    eprintln!("seed {seed}; loading mail");
    traffic.preload(PRELOADED_MESSAGES).await?;
    let everyday = traffic.start_everyday_load();
    sleep(SETTLE).await;

    eprintln!("measuring the quiet phase");
    let control = match options.variant.has_aims() {
        true => Some(traffic.prepare_rush(traffic.victims_mail()).await?),
        false => None,
    };
    limit_ios(&cluster, options.variant, options.ios_per_second).await?;
    let watch = Watch::start(&cluster);
    let (quiet_from, read_before) = (Instant::now(), bytes_read(&cluster));
    let control = control.map(|rush| traffic.start_rush(rush));
    sleep(QUIET).await;
    let quiet = quiet_from..Instant::now();
    let read_when_quiet = bytes_read(&cluster) - read_before;
    drop(control);
    limit_ios(&cluster, options.variant, 0).await?;

    eprintln!("filling the faulty cache");
    let liars = options.variant.lying_nodes().iter();
    let liars: Vec<_> = liars.map(|&node| cluster.admin(node)).collect();
    checkpoint(&cluster).await?;
    let fault =
        json!({"action": "start-cache-fault", "files": ["pages"], "databases": STORM_DATABASES});
    try_join_all(liars.iter().map(|liar| liar.fault(fault.clone()))).await?;
    let fault_from = Instant::now();
    let is_full = async {
        for liar in &liars {
            while liar.ledger().await?.pages_at_stake < options.pages {
                sleep(POLL / 5).await;
            }
        }
        anyhow::Ok(())
    };
    let doomed = traffic.write_doomed_mail(is_full).await?;
    sleep(SETTLE).await;
    let swallowed = fault_from..Instant::now();
    checkpoint(&cluster).await?;
    let before = cluster.admin(VICTIM).status().await?;
    let rush = traffic.prepare_rush(doomed).await?;

    let lose = json!({"action": "lose-cache"});
    try_join_all(liars.iter().map(|liar| liar.fault(lose.clone()))).await?;
    limit_ios(&cluster, options.variant, options.ios_per_second).await?;
    let (lost_at, read_before) = (Instant::now(), bytes_read(&cluster));
    let ledgers = try_join_all(liars.iter().map(|liar| liar.ledger())).await?;
    let rush = traffic.start_rush(rush);
    let lost: Vec<_> = ledgers.iter().map(|it| it.damaged_pages).collect();
    eprintln!("lost {lost:?} pages");

    let scale = (options.pages as f64 / 40_000.0).max(1.0);
    let repair_limit = REPAIR_LIMIT.mul_f64(scale);
    let mut damage = vec![(lost_at, lost.clone())];
    let (after, is_repaired) = loop {
        // Counting the damage holds up the faulty disk, for longer the more there is.
        sleep(POLL.mul_f64(scale)).await;
        let ledgers = try_join_all(liars.iter().map(|liar| liar.ledger())).await?;
        let left: Vec<_> = ledgers.iter().map(|it| it.damaged_pages).collect();
        let status = cluster.admin(VICTIM).status().await?;
        let is_repaired = left.iter().all(|&pages| pages == 0)
            && (status.copies()).all(|copy| copy.pages_pending == 0 && copy.state != "down");
        damage.push((Instant::now(), left));
        if is_repaired || lost_at.elapsed() > repair_limit {
            break (status, is_repaired);
        }
    };
    let storm = lost_at..Instant::now();
    let read_in_storm = bytes_read(&cluster) - read_before;
    let load_average = std::fs::read_to_string("/proc/loadavg").unwrap_or_default();
    sleep(SETTLE).await;
    drop((everyday, rush));
    let (samples, lags) = (traffic.load.take_samples().await, watch.finish().await?);

    eprintln!("verifying");
    limit_ios(&cluster, options.variant, 0).await?;
    let verify = (0..DATABASES).map(|database| cluster.admin(VICTIM).verify(database));
    Ok(Run {
        verified: match is_repaired {
            true => Some(try_join_all(verify).await?),
            false => None,
        },
        variant: options.variant,
        wanted_pages: options.pages,
        load_average: load_average.split(' ').next().unwrap_or_default().into(),
        databases: traffic.databases,
        quiet,
        swallowed,
        storm,
        is_repaired,
        repair_limit,
        samples,
        lags,
        read_when_quiet,
        read_in_storm,
        damage,
        before,
        after,
    })
}

async fn start_cluster(options: &Options) -> anyhow::Result<Cluster> {
    let (port, variant) = (options.site.base_port, options.variant);
    let dev =
        format!("--faulty-disks --cache-mib {CACHE_MIB} --databases {DATABASES} --users {USERS}");
    let mut cluster = Cluster::start(&options.site, &dev).await?;
    if variant.is_capped() {
        let bottleneck = Bottleneck::new(CAP_BYTES_A_SECOND, CAP_BUFFER);
        (cluster.cap_egress(SOURCE, &bottleneck, port + PROXY_PORT_OFFSET)).await?;
    }
    let uses_log = variant == Variant::All || variant.has_aims();
    let settings = json!({"log_rebuilds": uses_log, "paced": variant != Variant::Unpaced});
    for node in &cluster.nodes {
        cluster.admin(node.id).set_repair(settings.clone()).await?;
    }
    cluster.place_actives(active_for).await?;
    Ok(cluster)
}

/// Zero lifts the limit.
async fn limit_ios(cluster: &Cluster, variant: Variant, ios_per_second: u32) -> anyhow::Result<()> {
    let order = json!({"action": "slow", "ios_per_second": ios_per_second});
    for node in (cluster.nodes.iter()).filter(|_| variant == Variant::ScarceIos) {
        cluster.admin(node.id).fault(order.clone()).await?;
    }
    Ok(())
}

/// By all nodes. NaN, which is within no limit, if they run on other machines.
fn bytes_read(cluster: &Cluster) -> f64 {
    let nodes = cluster.nodes.iter();
    (nodes.map(|it| it.bytes_read().map_or(f64::NAN, |bytes| bytes as f64))).sum()
}

async fn checkpoint(cluster: &Cluster) -> anyhow::Result<()> {
    let admin = cluster.admin(VICTIM);
    try_join_all(STORM_DATABASES.map(|database| admin.checkpoint(database))).await?;
    Ok(())
}
