//! How much the database may grow: as much as the copies that a commit needs.

use std::time::Duration;

use super::{Active, SETTLING_IN};
use crate::Room;
use crate::context::Context;
use crate::space::{AMPLE_ROOM, is_ample};

/// An active without room goes on taking mail for this long, if it is handing over meanwhile.
const HAND_OVER_GRACE: Duration = Duration::from_secs(3);

impl Active {
    /// The lesser of this copy's room and that of its best passive.
    pub fn room(&self, cx: &Context) -> Room {
        let best = self.passive_rooms(cx).max_by_key(|room| room.ok());
        let best = best.unwrap_or(AMPLE_ROOM);
        let is_handing_over = self.should_yield_for_room(cx)
            && (self.cramped_since).is_none_or(|since| cx.since(since) < HAND_OVER_GRACE);
        match is_handing_over {
            true => best,
            false => std::cmp::min_by_key(cx.room(), best, |room| room.ok()),
        }
    }

    pub(super) fn is_out_of_room(&self, cx: &Context) -> bool {
        matches!(self.room(cx), Ok(0) | Err(_))
    }

    /// A successor gains nothing unless another copy with room can acknowledge for it.
    pub(super) fn should_yield_for_room(&self, cx: &Context) -> bool {
        matches!(cx.room(), Ok(0) | Err(_))
            && self.passive_rooms(cx).filter(|&it| is_ample(it)).count() >= 2
    }

    /// Of the passives that can acknowledge, or may be about to.
    fn passive_rooms(&self, cx: &Context) -> impl Iterator<Item = Room> {
        let is_settling_in = cx.since(self.began) < SETTLING_IN;
        self.copy_feeds()
            .filter(move |(node, feed)| feed.keeps_up(cx) || is_settling_in && cx.up.contains(node))
            .map(|(_, feed)| feed.ack.map_or(AMPLE_ROOM, |ack| ack.room))
    }
}
