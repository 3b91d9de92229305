//! When a page may be given up. That takes more than quarantine does, since it cannot be undone.

use candor_store::{Damage, PageId, ReadId};

use super::{Fetcher, Supplier};
use crate::NodeId;
use crate::context::Context;

impl Fetcher {
    /// Every source that is up has failed the page, since the last [`Self::start_afresh`].
    pub fn is_exhausted(&self, page: PageId) -> bool {
        self.attempts.is_exhausted(page)
    }

    /// Every copy is up and has tried all that it can, and so has each old copy that answers.
    pub fn has_no_source(&self, cx: &Context, page: PageId) -> bool {
        let has_denied = |node| self.attempts.has_denied(page, node);
        self.has_tried_all(cx, page)
            && cx.peers().iter().all(|peer| cx.up.contains(peer))
            && cx.page_sources().into_iter().all(has_denied)
    }

    /// For the answer to a copy that has asked for the page. A dismissed copy has only its disk.
    pub fn may_yet_get(&self, cx: &Context, page: PageId, is_behind: bool) -> bool {
        match cx.is_dismissed() {
            true => is_unreadable(cx, page),
            false => is_behind || cx.store.damage(page).is_some() && !self.has_tried_all(cx, page),
        }
    }

    /// This copy's disk, its log, the stand-ins, what was set aside and the archive have all failed the page.
    fn has_tried_all(&self, cx: &Context, page: PageId) -> bool {
        self.is_exhausted(page)
            && (!cx.pacer.has_archive() || self.attempts.has_exhausted_archive(page))
            && !is_unreadable(cx, page)
            && !cx.awaits_holder(cx.store.version(page).position)
            && !self.attempts.is_unread_in_set_aside(page)
    }

    /// Before the images of that answer are offered.
    pub fn note_denials(&mut self, from: NodeId, id: u64, answered: usize, undecided: &[PageId]) {
        let request = self.requests.get(&ReadId(id));
        let Some(request) = request.filter(|it| it.supplier == Supplier::Peer(from)) else {
            return;
        };
        for &page in request.pages.iter().take(answered) {
            (self.attempts).note_denial(page, from, !undecided.contains(&page));
        }
    }
}

/// A read error may pass.
fn is_unreadable(cx: &Context, page: PageId) -> bool {
    (cx.store.damage(page)).is_some_and(|it| matches!(it.damage, Damage::Unreadable(_)))
}
