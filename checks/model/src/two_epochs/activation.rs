//! Puts what is left after a crash before the product's judge, and asks whom a candidate would ask.

use std::collections::BTreeSet;

use candor_replica::decisions::{Evidence, Fenced, Heard, Holding, Holdings, Standing, Tally};
use candor_replica::{Assignment, InstanceId, Member, NodeId, NotedCommit, WaitReason};
use candor_store::{Epoch, Lsn, Position, Run};

use super::{COPIES, Fate, Log, MAX_FORGETFUL, MAX_RECORDS, NODES, STAND_IN, World};

const RECORD_BYTES: u64 = 1000;
const FIRST_INSTANCE: InstanceId = InstanceId(0);
const LATER_INSTANCE: InstanceId = InstanceId(1);

fn id(node: usize) -> NodeId {
    NodeId(node as u32)
}

/// Every copy has the log before the first record.
fn position(records: usize) -> Position {
    Position::START + RECORD_BYTES * (1 + records as u64)
}

impl Log {
    fn runs(self) -> Vec<Run> {
        let first_end = position(self.0.iter().filter(|&&it| it == 1).count());
        let run = |epoch, start, end| Run {
            epoch: Epoch(epoch),
            start,
            end,
            parent: Epoch(epoch - 1),
        };
        let mut runs = vec![run(1, Position::START, first_end)];
        runs.extend(
            self.0
                .contains(&2)
                .then(|| run(2, first_end, position(self.len()))),
        );
        runs
    }

    fn of(chain: &[Run]) -> Self {
        Self(std::array::from_fn(|place| {
            let run = chain.iter().find(|it| position(place) < it.end);
            run.map_or(0, |it| it.epoch.0 as u8)
        }))
    }
}

impl World {
    /// The active's process always ends.
    pub(super) fn all_fates(&self) -> Vec<[Fate; NODES]> {
        let mut all = vec![([Fate::Restarts; NODES], self.forgetful)];
        for node in 0..NODES {
            let mut others = vec![Fate::StaysDown, Fate::Forgets(Log::default())];
            if node != STAND_IN {
                let log = self.logs[node];
                others.extend((1..=log.len()).map(|it| Fate::Forgets(log.prefix(it))));
                let old = Fate::Forgets(self.old_logs[node]);
                others.extend((!others.contains(&old)).then_some(old));
                others.extend(self.ackers[node].then_some(Fate::KeepsRunning));
            }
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
        let member = Member::succeeding(None, FIRST_INSTANCE, <_>::default());
        let copies = Vec::from_iter((0..COPIES).map(id));
        Assignment {
            epoch: Epoch(u32::from(self.epoch) + 1),
            published_epoch: Epoch(self.epoch.into()),
            active: id(self.active),
            ackers: (0..COPIES).filter(|&it| self.ackers[it]).map(id).collect(),
            stand_ins: Some([id(STAND_IN)].into()),
            members: copies.iter().map(|&node| (node, member)).collect(),
            ..Assignment::new(copies)
        }
    }

    fn standing(&self, copy: usize, fate: Fate) -> Standing {
        let log = match fate {
            Fate::Forgets(log) => log,
            _ => self.logs[copy],
        };
        let trusted = fate == Fate::KeepsRunning;
        Standing {
            instance: if trusted {
                FIRST_INSTANCE
            } else {
                LATER_INSTANCE
            },
            trusted,
            runs: log.runs(),
            known_commit: position(self.commit_carried_by(log)),
            ..Standing::default()
        }
    }

    fn holding(&self, node: usize, fate: Fate) -> Holding {
        let mut holding = Holding::default();
        let places = (1..=2).flat_map(|epoch| (0..MAX_RECORDS).map(move |place| (epoch, place)));
        for (number, place) in places.filter(|_| !matches!(fate, Fate::Forgets(_))) {
            if self.held[node][number - 1][place] {
                let epoch = Epoch(number as u32);
                holding.runs.push(Run {
                    epoch,
                    start: position(place),
                    end: position(place + 1),
                    parent: if place > self.adopted {
                        epoch
                    } else {
                        Epoch(1)
                    },
                });
                let position = position(self.carried_commits[number - 1][place].into());
                holding.commits.push(Lsn { epoch, position });
            }
        }
        holding
    }

    /// The log that a new active has. `None` if the database waits.
    pub(super) fn activate(&self, fates: [Fate; NODES]) -> Option<Log> {
        let (claim, removed_nodes) = (self.claim(), BTreeSet::new());
        let up = || (0..NODES).filter(|&node| fates[node] != Fate::StaysDown);
        let copies = up().filter(|&it| it < COPIES);
        let copies = Heard::from_iter(copies.map(|it| (id(it), self.standing(it, fates[it]))));
        let mut stand_ins = Holdings::new();
        loop {
            let evidence = Evidence {
                claim: &claim,
                noted_commit: NotedCommit::default(),
                copies: &copies,
                stand_ins: &stand_ins,
                votes: Tally::default(),
                is_left_alone: false,
                force: None,
                fenced: Some(Fenced {
                    was_restored: false,
                    removed_nodes: &removed_nodes,
                    silent_third_parties: Vec::new(),
                }),
            };
            let waiting = match evidence.judge() {
                Ok(permit) => return Some(Log::of(&permit.chain)),
                Err(waiting) => waiting,
            };
            let is_asked = |&node: &usize| match waiting.reason {
                WaitReason::NoThirdParty => waiting.nodes.contains(&id(node)),
                reason => reason == WaitReason::LostLog,
            };
            let heard = stand_ins.len();
            stand_ins.extend(
                up().filter(is_asked)
                    .map(|it| (id(it), self.holding(it, fates[it]))),
            );
            if stand_ins.len() == heard {
                return None;
            }
        }
    }
}
