//! The parameters of one run. Each leaves some faults out and exaggerates others.

use std::time::Duration;

use candor_disk::DatabaseId;
use candor_mail::Stride;
use candor_replica::RepairSettings;
use candor_store::{Config, Identity, MIN_LOG_BYTES, PAGE_BYTES};
use rand::RngExt;

use super::faults::Harm;
use super::place::Place;
use crate::chance::{Random, chance, spread};

/// The smallest ring whose records can hold a whole piece of a long message.
const RING_FOR_PIECES: u64 = 4 * MIN_LOG_BYTES;
const SHORT_LOG_LIFE: Duration = Duration::from_secs(3);

pub(super) struct Swarm {
    pub config: Config,
    pub repair: RepairSettings,
    pub cache_bytes: usize,
    pub clients_per_node: usize,
    /// How many accounts the clients share at a time.
    pub busy_accounts: usize,
    pub think_ms: u32,
    /// How long a call waits on a noisy link before the connection is reset.
    pub reset_after: Duration,
    pub message_bytes: u32,
    pub has_pieces: bool,
    /// The clients also rename and delete folders, have more of them, and append in batches.
    pub reshapes: bool,
    pub stride: Stride,
    pub noise: Noise,
    pub clock_drift: f64,
    pub storm: Duration,
    pub fault_gap_ms: u32,
    pub fault_ms: u32,
    /// Drawn from evenly, so a harm may be listed more than once.
    pub harms: Vec<Harm>,
    /// Every disk may lie about pages at once.
    pub has_several_liars: bool,
    /// How many lasting faults follow, one at a time, once the cluster has recovered.
    pub single_faults: usize,
    /// The database may be forced to activate. So the clients log in, and can be logged out.
    pub has_operator: bool,
    pub moves_copies: bool,
    pub sites: super::sites::Sites,
    /// The format level at which it starts.
    pub level: u64,
    pub upgrades: bool,
}

/// The chances that each message runs.
#[derive(Clone, Copy, Default)]
pub(super) struct Noise {
    pub loss: f64,
    pub repeat: f64,
    /// It is held back, and later ones pass it.
    pub straggle: f64,
    /// The coordinator's requests, replies and hints are lost or late.
    pub coordinator: f64,
}

pub(super) fn millis(random: &mut Random, low: u32, high: u32) -> Duration {
    Duration::from_millis(spread(random, low, high).into())
}

pub(super) fn micros(random: &mut Random, low: u32, high: u32) -> Duration {
    Duration::from_micros(spread(random, low, high).into())
}

impl Swarm {
    pub fn calm(random: &mut Random) -> Self {
        Self {
            config: Config {
                log_bytes: MIN_LOG_BYTES,
                checkpoint_interval: Duration::from_secs(10),
                reads_back: true,
                has_twin: true,
                next_free_pages: Some(candor_mail::next_free_pages),
                ..Config::new(DatabaseId(1), Identity(random.random()))
            },
            repair: RepairSettings::default(),
            cache_bytes: 32 * PAGE_BYTES,
            clients_per_node: 2,
            busy_accounts: 4,
            think_ms: 100,
            reset_after: Duration::from_secs(3),
            message_bytes: 250_000,
            has_pieces: false,
            reshapes: false,
            stride: Stride::USUAL,
            noise: Noise::default(),
            clock_drift: 0.0,
            storm: Duration::ZERO,
            fault_gap_ms: 1,
            fault_ms: 1,
            harms: Vec::new(),
            has_several_liars: false,
            single_faults: 0,
            has_operator: false,
            moves_copies: false,
            sites: Default::default(),
            level: candor_mail::LEVEL,
            upgrades: false,
        }
    }

    pub fn stormy(random: &mut Random) -> Self {
        let has_pieces = random.random_bool(0.15);
        let mut harms = vec![Harm::Kill];
        let share = random.random_range(0.15..0.8);
        for harm in Harm::ALL {
            if random.random_bool(share) {
                harms.extend(std::iter::repeat_n(harm, spread(random, 1, 7) as usize));
            }
        }
        let mut sometimes = |high| match random.random() {
            true => chance(random, 500, high),
            false => 0.0,
        };
        let noise = Noise {
            loss: sometimes(50_000),
            repeat: sometimes(100_000),
            straggle: sometimes(50_000),
            coordinator: sometimes(300_000),
        };
        let mut swarm = Self {
            config: Config {
                log_bytes: if has_pieces {
                    RING_FOR_PIECES
                } else {
                    MIN_LOG_BYTES
                },
                backlog_bytes: spread(random, 128 << 10, 4 << 20) as usize,
                checkpoint_interval: millis(random, 1_000, 20_000),
                reads_back: true,
                next_free_pages: Some(candor_mail::next_free_pages),
                ..Config::new(DatabaseId(1), Identity(random.random()))
            },
            repair: RepairSettings {
                exact_patches: random.random_bool(0.9),
                newer_patches: random.random_bool(0.9),
                log_rebuilds: random.random_bool(0.85),
                paced: random.random_bool(0.9),
                scrub_bytes_a_second: spread(random, 128 << 10, 16 << 20).into(),
                scrub_every: millis(random, 8_000, 120_000),
                ..RepairSettings::default()
            },
            cache_bytes: spread(random, 8, 256) as usize * PAGE_BYTES,
            clients_per_node: random.random_range(1..=3),
            busy_accounts: random.random_range(1..=6),
            think_ms: spread(random, 64, 2_000),
            reset_after: millis(random, 256, 4_000),
            message_bytes: [2_000, 60_000, 250_000, 250_000][random.random_range(0..4)],
            has_pieces,
            reshapes: false,
            stride: Stride::USUAL,
            noise,
            clock_drift: [0.0, 0.01, 0.2][random.random_range(0..3)],
            storm: millis(random, 20_000, 120_000),
            fault_gap_ms: spread(random, 1_000, 16_000),
            fault_ms: spread(random, 1_000, 30_000),
            harms,
            has_several_liars: random.random_bool(0.2),
            single_faults: 2,
            has_operator: false,
            moves_copies: false,
            sites: Default::default(),
            level: candor_mail::LEVEL,
            upgrades: false,
        };
        // A twin makes up for many lies about the log, which the other runs leave to the peers.
        swarm.config.has_twin = swarm.config.identity.0[2].is_multiple_of(3);
        if swarm.config.identity.0[12].is_multiple_of(5) {
            swarm.level = 5;
            swarm.upgrades = swarm.config.identity.0[13].is_multiple_of(2);
        }
        // The identity is as random as a further draw would be.
        if swarm.config.identity.0[7].is_multiple_of(4) {
            let times = swarm.harms.len().div_ceil(12);
            (swarm.harms).extend([Harm::ThrottledDisk, Harm::SlowLinks].repeat(times));
        }
        if swarm.config.identity.0[11].is_multiple_of(3) {
            swarm = swarm.with_short_lived_log();
        }
        match swarm.config.identity.0[0] % 3 {
            0 => swarm.reshaping(),
            _ => swarm,
        }
    }

    /// Even small folders then go in many steps, between any two of which the active may be lost.
    pub fn reshaping(self) -> Self {
        Self {
            reshapes: true,
            stride: Stride::SHORTEST,
            ..self
        }
    }

    pub fn with_operator(mut self) -> Self {
        let is_stormy = !self.harms.is_empty();
        if is_stormy {
            let more = self.harms.len().div_ceil(4);
            self.harms.extend(std::iter::repeat_n(Harm::Ambush, more));
        }
        Self {
            has_operator: true,
            fault_ms: self.fault_ms.max(8_000),
            ..self
        }
    }

    pub fn with_moves(self) -> Self {
        Self {
            moves_copies: true,
            ..self
        }
    }

    pub fn with_short_lived_log(mut self) -> Self {
        self.config.old_log_after = SHORT_LOG_LIFE;
        self
    }

    /// How long the last log takes to grow old, and a whole ring to be zeroed once, if a run lasts that long.
    pub fn zeroing_time(&self) -> Duration {
        match self.config.old_log_after == SHORT_LOG_LIFE {
            true => 2 * SHORT_LOG_LIFE + self.ring_zeroing_time(),
            false => Duration::ZERO,
        }
    }

    pub fn ring_zeroing_time(&self) -> Duration {
        const BYTES_A_SECOND: u64 = 1 << 20;
        Duration::from_secs(self.config.log_bytes / BYTES_A_SECOND)
    }

    pub fn places(&self) -> &'static [Place] {
        match self.reshapes {
            true => &Place::ALL,
            false => &Place::ALL[..2],
        }
    }
}
