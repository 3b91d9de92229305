//! The commit rule across a failover. [`crate::three_disks`] has one epoch, with changes of the record.
//!
//! An active writes, and crashes. Another copy adopts what the product's `Evidence::judge` chooses, opens the
//! second epoch, and writes on. Meanwhile a copy, the stand-in and the first active's own files may still hold
//! records that were never committed, in the very places of the new ones. Then all may crash again.

mod activation;

use stateright::{Model, Property};

pub const NO_SILENT_LOSS: &str = "no activation goes on without mail that was confirmed";
pub const NO_OPERATOR: &str = "once an epoch's opening is on three disks, two may forget";

const COPIES: usize = 3;
const STAND_IN: usize = 3;
const NODES: usize = 4;
const MAX_RECORDS: usize = 4;
const MAX_FORGETFUL: u8 = 2;

/// A rule to break, to show that the search can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// The stand-in is sent only the new epoch's own records, not the tail that it has adopted.
    AdoptedTailIsNotSecured,
}

pub struct TwoEpochs {
    /// In the first epoch. The second has its opening, and one more.
    pub records: usize,
    pub mutation: Option<Mutation>,
}

/// The epoch of each record, and zero beyond the end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log([u8; MAX_RECORDS]);

impl Log {
    fn len(self) -> usize {
        self.0.iter().take_while(|&&it| it != 0).count()
    }

    fn prefix(mut self, records: usize) -> Self {
        self.0[records..].fill(0);
        self
    }

    fn shared_with(self, other: Self) -> usize {
        let pairs = self.0.into_iter().zip(other.0);
        pairs
            .take_while(|&(one, two)| one == two && one != 0)
            .count()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    KeepsRunning,
    Restarts,
    StaysDown,
    /// It restarts with this log in its copy, and nothing in its other files.
    Forgets(Log),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    epoch: u8,
    active: usize,
    ackers: [bool; COPIES],
    /// What the active has in memory, and how much of that it adopted.
    written: Log,
    adopted: usize,
    committed: usize,
    /// What clients have been told of.
    confirmed: Log,
    logs: [Log; COPIES],
    /// As they were at the failover. A disk that forgets may return to that.
    old_logs: [Log; COPIES],
    /// For each epoch and place: the commit position that the record carries, and who has it as a stand-in.
    carried_commits: [[u8; MAX_RECORDS]; 2],
    held: [[[bool; MAX_RECORDS]; 2]; NODES],
    forgetful: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Write,
    /// It cuts off what differs first.
    SyncCopy(usize),
    SaveAsStandIn(usize),
    Confirm,
    AddAcker(usize),
    Release,
    FailOver {
        fates: [Fate; NODES],
        active: usize,
        acker: usize,
    },
}

impl World {
    fn synced_on(&self, copy: usize) -> usize {
        self.logs[copy].shared_with(self.written)
    }

    fn holds(&mut self, node: usize, place: usize) -> &mut bool {
        &mut self.held[node][usize::from(self.written.0[place] - 1)][place]
    }

    fn write(&mut self) {
        let place = self.written.len();
        self.written.0[place] = self.epoch;
        self.carried_commits[usize::from(self.epoch - 1)][place] = self.committed as u8;
    }

    fn commit_carried_by(&self, log: Log) -> usize {
        let carried = |place: usize| self.carried_commits[usize::from(log.0[place] - 1)][place];
        (0..log.len()).map(carried).max().unwrap_or(0).into()
    }
}

impl TwoEpochs {
    /// The end of what the node has as a stand-in, from where the log is secured.
    fn saved_on(&self, world: &mut World, node: usize) -> usize {
        let first = match self.mutation == Some(Mutation::AdoptedTailIsNotSecured) {
            true => world.committed.max(world.adopted),
            false => world.committed,
        };
        let end = world.written.len();
        (first..end)
            .find(|&it| !*world.holds(node, it))
            .unwrap_or(end)
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Write => world.write(),
            Step::SyncCopy(copy) => {
                let next = world.written.len().min(world.synced_on(copy) + 1);
                world.logs[copy] = world.written.prefix(next);
            }
            Step::SaveAsStandIn(node) => {
                let place =
                    Some(self.saved_on(world, node)).filter(|&it| it < world.written.len())?;
                *world.holds(node, place) = true;
            }
            Step::Confirm => {
                let on_stand_in = self.saved_on(world, STAND_IN);
                let in_file = on_stand_in.max(self.saved_on(world, world.active));
                let ackers = (0..COPIES).filter(|&it| world.ackers[it]);
                let mut on_ackers = Vec::from_iter(ackers.map(|it| world.synced_on(it)));
                on_ackers.sort_by(|one, other| other.cmp(one));
                let on_third = on_ackers
                    .get(1)
                    .map_or(on_stand_in, |&it| it.max(on_stand_in));
                let on_three = [world.synced_on(world.active), on_ackers[0], on_third];
                let secured = on_three.into_iter().fold(in_file, usize::min);
                // What was adopted is committed only together with the opening.
                if secured > world.committed.max(world.adopted) {
                    (world.committed, world.confirmed) = (secured, world.written.prefix(secured));
                }
            }
            Step::AddAcker(copy) => {
                world.ackers[copy] |=
                    world.synced_on(copy) >= world.committed.max(world.adopted + 1);
            }
            Step::Release => {
                let on_all = (0..COPIES).map(|it| world.synced_on(it));
                let point = on_all.fold(world.committed, usize::min);
                let has_both_ackers = world.ackers.iter().filter(|&&it| it).count() == 2;
                if has_both_ackers && point > world.adopted {
                    world.held[STAND_IN][usize::from(world.epoch - 1)][..point].fill(false);
                    if world.epoch == 2 {
                        world.held[STAND_IN][0].fill(false);
                    }
                }
            }
            Step::FailOver {
                fates,
                active,
                acker,
            } => self.fail_over(world, fates, active, acker)?,
        }
        Some(())
    }

    /// It ends with the publishing, for which the opening is on the new active and one acker.
    fn fail_over(
        &self,
        world: &mut World,
        fates: [Fate; NODES],
        active: usize,
        acker: usize,
    ) -> Option<()> {
        let adopted = world.activate(fates)?;
        for (node, fate) in fates.into_iter().enumerate() {
            if let Fate::Forgets(log) = fate {
                world
                    .logs
                    .get_mut(node)
                    .into_iter()
                    .for_each(|it| *it = log);
                (world.held[node], world.forgetful) = (Default::default(), world.forgetful + 1);
            }
        }
        (world.epoch, world.active, world.old_logs) = (2, active, world.logs);
        (world.written, world.adopted) = (adopted, adopted.len());
        world.committed = world.commit_carried_by(adopted);
        world.write();
        (world.logs[active], world.logs[acker]) = (world.written, world.written);
        world.ackers = std::array::from_fn(|it| it == acker);
        Some(())
    }
}

impl Model for TwoEpochs {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World {
            epoch: 1,
            ackers: [false, true, true],
            ..World::default()
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let most = if world.epoch == 1 {
            self.records
        } else {
            world.adopted + 2
        };
        steps.extend((world.written.len() < most).then_some(Step::Write));
        steps.extend((0..COPIES).map(Step::SyncCopy));
        steps.extend([STAND_IN, world.active].map(Step::SaveAsStandIn));
        steps.extend([Step::Confirm, Step::Release]);
        if world.epoch == 2 {
            let passives = (0..COPIES).filter(|&it| it != world.active);
            return steps.extend(passives.map(Step::AddAcker));
        }
        for fates in world.all_fates() {
            let up = || (0..COPIES).filter(move |&it| fates[it] != Fate::StaysDown);
            for active in up() {
                let ackers = up().filter(|&it| it != active);
                steps.extend(ackers.map(|acker| Step::FailOver {
                    fates,
                    active,
                    acker,
                }));
            }
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = *before;
        self.take(&mut world, step)?;
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_SILENT_LOSS, |_, world: &World| {
                let mut adopted = world
                    .all_fates()
                    .into_iter()
                    .filter_map(|it| world.activate(it));
                adopted.all(|it| it.shared_with(world.confirmed) == world.confirmed.len())
            }),
            Property::always(NO_OPERATOR, |_, world: &World| {
                let mut all_up = world.all_fates();
                all_up.retain(|it| !it.contains(&Fate::StaysDown));
                (world.epoch == 2 && world.committed <= world.adopted)
                    || all_up.into_iter().all(|it| world.activate(it).is_some())
            }),
            Property::sometimes(
                "the stand-in has two records for one place",
                |_, world: &World| {
                    let [first, second] = world.held[STAND_IN];
                    (0..world.committed).any(|it| first[it] && second[it])
                },
            ),
        ]
    }
}
