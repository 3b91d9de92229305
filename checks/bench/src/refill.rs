//! A node comes back with an empty disk, under load. How fast is it filled, and who notices?
//!
//! Clients use nodes 1 and 2, which have all the actives. Node 3 is emptied.

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use candor_client::message::Corpus;
use futures_util::future::{join_all, try_join_all};
use rand::RngExt;
use rustix::fs::OFlags;
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::{Cluster, PASSWORD, Site, allow_many_connections, user_address};
use crate::load::{Arrivals, Latencies, Load, User, UserId, Zipf};

const EMPTIED: u32 = 3;
const USERS: usize = 96;
const DELIVERIES_A_SECOND: f64 = 100.0;
const OPENS_A_SECOND: f64 = 300.0;
const QUIET_TIME: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const REFILL_TIMEOUT: Duration = Duration::from_secs(1800);
const P99_LIMIT_MS: f64 = 50.0;
const MIB: usize = 1 << 20;
const DISK_PROBE_THREADS: u64 = 8;

#[derive(clap::Args)]
pub struct Options {
    /// How much mail each node holds
    #[arg(long, default_value_t = 2048, value_parser = clap::value_parser!(u64).range(64..))]
    mib: u64,
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=48))]
    databases: u32,
    #[command(flatten)]
    site: Site,
}

/// Prints the report, and returns whether every limit was met.
pub async fn run(options: Options) -> anyhow::Result<bool> {
    ensure!(
        options.site.cluster.is_none(),
        "only a throwaway cluster can be emptied"
    );
    allow_many_connections()?;
    let dev = format!(
        "--cache-mib 128 --databases {} --users {USERS}",
        options.databases
    );
    let cluster = Cluster::start(&options.site, &dev).await?;
    cluster.place_actives(|database| 1 + database % 2).await?;
    let seed = getrandom::u64()?;
    let (load, mib) = preload(&cluster, &options, seed).await?;
    let (write, read) = probe_disk(cluster.folder.path(), mib)?;
    println!(
        "seed {seed}. The bare disk writes {mib} MiB in {write:.1?}, and reads them in {read:.1?}"
    );

    let clients = start_clients(&load, seed);
    sleep(QUIET_TIME).await;
    let emptied_at = Instant::now();
    let _node = restart_empty(&cluster).await?;
    let began = Instant::now();
    let (filled, read_back) = timeout(REFILL_TIMEOUT, await_refill(&cluster)).await??;
    drop(clients);
    let samples = load.take_samples().await;
    for database in 0..options.databases {
        let verified = cluster.admin(1).verify(database).await?;
        ensure!(
            verified.bad == 0 && verified.copies_identical,
            "database {database} is damaged"
        );
    }

    let (fill, whole) = (filled - began, read_back - began);
    let rate = mib as f64 / fill.as_secs_f64();
    println!("Filled in {fill:.1?} ({rate:.0} MiB/s), and read back after {whole:.1?}");
    let p99 = |from, until| {
        let during = (samples.iter()).filter(|it| (from..until).contains(&it.intended));
        Latencies::of(during).quantile(0.99)
    };
    let (filling, reading) = (p99(began, filled), p99(filled, read_back));
    let failed = samples.iter().filter(|it| it.outcome.is_err()).count();
    println!(
        "Clients' p99: {:.1} ms before, {filling:.1} while filling, {reading:.1} afterwards. {failed} of {} failed",
        p99(emptied_at - QUIET_TIME, emptied_at),
        samples.len()
    );
    Ok(failed == 0 && filling.max(reading) <= P99_LIMIT_MS && fill <= 2 * (write + read))
}

fn users() -> impl Iterator<Item = UserId> {
    (0..USERS).map(UserId)
}

/// Also returns how many MiB of pages a node has.
async fn preload(
    cluster: &Cluster,
    options: &Options,
    seed: u64,
) -> anyhow::Result<(Arc<Load>, u64)> {
    let account = |user: UserId| {
        let node = cluster.node(1 + user.0 as u32 % 2);
        User {
            address: user_address(user.0),
            password: PASSWORD.into(),
            imap: node.imap,
            lmtp: node.lmtp,
        }
    };
    let load = Load::new(Corpus { seed }, users().map(account).collect());
    let stored_mib = || {
        let file = |database| cluster.node(1).data_dir.join(format!("db{database}/pages"));
        let files = (0..options.databases).flat_map(|it| file(it).metadata());
        files.map(|it| it.len()).sum::<u64>() / MIB as u64
    };
    while stored_mib() < options.mib {
        join_all(users().map(|user| load.deliver(user, Instant::now()))).await;
    }
    for user in users() {
        ensure!(load.saved(user) > 0, "a delivery failed");
        load.keep(user, load.log_in(user).await?);
    }
    try_join_all((0..options.databases).map(|it| cluster.admin(1).checkpoint(it))).await?;
    load.take_samples().await;
    Ok((load, stored_mib()))
}

fn start_clients(load: &Arc<Load>, seed: u64) -> [Arrivals; 2] {
    [(DELIVERIES_A_SECOND, true), (OPENS_A_SECOND, false)].map(|(rate, delivers)| {
        let (load, everyone) = (load.clone(), Zipf::new(users()));
        Arrivals::start(rate, seed ^ u64::from(delivers), move |random, at| {
            let (load, user) = (load.clone(), everyone.choose(random));
            let number = random.random_range(1..=load.saved(user));
            async move {
                match delivers {
                    true => load.deliver(user, at).await,
                    false => load.open(user, number, None, at).await,
                }
            }
        })
    })
}

/// How long direct I/O takes to write that much, and to read it.
fn probe_disk(folder: &Path, mib: u64) -> anyhow::Result<(Duration, Duration)> {
    let (path, mut options) = (folder.join("probe"), File::options());
    options.read(true).write(true).create_new(true);
    let file = (options.custom_flags(OFlags::DIRECT.bits().cast_signed())).open(&path)?;
    std::fs::remove_file(path)?;
    file.set_len(mib * MIB as u64)?;
    let time = |request: fn(&File, &mut [u8], u64) -> std::io::Result<()>| {
        let share = |thread| {
            let mut bytes = vec![0x5a; 2 * MIB];
            let aligned = bytes.as_ptr().align_offset(4096);
            let mut places = (thread..mib).step_by(DISK_PROBE_THREADS as usize);
            places.try_for_each(|at| request(&file, &mut bytes[aligned..][..MIB], at * MIB as u64))
        };
        let began = Instant::now();
        std::thread::scope(|scope| {
            let threads = (0..DISK_PROBE_THREADS).map(|it| scope.spawn(move || share(it)));
            (Vec::from_iter(threads).into_iter()).try_for_each(|it| it.join().expect("it ends"))
        })?;
        file.sync_data().map(|()| began.elapsed())
    };
    let write = time(|file, bytes, at| file.write_all_at(bytes, at))?;
    Ok((write, time(File::read_exact_at)?))
}

/// The new process ends when it is dropped.
async fn restart_empty(cluster: &Cluster) -> anyhow::Result<Child> {
    let node = cluster.node(EMPTIED);
    node.kill()?;
    while node.resident_bytes().is_ok() {
        sleep(POLL_INTERVAL).await;
    }
    std::fs::remove_dir_all(&node.data_dir)?;
    std::fs::create_dir(&node.data_dir)?;
    // Or the refill would be charged with freeing the old files' blocks.
    rustix::fs::syncfs(File::open(&node.data_dir)?)?;
    let manifest = std::fs::read(cluster.folder.path().join("cluster.json"))?;
    let mut manifest: serde_json::Value = serde_json::from_slice(&manifest)?;
    let command = manifest["nodes"][EMPTIED as usize - 1]["command"].take();
    let command: Vec<String> = serde_json::from_value(command)?;
    let mut program = Command::new(command.first().context("the node has no command")?);
    program
        .args(&command[1..])
        .stdout(Stdio::null())
        .stderr(Stdio::null());
    Ok(program.kill_on_drop(true).spawn()?)
}

/// When the node had every page, and when it had read them all back.
async fn await_refill(cluster: &Cluster) -> anyhow::Result<(Instant, Instant)> {
    let admin = cluster.admin(EMPTIED);
    while !(admin.status().await)
        .is_ok_and(|it| it.is_healthy() && it.copies().all(|copy| copy.pages_pending == 0))
    {
        sleep(POLL_INTERVAL).await;
    }
    let filled = Instant::now();
    while admin
        .status()
        .await?
        .copies()
        .any(|copy| copy.pages_unconfirmed > 0)
    {
        sleep(POLL_INTERVAL).await;
    }
    Ok((filled, Instant::now()))
}
