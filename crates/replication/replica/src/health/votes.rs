//! Every node's vote, as last heard.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Evidence, Suspicion};
use crate::NodeId;

/// One vote may be about a single bad link, or come from a node that is sick itself.
const VOTES_FOR_SUSPICION: usize = 2;
const FORGET_AFTER: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Vote {
    pub against: NodeId,
    pub evidence: Evidence,
    pub seen_ms_ago: u32,
}

/// By voter, with the time of hearing.
#[derive(Default)]
pub(super) struct Votes(BTreeMap<NodeId, (Vote, Duration)>);

impl Votes {
    pub fn hear(&mut self, now: Duration, voter: NodeId, vote: Option<Vote>) {
        match vote {
            Some(vote) => self.0.insert(voter, (vote, now)),
            None => self.0.remove(&voter),
        };
    }

    pub fn count(&mut self, now: Duration) -> BTreeMap<NodeId, Suspicion> {
        self.0.retain(|_, (_, at)| now < *at + FORGET_AFTER);
        let mut by_accused = BTreeMap::<_, Vec<_>>::new();
        for (&voter, &(vote, heard_at)) in &self.0 {
            let seen_at = heard_at.saturating_sub(Duration::from_millis(vote.seen_ms_ago.into()));
            (by_accused.entry(vote.against).or_default()).push((seen_at, voter, vote.evidence));
        }
        let suspects = by_accused.into_iter().filter_map(|(node, mut votes)| {
            let voters = votes.iter().map(|&(_, voter, _)| voter).collect();
            let evidence = votes.iter().map(|it| it.2).min_by_key(|it| it.symptom)?;
            votes.sort_by_key(|&(seen_at, ..)| std::cmp::Reverse(seen_at));
            let suspicion = Suspicion {
                evidence,
                voters,
                seen_at: votes.get(VOTES_FOR_SUSPICION - 1)?.0,
            };
            Some((node, suspicion))
        });
        suspects.collect()
    }
}
