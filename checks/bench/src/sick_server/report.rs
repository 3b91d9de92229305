//! One window's figures, each beside its floor and its limit.

use std::collections::BTreeMap;
use std::time::Duration;

use clap::ValueEnum;
use tokio::time::Instant;

use super::faults::Fault;
use super::site::{TIME_TO_TAKE_OVER, time_of_return};
use crate::load::Latencies;
use crate::mixes::mix::Kind;
use crate::mixes::users::Sample;

const HEALTHY_LIMITS_MS: [f64; 2] = [25.0, 15.0];
const SICK_LIMITS_MS: [f64; 2] = [50.0, 50.0];
const LONGEST_LIMIT_MS: f64 = 1000.0;
const TIME_TO_NOTICE: Duration = Duration::from_millis(500);
/// The limits are for messages up to this size.
pub const MAX_MESSAGE_BYTES: usize = 1 << 20;

pub struct Window {
    pub fault: Fault,
    pub struck_at: Instant,
    pub end: Instant,
    /// Without the clients of a sick server.
    pub samples: Vec<Sample>,
    /// By how much the driver began each operation late. The waits include that.
    pub late_starts: Latencies,
    /// For each user, whether their database was active on that server.
    pub is_affected: Vec<bool>,
    /// Or whether it was active there, but on a disk that the fault spares.
    pub is_on_sound_disk: Vec<bool>,
    /// Databases with a new epoch: the affected ones, and others.
    pub moved: [usize; 2],
    /// That a sound node took, on average.
    pub cores: f64,
    pub retries: u64,
}

/// Round trips between nodes, and syncs, that must follow each other.
fn floor(kind: Kind) -> (u32, u32) {
    match kind {
        Kind::Deliver => (2, 1),
        Kind::Open | Kind::Poll => (1, 0),
        Kind::List | Kind::Sync | Kind::Login => (2, 0),
        Kind::Flag => (2, 1),
        Kind::Expunge => (4, 2),
    }
}

impl Window {
    fn waits(&self, is_wanted: impl Fn(&Sample) -> bool) -> Latencies {
        let samples = self.samples.iter();
        let wanted = samples.filter(|it| it.bytes <= MAX_MESSAGE_BYTES && is_wanted(it));
        Latencies::new(wanted.map(Sample::latency))
    }

    pub fn print_details(&self, round_trip: Duration, sync: Duration) {
        println!("  operation   count  trips syncs  floor ms    p50    p99  longest");
        let floors: BTreeMap<_, _> =
            (self.samples.iter().map(|it| (it.kind, floor(it.kind)))).collect();
        for (kind, (trips, syncs)) in floors {
            let waits = self.waits(|it| it.kind == kind);
            let [p50, p99, longest] = [0.5, 0.99, 1.0].map(|it| waits.quantile(it));
            let floor_ms = (round_trip * trips + sync * syncs).as_secs_f64() * 1e3;
            let (name, count) = (format!("{kind:?}"), waits.count());
            println!(
                "  {name:9} {count:7} {trips:6} {syncs:5} {floor_ms:9.1} {p50:6.1} {p99:6.1} {longest:8.0}"
            );
        }
        for (step_ms, are_affected) in [(100, true), (1000, true), (1000, false)] {
            let step = Duration::from_millis(step_ms);
            let longest = (0..25).map(|number| {
                let span = self.struck_at + step * number..self.struck_at + step * (number + 1);
                let is_theirs = |it: &Sample| self.is_affected[it.user.0] == are_affected;
                (self.waits(|it| span.contains(&it.intended) && is_theirs(it))).quantile(1.0)
            });
            let longest = longest.filter(|it| !it.is_nan());
            let longest: Vec<_> = longest.map(|it| format!("{it:.0}")).collect();
            let whose = if are_affected { "affected" } else { "other" };
            println!(
                "  longest in {whose} databases, by {step_ms} ms: {}",
                longest.join(" ")
            );
        }
        let second = Duration::from_secs(1);
        for kind in [Kind::Deliver, Kind::Open, Kind::Login] {
            let starts = (0..25).map(|it| self.struck_at + second * it);
            let p99s = starts.take_while(|&it| it < self.end).map(|start| {
                let span = start..start + second;
                let waits = self.waits(|it| it.kind == kind && span.contains(&it.intended));
                format!(" {:.0}", waits.quantile(0.99))
            });
            println!("  p99 of {kind:?}, by second:{}", String::from_iter(p99s));
        }
    }

    /// One line, in which `!` marks each miss.
    pub fn summary(&self) -> String {
        let mark = |is_met: bool| if is_met { "" } else { "!" };
        let p99s = |limits: [f64; 2], is_wanted: &dyn Fn(&Sample) -> bool| {
            let [save, open] = [Kind::Deliver, Kind::Open]
                .map(|kind| (self.waits(|it| it.kind == kind && is_wanted(it))).quantile(0.99));
            let marks = (mark(save <= limits[0]), mark(open <= limits[1]));
            format!("{save:.1}{}/{open:.1}{}", marks.0, marks.1)
        };
        let [left, others] = self.moved;
        let figures = if self.fault == Fault::Healthy {
            let (all, moved) = (p99s(HEALTHY_LIMITS_MS, &|_| true), left + others);
            format!("all {all}, moved {moved}{}", mark(moved == 0))
        } else if self.fault == Fault::Site {
            let (settled, returned) = (
                self.struck_at + TIME_TO_TAKE_OVER,
                time_of_return(self.struck_at, self.end),
            );
            let [away, back] = [settled..returned, returned..self.end]
                .map(|span| p99s(SICK_LIMITS_MS, &|it| span.contains(&it.intended)));
            let first =
                (self.samples.iter()).filter(|it| it.intended < self.struck_at + TIME_TO_NOTICE);
            let served = first.map(|it| it.ended).max().unwrap_or(self.struck_at) - self.struck_at;
            let (seconds, mark) = (served.as_secs_f64(), mark(served <= TIME_TO_TAKE_OVER));
            format!(
                "all served after {seconds:.1} s{mark}, from 3 s on {away}, as it returns {back}, moved {left}+{others}"
            )
        } else {
            let affected = p99s(SICK_LIMITS_MS, &|it| {
                self.is_affected[it.user.0] && it.intended >= self.struck_at + TIME_TO_NOTICE
            });
            let (all, mark) = (p99s(SICK_LIMITS_MS, &|_| true), mark(others == 0));
            let sound = if self.fault == Fault::Disks {
                let theirs = p99s(SICK_LIMITS_MS, &|it| {
                    self.is_on_sound_disk[it.user.0] && it.intended >= self.struck_at
                });
                format!("its sound disks {theirs}, ")
            } else {
                String::new()
            };
            format!("affected {affected}, {sound}all {all}, moved {left}+{others}{mark}")
        };
        let longest = self.waits(|_| true).quantile(1.0);
        let name = self.fault.to_possible_value().unwrap_or_default();
        format!(
            "{:8}{figures}, longest {longest:.0}{}, retries {}, cores {:.2}, driver {:.1}/{:.0}",
            name.get_name(),
            mark(longest <= LONGEST_LIMIT_MS || self.fault == Fault::Site),
            self.retries,
            self.cores,
            self.late_starts.quantile(0.99),
            self.late_starts.quantile(1.0),
        )
    }
}

pub fn print_legend(round_trip: Duration, sync: Duration) {
    let [save, open] = [Kind::Deliver, Kind::Open]
        .map(floor)
        .map(|(trips, syncs)| (round_trip * trips + sync * syncs).as_secs_f64() * 1e3);
    println!(
        "p99 in ms to save/open. Floor {save:.1}/{open:.1}; limits {HEALTHY_LIMITS_MS:?} healthy, else \
         {SICK_LIMITS_MS:?}; ! is a miss.\n\
         affected: from {TIME_TO_NOTICE:?} after the fault starts. moved: affected + other databases.\n\
         driver: how late it began operations, in ms, at p99 and at most."
    );
}
