//! Who acts, and when.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until};

use super::UserId;

/// The user of rank `n` is chosen in proportion to `1 / n`.
#[derive(Clone)]
pub struct Zipf(Vec<(f64, UserId)>);

impl Zipf {
    /// Takes at least one user, the busiest first.
    pub fn new(users: impl Iterator<Item = UserId>) -> Self {
        Self::with_exponent(users, 1.0)
    }

    /// In proportion to `1 / n^exponent` instead.
    pub fn with_exponent(users: impl Iterator<Item = UserId>, exponent: f64) -> Self {
        let sums = users.zip(1..).scan(0.0, |sum, (user, rank)| {
            *sum += 1.0 / f64::from(rank).powf(exponent);
            Some((*sum, user))
        });
        Self(sums.collect())
    }

    pub fn choose(&self, random: &mut ChaCha8Rng) -> UserId {
        let point = random.random::<f64>() * self.0[self.0.len() - 1].0;
        self.0[self.0.partition_point(|&(sum, _)| sum < point)].1
    }
}

/// An open loop: operations start at random times that no answer can delay. Dropping it ends it.
pub struct Arrivals(JoinHandle<()>);

impl Arrivals {
    /// `next` is given the time at which its operation was meant to start.
    pub fn start<F: Future<Output = ()> + Send + 'static>(
        a_second: f64,
        seed: u64,
        mut next: impl FnMut(&mut ChaCha8Rng, Instant) -> F + Send + 'static,
    ) -> Self {
        let (mut random, mut intended) = (ChaCha8Rng::seed_from_u64(seed), Instant::now());
        Self(tokio::spawn(async move {
            loop {
                let gap = -(1.0 - random.random::<f64>()).ln() / a_second;
                intended += Duration::from_secs_f64(gap);
                sleep_until(intended).await;
                tokio::spawn(next(&mut random, intended));
            }
        }))
    }
}

impl Drop for Arrivals {
    fn drop(&mut self) {
        self.0.abort();
    }
}
