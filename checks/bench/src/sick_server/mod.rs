//! A fleet's shape on one machine, and what each fault of one server does to the waits.
//!
//! The nodes are some milliseconds apart, use TLS and a real etcd, and carry a server's peak load.
//! Each user has a password hash of their own and a mailbox of hundreds to thousands of messages,
//! and enters through a node that has no copy of it. Every answer is checked.

mod commands;
mod faults;
mod network;
mod placement;
mod report;
mod servers;
mod site;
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
use placement::Placement;
use report::Window;
use servers::Servers;
use traffic::Traffic;

/// Not node 1, which we ask for the status.
const VICTIM: u32 = 2;
const WARM_UP: Duration = Duration::from_secs(3);
const BEFORE_THE_FAULT: Duration = Duration::from_secs(2);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(180);
const SUSPICIONS: &str = "candor_node_suspicions_total";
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
    /// [default: 4, or as many as fit with --cores]
    #[arg(long, value_parser = value_parser!(u8).range(4..=32))]
    nodes: Option<u8>,
    /// Give each node so many cores of its own, and the driver the rest. Without it all share all
    #[arg(long, value_parser = value_parser!(u8).range(1..))]
    cores: Option<u8>,
    /// Share a killed server's clients out among all the others. Without it the next one takes them all
    #[arg(long)]
    balanced: bool,
    /// Databases for each node
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u32).range(1..=64))]
    actives: u32,
    /// Operations a second for each node, of the provider mix
    #[arg(long, default_value_t = 1770, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// Between any two servers, etcd among them
    #[arg(long, default_value_t = 3000, value_parser = value_parser!(u64).range(..=100_000))]
    round_trip_us: u64,
    /// Put the nodes in three sites, and the last this far from the others, there and back. Its own
    /// clients' waits are left out
    #[arg(long, value_parser = value_parser!(u64).range(20..=300))]
    far_site_ms: Option<u64>,
    /// Give etcd the settings that docs/operating/sites.md advises, in place of its defaults
    #[arg(long)]
    quick_elections: bool,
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
    fn has_sites(&self) -> bool {
        self.faults.contains(&Fault::Site) || self.far_site_ms.is_some()
    }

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
    let sites = if options.has_sites() { site::SITES } else { 1 };
    let placement = Placement::choose(options.nodes, options.cores, sites as u8)?;
    ensure!(
        u32::from(placement.nodes).is_multiple_of(sites),
        "the fault `site` takes three equal sites: give --nodes 9"
    );
    network::enter_own_network()?;
    placement.confine_driver()?;
    allow_many_connections()?;
    say("starting");
    let mut servers = Servers::start(&options, &placement).await?;
    servers.cluster.await_health().await?;
    if options.commands {
        commands::run(&servers.cluster, options.round_trip()).await?;
        return Ok(true);
    }
    let sync = median_sync(servers.cluster.folder.path())?;
    let mut traffic = Traffic::prepare(&servers.cluster, &options).await?;
    let mut lines = Vec::new();
    for &fault in &options.faults {
        let window = measure(&mut servers, &mut traffic, fault, &options).await?;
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
    options: &Options,
) -> anyhow::Result<Window> {
    let length = Duration::from_secs(options.seconds);
    let has_far_site = options.far_site_ms.is_some();
    say("waiting for a healthy cluster, with its actives at home");
    let is_far = |node| has_far_site && site::is_far(node);
    let before = (timeout(RECOVERY_TIMEOUT, recover_outside(&servers.cluster, is_far)).await)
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
    if fault == Fault::Site || has_far_site {
        site::move_etcds_leader(&servers.etcd_urls).await?;
    }
    let users = traffic.users.clone();
    // Filling the cache may have moved databases.
    let before = servers.cluster.admin(1).status().await?;
    let (start, retries) = (Instant::now() + WARM_UP, traffic.users.doors.retries());
    let trouble = async {
        sleep_until(start + BEFORE_THE_FAULT).await;
        say("the fault starts");
        let (struck_at, before) = (Instant::now(), busy_seconds(&servers.cluster));
        if fault == Fault::Kill && options.balanced {
            users.doors.take_out(vec![VICTIM as usize - 1]);
        }
        fault.cause(servers, &users.doors, start + length).await?;
        sleep_until(start + length).await;
        users.doors.take_out(Vec::new());
        let cores = (busy_seconds(&servers.cluster) - before) / struck_at.elapsed().as_secs_f64();
        anyhow::Ok((struck_at, cores))
    };
    let ((mut samples, late_starts), (struck_at, cores)) =
        tokio::try_join!(traffic.run_until(start + length), trouble)?;
    let is_spared =
        |user| matches!(fault, Fault::Healthy | Fault::Site) || traffic.entry_node(user) != VICTIM;
    samples.retain(|it| {
        it.intended >= start && is_spared(it.user) && !is_far(traffic.entry_node(it.user))
    });

    let after = servers.cluster.admin(1).status().await?;
    if has_far_site {
        let far = after
            .databases
            .iter()
            .filter(|it| it.active.is_some_and(is_far));
        let mut suspicions = 0;
        for node in &servers.cluster.nodes {
            suspicions += servers
                .cluster
                .admin(node.id)
                .metric(SUSPICIONS)
                .await
                .unwrap_or(0);
        }
        println!(
            "{} actives in the far site; {suspicions} suspicions since the nodes started",
            far.count()
        );
    }
    let (mut moved, mut affected, mut on_sound_disks) = ([0, 0], BTreeSet::new(), BTreeSet::new());
    for (old, new) in before.databases.iter().zip(&after.databases) {
        let was_active = old
            .active
            .is_some_and(|it| it == VICTIM || (fault == Fault::Site && site::is_lost(it)));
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
        end: start + length,
        samples,
        late_starts,
        is_affected: traffic.are_users_of(&affected),
        is_on_sound_disk: traffic.are_users_of(&on_sound_disks),
        moved,
        cores,
        retries: traffic.users.doors.retries() - retries,
    })
}

/// The mean processor time of the nodes other than the victim.
fn busy_seconds(cluster: &Cluster) -> f64 {
    let others = cluster.nodes.iter().filter(|it| it.id != VICTIM);
    let times = others.map(|it| it.cpu_time().map_or(f64::NAN, |time| time.as_secs_f64()));
    times.sum::<f64>() / (cluster.nodes.len() - 1) as f64
}

/// Returns once all copies are healthy, no node is suspected, and each preferred copy is active.
pub(crate) async fn recover(cluster: &Cluster) -> Status {
    recover_outside(cluster, |_| false).await
}

/// The same, but the actives must have left the far nodes by themselves.
async fn recover_outside(cluster: &Cluster, is_far: impl Fn(u32) -> bool) -> Status {
    let admin = cluster.admin(1);
    loop {
        if let Ok(status) = admin.status().await
            && status.is_healthy()
            && status.nodes.iter().all(|it| it.suspected.is_none())
            && !(status.databases.iter()).any(|it| it.active.is_some_and(&is_far))
        {
            let away = (status.databases.iter())
                .filter(|it| it.active != it.preferred && !it.preferred.is_some_and(&is_far));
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
