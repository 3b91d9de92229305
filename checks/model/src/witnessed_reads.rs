//! A separate, small model of a read that a node without a copy proves for itself.
//!
//! The *front* asks the active and a passive at once, and accepts the answer if the passive names a
//! session that the active counted. The questions arrive in either order, with anything in between.
//! Failover is reduced to what the main model shows: a successor commits only once it has fenced
//! the active, or every listed acker. A restart counts as a fence, since it ends the session too.

use stateright::{Model, Property};

const PASSIVES: usize = 2;
const MAX_SESSION: u8 = 3;

pub const NO_STALE_READ: &str =
    "no answer is accepted that misses a commit from before the question";

/// A rule to break, to show that the search can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// The front uses a witness that it got before the client asked.
    ReuseWitness,
    /// It compares nodes, and not sessions.
    AcceptAnySession,
    /// The active also names a passive that it feeds, but has taken off the ackers.
    NameDroppedAcker,
}

pub struct WitnessedReads {
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Passive {
    session: u8,
    /// The last session that the old active has heard of.
    known_session: u8,
    is_dropped: bool,
    is_fenced: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    passives: [Passive; PASSIVES],
    is_active_fenced: bool,
    has_successor_committed: bool,
    /// Once the client has asked: whether the successor had committed by then.
    is_owed_more: Option<bool>,
    /// The sessions that came with the old active's answer.
    answer: Option<[Option<u8>; PASSIVES]>,
    witness: Option<(usize, u8)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    ClientAsks,
    ActiveAnswers,
    PassiveAnswers(usize),
    BeginSession(usize),
    ActiveHearsOfSession(usize),
    DropAcker(usize),
    AddAcker(usize),
    FencePassive(usize),
    FenceActive,
    SuccessorCommits,
}

impl WitnessedReads {
    fn has(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn accepts(&self, world: &World) -> bool {
        let both = world.answer.zip(world.witness);
        both.is_some_and(|(counted, (node, session))| {
            counted[node].is_some_and(|it| it == session || self.has(Mutation::AcceptAnySession))
        })
    }
}

impl Model for WitnessedReads {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let mut allow = |step, may: bool| steps.extend(may.then_some(step));
        let has_asked = world.is_owed_more.is_some();
        // A claim comes before any fence, and fails the old active's swaps.
        let is_claimed = world.is_active_fenced || world.passives.iter().any(|it| it.is_fenced);
        let are_ackers_fenced = world
            .passives
            .iter()
            .all(|it| it.is_fenced || it.is_dropped);
        allow(Step::ClientAsks, !has_asked);
        allow(Step::ActiveAnswers, has_asked && !world.is_active_fenced);
        allow(Step::FenceActive, true);
        allow(
            Step::SuccessorCommits,
            world.is_active_fenced || are_ackers_fenced,
        );
        for (node, passive) in world.passives.iter().enumerate() {
            allow(
                Step::PassiveAnswers(node),
                has_asked || self.has(Mutation::ReuseWitness),
            );
            allow(Step::BeginSession(node), passive.session < MAX_SESSION);
            allow(Step::ActiveHearsOfSession(node), !passive.is_fenced);
            allow(Step::FencePassive(node), !passive.is_fenced);
            allow(Step::AddAcker(node), !is_claimed);
            allow(
                Step::DropAcker(node),
                !is_claimed && !world.passives[1 - node].is_dropped,
            );
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        let passives = &mut world.passives;
        match step {
            Step::ClientAsks => world.is_owed_more = Some(world.has_successor_committed),
            Step::ActiveAnswers => {
                let counts = |it: Passive| !it.is_dropped || self.has(Mutation::NameDroppedAcker);
                world.answer = Some(passives.map(|it| counts(it).then_some(it.known_session)));
            }
            Step::PassiveAnswers(node) => world.witness = Some((node, passives[node].session)),
            Step::BeginSession(node) => passives[node].session += 1,
            Step::ActiveHearsOfSession(node) => {
                passives[node].known_session = passives[node].session
            }
            Step::DropAcker(node) => passives[node].is_dropped = true,
            Step::AddAcker(node) => passives[node].is_dropped = false,
            Step::FencePassive(node) => {
                passives[node].is_fenced = true;
                passives[node].session += 1;
            }
            Step::FenceActive => world.is_active_fenced = true,
            Step::SuccessorCommits => world.has_successor_committed = true,
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_STALE_READ, |model: &Self, world| {
                !model.accepts(world) || world.is_owed_more == Some(false)
            }),
            Property::sometimes(
                "a read is accepted amid a failover",
                |model: &Self, world| model.accepts(world) && world.has_successor_committed,
            ),
        ]
    }
}
