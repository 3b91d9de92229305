//! A separate, small model of handing one slot between three databases.
//!
//! The tables change by the product's `SlotOrder::apply`, and repairs are chosen by its
//! `Diagnosis`. The order of a mover's calls is restated from `mover/src/attempt.rs`. Two movers
//! run at once, and either may die or stand still for any time. A database may be set back to any
//! earlier state: by a forcing or a restore, or because all its disks forget their last writes.

mod mover;

use candor_disk::DatabaseId;
use candor_mail::{AttemptId, Handover, Slot, SlotOrder, SlotRange, SlotReport};
use candor_mail::{SlotState, SlotTable, Tenure};
use candor_mover::repair::Diagnosis;
use candor_store::Epoch;
use stateright::{Model, Property};

pub const ONE_OWNER_AT_MOST: &str = "no two databases serve the slot";
pub const NO_MAIL_IS_LEFT_BEHIND: &str =
    "the owner has all mail that no forcing of an owner gave up";
pub const REPAIR_FINDS_AN_OWNER: &str = "a repair leaves one database serving the slot";

const DATABASES: usize = 3;
const SLOT: Slot = Slot(0);

/// A rule to break, to show that the search can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    ServeWithoutComparing,
    SettleBesideAnInflow,
    CopyOnlyWhileOpen,
    RecoverWithoutConfirming,
    TrustOneReading,
    /// Only a new timeline has a database compare its slots.
    ServeAfterForgetting,
    SettleAtAnySkips,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    pub moves: u8,
    /// Each is two readings of the tables, and the repairs that follow from them.
    pub repairs: u8,
    pub forcings: u8,
    pub deliveries: u8,
    /// Each ends a closure.
    pub failovers: u8,
}

pub struct Handovers {
    pub budget: Budget,
    /// A database that is set back stays in its timeline, and only its count of skips rises.
    pub disks_forget: bool,
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Pages {
    table: SlotTable,
    /// One bit for each message.
    mail: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Database {
    pages: Pages,
    now: Tenure,
    /// What a forcing will set it back to.
    backup: Option<Pages>,
}

/// A call that a mover has still to make. If one is refused, it makes no more.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Call {
    /// With what any first reading showed, and the reports so far.
    Survey(Option<Diagnosis>, Vec<SlotReport>),
    Order(usize, Epoch, SlotOrder),
    Read(usize),
    /// With what the last `Read` found.
    Write(usize, Epoch, AttemptId, u8),
    /// What it holds counts only if that is given.
    Confirm(usize, Epoch, Option<Handover>, Option<Option<u64>>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    databases: [Database; DATABASES],
    movers: [Vec<Call>; 2],
    left: Budget,
    promised_mail: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// For these two, what the mover was doing ends as by its death.
    BeginMove {
        mover: usize,
        to: usize,
    },
    BeginRepair(usize),
    Continue(usize),
    Deliver,
    Failover,
    BackUp(usize),
    /// The mover's next order reaches one copy's log and no other, and the mover dies.
    BackUpUncommitted(usize),
    Force(usize),
}

impl Database {
    fn state(&self) -> SlotState {
        self.pages.table.find(SLOT).1
    }

    fn report(&self) -> SlotReport {
        let table = Some(self.pages.table.clone());
        SlotReport::new(table, self.now.timeline, self.now.skips)
    }
}

impl World {
    fn timelines(&self) -> [Epoch; DATABASES] {
        self.databases.each_ref().map(|it| it.now.timeline)
    }

    /// What is left of the budget never recurs.
    fn new_attempt(&self, mover: usize) -> AttemptId {
        let Budget { moves, repairs, .. } = self.left;
        AttemptId(u32::from_be_bytes([1, mover as u8, moves, repairs]).into())
    }
}

impl Handovers {
    fn has(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn servers<'w>(&self, world: &'w World) -> impl Iterator<Item = usize> + use<'w> {
        let needs_settling = !self.has(Mutation::ServeWithoutComparing);
        let ignores_skips = self.has(Mutation::ServeAfterForgetting);
        (0..DATABASES).filter(move |&id| {
            let it = &world.databases[id];
            let is_settled = it.pages.table.is_settled(it.now.timeline, it.now.skips)
                || (ignores_skips && it.pages.table.settled_in == Some(it.now.timeline));
            it.state().is_own() && (!needs_settling || is_settled)
        })
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        let spend = |left: &mut u8| left.checked_sub(1).map(|it| *left = it);
        match step {
            Step::BeginMove { mover, to } => {
                spend(&mut world.left.moves)?;
                world.movers[mover] = self.handing_over(world, mover, to)?;
            }
            Step::BeginRepair(mover) => {
                spend(&mut world.left.repairs)?;
                world.movers[mover] = vec![Call::Survey(None, Vec::new())];
                self.call(world, mover);
            }
            Step::Continue(mover) => {
                world.movers[mover].first()?;
                if self.call(world, mover).is_none() {
                    world.movers[mover].clear();
                }
            }
            Step::Deliver => {
                spend(&mut world.left.deliveries)?;
                let server = self.servers(world).next()?;
                let (server, message) = (&mut world.databases[server], 1 << world.left.deliveries);
                (!server.pages.table.is_closed(SLOT, server.now)).then_some(())?;
                server.pages.mail |= message;
                world.promised_mail |= message;
            }
            Step::Failover => {
                spend(&mut world.left.failovers)?;
                let mut all = world.databases.iter_mut();
                all.find(|it| it.pages.table.is_closed(SLOT, it.now))?
                    .now
                    .epoch
                    .0 += 1;
            }
            Step::BackUp(at) => {
                spend(&mut world.left.forcings)?;
                let it = &mut world.databases[at];
                it.backup
                    .replace(it.pages.clone())
                    .is_none()
                    .then_some(())?;
            }
            Step::BackUpUncommitted(mover) => {
                let &Call::Order(at, _, SlotOrder::Release(_) | SlotOrder::Open { .. }) =
                    world.movers[mover].first()?
                else {
                    return None;
                };
                let committed = world.databases[at].pages.clone();
                self.call(world, mover)?;
                self.take(world, Step::BackUp(at))?;
                (world.databases[at].pages, world.movers[mover]) = (committed, Vec::new());
            }
            Step::Force(at) => {
                let newest = world.databases.iter().map(|it| it.state().number()).max();
                let is_owner =
                    |it: &Database| it.state().is_own() && Some(it.state().held) == newest;
                if !(0..DATABASES).any(|other| other != at && is_owner(&world.databases[other])) {
                    world.promised_mail = 0;
                }
                let it = &mut world.databases[at];
                it.pages = it.backup.take()?;
                it.now.epoch.0 += 1;
                match self.disks_forget {
                    true => it.now.skips += 1,
                    false => it.now.timeline = it.now.epoch,
                }
            }
        }
        Some(())
    }

    /// The faults stop, and one new mover repairs.
    fn is_repairable(&self, mut world: World) -> bool {
        world.left.repairs = u8::MAX;
        for _ in 0..6 {
            if self.servers(&world).count() == 1 {
                return self.has_all_mail(&world);
            }
            self.take(&mut world, Step::BeginRepair(0));
            while self.take(&mut world, Step::Continue(0)).is_some() {}
        }
        false
    }

    fn has_all_mail(&self, world: &World) -> bool {
        (self.servers(world)).all(|it| world.promised_mail & !world.databases[it].pages.mail == 0)
    }
}

impl Model for Handovers {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let database = |id: usize| {
            let create = SlotOrder::Create {
                database: DatabaseId(id as u32),
                own: (id == 0).then_some(SlotRange::ALL),
                is_settled: true,
            };
            let now = Tenure::default();
            let table = create.apply(None, now).expect("it makes a table");
            let (pages, backup) = (Pages { table, mail: 0 }, None);
            Database { pages, now, backup }
        };
        vec![World {
            databases: std::array::from_fn(database),
            movers: Default::default(),
            left: self.budget,
            promised_mail: 0,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        // Idle movers are alike, and one that stands still for good has died.
        let idle = world.movers.iter().position(Vec::is_empty);
        for mover in idle.map_or(0..2, |it| it..it + 1) {
            steps.extend((0..DATABASES).map(|to| Step::BeginMove { mover, to }));
            steps.push(Step::BeginRepair(mover));
        }
        steps.extend([Step::Deliver, Step::Failover]);
        steps.extend((0..2).flat_map(|it| [Step::Continue(it), Step::BackUpUncommitted(it)]));
        steps.extend((0..DATABASES).flat_map(|it| [Step::BackUp(it), Step::Force(it)]));
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        self.take(&mut world, step).map(|()| world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_OWNER_AT_MOST, |model: &Self, world| {
                model.servers(world).count() <= 1
            }),
            Property::always(NO_MAIL_IS_LEFT_BEHIND, Self::has_all_mail),
            Property::always(REPAIR_FINDS_AN_OWNER, |model: &Self, world: &World| {
                model.is_repairable(world.clone())
            }),
            Property::sometimes("mail has moved", |model: &Self, world: &World| {
                (model.servers(world)).any(|it| it > 0 && world.databases[0].pages.mail > 0)
            }),
        ]
    }
}
