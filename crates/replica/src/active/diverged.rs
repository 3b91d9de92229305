//! Deciding when a copy whose committed log differs from this one may be set aside (I11).
//!
//! Its files are kept, but repair can no longer read them. So two things must hold:
//!
//! - This copy lacks no page that the other may have. Until then the other stays open, as a source.
//! - This log is the database's. Either a forced activation has given up the other's timeline, or
//!   an acker has echoed a probe since, so that two copies agree and nobody has replaced this one.
//!
//! The other copy then checks with the coordinator that this one still holds the epoch.

use std::time::Duration;

use candor_store::sabotage::Sabotage;
use candor_store::{Epoch, PageId};
use roaring::RoaringBitmap;

use super::Active;
use crate::context::Context;
use crate::message::{Remedy, Session};
use crate::{Message, NodeId, Notice, Proof};

const REPEAT_EVERY: Duration = Duration::from_millis(250);
/// The other copy gets this long to get over a read error, or to rebuild a page from its log.
const SUPPLY_TIME: Duration = Duration::from_secs(60);

pub(super) struct Divergence {
    session: Session,
    /// `None` if its timeline was given up, which takes no proof.
    proof: Option<Proof>,
    told_at: Option<Duration>,
    noted_at: Duration,
    /// The pending pages that it has been asked for in vain.
    lacks: RoaringBitmap,
}

impl Active {
    pub fn diverged(&self) -> Vec<NodeId> {
        self.divergences.keys().copied().collect()
    }

    pub(super) fn note_divergence(
        &mut self,
        cx: &mut Context,
        node: NodeId,
        session: Session,
        timeline: Epoch,
    ) {
        if (self.divergences.get(&node)).is_some_and(|known| known.session == session) {
            return;
        }
        cx.notice(Notice::Diverged(node));
        let divergence = Divergence {
            session,
            proof: (timeline >= cx.store.timeline()).then(|| self.request_proof()),
            told_at: None,
            noted_at: cx.now,
            lacks: RoaringBitmap::new(),
        };
        self.divergences.insert(node, divergence);
    }

    /// `is_exhausted` says that every peer that is up has failed the page since its link came up.
    pub fn note_exhausted_pages(&mut self, cx: &Context, is_exhausted: impl Fn(PageId) -> bool) {
        let divergences = self.divergences.values_mut();
        for divergence in divergences.filter(|it| cx.since(it.noted_at) >= SUPPLY_TIME) {
            let pending = cx.store.pending().iter();
            divergence.lacks = pending.filter(|&page| is_exhausted(PageId(page))).collect();
        }
    }

    pub(super) fn remedy_divergences(&mut self, cx: &mut Context) {
        let (feeds, proven, ackers) = (&self.feeds, self.proven, &self.assignment.ackers);
        self.divergences.retain(|&node, divergence| {
            let session = divergence.session;
            if feeds[&node].session() != Some(session) {
                return false;
            }
            // A failover still looks for commits on a listed acker.
            let is_outvoted = |proof: Proof| proof.0 <= proven && !ackers.contains(&node);
            let remedy = match cx.store.pending().is_subset(&divergence.lacks) {
                _ if Sabotage::SetAsideAtOnce.is_on() => Remedy::SetAside,
                false => Remedy::SupplyPages,
                true if divergence.proof.is_none_or(is_outvoted) => Remedy::SetAside,
                true => return true,
            };
            if (divergence.told_at).is_none_or(|at| cx.since(at) >= REPEAT_EVERY) {
                divergence.told_at = Some(cx.now);
                cx.send(node, Message::Diverged { session, remedy });
            }
            true
        });
    }
}
