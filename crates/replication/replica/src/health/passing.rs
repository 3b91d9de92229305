//! Tells stalls that visit the whole fleet from one node's sickness.
//!
//! On crowded hosts each machine stalls now and then. Moving its actives gains nothing: the stall is
//! over by then, and their new nodes stall as often.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Suspicion, Symptom};
use crate::NodeId;

/// A symptom that is last seen this soon after the suspicion began was a passing stall.
const PASSES_WITHIN: Duration = Duration::from_secs(2);
const REMEMBER_FOR: Duration = Duration::from_secs(900);
/// Stalls are common once so many other nodes have had one, and also this part of the fleet.
const MIN_STALLED_NODES: usize = 3;
const STALLED_ONE_IN: usize = 4;

#[derive(Default)]
pub(super) struct PassingStalls {
    /// When each present suspicion began, and when its symptom was last seen.
    present: BTreeMap<NodeId, (Duration, Duration)>,
    /// When each node last had a stall that passed.
    last: BTreeMap<NodeId, Duration>,
}

impl PassingStalls {
    pub fn note(&mut self, now: Duration, suspects: &BTreeMap<NodeId, Suspicion>) {
        let mut earlier = std::mem::take(&mut self.present);
        for (&node, suspicion) in suspects {
            let began_at = earlier.remove(&node).map_or(now, |it| it.0);
            if let Symptom::Processor | Symptom::Link | Symptom::Disk = suspicion.evidence.symptom {
                self.present.insert(node, (began_at, suspicion.seen_at));
            }
        }
        let passed = earlier.into_iter().filter(|&(_, times)| is_short(times));
        self.last.extend(passed.map(|(node, _)| (node, now)));
    }

    /// Whether stalls are common, and that suspect's has been no longer than they are.
    pub fn may_pass(&self, now: Duration, suspect: NodeId, node_count: usize) -> bool {
        let others =
            (self.last.iter()).filter(|&(&it, &at)| it != suspect && now < at + REMEMBER_FOR);
        self.present.get(&suspect).copied().is_some_and(is_short)
            && others.count() >= MIN_STALLED_NODES.max(node_count / STALLED_ONE_IN)
    }
}

fn is_short((began_at, seen_at): (Duration, Duration)) -> bool {
    seen_at < began_at + PASSES_WITHIN
}
