//! One node's opens a second, by its number of cores. The mail is in its cache.

use std::time::Duration;

use candor_client::message::Corpus;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::one_node::{self, Cores, OneNode};
use super::reader::Reader;
use crate::load::Latencies;

const AIM: f64 = 3.0;

#[derive(clap::Args)]
pub struct Options {
    /// The last is compared with the first
    #[arg(long, value_delimiter = ',', default_value = "2,8", value_parser = clap::value_parser!(u8).range(1..))]
    cores: Vec<u8>,
    /// For each number of cores
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// Each opens a message as soon as it has the last
    #[arg(long, default_value_t = 128, value_parser = clap::value_parser!(u16).range(1..))]
    clients: u16,
    /// The mail's. Sizes vary much, so compare runs with one seed [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    #[command(flatten)]
    node: one_node::Options,
}

pub async fn run(options: Options) -> anyhow::Result<bool> {
    let cores = Cores::reserve(options.cores.iter().copied().max().unwrap_or(1).into())?;
    let seed = options.seed.map_or_else(getrandom::u64, Ok)?;
    let (length, clients) = (Duration::from_secs(options.seconds), options.clients.into());
    println!(
        "seed {seed}; the clients and the other nodes have {} cores",
        cores.others()
    );
    let mut rates = Vec::new();
    for &count in &options.cores {
        let one = OneNode::start(&options.node, clients, &cores, count.into()).await?;
        let readers = Reader::gather(&one.doors, Corpus { seed }, clients).await?;
        let (before, end) = (one.cluster.node(1).cpu_time()?, Instant::now() + length);
        let loops = JoinSet::from_iter(readers.into_iter().map(|it| open_until(it, end)));
        let waits: anyhow::Result<Vec<_>> = loops.join_all().await.into_iter().collect();
        let busy = (one.cluster.node(1).cpu_time()? - before).as_secs_f64();
        let waits = Latencies::new(waits?.into_iter().flatten());
        let rate = waits.count() as f64 / length.as_secs_f64();
        println!(
            "{count} cores: {rate:.0} opens a second on {:.2} busy ones, {:.0} a core-second; ms p50 {:.1}, p99 {:.1}",
            busy / length.as_secs_f64(),
            waits.count() as f64 / busy,
            waits.quantile(0.5),
            waits.quantile(0.99),
        );
        rates.push(rate);
    }
    let gain = rates[rates.len() - 1] / rates[0];
    println!("{gain:.2} times as many, aim {AIM}");
    Ok(gain >= AIM)
}

async fn open_until(mut reader: Reader, end: Instant) -> anyhow::Result<Vec<Duration>> {
    let mut waits = Vec::new();
    while let began = Instant::now()
        && began < end
    {
        reader.open_next().await?;
        waits.push(began.elapsed());
    }
    Ok(waits)
}
