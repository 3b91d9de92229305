//! The archive as the last source of a page. Its images pass the same check as any others (I8).

use bytes::Bytes;
use candor_store::sabotage::Sabotage;
use candor_store::{Damage, PageId, Patched, ReadId};

use super::{Fetcher, RepairSource, Supplier, Urgency};
use crate::Action;
use crate::context::Context;

impl Fetcher {
    /// Takes those out of the pages that every other source has `failed` which the archive has not.
    /// Returns whether it asked for any.
    pub(super) fn ask_archive(
        &mut self,
        cx: &mut Context,
        failed: &mut Vec<PageId>,
        urgency: Urgency,
    ) -> bool {
        if failed.is_empty() || !cx.pacer.has_archive() {
            return false;
        }
        let is_untried = |page: &mut PageId| self.attempts.may_try(*page, Supplier::Archive);
        let pages = failed.extract_if(.., is_untried).collect();
        self.send(cx, Supplier::Archive, pages, urgency)
    }

    /// An archive that is down ends a round as one that lacks the pages, like a peer that is.
    pub fn archive_answered(
        &mut self,
        cx: &mut Context,
        id: ReadId,
        images: Vec<(PageId, Bytes)>,
        searched: Vec<PageId>,
    ) {
        // How long it took says nothing of a queue: some pages take one request, and some many.
        if let Some(request) = self.requests.get_mut(&id) {
            request.grant.at = cx.now;
        }
        let asked = self.take(cx, id, Supplier::Archive, Default::default());
        for (page, mut image) in images {
            if Sabotage::NoArchiveCheck.is_on() {
                image = Bytes::copy_from_slice(cx.store.forge(page, &image).image());
            }
            match cx.store.patch(page, &image) {
                Patched::Repaired => cx.cases.credit(page, RepairSource::Archive),
                Patched::Refused(Damage::Stale { .. }) => self.attempts.keep_older(page, image),
                _ => {}
            }
        }
        for page in asked {
            if cx.store.pending().contains(page.0) {
                self.attempts.failed(page, Supplier::Archive, true);
            }
        }
        for page in searched {
            self.attempts.archive_searched(page);
        }
    }
}

pub(super) fn request(cx: &mut Context, id: ReadId, pages: &[PageId]) {
    let wanted = pages.iter().map(|&page| (page, cx.store.version(page)));
    let action = Action::FetchArchived(id, wanted.collect());
    cx.actions.push_back(action);
}
