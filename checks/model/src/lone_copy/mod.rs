//! A separate, small model of a copy that activates by itself, once the site of both others is gone.
//!
//! The old active is never stopped: it may be only cut off, and goes on for as long as its rules allow.
//! The lone copy and two stand-ins may restart at any moment, forget, and lose their fences. The
//! activation is judged by the product's `Evidence::judge`. The active's side is restated from
//! `active::third_disk::guarantors` in `replica`.

mod activation;

use stateright::{Model, Property};

pub const NO_SILENT_LOSS: &str = "a lone copy goes on only with all mail that is ever confirmed";
pub const NO_STALE_READ: &str = "the old active proves no read once the lone copy serves";
pub const NO_FORCING: &str = "a lone copy needs no forcing where nothing has restarted";
pub const RESTART_IS_HARMLESS: &str = "a copy that serves alone comes back from honest disks";

const COPY: usize = 0;
const STAND_INS: [usize; 2] = [1, 2];
const DISKS: usize = 3;
const MAX_RESTARTS: u8 = 2;

/// A rule to break, to show that the search can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A stand-in counts in whichever process.
    AnyProcessCounts,
    /// The proposal's guarantors are needed only once the swap is answered.
    ProposalIsIgnored,
    SwapWithoutCommit,
    /// The acker in the active's own site proves a read.
    AnyAckerProvesRead,
    /// The activation takes a restarted process for the one that the record names.
    RestartIsOverlooked,
    /// An active that serves alone replies with one stand-in, and no note.
    OneStandInWillDo,
}

pub struct LoneCopy {
    /// The old active is the lone copy itself, in an earlier process. Otherwise it is in the other site.
    pub serves_alone: bool,
    pub records: u8,
    pub swaps: u8,
    pub mutation: Option<Mutation>,
}

/// The coordinator's record. Positions count records, and instances count restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Record {
    has_guarantors: bool,
    /// The copy as an acker or the active, and the stand-ins as guarantors.
    named: [Option<u8>; DISKS],
    commit_at_drop: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    written: u8,
    /// The commit position that each record carries.
    carried_commits: [u8; 4],
    committed: u8,
    confirmed: u8,
    noted: u8,
    /// One bit for each record on each disk.
    held: [u8; DISKS],
    /// The end of the last record that the running process has saved.
    saved: [u8; DISKS],
    instances: [u8; DISKS],
    is_fenced: [bool; DISKS],
    has_forgotten: bool,
    /// As the active knows it, and the swap that it has not heard the end of.
    record: Record,
    proposal: Option<Record>,
    stored: Record,
    swaps: u8,
    is_claimed: bool,
    /// How many records the lone copy has gone on with.
    adopted: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Write,
    Save(usize),
    Commit,
    Note,
    /// With so many of its records left, at most.
    Restart(usize, u8),
    BeginGuarantors,
    Name(usize),
    Drop(usize),
    LandSwap,
    LearnOfSwap,
    Claim,
    Fence(usize),
    Activate,
}

fn bits_below(position: u8) -> u8 {
    (1 << position) - 1
}

impl World {
    /// How far that disk has the log, beyond what is committed.
    fn holds(&self, disk: usize) -> u8 {
        let unbroken = (self.held[disk] | bits_below(self.confirmed)).trailing_ones() as u8;
        unbroken.min(self.saved[disk])
    }

    fn restarts(&self) -> u8 {
        self.instances.iter().sum()
    }
}

impl LoneCopy {
    fn has(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// Whether some guarantor `does` it, both by the record and by the proposal.
    fn is_guaranteed(&self, world: &World, does: impl Fn(usize) -> bool) -> bool {
        let proposal = (world.proposal).filter(|_| !self.has(Mutation::ProposalIsIgnored));
        let counts = |record: &Record, disk: usize| match record.named[disk] {
            _ if self.serves_alone && disk == COPY => false,
            Some(_) if self.has(Mutation::AnyProcessCounts) => true,
            named => named == Some(world.instances[disk]),
        };
        let is_met = |record: &Record| {
            !record.has_guarantors || (0..DISKS).any(|disk| counts(record, disk) && does(disk))
        };
        [world.record].iter().chain(&proposal).all(is_met)
    }

    fn commit(&self, world: &mut World) {
        let before = *world;
        let has = |end| move |disk| before.holds(disk) >= end;
        let is_paired = |&end: &u8| {
            let is_in_site = match self.serves_alone {
                true => world.holds(COPY) >= end,
                false => (0..DISKS).any(has(end)),
            };
            is_in_site && self.is_guaranteed(world, has(end))
        };
        let committed = (1..=world.written).rfind(is_paired).unwrap_or(0);
        let has_third_disk = !self.serves_alone
            || self.has(Mutation::OneStandInWillDo)
            || STAND_INS.into_iter().all(has(committed));
        world.committed = world.committed.max(committed);
        if has_third_disk {
            world.confirmed = world.confirmed.max(committed);
        }
    }

    fn propose(&self, world: &mut World, change: impl FnOnce(&mut Record)) {
        let mut next = world.record;
        change(&mut next);
        if next != world.record {
            if !self.has(Mutation::SwapWithoutCommit) {
                next.commit_at_drop = world.committed;
            }
            (world.proposal, world.swaps) = (Some(next), world.swaps + 1);
        }
    }

    fn take(&self, world: &mut World, step: Step) {
        match step {
            Step::Write => {
                world.carried_commits[usize::from(world.written)] = world.committed;
                world.written += 1;
            }
            Step::Save(disk) => {
                let from = if disk == COPY { 0 } else { world.confirmed };
                world.held[disk] |= bits_below(world.written) & !bits_below(from);
                if from < world.written {
                    world.saved[disk] = world.written;
                }
            }
            Step::Commit => self.commit(world),
            Step::Note => (world.noted, world.confirmed) = (world.committed, world.committed),
            Step::Restart(disk, left) => {
                world.has_forgotten |= world.held[disk] & !bits_below(left) != 0;
                world.held[disk] &= bits_below(left);
                (world.saved[disk], world.is_fenced[disk]) = (0, false);
                world.instances[disk] += 1;
            }
            Step::BeginGuarantors => self.propose(world, |it| it.has_guarantors = true),
            Step::Name(disk) => {
                let instance = world.instances[disk];
                self.propose(world, |it| it.named[disk] = Some(instance));
            }
            Step::Drop(disk) => self.propose(world, |it| it.named[disk] = None),
            Step::LandSwap => world.stored = world.proposal.unwrap_or(world.record),
            Step::LearnOfSwap => (world.record, world.proposal) = (world.stored, None),
            Step::Claim => world.is_claimed = true,
            Step::Fence(disk) => world.is_fenced[disk] = true,
            Step::Activate => world.adopted = self.activate(world),
        }
    }

    fn proves_read(&self, world: &World) -> bool {
        let echoes = |disk: usize| !(world.is_fenced[disk] || (disk == COPY && world.is_claimed));
        self.is_guaranteed(world, echoes) || self.has(Mutation::AnyAckerProvesRead)
    }

    /// What the lone copy would adopt, if the operator's command came now.
    fn goes_on(&self, world: &World) -> bool {
        let is_fenced = [true; DISKS];
        self.activate(&World {
            is_fenced,
            ..*world
        })
        .is_some()
    }
}

impl Model for LoneCopy {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let record = Record {
            has_guarantors: self.serves_alone,
            named: [Some(0), Some(0), self.serves_alone.then_some(0)],
            commit_at_drop: 0,
        };
        vec![World {
            record,
            stored: record,
            ..World::default()
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend((world.written < self.records).then_some(Step::Write));
        steps.push(Step::Commit);
        // A note is written only while the record is the active's.
        steps.extend((self.serves_alone && !world.is_claimed).then_some(Step::Note));
        let disks = if self.serves_alone { DISKS } else { DISKS - 1 };
        let may_swap = world.proposal.is_none() && world.swaps < self.swaps && !world.is_claimed;
        for disk in 0..disks {
            let obeys = !world.is_fenced[disk] && (disk != COPY || !world.is_claimed);
            steps.extend(obeys.then_some(Step::Save(disk)));
            if world.restarts() < MAX_RESTARTS {
                steps.extend((0..=world.written).map(|left| Step::Restart(disk, left)));
            }
            if may_swap && !(self.serves_alone && disk == COPY) {
                // An acker is named once it has caught up.
                let is_ready = disk != COPY || world.holds(COPY) >= world.committed;
                steps.extend(is_ready.then_some(Step::Name(disk)));
                steps.push(Step::Drop(disk));
            }
            steps.extend((world.is_claimed && disk != COPY).then_some(Step::Fence(disk)));
        }
        steps.extend(may_swap.then_some(Step::BeginGuarantors));
        match world.proposal {
            Some(next) if next == world.stored => steps.push(Step::LearnOfSwap),
            Some(_) if !world.is_claimed => steps.push(Step::LandSwap),
            _ => {}
        }
        // The active's own process steps down before it claims, so only a later one is of interest.
        let may_claim = !self.serves_alone || world.instances[COPY] > 0;
        steps.extend(may_claim.then_some(Step::Claim));
        steps.extend((world.is_claimed && world.adopted.is_none()).then_some(Step::Activate));
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = *before;
        self.take(&mut world, step);
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_SILENT_LOSS, |_, world: &World| {
                world.adopted.is_none_or(|it| it >= world.confirmed)
            }),
            Property::always(NO_STALE_READ, |model: &Self, world: &World| {
                world.adopted.is_none() || !model.proves_read(world)
            }),
            Property::always(NO_FORCING, |model: &Self, world: &World| {
                world.restarts() > 0 || !world.stored.has_guarantors || model.goes_on(world)
            }),
            Property::always(RESTART_IS_HARMLESS, |model: &Self, world: &World| {
                !model.serves_alone || world.has_forgotten || model.goes_on(world)
            }),
            Property::sometimes("a stand-in supplies mail", |_, world: &World| {
                world.adopted > Some(world.held[COPY].trailing_ones() as u8)
            }),
        ]
    }
}
