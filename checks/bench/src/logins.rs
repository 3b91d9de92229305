//! What a storm of logins on one node does to deliveries there, and a flood of wrong passwords to
//! right ones. All come from one address, and nothing is throttled, which is the worst case.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use candor_client::imap::Imap;
use candor_client::message::Corpus;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use rand::RngExt;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, Node, PASSWORD, Site, user_address};
use crate::load::{Arrivals, Latencies, Load, User, UserId};

const RECIPIENTS: usize = 60;
const DELIVERIES_A_SECOND: f64 = 200.0;
const QUIET: Duration = Duration::from_secs(8);
/// Each has a salt of its own.
const ACCOUNTS: usize = 1000;
const ACCOUNTS_A_REQUEST: usize = 500;
const CLIENTS: usize = 200;
const CACHED_ROUNDS: usize = 25;
/// Their first login comes during the flood.
const LATECOMERS: usize = 100;
const GUESSERS: usize = 600;
const GUESSED_ACCOUNTS: usize = 100;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    site: Site,
}

/// Prints the report. It fails if any delivery or right login does.
pub async fn run(options: Options) -> anyhow::Result<bool> {
    let cluster = Cluster::start(&options.site, &format!("--users {RECIPIENTS}")).await?;
    cluster.await_health().await?;
    let accounts =
        Vec::from_iter((0..ACCOUNTS + LATECOMERS).map(|it| format!("own{it}@example.test")));
    for batch in accounts.chunks(ACCOUNTS_A_REQUEST) {
        let lines = batch.iter().map(|it| format!("{it}:{{PLAIN}}{PASSWORD}\n"));
        cluster.admin(2).import(lines.collect()).await?;
    }
    let (node, (regulars, latecomers)) = (cluster.node(1), accounts.split_at(ACCOUNTS));
    let recipient = |number| User {
        address: user_address(number),
        password: PASSWORD.into(),
        imap: node.imap,
        lmtp: node.lmtp,
    };
    let load = Load::new(Corpus { seed: 0 }, (0..RECIPIENTS).map(recipient).collect());

    println!("phase    delivery p50, p99 (ms)    right logins/s    login p50, p99 (ms)");
    let quiet = async {
        sleep(QUIET).await;
        Ok(Vec::new())
    };
    measure("quiet", &load, quiet).await?;
    measure("cold", &load, log_in(node, regulars.iter(), CLIENTS)).await?;
    let again = regulars.iter().cycle().take(ACCOUNTS * CACHED_ROUNDS);
    measure("cached", &load, log_in(node, again, CLIENTS)).await?;
    let despite_flood = async {
        let flood =
            try_join_all((0..GUESSERS).map(|it| guess(node, &regulars[it % GUESSED_ACCOUNTS], it)));
        let right = async {
            sleep(Duration::from_secs(1)).await;
            log_in(node, latecomers.iter(), 1).await
        };
        tokio::select! {
            times = right => times,
            ended = flood => ended.map(|_| Vec::new()),
        }
    };
    measure("flood", &load, despite_flood).await?;
    Ok(true)
}

async fn measure(
    phase: &str,
    load: &Arc<Load>,
    logins: impl Future<Output = anyhow::Result<Vec<Duration>>>,
) -> anyhow::Result<()> {
    let (began, sender) = (Instant::now(), load.clone());
    let deliveries = Arrivals::start(DELIVERIES_A_SECOND, 0, move |random, intended| {
        let (load, to) = (sender.clone(), UserId(random.random_range(0..RECIPIENTS)));
        async move { load.deliver(to, intended).await }
    });
    let logins = Latencies::new(logins.await.context("a login went wrong")?);
    let rate = logins.count() as f64 / began.elapsed().as_secs_f64();
    drop(deliveries);
    let samples = load.take_samples().await;
    let failure = samples.iter().find_map(|it| it.outcome.as_ref().err());
    ensure!(failure.is_none(), "a delivery failed: {failure:?}");
    let spell = |it: Latencies| match it.count() {
        0 => String::new(),
        _ => format!("{:8.1} {:8.1}", it.quantile(0.5), it.quantile(0.99)),
    };
    let deliveries = spell(Latencies::of(samples.iter()));
    println!("{phase:8} {deliveries} {rate:22.0}    {}", spell(logins));
    Ok(())
}

/// Gives the time of each, from connecting to having INBOX selected.
async fn log_in(
    node: &Node,
    accounts: impl Iterator<Item = &String>,
    at_once: usize,
) -> anyhow::Result<Vec<Duration>> {
    let one = async |account: &String| {
        let began = Instant::now();
        Imap::open_inbox(node.imap, account, PASSWORD).await?;
        Ok(began.elapsed())
    };
    let logins = stream::iter(accounts).map(one).buffer_unordered(at_once);
    logins.try_collect().await
}

/// Ends only if a wrong password is let in.
async fn guess(node: &Node, account: &str, guesser: usize) -> anyhow::Result<()> {
    for round in 0_u64.. {
        let session = Imap::open_inbox(node.imap, account, &format!("{guesser}-{round}")).await;
        ensure!(session.is_err(), "a wrong password was let in");
    }
    Ok(())
}
