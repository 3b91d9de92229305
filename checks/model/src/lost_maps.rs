//! A separate, small model of I9 for the flush map: a start needs a map, and all the log after it.
//!
//! It restates `map_read_back.rs` and `recovery::roll` in `store`, and their part in `retention.rs`.
//! It follows one disk, since one bug may hit both that hold the mail while the third copy is away.
//! Records count from 1, and a map is known by the last record that it covers. The root goes with it.
//!
//! The disk may drop any write of the map, for ever. While the third copy is away, it may also
//! have a cache that answers the read-back and loses those writes later.

use stateright::{Model, Property};

const RECORDS: u8 = 6;
const RING_RECORDS: u8 = 2;
const FAILURES_UNTIL_LOST: u8 = 2;

pub const A_START_FINDS_ALL: &str = "a start finds every record";

/// A rule to break, to show that the search can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    NoMapReadBack,
    /// Log goes all the same once the disk has lost its map twice.
    RecycleAfterTries,
    NoRollingThroughSegments,
}

pub struct LostMaps {
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    /// The ring has the records after `recycled`, through `end`.
    recycled: u8,
    end: u8,
    /// A bit for each record.
    segments: u8,
    /// The map that the copy last wrote, and the one that a read finds.
    checkpoint: u8,
    readable: u8,
    read_back: u8,
    failures: u8,
    wants_snapshot: bool,
    is_third_away: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Commit,
    /// False if the disk drops the write.
    Checkpoint(bool),
    ReadBack,
    Recycle,
    DeleteSegment(u8),
    /// The map goes back to that one.
    LoseCache(u8),
    Restart,
}

impl LostMaps {
    fn has(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn is_read_back(&self, world: &World, record: u8) -> bool {
        record <= world.read_back || self.has(Mutation::NoMapReadBack)
    }

    fn recycle(&self, world: &mut World) {
        let (record, is_lost) = (world.recycled + 1, world.failures == FAILURES_UNTIL_LOST);
        let is_spare =
            self.is_read_back(world, record) || (is_lost && self.has(Mutation::RecycleAfterTries));
        if world.is_third_away || (is_lost && !is_spare) {
            world.segments |= 1 << record;
        } else if !is_spare {
            return;
        }
        world.recycled = record;
    }

    fn recovers(&self, world: &World) -> bool {
        let rolls = !self.has(Mutation::NoRollingThroughSegments);
        (world.readable + 1..=world.recycled).all(|it| rolls && world.segments >> it & 1 == 1)
    }
}

impl Model for LostMaps {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let world = |is_third_away| World {
            is_third_away,
            ..World::default()
        };
        vec![world(false), world(true)]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        match world.end - world.recycled == RING_RECORDS {
            true => steps.extend((world.checkpoint > world.recycled).then_some(Step::Recycle)),
            false => steps.extend((world.end < RECORDS).then_some(Step::Commit)),
        }
        steps.extend([true, false].map(Step::Checkpoint));
        steps.extend([Step::ReadBack, Step::Restart]);
        match world.is_third_away {
            true => steps.extend((0..world.readable).map(Step::LoseCache)),
            false => steps.extend((1..=RECORDS).map(Step::DeleteSegment)),
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::Commit => world.end += 1,
            Step::Checkpoint(is_taken) => {
                // A delta counts only if the chain before it is whole.
                if is_taken && (world.wants_snapshot || world.readable == world.checkpoint) {
                    world.readable = world.end;
                }
                (world.checkpoint, world.wants_snapshot) = (world.end, false);
            }
            Step::ReadBack if self.has(Mutation::NoMapReadBack) => {}
            Step::ReadBack if world.readable == world.checkpoint => {
                (world.read_back, world.failures) = (world.checkpoint, 0);
            }
            Step::ReadBack => {
                world.failures = FAILURES_UNTIL_LOST.min(world.failures + 1);
                world.wants_snapshot = true;
            }
            Step::Recycle => self.recycle(&mut world),
            Step::DeleteSegment(record) if self.is_read_back(&world, record) => {
                world.segments &= !(1 << record);
            }
            Step::DeleteSegment(_) => {}
            Step::LoseCache(map) => world.readable = map,
            Step::Restart => {
                (world.checkpoint, world.read_back) = (world.readable, world.readable);
                (world.failures, world.wants_snapshot) = (0, false);
            }
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(A_START_FINDS_ALL, Self::recovers),
            Property::sometimes("a start needs segments", |_, world: &World| {
                !world.is_third_away && world.readable < world.recycled
            }),
            Property::sometimes("the segments go again", |_, world: &World| {
                world.end == RECORDS && world.segments == 0
            }),
        ]
    }
}
