//! A separate, small model of who saves a commit's position before its reply, and who is heard once
//! both of its holders have forgotten it.
//!
//! It restates `third_parties` in `router`, and `failover::saved_commits` in `replica`. The holders
//! are left out, since they remember nothing. Any other party may crash and return at any time.

use stateright::{Model, Property};

pub const NO_SILENT_LOSS: &str = "a lost commit is noticed, if any group worked until its reply";

const THIRD_COPY: usize = 0;
const STAND_INS: [usize; 3] = [1, 2, 3];
const COORDINATOR: usize = 4;

/// A rule to break, to show that the search can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A node counts as told while its link is up.
    LinkIsEnough,
    /// The two holders are enough.
    TwoNodesAreEnough,
    /// A coordinator that is merely slow is not waited for.
    SlowCoordinatorIsSkipped,
    /// A node answers before it has synced the position.
    MemoryIsEnough,
    /// An activation does not wait for the third copy's node.
    SilentThirdIsSkipped,
    /// The node of a dropped acker counts as a group.
    DroppedAckerIsEnough,
    OneStandInSaves,
    OneStandInTells,
}

pub struct ThirdParties {
    pub has_stand_ins: bool,
    /// If not, no activation waits for the third copy, so its node is no group.
    pub is_third_an_acker: bool,
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Party {
    knows: bool,
    has_saved: bool,
    is_down: bool,
    /// It has been down since the commit, so the active may have seen it fail.
    has_failed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Holding,
    /// The client has its reply, and both holders have restarted without the commit.
    Forgotten {
        had_working_group: bool,
    },
    Waiting,
    WentOn {
        had_working_group: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct World {
    parties: [Party; 5],
    phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Tell(usize),
    Sync(usize),
    Crash(usize),
    Start(usize),
    Reply,
    Activate,
}

impl World {
    fn stand_ins(&self, counts: impl Fn(Party) -> bool) -> usize {
        STAND_INS
            .iter()
            .filter(|&&it| counts(self.parties[it]))
            .count()
    }
}

impl ThirdParties {
    fn has(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn has_group_of_nodes(&self, world: &World, counts: fn(Party) -> bool) -> bool {
        let quorum = 2 - usize::from(self.has(Mutation::OneStandInSaves));
        let is_group = self.is_third_an_acker || self.has(Mutation::DroppedAckerIsEnough);
        (is_group && counts(world.parties[THIRD_COPY]))
            || (self.has_stand_ins && world.stand_ins(counts) >= quorum)
    }

    fn may_reply(&self, world: &World) -> bool {
        let has_answered: fn(Party) -> bool = match self.mutation {
            Some(Mutation::TwoNodesAreEnough) => return true,
            Some(Mutation::LinkIsEnough) => |it| !it.is_down,
            Some(Mutation::MemoryIsEnough) => |it| it.knows,
            _ => |it| it.has_saved,
        };
        let coordinator = world.parties[COORDINATOR];
        let has_no_note = coordinator.has_failed || self.has(Mutation::SlowCoordinatorIsSkipped);
        coordinator.has_saved
            || self.has_group_of_nodes(world, has_answered)
            || (has_no_note && !self.has_group_of_nodes(world, |it| !it.has_failed))
    }

    fn may_activate(&self, world: &World) -> bool {
        let quorum = 2 - usize::from(self.has(Mutation::OneStandInTells));
        let needs_third = self.is_third_an_acker && !self.has(Mutation::SilentThirdIsSkipped);
        !world.parties[COORDINATOR].is_down
            && (!world.parties[THIRD_COPY].is_down || !needs_third)
            && world.stand_ins(|it| !it.is_down) >= quorum
    }
}

impl Model for ThirdParties {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World {
            parties: Default::default(),
            phase: Phase::Holding,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        match world.phase {
            Phase::Holding => steps.extend(self.may_reply(world).then_some(Step::Reply)),
            Phase::Forgotten { .. } => {
                steps.extend(self.may_activate(world).then_some(Step::Activate))
            }
            Phase::Waiting | Phase::WentOn { .. } => return,
        }
        let exists = |party: &usize| self.has_stand_ins || !STAND_INS.contains(party);
        for party in (0..=COORDINATOR).filter(exists) {
            if world.parties[party].is_down {
                steps.push(Step::Start(party));
                continue;
            }
            steps.extend([Step::Sync(party), Step::Crash(party)]);
            steps.extend((world.phase == Phase::Holding).then_some(Step::Tell(party)));
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = *before;
        match (step, before.phase) {
            (Step::Tell(party), _) => world.parties[party].knows = true,
            (Step::Sync(party), _) => world.parties[party].has_saved = before.parties[party].knows,
            (Step::Crash(party), _) => {
                let party = &mut world.parties[party];
                (party.knows, party.is_down, party.has_failed) = (party.has_saved, true, true);
            }
            (Step::Start(party), _) => world.parties[party].is_down = false,
            (Step::Reply, _) => {
                let had_working_group = !before.parties[COORDINATOR].has_failed
                    || self.has_group_of_nodes(before, |it| !it.has_failed);
                world.phase = Phase::Forgotten { had_working_group };
            }
            (Step::Activate, Phase::Forgotten { had_working_group }) => {
                world.phase = match world.parties.iter().any(|it| it.knows && !it.is_down) {
                    true => Phase::Waiting,
                    false => Phase::WentOn { had_working_group },
                };
            }
            (Step::Activate, _) => {}
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        const SILENT_LOSS: Phase = Phase::WentOn {
            had_working_group: true,
        };
        vec![
            Property::always(NO_SILENT_LOSS, |_, world: &World| {
                world.phase != SILENT_LOSS
            }),
            Property::always(
                "no party that has failed holds up a reply",
                |model: &Self, world: &World| {
                    let is_settled = world.parties.iter().enumerate().all(|(party, it)| {
                        it.has_saved
                            || it.has_failed
                            || (!model.has_stand_ins && STAND_INS.contains(&party))
                    });
                    !is_settled || model.may_reply(world)
                },
            ),
            Property::sometimes("a loss is noticed", |_, world: &World| {
                world.phase == Phase::Waiting
            }),
        ]
    }
}
