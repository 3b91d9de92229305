//! One cache fault loses 40,000 pages of a node's active copies in the middle of a mix.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use super::loops;
use super::mailbox::Uid;
use super::report::saving_and_opening_p99;
use super::users::{Sample, Users};
use crate::admin::Admin;
use crate::load::{Latencies, UserId};

const PAGES: u64 = 40_000;
/// A few pages are written again, or repaired, before they can be counted as lost.
const SPARE_PAGES: u64 = 2000;
const AFFECTED_LIMIT_MS: f64 = 250.0;
/// A p99 of fewer reads says nothing.
const MIN_AFFECTED_READS: usize = 100;
const FILL_PATIENCE: Duration = Duration::from_secs(300);
const BEFORE_THE_LOSS: Duration = Duration::from_secs(2);
/// Background repair has done little by then, so it cannot flatter the figure.
const EARLY: Duration = Duration::from_secs(1);
const FILL_POLL: Duration = Duration::from_millis(50);
const LOSS_POLL: Duration = Duration::from_millis(20);
/// Counting the damage holds up the faulty disk.
const REPAIR_POLL: Duration = Duration::from_millis(500);

pub struct Storm<'a> {
    victim: &'a Admin,
    /// For each user, the mail that went to the faulty cache.
    doomed: Vec<Range<Uid>>,
    /// For each user, whether their database is one of those.
    is_struck: Vec<bool>,
}

pub struct Loss {
    at: Instant,
    pages: u64,
    repaired_at: Option<Instant>,
}

impl Loss {
    fn overlaps(&self, sample: &Sample) -> bool {
        sample.ended >= self.at && self.repaired_at.is_none_or(|end| sample.intended < end)
    }
}

#[derive(Serialize)]
pub struct Outcome {
    pub lost_pages: u64,
    /// The first open of each lost message, from the loss until all is repaired.
    pub affected_reads: usize,
    pub affected_p99_ms: f64,
    /// Of those in the first second.
    pub early_p99_ms: f64,
    /// Of all saving and opening in the struck databases, during the storm.
    pub databases_p99_ms: f64,
    pub worst_second_p99_ms: f64,
    /// Of the opens of older mail in the struck databases. Their index pages may be lost too.
    pub unaffected_p50_ms: f64,
    pub unaffected_p99_ms: f64,
    /// Of the opens in the other databases.
    pub elsewhere_p99_ms: f64,
    /// Absent if the window ended first.
    pub repaired_seconds: Option<f64>,
}

impl Outcome {
    pub fn is_within_limit(&self) -> bool {
        self.lost_pages >= PAGES
            && self.affected_reads >= MIN_AFFECTED_READS
            && self.affected_p99_ms <= AFFECTED_LIMIT_MS
    }
}

impl<'a> Storm<'a> {
    /// Starts the fault in these databases, and gives their users mail until enough is at stake.
    pub async fn brew(
        victim: &'a Admin,
        databases: &BTreeSet<u32>,
        users: &Arc<Users>,
        is_struck: impl Fn(UserId) -> bool,
        random: &mut ChaCha8Rng,
    ) -> anyhow::Result<Self> {
        let everybody = || (0..users.count()).map(UserId);
        let firsts: Vec<_> = everybody().map(|user| users.next_uid(user)).collect();
        let order =
            json!({"action": "start-cache-fault", "files": ["pages"], "databases": databases});
        victim.fault(order).await?;
        let is_full = async {
            while victim.ledger().await?.pages_at_stake < PAGES + SPARE_PAGES {
                sleep(FILL_POLL).await;
            }
            Ok(())
        };
        let struck = users.by_popularity(everybody().filter(|&user| is_struck(user)));
        let fill = loops::deliver_until(users, struck, is_full, random);
        (timeout(FILL_PATIENCE, fill).await).context("the faulty cache did not fill")??;
        let doomed = everybody().map(|user| firsts[user.0]..users.next_uid(user));
        Ok(Self {
            victim,
            doomed: doomed.collect(),
            is_struck: everybody().map(is_struck).collect(),
        })
    }

    /// Returns once all is repaired, or the window has ended.
    pub async fn strike(&self, window: Duration) -> anyhow::Result<Loss> {
        let ends = Instant::now() + window;
        self.await_loss(window).await?;
        // The loss is immediate, but its answer waits until the injector has freed its files.
        let lose = self.victim.fault(json!({"action": "lose-cache"}));
        let ((), loss) = tokio::try_join!(lose, self.follow_repair(Instant::now(), ends))?;
        Ok(loss)
    }

    /// Does all that a storm does, but for losing the pages.
    pub async fn spare(&self, window: Duration) -> anyhow::Result<Loss> {
        self.await_loss(window).await?;
        Ok(Loss {
            at: Instant::now(),
            pages: 0,
            repaired_at: None,
        })
    }

    async fn await_loss(&self, window: Duration) -> anyhow::Result<()> {
        ensure!(window > BEFORE_THE_LOSS + EARLY, "too few --seconds");
        sleep(BEFORE_THE_LOSS).await;
        // Or the node would answer from memory for much of the lost mail.
        (self.victim.fault(json!({"action": "drop-page-cache"}))).await
    }

    async fn follow_repair(&self, at: Instant, ends: Instant) -> anyhow::Result<Loss> {
        let pages = loop {
            sleep(LOSS_POLL).await;
            let ledger = self.victim.ledger().await?;
            if ledger.pages_at_stake == 0 {
                break ledger.damaged_pages;
            }
        };
        let mut repaired_at = None;
        while repaired_at.is_none() && Instant::now() + REPAIR_POLL < ends {
            sleep(REPAIR_POLL).await;
            repaired_at = (self.victim.ledger().await?.damaged_pages == 0).then(Instant::now);
        }
        Ok(Loss {
            at,
            pages,
            repaired_at,
        })
    }

    pub fn outcome(&self, loss: &Loss, samples: &[Sample]) -> Outcome {
        let affected = affected_reads(&self.doomed, loss, samples);
        let p99 =
            |reads: &[&Sample]| Latencies::new(reads.iter().map(|it| it.latency())).quantile(0.99);
        let early = affected.partition_point(|it| it.intended < loss.at + EARLY);
        let during = samples.iter().filter(|it| loss.overlaps(it));
        let struck = during.clone().filter(|it| self.is_struck[it.user.0]);
        let mut seconds = BTreeMap::<_, Vec<_>>::new();
        for sample in struck.clone() {
            let second = (sample.intended - loss.at).as_secs();
            seconds.entry(second).or_default().push(sample);
        }
        let second_p99s = (seconds.values()).map(|it| saving_and_opening_p99(it.iter().copied()));
        let elsewhere = during.filter(|it| it.opened.is_some() && !self.is_struck[it.user.0]);
        let unaffected = (struck.clone())
            .filter(|it| (it.opened).is_some_and(|uid| !self.doomed[it.user.0].contains(&uid)));
        let unaffected = Latencies::new(unaffected.map(Sample::latency));
        Outcome {
            databases_p99_ms: saving_and_opening_p99(struck),
            worst_second_p99_ms: second_p99s.fold(f64::NAN, f64::max),
            unaffected_p50_ms: unaffected.quantile(0.5),
            unaffected_p99_ms: unaffected.quantile(0.99),
            elsewhere_p99_ms: Latencies::new(elsewhere.map(Sample::latency)).quantile(0.99),
            lost_pages: loss.pages,
            affected_reads: affected.len(),
            affected_p99_ms: p99(&affected),
            early_p99_ms: p99(&affected[..early]),
            repaired_seconds: loss.repaired_at.map(|it| (it - loss.at).as_secs_f64()),
        }
    }
}

/// In order. A second open of a message finds it repaired, and would only thin the figure out.
fn affected_reads<'a>(
    doomed: &[Range<Uid>],
    loss: &Loss,
    samples: &'a [Sample],
) -> Vec<&'a Sample> {
    let mut reads: Vec<_> = samples.iter().filter(|it| loss.overlaps(it)).collect();
    reads.sort_by_key(|it| it.intended);
    let mut seen = HashSet::new();
    reads.retain(|it| {
        (it.opened)
            .is_some_and(|uid| doomed[it.user.0].contains(&uid) && seen.insert((it.user.0, uid)))
    });
    reads
}

#[cfg(test)]
mod tests {
    use super::super::mix::Kind;
    use super::*;

    #[test]
    fn only_the_first_open_of_lost_mail_during_the_storm_is_affected() {
        let start = Instant::now();
        let at = |second| start + Duration::from_secs(second);
        let open = |(second, uid)| Sample {
            kind: Kind::Open,
            user: UserId(0),
            opened: Some(Uid(uid)),
            intended: at(second),
            ended: at(second),
            bytes: 0,
        };
        let loss = Loss {
            at: at(2),
            pages: PAGES,
            repaired_at: Some(at(6)),
        };
        let samples = [(1, 5), (4, 5), (3, 5), (3, 4), (5, 6), (5, 8), (7, 7)].map(open);
        let affected = affected_reads(&[Uid(5)..Uid(8)], &loss, &samples);
        let times: Vec<_> = affected.iter().map(|it| it.intended).collect();
        assert_eq!(times, [at(3), at(5)]);
    }
}
