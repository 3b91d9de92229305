//! What the clients do. Each talks to the node that is active for its database.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use anyhow::ensure;
use candor_client::imap::Imap;
use candor_client::message::Corpus;
use futures_util::future::try_join_all;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::{STORM_DATABASES, USERS, VICTIM, active_for, is_bystander};
use crate::cluster::{Cluster, PASSWORD, user_address};
use crate::load::{Arrivals, Load, User, UserId, Zipf};

const DELIVERIES_A_SECOND: f64 = 150.0;
const OPENS_A_SECOND: f64 = 300.0;
/// On top of those, from the moment of the loss.
const LOST_OPENS_A_SECOND: f64 = 200.0;
const BURST_CONNECTIONS: usize = 200;
const BULK_SENDERS: u64 = 24;

pub(super) struct Traffic {
    pub load: Arc<Load>,
    /// Each user's.
    pub databases: Vec<u32>,
    seed: u64,
    everyone: Zipf,
    victims: Zipf,
    /// Each user's sequence numbers from the time of the fault. Everyday opens keep clear of them.
    doomed: Arc<OnceLock<Vec<Range<u32>>>>,
}

/// Clients who are logged in, and about to open lost mail.
pub(super) struct Rush {
    burst: Vec<(UserId, u32, Imap)>,
    steady: Vec<(UserId, u32)>,
}

fn users() -> impl Iterator<Item = UserId> {
    (0..USERS).map(UserId)
}

fn recipients() -> impl Iterator<Item = UserId> {
    users().filter(|&user| !is_bystander(user))
}

impl Traffic {
    pub async fn new(cluster: &Cluster, seed: u64) -> anyhow::Result<Self> {
        let mut found = Vec::new();
        for number in 0..USERS {
            let address = user_address(number);
            let database = cluster.admin(VICTIM).database_of(&address).await?;
            let before = found.iter().filter(|(_, other, _)| *other == database);
            found.push((before.count(), database, address));
        }
        // The databases take turns in the ranking, so that each has busy users.
        found.sort();
        let databases: Vec<_> = found.iter().map(|&(_, database, _)| database).collect();
        let accounts = found.into_iter().map(|(_, database, address)| {
            let node = cluster.node(active_for(database));
            User {
                address,
                password: PASSWORD.into(),
                imap: node.imap,
                lmtp: node.lmtp,
            }
        });
        let is_victim = |user: &UserId| STORM_DATABASES.contains(&databases[user.0]);
        Ok(Self {
            load: Load::new(Corpus { seed }, accounts.collect()),
            everyone: Zipf::new(users()),
            victims: Zipf::new(recipients().filter(is_victim)),
            doomed: Arc::default(),
            databases,
            seed,
        })
    }

    /// Afterwards everyone has some mail, and a session.
    pub async fn preload(&self, messages: u32) -> anyhow::Result<()> {
        let enough = async {
            while users().map(|user| self.load.saved(user)).sum::<u32>() < messages {
                tokio::time::sleep(super::POLL / 5).await;
            }
            Ok(())
        };
        self.deliver_in_bulk(&self.everyone, enough).await?;
        let welcome = async |user| {
            self.load.deliver(user, Instant::now()).await;
            ensure!(self.load.saved(user) > 0, "a delivery failed");
            self.load.keep(user, self.load.log_in(user).await?);
            Ok(())
        };
        try_join_all(users().map(welcome)).await.map(drop)
    }

    async fn deliver_in_bulk(
        &self,
        to: &Zipf,
        until: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        const STORM_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(1800);
        let (mut senders, is_over) = (JoinSet::new(), Arc::new(AtomicBool::new(false)));
        for sender in 0..BULK_SENDERS {
            let (load, to, is_over) = (self.load.clone(), to.clone(), is_over.clone());
            let mut random = ChaCha8Rng::seed_from_u64(self.seed ^ (sender + 1) << 8);
            senders.spawn(async move {
                while !is_over.load(SeqCst) {
                    load.deliver(to.choose(&mut random), Instant::now()).await;
                }
            });
        }
        tokio::time::timeout(STORM_TIMEOUT, until).await??;
        is_over.store(true, SeqCst);
        senders.join_all().await;
        Ok(())
    }

    pub fn start_everyday_load(&self) -> [Arrivals; 2] {
        let (load, recipients) = (self.load.clone(), Zipf::new(recipients()));
        let deliveries = Arrivals::start(DELIVERIES_A_SECOND, self.seed ^ 1, move |random, at| {
            let (load, user) = (load.clone(), recipients.choose(random));
            async move { load.deliver(user, at).await }
        });
        let (load, everyone) = (self.load.clone(), self.everyone.clone());
        let doomed = self.doomed.clone();
        let opens = Arrivals::start(OPENS_A_SECOND, self.seed ^ 2, move |random, at| {
            let (load, user) = (load.clone(), everyone.choose(random));
            let skipped = doomed.get().map_or(0..0, |all| all[user.0].clone());
            let mut number = random.random_range(1..=load.saved(user) - skipped.len() as u32);
            if number >= skipped.start {
                number += skipped.len() as u32;
            }
            async move { load.open(user, number, None, at).await }
        });
        [deliveries, opens]
    }

    /// Returns each message's user and sequence number.
    pub async fn write_doomed_mail(
        &self,
        until: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<Vec<(UserId, u32)>> {
        let next = |user| self.load.saved(user) + 1;
        let firsts: Vec<_> = users().map(next).collect();
        self.deliver_in_bulk(&self.victims, until).await?;
        let range = |user: UserId| match STORM_DATABASES.contains(&self.databases[user.0]) {
            true => firsts[user.0]..next(user),
            false => 0..0,
        };
        let doomed = self.doomed.get_or_init(|| users().map(range).collect());
        let of = |user: UserId| doomed[user.0].clone().map(move |number| (user, number));
        Ok(users().flat_map(of).collect())
    }

    /// All that has been saved for the users whom a storm strikes.
    pub fn victims_mail(&self) -> Vec<(UserId, u32)> {
        let victims = recipients().filter(|user| STORM_DATABASES.contains(&self.databases[user.0]));
        let of = |user| (1..=self.load.saved(user)).map(move |number| (user, number));
        victims.flat_map(of).collect()
    }

    /// No message is asked for twice until all have been, so one reader spares the next no repair.
    pub async fn prepare_rush(&self, mut mail: Vec<(UserId, u32)>) -> anyhow::Result<Rush> {
        ensure!(!mail.is_empty(), "no mail was saved during the fault");
        mail.shuffle(&mut ChaCha8Rng::seed_from_u64(self.seed ^ 3));
        let connections = BURST_CONNECTIONS.min(mail.len());
        let mut burst = Vec::new();
        for &(user, number) in &mail[..connections] {
            burst.push((user, number, self.load.log_in(user).await?));
        }
        mail.rotate_left(connections);
        Ok(Rush {
            burst,
            steady: mail,
        })
    }

    pub fn start_rush(&self, rush: Rush) -> Arrivals {
        let now = Instant::now();
        for (user, number, session) in rush.burst {
            let load = self.load.clone();
            tokio::spawn(async move { load.open(user, number, Some(session), now).await });
        }
        let (load, mut mail) = (self.load.clone(), rush.steady.into_iter().cycle());
        Arrivals::start(LOST_OPENS_A_SECOND, self.seed ^ 4, move |_, at| {
            let (load, (user, number)) = (load.clone(), mail.next().expect("it is not empty"));
            async move { load.open(user, number, None, at).await }
        })
    }
}
