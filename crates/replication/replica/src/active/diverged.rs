//! Deciding when a copy whose committed log differs from this one may be set aside (I11).
//!
//! Repair can still read its files, but an operator may take them away. So two things must hold:
//!
//! - This copy has read every page since, lacks none that the other may have, and has read
//!   its repairs back. Until then the other stays open, as a source.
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
use crate::repair::Repair;
use crate::{Message, NodeId, Notice, Proof};

const REPEAT_EVERY: Duration = Duration::from_millis(250);
/// The other copy gets this long to get over a read error, or to rebuild a page from its log.
/// After that, repair goes on asking its files where they are set aside.
const SUPPLY_TIME: Duration = Duration::from_secs(5);
/// Publishing and the first commit take a second copy, and no page is read before. So if they have
/// not happened by then, the diverged copy has to make way.
const PUBLISH_TIME: Duration = Duration::from_secs(1);

pub(super) struct Divergence {
    session: Session,
    /// `None` if its timeline was given up, which takes no proof.
    proof: Option<Proof>,
    told_at: Option<Duration>,
    noted_at: Duration,
    reading: Reading,
    /// The pending pages that it has been asked for in vain.
    lacks: RoaringBitmap,
}

/// That no page is pending says only that no damage has been met yet.
#[derive(Clone, Copy)]
enum Reading {
    Wanted,
    Running,
    EndedAt(Duration),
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
            reading: Reading::Wanted,
            lacks: RoaringBitmap::new(),
        };
        self.divergences.insert(node, divergence);
    }

    /// After a restore of the coordinator this copy may need an echo from every other. One that forcing
    /// gave up sends none, and is set aside only once the record is back.
    pub fn awaits_only_diverged(&self, cx: &Context) -> bool {
        let is_given_up = |node: &NodeId| {
            (self.divergences.get(node))
                .is_some_and(|it| it.proof.is_none() && cx.since(it.noted_at) >= PUBLISH_TIME)
        };
        !self.divergences.is_empty()
            && self.is_in_doubt(cx)
            && (self.waiting(cx))
                .is_some_and(|it| !it.nodes.is_empty() && it.nodes.iter().all(is_given_up))
    }

    /// Finds out which pages this copy lacks, and which of those nobody can supply.
    pub fn patrol_divergences(&mut self, cx: &Context, repair: &mut Repair) {
        for divergence in self.divergences.values_mut() {
            match divergence.reading {
                Reading::Wanted if cx.store.has_pages() => {
                    repair.read_every_page(cx);
                    divergence.reading = Reading::Running;
                }
                Reading::Running if repair.patrol.has_read_every_page() => {
                    divergence.reading = Reading::EndedAt(cx.now)
                }
                Reading::EndedAt(at) if cx.since(at) >= SUPPLY_TIME => {
                    // Every peer that is up has failed the page since its link came up.
                    let is_exhausted = |&page: &u32| repair.fetcher.is_exhausted(PageId(page));
                    divergence.lacks = cx.store.pending().iter().filter(is_exhausted).collect();
                }
                Reading::Wanted | Reading::Running | Reading::EndedAt(_) => {}
            }
        }
    }

    pub(super) fn remedy_divergences(&mut self, cx: &mut Context) {
        let (feeds, proven, ackers) = (&self.feeds, self.proven, &self.assignment.ackers);
        let is_published = self.assignment.published_epoch == self.assignment.epoch;
        self.divergences.retain(|&node, divergence| {
            let session = divergence.session;
            if feeds[&node].session() != Some(session) {
                return false;
            }
            // A failover still looks for commits on a listed acker.
            let is_outvoted = |proof: Proof| proof.0 <= proven && !ackers.contains(&node);
            let is_late = cx.since(divergence.noted_at) >= PUBLISH_TIME;
            // A recovering copy reads and takes no page, and recovers only by a commit.
            let must_make_way = is_late && cx.store.is_recovering();
            let awaits_reading = match is_published && !must_make_way {
                true => !matches!(divergence.reading, Reading::EndedAt(_)) || awaits_read_back(cx),
                false => !is_late,
            };
            let remedy = match must_make_way || cx.store.pending().is_subset(&divergence.lacks) {
                _ if Sabotage::SetAsideAtOnce.is_on() => Remedy::SetAside,
                false => Remedy::SupplyPages,
                true if awaits_reading => return true,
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

/// The disk may yet lose a page that was just supplied. One that it keeps losing would never end
/// the wait, and the store holds on to its image.
fn awaits_read_back(cx: &Context) -> bool {
    !(cx.store.unconfirmed() - cx.store.pending()).is_subset(cx.store.rejected())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Action;
    use crate::passive::Passive;

    #[test]
    fn a_copy_tells_its_leader_that_a_diverged_session_is_over() {
        let (mut cx, leader) = (Context::of_new_copy(), NodeId(1));
        cx.up.insert(leader);
        let mut passive = Passive::new(leader, Epoch(1), cx.instance, cx.now);
        passive.remedy(&mut cx, Session(7), Remedy::SetAside);
        let sent = cx.actions.pop_back();
        assert!(matches!(sent, Some(Action::Send(_, Message::Lost { .. }))));
    }
}
