//! The figures of a whole run, from the records of all its drivers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, ensure};

use super::histogram::Histogram;
use super::record::{Failure, Outcome, Record, Route, Run, SLICES_A_SECOND, Slice, Work};

const SENT: [Work; 3] = [Work::Save, Work::Open, Work::Other];

#[derive(clap::Args)]
pub struct Options {
    #[arg(required = true)]
    records: Vec<PathBuf>,
    /// A span to report on, in seconds from the start. With a group, its clients are left out, and its
    /// databases are also shown apart, from half a second after FROM [default: the whole run]
    #[arg(long = "window", value_name = "TITLE:FROM:TO[:GROUP]")]
    windows: Vec<String>,
    /// Add a line for each second
    #[arg(long)]
    by_second: bool,
}

struct Window<'a> {
    title: &'a str,
    slices: Range<usize>,
    group: Option<usize>,
}

impl<'a> Window<'a> {
    fn parse(text: &'a str, run: &Run) -> anyhow::Result<Self> {
        let mut fields = text.splitn(4, ':');
        let mut next = || fields.next().context("expected TITLE:FROM:TO[:GROUP]");
        let slice = |seconds: f64| (seconds * f64::from(SLICES_A_SECOND)) as usize;
        let (title, from, to) = (next()?, slice(next()?.parse()?), slice(next()?.parse()?));
        let is_inside = from < to && to <= slice(run.seconds.into());
        ensure!(is_inside, "the run lasted from 0 to {}", run.seconds);
        let find =
            |name| (run.groups.iter().position(|it| it.name == name)).context("no such group");
        Ok(Self {
            title,
            slices: from..to,
            group: fields.next().map(find).transpose()?,
        })
    }

    /// The group's databases count only after `grace` slices.
    fn line(&self, slices: &[Slice], grace: usize) -> String {
        let is_spared = |it: Route| self.group.is_none() || it.entry != self.group;
        let is_affected = |it: Route| is_spared(it) && it.home == self.group;
        let pair = |slices, is_wanted: &dyn Fn(Route) -> bool, fraction| {
            let [save, open] = [Work::Save, Work::Open]
                .map(|work| waits(slices, &[work], is_wanted).quantile_ms(fraction));
            format!("{save}/{open}")
        };
        let sent = waits(slices, &SENT, &|_| true).count();
        format!(
            "{:>8} {:>7} {:>7} {:>11} {:>13} {:>13} {:>8}",
            sent * u64::from(SLICES_A_SECOND) / slices.len() as u64,
            waits(slices, &[Work::Unsent], &|_| true).count(),
            waits(slices, &[Work::Failed], &|_| true).count(),
            pair(slices, &is_spared, 0.5),
            pair(slices, &is_spared, 0.99),
            (self.group).map_or("-".into(), |_| pair(&slices[grace..], &is_affected, 0.99)),
            waits(slices, &SENT, &is_spared).quantile_ms(1.0),
        )
    }
}

fn waits(slices: &[Slice], works: &[Work], is_wanted: &dyn Fn(Route) -> bool) -> Histogram {
    let mut sum = Histogram::default();
    for ((route, work), waits) in slices.iter().flat_map(|it| &it.0) {
        if works.contains(work) && is_wanted(*route) {
            sum.merge(waits);
        }
    }
    sum
}

/// Returns whether all drivers ran from the start, and got only right answers.
pub fn run(options: &Options) -> anyhow::Result<bool> {
    let record = Record::read_all(&options.records)?;
    let whole = (options.windows.is_empty()).then(|| format!("all:0:{}", record.run.seconds));
    println!(
        "ms, save/open   ops/s  unsent  failed         p50           p99  affected p99  longest"
    );
    for text in options.windows.iter().chain(&whole) {
        let window =
            Window::parse(text, &record.run).with_context(|| format!("--window {text}"))?;
        let slices = &record.slices[window.slices.clone()];
        println!("{:12} {}", window.title, window.line(slices, 1));
        if options.by_second {
            let step = SLICES_A_SECOND as usize;
            for (slices, first) in slices.chunks(step).zip(window.slices.clone().step_by(step)) {
                println!(
                    "{:12} {}",
                    first as f64 / step as f64,
                    window.line(slices, 0)
                );
            }
        }
    }
    Ok(print_verdict(&record))
}

fn print_counts<'a>(title: &str, of_drivers: impl Iterator<Item = &'a BTreeMap<String, u64>>) {
    let mut sums = BTreeMap::<_, u64>::new();
    for (name, count) in of_drivers.flatten() {
        *sums.entry(name).or_default() += count;
    }
    println!("{} {title}", sums.values().sum::<u64>());
    for (name, count) in sums {
        println!("{count:12} {name}");
    }
}

fn print_verdict(record: &Record) -> bool {
    let sum = |count: fn(&Outcome) -> u64| record.outcomes.values().map(count).sum::<u64>();
    println!(
        "{} messages read back, {} idlers up to date",
        sum(|it| it.messages_read_back),
        sum(|it| it.idlers),
    );
    let outcomes = || record.outcomes.values();
    print_counts("retries", outcomes().map(|it| &it.retries));
    for (title, kind) in [
        ("answers without saved mail", Failure::Lost),
        ("other wrong answers", Failure::Wrong),
        ("time-outs", Failure::TimedOut),
    ] {
        print_counts(title, outcomes().filter_map(|it| it.failures.get(&kind)));
    }
    let problem = |share| match record.outcomes.get(&share) {
        None => Some(format!("share {share} has no record")),
        Some(it) if !it.failures.is_empty() => {
            Some(format!("share {share}: {:?}", it.first_failures))
        }
        Some(it) if it.late_seconds > 0 => {
            Some(format!("share {share} began {} s late", it.late_seconds))
        }
        Some(_) => None,
    };
    let problems = Vec::from_iter((0..record.run.shares).filter_map(problem));
    match problems.is_empty() {
        true => println!("every answer was right"),
        false => println!("{}", problems.join("\n")),
    }
    problems.is_empty()
}
