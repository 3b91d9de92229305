//! The best log that the copies hold between them.
//!
//! Each copy's unbroken log is a true log. Islands extend one: a hole in one copy's log may be
//! filled from another's, and then the records beyond it count again.

use std::collections::BTreeMap;

use candor_store::{Epoch, Position, Run};

use super::Heard;

/// The best log by last epoch, then length. It goes back as far as the standings tell.
pub(super) fn best(heard: &Heard) -> Vec<Run> {
    let mut reached = BTreeMap::<Epoch, Run>::new();
    for run in heard.values().flat_map(|standing| &standing.runs) {
        let known = reached.entry(run.epoch).or_insert(*run);
        if run.end > known.end {
            *known = *run;
        }
    }

    // In this order, whatever an island depends on has been settled before it.
    let mut islands: Vec<_> = heard
        .values()
        .flat_map(|standing| &standing.islands)
        .collect();
    islands.sort_by_key(|island| (island.epoch, island.start));
    for island in islands {
        let is_rooted = match reached.get(&island.parent) {
            Some(parent) => parent.start < island.start && island.start <= parent.end,
            None => island.parent == Epoch(0) && island.start == Position::START,
        };
        match reached.get_mut(&island.epoch) {
            Some(known) if island.start <= known.end => known.end = known.end.max(island.end),
            None if is_rooted => drop(reached.insert(island.epoch, *island)),
            _ => {}
        }
    }

    let mut chain: Vec<Run> = reached.values().next_back().copied().into_iter().collect();
    while let Some(&child) = chain.last()
        && let Some(parent) = reached
            .get(&child.parent)
            .filter(|run| run.epoch < child.epoch)
    {
        chain.push(Run {
            end: child.start,
            ..*parent
        });
    }
    chain.reverse();
    chain
}
