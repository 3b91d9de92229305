//! Modest users' waits to open mail, while eight accounts of the same node download or search without a pause.

use std::mem::ManuallyDrop;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use candor_client::imap::Imap;
use candor_client::message::{Corpus, MessageId};
use futures_util::future::try_join_all;
use tokio::runtime::Builder;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::one_node::{self, Cores, OneNode};
use super::reader::Reader;
use crate::cluster::user_address;
use crate::load::Latencies;

const AIM: f64 = 2.0;
const NEIGHBOURS: usize = 40;
const GREEDY_ACCOUNTS: usize = 8;
const GREEDY_THREADS: usize = 4;
/// Between one neighbour's opens.
const PAUSE: Duration = Duration::from_millis(80);
const LARGE_BYTES: usize = 16 << 20;
/// In the last line of the large message alone, so that a search reads all of it.
const RARE_WORD: &str = "zwieback";

#[derive(clap::Args)]
pub struct Options {
    /// The node's
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..))]
    cores: u8,
    /// Of each window
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
    #[command(flatten)]
    node: one_node::Options,
}

#[derive(Clone, Copy, Debug)]
enum Greed {
    Downloads,
    Searches,
}

struct Greedy {
    session: Imap,
    message: Arc<Vec<u8>>,
}

pub async fn run(options: Options) -> anyhow::Result<bool> {
    let (count, length) = (options.cores.into(), Duration::from_secs(options.seconds));
    let users = NEIGHBOURS + GREEDY_ACCOUNTS;
    let one = OneNode::start(&options.node, users, &Cores::reserve(count)?, count).await?;
    let corpus = Corpus {
        seed: getrandom::u64()?,
    };
    let mut neighbours = Reader::gather(&one.doors, corpus, NEIGHBOURS).await?;
    // On the neighbours' threads, their waits would include the benchmark's work on large answers.
    let apart = Builder::new_multi_thread()
        .worker_threads(GREEDY_THREADS)
        .enable_all()
        .build()?;
    // A runtime cannot be dropped inside another.
    let apart = ManuallyDrop::new(apart);
    let (one, message) = (Arc::new(one), Arc::new(large_message(corpus)));
    let mut greedy = Vec::new();
    for address in (NEIGHBOURS..users).map(user_address) {
        one.doors
            .sender(0)
            .await?
            .deliver(&address, &message)
            .await?;
        let (one, message) = (one.clone(), message.clone());
        let session = apart
            .spawn(async move { one.doors.session(0, &address).await })
            .await??;
        greedy.push(Greedy { session, message });
    }
    let alone = time_opens(&mut neighbours, length).await?;
    println!(
        "alone: ms p50 {:.2}, p99 {:.2}",
        alone.quantile(0.5),
        alone.quantile(0.99)
    );
    let mut is_met = true;
    for greed in [Greed::Downloads, Greed::Searches] {
        let (before, end) = (one.cluster.node(1).cpu_time()?, Instant::now() + length);
        let mut loops = JoinSet::new();
        for account in greedy.drain(..) {
            loops.spawn_on(account.repeat(greed, end), apart.handle());
        }
        let beside = time_opens(&mut neighbours, length).await?;
        let busy = (one.cluster.node(1).cpu_time()? - before).div_duration_f64(length);
        let mut done = 0;
        for result in loops.join_all().await {
            let (account, times) = result?;
            greedy.push(account);
            done += times;
        }
        let ratio = beside.quantile(0.99) / alone.quantile(0.99);
        println!(
            "beside {greed:?}: ms p50 {:.2}, p99 {:.2}: {ratio:.1} times as long, aim {AIM}. {done} done, on {busy:.1} cores",
            beside.quantile(0.5),
            beside.quantile(0.99),
        );
        is_met &= ratio <= AIM;
    }
    Ok(is_met)
}

/// Each wait counts from its sending, or from when the neighbour would have sent it but for its last wait.
async fn time_opens(neighbours: &mut [Reader], length: Duration) -> anyhow::Result<Latencies> {
    let began = Instant::now();
    let loops = (0..).zip(neighbours).map(async |(place, neighbour)| {
        let (mut due, mut waits) = (began + PAUSE * place / NEIGHBOURS as u32, Vec::new());
        while due < began + length {
            let backlog = due.elapsed();
            sleep_until(due).await;
            let sent = Instant::now();
            neighbour.open_next().await?;
            waits.push(backlog + sent.elapsed());
            due += PAUSE;
        }
        anyhow::Ok(waits)
    });
    Ok(Latencies::new(
        try_join_all(loops).await?.into_iter().flatten(),
    ))
}

/// Plain text, made of the corpus's messages.
fn large_message(corpus: Corpus) -> Vec<u8> {
    let mut message = b"Subject: Large\r\n\r\n".to_vec();
    for id in (0..).map(MessageId) {
        if message.len() >= LARGE_BYTES {
            break;
        }
        message.extend(corpus.message(id, "large@example.test"));
    }
    message.extend(format!("{RARE_WORD}\r\n").bytes());
    message
}

impl Greedy {
    async fn repeat(mut self, greed: Greed, end: Instant) -> anyhow::Result<(Self, usize)> {
        let mut done = 0;
        while Instant::now() < end {
            match greed {
                Greed::Downloads => {
                    let stored = self
                        .session
                        .fetch(1)
                        .await?
                        .context("a message is MISSING")?;
                    ensure!(
                        stored.ends_with(&self.message),
                        "a download has WRONG BYTES"
                    );
                }
                Greed::Searches => {
                    let found = self
                        .session
                        .run(&format!("SEARCH BODY {RARE_WORD}"))
                        .await?;
                    ensure!(
                        found.iter().any(|it| it == "* SEARCH 1"),
                        "WRONG ANSWER: {found:?}"
                    );
                }
            }
            done += 1;
        }
        Ok((self, done))
    }
}
