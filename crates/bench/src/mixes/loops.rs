//! Ways to keep the users busy: as fast as the server answers, or at a rate that it cannot slow.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::users::{Sample, Users};
use crate::load::{Arrivals, UserId};

const BULK_CLIENTS: usize = 64;

#[derive(Default)]
pub struct Record {
    pub samples: Vec<Sample>,
    /// From the start until the last answer.
    pub took: Duration,
    /// How late we began each operation of an open loop.
    pub lateness: Vec<Duration>,
    /// The server fell so far behind that the open loop was ended early.
    pub is_overrun: bool,
}

/// The first error drops the other tasks.
async fn in_parallel<T, F>(tasks: impl Iterator<Item = F>) -> anyhow::Result<Vec<T>>
where
    T: Send + 'static,
    F: Future<Output = anyhow::Result<T>> + Send + 'static,
{
    let (mut tasks, mut results) = (JoinSet::from_iter(tasks), Vec::new());
    while let Some(result) = tasks.join_next().await {
        results.push(result??);
    }
    Ok(results)
}

/// Does the work once for each of the busiest `count` users.
pub async fn for_each_user<F>(
    users: &Arc<Users>,
    count: usize,
    work: fn(Arc<Users>, UserId) -> F,
) -> anyhow::Result<()>
where
    F: Future<Output = anyhow::Result<()>> + Send + 'static,
{
    let next = Arc::new(AtomicUsize::new(0));
    let client = |_| {
        let (users, next) = (users.clone(), next.clone());
        async move {
            while let Some(user) = Some(next.fetch_add(1, Relaxed)).filter(|&it| it < count) {
                work(users.clone(), UserId(user)).await?;
            }
            Ok(())
        }
    };
    in_parallel((0..BULK_CLIENTS).map(client)).await.map(drop)
}

/// One message for everybody, and then more by popularity until there are that many bytes.
pub async fn preload(
    users: &Arc<Users>,
    count: usize,
    bytes: u64,
    random: &mut ChaCha8Rng,
) -> anyhow::Result<()> {
    let (next, total) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicU64::new(0)));
    let client = |_| {
        let (users, next, total) = (users.clone(), next.clone(), total.clone());
        let mut random = ChaCha8Rng::from_rng(random);
        async move {
            loop {
                let user = match next.fetch_add(1, Relaxed) {
                    number if number < count => UserId(number),
                    _ if total.load(Relaxed) < bytes => users.everyone.choose(&mut random),
                    _ => return Ok(()),
                };
                total.fetch_add(users.deliver_one(user).await? as u64, Relaxed);
            }
        }
    };
    in_parallel((0..BULK_CLIENTS).map(client)).await.map(drop)
}

/// Each client begins an operation as soon as its last one has ended.
pub async fn closed(
    users: &Arc<Users>,
    clients: usize,
    length: Duration,
    random: &mut ChaCha8Rng,
) -> anyhow::Result<Record> {
    let started = Instant::now();
    let client = |_| {
        let (users, mut random) = (users.clone(), ChaCha8Rng::from_rng(random));
        async move {
            let mut samples = Vec::new();
            while started.elapsed() < length {
                samples.push(users.act(&mut random, Instant::now()).await?);
            }
            Ok(samples)
        }
    };
    let samples = in_parallel((0..clients).map(client)).await?;
    Ok(Record {
        took: started.elapsed(),
        samples: samples.into_iter().flatten().collect(),
        ..Record::default()
    })
}

/// Operations begin at random times. It stops early once those under way are `backlog`'s worth.
pub async fn open(
    users: &Arc<Users>,
    rate: f64,
    length: Duration,
    backlog: Duration,
    random: &mut ChaCha8Rng,
) -> anyhow::Result<Record> {
    let (started, users) = (Instant::now(), users.clone());
    let limit = (rate * backlog.as_secs_f64()) as usize + BULK_CLIENTS;
    let (sender, mut results) = mpsc::channel(limit);
    let under_way = sender.downgrade();
    let mut arrivals = Some(Arrivals::start(
        rate,
        random.next_u64(),
        move |random, intended| {
            let (users, sender) = (users.clone(), sender.clone());
            let mut random = ChaCha8Rng::from_rng(random);
            async move {
                let lateness = intended.elapsed();
                let _ = sender
                    .send((lateness, users.act(&mut random, intended).await))
                    .await;
            }
        },
    ));
    let mut record = Record::default();
    loop {
        let result = match arrivals {
            Some(_) => timeout_at(Instant::now() + Duration::from_millis(10), results.recv()).await,
            None => Ok(results.recv().await),
        };
        match result {
            Ok(Some((lateness, sample))) => {
                record.samples.push(sample?);
                record.lateness.push(lateness);
            }
            Ok(None) => break,
            Err(_) => {}
        }
        record.is_overrun |= under_way.strong_count() > limit;
        if record.is_overrun || started.elapsed() >= length {
            arrivals = None;
        }
    }
    record.took = started.elapsed();
    Ok(record)
}
