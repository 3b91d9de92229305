//! Evens out the nodes' bytes. Two nodes swap a large copy for a small one, so the counts stay even.

use std::cmp::Reverse;

use crate::plan::{Planner, Reason};

/// A swap moves two whole copies. It is not worth that for a gap below either of these.
const MIN_GAP_BYTES: u64 = 1 << 30;
const MIN_GAP_PERCENT: u64 = 5;

/// `nodes` are those that take copies. Each swap lowers the sum of the squares of their bytes, so this ends.
pub(crate) fn plan(planner: &mut Planner, mut nodes: Vec<usize>, has_moved: &mut [bool]) {
    nodes.sort_by_key(|&it| planner.tally.bytes[it]);
    while !planner.is_fleet_busy()
        && let Some(full) = nodes.pop()
    {
        let with = |(index, &light): (usize, &usize)| {
            Some((index, best_swap(planner, full, light, has_moved)?))
        };
        if let Some((index, [large, small])) = nodes.iter().enumerate().find_map(with)
            && planner.may_begin_both([(large, nodes[index]), (small, full)])
        {
            let light = nodes.remove(index);
            (has_moved[large], has_moved[small]) = (true, true);
            planner.add(large, full, light, Reason::Rebalance);
            planner.add(small, light, full, Reason::Rebalance);
        }
    }
}

/// The database that leaves `full`, and the one that leaves `light`.
fn best_swap(
    planner: &Planner,
    full: usize,
    light: usize,
    has_moved: &[bool],
) -> Option<[usize; 2]> {
    let tally = &planner.tally;
    let gap = tally.bytes[full].saturating_sub(tally.bytes[light]);
    let least_gap = MIN_GAP_BYTES.max(tally.bytes[full] / 100 * MIN_GAP_PERCENT);
    if gap <= least_gap {
        return None;
    }
    let movable = |from: usize, to: usize| {
        let may_move = |&number: &usize| {
            tally.placed[number].is_some_and(|placed| {
                placed.copies.contains(&from)
                    && !has_moved[number]
                    && !placed.copies.contains(&to)
                    && !tally.is_crowded(&placed, from, to)
                    && tally.has_room(number, to)
                    && tally.excess_partners(&placed, from, to) == 0
            })
        };
        Vec::from_iter((0..tally.placed.len()).filter(may_move))
    };
    let (leaving, coming) = (movable(full, light), movable(light, full));
    let bytes = |number: usize| tally.fleet.databases[number].bytes;
    let gain = |&[large, small]: &[usize; 2]| {
        gap.saturating_sub(gap.abs_diff(2 * bytes(large).saturating_sub(bytes(small))))
    };
    let swaps = leaving
        .iter()
        .flat_map(|&large| coming.iter().map(move |&small| [large, small]));
    (swaps.filter(|it| gain(it) > least_gap / 2)).max_by_key(|it| (gain(it), Reverse(bytes(it[0]))))
}
