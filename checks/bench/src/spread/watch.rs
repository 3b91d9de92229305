//! The fleet's state over time: it times a cold start, and shows who was suspected and what moved.

use std::time::{Duration, SystemTime};

use tokio::time::{sleep, timeout};

use super::Fleet;
use crate::admin::Status;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    fleet: Fleet,
    /// Times count from this one, in seconds since 1970
    #[arg(long)]
    start_at: u32,
    /// How long to watch, from now
    #[arg(long)]
    seconds: u32,
    /// The pause between two requests to node 1, each of which asks all nodes
    #[arg(long, default_value_t = 1000)]
    every_ms: u32,
    /// Stop once every copy is healthy, and fail if that is never so
    #[arg(long)]
    until_healthy: bool,
}

pub async fn run(options: &Options) -> anyhow::Result<bool> {
    let (cluster, mut last) = (options.fleet.open()?, String::new());
    let watching = async {
        loop {
            let status = cluster.admin(1).status().await;
            let line = status.as_ref().map_or("no answer".into(), describe);
            if line != last {
                let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
                println!(
                    "{:.1} {line}",
                    now.as_secs_f64() - f64::from(options.start_at)
                );
                last = line;
            }
            if options.until_healthy && status.is_ok_and(|it| it.is_healthy()) {
                break;
            }
            sleep(Duration::from_millis(options.every_ms.into())).await;
        }
    };
    let ended = timeout(Duration::from_secs(options.seconds.into()), watching).await;
    Ok(ended.is_ok() || !options.until_healthy)
}

fn describe(status: &Status) -> String {
    let online = status.databases.iter().filter(|it| it.active.is_some());
    let suspects = (status.nodes.iter()).filter_map(|it| {
        Some(format!(
            ", suspect {} {}",
            it.id,
            it.suspected.as_ref()?["symptom"]
        ))
    });
    format!(
        "nodes up {}, online {}, away from home {}, sum of epochs {}, copies unwell {}{}",
        status.nodes.iter().filter(|it| it.up).count(),
        online.clone().count(),
        online.filter(|it| it.active != it.preferred).count(),
        status.databases.iter().map(|it| it.epoch).sum::<u64>(),
        status.copies().filter(|it| it.state != "healthy").count(),
        String::from_iter(suspects),
    )
}
