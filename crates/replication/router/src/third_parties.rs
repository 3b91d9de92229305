//! Who must hear of a commit before its client does: `journal/bugs/two-forgetful-disks-went-on-in-silence.md`.
//!
//! Two disks hold a commit. If both forget it, the database waits only if somebody else knows its
//! position. So a node that has a copy confirms a change once three nodes know that, or the coordinator
//! does. It goes on without them only when each has failed. A node without a copy is such a party itself.

use std::time::Duration;

use candor_replica::NodeId;

use crate::{Links, PendingCall, Route};

/// A party that has not answered by then has failed. A silent link and a call to the coordinator end sooner.
pub const THIRD_PARTY_TIMEOUT: Duration = Duration::from_secs(2);
/// Nodes are asked first, so that a healthy cluster's changes do not fill the coordinator.
const HEAD_START_OF_NODES: Duration = Duration::from_millis(7);
/// While a copy is out, the coordinator is asked first, since its note outlasts a crash of all nodes.
const HEAD_START_OF_COORDINATOR: Duration = Duration::from_millis(250);
const MAX_NODES_ASKED: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Party {
    Node(NodeId),
    Coordinator,
}

/// One reply's wait. The parties are told in two rounds.
#[derive(Debug)]
pub struct ThirdParties {
    /// How many more nodes must hear, unless the coordinator does.
    missing: usize,
    awaited: Vec<Party>,
    second_round: Vec<Party>,
    /// When the second round begins, unless a party of the first fails sooner.
    pub head_start: Duration,
}

impl Route {
    /// For a call that has succeeded on a node with a copy. `None` if it has changed nothing that a client sees.
    pub fn third_parties(&self, call: &PendingCall, links: Links) -> Option<ThirdParties> {
        let active = call.changed_by()?;
        let missing = if active == self.me { 2 } else { 1 };
        let others = (links.nodes.iter().copied()).filter(|it| ![self.me, active].contains(it));
        let mut nodes = Vec::from_iter(others.filter(|&it| (links.is_up)(it)));
        nodes.sort_by_cached_key(|it| ((links.is_suspect)(*it), !self.copies.contains(it)));
        nodes.truncate(MAX_NODES_ASKED);

        let is_copy_out = self.assignment().is_some_and(|it| it.ackers.len() < 2)
            || !self.copies.iter().all(|&it| (links.is_up)(it));
        let needs_suspect = nodes.iter().take(missing).any(|&it| (links.is_suspect)(it));
        let mut awaited = Vec::from_iter(nodes.into_iter().map(Party::Node));
        let (place, first_round, head_start) = match is_copy_out || awaited.len() < missing {
            true => (0, 1, HEAD_START_OF_COORDINATOR),
            false => (
                missing,
                missing + usize::from(needs_suspect),
                HEAD_START_OF_NODES,
            ),
        };
        awaited.insert(place, Party::Coordinator);
        Some(ThirdParties {
            missing,
            second_round: awaited.split_off(first_round),
            awaited,
            head_start,
        })
    }
}

impl ThirdParties {
    /// Call it before any has answered.
    pub fn first_round(&self) -> Vec<Party> {
        self.awaited.clone()
    }

    /// Returns those to tell now. A second call returns nobody.
    pub fn begin_second_round(&mut self) -> Vec<Party> {
        self.awaited.extend(&self.second_round);
        std::mem::take(&mut self.second_round)
    }

    /// Returns those to tell now.
    pub fn take_answer(&mut self, party: Party, has_heard: bool) -> Vec<Party> {
        let Some(place) = self.awaited.iter().position(|it| *it == party) else {
            return Vec::new();
        };
        self.awaited.remove(place);
        match (has_heard, party) {
            (false, _) => return self.begin_second_round(),
            (true, Party::Node(_)) => self.missing = self.missing.saturating_sub(1),
            (true, Party::Coordinator) => self.missing = 0,
        }
        Vec::new()
    }

    /// Enough have heard, or all that can. A node that has failed may be a holder, so one other may do.
    pub fn may_reply(&self) -> bool {
        self.missing == 0 || (self.awaited.is_empty() && self.second_round.is_empty())
    }
}
