//! Modest users' waits while one account of their database takes all that it can get.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::ensure;
use tokio::time::Instant;

use super::greed::{Glutton, Greed};
use super::people::{DeliveryPercent, Kind, Outcome, People};
use super::target::{self, Target};
use crate::cluster::user_address;
use crate::load::Latencies;

const P99_LIMIT: Duration = Duration::from_millis(25);
const NEIGHBOURS: usize = 20;
const GREEDS: usize = 4;

#[derive(clap::Args)]
pub struct Options {
    /// Each has an account of its own, and they take turns
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "none,listing,senders,keywords"
    )]
    greed: Vec<Greed>,
    /// How long each lasts
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// The neighbours' operations a second, all together
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// The accounts among which to find 24 of one database
    #[arg(long, default_value_t = 2000)]
    users: usize,
    /// The first of them. On a cluster that stays, the greedy ones must have had no other mail
    #[arg(long, default_value_t = 0)]
    first_user: usize,
    /// Also print each operation that was over the limit
    #[arg(long)]
    timeline: bool,
    #[command(flatten)]
    target: target::Options,
}

/// Prints a line for each greed, and returns whether the neighbours were served within the limit.
pub async fn run(options: Options) -> anyhow::Result<bool> {
    let users = options.first_user..options.first_user + options.users;
    let target = Arc::new(Target::start(&options.target, users.end).await?);
    let mut addresses = of_one_database(&target, users).await?;
    let greedy = addresses.split_off(NEIGHBOURS);
    let people = People::gather(&target, addresses, DeliveryPercent(30), 3).await?;
    let (rate, length) = (options.rate.into(), Duration::from_secs(options.seconds));
    let mut is_within_limits = true;
    println!(
        "greed     neighbours' ms, p50 / p99: saving, the rest; refused | greedy: done, refused"
    );
    for &greed in &options.greed {
        let mut glutton = Glutton::prepare(greed, &target, &greedy[greed as usize]).await?;
        glutton.begin().await?;
        let began = Instant::now();
        let samples = people
            .open_loop(rate, length, usize::from(u16::MAX))
            .await?;
        let tally = glutton.end().await?;
        let [saving, rest] = [true, false].map(|is_saving| {
            let chosen = (samples.iter()).filter(|it| (it.kind == Kind::Deliver) == is_saving);
            let all = Latencies::new(chosen.map(|it| it.ended - it.intended));
            (all.quantile(0.5), all.quantile(0.99))
        });
        let late = (samples.iter()).filter(|it| it.ended - it.intended > P99_LIMIT);
        for sample in late.filter(|_| options.timeline) {
            let (at, took) = (sample.intended - began, sample.ended - sample.intended);
            println!("  at {at:.2?}: {:?} took {took:.0?}", sample.kind);
        }
        let refused = (samples.iter().filter(|it| it.outcome != Outcome::Good)).count();
        let is_met = refused == 0 && saving.1.max(rest.1) <= P99_LIMIT.as_secs_f64() * 1e3;
        is_within_limits &= is_met;
        println!(
            "{:9} {:6.1} / {:6.1}, {:6.1} / {:6.1}; {refused} | {} in {:.0} s, {}  {}",
            format!("{greed:?}").to_lowercase(),
            saving.0,
            saving.1,
            rest.0,
            rest.1,
            tally.done.load(Relaxed),
            began.elapsed().as_secs_f64(),
            tally.refused.load(Relaxed),
            if is_met { "ok" } else { "FAIL" },
        );
    }
    people.audit().await?;
    println!("every answer was right");
    Ok(is_within_limits)
}

async fn of_one_database(
    target: &Target,
    users: impl Iterator<Item = usize>,
) -> anyhow::Result<Vec<String>> {
    let (mut found, mut chosen) = (Vec::new(), None);
    for address in users.map(user_address) {
        let database = target.admin().database_of(&address).await?;
        if *chosen.get_or_insert(database) == database {
            found.push(address);
        }
        if found.len() == NEIGHBOURS + GREEDS {
            break;
        }
    }
    let is_enough = found.len() == NEIGHBOURS + GREEDS;
    ensure!(
        is_enough,
        "too few accounts share a database: raise --users"
    );
    Ok(found)
}
