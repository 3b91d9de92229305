//! A separate, small model of I9 after a move: when the old copy may be deleted.
//!
//! It restates `replica/src/dismissed.rs` and `repair/patrol/spare.rs`, for one page whose log is gone.
//! When the old copy is dismissed, the page may have rotted unseen on any of the four disks but one.
//! Later one more disk may lose it, or one of the three copies may die for good.

use stateright::{Model, Property};

pub const PAGE_OUTLIVES_THE_OLD_COPY: &str = "deleting the old copy never loses the page";
pub const ALL_IS_MENDED: &str = "the copies get the page, and the old one goes";

const OLD: usize = 3;

/// A rule to break, to show that the search can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A copy that has met no damage says that it is whole, without reading its pages.
    NothingPendingMeansWhole,
    OneWholeCopyIsEnough,
    /// Repair does not ask a copy that is dismissed.
    OldCopyIsNotAsked,
    /// All three must be whole, even a dead one.
    WaitForEveryCopy,
}

pub struct MovedCopy {
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Pass {
    #[default]
    NotAsked,
    Running,
    Done,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    has_page: bool,
    /// It knows that it lacks the page.
    is_pending: bool,
    pass: Pass,
    /// As the old copy last heard.
    has_said_whole: bool,
    /// It has died, or been deleted.
    is_gone: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    copies: [Replica; 4],
    has_had_later_fault: bool,
    /// That fault took the last source. No rule can help that while the old copy is still there.
    is_beyond_help: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The old copy asks whether it can be spared, and hears the answer if there is one.
    Ask(usize),
    Read(usize),
    Repair(usize),
    DeleteOld,
    Rot(usize),
    Die(usize),
}

impl World {
    fn has_source(&self) -> bool {
        self.copies.iter().any(|it| it.has_page)
    }
}

impl MovedCopy {
    fn has(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn take(&self, world: &mut World, step: Step) {
        let copies = &mut world.copies;
        match step {
            Step::Ask(me) | Step::Read(me) | Step::Repair(me) if copies[me].is_gone => {}
            Step::Ask(me) if copies[me].is_pending => {}
            Step::Ask(me) => match copies[me].pass {
                _ if self.has(Mutation::NothingPendingMeansWhole) => {
                    copies[me].has_said_whole = true;
                }
                Pass::NotAsked | Pass::Running => copies[me].pass = Pass::Running,
                Pass::Done => copies[me].has_said_whole = true,
            },
            Step::Read(me) => {
                copies[me].is_pending = !copies[me].has_page;
                if copies[me].pass == Pass::Running {
                    copies[me].pass = Pass::Done;
                }
            }
            Step::Repair(me) => {
                let asked = OLD + usize::from(!self.has(Mutation::OldCopyIsNotAsked));
                if copies[me].is_pending && copies[..asked].iter().any(|it| it.has_page) {
                    (copies[me].has_page, copies[me].is_pending) = (true, false);
                }
            }
            Step::DeleteOld => {
                let needed = match self.mutation {
                    Some(Mutation::OneWholeCopyIsEnough) => 1,
                    Some(Mutation::WaitForEveryCopy) => 3,
                    _ => 2,
                };
                if copies.iter().filter(|it| it.has_said_whole).count() >= needed {
                    (copies[OLD].has_page, copies[OLD].is_gone) = (false, true);
                }
            }
            Step::Rot(me) | Step::Die(me) => {
                copies[me].has_page = false;
                copies[me].is_gone |= step == Step::Die(me);
                world.has_had_later_fault = true;
                world.is_beyond_help = !world.copies[OLD].is_gone && !world.has_source();
            }
        }
    }

    /// The faults stop, and every copy takes its turns.
    fn mends(&self, mut world: World) -> bool {
        for _ in 0..3 {
            for step in [Step::Ask, Step::Read, Step::Repair] {
                (0..OLD).for_each(|me| self.take(&mut world, step(me)));
            }
        }
        self.take(&mut world, Step::DeleteOld);
        world.copies[OLD].is_gone && world.copies.iter().all(|it| it.has_page || it.is_gone)
    }
}

impl Model for MovedCopy {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let with_page_on = |disks: u8| {
            let mut world = World::default();
            (0..=OLD).for_each(|me| world.copies[me].has_page = disks >> me & 1 == 1);
            world
        };
        (1..16).map(with_page_on).collect()
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend((0..OLD).flat_map(|me| [Step::Ask(me), Step::Read(me), Step::Repair(me)]));
        steps.push(Step::DeleteOld);
        if !world.has_had_later_fault {
            steps.extend((0..=OLD).map(Step::Rot).chain((0..OLD).map(Step::Die)));
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        self.take(&mut world, step);
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PAGE_OUTLIVES_THE_OLD_COPY, |_, world: &World| {
                world.has_source() || world.is_beyond_help
            }),
            Property::always(ALL_IS_MENDED, |model: &Self, world: &World| {
                !world.has_source() || model.mends(world.clone())
            }),
            Property::sometimes("only the old copy has the page", |_, world: &World| {
                world.has_source() && world.copies[..OLD].iter().all(|it| it.is_pending)
            }),
        ]
    }
}
