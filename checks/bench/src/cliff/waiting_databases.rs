//! A mail server has few connections. Mail for databases that are out must not take them all.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};

use super::{Figures, judge};
use crate::admin::Status;
use crate::cluster::user_address;
use crate::pressure::people::{DeliveryPercent, People};
use crate::pressure::target::{self, Target};

const USERS: usize = 960;
const CONNECTIONS: u64 = 20;
const WAITING_DATABASES: usize = 4;
/// A failover's promised time, and a little more. Until then mail rightly waits.
const SETTLING: Duration = Duration::from_secs(4);

#[derive(clap::Args)]
pub struct Options {
    /// The length of the control and of the case
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
    #[command(flatten)]
    target: target::Options,
}

pub async fn run(options: Options) -> anyhow::Result<bool> {
    let length = Duration::from_secs(options.seconds);
    let target = Target::start_with(&options.target, 2 * USERS, "--nodes 8 --databases 48").await?;
    let (dead, waiting) = choose_victims(&target.admin().status().await?)?;
    let alive = Vec::from_iter((1..=8).filter(|id| !dead.contains(id)));
    let target = Arc::new(target.through(&alive)?);
    let mut sound = Vec::new();
    for address in (0..USERS).map(user_address) {
        if !waiting.contains(&target.admin().database_of(&address).await?) {
            sound.push(address);
        }
    }
    let sound = People::gather(&target, sound, DeliveryPercent(100), 0).await?;
    let anybody = (USERS..2 * USERS).map(user_address).collect();
    let anybody = People::gather(&target, anybody, DeliveryPercent(100), 0).await?;

    println!("nodes {dead:?} die, so databases {waiting:?} wait");
    (dead.iter()).try_for_each(|&id| target.cluster().node(id).kill())?;
    sound.closed_loop(CONNECTIONS, SETTLING).await?;
    let control = sound.closed_loop(CONNECTIONS, length).await?;
    let control = Figures::print("mail for sound databases", &control, length);
    let first = anybody.closed_loop(CONNECTIONS, SETTLING).await?;
    Figures::print("mail for all, at first", &first, SETTLING);
    let case = anybody.closed_loop(CONNECTIONS, length).await?;
    let case = Figures::print("mail for all", &case, length);
    ensure!(case.failed > 0, "no database waited");

    let _revived = dead.map(|id| target.cluster().node(id).start_again());
    target.cluster().await_health().await?;
    sound.audit().await?;
    anybody.audit().await?;
    Ok(judge("saved", [control.a_second, case.a_second], 0.9..))
}

/// Two nodes, and the databases that have a copy on both.
fn choose_victims(status: &Status) -> anyhow::Result<([u32; 2], BTreeSet<u32>)> {
    let shared_by = |pair: [u32; 2]| {
        let databases = (status.databases.iter())
            .filter(|it| it.copies.iter().filter(|c| pair.contains(&c.node)).count() == 2);
        (pair, BTreeSet::from_iter(databases.map(|it| it.id)))
    };
    // The first node stays, to be asked.
    let pairs = (3..=8).flat_map(|second| (2..second).map(move |first| [first, second]));
    let sharing = pairs.map(shared_by).filter(|it| !it.1.is_empty());
    (sharing.min_by_key(|it| it.1.len().abs_diff(WAITING_DATABASES)))
        .context("no two nodes share a database")
}
