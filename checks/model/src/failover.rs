//! Claiming an epoch, fencing the others and adopting the best log (`failover/`).

use crate::Scenario;
use crate::copy::{Active, Candidate, Role, Standing};
use crate::log::Content;
use crate::network::{Fate, Message};
use crate::record::{Leader, Node, Nodes, Record, Swap};
use crate::world::World;

impl World {
    pub fn standings(&self, nodes: Nodes) -> Vec<(Node, Standing)> {
        nodes
            .iter()
            .map(|node| (node, self[node].standing()))
            .collect()
    }

    /// Reads the record and claims the next epoch, having canvassed some copies.
    ///
    /// The product first checks that the rule would be met. That rests on standings which bind
    /// nobody, and a switchover skips it, so safety must not depend on it and it is left out.
    pub fn claim(&mut self, scenario: &Scenario, me: Node, canvassed: Nodes, fate: Fate) {
        let expected = self.record;
        if self[me].leading().is_some() {
            self[me].change_role(Role::Idle);
        }
        self.observe(scenario, me, expected);
        let new = scenario.claim(
            me,
            self[me].identity,
            expected,
            &self.standings(canvassed.with(me)),
        );
        if let Some(new) = new {
            self[me].proposal = Some(Swap { expected, new });
            self.ask(scenario, me, fate);
        }
    }

    pub fn fence(&mut self, scenario: &Scenario, me: Node, peer: Node, fate: Fate) {
        if let Some(Record {
            epoch, claimant, ..
        }) = self[me].leading()
        {
            self.exchange(scenario, me, peer, Message::Fence { epoch, claimant }, fate);
        }
    }

    pub fn take_fence(&mut self, me: Node, leader: Leader, epoch: u8) -> Option<Message> {
        let obeys = self[me].obey(leader, epoch);
        obeys.then(|| Message::Fenced {
            epoch,
            standing: self[me].standing(),
        })
    }

    pub fn take_standing(&mut self, me: Node, from: Node, epoch: u8, standing: Standing) {
        if let Role::Candidate(candidate) = &mut self[me].role
            && candidate.claim.epoch == epoch
        {
            candidate.heard[from.index()].get_or_insert(standing);
        }
    }

    /// Opens the epoch, gives up, or goes on waiting.
    pub fn adopt(&mut self, scenario: &Scenario, me: Node) {
        let Role::Candidate(Candidate {
            claim,
            noted_commit,
            heard,
        }) = self[me].role
        else {
            return;
        };
        let others = (0..).map(Node).zip(heard);
        let others: Vec<_> = others
            .filter_map(|(node, its)| Some((node, its?)))
            .collect();
        if others.iter().any(|(_, its)| scenario.outdates(its, claim)) {
            return self[me].change_role(Role::Idle);
        }
        let (mut dead_ends, mut synced) = (Vec::new(), self[me].log().end());
        loop {
            let heard = [&others[..], &[(me, self[me].standing())]].concat();
            let permit = scenario.judge(claim, noted_commit, &heard, &dead_ends);
            let Some(permit) = permit.filter(|it| !(it.wants_third && scenario.third_answers))
            else {
                return;
            };
            let next = permit.shared;
            if !self[me].cut(next) {
                return self[me].change_role(Role::Idle);
            }
            synced = synced.min(next);
            let Some(&epoch) = permit.epochs.get(usize::from(next)) else {
                return self.open(me, claim, synced);
            };
            // A source sends what it has now, which may be less than it said.
            let sources = heard
                .iter()
                .filter(|(_, its)| its.disk.read(epoch, next).is_some());
            let fetched = sources
                .clone()
                .find_map(|&(node, _)| self[node].disk.read(epoch, next));
            let is_unbroken = sources.clone().any(|(_, its)| its.disk.log.end() > next);
            match fetched {
                Some(log) if self[me].append(log) => {}
                None if !is_unbroken && !dead_ends.contains(&(epoch, next)) => {
                    dead_ends.push((epoch, next))
                }
                _ => return self[me].change_role(Role::Idle),
            }
        }
    }

    fn open(&mut self, me: Node, record: Record, synced: u8) {
        let copy = &mut self[me];
        copy.unread = None;
        copy.write(record.epoch, Content::Opening);
        copy.role = Role::Active(Active {
            record,
            opened: copy.log().end(),
            synced: synced.max(copy.committed),
            feeds: Default::default(),
            read: None,
            is_reopening: false,
            has_tried_to_finish: false,
            is_in_doubt: false,
            has_lost_watch: false,
            is_unwatched: false,
            has_stopped: false,
        });
    }
}
