//! From what was recorded to figures and a verdict.

use std::collections::HashSet;
use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

use super::watch::Lag;
use super::{STORM_DATABASES, Variant, is_bystander};
use crate::admin::{CopyStatus, Status, Verified};
use crate::load::{Latencies, Operation, Sample};

const AFFECTED_LIMIT_MS: f64 = 2000.0;
/// Other operations may take twice their quiet p99, or this if it is more.
const OTHER_LIMIT_MS: f64 = 50.0;
const LAG_LIMIT_MS: u64 = 1000;
const ONSET: Duration = Duration::from_secs(2);
const ROW: Duration = Duration::from_millis(500);

pub(super) struct Run {
    pub variant: Variant,
    pub wanted_pages: u64,
    pub load_average: String,
    /// Each user's.
    pub databases: Vec<u32>,
    pub quiet: Range<Instant>,
    /// Mail that was saved wholly within this time surely went to the cache that was lost.
    pub swallowed: Range<Instant>,
    /// From the loss until all was repaired.
    pub storm: Range<Instant>,
    pub is_repaired: bool,
    pub repair_limit: Duration,
    pub samples: Vec<Sample>,
    pub lags: Vec<Lag>,
    /// Bytes, by all nodes from their disks.
    pub read_when_quiet: f64,
    pub read_in_storm: f64,
    /// Damaged pages by the ledger of each node that lied, the victim first.
    pub damage: Vec<(Instant, Vec<u64>)>,
    pub before: Status,
    pub after: Status,
    /// Verifying waits for repair, so it is left out if that did not finish.
    pub verified: Option<Vec<Verified>>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Class {
    /// Of mail that the fault swallowed. In doubt a read is `OtherRead`, which has the lower limit.
    AffectedRead,
    /// Of older mail, in a mailbox whose index may be lost too.
    OtherRead,
    /// In a database that lost pages, of a mailbox that lost none.
    BystanderRead,
    Delivery,
    /// In the databases that lost nothing, whose active copies are on the source's node.
    ReadElsewhere,
    DeliveryElsewhere,
}

pub(super) struct Classed<'a>(Vec<(Class, &'a Sample)>);

impl Classed<'_> {
    fn latencies(&self, class: Class, during: &Range<Instant>) -> Latencies {
        self.latencies_of(&[class], during)
    }

    pub fn latencies_of(&self, classes: &[Class], during: &Range<Instant>) -> Latencies {
        let wanted =
            (self.0.iter()).filter(|it| classes.contains(&it.0) && during.contains(&it.1.intended));
        Latencies::of(wanted.map(|it| it.1))
    }
}

impl Run {
    pub fn classed(&self) -> Classed<'_> {
        let swallowed = self.samples.iter().filter(|sample| {
            sample.operation == Operation::Deliver
                && self.swallowed.contains(&sample.intended)
                && self.swallowed.contains(&sample.ended)
        });
        let swallowed: HashSet<_> = swallowed.flat_map(|sample| &sample.outcome).collect();
        let class = |sample: &Sample| {
            let is_here = STORM_DATABASES.contains(&self.databases[sample.user.0]);
            let is_lost = sample.outcome.iter().any(|id| swallowed.contains(id));
            match (sample.operation, is_here) {
                (Operation::Open, true) if is_lost => Class::AffectedRead,
                (Operation::Open, true) if is_bystander(sample.user) => Class::BystanderRead,
                (Operation::Open, true) => Class::OtherRead,
                (Operation::Open, false) => Class::ReadElsewhere,
                (Operation::Deliver, true) => Class::Delivery,
                (Operation::Deliver, false) => Class::DeliveryElsewhere,
            }
        };
        Classed(self.samples.iter().map(|it| (class(it), it)).collect())
    }

    fn lags(&self, during: &Range<Instant>) -> impl Iterator<Item = &Lag> {
        self.lags.iter().filter(|lag| during.contains(&lag.at))
    }

    pub fn worst_lag(&self, during: &Range<Instant>) -> Option<u64> {
        self.lags(during).map(|lag| lag.ms).max()
    }

    /// While the victim still lacked nine tenths of what it lost, so few reads can have been spared.
    fn early(&self) -> Range<Instant> {
        let lost = self.damage[0].1[0];
        let early = self.damage.iter().take_while(|it| it.1[0] * 10 >= lost * 9);
        let until = early.last().map_or(self.storm.start, |it| it.0);
        self.storm.start..until.max(self.storm.start + super::POLL)
    }

    /// Each line of the verdict, and whether it passes.
    fn latency_checks(&self) -> Vec<(bool, String)> {
        let classed = self.classed();
        let line = |name: &str, class, during: &Range<Instant>| {
            let storm = classed.latencies(class, during);
            let like = match class {
                Class::AffectedRead => Class::OtherRead,
                _ => class,
            };
            let quiet = classed.latencies(like, &self.quiet).quantile(0.99);
            let limit = match class {
                Class::AffectedRead => AFFECTED_LIMIT_MS,
                _ => OTHER_LIMIT_MS.max(2.0 * quiet),
            };
            let [p50, p99, max] = [0.5, 0.99, 1.0].map(|fraction| storm.quantile(fraction));
            let text = format!(
                "{name:<21} n {:>6}  p50 {p50:>6.1}  p99 {p99:>6.1}  max {max:>6.1} ms  \
                 (quiet p99 {quiet:.1}, limit {limit:.0})",
                storm.count()
            );
            (p99 <= limit, text)
        };
        vec![
            line("affected reads", Class::AffectedRead, &self.storm),
            line("  ahead of repair", Class::AffectedRead, &self.early()),
            line("other reads", Class::OtherRead, &self.storm),
            line("bystanders' reads", Class::BystanderRead, &self.storm),
            line(
                "  in the first 2 s",
                Class::BystanderRead,
                &(self.storm.start..self.storm.start + ONSET),
            ),
            line("deliveries", Class::Delivery, &self.storm),
            line("reads elsewhere", Class::ReadElsewhere, &self.storm),
            line(
                "deliveries elsewhere",
                Class::DeliveryElsewhere,
                &self.storm,
            ),
        ]
    }

    fn cluster_checks(&self) -> Vec<(bool, String)> {
        let lost = &self.damage[0].1;
        let lag = self.worst_lag(&self.storm).unwrap_or(u64::MAX);
        let quiet_lag = self.worst_lag(&self.quiet).unwrap_or(0);
        let blind = self.lags(&self.storm).filter(|it| it.is_any_down).count();
        let epochs = |status: &Status| status.databases.iter().map(|it| it.epoch).sum::<u64>();
        let moves = epochs(&self.after).saturating_sub(epochs(&self.before));
        let took = self.storm.end - self.storm.start;
        let gained = |figure: fn(&CopyStatus) -> u64| {
            let sum = |status: &Status| status.copies().map(figure).sum::<u64>();
            sum(&self.after).saturating_sub(sum(&self.before))
        };
        let failed = self.samples.iter().filter(|it| it.outcome.is_err()).count();
        vec![
            (
                lost.iter().all(|&pages| pages >= self.wanted_pages),
                format!("pages lost, by each lying disk's ledger: {lost:?}"),
            ),
            (
                lag < LAG_LIMIT_MS && blind == 0,
                format!(
                    "lag at most {lag} ms (quiet {quiet_lag}, limit {LAG_LIMIT_MS}); \
                     {blind} polls saw a copy down; {moves} new epochs"
                ),
            ),
            (
                self.is_repaired && took <= self.repair_limit,
                format!(
                    "{} {took:.1?} (limit {:.0?}): {} pages; {} patches, {} newer, \
                     {} from the log; {} sources refused",
                    match self.is_repaired {
                        true => "repaired in",
                        false => "NOT repaired after",
                    },
                    self.repair_limit,
                    gained(|copy| copy.pages_repaired),
                    gained(|copy| copy.from_patches),
                    gained(|copy| copy.from_newer_patches),
                    gained(|copy| copy.from_log),
                    gained(|copy| copy.sources_refused),
                ),
            ),
            (
                failed == 0,
                format!("{failed} of {} answers failed or wrong", self.samples.len()),
            ),
            self.verify_check(),
        ]
    }

    fn verify_check(&self) -> (bool, String) {
        let Some(verified) = &self.verified else {
            return (false, "verify: not run".into());
        };
        let bad: u64 = verified.iter().map(|it| it.bad).sum();
        let are_identical = verified.iter().all(|it| it.copies_identical);
        let text = format!("verify: {bad} bad pages, copies identical: {are_identical}");
        (are_identical && bad == 0, text)
    }

    pub fn report(&self) -> bool {
        for sample in self.samples.iter().filter(|it| it.outcome.is_err()).take(5) {
            let (at, error) = (self.seconds(sample.intended), &sample.outcome);
            println!("at {at:.1} s, {:?}: {error:?}", sample.operation);
        }
        let word = |passes| if passes { "PASS" } else { "MISS" };
        let mut checks = [self.latency_checks(), self.cluster_checks()].concat();
        if self.variant.has_aims() {
            checks.extend(self.aim_checks());
        }
        for (passes, text) in &checks {
            println!("{} {text}", word(*passes));
        }
        let passes = checks.iter().all(|(passes, _)| *passes);
        let (variant, load) = (self.variant, &self.load_average);
        println!("{} storm {variant:?}, load average {load}", word(passes));
        passes
    }

    fn seconds(&self, time: Instant) -> f64 {
        let lost_at = self.storm.start;
        (time - lost_at).as_secs_f64() - (lost_at - time).as_secs_f64()
    }

    /// A row for each half second, counted from the loss. Latencies are p99s, in milliseconds.
    pub fn csv(&self) -> String {
        let classed = self.classed();
        let mut text = "seconds,affected_reads,other_reads,deliveries,deliveries_elsewhere,\
                        lag_ms,damaged_pages\n"
            .to_owned();
        let earlier = (self.storm.start - self.quiet.start).div_duration_f64(ROW);
        let mut from = self.storm.start - ROW * earlier as u32;
        while from + ROW < self.storm.end + super::SETTLE {
            let row = from..from + ROW;
            let p99 = |class| match classed.latencies(class, &row).quantile(0.99) {
                none if none.is_nan() => String::new(),
                p99 => format!("{p99:.1}"),
            };
            let lag = self.worst_lag(&row).map(|ms| ms.to_string());
            let damage = self.damage.iter().rfind(|(at, _)| *at <= from);
            text += &format!(
                "{:.1},{},{},{},{},{},{}\n",
                self.seconds(from),
                p99(Class::AffectedRead),
                p99(Class::OtherRead),
                p99(Class::Delivery),
                p99(Class::DeliveryElsewhere),
                lag.unwrap_or_default(),
                damage.map_or(0, |(_, pages)| pages.iter().sum::<u64>()),
            );
            from = row.end;
        }
        text
    }
}
