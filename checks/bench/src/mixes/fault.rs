//! Trouble for one of Candor's nodes, and how the users of its active databases fare.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::loops::Record;
use super::mix::Kind;
use super::report::{P99_LIMIT_MS, saving_and_opening_p99};
use super::server::{Home, homes};
use super::storm::{self, Storm};
use super::users::{Sample, Users};
use crate::cluster::Cluster;
use crate::load::UserId;

/// Not node 1, which we ask for checkpoints.
const VICTIM: u32 = 2;
const SHARE_OF_WRITES: f64 = 0.01;
const SHARE_OF_SLOW_CALLS: f64 = 0.02;
const BACK_LIMIT_MS: f64 = 2000.0;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Fault {
    /// One node's disk drops, misdirects or reorders 1% of the writes to all its files
    Lies,
    /// One node's active copies lose 40,000 pages at once
    Storm,
    /// The same run as a storm's, but the pages are not lost
    NoStorm,
    /// On one node, 2% of the calls to page files take 50 to 100 ms
    SlowPages,
    /// One node is killed, a third of the way through
    Kill,
}

#[derive(Serialize)]
#[serde(untagged)]
pub enum Outcome {
    Lies {
        lies: u64,
        pages_repaired: u64,
        /// Of the databases that were active on the node, or of all if that is worse: each has a
        /// copy there.
        affected_p99_ms: f64,
    },
    Storm(storm::Outcome),
    NoStorm(storm::Outcome),
    /// Of the databases that were active on the node.
    SlowPages {
        affected_p99_ms: f64,
    },
    /// Until each of the node's databases had saved a delivery that was due after the kill.
    Kill {
        back_ms: f64,
    },
}

impl Outcome {
    pub fn is_within_limit(&self) -> bool {
        match self {
            Self::Lies {
                affected_p99_ms, ..
            }
            | Self::SlowPages { affected_p99_ms } => *affected_p99_ms <= P99_LIMIT_MS,
            Self::Storm(storm) => storm.is_within_limit(),
            Self::NoStorm(_) => true,
            Self::Kill { back_ms } => *back_ms <= BACK_LIMIT_MS,
        }
    }
}

enum Plan<'a> {
    Lies,
    Storm(Storm<'a>),
    NoStorm(Storm<'a>),
    SlowPages,
    Kill,
}

pub struct Trouble<'a> {
    plan: Plan<'a>,
    cluster: &'a Cluster,
    homes: Vec<Home>,
    /// Those that are active on the victim.
    databases: BTreeSet<u32>,
}

impl<'a> Trouble<'a> {
    pub async fn prepare(
        fault: Fault,
        cluster: &'a Cluster,
        users: &Arc<Users>,
        random: &mut ChaCha8Rng,
    ) -> anyhow::Result<Self> {
        let homes = homes(cluster, users.count()).await?;
        let struck = homes.iter().filter(|it| it.node == VICTIM);
        let databases: BTreeSet<_> = struck.map(|it| it.database).collect();
        ensure!(!databases.is_empty(), "node {VICTIM} is active for nobody");
        let plan = match fault {
            Fault::Lies => Plan::Lies,
            Fault::SlowPages => Plan::SlowPages,
            Fault::Kill => Plan::Kill,
            Fault::Storm | Fault::NoStorm => {
                let is_struck = |user: UserId| homes[user.0].node == VICTIM;
                let victim = cluster.admin(VICTIM);
                let storm = Storm::brew(victim, &databases, users, is_struck, random).await?;
                match fault {
                    Fault::Storm => Plan::Storm(storm),
                    _ => Plan::NoStorm(storm),
                }
            }
        };
        Ok(Self {
            plan,
            cluster,
            homes,
            databases,
        })
    }

    /// Causes the trouble while the load runs for that long.
    pub async fn during(
        &self,
        window: Duration,
        load: impl Future<Output = anyhow::Result<Record>>,
    ) -> anyhow::Result<(Record, Outcome)> {
        match &self.plan {
            Plan::Lies => self.lie_during(load).await,
            Plan::Storm(storm) => {
                let (record, loss) = tokio::try_join!(load, storm.strike(window))?;
                let outcome = storm.outcome(&loss, &record.samples);
                Ok((record, Outcome::Storm(outcome)))
            }
            Plan::NoStorm(storm) => {
                let (record, loss) = tokio::try_join!(load, storm.spare(window))?;
                let outcome = storm.outcome(&loss, &record.samples);
                Ok((record, Outcome::NoStorm(outcome)))
            }
            Plan::SlowPages => {
                let rates = json!({"stall": SHARE_OF_SLOW_CALLS});
                let order = json!({"action": "rates", "rates": rates, "files": ["pages"]});
                self.cluster.admin(VICTIM).fault(order).await?;
                let record = load.await?;
                let affected_p99_ms = self.victims_p99_ms(&record);
                Ok((record, Outcome::SlowPages { affected_p99_ms }))
            }
            Plan::Kill => {
                let kill = async {
                    sleep(window / 3).await;
                    self.cluster.node(VICTIM).kill().map(|()| Instant::now())
                };
                let (record, killed) = tokio::try_join!(load, kill)?;
                let back_ms = self.back_ms(killed, &record.samples);
                Ok((record, Outcome::Kill { back_ms }))
            }
        }
    }

    async fn lie_during(
        &self,
        load: impl Future<Output = anyhow::Result<Record>>,
    ) -> anyhow::Result<(Record, Outcome)> {
        let (victim, each) = (self.cluster.admin(VICTIM), SHARE_OF_WRITES / 3.0);
        let rates = json!({"drop": each, "misdirect": each, "reorder": each});
        (victim.fault(json!({"action": "rates", "rates": rates}))).await?;
        let record = load.await?;
        let lies = victim.ledger().await?.injected.values().sum();
        ensure!(lies > 0, "the disk never lied");
        let status = victim.status().await?;
        let outcome = Outcome::Lies {
            lies,
            pages_repaired: status.copies().map(|it| it.pages_repaired).sum(),
            affected_p99_ms: self
                .victims_p99_ms(&record)
                .max(saving_and_opening_p99(record.samples.iter())),
        };
        Ok((record, outcome))
    }

    fn victims_p99_ms(&self, record: &Record) -> f64 {
        let is_on_victim = |sample: &&Sample| self.homes[sample.user.0].node == VICTIM;
        saving_and_opening_p99(record.samples.iter().filter(is_on_victim))
    }

    fn back_ms(&self, killed: Instant, samples: &[Sample]) -> f64 {
        let saves = (samples.iter()).filter(|it| it.kind == Kind::Deliver && it.intended >= killed);
        let back_ms = |&database| {
            (saves.clone())
                .filter(|it| self.homes[it.user.0].database == database)
                .map(|it| (it.ended - killed).as_secs_f64() * 1e3)
                .fold(f64::INFINITY, f64::min)
        };
        self.databases.iter().map(back_ms).fold(0.0, f64::max)
    }
}
