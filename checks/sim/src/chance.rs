//! The draws that every simulation makes.

use candor_disk::{Fault, FaultRates, FileKind, Filter};
use rand::RngExt;

pub(crate) type Random = rand_chacha::ChaCha8Rng;

/// Every order of magnitude is as likely as any other.
pub(crate) fn spread(random: &mut Random, low: u32, high: u32) -> u32 {
    let bits = random.random_range(low.ilog2()..=high.ilog2());
    random.random_range(1 << bits..2 << bits).clamp(low, high)
}

pub(crate) fn chance(random: &mut Random, low_per_million: u32, high_per_million: u32) -> f64 {
    f64::from(spread(random, low_per_million, high_per_million)) / 1e6
}

pub(crate) fn some_files(random: &mut Random) -> Filter {
    match random.random_range(0..4) {
        0 => Filter::kinds([FileKind::Pages]),
        1 => Filter::kinds(FileKind::ALL.into_iter().filter(|_| random.random())),
        _ => Filter::default(),
    }
}

pub(crate) fn rates(random: &mut Random, has_lies: bool, has_errors: bool) -> FaultRates {
    let mut rates = FaultRates::default().only(some_files(random));
    rates.victims = random.random_bool(0.3).then(Filter::default);
    let lies = Fault::LIES.map(|fault| (has_lies, fault, 2_000, 140_000));
    let errors = [
        // A request fails only after three errors in a row.
        (has_errors, Fault::ReadError, 10_000, 200_000),
        (has_errors, Fault::WriteError, 1_000, 100_000),
        (has_errors, Fault::NoSpace, 1_000, 100_000),
        (has_errors, Fault::SyncError, 200, 10_000),
        (has_errors, Fault::Stall, 1_000, 50_000),
    ];
    for (allowed, fault, low, high) in lies.into_iter().chain(errors) {
        if allowed && random.random_bool(0.6) {
            rates = rates.with(fault, chance(random, low, high));
        }
    }
    rates
}
