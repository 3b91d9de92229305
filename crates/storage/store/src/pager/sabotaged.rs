//! The wrong things that a [`Sabotage`] has the pager do. Only test builds have them.

use candor_disk::{Buffer, FileKind, Request};

use super::Pager;
use crate::outbox::{Outbox, Then};
use crate::sabotage::Sabotage;
use crate::{PageId, VerifiedPage, page};

impl Pager {
    /// Keeps a whole page that failed only the check of its version, to hand it out as a patch.
    pub(super) fn keep_unchecked(&mut self, page: PageId, image: Option<&Buffer>) {
        if Sabotage::NoPatchCheck.is_on()
            && let Some(image) = image
            && let Ok(found) = page::identify(image, self.config.identity, page)
            && let Ok(image) = VerifiedPage::check(image.clone(), self.stamp(page, found))
        {
            self.unchecked.insert(page, image);
        }
    }

    pub fn flush_uncommitted(&mut self, images: &[(PageId, VerifiedPage)], out: &mut Outbox) {
        for (page, image) in images.iter().filter(|_| Sabotage::FlushUncommitted.is_on()) {
            let request = Request::Write {
                file: self.config.file(FileKind::Pages),
                offset: page.offset(),
                data: vec![image.image().clone()],
                sync: false,
            };
            // The backlog is not told, so the page is written again once it is committed.
            let (first, count) = (*page, 0);
            out.submit(request, Then::PagesWritten { first, count });
            self.flushes_in_flight += 1;
        }
    }
}
