//! Trouble for one of Candor's nodes, and how the users of its active databases fare.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::ensure;
use serde::Serialize;
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::mix::Kind;
use super::report::{P99_LIMIT_MS, saving_and_opening_p99};
use super::server::{Home, homes};
use super::users::Sample;
use crate::cluster::Cluster;

/// Not node 1, which we ask for checkpoints.
const VICTIM: u32 = 2;
const SHARE_OF_WRITES: f64 = 0.01;
const BACK_LIMIT_MS: f64 = 2000.0;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Fault {
    /// One node's disk acknowledges and drops 1% of the writes to all its files
    Lies,
    /// One node is killed, a third of the way through
    Kill,
}

#[derive(Serialize)]
#[serde(untagged)]
pub enum Outcome {
    Lies {
        lies: u64,
        pages_repaired: u64,
        affected_p99_ms: f64,
    },
    /// Until each of the node's databases had saved a delivery that was due after the kill.
    Kill { back_ms: f64 },
}

impl Outcome {
    pub fn is_within_limit(&self) -> bool {
        match *self {
            Self::Lies {
                affected_p99_ms, ..
            } => affected_p99_ms <= P99_LIMIT_MS,
            Self::Kill { back_ms } => back_ms <= BACK_LIMIT_MS,
        }
    }
}

pub struct Trouble<'a> {
    fault: Fault,
    cluster: &'a Cluster,
    homes: Vec<Home>,
}

impl<'a> Trouble<'a> {
    pub async fn prepare(fault: Fault, cluster: &'a Cluster, users: usize) -> anyhow::Result<Self> {
        let homes = homes(cluster, users).await?;
        ensure!(
            homes.iter().any(|it| it.node == VICTIM),
            "node {VICTIM} is active for nobody"
        );
        Ok(Self {
            fault,
            cluster,
            homes,
        })
    }

    /// Returns when it began.
    pub async fn cause(&self, window: Duration) -> anyhow::Result<Instant> {
        match self.fault {
            Fault::Lies => {
                let order = json!({"action": "rates", "rates": {"drop": SHARE_OF_WRITES}});
                self.cluster.admin(VICTIM).fault(order).await?;
            }
            Fault::Kill => {
                sleep(window / 3).await;
                self.cluster.node(VICTIM).kill()?;
            }
        }
        Ok(Instant::now())
    }

    pub async fn outcome(&self, began: Instant, samples: &[Sample]) -> anyhow::Result<Outcome> {
        let home = |sample: &Sample| self.homes[sample.user.0];
        let affected = samples
            .iter()
            .filter(|it| it.intended >= began && home(it).node == VICTIM);
        if self.fault == Fault::Lies {
            let admin = self.cluster.admin(VICTIM);
            let lies = admin.ledger().await?.injected.values().sum();
            ensure!(lies > 0, "the disk never lied");
            return Ok(Outcome::Lies {
                lies,
                pages_repaired: admin
                    .status()
                    .await?
                    .copies()
                    .map(|it| it.pages_repaired)
                    .sum(),
                affected_p99_ms: saving_and_opening_p99(affected),
            });
        }
        let homes = self.homes.iter().filter(|it| it.node == VICTIM);
        let databases: BTreeSet<_> = homes.map(|it| it.database).collect();
        let back_ms = |database| {
            let saves = (affected.clone())
                .filter(|it| it.kind == Kind::Deliver && home(it).database == database);
            saves
                .map(|it| (it.ended - began).as_secs_f64() * 1e3)
                .fold(f64::INFINITY, f64::min)
        };
        Ok(Outcome::Kill {
            back_ms: databases.into_iter().map(back_ms).fold(0.0, f64::max),
        })
    }
}
