//! A separate, small model of I10: recovery scans a ring full of bodies that a client chose.
//!
//! It restates `store/src/log/scan.rs`, and the tag of `envelope.rs`. A record is one cell of header
//! and one of body. The client knows where its body will lie, and has seen every earlier header.

use stateright::{Model, Property};

const RING_CELLS: u8 = 6;
const RECORD_CELLS: u8 = 2;
/// More than a lap, so that old bodies lie beyond the log's end.
const LOG_CELLS: u8 = 10;

pub const NO_BODY_IS_A_RECORD: &str = "recovery takes no body for a record";

/// A rule to break, to show that the search can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// Tags are made with a key that a client knows.
    NoSecret,
    /// The tag is a secret constant, whatever place its header states.
    TagIgnoresPlace,
}

pub struct HostileBodies {
    pub mutation: Option<Mutation>,
}

/// A MAC. Two are equal only if their key and their input are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Tag {
    has_secret_key: bool,
    position: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Cell {
    /// Plain text, or a hole.
    Other,
    Header {
        position: u8,
        tag: Tag,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Ring {
    cells: [Cell; RING_CELLS as usize],
    end: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Deliver(Cell),
    /// The disk spoils one cell.
    Spoil(usize),
}

impl HostileBodies {
    fn tag(&self, position: u8) -> Tag {
        Tag {
            has_secret_key: self.mutation != Some(Mutation::NoSecret),
            position: Some(position).filter(|_| self.mutation != Some(Mutation::TagIgnoresPlace)),
        }
    }

    /// Where a scan of one lap from the checkpoint finds records. It goes on past holes.
    fn scan(&self, ring: &Ring, checkpoint: u8) -> Vec<u8> {
        let (mut found, mut position) = (Vec::new(), checkpoint);
        while position < checkpoint + RING_CELLS {
            let tag = self.tag(position);
            if ring.cells[usize::from(position % RING_CELLS)] == (Cell::Header { position, tag }) {
                found.push(position);
                position += RECORD_CELLS;
            } else {
                position += 1;
            }
        }
        found
    }

    /// From each checkpoint that the ring still reaches.
    fn scans<'a>(&'a self, ring: &'a Ring) -> impl Iterator<Item = (u8, Vec<u8>)> + 'a {
        (ring.end.saturating_sub(RING_CELLS)..=ring.end)
            .step_by(RECORD_CELLS.into())
            .map(|checkpoint| (checkpoint, self.scan(ring, checkpoint)))
    }
}

impl Model for HostileBodies {
    type State = Ring;
    type Action = Step;

    fn init_states(&self) -> Vec<Ring> {
        let cells = [Cell::Other; RING_CELLS as usize];
        vec![Ring { cells, end: 0 }]
    }

    fn actions(&self, ring: &Ring, steps: &mut Vec<Step>) {
        steps.extend((0..ring.cells.len()).map(Step::Spoil));
        if ring.end == LOG_CELLS {
            return;
        }
        steps.push(Step::Deliver(Cell::Other));
        // A body claims its own place, in this lap or the next.
        for position in [ring.end + 1, ring.end + 1 + RING_CELLS] {
            let made = Tag {
                has_secret_key: false,
                ..self.tag(position)
            };
            let seen = (0..ring.end).step_by(RECORD_CELLS.into());
            let tags = seen.map(|earlier| self.tag(earlier)).chain([made]);
            steps.extend(tags.map(|tag| Step::Deliver(Cell::Header { position, tag })));
        }
    }

    fn next_state(&self, before: &Ring, step: Step) -> Option<Ring> {
        let mut ring = before.clone();
        match step {
            Step::Deliver(body) => {
                let (position, tag) = (ring.end, self.tag(ring.end));
                let at = usize::from(position % RING_CELLS);
                ring.cells[at..][..2].copy_from_slice(&[Cell::Header { position, tag }, body]);
                ring.end += RECORD_CELLS;
            }
            Step::Spoil(at) => ring.cells[at] = Cell::Other,
        }
        (ring != *before).then_some(ring)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_BODY_IS_A_RECORD, |model: &Self, ring: &Ring| {
                let was_written = |at: u8| at < ring.end && at.is_multiple_of(RECORD_CELLS);
                model.scans(ring).flat_map(|it| it.1).all(was_written)
            }),
            Property::sometimes("a record is found past a hole", |model: &Self, ring| {
                (model.scans(ring)).any(|(checkpoint, found)| found.first() > Some(&checkpoint))
            }),
        ]
    }
}
