//! One driver: its share of the accounts, their idlers, the open loop, and the final reading.

use std::collections::HashSet;
use std::fs::File;
use std::iter::once;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow, ensure};
use clap::value_parser;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::record::{Failure, Outcome, Record, Route, Run, SLICES_A_SECOND, Work};
use super::{Fleet, balancer};
use crate::cluster::{Cluster, PASSWORD, allow_many_connections, user_address};
use crate::load::{Arrivals, UserId};
use crate::mixes::connections::Door;
use crate::mixes::loops::{fill_inbox, for_each_user};
use crate::mixes::mix::{Kind, Mix};
use crate::mixes::report::is_limited;
use crate::mixes::users::Users;
use crate::sick_server::say;

const SKEW: f64 = 0.5;
/// A node with more under way is sent nothing, as a balancer would do. Those operations are counted.
const MAX_UNDER_WAY_A_DOOR: usize = 1000;
const ACCOUNTS_A_REQUEST: usize = 100_000;
const USERS_AT_ONCE: usize = 32;
const SPARE_SESSION_LIFETIME: Duration = Duration::from_secs(5);
const IDLER_TIMEOUT: Duration = Duration::from_secs(60);
const IDLER_HEAD_START: Duration = Duration::from_secs(2);
const FAILURES_TO_KEEP: usize = 5;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    fleet: Fleet,
    /// This driver's number, from 0. As many drivers as nodes load all nodes evenly
    #[arg(long)]
    share: u32,
    #[command(flatten)]
    run: Run,
    /// The accounts in each share, which are made if need be, and must have no mail. The first 2,000
    /// stay connected, and get hundreds to thousands of messages. The others get mail and log in
    #[arg(long, default_value_t = 20_000, value_parser = value_parser!(u32).range(10..))]
    users: u32,
    /// The number of share 0's first account. A second run on one fleet needs new accounts
    #[arg(long, default_value_t = 0)]
    first_account: usize,
    /// This driver's operations a second, of the provider mix
    #[arg(long, default_value_t = 1770, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// From that second of the record on, it has this rate instead. At 0 it rests
    #[arg(long = "then", value_name = "SECOND=RATE", value_parser = parse_step)]
    steps: Vec<(u32, u32)>,
    /// This driver's idling sessions, on its accounts by turns
    #[arg(long, default_value_t = 0)]
    idlers: usize,
    /// A client's pause before it tries again doubles from 20 ms up to this
    #[arg(long, default_value_t = 1000)]
    longest_pause_ms: u64,
    /// Where to write the record
    #[arg(long, value_name = "FILE")]
    record: PathBuf,
}

fn parse_step(text: &str) -> anyhow::Result<(u32, u32)> {
    let (second, rate) = text.split_once('=').context("expected SECOND=RATE")?;
    Ok((second.parse()?, rate.parse()?))
}

struct Driver {
    users: Arc<Users>,
    /// For each user.
    routes: Vec<Route>,
    /// For each door. The users take the doors by turns.
    room: Vec<Semaphore>,
    /// For each door.
    nodes: Vec<u32>,
    start: Instant,
    record: Mutex<Record>,
    outcome: Mutex<Outcome>,
}

/// A user, and how many messages their idling session knows of.
type Idler = (UserId, watch::Receiver<Option<u32>>);

/// Returns whether every answer was right.
pub async fn run(options: &Options) -> anyhow::Result<bool> {
    let (share, run) = (options.share, &options.run);
    ensure!(share < run.shares, "--share must be below --shares");
    let ends = Vec::from_iter(options.steps.iter().map(|it| it.0).chain([run.seconds]));
    ensure!(
        ends.is_sorted(),
        "each --then must be in order, and within --seconds"
    );
    let start_at = SystemTime::UNIX_EPOCH + Duration::from_secs(run.start_at.into());
    let lead = start_at.duration_since(SystemTime::now());
    let start = Instant::now() + lead.ok().context("--start-at has passed")?;
    let file = File::create(&options.record).context("cannot write the record")?;
    allow_many_connections()?;

    let driver = Arc::new(Driver::new(&options.fleet.open()?, options, start).await?);
    say("loading mail");
    driver.load_mail().await?;
    say("gathering idlers");
    let idlers = driver.gather_idlers(options.idlers).await;
    let unused = options.fleet.open()?;
    let nodes = driver
        .nodes
        .iter()
        .map(|&id| (id, unused.admin(id).clone()));
    balancer::start(driver.users.clone(), nodes.collect())?;
    say("the load starts");
    driver.outcome.lock().late_seconds = start.elapsed().as_secs_f64().ceil() as u64;
    say(&format!(
        "retries so far: {:?}",
        driver.users.doors.take_reasons()
    ));
    let rates = once(options.rate).chain(options.steps.iter().map(|it| it.1));
    driver.keep_up(rates.zip(ends)).await?;
    driver.outcome.lock().retries = driver.users.doors.take_reasons();
    say("reading mail back");
    driver.audit(idlers).await;

    let (mut record, outcome) = (driver.record.lock(), driver.outcome.lock());
    say(&format!("{outcome:?}"));
    record.outcomes.insert(share, outcome.clone());
    record.write_packed(file)?;
    Ok(outcome.failures.is_empty())
}

impl Driver {
    async fn new(cluster: &Cluster, options: &Options, start: Instant) -> anyhow::Result<Self> {
        let (share, count) = (options.share as usize, options.users as usize);
        let (first, nodes) = (options.first_account + share * count, cluster.nodes.len());
        let (mut places, seed) = (balancer::places_of_doors(share, nodes), getrandom::u64()?);
        let (all_doors, door_count) = (Door::all_of(cluster)?, places.len());
        // So that the clients of a dead node do not all go to the same neighbour.
        places[1..].shuffle(&mut ChaCha8Rng::seed_from_u64(!seed));
        let place_of = |door: usize| places[door];
        let doors = (0..door_count).map(|it| all_doors[place_of(it)].clone());
        let door_of = (0..door_count).cycle().take(count).collect();
        say(&format!("seed {seed}; making the accounts"));
        let mut users = Users::new(Mix::Provider, seed, SKEW, doors.collect(), door_of);
        users.number_from(first);
        users.doors.learn_names(cluster)?;
        (users.doors).back_off_up_to(Duration::from_millis(options.longest_pause_ms));

        let admin = cluster.admin(cluster.nodes[place_of(0)].id);
        let addresses = Vec::from_iter((first..first + count).map(user_address));
        for some in addresses.chunks(ACCOUNTS_A_REQUEST) {
            admin.add_test_users(some, PASSWORD).await?;
        }
        let databases = &admin.status().await?.databases;
        let route = async |user: usize| {
            let database = admin.database_of(&addresses[user]).await?;
            let home = databases.get(database as usize).and_then(|it| it.preferred);
            anyhow::Ok(Route {
                entry: (options.run).group_of(cluster.nodes[place_of(user % door_count)].id),
                home: (options.run).group_of(home.context("a database prefers no node")?),
            })
        };
        let routes = stream::iter(0..count).map(route).buffered(USERS_AT_ONCE);
        Ok(Self {
            users: Arc::new(users),
            routes: routes.try_collect().await?,
            room: Vec::from_iter((0..door_count).map(|_| Semaphore::new(MAX_UNDER_WAY_A_DOOR))),
            nodes: Vec::from_iter(places.iter().map(|&it| cluster.nodes[it].id)),
            start,
            record: Mutex::new(Record::new(options.run.clone())),
            outcome: Mutex::default(),
        })
    }

    async fn load_mail(&self) -> anyhow::Result<()> {
        let load = |users: Arc<Users>, user: UserId| async move {
            if user.0 < Mix::Provider.connected_users() {
                return fill_inbox(users, user).await;
            }
            users.deliver_small(user).await?;
            users.learn_first_uid(user).await
        };
        for_each_user(&self.users, 0..self.users.count(), load).await
    }

    async fn gather_idlers(self: &Arc<Self>, count: usize) -> Vec<Idler> {
        let begin = async |number| {
            let (driver, user) = (self.clone(), UserId(number % self.users.count()));
            let (sender, mut told) = watch::channel(None);
            tokio::spawn(async move {
                let Err(error) = driver.users.idle(user, sender).await;
                driver.fail("Idle", &error);
            });
            // One that cannot log in keeps trying, and the audit finds it if it never does.
            _ = timeout(IDLER_HEAD_START, told.wait_for(Option::is_some)).await;
            (user, told)
        };
        let idlers = stream::iter(0..count).map(begin);
        idlers.buffer_unordered(USERS_AT_ONCE).collect().await
    }

    /// Begins operations at each rate until its second, and then waits for all of them.
    async fn keep_up(
        self: &Arc<Self>,
        stages: impl Iterator<Item = (u32, u32)>,
    ) -> anyhow::Result<()> {
        let (under_way, mut all_ended) = mpsc::channel::<()>(1);
        for (rate, second) in stages {
            let (driver, under_way, seed) = (self.clone(), under_way.clone(), getrandom::u64()?);
            let begin = move |random: &mut ChaCha8Rng, intended| {
                let (driver, under_way) = (driver.clone(), under_way.clone());
                let mut random = ChaCha8Rng::from_rng(random);
                async move {
                    driver.act(&mut random, intended).await;
                    drop(under_way);
                }
            };
            let _arrivals = (rate > 0).then(|| Arrivals::start(rate.into(), seed, begin));
            let end = self.start + Duration::from_secs(second.into());
            while Instant::now() < end {
                sleep_until(end.min(Instant::now() + SPARE_SESSION_LIFETIME)).await;
                self.users.close_spare_sessions();
            }
        }
        drop(under_way);
        all_ended.recv().await;
        Ok(())
    }

    async fn act(&self, random: &mut ChaCha8Rng, intended: Instant) {
        let chosen = Mutex::new(UserId(0));
        let admit = |user: UserId| {
            *chosen.lock() = user;
            let permit = self.room[user.0 % self.room.len()].try_acquire();
            (permit.inspect_err(|_| self.note(user, Work::Unsent, intended, Duration::ZERO))).ok()
        };
        match self.users.act_if(random, intended, admit).await {
            Ok(Some(sample)) => {
                let work = match sample.kind {
                    _ if !is_limited(&sample) => Work::Other,
                    Kind::Deliver => Work::Save,
                    _ => Work::Open,
                };
                self.note(sample.user, work, intended, sample.latency());
            }
            Ok(None) => {}
            Err(error) => {
                self.note(
                    chosen.into_inner(),
                    Work::Failed,
                    intended,
                    intended.elapsed(),
                );
                // Its outermost context is the kind of operation.
                self.fail(&error.to_string(), &error);
            }
        }
    }

    fn note(&self, user: UserId, work: Work, intended: Instant, wait: Duration) {
        if let Some(since) = intended.checked_duration_since(self.start)
            && let number = (since * SLICES_A_SECOND).as_secs() as usize
            && let Some(slice) = self.record.lock().slices.get_mut(number)
        {
            slice.waits((self.routes[user.0], work)).add(wait);
        }
    }

    /// The run goes on, since the other drivers count on this one's load.
    fn fail(&self, operation: &str, error: &anyhow::Error) {
        let (mut outcome, kind) = (self.outcome.lock(), Failure::of(error));
        let counts = outcome.failures.entry(kind).or_default();
        *counts.entry(operation.into()).or_default() += 1;
        let first = outcome.first_failures.entry(kind).or_default();
        if first.len() < FAILURES_TO_KEEP {
            say(&format!("FAILED: {error:#}"));
            first.push(format!("{error:#}"));
        }
    }

    /// Every acknowledged message must be there once and whole, and every idler must know of it.
    async fn audit(self: &Arc<Self>, idlers: Vec<Idler>) {
        let unread = Mutex::new(HashSet::new());
        let read_back = async |user| {
            let users = self.users.clone();
            let reading = tokio::spawn(async move { users.audit_deliveries(user).await });
            match reading.await.map_err(anyhow::Error::from).flatten() {
                Ok(()) => {
                    let count = self.users.message_count(user);
                    self.outcome.lock().messages_read_back += u64::from(count);
                }
                Err(error) => {
                    unread.lock().insert(user.0);
                    self.fail("Audit", &error);
                }
            }
        };
        let users = stream::iter(0..self.users.count()).map(UserId);
        users.for_each_concurrent(USERS_AT_ONCE, read_back).await;
        let (unread, deadline) = (unread.into_inner(), Instant::now() + IDLER_TIMEOUT);
        for (user, mut told) in idlers.into_iter().filter(|it| !unread.contains(&it.0.0)) {
            let count = self.users.message_count(user);
            let hearing = timeout_at(deadline, told.wait_for(|it| *it == Some(count)));
            let late = hearing.await.err();
            let known = *told.borrow();
            let complaint = anyhow!("{user:?} idles with {known:?} of {count} messages");
            match (known, late) {
                (Some(known), _) if known == count => self.outcome.lock().idlers += 1,
                // It has no session, so it has been told nothing wrong.
                (None, Some(late)) => self.fail("Idle", &anyhow!(late).context(complaint)),
                _ => self.fail("Idle", &complaint),
            }
        }
    }
}
