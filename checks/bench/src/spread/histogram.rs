//! How often each wait came. A wait is rounded up to two significant digits, and to a tenth of a millisecond.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const TICKS_A_MS: u32 = 10;
/// From 10 to 99.
const STEPS_A_DECADE: usize = 90;

/// A count for each step of the scale, up to the longest wait. That packs far better than pairs would.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram(Vec<u64>);

impl Histogram {
    pub fn add(&mut self, wait: Duration) {
        let ticks = (wait * TICKS_A_MS).as_micros().div_ceil(1000).max(1) as usize;
        let decade = ticks.ilog10().saturating_sub(1);
        let step = decade as usize * STEPS_A_DECADE + ticks.div_ceil(10_usize.pow(decade));
        self.0.resize(self.0.len().max(step + 1), 0);
        self.0[step] += 1;
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        (self.0.iter_mut().zip(&other.0)).for_each(|(ours, theirs)| *ours += theirs);
    }

    pub fn count(&self) -> u64 {
        self.0.iter().sum()
    }

    /// By nearest rank. With no waits it is NaN.
    pub fn quantile_ms(&self, fraction: f64) -> f64 {
        let (rank, mut seen) = ((fraction * self.count() as f64).ceil() as u64, 0);
        let reached = self.0.iter().position(|count| {
            seen += count;
            seen >= rank
        });
        reached.map_or(f64::NAN, |step| {
            let decade = step.saturating_sub(10) / STEPS_A_DECADE;
            let digits = step - decade * STEPS_A_DECADE;
            digits as f64 * 10_f64.powi(decade as i32) / f64::from(TICKS_A_MS)
        })
    }
}

#[cfg(test)]
pub(super) mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::load::Latencies;

    pub fn some_wait(random: &mut ChaCha8Rng) -> Duration {
        Duration::from_micros(10_f64.powf(random.random_range(3.0..7.0)) as u64)
    }

    #[test]
    fn a_quantile_is_never_flattering_and_at_most_a_tenth_too_high() {
        let random = &mut ChaCha8Rng::seed_from_u64(2);
        let waits = Vec::from_iter((0..1000).map(|_| some_wait(random)));
        let mut histogram = Histogram::default();
        waits.iter().for_each(|&it| histogram.add(it));
        let exact = Latencies::new(waits);
        for fraction in (1..=100).map(|it| f64::from(it) / 100.0) {
            let ratio = histogram.quantile_ms(fraction) / exact.quantile(fraction);
            assert!((0.999_999..=1.1).contains(&ratio), "{fraction}: {ratio}");
        }
    }
}
