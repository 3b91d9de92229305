//! Modest users, who try each operation once. An error from here is a wrong answer, or none.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, ensure};
use candor_client::imap::Imap;
use candor_client::lmtp::Lmtp;
use candor_client::message::{Corpus, MessageId};
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::target::{Target, unless_refused, unless_turned_away};
use crate::load::Arrivals;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(120);
const USERS_AT_ONCE: usize = 32;
const LISTED_MESSAGES: u32 = 50;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Deliver,
    Open,
    List,
    Flag,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    Good,
    Refused,
    /// A delivery that was refused only after its message had been sent.
    RefusedLate,
    /// Every connection that the clients may have was waiting for an answer.
    NotSent,
}

pub struct Sample {
    pub kind: Kind,
    pub outcome: Outcome,
    /// No connection was idle, so it made one.
    pub has_connected: bool,
    /// Latency counts from here, however late the operation really began.
    pub intended: Instant,
    pub ended: Instant,
}

/// Of all operations, this many in a hundred deliver. The rest open, list and flag as 9 to 2 to 3.
#[derive(Clone, Copy)]
pub struct DeliveryPercent(pub u8);

impl DeliveryPercent {
    fn choose(self, random: &mut ChaCha8Rng) -> Kind {
        match (random.random_range(0..100), random.random_range(0..14)) {
            (point, _) if point < self.0 => Kind::Deliver,
            (_, ..9) => Kind::Open,
            (_, ..11) => Kind::List,
            _ => Kind::Flag,
        }
    }
}

#[derive(Default)]
struct Inbox {
    /// The messages that it held before the run.
    earlier: u32,
    saved: HashSet<MessageId>,
    /// Sent, and not known to be saved.
    unsure: HashSet<MessageId>,
    /// What each sequence number has turned out to be.
    opened: HashMap<u32, MessageId>,
    /// The messages whose flags are being set.
    flagging: HashSet<u32>,
}

struct Person {
    address: String,
    inbox: Mutex<Inbox>,
    sessions: Mutex<Vec<Imap>>,
}

pub struct People {
    target: Arc<Target>,
    corpus: Corpus,
    mix: DeliveryPercent,
    all: Vec<Person>,
    /// For each node.
    senders: Vec<Mutex<Vec<Lmtp>>>,
    next_message: AtomicU64,
}

impl People {
    /// Each gets one message, and `sessions` sessions.
    pub async fn gather(
        target: &Arc<Target>,
        addresses: Vec<String>,
        mix: DeliveryPercent,
        sessions: usize,
    ) -> anyhow::Result<Arc<Self>> {
        let person = |address| Person {
            address,
            inbox: Mutex::default(),
            sessions: Mutex::default(),
        };
        let people = Self {
            target: target.clone(),
            corpus: Corpus {
                seed: getrandom::u64()?,
            },
            mix,
            all: addresses.into_iter().map(person).collect(),
            senders: (0..target.nodes()).map(|_| Mutex::default()).collect(),
            next_message: AtomicU64::new(0),
        };
        let prepare = async |(number, person): (usize, &Person)| {
            for node in number..number + sessions {
                let session = target.session(node, &person.address).await?;
                person.inbox.lock().earlier = session.exists();
                person.sessions.lock().push(session);
            }
            let outcome = people.deliver(person, number % target.nodes()).await?;
            ensure!(outcome == Outcome::Good, "a first message was refused");
            Ok(())
        };
        let all = stream::iter(people.all.iter().enumerate()).map(Ok);
        all.try_for_each_concurrent(USERS_AT_ONCE, &prepare).await?;
        Ok(Arc::new(people))
    }

    /// Each client begins an operation as soon as its last one has ended.
    pub async fn closed_loop(
        self: &Arc<Self>,
        clients: u64,
        length: Duration,
    ) -> anyhow::Result<Vec<Sample>> {
        let end = Instant::now() + length;
        let client = |number| {
            let people = self.clone();
            async move {
                let mut random = ChaCha8Rng::seed_from_u64(people.corpus.seed ^ number);
                let mut samples = Vec::new();
                while Instant::now() < end {
                    samples.push(people.act(&mut random, Instant::now()).await?);
                }
                anyhow::Ok(samples)
            }
        };
        let mut samples = Vec::new();
        for some in JoinSet::from_iter((0..clients).map(client))
            .join_all()
            .await
        {
            samples.extend(some?);
        }
        Ok(samples)
    }

    /// Operations begin at random times that no answer can delay, `connections` at once at most.
    pub async fn open_loop(
        self: &Arc<Self>,
        a_second: f64,
        length: Duration,
        connections: usize,
    ) -> anyhow::Result<Vec<Sample>> {
        let (sender, mut results) = mpsc::unbounded_channel();
        let (people, room) = (self.clone(), Arc::new(Semaphore::new(connections)));
        let arrivals = Arrivals::start(a_second, getrandom::u64()?, move |random, intended| {
            let (people, sender) = (people.clone(), sender.clone());
            let (mut random, room) = (ChaCha8Rng::from_rng(random), room.clone());
            async move {
                _ = sender.send(match room.try_acquire() {
                    Ok(_connection) => people.act(&mut random, intended).await,
                    Err(_) => Ok(Sample {
                        kind: people.mix.choose(&mut random),
                        outcome: Outcome::NotSent,
                        has_connected: false,
                        intended,
                        ended: intended,
                    }),
                });
            }
        });
        sleep(length).await;
        drop(arrivals);
        let mut samples = Vec::new();
        while let Some(sample) = results.recv().await {
            samples.push(sample?);
        }
        Ok(samples)
    }

    async fn act(&self, random: &mut ChaCha8Rng, intended: Instant) -> anyhow::Result<Sample> {
        let person = &self.all[random.random_range(0..self.all.len())];
        let (kind, node) = (
            self.mix.choose(random),
            random.random_range(0..self.senders.len()),
        );
        let has_connected = match kind {
            Kind::Deliver => self.senders[node].lock().is_empty(),
            _ => person.sessions.lock().is_empty(),
        };
        let work = async {
            match kind {
                Kind::Deliver => self.deliver(person, node).await,
                _ => self.converse(person, node, kind, random).await,
            }
        };
        let outcome = timeout(ANSWER_TIMEOUT, work).await.context("no answer");
        Ok(Sample {
            kind,
            has_connected,
            outcome: (outcome.flatten()).with_context(|| format!("{kind:?} {}", person.address))?,
            intended,
            ended: Instant::now(),
        })
    }

    async fn deliver(&self, person: &Person, node: usize) -> anyhow::Result<Outcome> {
        let idle = self.senders[node].lock().pop();
        let sender = match idle {
            Some(sender) => Some(sender),
            None => unless_turned_away(self.target.sender(node).await)?,
        };
        let Some(mut sender) = sender else {
            return Ok(Outcome::Refused);
        };
        let mut sent = None;
        let write = || {
            let id = *sent.insert(MessageId(self.next_message.fetch_add(1, Relaxed)));
            person.inbox.lock().unsure.insert(id);
            self.corpus.message(id, &person.address)
        };
        let is_saved = sender.offer(&person.address, write).await?;
        self.senders[node].lock().push(sender);
        Ok(match sent {
            None => Outcome::Refused,
            Some(_) if !is_saved => Outcome::RefusedLate,
            Some(id) => {
                let mut inbox = person.inbox.lock();
                inbox.unsure.remove(&id);
                inbox.saved.insert(id);
                Outcome::Good
            }
        })
    }

    async fn converse(
        &self,
        person: &Person,
        node: usize,
        kind: Kind,
        random: &mut ChaCha8Rng,
    ) -> anyhow::Result<Outcome> {
        let idle = person.sessions.lock().pop();
        let session = match idle {
            Some(session) => Some(session),
            None => unless_turned_away(self.target.session(node, &person.address).await)?,
        };
        let Some(mut session) = session else {
            return Ok(Outcome::Refused);
        };
        let known = person.inbox.lock().earlier + 1..=session.exists();
        let done = match kind {
            _ if known.is_empty() => list(person, &mut session).await,
            Kind::Open => (self.open(person, &mut session, random.random_range(known))).await,
            Kind::Flag => flag(person, &mut session, random.random_range(known), random).await,
            _ => list(person, &mut session).await,
        };
        if done.as_ref().is_err_and(|it| self.target.is_farewell(it)) {
            return Ok(Outcome::Refused);
        }
        person.sessions.lock().push(session);
        Ok(unless_refused(done)?.map_or(Outcome::Refused, |()| Outcome::Good))
    }

    async fn open(&self, person: &Person, session: &mut Imap, number: u32) -> anyhow::Result<()> {
        let stored = session.fetch(number).await?;
        let stored = stored.with_context(|| format!("message {number} is MISSING"))?;
        let id = (self.corpus.recognise(&stored, &person.address))
            .with_context(|| format!("message {number} has WRONG BYTES"))?;
        let is_same = *person.inbox.lock().opened.entry(number).or_insert(id) == id;
        ensure!(is_same, "message {number} is the WRONG MESSAGE");
        Ok(())
    }

    /// Once all is quiet: each saved message is there once, and each refused one once at most.
    pub async fn audit(&self) -> anyhow::Result<()> {
        self.audit_through(&self.target).await
    }

    pub async fn audit_through(&self, target: &Target) -> anyhow::Result<()> {
        let audit = async |person: &Person| {
            let mut session = target.session(0, &person.address).await?;
            let first = person.inbox.lock().earlier + 1;
            let command = format!("FETCH {first}:* BODY.PEEK[HEADER.FIELDS (Subject)]");
            let responses = session.exchange(&command).await?;
            let inbox = &mut *person.inbox.lock();
            for (number, header) in (first..).zip(responses.iter().flat_map(|it| &it.literals)) {
                let id = str::from_utf8(header)?.trim().rsplit(' ').next();
                let id = MessageId(id.context("no subject")?.parse()?);
                ensure!(
                    (inbox.saved.remove(&id) || inbox.unsure.remove(&id))
                        && inbox.opened.get(&number).is_none_or(|&opened| opened == id),
                    "{}: message {number} is DOUBLED, or the WRONG MESSAGE",
                    person.address
                );
            }
            ensure!(inbox.saved.is_empty(), "{}: mail is LOST", person.address);
            Ok(())
        };
        let all = stream::iter(&self.all).map(Ok);
        all.try_for_each_concurrent(USERS_AT_ONCE, &audit).await
    }
}

async fn list(person: &Person, session: &mut Imap) -> anyhow::Result<()> {
    let count = |inbox: &Inbox| inbox.earlier + inbox.saved.len() as u32;
    let least = count(&person.inbox.lock());
    let exists = session.poll().await?;
    let most = {
        let inbox = person.inbox.lock();
        count(&inbox) + inbox.unsure.len() as u32
    };
    ensure!(
        (least..=most).contains(&exists),
        "WRONG COUNT: {exists} messages, not {least} to {most}"
    );
    let listed = exists.min(LISTED_MESSAGES);
    let command = format!("FETCH {}:{exists} (FLAGS ENVELOPE)", exists - listed + 1);
    let responses = session.exchange(&command).await?;
    let rows = responses.iter().filter(|it| it.text.contains("ENVELOPE"));
    ensure!(rows.count() == listed as usize, "a listing is SHORT");
    Ok(())
}

async fn flag(
    person: &Person,
    session: &mut Imap,
    number: u32,
    random: &mut ChaCha8Rng,
) -> anyhow::Result<()> {
    // With a second writer, either value would be right.
    if !person.inbox.lock().flagging.insert(number) {
        return list(person, session).await;
    }
    let keyword = format!("$Label{}", random.random_range(0..10));
    let command = format!("STORE {number} FLAGS ({keyword})");
    let responses = session.exchange(&command).await;
    person.inbox.lock().flagging.remove(&number);
    let start = format!("* {number} FETCH");
    let echo = responses?
        .into_iter()
        .rfind(|it| it.text.starts_with(&start));
    // A server under pressure may leave the echo for later, once the change is saved.
    let is_right = echo.is_none_or(|it| it.text.contains(&keyword));
    ensure!(is_right, "message {number} has WRONG FLAGS");
    Ok(())
}
