//! A separate, small model of an activation after both disks of a commit may have forgotten it.
//!
//! It restates `failover::confirmations` in `replica`. The two copies are taken as one log, since
//! the rule for failover handles any case in which one of them remembers. A client's node, the
//! *front*, keeps the highest position that a reply has named, until it restarts. Replies can be late.

use stateright::{Model, Property};

const MAX_POSITION: u8 = 3;
const MAX_EPOCH: u8 = 4;

pub const NO_SILENT_LOSS: &str = "no activation drops what a running node has confirmed";
pub const NO_NEEDLESS_WAIT: &str = "the database waits only if mail is lost";

/// A rule to break, to show that the search can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    NeverAsk,
    /// The front keeps the last reply's position, though that may be a late one of an old epoch.
    KeepLastReply,
    /// Positions count even if a forced activation has given them up.
    IgnoreTimeline,
}

pub struct Confirmations {
    pub mutation: Option<Mutation>,
}

/// An epoch and a position.
type Point = (u8, u8);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    epoch: u8,
    /// The epoch of the last forced activation.
    timeline: u8,
    end: u8,
    is_serving: bool,
    is_waiting: bool,
    /// Each copy's link to the front is cut when it restarts, but a switchover cuts none.
    replies: Vec<Point>,
    remembered: Point,
    /// What the front has confirmed on this timeline since it started, as the clients know it.
    confirmed: u8,
    /// Whether the disks have forgotten any commit of this timeline.
    has_forgotten: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Commit,
    PassReplyOn(usize),
    SwitchOver,
    /// Both copies restart, with a log that ends there.
    RestartCopies(u8),
    RestartFront,
    Activate,
    Force,
}

impl Confirmations {
    fn has(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn sees_loss(&self, world: &World) -> bool {
        let (epoch, position) = world.remembered;
        let counts = epoch >= world.timeline || self.has(Mutation::IgnoreTimeline);
        counts && position > world.end && !self.has(Mutation::NeverAsk)
    }
}

impl Model for Confirmations {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend((world.is_serving && world.end < MAX_POSITION).then_some(Step::Commit));
        steps.extend((0..world.replies.len()).map(Step::PassReplyOn));
        steps.extend((0..=world.end).map(Step::RestartCopies));
        steps.push(Step::RestartFront);
        if world.epoch < MAX_EPOCH {
            steps.push(match (world.is_serving, world.is_waiting) {
                (true, _) => Step::SwitchOver,
                (false, false) => Step::Activate,
                (false, true) => Step::Force,
            });
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        match step {
            Step::Commit => {
                world.end += 1;
                world.replies.push((world.epoch, world.end));
            }
            Step::PassReplyOn(index) => {
                let reply = world.replies.remove(index);
                world.confirmed = world.confirmed.max(reply.1);
                if reply > world.remembered || self.has(Mutation::KeepLastReply) {
                    world.remembered = reply;
                }
            }
            Step::SwitchOver => world.epoch += 1,
            Step::RestartCopies(end) => {
                world.has_forgotten |= end < world.end;
                (world.end, world.is_serving, world.is_waiting) = (end, false, false);
                world.replies.clear();
            }
            Step::RestartFront => {
                (world.remembered, world.confirmed) = ((0, 0), 0);
                world.replies.clear();
            }
            Step::Activate if self.sees_loss(&world) => world.is_waiting = true,
            Step::Activate => (world.epoch, world.is_serving) = (world.epoch + 1, true),
            Step::Force => {
                world.epoch += 1;
                (world.timeline, world.confirmed, world.has_forgotten) = (world.epoch, 0, false);
                (world.is_serving, world.is_waiting) = (true, false);
            }
        }
        (world != *before).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_SILENT_LOSS, |_, world: &World| {
                !world.is_serving || world.confirmed <= world.end
            }),
            Property::always(NO_NEEDLESS_WAIT, |_, world: &World| {
                !world.is_waiting || world.has_forgotten
            }),
            Property::sometimes("it goes on after a forcing", |_, world: &World| {
                world.is_serving && (1..world.epoch).contains(&world.timeline)
            }),
        ]
    }
}
