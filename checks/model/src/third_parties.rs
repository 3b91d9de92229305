//! A separate, small model of who hears of a commit before its client does, among three nodes.
//!
//! It restates `third_parties` in `router`. Node 0 is the active. The client's node, the *front*, does
//! not know which passive holds the commit. `confirmations` has what an activation makes of the news.

use stateright::{Model, Property};

pub const NO_SILENT_LOSS: &str = "a third party that worked at the reply knows of the commit";

const ACTIVE: usize = 0;
const COORDINATOR: usize = 3;

/// A rule to break, to show that the search can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A node counts as told while its link is up.
    LinkIsEnough,
    /// One node besides the active is enough.
    TwoNodesAreEnough,
    /// A coordinator that is merely slow is not waited for.
    SlowCoordinatorIsSkipped,
}

pub struct ThirdParties {
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Party {
    knows: bool,
    has_stopped: bool,
    /// The front has noticed that.
    has_failed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct World {
    front: usize,
    /// The passive whose copy lacks the commit.
    third: usize,
    parties: [Party; 4],
    has_replied: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Tell(usize),
    Stop(usize),
    NoticeFailure(usize),
    Reply,
}

impl ThirdParties {
    fn has(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn may_reply(&self, world: &World) -> bool {
        let [nodes @ .., coordinator] = world.parties;
        let needed = 3 - usize::from(self.has(Mutation::TwoNodesAreEnough));
        let told = nodes.iter().filter(|it| it.knows).count();
        let possible = nodes.iter().filter(|it| it.knows || !it.has_failed).count();
        let has_no_note = coordinator.has_failed || self.has(Mutation::SlowCoordinatorIsSkipped);
        coordinator.knows
            || told >= needed
            || (possible >= needed && self.has(Mutation::LinkIsEnough))
            || (possible == told && has_no_note)
    }
}

impl Model for ThirdParties {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let world = |front, third| World {
            front,
            third,
            parties: std::array::from_fn(|it| Party {
                knows: [ACTIVE, front].contains(&it),
                ..Party::default()
            }),
            has_replied: false,
        };
        Vec::from_iter((0..3).flat_map(|front| [1, 2].map(|third| world(front, third))))
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        if world.has_replied {
            return;
        }
        steps.extend(self.may_reply(world).then_some(Step::Reply));
        for party in (0..=COORDINATOR).filter(|&it| it != world.front) {
            match world.parties[party].has_stopped {
                true => steps.push(Step::NoticeFailure(party)),
                false => steps.extend([Step::Tell(party), Step::Stop(party)]),
            }
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = *before;
        match step {
            Step::Tell(party) => world.parties[party].knows = true,
            Step::Stop(party) => world.parties[party].has_stopped = true,
            Step::NoticeFailure(party) => world.parties[party].has_failed = true,
            Step::Reply => world.has_replied = true,
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_SILENT_LOSS, |_, world: &World| {
                let others = [world.third, COORDINATOR].map(|it| world.parties[it]);
                !world.has_replied
                    || others.iter().any(|it| it.knows)
                    || others.iter().all(|it| it.has_stopped)
            }),
            Property::eventually("the client gets its reply", |_, world: &World| {
                world.has_replied
            }),
        ]
    }
}
