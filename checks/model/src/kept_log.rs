//! A separate, small model of I9: which log a copy keeps, so that one page always has a source.
//!
//! It restates `replica/src/repair/retention.rs`, and `read_back.rs`, `segments.rs` and
//! `unconfirmed.rs` in `store`. Copy 0 is the active throughout, copy 1 keeps in step with it, and
//! copy 2 may lag, go away and be seeded. Records count from 1. A page's version is the record that
//! last changed it, and a record holds only the change, so a rebuild needs an older image too.
//!
//! Any disk may drop any write of the page, for ever. Two of the three also have a cache that
//! answers the read-back, and loses the page at any later time.

use stateright::{Model, Property};

const RECORDS: u8 = 3;
const RING_RECORDS: u8 = 2;
/// The product waits for one more lost repair, which only adds states.
const FAULTS_TO_REJECT: u8 = 2;
const ACTIVE: usize = 0;
const LAGGARD: usize = 2;

pub const PAGE_HAS_A_SOURCE: &str = "an acknowledged page has a source";

/// A rule to break, to show that the search can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A page's log is no longer a last source once the disk has lost its repairs.
    RecycleAfterTries,
    /// No log is kept for the sake of a copy that is not sound.
    NoPrecaution,
    /// A page that a seed has written counts as right.
    SeedNotReadBack,
    /// A seed discards log that was never read back, unless the active knows that it lacks pages.
    SeedDiscardsRing,
    /// Old log is zeroed though its page was not read back right.
    ZeroUnread,
    /// Old log is zeroed though another copy is not sound.
    ZeroBesideUnsoundCopy,
}

pub struct KeptLog {
    /// How many records may change the page. The first one does.
    pub page_changes: u32,
    /// How many of the page's records a copy may keep in segments as a precaution.
    pub budget: u32,
    pub mutation: Option<Mutation>,
}

/// A set of records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Records(u8);

impl Records {
    fn has(self, record: u8) -> bool {
        self.0 & 1 << record != 0
    }

    fn set(&mut self, record: u8, is_in: bool) {
        self.0 = self.0 & !(1 << record) | u8::from(is_in) << record;
    }

    fn iter(self) -> impl Iterator<Item = u8> {
        (1..=RECORDS).filter(move |&record| self.has(record))
    }
}

/// What a disk does with one write of the page.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Write {
    Taken,
    Dropped,
}

const WRITES: [Write; 2] = [Write::Taken, Write::Dropped];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    /// The ring has the records after `recycled`, through `end`.
    recycled: u8,
    end: u8,
    segments: Records,
    /// The version of the page's image in a segment.
    saved_image: u8,
    /// The version that a read finds.
    readable: u8,
    /// The page is known to be bad or missing, and waits for a repair.
    is_pending: bool,
    /// How often it was so since it was last read right. Above zero, it is unconfirmed.
    faults: u8,
    is_at_risk: bool,
    has_faulty_cache: bool,
    was_seeded: bool,
}

impl Replica {
    fn write(&mut self, version: u8, write: Write) {
        if write == Write::Taken {
            self.readable = version;
        }
    }

    /// Returns whether the disk gave the version that is wanted.
    fn read_back(&mut self, wanted: u8) -> bool {
        if self.readable == wanted {
            (self.is_pending, self.faults, self.is_at_risk) = (false, 0, false);
        } else if !std::mem::replace(&mut self.is_pending, true) {
            self.faults = FAULTS_TO_REJECT.min(self.faults + 1);
            self.is_at_risk |= self.is_rejected() || wanted <= self.recycled;
        }
        self.faults == 0
    }

    fn is_rejected(&self) -> bool {
        self.faults == FAULTS_TO_REJECT
    }

    fn is_ring_full(&self) -> bool {
        self.end - self.recycled == RING_RECORDS
    }

    fn has_record(&self, record: u8) -> bool {
        (self.recycled < record && record <= self.end) || self.segments.has(record)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    copies: [Replica; 3],
    /// The records that change the page. The others only turn the ring.
    changes: Records,
    /// How far the laggard has the log if it is sound, and otherwise zero, as the active last heard.
    laggard_sound_through: u8,
    /// Some copy has given up a precaution for want of room, and raised the alarm.
    is_out_of_room: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The active and the passive that keeps in step commit a change to the page.
    ChangePage([Write; 2]),
    CommitOther,
    FeedLaggard(Write),
    SeedLaggard,
    /// Until one of these two, the active goes by older news.
    HearFromLaggard,
    MissLaggard,
    ReadBack(usize),
    Repair(usize, Write),
    Recycle(usize),
    /// Of the oldest record in a ring that is not full.
    Zero(usize),
    DeleteSegment(usize, u8),
    LoseCache(usize),
}

impl World {
    fn version_at(&self, end: u8) -> u8 {
        let changes = self.changes.iter().filter(|&record| record <= end);
        changes.last().unwrap_or(0)
    }

    fn wanted(&self, me: usize) -> u8 {
        self.version_at(self.copies[me].end)
    }

    fn soundness(&self, copy: usize) -> u8 {
        let copy = &self.copies[copy];
        if copy.is_at_risk { 0 } else { copy.end }
    }

    fn sound_through(&self, me: usize) -> u8 {
        let heard = |copy| match copy {
            LAGGARD => self.laggard_sound_through,
            _ => self.soundness(copy),
        };
        let others = (0..3).filter(|&copy| copy != me);
        others.map(heard).min().unwrap_or(0)
    }

    /// Whether some image and the records after it make this version. Version 0 needs no image.
    fn can_build(&self, version: u8) -> bool {
        let copies = || self.copies.iter();
        let images = copies().flat_map(|copy| [copy.readable, copy.saved_image]);
        let base = images.filter(|&it| it <= version).max().unwrap_or(0);
        (self.changes.iter())
            .filter(|&record| base < record && record <= version)
            .all(|record| copies().any(|copy| copy.has_record(record)))
    }

    /// After the alarm for room, two faulty caches can lose what the third copy has missed.
    fn is_beyond_the_promise(&self) -> bool {
        let laggard = &self.copies[LAGGARD];
        let has_missed_log = laggard.was_seeded || laggard.end < self.wanted(ACTIVE);
        self.is_out_of_room && has_missed_log && !laggard.has_faulty_cache
    }

    /// A passive can apply a change only to the version before it. The active has that in memory.
    fn append(&mut self, me: usize, write: Write) {
        let (base, copy) = (self.wanted(me), &mut self.copies[me]);
        copy.end += 1;
        if self.changes.has(copy.end) && (me == ACTIVE || copy.read_back(base)) {
            copy.write(copy.end, write);
        }
    }

    /// Reads the page back, and tells whether it is unconfirmed.
    fn is_last_source(&mut self, me: usize) -> bool {
        let wanted = self.wanted(me);
        !self.copies[me].read_back(wanted)
    }
}

impl KeptLog {
    fn has(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn has_room(&self, copy: &Replica) -> bool {
        copy.segments.0.count_ones() < self.budget
    }

    fn recycle(&self, world: &mut World, me: usize) {
        let record = world.copies[me].recycled + 1;
        if !world.changes.has(record) {
            world.copies[me].recycled = record;
            return;
        }
        let is_precaution = record > world.sound_through(me) && !self.has(Mutation::NoPrecaution);
        let is_last_source = world.is_last_source(me);
        let copy = &mut world.copies[me];
        let gives_up = self.has(Mutation::RecycleAfterTries) && copy.is_rejected();
        if (is_last_source && !gives_up) || (is_precaution && self.has_room(copy)) {
            copy.segments.set(record, true);
        } else {
            world.is_out_of_room |= is_precaution;
        }
        copy.recycled = record;
    }

    /// Unlike the ring's next lap, this can wait. So it never makes a segment, or gives up a precaution.
    fn zero(&self, world: &mut World, me: usize) {
        let record = world.copies[me].recycled + 1;
        let is_precaution =
            record > world.sound_through(me) && !self.has(Mutation::ZeroBesideUnsoundCopy);
        let is_needed = world.changes.has(record)
            && (is_precaution || (!self.has(Mutation::ZeroUnread) && world.is_last_source(me)));
        if !is_needed {
            world.copies[me].recycled = record;
        }
    }

    fn delete_segment(&self, world: &mut World, me: usize, record: u8) {
        let is_precaution = record > world.sound_through(me);
        if is_precaution && self.has_room(&world.copies[me]) {
            return;
        }
        let (is_last_source, wanted) = (world.is_last_source(me), world.wanted(me));
        let copy = &mut world.copies[me];
        if !is_last_source || copy.saved_image >= record {
            copy.segments.set(record, false);
            world.is_out_of_room |= is_precaution;
        } else if copy.is_rejected() && world.can_build(wanted) {
            // The image of its latest repair stands in for the log.
            world.copies[me].saved_image = wanted;
        }
    }

    /// The ring goes by the usual rule first. If the active lacks the page, all of it is saved.
    fn seed(&self, world: &mut World) {
        let active = world.copies[ACTIVE];
        let (had, wanted) = (world.wanted(LAGGARD), world.wanted(ACTIVE));
        for record in world.copies[LAGGARD].recycled + 1..=world.copies[LAGGARD].end {
            if active.is_at_risk || active.is_pending {
                (world.copies[LAGGARD].segments).set(record, world.changes.has(record));
            } else if !self.has(Mutation::SeedDiscardsRing) {
                self.recycle(world, LAGGARD);
            }
        }
        let copy = &mut world.copies[LAGGARD];
        copy.is_pending |= had != wanted;
        if copy.is_pending || copy.faults > 0 || had > copy.recycled {
            (copy.faults, copy.is_at_risk) = (1, true);
        }
        (copy.recycled, copy.end, copy.was_seeded) = (active.end, active.end, true);
        world.laggard_sound_through = 0;
    }

    fn repair(&self, world: &mut World, me: usize, write: Write) {
        let wanted = world.wanted(me);
        if world.can_build(wanted) {
            let copy = &mut world.copies[me];
            copy.write(wanted, write);
            copy.is_pending = false;
            if copy.was_seeded && self.has(Mutation::SeedNotReadBack) {
                (copy.faults, copy.is_at_risk) = (0, false);
            }
        }
    }
}

impl Model for KeptLog {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let without_fault_in = |sound| {
            let mut world = World::default();
            (0..3).for_each(|me| world.copies[me].has_faulty_cache = me != sound);
            world
        };
        (0..3).map(without_fault_in).collect()
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let [active, passive, laggard] = &world.copies;
        // Nothing depends on the other records, so they go as soon as they may.
        let has_other_due = |it: &Replica| it.is_ring_full() && !world.changes.has(it.recycled + 1);
        if let Some(me) = world.copies.iter().position(has_other_due) {
            return steps.push(Step::Recycle(me));
        }
        if active.end < RECORDS && !active.is_ring_full() && !passive.is_ring_full() {
            steps.extend((active.end > 0).then_some(Step::CommitOther));
            if world.changes.0.count_ones() < self.page_changes {
                let pairs = WRITES.map(|first| WRITES.map(|second| [first, second]));
                steps.extend(pairs.into_iter().flatten().map(Step::ChangePage));
            }
        }
        steps.extend([Step::HearFromLaggard, Step::MissLaggard]);
        if laggard.end < active.recycled {
            steps.push(Step::SeedLaggard);
        } else if laggard.end < active.end && !laggard.is_ring_full() {
            steps.extend(WRITES.map(Step::FeedLaggard));
        }
        for (me, copy) in world.copies.iter().enumerate() {
            steps.push(Step::ReadBack(me));
            steps.extend(copy.has_faulty_cache.then_some(Step::LoseCache(me)));
            if copy.is_pending {
                steps.extend(WRITES.map(|write| Step::Repair(me, write)));
            }
            steps.extend(copy.is_ring_full().then_some(Step::Recycle(me)));
            steps.extend(
                (copy.recycled < copy.end && !copy.is_ring_full()).then_some(Step::Zero(me)),
            );
            steps.extend(copy.segments.iter().map(|it| Step::DeleteSegment(me, it)));
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::ChangePage(writes) => {
                world.changes.set(before.copies[ACTIVE].end + 1, true);
                (0..LAGGARD).for_each(|copy| world.append(copy, writes[copy]));
            }
            Step::CommitOther => (0..LAGGARD).for_each(|copy| world.append(copy, Write::Taken)),
            Step::FeedLaggard(write) => world.append(LAGGARD, write),
            Step::SeedLaggard => self.seed(&mut world),
            Step::HearFromLaggard => {
                // Only the page's records are compared with it.
                world.laggard_sound_through = world.version_at(world.soundness(LAGGARD));
            }
            Step::MissLaggard => world.laggard_sound_through = 0,
            Step::ReadBack(me) => _ = world.copies[me].read_back(before.wanted(me)),
            Step::Repair(me, write) => self.repair(&mut world, me, write),
            Step::Recycle(me) => self.recycle(&mut world, me),
            Step::Zero(me) => self.zero(&mut world, me),
            Step::DeleteSegment(me, record) => self.delete_segment(&mut world, me, record),
            Step::LoseCache(me) => world.copies[me].readable = 0,
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PAGE_HAS_A_SOURCE, |_, world: &World| {
                world.can_build(world.wanted(ACTIVE)) || world.is_beyond_the_promise()
            }),
            Property::sometimes("only segments have the page", |_, world: &World| {
                let wanted = world.wanted(ACTIVE);
                let lacks = |it: &Replica| it.readable.max(it.saved_image) < wanted;
                (world.copies.iter()).all(|it| lacks(it) && wanted <= it.recycled)
                    && world.can_build(wanted)
            }),
            Property::sometimes("an image stands in for log", |_, world: &World| {
                let is_alone = |it: &Replica| it.saved_image > 0 && !it.has_record(it.saved_image);
                world.copies.iter().any(is_alone)
            }),
            Property::sometimes("a seed ends all precautions", |_, world: &World| {
                world.copies[LAGGARD].was_seeded
                    && !world.is_out_of_room
                    && world.wanted(ACTIVE) > 0
                    && world.copies.iter().all(|it| it.segments.0 == 0)
            }),
        ]
    }
}
