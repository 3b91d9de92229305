//! The figures of one measured window.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use serde_json::Value;

use super::fault::Outcome;
use super::loops::Record;
use super::meter::Reading;
use super::mix::{Kind, Mix};
use super::timeline::{Steadiness, Timeline};
use super::users::Sample;
use crate::load::Latencies;

pub const P99_LIMIT_MS: f64 = 50.0;
/// The limit is not for larger messages.
const MAX_LIMITED_BYTES: usize = 1 << 20;
pub const MIB: f64 = 1024.0 * 1024.0;
/// Of our threads. Beyond this we may be what holds the server back.
const MAX_GENERATOR_SHARE: f64 = 0.6;

fn latencies<'a>(samples: impl Iterator<Item = &'a Sample>) -> Latencies {
    Latencies::new(samples.map(Sample::latency))
}

/// Whether the limit on the p99 is about operations like this one.
pub fn is_limited(sample: &Sample) -> bool {
    matches!(sample.kind, Kind::Deliver | Kind::Open) && sample.bytes <= MAX_LIMITED_BYTES
}

pub fn is_too_slow(sample: &Sample) -> bool {
    is_limited(sample) && sample.latency().as_secs_f64() * 1e3 > P99_LIMIT_MS
}

/// The worse of the two, in milliseconds.
pub fn saving_and_opening_p99<'a>(samples: impl Iterator<Item = &'a Sample> + Clone) -> f64 {
    let p99 = |kind| {
        let limited =
            (samples.clone()).filter(|it| it.kind == kind && it.bytes <= MAX_LIMITED_BYTES);
        latencies(limited).quantile(0.99)
    };
    p99(Kind::Deliver).max(p99(Kind::Open))
}

#[derive(Serialize)]
struct Quantiles {
    count: usize,
    p50_ms: f64,
    p99_ms: f64,
    p999_ms: f64,
}

#[derive(Serialize)]
pub struct Figures {
    seconds: f64,
    operations: usize,
    operations_a_second: f64,
    operations_a_core_second: f64,
    /// Counts all the CPU but our own, so kernel threads too. It needs an otherwise idle machine.
    machine_operations_a_core_second: f64,
    server_core_seconds: f64,
    pub saving_and_opening_p99_ms: f64,
    latency: BTreeMap<Kind, Quantiles>,
    /// To show spikes.
    pub saving_and_opening_p99_ms_by_second: Vec<f64>,
    an_operation: Costs,
    memory_mib: f64,
    generator_cores: f64,
    generator_lateness_p99_ms: f64,
    pub is_overrun: bool,
}

#[derive(Serialize)]
struct Costs {
    delivered_bytes: f64,
    server_read_bytes: f64,
    server_written_bytes: f64,
    disk_read_bytes: f64,
    disk_written_bytes: f64,
    disk_reads: f64,
    disk_writes: f64,
    disk_flushes: f64,
}

impl Figures {
    pub fn new(record: &Record, before: Reading, after: Reading, memory_bytes: f64) -> Self {
        let (samples, seconds) = (&record.samples, record.took.as_secs_f64());
        let operations = samples.len() as f64;
        let used = |counter: fn(Reading) -> f64| counter(after) - counter(before);
        let each = |counter| used(counter) / operations;
        let of = |kind| samples.iter().filter(move |it| it.kind == kind);
        let quantiles = |kind| {
            let all = latencies(of(kind));
            let [p50_ms, p99_ms, p999_ms] = [0.5, 0.99, 0.999].map(|it| all.quantile(it));
            (
                kind,
                Quantiles {
                    count: all.count(),
                    p50_ms,
                    p99_ms,
                    p999_ms,
                },
            )
        };
        let kinds: BTreeSet<_> = samples.iter().map(|it| it.kind).collect();
        Self {
            seconds,
            operations: samples.len(),
            operations_a_second: operations / seconds,
            operations_a_core_second: 1.0 / each(|it| it.server_seconds),
            machine_operations_a_core_second: 1.0 / each(|it| it.machine_seconds - it.own_seconds),
            server_core_seconds: used(|it| it.server_seconds),
            saving_and_opening_p99_ms: saving_and_opening_p99(samples.iter()),
            latency: kinds.into_iter().map(quantiles).collect(),
            saving_and_opening_p99_ms_by_second: p99_by_second(samples, seconds as usize),
            an_operation: Costs {
                delivered_bytes: of(Kind::Deliver).map(|it| it.bytes as f64).sum::<f64>()
                    / operations,
                server_read_bytes: each(|it| it.server_read_bytes),
                server_written_bytes: each(|it| it.server_written_bytes),
                disk_read_bytes: each(|it| it.disk_read_bytes),
                disk_written_bytes: each(|it| it.disk_written_bytes),
                disk_reads: each(|it| it.disk_reads),
                disk_writes: each(|it| it.disk_writes),
                disk_flushes: each(|it| it.disk_flushes),
            },
            memory_mib: memory_bytes / MIB,
            generator_cores: used(|it| it.own_seconds) / seconds,
            generator_lateness_p99_ms: Latencies::new(record.lateness.iter().copied())
                .quantile(0.99),
            is_overrun: record.is_overrun,
        }
    }

    pub fn delivered_mib(&self) -> f64 {
        self.an_operation.delivered_bytes * self.operations as f64 / MIB
    }
}

fn p99_by_second(samples: &[Sample], whole_seconds: usize) -> Vec<f64> {
    let (mut seconds, first) = (
        Vec::<Vec<_>>::new(),
        samples.iter().map(|it| it.intended).min(),
    );
    for sample in samples {
        let second = first.map_or(0, |first| (sample.intended - first).as_secs() as usize);
        seconds.resize_with(seconds.len().max(second + 1), Vec::new);
        seconds[second].push(sample);
    }
    // The loop's last few operations begin after its last whole second, and have no p99.
    seconds.truncate(whole_seconds);
    seconds
        .iter()
        .map(|it| saving_and_opening_p99(it.iter().copied()))
        .collect()
}

#[derive(Serialize)]
pub struct Report {
    pub label: String,
    pub mix: Mix,
    pub seed: u64,
    pub users: usize,
    /// Absent in a closed loop.
    pub rate: Option<f64>,
    #[serde(flatten)]
    pub figures: Figures,
    /// The server was idle at both ends of the window, so the costs are all and only the window's.
    pub is_settled: bool,
    pub retries: u64,
    pub fault: Option<Outcome>,
    /// Of Candor alone.
    pub timeline: Option<Timeline>,
    /// Of the steady mix alone.
    pub steadiness: Option<Steadiness>,
}

impl Report {
    pub fn is_within_limits(&self) -> bool {
        !self.figures.is_overrun
            && self.fault.as_ref().is_none_or(Outcome::is_within_limit)
            && (self.steadiness.as_ref()).is_none_or(Steadiness::is_within_limits)
    }

    /// The last line starts with `RESULT`.
    pub fn print(&self) {
        let (figures, costs) = (&self.figures, &self.figures.an_operation);
        println!(
            "{:<10}{:>10}{:>10}{:>10}{:>10}",
            "", "count", "p50 ms", "p99 ms", "p99.9 ms"
        );
        for (kind, it) in &figures.latency {
            let kind = format!("{kind:?}").to_lowercase();
            println!(
                "{kind:<10}{:>10}{:>10.2}{:>10.2}{:>10.2}",
                it.count, it.p50_ms, it.p99_ms, it.p999_ms
            );
        }
        println!(
            "{} operations in {:.1} s took {:.1} core-seconds; {:.0} a core-second by the whole machine's count",
            figures.operations,
            figures.seconds,
            figures.server_core_seconds,
            figures.machine_operations_a_core_second
        );
        println!(
            "each: {:.0} B delivered; the processes read {:.0} B and wrote {:.0} B; \
             the device did {:.2} reads, {:.2} writes and {:.2} flushes",
            costs.delivered_bytes,
            costs.server_read_bytes,
            costs.server_written_bytes,
            costs.disk_reads,
            costs.disk_writes,
            costs.disk_flushes
        );
        let threads = tokio::runtime::Handle::current().metrics().num_workers();
        print!(
            "the generator used {:.1} of its {threads} cores",
            figures.generator_cores
        );
        match self.rate {
            Some(_) => println!(
                ", and was {:.1} ms late at p99",
                figures.generator_lateness_p99_ms
            ),
            None => println!(),
        }
        for (is_so, warning) in [
            (
                figures.generator_cores > MAX_GENERATOR_SHARE * threads as f64,
                "the generator may be the bottleneck",
            ),
            (
                figures.is_overrun,
                "the server fell too far behind, and the run was cut short",
            ),
            (
                !self.is_settled,
                "the server did not fall idle, so some of its work is not counted rightly",
            ),
        ] {
            if is_so {
                println!("WARNING: {warning}");
            }
        }
        println!(
            "RESULT server={} mix={} rate={} ops_per_s={:.0} ops_per_core_s={:.0} p99_ms={:.1} \
             written_per_op={:.0} read_per_op={:.0} ios_per_op={:.2} memory_mib={:.0} retries={} settled={}{}{}",
            self.label,
            format!("{:?}", self.mix).to_lowercase(),
            self.rate
                .map_or("closed".into(), |rate| format!("{rate:.0}")),
            figures.operations_a_second,
            figures.operations_a_core_second,
            figures.saving_and_opening_p99_ms,
            costs.disk_written_bytes,
            costs.disk_read_bytes,
            costs.disk_reads + costs.disk_writes,
            figures.memory_mib,
            self.retries,
            self.is_settled,
            fields(&self.fault),
            fields(&self.steadiness),
        );
    }
}

/// Each as ` name=value`.
fn fields(record: &impl Serialize) -> String {
    let record = serde_json::to_value(record).unwrap_or_default();
    let field = |(name, value): (_, &Value)| match value.as_f64() {
        Some(number) if value.is_f64() => format!(" {name}={number:.2}"),
        _ => format!(" {name}={value}"),
    };
    record
        .as_object()
        .into_iter()
        .flatten()
        .map(field)
        .collect()
}
