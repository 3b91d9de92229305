//! Users who get mail and open it. Every answer is checked, and every operation leaves a sample.

mod arrivals;
mod samples;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use anyhow::{Context, ensure};
use candor_client::imap::Imap;
use candor_client::lmtp::Lmtp;
use candor_client::message::{Corpus, MessageId};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout, timeout_at};

pub use arrivals::{Arrivals, Zipf};
pub use samples::{Latencies, Operation, Sample};

/// More than these wait their turn, which counts toward their latency.
const MAX_IN_FLIGHT: usize = 1500;
const OPERATION_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UserId(pub usize);

pub struct User {
    pub address: String,
    pub password: String,
    pub imap: SocketAddr,
    pub lmtp: SocketAddr,
}

#[derive(Default)]
struct Inbox {
    saved: AtomicU32,
    idle_sessions: Mutex<Vec<Imap>>,
    /// What each sequence number has turned out to be, and the reverse. Neither may ever change.
    seen: Mutex<(HashMap<u32, MessageId>, HashMap<MessageId, u32>)>,
}

pub struct Load {
    corpus: Corpus,
    users: Vec<(User, Inbox)>,
    idle_senders: Mutex<HashMap<SocketAddr, Vec<Lmtp>>>,
    next_message: AtomicU64,
    in_flight: Semaphore,
    samples: Mutex<Vec<Sample>>,
}

impl Load {
    pub fn new(corpus: Corpus, users: Vec<User>) -> Arc<Self> {
        Arc::new(Self {
            corpus,
            users: users.into_iter().map(|it| (it, Inbox::default())).collect(),
            idle_senders: Mutex::default(),
            next_message: AtomicU64::new(0),
            in_flight: Semaphore::new(MAX_IN_FLIGHT),
            samples: Mutex::default(),
        })
    }

    /// How many deliveries to the user have been acknowledged.
    pub fn saved(&self, user: UserId) -> u32 {
        self.users[user.0].1.saved.load(SeqCst)
    }

    pub async fn log_in(&self, user: UserId) -> anyhow::Result<Imap> {
        let (user, _) = &self.users[user.0];
        let session = Imap::open_inbox(user.imap, &user.address, &user.password);
        timeout(OPERATION_TIMEOUT, session).await?
    }

    /// Leaves a session for a later open to use.
    pub fn keep(&self, user: UserId, session: Imap) {
        self.users[user.0].1.idle_sessions.lock().push(session);
    }

    pub async fn deliver(&self, to: UserId, intended: Instant) {
        let (user, inbox) = &self.users[to.0];
        let work = async {
            let id = MessageId(self.next_message.fetch_add(1, SeqCst));
            let idle = (self.idle_senders.lock().get_mut(&user.lmtp)).and_then(Vec::pop);
            let mut sender = match idle {
                Some(sender) => sender,
                None => Lmtp::connect(user.lmtp).await?,
            };
            let message = self.corpus.message(id, &user.address);
            sender.deliver(&user.address, &message).await?;
            inbox.saved.fetch_add(1, SeqCst);
            let mut idle = self.idle_senders.lock();
            idle.entry(user.lmtp).or_default().push(sender);
            Ok((id, Instant::now()))
        };
        self.record(Operation::Deliver, to, intended, work).await;
    }

    /// Opens a message that has been saved, on the given session or else on any.
    pub async fn open(&self, by: UserId, number: u32, session: Option<Imap>, intended: Instant) {
        let (user, inbox) = &self.users[by.0];
        let work = async {
            let mut session = match session.or_else(|| inbox.idle_sessions.lock().pop()) {
                Some(session) => session,
                None => self.log_in(by).await?,
            };
            let stored = session.fetch(number).await?;
            let ended = Instant::now();
            self.keep(by, session);
            let stored = stored.with_context(|| format!("message {number} is MISSING"))?;
            let id = (self.corpus.recognise(&stored, &user.address))
                .with_context(|| format!("message {number} has WRONG BYTES"))?;
            let (ids, numbers) = &mut *inbox.seen.lock();
            ensure!(
                *ids.entry(number).or_insert(id) == id
                    && *numbers.entry(id).or_insert(number) == number,
                "message {number} is the WRONG MESSAGE"
            );
            Ok((id, ended))
        };
        self.record(Operation::Open, by, intended, work).await;
    }

    async fn record(
        &self,
        operation: Operation,
        user: UserId,
        intended: Instant,
        work: impl Future<Output = anyhow::Result<(MessageId, Instant)>>,
    ) {
        let _turn = self.in_flight.acquire().await;
        let (outcome, ended) = match timeout_at(intended + OPERATION_TIMEOUT, work).await {
            Ok(Ok((id, ended))) => (Ok(id), ended),
            Ok(Err(error)) => (Err(format!("{error:#}")), Instant::now()),
            Err(_) => (Err("no answer".into()), Instant::now()),
        };
        self.samples.lock().push(Sample {
            operation,
            user,
            intended,
            ended,
            outcome,
        });
    }

    /// Waits for the operations that are under way.
    pub async fn take_samples(&self) -> Vec<Sample> {
        let _all = self.in_flight.acquire_many(MAX_IN_FLIGHT as u32).await;
        std::mem::take(&mut self.samples.lock())
    }
}
