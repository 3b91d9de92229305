//! What a folder remembers of the transfer that filled it.

use candor_store::{Epoch, ReadPages};

use crate::account::mailbox::Mailbox;
use crate::folder::marks::Mark;
use crate::job::{Result, Stop};
use crate::schema::{FolderState, Listing, Origin, Past};
use crate::{FolderOrigin, MAX_DESCRIBED, Phase, Refusal};
use crate::{Transferred, Uid, UidValidity, canonical_name};

impl Origin {
    pub fn source_validity(&self) -> UidValidity {
        self.source.map_or(self.validity, |it| it.validity)
    }

    pub fn renumbered_from(&self) -> Option<UidValidity> {
        self.source.filter(|it| !it.is_kept).map(|it| it.validity)
    }

    /// A build that kept no mark of a cut-over has filled it, so there may have been one.
    pub fn may_hide_cut_over(&self) -> bool {
        self.source.is_none() && self.uid_next > Uid(1)
    }

    /// A forced activation has changed its UIDVALIDITY, and may have given up UIDs under the old one.
    pub fn is_shifted(&self, listing: &Listing, timeline: Epoch) -> bool {
        listing.validity(self.validity, timeline) != self.source_validity()
    }
}

impl FolderState {
    /// A transfer is at work on it, or stopped half way.
    pub fn is_closed(&self) -> bool {
        self.origin.is_some_and(|it| it.phase != Phase::Whole)
    }
}

impl Mailbox<'_> {
    /// The view of a transfer, to which closed folders are open.
    pub fn with_closed_folders(self) -> Self {
        let mut mailbox = self;
        mailbox.shows_closed_folders = true;
        mailbox
    }

    /// Of those that exist, in the same order.
    pub fn origins(
        &self,
        pages: &mut dyn ReadPages,
        names: &[String],
        skips: u64,
    ) -> Result<Vec<FolderOrigin>> {
        if names.len() > MAX_DESCRIBED {
            return Err(Stop::over_limit("too many folders are named at once"));
        }
        let mut origins = Vec::new();
        for name in names {
            let folder = match self.folder_named(pages, name) {
                Err(Stop::Refused(Refusal::NoSuchFolder)) => continue,
                folder => folder?,
            };
            let heeding = folder.heeding(self.arrival.skips(skips))?;
            origins.push(FolderOrigin {
                resumes_at: (heeding.next_uid(), heeding.highest_modseq),
                transfer: self.transferred(pages, &folder)?,
                folder: folder.describe(canonical_name(name)),
            });
        }
        Ok(origins)
    }

    pub fn transferred(
        &self,
        pages: &mut dyn ReadPages,
        folder: &FolderState,
    ) -> Result<Option<Transferred>> {
        let Some(origin) = folder.origin else {
            return Ok(None);
        };
        let (is_whole, later) = (origin.phase == Phase::Whole, origin.uid_next.0..=u32::MAX);
        Ok(Some(Transferred {
            id: origin.transfer,
            phase: origin.phase,
            is_validity_shared: origin.is_validity_shared,
            renumbered_from: origin.renumbered_from(),
            is_cut_over: origin.may_hide_cut_over()
                || !self.is_salvaged && Past::read(pages, self.tree()?)?.is_cut_over,
            uid_next: origin.uid_next,
            has_own_modseqs: origin.has_own_modseqs,
            is_changed: is_whole && (origin.is_renamed || folder.highest_modseq != origin.modseq),
            has_own_mail: is_whole
                && !self.is_salvaged
                && !self.marked(pages, folder, Mark::Present, later)?.is_empty(),
        }))
    }
}
