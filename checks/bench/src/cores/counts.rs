//! System calls and context switches for one operation, over all nodes, less those of an idle cluster.
//!
//! One client works through a node without a copy, with TLS. So no two operations share any work.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, ensure};
use candor_client::message::{Corpus, MessageId};
use tokio::process::Command;
use tokio::time::{Instant, sleep};

use super::reader::Reader;
use crate::cluster::{Cluster, Site, user_address};
use crate::mixes::connections::{Door, Doors};

/// System calls for a delivery, and for an open.
const AIMS: [f64; 2] = [120.0, 25.0];
const EVENTS: [&str; 2] = ["raw_syscalls:sys_enter", "context-switches"];
/// `perf` needs a moment to begin.
const LEAD: Duration = Duration::from_millis(500);
const PAUSE: Duration = Duration::from_millis(2);

#[derive(clap::Args)]
pub struct Options {
    /// Of each window
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// Deliveries before the first window. The log should have wrapped by then
    #[arg(long, default_value_t = 2000)]
    warm_up: u64,
    #[command(flatten)]
    site: Site,
}

pub async fn run(options: Options) -> anyhow::Result<bool> {
    let cluster = Cluster::start(&options.site, "--users 2 --nodes 4 --databases 1 --tls").await?;
    cluster.await_health().await?;
    let status = cluster.admin(1).status().await?;
    let has_copy = |id| status.copies().any(|it| it.node == id);
    let outsider = cluster.nodes.iter().position(|it| !has_copy(it.id));
    let door = Door::all_of(&cluster)?.swap_remove(outsider.context("every node has a copy")?);
    let (doors, corpus) = (
        Doors::new(vec![door]),
        Corpus {
            seed: getrandom::u64()?,
        },
    );
    let (mut reader, address) = (Reader::prepare(&doors, corpus, 0).await?, user_address(1));
    let (mut sender, mut sent) = (doors.sender(0).await?, 0);
    let mut deliver = async || {
        sent += 1;
        sender
            .deliver(&address, &corpus.message(MessageId(sent), &address))
            .await
    };
    for _ in 0..options.warm_up {
        deliver().await?;
    }
    let length = Duration::from_secs(options.seconds);
    let delivering = count(&cluster, length, &mut deliver).await?;
    let opening = count(&cluster, length, async || reader.open_next().await).await?;
    let (idle, _) = count(&cluster, length, async || Ok(())).await?;
    let mut is_met = true;
    for ((name, (counts, done)), aim) in [("a delivery", delivering), ("an open", opening)]
        .into_iter()
        .zip(AIMS)
    {
        let [calls, switches] = [0, 1].map(|it| (counts[it] - idle[it]) / done);
        println!(
            "{name}: {calls:.1} system calls, aim {aim}; {switches:.1} context switches; of {done}"
        );
        is_met &= calls <= aim;
    }
    let stored = doors.session(0, &address).await?.exists();
    ensure!(
        u64::from(stored) == sent,
        "WRONG COUNT: {stored} messages of {sent}"
    );
    Ok(is_met)
}

/// Returns the events, and the operations, that `length` had.
async fn count(
    cluster: &Cluster,
    length: Duration,
    mut operation: impl AsyncFnMut() -> anyhow::Result<()>,
) -> anyhow::Result<([f64; 2], f64)> {
    let processes = Vec::from_iter(cluster.nodes.iter().map(|it| it.pid.to_string()));
    let seconds = (length + 2 * LEAD).as_secs_f64().to_string();
    let perf = Command::new("perf")
        .args([
            "stat",
            "-x,",
            "-e",
            &EVENTS.join(","),
            "-p",
            &processes.join(","),
            "--",
            "sleep",
            &seconds,
        ])
        .stderr(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .context("cannot start `perf`")?;
    sleep(LEAD).await;
    let (end, mut done) = (Instant::now() + length, 0.0);
    while Instant::now() < end {
        operation().await?;
        done += 1.0;
        sleep(PAUSE).await;
    }
    let report = String::from_utf8(perf.wait_with_output().await?.stderr)?;
    let figure = |event| {
        let line = report.lines().find(|it| it.contains(event));
        let figure = line.and_then(|it| it.split(',').next()?.parse().ok());
        figure.with_context(|| format!("`perf` said: {report}"))
    };
    Ok(([figure(EVENTS[0])?, figure(EVENTS[1])?], done))
}
