//! Offers a cluster several times the work that it can do, and counts the good answers.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::people::{DeliveryPercent, Kind, Outcome, People, Sample};
use super::target::{self, Target};
use crate::cluster::user_address;
use crate::load::Latencies;

const MIN_GOOD_SHARE: f64 = 0.9;
const P99_LIMIT_MS: f64 = 500.0;
const WARM_UP: Duration = Duration::from_secs(2);
const MEMORY_INTERVAL: Duration = Duration::from_millis(500);
/// Of the capacity. Afterwards so much must be served again, with no refusal.
const CALM_SHARE: f64 = 0.3;
const CALM: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Options {
    /// The loads to offer in turn, as multiples of the capacity
    #[arg(long, value_delimiter = ',', default_value = "5")]
    times: Vec<f64>,
    /// The length of each, and of the closed loop that finds the capacity
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// The clients of that closed loop
    #[arg(long, default_value_t = 128, value_parser = clap::value_parser!(u64).range(1..=4096))]
    clients: u64,
    /// The share of operations that deliver, in percent. The rest open, list and flag
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u8).range(0..=100))]
    deliveries: u8,
    /// The most operations that wait for an answer at once. Others count as not sent
    #[arg(long, default_value_t = 6000)]
    connections: usize,
    /// Each has four sessions to begin with
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    users: u32,
    /// Also print each second's figures, and each protocol's on kept and on new connections
    #[arg(long)]
    timeline: bool,
    #[command(flatten)]
    target: target::Options,
}

/// Prints a line for each load, and returns whether all were within the limits.
pub async fn run(options: Options) -> anyhow::Result<bool> {
    let users = options.users as usize;
    let target = Arc::new(Target::start(&options.target, users).await?);
    let addresses = (0..users).map(user_address).collect();
    let people = People::gather(&target, addresses, DeliveryPercent(options.deliveries), 4).await?;
    let length = Duration::from_secs(options.seconds);
    people.closed_loop(options.clients, WARM_UP).await?;
    println!(
        "load     offered/s  good/s (deliveries)  refused/s (late)  not sent/s  \
         good ms p50 / p99  refused p99  node MiB"
    );
    let closed = people.closed_loop(options.clients, length);
    let capacity = (measure("closed", &options, &target, length, closed).await?).good_a_second;
    let mut is_within_limits = true;
    for times in &options.times {
        let (label, rate) = (format!("{times} times"), times * capacity);
        let open = people.open_loop(rate, length, options.connections);
        let figures = measure(&label, &options, &target, length, open).await?;
        let share = figures.good_a_second / rate.min(capacity);
        let is_met = share >= MIN_GOOD_SHARE && figures.p99_ms <= P99_LIMIT_MS;
        let verdict = if is_met { "ok" } else { "FAIL" };
        println!("         {:.0}% of the capacity: {verdict}", share * 100.0);
        is_within_limits &= is_met;
    }
    let calm = people.open_loop(CALM_SHARE * capacity, CALM, options.connections);
    is_within_limits &= (measure("calm", &options, &target, CALM, calm).await?).refused == 0;
    people.audit().await?;
    println!("every answer was right");
    Ok(is_within_limits)
}

struct Figures {
    good_a_second: f64,
    p99_ms: f64,
    refused: usize,
}

async fn measure(
    label: &str,
    options: &Options,
    target: &Target,
    length: Duration,
    load: impl Future<Output = anyhow::Result<Vec<Sample>>>,
) -> anyhow::Result<Figures> {
    let (began, mut most_bytes) = (Instant::now(), None);
    let watch_memory = async {
        loop {
            most_bytes = most_bytes.max(target.resident_bytes().await);
            sleep(MEMORY_INTERVAL).await;
        }
    };
    let samples = tokio::select! {
        samples = load => samples?,
        never = watch_memory => never,
    };
    let memory = most_bytes.map_or("?".into(), |bytes| (bytes >> 20).to_string());
    for second in (0..length.as_secs()).filter(|_| options.timeline) {
        let is_then = |it: &&Sample| (it.ended - began).as_secs() == second;
        let then = Vec::from_iter(samples.iter().filter(is_then));
        let end = began + Duration::from_secs(second + 1);
        print_line(&format!("  {second} s"), &then, end, 1.0, "");
    }
    let (all, seconds) = (Vec::from_iter(&samples), length.as_secs_f64());
    let parts = [
        ("  LMTP", true, false),
        ("   new", true, true),
        ("  IMAP", false, false),
        ("   new", false, true),
    ];
    for (label, is_delivery, has_connected) in parts.into_iter().filter(|_| options.timeline) {
        let part = samples.iter().filter(|it| {
            (it.kind == Kind::Deliver, it.has_connected) == (is_delivery, has_connected)
        });
        print_line(label, &Vec::from_iter(part), began + length, seconds, "");
    }
    Ok(print_line(label, &all, began + length, seconds, &memory))
}

/// A good answer that comes after the `end` counts for the latency, but not for the rate.
fn print_line(label: &str, all: &[&Sample], end: Instant, seconds: f64, memory: &str) -> Figures {
    let with = |outcome| all.iter().filter(move |it| it.outcome == outcome);
    let a_second = |count: usize| count as f64 / seconds;
    let in_time = || with(Outcome::Good).filter(|it| it.ended <= end);
    let refusals = || with(Outcome::Refused).chain(with(Outcome::RefusedLate));
    let good = Latencies::new(with(Outcome::Good).map(|it| it.ended - it.intended));
    let figures = Figures {
        good_a_second: a_second(in_time().count()),
        p99_ms: good.quantile(0.99),
        refused: refusals().count(),
    };
    println!(
        "{label:8} {:9.0} {:7.0} {:12.0} {:10.0} {:6.0} {:11.0} {:10.1} / {:6.1} {:9.0} {memory:>9}",
        a_second(all.len()),
        figures.good_a_second,
        a_second(in_time().filter(|it| it.kind == Kind::Deliver).count()),
        a_second(figures.refused),
        a_second(with(Outcome::RefusedLate).count()),
        a_second(with(Outcome::NotSent).count()),
        good.quantile(0.5),
        figures.p99_ms,
        Latencies::new(refusals().map(|it| it.ended - it.intended)).quantile(0.99),
    );
    figures
}
