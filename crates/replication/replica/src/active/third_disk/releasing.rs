//! Tells a stand-in which log it may drop, or else how much the rest is needed (I9).

use candor_store::{Lsn, Position};

use crate::NodeId;
use crate::active::Active;
use crate::context::Context;
use crate::stand_in::{Need, Request};

impl Active {
    /// How far all three copies have the log and are sound. A seeded copy acknowledges log that it
    /// never had, and may yet need it for a page.
    pub(super) fn on_three_sound_copies(&self, cx: &Context) -> Option<Position> {
        let (_, on_both) = self.on_both_ackers(cx)?;
        let is_whole = cx.sound_through > Position(0) && cx.store.pending().is_empty();
        is_whole.then(|| on_both.min(cx.sound_through).min(cx.store.committed()))
    }

    pub(super) fn answer_holder(
        &mut self,
        cx: &mut Context,
        node: NodeId,
        first_end: Lsn,
        told: Need,
    ) {
        let needless = match node == cx.me {
            // Until the checkpoint, its own files stand for the twin. After it, this copy's log is the precaution.
            true => (cx.store.pending().is_empty() && cx.is_sound())
                .then(|| cx.store.checkpoint().position),
            false if self.may_own_files_lack_log(cx) => {
                (self.on_three_sound_copies(cx)).map(|it| it.min(cx.store.checkpoint().position))
            }
            false => self.on_three_sound_copies(cx),
        };
        let is_full = self.third.full.contains(&node);
        if is_full && node == cx.me && cx.store.relies_on_other_file() {
            cx.store.request_checkpoint();
        }
        // Only this node's files give way, since they are no third disk.
        let may_give_way = node == cx.me && is_full && !cx.store.relies_on_other_file();
        let need = match needless {
            _ if !cx.holders.is_repairing && may_give_way => Need::Precaution,
            Some(_) => Need::Passing,
            None => Need::Lasting,
        };
        let epoch = self.epoch();
        let point = needless.filter(|&it| it >= self.opened && self.is_published());
        match point.map(|position| Lsn { epoch, position }) {
            Some(point) if point >= first_end => {
                cx.holders.forget(node);
                self.note_room_of(node, false);
                let release = self.release_up_to(cx, point);
                cx.ask_stand_in(node, Request::Release(release));
            }
            _ if need != told => cx.ask_stand_in(node, Request::Keep(need)),
            _ => {}
        }
    }
}
