//! Tells each copy how far the other two are sound, so that it knows which log to keep (I9).

use candor_store::Position;
use smallvec::SmallVec;

use super::Active;
use crate::NodeId;
use crate::context::Context;

/// How far each copy has the log, or `None` if it is not sound.
pub(super) struct Soundness(SmallVec<[(NodeId, Option<Position>); 3]>);

impl Soundness {
    /// How far all the other copies have the log, or zero if one of them is not sound.
    pub fn of_all_but(&self, node: NodeId) -> Position {
        let others = self.0.iter().filter(|&&(copy, _)| copy != node);
        let through = others.map(|&(_, through)| through).min();
        through.flatten().unwrap_or_default()
    }
}

impl Active {
    pub(super) fn soundness(&self, cx: &Context) -> Soundness {
        // The leaving copy counts as much as ever. The joining one counts too once the move is
        // closing, since it may have finished without this active knowing.
        let joining =
            (self.assignment.closing).and_then(|it| self.feeds.get_key_value(&it.joining));
        let passives = self.copy_feeds().chain(joining).map(|(&node, feed)| {
            let ack = feed.ack.filter(|ack| ack.caught_up && ack.is_sound);
            (node, ack.map(|ack| ack.durable))
        });
        let own = (cx.me, cx.is_sound().then(|| cx.store.durable()));
        Soundness(passives.chain([own]).collect())
    }

    /// Returns whether other copies are sound than at the last call.
    pub(super) fn note_soundness(&mut self, cx: &mut Context, soundness: &Soundness) -> bool {
        cx.sound_through = soundness.of_all_but(cx.me);
        let copies = soundness.0.iter();
        let sound = copies.fold(0, |bits, (_, through)| {
            bits << 1 | u32::from(through.is_some())
        });
        std::mem::replace(&mut self.sound_copies, sound) != sound
    }

    /// A passive says only once that it is sound again, and that may be lost. And an idle passive has
    /// not heard that the other has the last records too, which it must know to zero them.
    pub fn patrol(&mut self, cx: &mut Context) {
        self.patrol_move(cx);
        self.review_stand_ins_soon();
        if (self.feeds.values()).any(|feed| feed.ack.is_some_and(|ack| !ack.is_sound))
            || cx.store.has_newly_old_log()
        {
            self.refresh_acks(cx);
        }
    }
}
