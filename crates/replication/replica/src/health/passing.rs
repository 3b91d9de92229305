//! Tells stalls that visit the whole fleet from one node's sickness.
//!
//! On crowded hosts each machine stalls now and then. Moving its actives gains nothing: the stall is
//! soon over, and their new nodes stall as often. Every node hears every vote, so each knows what
//! stalls the fleet has lately had. A suspect keeps its actives until its own is clearly worse.
//!
//! The measure is the third worst of those. However large and noisy a fleet is, a new stall is then
//! seldom among the worst three, so the rate of needless moves follows only from the memory's length.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::gauges::millis;
use super::{Suspicion, Symptom};
use crate::NodeId;

const REMEMBER_FOR: Duration = Duration::from_secs(1800);
const MAX_REMEMBERED: usize = 4096;
/// Stalls are common once so many other nodes have had one.
const STALLS_TO_BE_COMMON: usize = 3;
/// Stalls that began closer together may have had one cause, such as a lost rack's clients.
const SEPARATE_AFTER: Duration = Duration::from_secs(10);
const TIMES_WORSE_THAN_COMMON: u32 = 2;
/// One wait can be seen at two ticks.
const LENGTH_SLACK_MS: u32 = 100;
/// Whatever the fleet has seen, nothing worse is excused, or is remembered as a stall.
const WORST_STALL: Severity = Severity {
    length_ms: 60_000,
    wait_ms: 1_000,
};

#[derive(Clone, Copy, Default)]
struct Severity {
    /// From the start of the suspicion until the symptom was last seen.
    length_ms: u32,
    /// The longest that its voters have told of.
    wait_ms: u32,
}

#[derive(Clone, Copy)]
struct Stall {
    node: NodeId,
    began_at: Duration,
    severity: Severity,
}

#[derive(Default)]
pub(super) struct PassingStalls {
    /// Each with what is excused in it, if stalls are common.
    present: BTreeMap<NodeId, (Stall, Option<Severity>)>,
    past: VecDeque<Stall>,
}

impl Severity {
    fn is_within(self, limit: Self) -> bool {
        self.length_ms <= limit.length_ms && self.wait_ms <= limit.wait_ms
    }
}

impl PassingStalls {
    /// Returns whether a suspect has lost its excuse.
    pub fn note(&mut self, now: Duration, suspects: &BTreeMap<NodeId, Suspicion>) -> bool {
        let is_stall = |it: &Suspicion| {
            matches!(
                it.evidence.symptom,
                Symptom::Processor | Symptom::Link | Symptom::Disk
            )
        };
        let excused = Vec::from_iter(self.present.keys().copied().filter(|&it| self.may_pass(it)));
        let ended = self
            .present
            .extract_if(.., |node, _| !suspects.get(node).is_some_and(is_stall));
        let ended = ended.map(|(_, (stall, _))| stall);
        (self.past).extend(ended.filter(|it| it.severity.is_within(WORST_STALL)));
        while self.past.len() > MAX_REMEMBERED {
            self.past.pop_front();
        }
        for (&node, suspicion) in suspects.iter().filter(|it| is_stall(it.1)) {
            let (stall, _) = self.present.entry(node).or_insert_with(|| {
                self.past.retain(|it| now < it.began_at + REMEMBER_FOR);
                let stall = Stall {
                    node,
                    began_at: now,
                    severity: Severity::default(),
                };
                (stall, excuse(&self.past, node))
            });
            let Severity { length_ms, wait_ms } = &mut stall.severity;
            *length_ms = millis(suspicion.seen_at.saturating_sub(stall.began_at)).max(*length_ms);
            *wait_ms = suspicion.evidence.measured.max(*wait_ms);
        }
        excused.into_iter().any(|it| !self.may_pass(it))
    }

    /// Whether stalls are common, and that suspect's has been not much worse than they are.
    pub fn may_pass(&self, suspect: NodeId) -> bool {
        (self.present.get(&suspect))
            .is_some_and(|(stall, excuse)| excuse.is_some_and(|it| stall.severity.is_within(it)))
    }
}

/// A node's own stalls excuse nothing: one noisy machine among quiet ones should lose its actives.
fn excuse(past: &VecDeque<Stall>, suspect: NodeId) -> Option<Severity> {
    let common = |figure: fn(Severity) -> u32| {
        let mut others = Vec::from_iter(past.iter().filter(|it| it.node != suspect));
        others.sort_by_key(|it| Reverse(figure(it.severity)));
        let mut worst: Vec<&Stall> = Vec::new();
        for stall in others {
            let is_separate = |it: &&Stall| {
                it.node != stall.node && it.began_at.abs_diff(stall.began_at) >= SEPARATE_AFTER
            };
            if worst.iter().all(is_separate) {
                worst.push(stall);
            }
            if worst.len() == STALLS_TO_BE_COMMON {
                return Some(figure(stall.severity) * TIMES_WORSE_THAN_COMMON);
            }
        }
        None
    };
    Some(Severity {
        length_ms: (common(|it| it.length_ms)? + LENGTH_SLACK_MS).min(WORST_STALL.length_ms),
        wait_ms: common(|it| it.wait_ms)?.min(WORST_STALL.wait_ms),
    })
}
