//! A fleet's shape on one machine, and what each fault of one server does to the waits.
//!
//! The nodes are some milliseconds apart, use TLS and a real etcd, and carry a server's peak load.
//! Each user has a password hash of their own and a mailbox of hundreds to thousands of messages,
//! and enters through a node that has no copy of it. Every answer is checked.

mod commands;
mod faults;
mod network;
mod report;
mod servers;
mod traffic;

use std::collections::BTreeSet;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use clap::value_parser;
use futures_util::future::join_all;
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::admin::Status;
use crate::cluster::{Cluster, allow_many_connections};
use crate::mixes::storm::Storm;
use faults::Fault;
use report::Window;
use servers::Servers;
use traffic::Traffic;

/// Not node 1, which we ask for the status.
const VICTIM: u32 = 2;
const WARM_UP: Duration = Duration::from_secs(3);
const BEFORE_THE_FAULT: Duration = Duration::from_secs(2);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(180);
const RECOVERY_POLL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Options {
    /// What to do to node 2, one after the other. The cluster recovers in between.
    /// Put `lies` last: a disk that has been named a liar gets no actives back
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "healthy,iops,stalls,delay,loss,cpu,pause,kill,storm,lies"
    )]
    faults: Vec<Fault>,
    /// Instead, time single commands, pipelines and long downloads on the idle fleet
    #[arg(long)]
    commands: bool,
    /// The length of each window. Its fault starts after 2 s, and lasts to the end
    #[arg(long, default_value_t = 25, value_parser = value_parser!(u64).range(4..=3600))]
    seconds: u64,
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u8).range(4..=32))]
    nodes: u8,
    /// Databases for each node
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u32).range(1..=64))]
    actives: u32,
    /// Operations a second for each node, of the provider mix
    #[arg(long, default_value_t = 1770, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// Between any two servers, etcd among them
    #[arg(long, default_value_t = 3000, value_parser = value_parser!(u64).range(..=100_000))]
    round_trip_us: u64,
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u32).range(100..))]
    users: u32,
    /// Each node's cache. The default is a small part of its index pages
    #[arg(long, default_value_t = 64)]
    cache_mib: u32,
    /// Each copy's log
    #[arg(long, default_value_t = 32)]
    log_mib: u32,
    /// The server's program [default: `candor`, beside this one]
    #[arg(long)]
    candor: Option<PathBuf>,
    /// Where to put the cluster, which is deleted afterwards [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Keep the servers' logs in this folder
    #[arg(long)]
    logs: Option<PathBuf>,
}

impl Options {
    fn round_trip(&self) -> Duration {
        Duration::from_micros(self.round_trip_us)
    }
}

/// Returns whether every figure was within its limit.
pub async fn run(options: Options) -> anyhow::Result<bool> {
    let faults = &options.faults;
    ensure!(
        !faults.contains(&Fault::Disks)
            || matches!(faults[..], [Fault::Disks] | [Fault::Healthy, Fault::Disks]),
        "give `--faults disks` or `--faults healthy,disks`: the other faults are for one disk"
    );
    network::enter_own_network()?;
    allow_many_connections()?;
    say("starting");
    let mut servers = Servers::start(&options).await?;
    servers.cluster.await_health().await?;
    if options.commands {
        commands::run(&servers.cluster, options.round_trip()).await?;
        return Ok(true);
    }
    let sync = median_sync(servers.cluster.folder.path())?;
    let mut traffic = Traffic::prepare(&servers.cluster, &options).await?;
    let mut lines = Vec::new();
    for &fault in &options.faults {
        let length = Duration::from_secs(options.seconds);
        let window = measure(&mut servers, &mut traffic, fault, length).await?;
        let line = window.summary();
        println!("{line}");
        window.print_details(options.round_trip(), sync);
        lines.push(line);
    }
    say("reading mail back");
    traffic.audit().await?;
    report::print_legend(options.round_trip(), sync);
    println!("{}\nevery answer was right", lines.join("\n"));
    Ok(!lines.iter().any(|line| line.contains('!')))
}

async fn measure(
    servers: &mut Servers,
    traffic: &mut Traffic,
    fault: Fault,
    length: Duration,
) -> anyhow::Result<Window> {
    say("waiting for a healthy cluster, with its actives at home");
    let before = (timeout(RECOVERY_TIMEOUT, recover(&servers.cluster)).await)
        .context("the cluster did not recover")?;
    let affected = (before.databases.iter()).filter(|it| it.active == Some(VICTIM));
    let affected = affected.map(|it| it.id).collect();
    let is_affected = traffic.are_users_of(&affected);
    if fault == Fault::Storm {
        say("filling the faulty cache");
        let (victim, random) = (servers.cluster.admin(VICTIM), &mut traffic.random);
        Storm::brew(
            victim,
            &affected,
            &traffic.users,
            |it| is_affected[it.0],
            random,
        )
        .await?;
        victim.fault(json!({"action": "drop-page-cache"})).await?;
    }
    // Filling the cache may have moved databases.
    let before = servers.cluster.admin(1).status().await?;
    let (start, retries) = (Instant::now() + WARM_UP, traffic.users.doors.retries());
    let trouble = async {
        sleep_until(start + BEFORE_THE_FAULT).await;
        say("the fault starts");
        let struck_at = Instant::now();
        fault.cause(servers, start + length).await?;
        anyhow::Ok(struck_at)
    };
    let (mut samples, struck_at) = tokio::try_join!(traffic.run_until(start + length), trouble)?;
    let is_spared = |user| fault == Fault::Healthy || traffic.entry_node(user) != VICTIM;
    samples.retain(|it| it.intended >= start && is_spared(it.user));

    let after = servers.cluster.admin(1).status().await?;
    let (mut moved, mut affected, mut on_sound_disks) = ([0, 0], BTreeSet::new(), BTreeSet::new());
    for (old, new) in before.databases.iter().zip(&after.databases) {
        let was_active = old.active == Some(VICTIM);
        let is_disk_sound =
            (old.copies.iter()).any(|it| it.node == VICTIM && fault.spares(it.disk));
        let is_affected = was_active && !is_disk_sound;
        on_sound_disks.extend((was_active && is_disk_sound).then_some(old.id));
        affected.extend(is_affected.then_some(old.id));
        moved[usize::from(!is_affected)] += usize::from(old.epoch != new.epoch);
    }
    Ok(Window {
        fault,
        struck_at,
        samples,
        is_affected: traffic.are_users_of(&affected),
        is_on_sound_disk: traffic.are_users_of(&on_sound_disks),
        moved,
        retries: traffic.users.doors.retries() - retries,
    })
}

/// Returns once all copies are healthy, no node is suspected, and each preferred copy is active.
pub(crate) async fn recover(cluster: &Cluster) -> Status {
    let admin = cluster.admin(1);
    loop {
        if let Ok(status) = admin.status().await
            && status.is_healthy()
            && status.nodes.iter().all(|it| it.suspected.is_none())
        {
            let away = (status.databases.iter()).filter(|it| it.active != it.preferred);
            let returns = away.filter_map(|it| Some(admin.switch_over(it.id, it.preferred?)));
            if join_all(returns).await.is_empty() {
                return status;
            }
        }
        sleep(RECOVERY_POLL).await;
    }
}

/// How long the disk takes to overwrite one block durably.
fn median_sync(folder: &Path) -> anyhow::Result<Duration> {
    let (file, mut times) = (tempfile::tempfile_in(folder)?, [Duration::ZERO; 21]);
    for time in &mut times {
        let began = Instant::now();
        file.write_all_at(&[1; 4096], 0)?;
        file.sync_data()?;
        *time = began.elapsed();
    }
    times.sort_unstable();
    Ok(times[times.len() / 2])
}

/// With the time as the nodes' logs have it.
pub(crate) fn say(news: &str) {
    let now = jiff::Timestamp::try_from(SystemTime::now()).unwrap_or_default();
    eprintln!("{now:.3} {news}");
}
