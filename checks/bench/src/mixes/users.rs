//! The users, and their operations. An error from here is a wrong answer or none, and ends the run.

mod audit;
mod idlers;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use candor_client::imap::{Imap, Refused, Response};
use candor_client::letter::Letter;
use candor_client::lmtp::Lmtp;
use candor_client::message::MessageId;
use parking_lot::Mutex;
use rand_chacha::ChaCha8Rng;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

use super::connections::{Door, Doors, Pause, Pool};
use super::fetch::{self, Items};
use super::mailbox::{Digest, Mailbox, Moment, Uid};
use super::mix::{Kind, Mix};
use crate::cluster::user_address;
use crate::load::{UserId, Zipf};

const RETRY_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_SESSIONS_A_USER: usize = 16;
const USUAL_SESSIONS_A_USER: usize = 2;
/// Their operations often overlap, so they keep all their sessions.
const BUSIEST_USERS: usize = 100;
const MAX_SENDERS: usize = 384;
const LISTED_MESSAGES: usize = 50;
const SYNCED_MESSAGES: usize = 200;
const MAX_SMALL_BYTES: usize = 2048;
/// Writing a larger letter would hold up the other operations of its thread.
const MAX_INLINE_BYTES: usize = 256 << 10;

pub struct Sample {
    pub kind: Kind,
    /// Of a delivery, the first recipient.
    pub user: UserId,
    pub opened: Option<Uid>,
    /// Latency counts from here, however late the operation really began.
    pub intended: Instant,
    pub ended: Instant,
    /// Of the message that was delivered or opened.
    pub bytes: usize,
}

impl Sample {
    pub fn latency(&self) -> Duration {
        self.ended - self.intended
    }
}

struct User {
    address: String,
    door: usize,
    mailbox: Mutex<Mailbox>,
    sessions: Pool<Session>,
}

struct Session {
    imap: Imap,
    /// It has been told of all that was acknowledged by then.
    synced: Moment,
}

/// How much a session must have been told before it is used.
#[derive(Clone, Copy)]
enum Knowing {
    Everything,
    Message(Uid),
}

/// What to do, with the messages for it claimed.
enum Plan {
    /// With the greatest size that the letter may have.
    Deliver(Vec<UserId>, usize),
    Fetch(Items, Vec<Uid>),
    Flag(Uid, bool),
    Expunge(Uid),
    Poll,
    Login,
}

pub struct Users {
    pub doors: Doors,
    pub everyone: Zipf,
    connected: Zipf,
    mix: Mix,
    seed: u64,
    skew: f64,
    all: Vec<User>,
    /// For each door.
    senders: Vec<Pool<Lmtp>>,
    next_message: AtomicU64,
}

impl Users {
    /// `door_of` has an entry for each user.
    pub fn new(mix: Mix, seed: u64, skew: f64, doors: Vec<Door>, door_of: Vec<usize>) -> Self {
        let busiest = |count: usize| Zipf::with_exponent((0..count).map(UserId), skew);
        let user = |(number, &door)| User {
            address: user_address(number),
            door,
            mailbox: Mutex::default(),
            sessions: Pool::new(MAX_SESSIONS_A_USER),
        };
        Self {
            everyone: busiest(door_of.len()),
            connected: busiest(mix.connected_users().clamp(1, door_of.len())),
            mix,
            seed,
            skew,
            all: door_of.iter().enumerate().map(user).collect(),
            senders: doors
                .iter()
                .map(|_| Pool::new(MAX_SENDERS / doors.len()))
                .collect(),
            doors: Doors::new(doors),
            next_message: AtomicU64::new(0),
        }
    }

    /// Gives the users the accounts from that number up.
    pub fn number_from(&mut self, first: usize) {
        for (user, number) in self.all.iter_mut().zip(first..) {
            user.address = user_address(number);
        }
    }

    /// Or each delay would leave more connections open for good, until the servers take no more.
    pub fn close_spare_sessions(&self) {
        let connected = self.all.iter().take(self.mix.connected_users());
        for user in connected.skip(BUSIEST_USERS) {
            user.sessions.close_idle_beyond(USUAL_SESSIONS_A_USER);
        }
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    /// Takes at least one user, the busiest first.
    pub fn by_popularity(&self, users: impl Iterator<Item = UserId>) -> Zipf {
        Zipf::with_exponent(users, self.skew)
    }

    pub fn next_uid(&self, user: UserId) -> Uid {
        Uid(self.all[user.0].mailbox.lock().now().saved + 1)
    }

    /// One operation of the mix. Everybody must have mail already.
    pub async fn act(&self, random: &mut ChaCha8Rng, intended: Instant) -> anyhow::Result<Sample> {
        let sample = self.act_if(random, intended, |_| Some(())).await?;
        Ok(sample.expect("every user is admitted"))
    }

    /// The same, unless `admit` turns the chosen user away. Its result is held during the operation.
    pub async fn act_if<T>(
        &self,
        random: &mut ChaCha8Rng,
        intended: Instant,
        admit: impl Fn(UserId) -> Option<T>,
    ) -> anyhow::Result<Option<Sample>> {
        let kind = self.mix.choose(random);
        let (user, plan, _admission) = loop {
            let user = match kind {
                Kind::Deliver | Kind::Login => self.everyone.choose(random),
                _ => self.connected.choose(random),
            };
            let Some(admission) = admit(user) else {
                return Ok(None);
            };
            if let Some(plan) = self.plan(kind, user, random) {
                break (user, plan, admission);
            }
            tokio::task::yield_now().await;
        };
        let opened = match &plan {
            Plan::Fetch(Items::Body, uids) => Some(uids[0]),
            _ => None,
        };
        let bytes = (self.carry_out(user, plan).await).with_context(|| format!("{kind:?}"))?;
        Ok(Some(Sample {
            kind,
            user,
            opened,
            intended,
            ended: Instant::now(),
            bytes,
        }))
    }

    /// Returns the message's size.
    pub async fn deliver_one(&self, to: UserId) -> anyhow::Result<usize> {
        self.carry_out(to, Plan::Deliver(vec![to], usize::MAX))
            .await
    }

    pub async fn deliver_small(&self, to: UserId) -> anyhow::Result<usize> {
        (self.carry_out(to, Plan::Deliver(vec![to], MAX_SMALL_BYTES))).await
    }

    /// Leaves the user with a session. It lists the newest mail, since some servers parse a message
    /// only when it is first listed, and a window should not pay for the mail that was loaded.
    pub async fn connect(&self, user: UserId) -> anyhow::Result<()> {
        let newest = self.all[user.0].mailbox.lock().hold_newest(LISTED_MESSAGES);
        let list = Plan::Fetch(Items::Summary, newest);
        self.carry_out(user, list).await.map(drop)
    }

    /// Logs in and out.
    pub async fn log_in_once(&self, user: UserId) -> anyhow::Result<()> {
        self.carry_out(user, Plan::Login).await.map(drop)
    }

    fn plan(&self, kind: Kind, user: UserId, random: &mut ChaCha8Rng) -> Option<Plan> {
        let mailbox = || self.all[user.0].mailbox.lock();
        let plan = match kind {
            Kind::Deliver => {
                let count = self.mix.choose_recipient_count(random).min(self.all.len());
                let mut recipients = vec![user];
                while recipients.len() < count {
                    let other = self.everyone.choose(random);
                    if !recipients.contains(&other) {
                        recipients.push(other);
                    }
                }
                Plan::Deliver(recipients, usize::MAX)
            }
            Kind::Open => Plan::Fetch(Items::Body, mailbox().hold_one(random)),
            Kind::List => Plan::Fetch(Items::Summary, mailbox().hold_newest(LISTED_MESSAGES)),
            Kind::Sync => Plan::Fetch(Items::Flags, mailbox().hold_newest(SYNCED_MESSAGES)),
            Kind::Flag => mailbox()
                .begin_flag(random)
                .map(|(uid, is_seen)| Plan::Flag(uid, is_seen))?,
            Kind::Expunge => Plan::Expunge(mailbox().begin_expunge(random)?),
            Kind::Poll => Plan::Poll,
            Kind::Login => Plan::Login,
        };
        Some(plan)
    }

    async fn carry_out(&self, user: UserId, plan: Plan) -> anyhow::Result<usize> {
        let user = &self.all[user.0];
        let work = async {
            match plan {
                Plan::Deliver(to, max_bytes) => {
                    return Ok(self.deliver(user.door, &to, max_bytes).await);
                }
                Plan::Fetch(items, uids) => {
                    let bytes = self.fetch(user, items, &uids).await?;
                    user.mailbox.lock().release(&uids);
                    return Ok(bytes);
                }
                Plan::Flag(uid, is_seen) => self.flag(user, uid, is_seen).await?,
                Plan::Expunge(uid) => self.expunge(user, uid).await?,
                Plan::Poll => drop(self.converse(user, Knowing::Everything, &[]).await?),
                Plan::Login => self.visit(user).await?,
            }
            anyhow::Ok(0)
        };
        let outcome = timeout(RETRY_TIMEOUT, work)
            .await
            .context("no success in time");
        outcome.flatten().with_context(|| user.address.clone())
    }

    async fn deliver(&self, door: usize, recipients: &[UserId], max_bytes: usize) -> usize {
        let users = || recipients.iter().map(|user| &self.all[user.0]);
        let addresses: Vec<_> = users().map(|user| user.address.as_str()).collect();
        let pool = &self.senders[door];
        let (_turn, mut pause) = (pool.turn().await, Pause::default());
        loop {
            // A new letter for each try, since the last one may have been saved.
            let id = MessageId(self.next_message.fetch_add(1, Relaxed));
            let letter = Letter {
                seed: self.seed,
                id,
            };
            if letter.approximate_bytes() > max_bytes {
                continue;
            }
            let bytes = match letter.approximate_bytes() <= MAX_INLINE_BYTES {
                true => letter.write(),
                false => spawn_blocking(move || letter.write())
                    .await
                    .unwrap_or_default(),
            };
            let digest = Digest::of(&bytes);
            users().for_each(|user| user.mailbox.lock().begin_delivery(id, digest));
            let attempt = async {
                let mut sender = match pool.take() {
                    Some(sender) => sender,
                    None => self.doors.sender(door).await?,
                };
                sender.deliver_to_all(&addresses, &bytes).await?;
                pool.keep(sender);
                anyhow::Ok(())
            };
            if let Err(error) = attempt.await {
                self.doors.pause_after(error, &mut pause).await;
                continue;
            }
            users().for_each(|user| user.mailbox.lock().end_delivery(id));
            return bytes.len();
        }
    }

    async fn fetch(&self, user: &User, items: Items, uids: &[Uid]) -> anyhow::Result<usize> {
        let knowing = match items {
            Items::Body => Knowing::Message(uids[0]),
            _ => Knowing::Everything,
        };
        let (synced, responses) = self.converse(user, knowing, &[items.command(uids)]).await?;
        items.check(&mut user.mailbox.lock(), synced, uids, &responses)?;
        Ok(responses
            .iter()
            .flat_map(|it| &it.literals)
            .map(Vec::len)
            .sum())
    }

    async fn flag(&self, user: &User, uid: Uid, is_seen: bool) -> anyhow::Result<()> {
        let sign = if is_seen { '+' } else { '-' };
        let store = format!("UID STORE {} {sign}FLAGS (\\Seen)", uid.0);
        let (_, responses) = self.converse(user, Knowing::Message(uid), &[store]).await?;
        let mut mailbox = user.mailbox.lock();
        mailbox.end_flag(uid);
        // A server need not repeat flags that the session was last told, stale as they were.
        match responses
            .iter()
            .rev()
            .filter_map(fetch::read)
            .find(|it| it.0 == uid)
        {
            Some((_, shown)) => {
                let now = mailbox.now();
                mailbox
                    .check(now, uid, &shown)
                    .with_context(|| format!("{uid:?}"))
            }
            None => Ok(()),
        }
    }

    async fn expunge(&self, user: &User, uid: Uid) -> anyhow::Result<()> {
        let commands = [
            format!("UID STORE {} +FLAGS.SILENT (\\Deleted)", uid.0),
            format!("UID EXPUNGE {}", uid.0),
        ];
        self.converse(user, Knowing::Message(uid), &commands)
            .await?;
        user.mailbox.lock().end_expunge(uid);
        Ok(())
    }

    async fn visit(&self, user: &User) -> anyhow::Result<()> {
        let (_turn, mut pause) = (user.sessions.turn().await, Pause::default());
        loop {
            let asked = user.mailbox.lock().now();
            let attempt = async {
                let mut session = self.doors.session(user.door, &user.address).await?;
                let count = session.exists();
                session.exchange("LOGOUT").await?;
                anyhow::Ok(count)
            };
            match attempt.await {
                Ok(count) => return user.mailbox.lock().check_count(asked, count),
                Err(error) => self.doors.pause_after(error, &mut pause).await,
            }
        }
    }

    /// Sends commands that may safely be repeated. Returns the responses to the last one, and a
    /// moment that they cannot be older than.
    async fn converse(
        &self,
        user: &User,
        knowing: Knowing,
        commands: &[String],
    ) -> anyhow::Result<(Moment, Vec<Response>)> {
        let (_turn, mut pause) = (user.sessions.turn().await, Pause::default());
        loop {
            let (asked, mut count) = (user.mailbox.lock().now(), None);
            let mut held = user.sessions.take();
            let attempt = async {
                let session = match (&mut held, knowing) {
                    (Some(session), Knowing::Message(uid)) if uid.0 <= session.synced.saved => {
                        session
                    }
                    (Some(session), _) => {
                        count = Some(session.imap.poll().await?);
                        session.synced = asked;
                        session
                    }
                    (held @ None, _) => {
                        let imap = self.doors.session(user.door, &user.address).await?;
                        count = Some(imap.exists());
                        let synced = asked;
                        held.insert(Session { imap, synced })
                    }
                };
                let mut responses = Vec::new();
                for command in commands {
                    responses = session.imap.exchange(command).await?;
                }
                anyhow::Ok((session.synced, responses))
            };
            let outcome = attempt.await;
            let is_broken = outcome.as_ref().is_err_and(|it| !it.is::<Refused>());
            match held.take().filter(|_| !is_broken) {
                Some(session) => user.sessions.keep(session),
                // Whatever ended this session has probably ended the others.
                None if is_broken => user.sessions.close_idle(),
                None => {}
            }
            if let Some(count) = count {
                user.mailbox.lock().check_count(asked, count)?;
            }
            match outcome {
                Ok(answer) => return Ok(answer),
                Err(error) => self.doors.pause_after(error, &mut pause).await,
            }
        }
    }
}
