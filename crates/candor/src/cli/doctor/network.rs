//! Whether the coordinator, the archive and the peers can be reached from here.

use std::time::Duration;

use candor_archive::Bucket;
use candor_config::Config;
use candor_dial::Destination;
use futures_util::future::join_all;
use tokio::time::timeout;

use super::Verdict;
use crate::cli::coordinator::connect;
use crate::cli::words::count;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const PEERS_NAMED: usize = 5;

pub async fn coordinator(config: &Config) -> Verdict {
    let compare = async { anyhow::Ok(connect(config)?.compare_layout().await?) };
    match compare.await {
        Ok(()) => Verdict::Fine("it answers, and has no other layout".into()),
        Err(error) => Verdict::Failed(format!("{error:#}")),
    }
}

pub async fn archive(url: &str) -> Verdict {
    match async { Bucket::open(url)?.check_for_uploads().await }.await {
        Ok(()) => Verdict::Fine(format!("{url} can be read")),
        Err(error) => Verdict::Failed(error.to_string()),
    }
}

pub async fn peers(config: &Config) -> Verdict {
    // A removed node's entry stays in the configs.
    let orders = async { connect(config).ok()?.orders().await.ok() }.await;
    let removed = orders.unwrap_or_default().members.removed;
    let others = (config.cluster.members.iter())
        .filter(|(id, _)| **id != config.node && !removed.contains(id));
    let probes = others.map(async |(id, member)| {
        let destination = Destination::new(member.peer.clone());
        let cause = match timeout(CONNECT_TIMEOUT, destination.connect()).await {
            Ok(Ok(_)) => return None,
            Ok(Err(error)) => error.to_string(),
            Err(_) => "no answer".into(),
        };
        Some(format!("node {id} at {} ({cause})", member.peer))
    });
    let outcomes = join_all(probes).await;
    let all = count(outcomes.len() as u64, "peer");
    let silent = Vec::from_iter(outcomes.into_iter().flatten());
    match silent.len() {
        0 => Verdict::Fine(format!("all {all} take connections")),
        number => Verdict::Warning(format!(
            "cannot reach {number} of {all}, as is usual before their first start: {}",
            silent[..number.min(PEERS_NAMED)].join(", ")
        )),
    }
}
