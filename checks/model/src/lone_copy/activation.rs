//! Puts the lone copy, and the stand-ins that it has fenced, before the product's judge.

use std::collections::BTreeSet;

use candor_replica::decisions::{Evidence, Fenced, Heard, Holding, Holdings, Standing, Tally};
use candor_replica::{Assignment, Guarantors, InstanceId, Member, NodeId};
use candor_store::{Epoch, Lsn, Position, Run};

use super::{COPY, LoneCopy, Mutation, STAND_INS, World};
use crate::three_disks::activation::{EPOCH, id, noted, position, records_in};

/// The copies in the site that is gone. The first is the active, unless the lone copy is.
const OTHERS: [NodeId; 2] = [NodeId(8), NodeId(9)];

impl World {
    fn commit_carried_by(&self, disk: usize) -> Position {
        let held = (0..self.written).filter(|index| self.held[disk] >> index & 1 == 1);
        let commits = held.map(|it| self.carried_commits[usize::from(it)]);
        position(commits.max().unwrap_or(0))
    }
}

impl LoneCopy {
    fn instance(&self, restarts: u8) -> InstanceId {
        InstanceId((restarts * u8::from(!self.has(Mutation::RestartIsOverlooked))).into())
    }

    fn claim(&self, world: &World) -> Assignment {
        let (record, lone) = (world.stored, id(COPY));
        let named = |disk: usize| Some((id(disk), self.instance(record.named[disk]?)));
        let guarantors = Guarantors {
            copy: (!self.serves_alone).then_some(lone),
            stand_ins: STAND_INS.into_iter().filter_map(named).collect(),
        };
        let member = |(node, it)| (node, Member::succeeding(None, it, <_>::default()));
        let (active, ackers) = match (self.serves_alone, named(COPY)) {
            (true, _) => (lone, Vec::new()),
            (false, Some(_)) => (OTHERS[0], vec![OTHERS[1], lone]),
            (false, None) => (OTHERS[0], vec![OTHERS[1]]),
        };
        Assignment {
            epoch: Epoch(2),
            published_epoch: EPOCH,
            active,
            ackers,
            stand_ins: Some(STAND_INS.map(id).into()),
            guarantors: record.has_guarantors.then(|| Box::new(guarantors)),
            commit_at_drop: Some(noted(record.commit_at_drop)),
            members: named(COPY).map(member).into_iter().collect(),
            ..Assignment::new(vec![lone, OTHERS[0], OTHERS[1]])
        }
    }

    fn holding(&self, world: &World, disk: usize) -> Holding {
        let run = |index: u8| Run {
            epoch: EPOCH,
            start: position(index),
            end: position(index + 1),
            parent: EPOCH,
        };
        let at = |position| Lsn {
            epoch: EPOCH,
            position,
        };
        let records = (0..world.written).filter(|index| world.held[disk] >> index & 1 == 1);
        Holding {
            folder: None,
            runs: records.map(run).collect(),
            commits: vec![at(world.commit_carried_by(disk))],
            instance: self.instance(world.instances[disk]),
            saved_since_start: at(position(world.saved[disk])),
        }
    }

    /// How many records it goes on with. `None` if the database waits.
    pub(super) fn activate(&self, world: &World) -> Option<u8> {
        let own = Standing {
            instance: self.instance(world.instances[COPY]),
            trusted: world.stored.named[COPY] == Some(world.instances[COPY])
                || self.has(Mutation::RestartIsOverlooked),
            runs: vec![Run {
                epoch: EPOCH,
                start: Position::START,
                end: position(world.held[COPY].trailing_ones() as u8),
                parent: Epoch(0),
            }],
            known_commit: world.commit_carried_by(COPY),
            ..Standing::default()
        };
        let fenced = STAND_INS.into_iter().filter(|&it| world.is_fenced[it]);
        let mut stand_ins = Holdings::from_iter(fenced.map(|it| (id(it), self.holding(world, it))));
        stand_ins.insert(id(COPY), Holding::default());
        let evidence = Evidence {
            claim: &self.claim(world),
            noted_commit: noted(world.noted),
            copies: &Heard::from([(id(COPY), own)]),
            stand_ins: &stand_ins,
            votes: Tally {
                has_watched: true,
                ..Tally::default()
            },
            is_left_alone: true,
            force: None,
            fenced: Some(Fenced {
                was_restored: false,
                removed_nodes: &BTreeSet::new(),
                silent_third_parties: Vec::new(),
            }),
        };
        records_in(&evidence.judge().ok()?.chain)
    }
}
