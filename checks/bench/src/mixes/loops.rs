//! Ways to keep the users busy: as fast as the server answers, or at a rate that it cannot slow.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::report::is_too_slow;
use super::users::{Sample, Users};
use crate::load::{Arrivals, UserId, Zipf};

const BULK_CLIENTS: usize = 64;
/// Each mailbox gets this many, which are then doubled by `COPY`. That is quick, and makes as many
/// index pages as deliveries would. Copies share their bodies.
const LETTERS_A_USER: usize = 7;
/// By turns: from 224 to 3,584 messages, and 660 on average.
const DOUBLINGS: [usize; 16] = [6, 5, 7, 5, 6, 5, 8, 5, 6, 5, 7, 5, 5, 9, 5, 5];

#[derive(Default)]
pub struct Record {
    pub samples: Vec<Sample>,
    /// From the start until the last answer.
    pub took: Duration,
    /// How late we began each operation of an open loop.
    pub lateness: Vec<Duration>,
    /// The open loop lost its patience, and ended early.
    pub is_overrun: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Patience {
    /// It outlasts a failover.
    Long,
    /// Ends a trial as soon as it cannot keep the limit on its p99 any more.
    Trial,
}

impl Patience {
    /// How far the server may fall behind.
    fn backlog(self) -> Duration {
        match self {
            Self::Long => Duration::from_secs(10),
            Self::Trial => Duration::from_secs(1),
        }
    }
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

/// Does the work once for each of the chosen users.
pub async fn for_each_user<F>(
    users: &Arc<Users>,
    chosen: impl Iterator<Item = usize>,
    work: fn(Arc<Users>, UserId) -> F,
) -> anyhow::Result<()>
where
    F: Future<Output = anyhow::Result<()>> + Send + 'static,
{
    let chosen: Arc<[_]> = chosen.map(UserId).collect();
    let next = Arc::new(AtomicUsize::new(0));
    let client = |_| {
        let (users, chosen, next) = (users.clone(), chosen.clone(), next.clone());
        async move {
            while let Some(&user) = chosen.get(next.fetch_add(1, Relaxed)) {
                work(users.clone(), user).await?;
            }
            Ok(())
        }
    };
    in_parallel((0..BULK_CLIENTS).map(client)).await.map(drop)
}

/// Leaves the user with hundreds to thousands of messages, and a session.
pub async fn fill_inbox(users: Arc<Users>, user: UserId) -> anyhow::Result<()> {
    for _ in 0..LETTERS_A_USER {
        users.deliver_one(user).await?;
    }
    users.learn_first_uid(user).await?;
    users.connect(user).await?;
    for _ in 0..DOUBLINGS[user.0 % DOUBLINGS.len()] {
        users.double_inbox(user).await?;
    }
    Ok(())
}

/// One message for everybody, and then more by popularity until there are that many bytes.
pub async fn preload(
    users: &Arc<Users>,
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
                    number if number < users.count() => UserId(number),
                    _ if total.load(Relaxed) < bytes => users.everyone.choose(&mut random),
                    _ => return Ok(()),
                };
                total.fetch_add(users.deliver_one(user).await? as u64, Relaxed);
            }
        }
    };
    in_parallel((0..BULK_CLIENTS).map(client)).await.map(drop)
}

pub async fn deliver_until(
    users: &Arc<Users>,
    recipients: Zipf,
    enough: impl Future<Output = anyhow::Result<()>>,
    random: &mut ChaCha8Rng,
) -> anyhow::Result<()> {
    let is_over = Arc::new(AtomicBool::new(false));
    let client = |_| {
        let (users, recipients, is_over) = (users.clone(), recipients.clone(), is_over.clone());
        let mut random = ChaCha8Rng::from_rng(random);
        async move {
            while !is_over.load(Relaxed) {
                users.deliver_one(recipients.choose(&mut random)).await?;
            }
            Ok(())
        }
    };
    let end = async { enough.await.map(|()| is_over.store(true, Relaxed)) };
    tokio::try_join!(in_parallel((0..BULK_CLIENTS).map(client)), end).map(drop)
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

/// Operations begin at random times.
pub async fn open(
    users: &Arc<Users>,
    rate: f64,
    length: Duration,
    patience: Patience,
    random: &mut ChaCha8Rng,
) -> anyhow::Result<Record> {
    let (started, users) = (Instant::now(), users.clone());
    let limit = (rate * patience.backlog().as_secs_f64()) as usize + BULK_CLIENTS;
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
    // Beyond a hundredth of all operations, they are over a hundredth of the saves or of the opens.
    let (mut slow, max_slow) = (0, (rate * length.as_secs_f64() / 100.0) as usize);
    loop {
        let result = match arrivals {
            Some(_) => timeout_at(Instant::now() + Duration::from_millis(10), results.recv()).await,
            None => Ok(results.recv().await),
        };
        match result {
            Ok(Some((lateness, sample))) => {
                let sample = sample?;
                slow += usize::from(is_too_slow(&sample));
                record.samples.push(sample);
                record.lateness.push(lateness);
            }
            Ok(None) => break,
            Err(_) => {}
        }
        record.is_overrun |= under_way.strong_count() > limit;
        record.is_overrun |= patience == Patience::Trial && slow > max_slow;
        if record.is_overrun || started.elapsed() >= length {
            arrivals = None;
        }
    }
    record.took = started.elapsed();
    Ok(record)
}
