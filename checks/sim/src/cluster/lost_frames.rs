//! Loses single frames on links that stay up, as a full queue does.
//!
//! Loss at a fixed rate nearly always hits appends and acknowledgements, which are most of the
//! traffic. Here each kind of frame on each link has the same chance, however rare it is.

use std::mem::{Discriminant, discriminant};

use candor_replica::{Message, NodeId};
use rand::RngExt;

use super::Path;
use super::world::Cluster;

#[derive(Default)]
pub(super) struct LostFrames {
    /// That a kind on a link loses a frame.
    chance: f64,
    /// The kinds that have been sent since the losses were planned.
    plans: Vec<Plan>,
}

struct Plan {
    target: (NodeId, NodeId, Discriminant<Message>),
    /// How many frames pass before the one that is lost. None once no more is to be lost.
    passing: Option<u32>,
}

impl Cluster {
    /// From now on, each kind of frame on each link loses one of its next few, with that chance.
    pub(super) fn plan_lost_frames(&mut self, chance: f64) {
        let plans = Vec::new();
        self.network.lost_frames = LostFrames { chance, plans };
    }

    pub(super) fn loses_frame(&mut self, from: NodeId, to: NodeId, message: &Message) -> bool {
        let LostFrames { chance, plans } = &mut self.network.lost_frames;
        if *chance == 0.0 {
            return false;
        }
        let target = (from, to, discriminant(message));
        let at = plans.iter().position(|plan| plan.target == target);
        let at = at.unwrap_or_else(|| {
            // Mostly the first, since a rare kind may have no second.
            let passing = [0, 0, 0, 0, 1, 1, 2, 3][self.random.random_range(0..8)];
            let passing = self.random.random_bool(*chance).then_some(passing);
            plans.push(Plan { target, passing });
            plans.len() - 1
        });
        let passing = &mut plans[at].passing;
        let is_lost = *passing == Some(0);
        *passing = passing.and_then(|frames| frames.checked_sub(1));
        if is_lost {
            self.totals.hit(Path::SingleFrameLost);
            self.story(format_args!("lost {from} -> {to}: {:?}", target.2));
        }
        is_lost
    }
}
