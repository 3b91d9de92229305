//! The parameters of one run. Each run leaves some things out and exaggerates others, which
//! reaches states that an even mix of everything never does.

use std::time::Duration;

use candor_disk::{DatabaseId, FaultRates};
use candor_store::{Config, Identity, MIN_LOG_BYTES, PAGE_BYTES};
use rand::RngExt;

use super::Random;
use crate::chance::{chance, rates, spread};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Action {
    StartRead,
    StartWrite,
    ResumeJob,
    AbandonJob,
    Execute,
    Deliver,
    Commit,
    Follow,
    Repair,
    ToggleRepair,
    Tick,
    Checkpoint,
    ReadLog,
    Scrub,
    Elect,
    Crash,
    Audit,
    Rot,
    ToggleCacheFault,
    ToggleFull,
}

/// The shape of the data.
#[derive(Clone, Copy)]
pub(super) struct Shape {
    /// For each tree.
    pub keys: u32,
    pub key_bytes: usize,
    pub value_bytes: usize,
    pub large_values: u32,
    /// The share of jobs that concern a large value.
    pub large_share: f64,
}

pub(super) struct Swarm {
    pub config: Config,
    pub cache_bytes: usize,
    pub shape: Shape,
    pub steps: u32,
    pub jobs_in_flight: usize,
    pub rates: FaultRates,
    /// The share of elections that another store wins.
    pub follower_share: f64,
    /// The chance of a crash at each request of a recovery, or of a checkpoint's second half.
    pub aimed_crashes: f64,
    pub is_faultless: bool,
    /// Running sums.
    weights: Vec<(f64, Action)>,
}

impl Swarm {
    pub fn new(random: &mut Random) -> Self {
        let (has_lies, has_errors) = match random.random_range(0..10) {
            0 => (false, false),
            1 | 2 => (false, true),
            _ => (true, random.random()),
        };
        let cache_pages = spread(random, 8, 256);
        Self {
            config: Config {
                log_bytes: MIN_LOG_BYTES,
                backlog_bytes: spread(random, 32 << 10, 2 << 20) as usize,
                checkpoint_interval: Duration::from_secs(spread(random, 1, 120).into()),
                ..Config::new(DatabaseId(1), Identity(random.random()))
            },
            cache_bytes: cache_pages as usize * PAGE_BYTES,
            shape: Shape {
                keys: spread(random, 100, 4000),
                key_bytes: spread(random, 4, 1000) as usize,
                value_bytes: spread(random, 200, 4000) as usize,
                large_values: 24 + cache_pages,
                large_share: random.random_range(0.1..0.6),
            },
            steps: spread(random, 10_000, 50_000),
            jobs_in_flight: spread(random, 2, 200) as usize,
            rates: rates(random, has_lies, has_errors),
            follower_share: [0.0, 0.3, 0.8][random.random_range(0..3)],
            aimed_crashes: [0.0, 0.005, 0.03][random.random_range(0..3)],
            is_faultless: !has_lies && !has_errors,
            weights: weights(random, has_lies, has_errors),
        }
    }

    pub fn action(&self, random: &mut Random) -> Action {
        let draw = random.random_range(0.0..self.weights[self.weights.len() - 1].0);
        self.weights[self.weights.partition_point(|&(sum, _)| sum <= draw)].1
    }
}

fn weights(random: &mut Random, has_lies: bool, has_errors: bool) -> Vec<(f64, Action)> {
    let table = [
        (Action::StartRead, true, 10_000, 100_000),
        (Action::StartWrite, true, 30_000, 200_000),
        (Action::ResumeJob, true, 100_000, 400_000),
        (Action::AbandonJob, true, 500, 10_000),
        (Action::Execute, true, 100_000, 500_000),
        (Action::Deliver, true, 100_000, 500_000),
        (Action::Commit, true, 10_000, 200_000),
        (Action::Follow, true, 5_000, 200_000),
        (Action::Repair, true, 10_000, 200_000),
        (Action::ToggleRepair, random.random(), 100, 1_000),
        (Action::Tick, true, 2_000, 50_000),
        (Action::Checkpoint, random.random(), 200, 30_000),
        (Action::ReadLog, true, 100, 2_000),
        (Action::Scrub, random.random(), 50, 500),
        (Action::Elect, random.random_bool(0.8), 100, 2_000),
        (Action::Crash, random.random_bool(0.8), 50, 1_000),
        (Action::Audit, true, 50, 400),
        (Action::Rot, has_lies && random.random(), 200, 5_000),
        (
            Action::ToggleCacheFault,
            has_lies && random.random(),
            100,
            1_000,
        ),
        (
            Action::ToggleFull,
            has_errors && random.random(),
            100,
            1_000,
        ),
    ];
    let mut sum = 0.0;
    let chosen = table.into_iter().filter(|&(_, is_on, ..)| is_on);
    chosen
        .map(|(action, _, low, high)| {
            sum += chance(random, low, high);
            (sum, action)
        })
        .collect()
}
