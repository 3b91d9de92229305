//! Running a scenario through stateright.

use std::fmt::{self, Write};

use stateright::{Checker, HasDiscoveries, Model, Path, Property};

use crate::steps::Step;
use crate::world::World;
use crate::{Promise, Scenario, Sight};

const MAX_THREADS: usize = 8;

#[derive(Debug)]
pub struct Report {
    pub states: usize,
    /// With the steps that break it. The search stops at the first.
    pub broken: Option<(Promise, String)>,
    pub unseen: Vec<Sight>,
}

impl Report {
    pub fn is_clean(&self) -> bool {
        self.broken.is_none() && self.unseen.is_empty()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} states", self.states)?;
        match &self.broken {
            Some((promise, story)) => write!(f, ", and {promise:?} is broken:\n{story}"),
            None if self.unseen.is_empty() => Ok(()),
            None => write!(f, ", but none shows {:?}", self.unseen),
        }
    }
}

pub(crate) struct Search {
    pub scenario: Scenario,
    promises: Vec<Promise>,
}

impl Model for Search {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut first = match self.scenario.is_from_archive {
            true => World::restored(&self.scenario),
            false if self.scenario.is_added => World::added(&self.scenario),
            false => World::healthy(&self.scenario),
        };
        first.compress(&self.scenario);
        vec![first]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        if !world.is_decided() {
            world.steps(&self.scenario, steps);
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take(&self.scenario, step);
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let promises = self.promises.iter().map(|promise| promise.property());
        promises
            .chain(self.scenario.sights.iter().map(|sight| sight.property()))
            .collect()
    }
}

impl Scenario {
    /// Visits every state within the budget, or stops at the first that breaks one of `promises`.
    pub fn search(&self, promises: &[Promise]) -> Report {
        let names = promises.iter().map(|it| it.property().name).collect();
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        let search = Search {
            scenario: self.clone(),
            promises: promises.to_vec(),
        };
        let mut builder = (search.checker())
            .threads(threads.min(MAX_THREADS))
            .finish_when(HasDiscoveries::AnyOf(names));
        if !self.moves_a_copy {
            builder = builder.symmetry_fn(World::representative);
        }
        // Depth first keeps nothing of a visited state but its fingerprint.
        let checker = builder.spawn_dfs().join();
        let mut found = checker.discoveries();
        let broken =
            (promises.iter()).find_map(|&it| Some((it, story(found.remove(it.property().name)?))));
        let unseen =
            (self.sights.iter()).filter(|sight| !found.contains_key(sight.property().name));
        Report {
            states: checker.unique_state_count(),
            broken,
            unseen: unseen.copied().collect(),
        }
    }
}

/// Each state, with the step that leads on from it.
fn story(path: Path<World, Step>) -> String {
    let mut story = String::new();
    for (world, step) in path.into_vec() {
        let step = step.map(|step| format!("{step:?}")).unwrap_or_default();
        writeln!(story, "    {world}\n{step}").expect("a string takes anything");
    }
    story
}
