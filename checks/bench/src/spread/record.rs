//! What the drivers saw. A record holds only counts, so merging loses nothing, in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tokio::time::error::Elapsed;

use super::histogram::Histogram;
use crate::mixes::mailbox::Missing;

/// A driver has time for this: its load has ended.
const PACKING_LEVEL: i32 = 19;

/// Nodes that will have a fault together.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Group {
    pub name: String,
    pub nodes: BTreeSet<u32>,
}

impl FromStr for Group {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (name, nodes) = text.split_once('=').context("expected NAME=NODE,..")?;
        Ok(Self {
            name: name.into(),
            nodes: nodes.split(',').map(str::parse).collect::<Result<_, _>>()?,
        })
    }
}

/// What all drivers of one run must agree on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct Run {
    /// How many drivers there are
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    pub shares: u32,
    /// When the record starts, in seconds since 1970. The load starts once the mail is loaded
    #[arg(long)]
    pub start_at: u32,
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u32).range(1..=86_400))]
    pub seconds: u32,
    /// Nodes whose databases and clients are recorded apart. A node counts for its first group
    #[arg(long = "group", value_name = "NAME=NODE,..")]
    pub groups: Vec<Group>,
}

impl Run {
    pub fn group_of(&self, node: u32) -> Option<usize> {
        self.groups.iter().position(|it| it.nodes.contains(&node))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Work {
    Save,
    Open,
    /// With the saves and opens of messages over 1 MiB.
    Other,
    /// Its node had too much under way. It has no wait.
    Unsent,
    /// Its answer was wrong, or never came.
    Failed,
}

/// The groups of two of a user's nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Route {
    /// The one that they connect to.
    pub entry: Option<usize>,
    /// The one that their database prefers.
    pub home: Option<usize>,
}

/// The operations that were meant to begin in one half of a second, sorted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Slice(pub Vec<((Route, Work), Histogram)>);

pub const SLICES_A_SECOND: u32 = 2;

impl Slice {
    pub fn waits(&mut self, key: (Route, Work)) -> &mut Histogram {
        let place = self.0.binary_search_by_key(&key, |it| it.0);
        let place = place.unwrap_or_else(|place| {
            self.0.insert(place, (key, Histogram::default()));
            place
        });
        &mut self.0[place].1
    }
}

/// How one driver's run ended.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    pub late_seconds: u64,
    /// Those during the load, by their reason.
    pub retries: BTreeMap<String, u64>,
    pub idlers: u64,
    pub messages_read_back: u64,
    /// By their kind, and then by operation.
    pub failures: BTreeMap<Failure, BTreeMap<String, u64>>,
    /// The first few of each kind.
    pub first_failures: BTreeMap<Failure, Vec<String>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Failure {
    /// An answer lacked mail that had been saved.
    Lost,
    Wrong,
    TimedOut,
}

impl Failure {
    pub fn of(error: &anyhow::Error) -> Self {
        match error.root_cause() {
            cause if cause.is::<Missing>() => Self::Lost,
            cause if cause.is::<Elapsed>() => Self::TimedOut,
            _ => Self::Wrong,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub run: Run,
    /// By share.
    pub outcomes: BTreeMap<u32, Outcome>,
    pub slices: Vec<Slice>,
}

impl Record {
    pub fn new(run: Run) -> Self {
        Self {
            outcomes: BTreeMap::new(),
            slices: vec![Slice::default(); (run.seconds * SLICES_A_SECOND) as usize],
            run,
        }
    }

    /// Takes at least one.
    pub fn read_all(paths: &[PathBuf]) -> anyhow::Result<Self> {
        let mut all: Option<Self> = None;
        for path in paths {
            let mut take_in = || {
                let one: Self = serde_json::from_slice(&zstd::decode_all(File::open(path)?)?)?;
                (all.get_or_insert_with(|| Self::new(one.run.clone()))).merge(one)
            };
            take_in().with_context(|| format!("cannot use {}", path.display()))?;
        }
        all.context("no records")
    }

    pub fn write(&self, to: impl Write) -> anyhow::Result<()> {
        let mut to = BufWriter::new(to);
        serde_json::to_writer(&mut to, self)?;
        Ok(to.flush()?)
    }

    /// As [`Self::read_all`] takes it.
    pub fn write_packed(&self, to: impl Write) -> anyhow::Result<()> {
        let mut packer = zstd::Encoder::new(to, PACKING_LEVEL)?;
        self.write(&mut packer)?;
        Ok(packer.finish().map(drop)?)
    }

    fn merge(&mut self, other: Self) -> anyhow::Result<()> {
        ensure!(self.run == other.run, "it is of another run");
        for (share, outcome) in other.outcomes {
            let is_new = self.outcomes.insert(share, outcome).is_none();
            ensure!(is_new, "share {share} would count twice");
        }
        for (ours, theirs) in self.slices.iter_mut().zip(other.slices) {
            (theirs.0.iter()).for_each(|(key, waits)| ours.waits(*key).merge(waits));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::super::histogram::tests::some_wait;
    use super::*;

    fn record_of(shares: &[u32], start_at: u32) -> Record {
        let mut record = Record::new(Run {
            shares: 2,
            start_at,
            seconds: 2,
            groups: Vec::new(),
        });
        (record.outcomes).extend(shares.iter().map(|&it| (it, Outcome::default())));
        record
    }

    #[test]
    fn merged_files_equal_the_record_of_one_driver_that_saw_it_all() {
        let random = &mut ChaCha8Rng::seed_from_u64(1);
        let mut whole = record_of(&[0, 1], 0);
        let mut parts = [record_of(&[0], 0), record_of(&[1], 0)];
        for _ in 0..5000 {
            let [entry, home] = [(); 2].map(|()| random.random_range(0..3_usize).checked_sub(1));
            let (slice, wait) = (random.random_range(0..4), some_wait(random));
            for record in [&mut whole, &mut parts[random.random_range(0..2)]] {
                (record.slices[slice].waits((Route { entry, home }, Work::Save))).add(wait);
            }
        }
        let folder = tempfile::tempdir().unwrap();
        let paths = [1, 0].map(|share: usize| {
            let path = folder.path().join(share.to_string());
            (parts[share].write_packed(File::create(&path).unwrap())).unwrap();
            path
        });
        assert_eq!(Record::read_all(&paths).unwrap(), whole);
    }

    #[test]
    fn five_minutes_of_150_drivers_fit_in_64_mib() {
        let (random, mut record) = (&mut ChaCha8Rng::seed_from_u64(2), record_of(&[0], 0));
        record
            .slices
            .resize(10 * SLICES_A_SECOND as usize, Slice::default());
        for slice in &mut record.slices {
            for _ in 0..1770 / SLICES_A_SECOND {
                let [entry, home] = [(); 2].map(|()| random.random_ratio(1, 3).then_some(0));
                let work = [Work::Save, Work::Open, Work::Other][random.random_range(0..3)];
                (slice.waits((Route { entry, home }, work))).add(some_wait(random));
            }
        }
        let mut ten_seconds = Vec::new();
        record.write_packed(&mut ten_seconds).unwrap();
        assert!(
            ten_seconds.len() * 30 * 150 < 64 << 20,
            "{}",
            ten_seconds.len()
        );
    }

    #[tokio::test]
    async fn failures_are_told_apart_by_their_cause() {
        let silence = tokio::time::timeout(Default::default(), std::future::pending::<()>());
        let errors = [
            anyhow::Error::from(silence.await.unwrap_err()),
            Missing("it is gone".into()).into(),
            anyhow::anyhow!("wrong bytes"),
        ];
        assert_eq!(
            errors.map(|it| Failure::of(&it.context("Open"))),
            [Failure::TimedOut, Failure::Lost, Failure::Wrong]
        );
    }

    #[test]
    fn a_repeated_share_or_another_run_is_refused() {
        assert!(record_of(&[0], 0).merge(record_of(&[0], 0)).is_err());
        assert!(record_of(&[0], 0).merge(record_of(&[1], 5)).is_err());
    }
}
