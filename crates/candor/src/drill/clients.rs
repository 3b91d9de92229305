//! The drill's users. They know the cluster by LMTP and IMAP alone.
//!
//! Each user's messages are numbered from 1 and delivered in turn, so the inbox must hold them in
//! that order. Only a delivery that was told to try again may be there twice.

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use candor_client::imap::Imap;
use candor_client::lmtp::Lmtp;
use candor_client::message::{Corpus, MessageId};
use candor_process::random_bytes;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::cli::words::count;
use crate::dev::Manifest;

pub const USERS: u32 = 24;
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_millis(50);
const BETWEEN_READS: Duration = Duration::from_millis(40);

pub struct Clients {
    users: Vec<Arc<User>>,
    reading: Arc<Mutex<Reading>>,
}

/// How many messages each user had at some moment. The default is before any.
#[derive(Default)]
pub struct Delivered([u32; USERS as usize]);

#[derive(Default)]
pub struct Reading {
    pub checked: u64,
    pub wrong: u64,
    retries: u64,
    /// Retries included.
    slowest: Duration,
}

struct User {
    index: usize,
    address: String,
    password: String,
    corpus: Corpus,
    lmtp: SocketAddr,
    imap: SocketAddr,
    delivered: AtomicU32,
    may_have_repeats: AtomicBool,
    reading: Arc<Mutex<Reading>>,
}

impl Clients {
    pub fn new(manifest: &Manifest, password: &str) -> Self {
        let (nodes, reading) = (&manifest.nodes, Arc::<Mutex<Reading>>::default());
        let user = |index| User {
            index,
            address: format!("user{index}@example.test"),
            password: password.to_owned(),
            corpus: Corpus { seed: index as u64 },
            lmtp: nodes[index % nodes.len()].lmtp,
            imap: nodes[(index + 1) % nodes.len()].imap,
            delivered: AtomicU32::new(0),
            may_have_repeats: AtomicBool::new(false),
            reading: reading.clone(),
        };
        let users = (0..USERS as usize).map(user).map(Arc::new).collect();
        Self { users, reading }
    }

    pub fn delivered(&self) -> Delivered {
        Delivered(std::array::from_fn(|index| self.users[index].delivered()))
    }

    /// The figures since the last call.
    pub fn take_reading(&self) -> Reading {
        std::mem::take(&mut self.reading.lock())
    }

    /// Returns the messages and their bytes.
    pub async fn deliver(&self, each: u32) -> anyhow::Result<(u64, u64)> {
        let bytes = self.for_all(|user| async move { user.deliver(each).await });
        Ok(((each * USERS).into(), bytes.await?.iter().sum()))
    }

    /// Every user reads all that came after that moment, as fast as it can.
    pub async fn read_since(&self, moment: &Delivered) -> anyhow::Result<()> {
        let reads = self.for_all(|user| {
            let known = moment.0[user.index];
            async move { user.read_after(known).await }
        });
        reads.await.map(drop)
    }

    /// Meanwhile, every user keeps opening messages at random.
    pub async fn while_browsing(
        &self,
        work: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        tokio::select! {
            outcome = work => outcome,
            failure = self.for_all(|user| async move { user.browse().await }) => failure.map(drop),
        }
    }

    async fn for_all<T, F>(&self, work: impl Fn(Arc<User>) -> F) -> anyhow::Result<Vec<T>>
    where
        T: Send + 'static,
        F: Future<Output = anyhow::Result<T>> + Send + 'static,
    {
        let mut tasks: JoinSet<_> = self.users.iter().cloned().map(work).collect();
        let mut outcomes = Vec::new();
        while let Some(outcome) = tasks.join_next().await {
            outcomes.push(outcome??);
        }
        Ok(outcomes)
    }
}

impl User {
    fn delivered(&self) -> u32 {
        self.delivered.load(Ordering::SeqCst)
    }

    async fn deliver(&self, messages: u32) -> anyhow::Result<u64> {
        let (mut session, mut bytes) = (None, 0);
        for _ in 0..messages {
            let id = MessageId((self.delivered() + 1).into());
            let (message, started) = (self.corpus.message(id, &self.address), Instant::now());
            while let Err(error) = bounded(self.try_to_deliver(&mut session, &message)).await {
                self.may_have_repeats.store(true, Ordering::SeqCst);
                (wait_to_retry(started, error).await)
                    .with_context(|| format!("cannot deliver to {}", self.address))?;
            }
            self.delivered.fetch_add(1, Ordering::SeqCst);
            bytes += message.len() as u64;
        }
        Ok(bytes)
    }

    /// A session that fails is not put back.
    async fn try_to_deliver(&self, kept: &mut Option<Lmtp>, message: &[u8]) -> anyhow::Result<()> {
        let mut session = match kept.take() {
            Some(session) => session,
            None => Lmtp::connect(self.lmtp).await?,
        };
        session.deliver(&self.address, message).await?;
        *kept = Some(session);
        Ok(())
    }

    async fn read_after(&self, known: u32) -> anyhow::Result<()> {
        let (mut session, mut place, mut highest) = (None, known, known);
        while highest < self.delivered() {
            place += 1;
            // Which also finds a message that is missing from the middle.
            let Some(number) = self.read(&mut session, place, highest + 1).await? else {
                break;
            };
            highest = highest.max(number);
        }
        Ok(())
    }

    async fn browse(&self) -> anyhow::Result<()> {
        let mut session = None;
        loop {
            let place = 1 + u32::from_le_bytes(random_bytes()) % self.delivered().max(1);
            self.read(&mut session, place, place).await?;
            sleep(BETWEEN_READS).await;
        }
    }

    /// Returns the number of the message at that place in the inbox, unless the answer is wrong.
    async fn read(
        &self,
        session: &mut Option<Imap>,
        place: u32,
        expected: u32,
    ) -> anyhow::Result<Option<u32>> {
        let started = Instant::now();
        let answer = loop {
            match bounded(self.try_to_fetch(session, place)).await {
                Ok(answer) => break answer,
                Err(error) => (wait_to_retry(started, error).await)
                    .with_context(|| format!("cannot read the mail of {}", self.address))?,
            }
            self.reading.lock().retries += 1;
        };
        let took = started.elapsed();
        let may_lag = self.may_have_repeats.load(Ordering::SeqCst);
        let number = answer
            .and_then(|stored| self.corpus.recognise(&stored, &self.address))
            .and_then(|id| u32::try_from(id.0).ok())
            .filter(|&number| number == expected || may_lag && number < expected);

        let mut reading = self.reading.lock();
        reading.checked += 1;
        reading.wrong += u64::from(number.is_none());
        reading.slowest = reading.slowest.max(took);
        Ok(number)
    }

    async fn try_to_fetch(
        &self,
        kept: &mut Option<Imap>,
        place: u32,
    ) -> anyhow::Result<Option<Vec<u8>>> {
        let mut session = match kept.take() {
            Some(session) => session,
            None => Imap::open_inbox(self.imap, &self.address, &self.password).await?,
        };
        let answer = session.fetch(place).await?;
        *kept = Some(session);
        Ok(answer)
    }
}

async fn bounded<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    (timeout(RETRY_TIMEOUT, work).await).unwrap_or_else(|_| Err(anyhow!("no answer")))
}

async fn wait_to_retry(started: Instant, error: anyhow::Error) -> anyhow::Result<()> {
    if started.elapsed() >= RETRY_TIMEOUT {
        return Err(error);
    }
    sleep(RETRY_AFTER).await;
    Ok(())
}

impl Delivered {
    pub fn total(&self) -> u64 {
        self.0.iter().copied().map(u64::from).sum()
    }
}

impl Reading {
    pub fn failure(&self) -> Option<String> {
        (self.wrong > 0).then(|| format!("clients got {}", count(self.wrong, "wrong answer")))
    }
}

impl fmt::Display for Reading {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} checked, ", count(self.checked, "message"))?;
        match self.wrong {
            0 => write!(f, "none wrong")?,
            wrong => write!(f, "{wrong} WRONG")?,
        }
        write!(f, "; the slowest read took {} ms", self.slowest.as_millis())?;
        if self.retries > 0 {
            write!(f, "; told to try again {}", count(self.retries, "time"))?;
        }
        Ok(())
    }
}
