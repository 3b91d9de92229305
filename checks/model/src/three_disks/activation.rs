//! Puts what is left after a crash before the product's judge, and asks whom a candidate would ask.

use std::collections::{BTreeSet, HashMap};
use std::sync::Mutex;

use candor_replica::decisions::{Evidence, Fenced, Heard, Holding, Holdings, Standing, Tally};
use candor_replica::{
    Assignment, DataFolderId, InstanceId, Member, NodeId, NotedCommit, WaitReason,
};
use candor_store::{Epoch, Lsn, Position, Run};

use super::{ACKER, ACTIVE, Fate, MAX_FORGETFUL, MAX_RECORDS, Mutation, NODES, ThreeDisks, World};

pub(crate) const EPOCH: Epoch = Epoch(1);
const RECORD_BYTES: u64 = 1000;
const FIRST_INSTANCE: InstanceId = InstanceId(0);
const LATER_INSTANCE: InstanceId = InstanceId(1);

/// The worst that any crash with at most two forgetful disks comes to.
#[derive(Clone, Copy)]
pub(super) struct Worst {
    /// How many records a new active has, if there is one.
    pub least_kept: u8,
    pub least_kept_with_all_up: u8,
    pub waits_with_all_up: bool,
}

/// Many states leave the same disks behind, so each is judged once.
#[derive(Default)]
pub struct Verdicts(Mutex<HashMap<World, Worst>>);

pub(crate) fn id(node: usize) -> NodeId {
    NodeId(node as u32)
}

/// Every copy has the log before the first record.
pub(crate) fn position(records: u8) -> Position {
    Position::START + RECORD_BYTES * (1 + u64::from(records))
}

pub(crate) fn records_in(chain: &[Run]) -> Option<u8> {
    Some(((chain.last()?.end - position(0)) / RECORD_BYTES) as u8)
}

pub(crate) fn noted(records: u8) -> NotedCommit {
    NotedCommit {
        position: position(records),
        ..NotedCommit::default()
    }
}

impl World {
    pub(super) fn commit_carried_by(&self, records: u8) -> u8 {
        let held = (0..MAX_RECORDS).filter(|index| records >> index & 1 == 1);
        held.map(|it| self.carried_commits[it]).max().unwrap_or(0)
    }

    /// The active's process always ends. The first acker's node always returns, since it is always waited for.
    fn all_fates(&self) -> Vec<[Fate; NODES]> {
        let mut all = vec![([Fate::Restarts; NODES], self.forgetful)];
        for node in 0..NODES {
            let has_copy = [ACTIVE, ACKER, self.stored.third_copy].contains(&node);
            let log = if has_copy { self.logs[node] } else { 0 };
            let mut others =
                Vec::from_iter((0..log.max(self.held[node].min(1))).map(Fate::Forgets));
            others.extend((has_copy && node != ACTIVE).then_some(Fate::KeepsRunning));
            let is_missed = has_copy || self.held[node] != 0 || self.kept_commits[node] != 0;
            others.extend((is_missed && node != ACKER).then_some(Fate::StaysDown));
            for (mut fates, forgetful) in all.clone() {
                for &fate in &others {
                    fates[node] = fate;
                    let forgetful = forgetful + u8::from(matches!(fate, Fate::Forgets(_)));
                    all.extend((forgetful <= MAX_FORGETFUL).then_some((fates, forgetful)));
                }
            }
        }
        all.into_iter().map(|(fates, _)| fates).collect()
    }

    fn claim(&self) -> Assignment {
        let (record, member) = (
            self.stored,
            Member::succeeding(None, FIRST_INSTANCE, <_>::default()),
        );
        let copies = [ACTIVE, ACKER, record.third_copy].map(id);
        Assignment {
            epoch: Epoch(2),
            published_epoch: EPOCH,
            ackers: copies[1..2 + usize::from(record.is_third_an_acker)].to_vec(),
            stand_ins: Some(
                (0..NODES)
                    .filter(|&it| record.stand_ins[it])
                    .map(id)
                    .collect(),
            ),
            stand_in_folders: (0..NODES).map(|it| (id(it), DataFolderId(0))).collect(),
            commit_at_drop: Some(noted(record.commit_at_drop)),
            members: copies.map(|node| (node, member)).into(),
            doubted: self.is_restored,
            ..Assignment::new(copies.into())
        }
    }

    fn standing(&self, node: usize, fate: Fate) -> Standing {
        let log = match fate {
            Fate::Forgets(left) => left,
            Fate::CopyForgets => 0,
            _ => self.logs[node],
        };
        let is_running = fate == Fate::KeepsRunning;
        Standing {
            instance: if is_running {
                FIRST_INSTANCE
            } else {
                LATER_INSTANCE
            },
            trusted: is_running,
            runs: vec![Run {
                epoch: EPOCH,
                start: Position::START,
                end: position(log),
                parent: Epoch(0),
            }],
            known_commit: position(self.commit_carried_by(super::bits_below(log))),
            told_commit: noted(if is_running { self.committed } else { 0 }),
            ..Standing::default()
        }
    }

    fn holding(&self, node: usize, fate: Fate) -> Holding {
        let (held, kept_commit) = match fate {
            Fate::Forgets(_) => (0, 0),
            _ => (self.held[node], self.kept_commits[node]),
        };
        let run = |index: u8| Run {
            epoch: EPOCH,
            start: position(index),
            end: position(index + 1),
            parent: EPOCH,
        };
        let records = (0..self.written).filter(|index| held >> index & 1 == 1);
        Holding {
            runs: records.map(run).collect(),
            commits: vec![Lsn {
                epoch: EPOCH,
                position: position(self.commit_carried_by(held).max(kept_commit)),
            }],
            ..Holding::default()
        }
    }
}

impl ThreeDisks {
    pub(super) fn worst_crashes(&self, world: &World) -> Worst {
        let left_behind = World {
            secured: 0,
            record: world.stored,
            proposal: None,
            swaps: 0,
            is_thin: false,
            ..*world
        };
        let verdicts = || self.verdicts.0.lock().expect("no holder panics");
        if let Some(&worst) = verdicts().get(&left_behind) {
            return worst;
        }
        let mut worst = Worst {
            least_kept: u8::MAX,
            least_kept_with_all_up: u8::MAX,
            waits_with_all_up: false,
        };
        for fates in world.all_fates() {
            let kept = self.activate(world, fates);
            worst.least_kept = worst.least_kept.min(kept.unwrap_or(u8::MAX));
            if !fates.contains(&Fate::StaysDown) {
                let least = &mut worst.least_kept_with_all_up;
                *least = (*least).min(kept.unwrap_or(u8::MAX));
                worst.waits_with_all_up |= kept.is_none();
            }
        }
        verdicts().insert(left_behind, worst);
        worst
    }

    /// How many records the new active has. `None` if the database waits.
    pub(super) fn activate(&self, world: &World, fates: [Fate; NODES]) -> Option<u8> {
        let (claim, removed_nodes) = (world.claim(), BTreeSet::new());
        let up = || (0..NODES).filter(|&node| fates[node] != Fate::StaysDown);
        let copies = up().filter(|&node| claim.copies.contains(&id(node)));
        let copies = Heard::from_iter(copies.map(|it| (id(it), world.standing(it, fates[it]))));
        let judge = |asks_all: bool| {
            let asks_all = asks_all && !self.has(Mutation::OnlyNamedNodesAreAsked);
            let asked = up()
                .filter(|&it| asks_all || [ACTIVE, ACKER].contains(&it) || world.stored.names(it));
            let holding = |node| match node == ACKER && self.has(Mutation::AckersFilesAreNotHeard) {
                true => Holding::default(),
                false => world.holding(node, fates[node]),
            };
            let mut stand_ins = Holdings::from_iter(asked.map(|it| (id(it), holding(it))));
            // While the third copy is out, a stand-in that is down answers from its bare mount point.
            let named = claim.stand_ins.iter().flatten();
            let mut named = named.filter(|_| !world.stored.is_third_an_acker);
            if let Some(&node) = named.find(|it| !stand_ins.contains_key(it)) {
                let folder = Some(DataFolderId(1));
                stand_ins.insert(
                    node,
                    Holding {
                        folder,
                        ..Holding::default()
                    },
                );
            }
            let fenced = Fenced {
                was_restored: false,
                removed_nodes: &removed_nodes,
                silent_third_parties: Vec::new(),
            };
            let evidence = Evidence {
                claim: &claim,
                noted_commit: noted(world.noted),
                copies: &copies,
                stand_ins: &stand_ins,
                votes: Tally::default(),
                is_left_alone: false,
                force: None,
                fenced: Some(fenced).filter(|_| !self.has(Mutation::SilentStandInIsSkipped)),
            };
            evidence.judge()
        };
        let verdict = match judge(claim.doubted) {
            Err(waiting) if waiting.reason == WaitReason::LostLog => judge(true),
            verdict => verdict,
        };
        records_in(&verdict.ok()?.chain)
    }
}
