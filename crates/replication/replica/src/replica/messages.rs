//! Hands each message to the part that it is for, and speaks to the copies that come and go.

use super::Replica;
use crate::message::Pages;
use crate::roles::Role;
use crate::{EpochHistory, Message, NodeId};

impl Replica {
    pub(super) fn receive(&mut self, from: NodeId, message: Message) {
        let is_misleading = self.is_misleading()
            || matches!(&message,
                Message::FetchPages { epochs, .. }
                | Message::FetchOldLog { epochs, .. }
                | Message::FetchKeptRecord { epochs, .. } if self.cx.store.disputes(epochs));
        let (cx, repair) = (&mut self.cx, &mut self.repair);
        // On a record that has gone back, a replaced copy may be about to fail over. One that has only
        // missed some moves takes the active for a stranger.
        if let Message::Leaderless(standing) = &message
            && standing.placement.number < cx.placement.number
            && standing.placement.has_voter(from)
            && !cx.is_placement_void_on(standing.timeline)
            && match cx.placement.has_voter(from) {
                true => !matches!(self.role, Role::Leaderless(_)),
                false => !cx.is_peer(from),
            }
        {
            cx.send(from, Message::Replaced(cx.placement.clone()));
        }
        match message {
            Message::Dismissed {
                ticket,
                history,
                has_pages,
            } => self.answer_dismissed(from, ticket, &history, has_pages),
            Message::Whole { ticket } => cx.note_whole(from, ticket),
            Message::Undone(placement) => {
                if let Role::Active(active) = &mut self.role {
                    active.note_undone(&placement);
                }
            }
            Message::Pages(pages) => repair.peer_answered(cx, from, pages),
            // Before the coordinator has answered, nobody is a peer: the epoch on disk may be old.
            _ if !cx.is_peer(from) => {}
            Message::Kept(history) => {
                if matches!(self.role, Role::Leaderless(_)) {
                    cx.settle_tail(from, &history);
                }
            }
            Message::LostPages(digest) => {
                cx.compare_lost_pages(repair.fetcher.unrepairable().0, digest)
            }
            Message::FetchPages { id, pages, .. } if is_misleading => {
                let answer = Pages {
                    id,
                    images: vec![None; pages.len()],
                    undecided: pages,
                    ..Pages::default()
                };
                cx.send(from, Message::Pages(answer));
            }
            Message::FetchOldLog { .. } | Message::FetchKeptRecord { .. } if is_misleading => {}
            Message::FetchKeptRecord { at, .. } => repair.lending.asked(cx, from, at),
            Message::KeptRecord(record) => repair.take_kept_record(cx, record),
            Message::FetchPages {
                id,
                pages,
                through,
                epochs,
            } => repair.source.asked(cx, from, id, pages, through, epochs),
            Message::OldLog {
                from: at,
                records,
                boundary,
            } => {
                let records = cx.parse(records).collect();
                (repair.log_patrol).peer_answered(cx, from, at, records, boundary);
            }
            message => self.role.receive(cx, from, message),
        }
    }

    /// After an epoch was used twice, a version here may name other bytes than at the peer.
    fn is_misleading(&self) -> bool {
        matches!(&self.role, Role::Passive(passive) if passive.has_diverged)
    }

    /// Whether this copy is dismissed, and two others have every page without it.
    pub fn is_spare(&self) -> bool {
        self.cx.is_spare()
    }

    pub(super) fn patrol_moves(&mut self) {
        self.cx.ask_if_dismissed(self.is_misleading());
        let (cx, lost) = (&mut self.cx, self.repair.fetcher.unrepairable().0);
        self.repair.patrol.spare.patrol(cx, !lost.is_empty());
        if let Role::Active(active) = &self.role
            && let Some(moving) = active.assignment.moving
        {
            cx.tell_lost_pages(moving.joining, lost);
        }
    }

    fn answer_dismissed(
        &mut self,
        node: NodeId,
        ticket: u64,
        history: &EpochHistory,
        has_pages: bool,
    ) {
        let is_serving = self.serving().is_some();
        let is_abreast =
            is_serving || matches!(&self.role, Role::Passive(passive) if passive.is_caught_up());
        let (cx, repair) = (&mut self.cx, &mut self.repair);
        if is_abreast && !cx.may_swap_in(node) && repair.patrol.spare.asked(cx, node, ticket) {
            cx.send(node, Message::Whole { ticket });
        }
        // On a fork, the same version may name other bytes.
        let own = EpochHistory::of(&cx.store);
        if !own.includes(history) {
            return;
        }
        if has_pages && cx.note_dismissed_source(node) {
            repair.fetcher.start_afresh();
        } else if !has_pages && is_serving && !cx.store.pending().is_empty() {
            cx.send(node, Message::Kept(own));
        }
    }
}
