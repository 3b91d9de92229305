//! A separate, small model of I8 across histories: which image repair takes for one lost page.
//!
//! It restates `VerifiedPage::check` and `store::set_aside`. Two copies share a log until it forks.
//! An active that is reverted with its memory forks within an epoch, so both sides keep that
//! epoch's id, and may give the page one version and different content. The other copy is then set
//! aside, and may lose its root. Ours may hold versions from a release that kept no fingerprints.

use stateright::{Model, Property};

const MAX_RECORDS: usize = 5;

pub const NO_WRONG_PAGE: &str = "repair takes no page of another history";
pub const NO_MISSED_PAGE: &str = "repair takes the right page if its fingerprint is known";

/// A rule to break, to show that the search can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    NoFingerprintCheck,
    /// Without a fingerprint, all of the last epoch whose id both copies have counts as shared.
    TrustLastSharedEpoch,
    /// Files without a root are not read.
    NeedRoot,
}

pub struct ForkedPages {
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Record {
    /// An epoch's id covers a random number and the hash of all before it.
    OpenEpoch,
    /// Gives the page this content.
    Write(bool),
    WriteAnotherPage,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    ours: Vec<Record>,
    /// Empty until the fork.
    theirs: Vec<Record>,
    shared_records: usize,
    /// Our map has no fingerprints from the records before this one.
    upgraded_at: Option<usize>,
    has_lost_root: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    AppendOurs(Record),
    AppendTheirs(Record),
    Upgrade,
    Fork,
    LoseRoot,
}

/// The page's version and content after a log.
fn page(log: &[Record]) -> Option<(usize, Record)> {
    let is_write = |(_, record): &(usize, Record)| matches!(record, Record::Write(_));
    log.iter().copied().enumerate().rfind(is_write)
}

impl World {
    fn has_fingerprint(&self) -> bool {
        page(&self.ours)
            .zip(self.upgraded_at)
            .is_some_and(|((version, _), at)| version >= at)
    }
}

impl ForkedPages {
    fn has(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn takes_theirs(&self, world: &World) -> bool {
        let Some((wanted, offered)) = page(&world.ours).zip(page(&world.theirs)) else {
            return false;
        };
        if wanted.0 != offered.0 || (world.has_lost_root && self.has(Mutation::NeedRoot)) {
            return false;
        }
        if world.has_fingerprint() {
            return wanted.1 == offered.1 || self.has(Mutation::NoFingerprintCheck);
        }
        let shared = &world.ours[..world.shared_records];
        let last_id = shared.iter().rposition(|&it| it == Record::OpenEpoch);
        !world.has_lost_root
            && last_id.is_some_and(|at| wanted.0 < at || self.has(Mutation::TrustLastSharedEpoch))
    }
}

impl Model for ForkedPages {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World {
            ours: vec![Record::OpenEpoch],
            ..World::default()
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        use Record::{OpenEpoch, Write, WriteAnotherPage};
        let records = [OpenEpoch, Write(false), Write(true), WriteAnotherPage];
        if world.ours.len() < MAX_RECORDS {
            steps.extend(records.map(Step::AppendOurs));
        }
        if (1..MAX_RECORDS).contains(&world.theirs.len()) {
            steps.extend(records.map(Step::AppendTheirs));
        }
        steps.extend(world.upgraded_at.is_none().then_some(Step::Upgrade));
        steps.push(match world.theirs.is_empty() {
            true => Step::Fork,
            false => Step::LoseRoot,
        });
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::AppendOurs(record) => world.ours.push(record),
            Step::AppendTheirs(record) => world.theirs.push(record),
            Step::Upgrade => world.upgraded_at = Some(world.ours.len()),
            Step::Fork => {
                (world.theirs, world.shared_records) = (world.ours.clone(), world.ours.len());
            }
            Step::LoseRoot => world.has_lost_root = true,
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_WRONG_PAGE, |model: &Self, world: &World| {
                !model.takes_theirs(world) || page(&world.ours) == page(&world.theirs)
            }),
            Property::always(NO_MISSED_PAGE, |model: &Self, world: &World| {
                let is_there = world.has_fingerprint() && page(&world.ours) == page(&world.theirs);
                !is_there || model.takes_theirs(world)
            }),
            Property::sometimes("an id proves an old page", |model: &Self, world: &World| {
                !world.has_fingerprint() && model.takes_theirs(world)
            }),
        ]
    }
}
