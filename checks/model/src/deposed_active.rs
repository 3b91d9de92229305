//! A small model of a deposed active beside a new folder, among three nodes.
//!
//! It begins after the harm: the old active has missed a failover, the coordinator has forgotten it
//! unseen, and so has one passive, with its folder. Only the holder has the later mail, and it is down.
//! The product's own functions decide what a claim says, who may activate and which log wins. The
//! active's rules are restated. It has noticed that its links broke, so no acker counts for it.

use candor_replica::decisions::{Heard, Standing, claim, judge, outdates};
use candor_replica::{
    Assignment, CleanStop, DataFolderId, InstanceId, Member, NodeId, NotedCommit,
};
use candor_store::{Epoch, Position, Run};
use stateright::{Model, Property};

pub const NO_LOSS: &str = "no epoch opens without the later mail";
pub const GOES_ON: &str = "an epoch opens with the later mail";

const OLD: usize = 0;
const HOLDER: usize = 1;
const EMPTIED: usize = 2;
const COPIES: [usize; 3] = [OLD, HOLDER, EMPTIED];
const LAST_EPOCH: Epoch = Epoch(4);
const EPOCH_BYTES: u64 = 1000;

/// A rule to break, to show that the search can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    OnlyActiveAwaitsThirdCopy,
    HandsOverToNewFolder,
    StaysTrusted,
    ForgetsThatItWasSuperseded,
    /// In place of its promise, when it is superseded. A swap of its own can reach that version.
    RaisesVersion,
    NewFolderCountsForCleanStop,
}

#[derive(Clone, Copy, Debug)]
pub struct DeposedActive {
    /// In the restored record. If not, the emptied passive is the only acker.
    pub holder_is_acker: bool,
    pub holder_may_die: bool,
    pub active_may_restart: bool,
    pub mutations: &'static [Mutation],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Record {
    version: u64,
    epoch: Epoch,
    doubted: bool,
    names_new_folder: bool,
    has_word_of_stop: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    /// How many epochs its log has. The second has the later mail.
    epochs: usize,
    promised: Epoch,
    version: u64,
    trusted: bool,
    has_restarted: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Active {
    feeds_new_folder: bool,
    has_stopped: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    record: Record,
    copies: [Replica; 3],
    active: Option<Active>,
    is_holder_up: bool,
    /// The copy that made the record's claim, and what each copy said when it was fenced.
    candidate: Option<(usize, [Option<Replica>; 3])>,
    /// The last epoch of the log that a candidate has adopted. That ends the search.
    adopted: Option<Epoch>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Follow,
    CatchUp,
    NameNewFolder,
    LearnOfSwap,
    Stop,
    Restart,
    StartHolder,
    KillHolder,
    /// The holder answers the active's greeting.
    Supersede,
    HandOver,
    Claim {
        by: usize,
        hears_holder: bool,
    },
    Fence(usize),
    Open,
}

fn node(index: usize) -> NodeId {
    NodeId(index as u32)
}

impl Record {
    fn successor(self) -> Self {
        let version = self.version + 1;
        Self { version, ..self }
    }
}

impl Replica {
    fn standing(self, index: usize) -> Standing {
        let run = |(parent, epoch, offset)| Run {
            epoch: Epoch(epoch),
            start: Position::START + offset,
            end: Position::START + offset + EPOCH_BYTES,
            parent: Epoch(parent),
        };
        Standing {
            instance: InstanceId(self.has_restarted.into()),
            folder: DataFolderId((index == EMPTIED).into()),
            promised: self.promised,
            version: self.version,
            trusted: self.trusted,
            runs: [(0, 1, 0), (1, 2, EPOCH_BYTES)].map(run)[..self.epochs].to_vec(),
            ..Standing::default()
        }
    }
}

impl DeposedActive {
    fn has(&self, mutation: Mutation) -> bool {
        self.mutations.contains(&mutation)
    }

    fn assignment(&self, record: Record) -> Assignment {
        let first = Member::succeeding(None, InstanceId(0), DataFolderId(0));
        let member = |index| match index == EMPTIED && record.names_new_folder {
            true => Member::succeeding(Some(first), InstanceId(1), DataFolderId(1)),
            false => first,
        };
        let stop = CleanStop {
            epoch: Epoch(1),
            position: Position::START + EPOCH_BYTES,
            id: None,
        };
        let holder = self.holder_is_acker.then_some(HOLDER);
        Assignment {
            version: record.version,
            epoch: record.epoch,
            published_epoch: Epoch(1),
            doubted: record.doubted,
            ackers: holder.into_iter().chain([EMPTIED]).map(node).collect(),
            members: COPIES.map(|it| (node(it), member(it))).into(),
            clean_stop: record.has_word_of_stop.then(|| Box::new(stop)),
            ..Assignment::new(COPIES.map(node).into())
        }
    }

    /// `Role::change`.
    fn end_role(&self, world: &mut World) {
        if world.active.take().is_some_and(|it| it.feeds_new_folder) {
            world.copies[OLD].trusted = self.has(Mutation::StaysTrusted);
        }
    }

    fn claim(&self, world: &mut World, by: usize, heard: &[usize]) -> Option<()> {
        (world.record.epoch < LAST_EPOCH && heard.contains(&by)).then_some(())?;
        let standings = Vec::from_iter(heard.iter().map(|&it| world.copies[it].standing(it)));
        let known = self.assignment(world.record);
        let claim = claim(node(by), InstanceId(0), &known, standings.iter())?;
        let record = &mut world.record;
        (record.version, record.epoch, record.doubted) =
            (claim.version, claim.epoch, claim.doubted);
        world.candidate = Some((by, [None; 3]));
        self.fence(world, by)
    }

    fn fence(&self, world: &mut World, index: usize) -> Option<()> {
        (index != HOLDER || world.is_holder_up).then_some(())?;
        if index == OLD {
            self.end_role(world);
        }
        world.copies[index].promised = world.record.epoch;
        world.candidate.as_mut()?.1[index].get_or_insert(world.copies[index]);
        Some(())
    }

    /// `Candidate::adopt`. A copy that stays up is taken to answer within the grace.
    fn open(&self, world: &World) -> Option<Epoch> {
        let (candidate, answers) = world.candidate?;
        let answer = |index: usize| Some((node(index), answers[index]?.standing(index)));
        let heard = Heard::from_iter(COPIES.into_iter().filter_map(answer));
        let awaits_rival = answers[OLD].is_some()
            && (candidate == OLD || !self.has(Mutation::OnlyActiveAwaitsThirdCopy))
            && world.record.names_new_folder
            && world.is_holder_up
            && answers[HOLDER].is_none();
        let mut claim = self.assignment(world.record);
        if self.has(Mutation::NewFolderCountsForCleanStop) && world.record.has_word_of_stop {
            claim.members.remove(&node(EMPTIED));
        }
        (!awaits_rival && !heard.values().any(|its| outdates(its, &claim))).then_some(())?;
        let permit = judge(&claim, NotedCommit::default(), &heard).ok()?;
        Some(permit.chain.last().map_or(Epoch(0), |run| run.epoch))
    }
}

impl Model for DeposedActive {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let copy = |epochs, promised, version, has_restarted: bool| Replica {
            epochs,
            promised: Epoch(promised),
            version,
            trusted: !has_restarted,
            has_restarted,
        };
        vec![World {
            record: Record {
                version: 1,
                epoch: Epoch(1),
                ..Record::default()
            },
            copies: [
                copy(1, 1, 1, false),
                copy(2, 2, 3, true),
                copy(0, 0, 0, true),
            ],
            active: Some(Active::default()),
            ..World::default()
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        use Step::*;
        if world.adopted.is_some() {
            return;
        }
        steps.extend([
            Follow,
            CatchUp,
            NameNewFolder,
            LearnOfSwap,
            StartHolder,
            Open,
        ]);
        steps.extend(COPIES.map(Fence));
        steps.extend(world.is_holder_up.then_some(Supersede));
        steps.extend(self.holder_may_die.then_some(KillHolder));
        steps.extend(self.has(Mutation::HandsOverToNewFolder).then_some(HandOver));
        if self.active_may_restart {
            steps.extend([Stop, Restart]);
        }
        if world.active.is_none() {
            for hears_holder in [false, world.is_holder_up] {
                steps.extend(COPIES.map(|by| Claim { by, hears_holder }));
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        let has_caught_up = world.copies[EMPTIED].trusted;
        match step {
            Step::Follow => next.active.as_mut()?.feeds_new_folder = true,
            Step::CatchUp => {
                world.active.filter(|it| it.feeds_new_folder)?;
                (next.copies[EMPTIED].epochs, next.copies[EMPTIED].trusted) = (1, true);
            }
            Step::NameNewFolder => {
                let is_due = has_caught_up && !world.record.names_new_folder;
                world.active.filter(|it| is_due && !it.has_stopped)?;
                next.record = Record {
                    names_new_folder: true,
                    ..world.record.successor()
                };
            }
            Step::LearnOfSwap => {
                next.copies[OLD].version = world.copies[OLD].version.max(world.record.version);
            }
            Step::Stop => {
                next.active
                    .as_mut()
                    .filter(|it| !it.has_stopped)?
                    .has_stopped = true;
                if !world.record.names_new_folder {
                    next.record = Record {
                        has_word_of_stop: true,
                        ..world.record.successor()
                    };
                }
            }
            Step::Restart => {
                let old = &mut next.copies[OLD];
                (old.trusted, old.has_restarted) = (false, true);
                (old.version, old.promised) = (world.record.version, world.record.epoch);
                next.active = None;
                next.candidate.take_if(|it| it.0 == OLD);
            }
            Step::StartHolder => next.is_holder_up = true,
            Step::KillHolder => {
                next.is_holder_up = false;
                next.copies[HOLDER].promised = Epoch(2);
                next.candidate.take_if(|it| it.0 == HOLDER);
            }
            Step::Supersede => {
                world.active?;
                if self.has(Mutation::RaisesVersion) {
                    next.copies[OLD].version += 1;
                } else if !self.has(Mutation::ForgetsThatItWasSuperseded) {
                    next.copies[OLD].promised = Epoch(2);
                }
                self.end_role(&mut next);
            }
            Step::HandOver => {
                world.active.filter(|_| has_caught_up)?;
                self.claim(&mut next, EMPTIED, &[EMPTIED])?;
            }
            Step::Claim { by, hears_holder } => {
                let heard: &[usize] = if hears_holder {
                    &COPIES
                } else {
                    &[OLD, EMPTIED]
                };
                self.claim(&mut next, by, heard)?;
            }
            Step::Fence(index) => self.fence(&mut next, index)?,
            Step::Open => next.adopted = self.open(world),
        }
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LOSS, |_, world: &World| {
                world.adopted.is_none_or(|it| it == Epoch(2))
            }),
            Property::sometimes(GOES_ON, |_, world: &World| world.adopted == Some(Epoch(2))),
        ]
    }
}
