//! Where the copies of databases start that are added to a running fleet.

use candor_replica::NodeId;

use crate::first::scramble;
use crate::tally::{Placed, Tally};
use crate::{COPIES, Fleet};

/// The preferred active comes first. Each new database is taken to need `log_bytes`, and its share of
/// the mail. `None` if fewer than three racks, or too few sites, have a node that can take one.
pub fn place_new(fleet: &Fleet, count: usize, log_bytes: u64) -> Option<Vec<[NodeId; COPIES]>> {
    let mail = fleet
        .databases
        .iter()
        .map(|it| it.bytes.saturating_sub(log_bytes));
    let bytes = log_bytes + mail.sum::<u64>() / (fleet.databases.len() + count).max(1) as u64;
    let mut tally = Tally::new(fleet);
    let place = |number: usize| {
        let mut chosen: Vec<usize> = Vec::new();
        while chosen.len() < COPIES {
            let is_allowed = |&node: &usize| {
                tally.node(node).takes_copies()
                    && tally.room_bytes[node] > bytes
                    && (tally.spread)
                        .crowding(tally.node(node), chosen.iter().map(|&it| tally.node(it)))
                        .is_none()
            };
            let cost = |&node: &usize| {
                let strangers = || chosen.iter().filter(|&&it| tally.shared(it, node) == 0);
                let excess = strangers()
                    .filter(|&&it| tally.has_most_partners(it) || tally.has_most_partners(node));
                (
                    excess.count(),
                    tally.copies[node],
                    strangers().count(),
                    scramble(number, node),
                )
            };
            chosen.push((0..fleet.nodes.len()).filter(is_allowed).min_by_key(cost)?);
        }
        chosen.sort_by_key(|&it| tally.actives[it]);
        let (preferred, copies) = (chosen[0], [chosen[0], chosen[1], chosen[2]]);
        tally.count(Placed { copies, preferred }, 1);
        copies.iter().for_each(|&it| tally.room_bytes[it] -= bytes);
        Some(copies.map(|it| tally.node(it).id))
    };
    (fleet.databases.len()..).take(count).map(place).collect()
}
