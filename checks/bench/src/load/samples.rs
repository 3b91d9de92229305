//! What each operation took.

use std::time::Duration;

use candor_client::message::MessageId;
use tokio::time::Instant;

use super::UserId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Deliver,
    Open,
}

#[derive(Debug)]
pub struct Sample {
    pub operation: Operation,
    pub user: UserId,
    /// Latency counts from here, however late the operation really began.
    pub intended: Instant,
    pub ended: Instant,
    pub outcome: Result<MessageId, String>,
}

/// In milliseconds.
pub struct Latencies(Vec<f64>);

impl Latencies {
    pub fn of<'a>(samples: impl Iterator<Item = &'a Sample>) -> Self {
        Self::new(samples.map(|sample| sample.ended - sample.intended))
    }

    pub fn new(times: impl IntoIterator<Item = Duration>) -> Self {
        let mut all: Vec<_> = times.into_iter().map(|it| it.as_secs_f64() * 1e3).collect();
        all.sort_by(f64::total_cmp);
        Self(all)
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// By nearest rank. With no samples it is NaN, which is within no limit.
    pub fn quantile(&self, fraction: f64) -> f64 {
        let rank = (fraction * self.0.len() as f64).ceil() as usize;
        self.0.get(rank.max(1) - 1).copied().unwrap_or(f64::NAN)
    }
}
