//! The copies that this node has set aside, as a source of the pages that all running copies lack.

use bytes::Bytes;
use candor_store::{Damage, PageId, Patched, ReadId};

use super::{Fetcher, RepairSource, Supplier, Urgency};
use crate::context::Context;
use crate::{Action, SetAsidePages};

impl Fetcher {
    /// Takes those out of the `failed` pages that a set-aside copy or the archive may yet have.
    /// Returns whether it asked for any.
    pub(super) fn ask_last_resorts(
        &mut self,
        cx: &mut Context,
        failed: &mut Vec<PageId>,
        urgency: Urgency,
    ) -> bool {
        let is_untried = |page: &mut PageId| {
            cx.has_set_aside && self.attempts.may_try(*page, Supplier::SetAside)
        };
        let pages = failed.extract_if(.., is_untried).collect();
        self.send(cx, Supplier::SetAside, pages, urgency) || self.ask_archive(cx, failed, urgency)
    }

    pub fn take_set_aside(&mut self, cx: &mut Context, id: ReadId, found: SetAsidePages) {
        // The first search opens the copies, which says nothing of a queue.
        if let Some(request) = self.requests.get_mut(&id) {
            request.grant.at = cx.now;
        }
        let asked = self.take(cx, id, Supplier::SetAside, Default::default());
        for (page, image) in found.images {
            match cx.store.patch(page, &image) {
                Patched::Repaired => cx.cases.credit(page, RepairSource::SetAside),
                Patched::Refused(Damage::Stale { .. }) => {
                    self.attempts.keep_older(page, Bytes::from_owner(image))
                }
                _ => {}
            }
        }
        for page in asked {
            if cx.store.pending().contains(page.0) {
                self.attempts.set_aside_failed(page, found.has_read_error);
            }
        }
    }
}

pub(super) fn request(cx: &mut Context, id: ReadId, pages: &[PageId]) {
    let action = Action::FetchSetAside(id, Box::new(cx.store.want(pages)));
    cx.actions.push_back(action);
}
