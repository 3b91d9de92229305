//! The best log that the copies hold between them.
//!
//! Each copy's unbroken log is a true log. Islands extend one: a hole in one copy's log may be
//! filled from another's, and then the records beyond it count again.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use candor_store::{Epoch, Position, Record, Run};

use super::Heard;

/// The best log by last epoch, then length. It goes back as far as the standings tell.
///
/// An unpublished epoch that has only its opening record ranks as the log that it was opened on.
/// Nothing was committed in it, and if the coordinator has been restored since, the promises that
/// fenced the old active may have been forgotten, and mail saved in the older epoch after all.
pub(super) fn best(heard: &Heard, published: Epoch) -> Vec<Run> {
    best_with(heard, &[], published)
}

/// The same, with the log that stand-ins hold. It counts like islands.
pub(super) fn best_with(heard: &Heard, on_stand_ins: &[Run], published: Epoch) -> Vec<Run> {
    let reached = reach(heard, on_stand_ins);
    let chains = reached.values().map(|&tip| ancestry(&reached, tip));
    // Among equals the last wins, so an opening record is cut only for a log that has more.
    chains
        .max_by_key(|chain| rank(chain, published))
        .unwrap_or_default()
}

/// Whether one log would be adopted before another.
pub fn outranks(one: &[Run], other: &[Run], published: Epoch) -> bool {
    rank(one, published) > rank(other, published)
}

pub(super) fn rank(log: &[Run], published: Epoch) -> Option<(Epoch, Position)> {
    let counts = |run: &&Run| run.epoch <= published || !is_only_opened(run);
    log.iter().rfind(counts).map(|run| (run.epoch, run.end))
}

pub(crate) fn is_only_opened(run: &Run) -> bool {
    run.end - run.start <= Record::EMPTY_BYTES
}

/// How far each epoch can be followed.
fn reach(heard: &Heard, on_stand_ins: &[Run]) -> BTreeMap<Epoch, Run> {
    let mut reached = BTreeMap::<Epoch, Run>::new();
    let mut standings: Vec<_> = heard.values().collect();
    standings.sort_by_key(|standing| Reverse(standing.log_end()));
    for run in standings.into_iter().flat_map(|standing| &standing.runs) {
        let known = reached.entry(run.epoch).or_insert(*run);
        // They start apart only if a restored coordinator has given the epoch out twice.
        let is_better = match run.start == known.start {
            true => run.end > known.end,
            false => is_only_opened(known) && !is_only_opened(run),
        };
        if is_better {
            *known = *run;
        }
    }

    // In this order, whatever an island depends on has been settled before it.
    let mut islands: Vec<_> = heard
        .values()
        .flat_map(|standing| &standing.islands)
        .chain(on_stand_ins)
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
    reached
}

fn ancestry(reached: &BTreeMap<Epoch, Run>, tip: Run) -> Vec<Run> {
    let mut chain = vec![tip];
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
