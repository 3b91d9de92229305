//! Phrases that the API's sentences and the commands share.

use candor_replica::NodeId;

pub fn name_nodes(nodes: &[NodeId]) -> String {
    let names: Vec<_> = nodes.iter().map(|node| format!("node {node}")).collect();
    names.join(", ")
}

/// For a noun whose plural ends in "s".
pub fn count(number: u64, noun: &str) -> String {
    let ending = if number == 1 { "" } else { "s" };
    format!("{} {noun}{ending}", indicatif::HumanCount(number))
}
