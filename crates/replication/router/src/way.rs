//! Which way to try next, in search of a database's active copy.
//!
//! In a partial partition the active may be working, yet out of this node's reach. Nothing will
//! replace it, so calls go by way of a node that can reach both.

use candor_replica::NodeId;

/// The copies within reach may be cut off from the active too. So one in so many tries goes through another node.
const TRIES_PER_DETOUR: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Way {
    pub to: NodeId,
    /// The node that passes the call on.
    pub through: Option<NodeId>,
}

impl Way {
    pub fn direct(to: NodeId) -> Self {
        Self { to, through: None }
    }
}

pub(crate) struct Surroundings<'a, Up: Fn(NodeId) -> bool> {
    pub me: NodeId,
    pub nodes: &'a [NodeId],
    pub copies: &'a [NodeId],
    /// The active, by the coordinator's record.
    pub recorded: Option<NodeId>,
    /// How many ways this call has tried.
    pub tries: usize,
    pub is_up: Up,
    /// Not to be tried, unless as the active that a copy has named.
    pub is_shunned: &'a dyn Fn(NodeId) -> bool,
}

impl<Up: Fn(NodeId) -> bool> Surroundings<'_, Up> {
    /// `hint` is the copy that the one at the end of the `last` way pointed to.
    pub fn next_way(&self, last: Way, hint: Option<NodeId>) -> Way {
        let messenger = last.through.unwrap_or(last.to);
        match hint.filter(|hint| self.copies.contains(hint)) {
            Some(to) if (self.is_up)(to) => Way::direct(to),
            Some(to) if messenger != self.me => Way {
                to,
                through: Some(messenger),
            },
            _ => self.next_copy(last),
        }
    }

    fn next_copy(&self, last: Way) -> Way {
        let is_usable = |node: NodeId| (self.is_up)(node) && !(self.is_shunned)(node);
        let is_peer_up = |node: &NodeId| *node != self.me && is_usable(*node);
        if !self.copies.iter().any(is_peer_up)
            && let Some(to) = self.recorded.filter(|&active| active != self.me)
            && let Some(through) = in_turn(self.nodes, last.through).find(is_peer_up)
        {
            let through = Some(through);
            return Way { to, through };
        }
        if self.tries.is_multiple_of(TRIES_PER_DETOUR)
            && let Some(to) = self.recorded.filter(|&active| !(self.is_up)(active))
        {
            let others = in_turn(self.nodes, Some(self.me)).filter(is_peer_up);
            let others = Vec::from_iter(others.filter(|it| !self.copies.contains(it)));
            if let Some(turn) = (self.tries / TRIES_PER_DETOUR).checked_rem(others.len()) {
                let through = Some(others[turn]);
                return Way { to, through };
            }
        }
        // After a failed relay, go on from the messenger, or it would be asked for ever.
        let after = last.through.unwrap_or(last.to);
        let next = in_turn(self.copies, Some(after)).find(|&node| is_usable(node));
        Way::direct(next.unwrap_or(last.to))
    }
}

/// Each of `nodes` once, starting after `last`.
fn in_turn(nodes: &[NodeId], last: Option<NodeId>) -> impl Iterator<Item = NodeId> {
    let at = nodes.iter().position(|&node| Some(node) == last);
    let skipped = at.map_or(0, |at| at + 1);
    nodes
        .iter()
        .copied()
        .cycle()
        .skip(skipped)
        .take(nodes.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODES: [NodeId; 5] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];

    /// Node 3 is asking. The copies are on 1, 2 and 3, and 1 is active.
    fn next(up: &[u32], last: Way, hint: Option<u32>) -> Way {
        next_shunning(None, up, last, hint)
    }

    fn next_shunning(suspect: Option<u32>, up: &[u32], last: Way, hint: Option<u32>) -> Way {
        let surroundings = Surroundings {
            me: NodeId(3),
            nodes: &NODES,
            copies: &NODES[..3],
            recorded: Some(NodeId(1)),
            tries: 1,
            is_up: |node: NodeId| node.0 == 3 || up.contains(&node.0),
            is_shunned: &|node| Some(node.0) == suspect,
        };
        surroundings.next_way(last, hint.map(NodeId))
    }

    fn direct(to: u32) -> Way {
        Way::direct(NodeId(to))
    }

    fn relayed(to: u32, through: u32) -> Way {
        Way {
            to: NodeId(to),
            through: Some(NodeId(through)),
        }
    }

    #[test]
    fn an_active_out_of_reach_is_called_through_the_copy_that_named_it() {
        assert_eq!(next(&[2], direct(1), None), direct(2));
        assert_eq!(next(&[2], direct(2), Some(1)), relayed(1, 2));
    }

    #[test]
    fn an_active_within_reach_is_called_directly() {
        assert_eq!(next(&[1, 2], direct(2), Some(1)), direct(1));
        assert_eq!(next(&[1, 2], relayed(1, 2), Some(2)), direct(2));
    }

    #[test]
    fn a_failed_relay_does_not_hide_the_other_copies() {
        assert_eq!(next(&[2], relayed(1, 2), None), direct(3));
    }

    #[test]
    fn with_no_copy_within_reach_the_other_nodes_relay_in_turn() {
        assert_eq!(next(&[4, 5], direct(1), None), relayed(1, 4));
        assert_eq!(next(&[4, 5], relayed(1, 4), None), relayed(1, 5));
        assert_eq!(next(&[4, 5], relayed(1, 5), None), relayed(1, 4));
    }

    #[test]
    fn other_nodes_relay_too_if_the_copies_within_reach_know_of_no_active() {
        let mut last = direct(1);
        let ways = Vec::from_iter((1..=2 * TRIES_PER_DETOUR).map(|tries| {
            let surroundings = Surroundings {
                me: NodeId(3),
                nodes: &NODES,
                copies: &NODES[..3],
                recorded: Some(NodeId(1)),
                tries,
                is_up: |node| node != NodeId(1),
                is_shunned: &|_| false,
            };
            last = surroundings.next_way(last, None);
            last
        }));
        for way in [direct(2), direct(3), relayed(1, 4), relayed(1, 5)] {
            assert!(ways.contains(&way), "{ways:?}");
        }
    }

    #[test]
    fn a_suspect_does_not_relay_but_is_called_if_it_is_the_active() {
        assert_eq!(
            next_shunning(Some(2), &[2, 4], direct(1), None),
            relayed(1, 4)
        );
        assert_eq!(
            next_shunning(Some(1), &[1, 2], direct(2), Some(1)),
            direct(1)
        );
    }

    #[test]
    fn a_hint_at_a_node_without_a_copy_is_ignored() {
        assert_eq!(next(&[1, 2, 4], direct(1), Some(4)), direct(2));
    }
}
