//! Evens out the copies, their bytes, and then the actives. It waits while a node with copies is down.

use std::cmp::Reverse;

use candor_disk::DatabaseId;

use crate::Node;
use crate::actives::even_out;
use crate::plan::{Planner, Reason};

pub(crate) fn plan(planner: &mut Planner) {
    let fleet = planner.tally.fleet;
    let mut nodes = fleet.nodes.iter().zip(&planner.tally.copies);
    if nodes.any(|(node, &copies)| !node.is_up() && copies > 0)
        || fleet.databases.iter().any(|it| it.active.is_none())
    {
        return;
    }
    let mut has_moved: Vec<_> = (fleet.databases.iter().map(|it| it.moving.is_some())).collect();
    let mut open: Vec<_> = (0..fleet.nodes.len()).collect();
    open.retain(|&node| fleet.nodes[node].takes_copies());
    let takers = open.clone();
    while fleet.is_rebalancing
        && !planner.is_fleet_busy()
        && let Some(&to) = open.iter().min_by_key(|&&it| planner.tally.copies[it])
    {
        match best_move_to(planner, to, &has_moved) {
            Some((number, from)) => {
                has_moved[number] = true;
                planner.add(number, from, to, Reason::Rebalance);
            }
            None => open.retain(|&node| node != to),
        }
    }
    // While copies move, what a node has says little of what it will have.
    if fleet.is_rebalancing && planner.in_motion == 0 {
        crate::swaps::plan(planner, takers, &mut has_moved);
    }
    if planner.in_motion == 0 {
        even_out_actives(planner);
        // A node that is unwell for a moment is still to get its share.
        let is_awaited = |node: &Node| {
            !node.takes_copies()
                && !node.is_draining
                && !node.has_been_unwell_for(planner.policy.rebuild_after)
        };
        planner.plan.is_balanced = planner.plan.prefer.is_empty()
            && !(fleet.is_rebalancing && fleet.nodes.iter().any(is_awaited));
    }
}

/// Each such move lowers the sum of the squares of the nodes' copies, so rebalancing ends.
fn best_move_to(planner: &Planner, to: usize, has_moved: &[bool]) -> Option<(usize, usize)> {
    let tally = &planner.tally;
    let is_fuller = |node: usize| tally.copies[node] >= tally.copies[to] + 2;
    if !planner.may_receive(tally.node(to).id) || !(0..tally.copies.len()).any(is_fuller) {
        return None;
    }
    let mut best = None;
    for (number, placed) in tally.placed.iter().enumerate() {
        let Some(placed) = placed.filter(|it| !has_moved[number] && !it.copies.contains(&to))
        else {
            continue;
        };
        for from in placed.copies.into_iter().filter(|&it| is_fuller(it)) {
            if best.is_some_and(|(fullest, _, _, _)| Reverse(tally.copies[from]) > fullest)
                || tally.is_crowded(&placed, from, to)
                || !tally.has_room(number, to)
                || tally.excess_partners(&placed, from, to) > 0
                || !planner.may_send(&tally.fleet.databases[number])
            {
                continue;
            }
            let added = tally.added_copysets(&placed, from, to);
            let cost = (Reverse(tally.copies[from]), added, number, from);
            best = Some(best.map_or(cost, |best| cost.min(best)));
        }
    }
    best.map(|(_, _, number, from)| (number, from))
}

fn even_out_actives(planner: &mut Planner) {
    let tally = &planner.tally;
    let placed = || {
        let all = (0..).zip(&tally.placed);
        let known = all.filter_map(|(id, it)| Some((id, (*it)?)));
        known.filter(|(_, it)| tally.lone_copy(it).is_none())
    };
    let copies: Vec<_> = placed().map(|(_, it)| it.copies).collect();
    let mut actives: Vec<_> = placed().map(|(_, it)| it.preferred).collect();
    let may_lead = tally.fleet.nodes.iter().map(|node| node.takes_copies());
    even_out(&copies, &mut actives, &Vec::from_iter(may_lead));
    for ((id, placed), active) in placed().zip(actives) {
        if active != placed.preferred {
            (planner.plan.prefer).push((DatabaseId(id), tally.node(active).id));
        }
    }
}
