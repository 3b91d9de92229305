//! Who must save a commit's position before its reply: `journal/bugs/two-forgetful-disks-went-on-in-silence.md`.
//!
//! Two disks hold a commit. If both forget it, the database waits only if somebody else knows its
//! position. So the active's node holds the reply until one *group* has saved that: the third copy's
//! node, most of the stand-ins, or the coordinator.
//!
//! If all have failed, the acker's node tries the coordinator, and last of all any other node saves the
//! position. An activation hears that one only if it is up, since a dead node must not hold up a start.

use std::collections::VecDeque;
use std::time::Duration;

use candor_mail::{Operation, Request};
use candor_replica::{Holders, NodeId, STAND_IN_QUORUM, stand_ins};
use candor_store::sabotage::Sabotage;

use crate::Links;

/// A party that has not answered by then has failed. A silent link and a call to the coordinator end sooner.
pub const THIRD_PARTY_TIMEOUT: Duration = Duration::from_secs(2);
/// A node whose disk has kept it waiting for so long says at once that it cannot save a position.
pub const THIRD_PARTY_DISK_TIMEOUT: Duration = Duration::from_secs(1);
const HEAD_START: Duration = Duration::from_millis(7);
/// Longer, so that a busy fleet's changes do not fill the coordinator.
const HEAD_START_OF_STAND_INS: Duration = Duration::from_millis(100);
const MAX_OTHER_NODES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Party {
    Node(NodeId),
    Coordinator,
    /// That node writes the note, since only the active may be cut off from the coordinator.
    CoordinatorThrough(NodeId),
}

#[derive(Debug)]
struct Group {
    awaited: Vec<Party>,
    /// How many more of them must save the position.
    missing: usize,
    head_start: Duration,
    /// It needs a suspect.
    is_slow: bool,
}

impl Group {
    fn of_one(party: Party) -> Self {
        Self {
            awaited: vec![party],
            missing: 1,
            head_start: HEAD_START,
            is_slow: false,
        }
    }

    fn of_any_node(holders: &Holders, links: Links) -> Option<Self> {
        let has_no_copy = |node: &&NodeId| {
            **node != holders.active
                && Some(**node) != holders.acker
                && !holders.others.contains(node)
        };
        // Unless the acker is known, any other copy may be the second holder.
        let copies = holders.others.iter().filter(|_| holders.acker.is_some());
        let nodes = copies
            .chain(links.nodes.iter().filter(has_no_copy))
            .copied();
        let nodes = Vec::from_iter(nodes.filter(|&it| (links.is_up)(it)).take(MAX_OTHER_NODES));
        Self::of(&nodes, 1, HEAD_START, links).or_else(|| {
            Self::of(
                &holders.others,
                holders.others.len().max(1),
                HEAD_START,
                links,
            )
        })
    }

    /// `None` if too few of the `nodes` are up.
    fn of(nodes: &[NodeId], missing: usize, head_start: Duration, links: Links) -> Option<Self> {
        let up = || nodes.iter().copied().filter(|&it| (links.is_up)(it));
        (up().count() >= missing).then(|| Self {
            awaited: up().map(Party::Node).collect(),
            missing,
            head_start,
            is_slow: up().filter(|&it| !(links.is_suspect)(it)).count() < missing,
        })
    }
}

/// One reply's wait. The groups are told in turn, each when the one before is late or has failed.
#[derive(Debug)]
pub struct ThirdParties {
    told: Vec<Group>,
    untold: VecDeque<Group>,
    /// Each is told only once all before it have failed.
    last_resorts: VecDeque<Group>,
}

/// Whether it is a change whose effect a client can see.
pub fn is_visible_change(request: &Request) -> bool {
    matches!(&request.operation, Operation::Change(it) if !it.is_about_upload())
}

impl ThirdParties {
    pub fn new(holders: &Holders, links: Links) -> Self {
        let mut stand_ins = stand_ins(holders.active, links.nodes);
        stand_ins.retain(|it| Some(*it) != holders.acker && !holders.others.contains(it));
        let third = Group::of(
            &holders.others,
            holders.others.len().max(1),
            HEAD_START,
            links,
        );
        let third =
            third.filter(|_| holders.are_others_ackers || Sabotage::TellDroppedAcker.is_on());
        let stand_ins = Group::of(&stand_ins, STAND_IN_QUORUM, HEAD_START_OF_STAND_INS, links);
        let (slow, mut well): (VecDeque<_>, _) = third
            .into_iter()
            .chain(stand_ins)
            .partition(|it| it.is_slow);
        well.push_back(Group::of_one(Party::Coordinator));
        well.extend(slow);
        let through_acker = holders
            .acker
            .map(Party::CoordinatorThrough)
            .map(Group::of_one);
        Self {
            told: Vec::new(),
            untold: well,
            last_resorts: through_acker
                .into_iter()
                .chain(Group::of_any_node(holders, links))
                .collect(),
        }
    }

    /// Returns those to tell now. Call it at first, and again after each [`Self::head_start`].
    pub fn next_group(&mut self) -> Vec<Party> {
        let last_resort = || self.last_resorts.pop_front_if(|_| self.told.is_empty());
        let Some(group) = self.untold.pop_front().or_else(last_resort) else {
            return Vec::new();
        };
        let parties = group.awaited.clone();
        self.told.push(group);
        parties
    }

    /// Of the group that was told last. `None` if there is no further one.
    pub fn head_start(&self) -> Option<Duration> {
        self.untold
            .front()
            .and(self.told.last())
            .map(|it| it.head_start)
    }

    /// Returns those to tell now.
    pub fn take_answer(&mut self, party: Party, has_saved: bool) -> Vec<Party> {
        let Some(place) = self.told.iter().position(|it| it.awaited.contains(&party)) else {
            return Vec::new();
        };
        let group = &mut self.told[place];
        group.awaited.retain(|it| *it != party);
        group.missing = group.missing.saturating_sub(has_saved.into());
        if group.awaited.len() >= group.missing {
            return Vec::new();
        }
        self.told.remove(place);
        self.next_group()
    }

    /// A group has saved the position, or each has failed.
    pub fn may_reply(&self) -> bool {
        self.told.iter().any(|it| it.missing == 0)
            || (self.told.is_empty() && self.untold.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const THIRD: Party = Party::Node(NodeId(7));

    /// The stand-ins are nodes 2 to 4.
    fn among_nine(acker: u32) -> ThirdParties {
        let holders = Holders {
            active: NodeId(5),
            acker: Some(NodeId(acker)),
            others: vec![NodeId(7)],
            are_others_ackers: true,
        };
        let links = Links {
            nodes: &Vec::from_iter((0..9).map(NodeId)),
            is_up: &|_| true,
            is_suspect: &|_| false,
        };
        let mut parties = ThirdParties::new(&holders, links);
        assert_eq!(parties.next_group(), [THIRD]);
        parties
    }

    #[test]
    fn two_stand_ins_make_up_for_a_late_third_copy() {
        let mut parties = among_nine(6);
        for party in parties.next_group().into_iter().take(2) {
            assert!(!parties.may_reply());
            assert_eq!(parties.take_answer(party, true), []);
        }
        assert!(parties.may_reply());
    }

    #[test]
    fn a_holder_is_no_stand_in_and_a_reply_waits_until_every_group_has_failed() {
        let mut parties = among_nine(4);
        let stand_ins = parties.take_answer(THIRD, false);
        assert_eq!(stand_ins, [2, 3].map(NodeId).map(Party::Node));
        assert_eq!(parties.take_answer(stand_ins[0], true), []);
        assert_eq!(
            parties.take_answer(stand_ins[1], false),
            [Party::Coordinator]
        );
        assert!(!parties.may_reply());
        let through = Party::CoordinatorThrough(NodeId(4));
        assert_eq!(parties.take_answer(Party::Coordinator, false), [through]);
        let any = parties.take_answer(through, false);
        assert_eq!(any, [7, 0, 1].map(NodeId).map(Party::Node));
        for party in any {
            assert!(!parties.may_reply());
            parties.take_answer(party, false);
        }
        assert!(parties.may_reply());
    }
}
