//! What everyday commands cost in a large folder, against a small one of the same kind.
//!
//! The client talks to a node that is not the active, so whatever a command needs crosses a link.

mod commands;
mod folder;

use std::time::Duration;

use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, Site};
use crate::load::Latencies;
use commands::Command;
use folder::{Folder, Kind};

const DOOR: u32 = 1;
const ACTIVE: u32 = 2;
const SMALL: u32 = 100;
const MAX_RATIO: f64 = 3.0;
/// The two folders take turns, so that a change in the machine's load falls on both.
const TURNS: usize = 40;
const WARM_COMMANDS_A_TURN: usize = 100;
/// For the disks to finish with the loading, and the nodes with tidying up after it.
const SETTLE: Duration = Duration::from_secs(10);
/// For the active's threads to go to sleep, so that emptying its cache is not counted.
const PAUSE: Duration = Duration::from_millis(5);

#[derive(clap::Args)]
pub struct Options {
    /// How many the large folders hold
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(100..=300_000))]
    messages: u32,
    #[command(flatten)]
    site: Site,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Cache {
    Warm,
    /// The active has no page in memory, and its reads pass by the system's cache.
    Cold,
}

#[derive(Default)]
struct Cost {
    latencies: Vec<Duration>,
    /// For each turn: the mean of a command, over all three nodes.
    cpu_times: Vec<Duration>,
}

/// Prints the report, and returns whether every limit was met.
pub async fn run(options: Options) -> anyhow::Result<bool> {
    let dev = "--faulty-disks --databases 1 --users 6";
    let cluster = Cluster::start(&options.site, dev).await?;
    cluster.place_actives(|_| ACTIVE).await?;
    let (door, large) = (cluster.node(DOOR).imap, options.messages);
    let mut pairs = Vec::new();
    for (kind, user) in [
        (Kind::Unbroken, 0),
        (Kind::Fragmented, 2),
        (Kind::Sparse, 4),
    ] {
        eprintln!("filling the folders: {kind:?}");
        let small = Folder::fill(door, user, kind, SMALL).await?;
        pairs.push((
            kind,
            [small, Folder::fill(door, user + 1, kind, large).await?],
        ));
    }
    cluster.admin(ACTIVE).checkpoint(0).await?;
    sleep(SETTLE).await;

    println!(
        "{:29}{:>27}{:>27}",
        "", "median latency, µs", "servers' CPU, µs"
    );
    let heads = format!("{SMALL:>11}{large:>9}{:>7}", "ratio");
    println!("{:12}{:6}{:11}{heads}{heads}", "folder", "cache", "command");
    let mut is_met = true;
    for (kind, folders) in &mut pairs {
        for cache in [Cache::Warm, Cache::Cold] {
            for command in Command::ALL {
                let mut costs = [Cost::default(), Cost::default()];
                for _ in 0..TURNS {
                    for (folder, cost) in folders.iter_mut().zip(&mut costs) {
                        take_turn(&cluster, folder, command, cache, cost).await?;
                    }
                }
                let [kind, cache, command] = [
                    format!("{kind:?}"),
                    format!("{cache:?}"),
                    format!("{command:?}"),
                ];
                print!("{kind:12}{cache:6}{command:11}");
                is_met &= print_costs(costs);
            }
        }
    }
    println!("{}", if is_met { "PASS" } else { "FAIL" });
    Ok(is_met)
}

async fn take_turn(
    cluster: &Cluster,
    folder: &mut Folder,
    command: Command,
    cache: Cache,
    cost: &mut Cost,
) -> anyhow::Result<()> {
    let cpu_time = || {
        cluster
            .nodes
            .iter()
            .map(|it| it.cpu_time())
            .sum::<anyhow::Result<Duration>>()
    };
    let text = command.text(folder);
    let mut answers = vec![folder.imap.run(&text).await?];
    let mut count = WARM_COMMANDS_A_TURN;
    if cache == Cache::Cold {
        (cluster
            .admin(ACTIVE)
            .fault(json!({"action": "drop-page-cache"})))
        .await?;
        sleep(PAUSE).await;
        count = 1;
    }
    let cpu_before = cpu_time()?;
    for _ in 0..count {
        let began = Instant::now();
        answers.push(folder.imap.run(&text).await?);
        cost.latencies.push(began.elapsed());
    }
    (cost.cpu_times).push((cpu_time()? - cpu_before) / count as u32);
    command.check(folder, &answers)
}

/// Returns whether they are within the limit.
fn print_costs([small, large]: [Cost; 2]) -> bool {
    let mut is_met = true;
    for times in [
        [small.latencies, large.latencies],
        [small.cpu_times, large.cpu_times],
    ] {
        let [small, large] = times.map(|times| 1e3 * Latencies::new(times).quantile(0.5));
        print!("{small:11.0}{large:9.0}{:7.2}", large / small);
        is_met &= large / small <= MAX_RATIO;
    }
    println!("{}", if is_met { "" } else { "  too slow" });
    is_met
}
