//! Turns a distance in the log into a time, for the operator.

use std::collections::VecDeque;
use std::time::Duration;

use candor_store::Position;

use super::Active;
use super::feed::{Feed, GATHER_FOR};
use crate::context::Context;
use crate::{NodeId, PassiveStatus};

const SAMPLE_EVERY: Duration = Duration::from_millis(20);
const MAX_SAMPLES: usize = 512;
const STALLED_AFTER: Duration = Duration::from_secs(1);

/// When the log first went beyond each of some positions.
pub(super) struct LagClock {
    samples: VecDeque<(Position, Duration)>,
    end: Position,
}

impl LagClock {
    pub fn new(now: Duration) -> Self {
        Self {
            samples: [(Position(0), now)].into(),
            end: Position(0),
        }
    }

    pub fn observe(&mut self, end: Position, now: Duration) {
        let is_due = self
            .samples
            .back()
            .is_none_or(|&(_, at)| now >= at + SAMPLE_EVERY);
        if end > self.end && is_due {
            if self.samples.len() == MAX_SAMPLES {
                // Thin out the older half, where precision matters least.
                let mut index = 0;
                self.samples.retain(|_| {
                    index += 1;
                    index % 2 == 1 || index > MAX_SAMPLES / 2
                });
            }
            self.samples.push_back((self.end, now));
        }
        self.end = end;
    }

    /// How long ago the first record after `position` was written.
    pub fn lag(&self, position: Position, now: Duration) -> Duration {
        if position >= self.end {
            return Duration::ZERO;
        }
        let after = self.samples.partition_point(|&(from, _)| from <= position);
        now.saturating_sub(self.samples[after.saturating_sub(1)].1)
    }
}

impl Active {
    /// How far the slowest passive that is keeping up is behind, by more than it is meant to be.
    /// A suspect's lag is its own doing, and must not slow down this node's repairs.
    pub fn lag(&self, cx: &Context) -> Duration {
        let keeping_up = self.feeds.iter().filter(|(_, feed)| feed.keeps_up(cx));
        let keeping_up = keeping_up.filter(|&(&node, _)| !cx.suspects(node));
        let lags = keeping_up.filter_map(|(&node, feed)| {
            let lag = self.lag.lag(feed.durable()?, cx.now);
            Some(match self.dispatch.is_standby(node) {
                true => lag.saturating_sub(GATHER_FOR),
                false => lag,
            })
        });
        lags.max().unwrap_or_default()
    }

    pub fn is_stalled(&self, cx: &Context) -> bool {
        (self.is_alone(cx) && !self.goes_on_alone(cx))
            || self.lag.lag(cx.store.committed(), cx.now) >= STALLED_AFTER
    }

    pub fn passives(&self, cx: &Context) -> Vec<PassiveStatus> {
        let status = |(&node, feed): (&NodeId, &Feed)| {
            let durable = feed.durable()?;
            Some(PassiveStatus {
                node,
                lag_bytes: cx.store.end().position - durable,
                lag: self.lag.lag(durable, cx.now),
                is_acker: feed.keeps_up(cx)
                    && feed.is_listed_in(&self.assignment)
                    && (cx.coordinator.proposal()).is_none_or(|it| feed.is_listed_in(it)),
            })
        };
        self.feeds.iter().filter_map(status).collect()
    }
}
