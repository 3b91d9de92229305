//! Whether an operator may take a node out, for good or for a moment.

use std::collections::{BTreeMap, BTreeSet};

use candor_disk::DatabaseId;
use candor_replica::NodeId;

use crate::tally::Tally;
use crate::{COPIES, Fleet, Spread};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DrainRefusal {
    #[error("there is no node {0}")]
    UnknownNode(NodeId),
    #[error(
        "each database needs {COPIES} nodes for its copies, and only {0} would be left that are \
         up, well and not draining"
    )]
    TooFewNodes(usize),
    #[error(
        "each database needs {COPIES} racks for its copies, and only {0} would be left with a \
         node that is up, well and not draining"
    )]
    TooFewRacks(usize),
    #[error(
        "a site would be left without a node that is up, well and not draining. To give up a \
         whole site, see `candor site gone`"
    )]
    LastOfSite,
    #[error("no node in a suitable rack or site has room for a copy of database {0}")]
    NoRoom(DatabaseId),
}

/// Whether the copies on `node`, and on the nodes that are draining already, all have a place to go.
pub fn check_drain(fleet: &Fleet, node: NodeId) -> Result<(), DrainRefusal> {
    let mut fleet = fleet.clone();
    let drained = fleet.nodes.iter_mut().find(|it| it.id == node);
    drained.ok_or(DrainRefusal::UnknownNode(node))?.is_draining = true;
    let left = || fleet.nodes.iter().filter(|it| it.takes_copies());
    let racks = BTreeSet::from_iter(left().map(|it| it.rack)).len();
    match left().count() {
        nodes if nodes < COPIES => return Err(DrainRefusal::TooFewNodes(nodes)),
        _ if racks < COPIES => return Err(DrainRefusal::TooFewRacks(racks)),
        _ => {}
    }
    let mut tally = Tally::new(&fleet);
    let sites = BTreeSet::from_iter(left().map(|it| it.site)).len();
    match tally.spread {
        Spread::OverThreeSites if sites < COPIES => return Err(DrainRefusal::LastOfSite),
        Spread::OverTwoSites if sites < 2 => return Err(DrainRefusal::LastOfSite),
        _ => {}
    }
    for number in 0..fleet.databases.len() {
        let copies = tally.placed[number].into_iter().flat_map(|it| it.copies);
        for from in copies.filter(|&it| fleet.nodes[it].is_draining) {
            let to = tally.target(number, from, None, u32::MAX);
            let to = to.map_err(|_| DrainRefusal::NoRoom(DatabaseId(number as u32)))?;
            tally.shift(number, from, to);
        }
    }
    Ok(())
}

/// A database that might stop with the node, or be left in one rack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StopRisk {
    #[error("database {0} would be left to rely on node {1}, whose copy is not healthy")]
    UnhealthyCopy(DatabaseId, NodeId),
    #[error(
        "database {0} would be left on nodes {1} and {2}, which share a rack; see `candor fleet`"
    )]
    OneRack(DatabaseId, NodeId, NodeId),
}

/// None, if each database with a copy on `node` has two healthy copies elsewhere, in two racks.
/// Racks do not count in a fleet that has too few of them for its copies ever to part.
pub fn stop_risks(fleet: &Fleet, node: NodeId) -> Vec<StopRisk> {
    let racks = BTreeMap::from_iter(fleet.nodes.iter().map(|it| (it.id, it.rack)));
    let can_part = BTreeSet::from_iter(racks.values()).len() >= COPIES;
    let databases = (0..).map(DatabaseId).zip(&fleet.databases);
    (databases.filter(|(_, it)| it.copies.contains(&node)))
        .filter_map(|(database, it)| {
            let copies = it.copies.into_iter().zip(it.is_healthy);
            match Vec::from_iter(copies.filter(|it| it.0 != node))[..] {
                [(other, false), _] | [_, (other, false)] => {
                    Some(StopRisk::UnhealthyCopy(database, other))
                }
                [(one, _), (other, _)] if can_part && racks.get(&one) == racks.get(&other) => {
                    Some(StopRisk::OneRack(database, one, other))
                }
                _ => None,
            }
        })
        .collect()
}
