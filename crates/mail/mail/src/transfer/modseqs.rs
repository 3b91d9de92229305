//! Keeps MODSEQs rising when a folder is filled afresh under a UIDVALIDITY that it has shown before.
//!
//! | the MODSEQs that were shown | the folder that is filled afresh |
//! |---|---|
//! | may have been given by Candor | starts above them, so apps fetch all flags again |
//! | were all the source's | keeps the source's. If those end lower, it gets a fresh UIDVALIDITY |

use candor_store::ReadPages;

use super::Transfer;
use super::samples::hash_of_name;
use super::validity_keys::{KEYS_LEVEL, ValidityKeys};
use crate::job::Result;
use crate::schema::{FolderModSeqs, FolderState, ShownModSeqs, Spent, level};
use crate::{ModSeq, Phase, Uid, UidValidity};

impl ShownModSeqs {
    pub(super) fn merged(self, other: Self) -> Self {
        Self {
            highest: self.highest.max(other.highest),
            may_be_own: self.may_be_own || other.may_be_own,
        }
    }

    /// A folder that is filled afresh gives only MODSEQs above this one.
    pub(super) fn floor(self) -> ModSeq {
        match self.may_be_own {
            true => self.highest,
            false => ModSeq(0),
        }
    }
}

impl Spent {
    /// Before a folder that a transfer has filled is emptied, or gives up its `name`.
    pub(super) fn note_modseqs(
        &mut self,
        pages: &mut dyn ReadPages,
        name: &str,
        folder: &FolderState,
    ) -> Result<()> {
        let Some(origin) = folder.origin else {
            return Ok(());
        };
        // A renumbered folder has shown nothing under its source's value, and an empty one has no flags.
        if origin.renumbered_from().is_some()
            || origin.uid_next == Uid(1)
            || !level::allows(pages, KEYS_LEVEL)?
        {
            return Ok(());
        }
        let highest = match origin.phase {
            Phase::Whole => folder.highest_modseq,
            Phase::Filling | Phase::Discarded => origin.modseq,
        };
        let may_be_own = !origin.has_source_modseqs || highest != origin.modseq;
        self.modseqs.push(FolderModSeqs {
            validity: origin.source_validity(),
            name: hash_of_name(name),
            shown: ShownModSeqs {
                highest,
                may_be_own,
            },
        });
        Ok(())
    }
}

impl Transfer<'_, '_> {
    /// By the earlier folders of that name, in this account and in those that its address has had before.
    pub(super) fn shown_modseqs(
        &self,
        pages: &mut dyn ReadPages,
        validity: UidValidity,
        name: &str,
    ) -> Result<ShownModSeqs> {
        let mut all = ShownModSeqs::default();
        for keys in [
            ValidityKeys::of_account(self.mailbox.tree()?),
            ValidityKeys::of_address(self.address),
        ] {
            for found in keys.of_folder(pages, validity, hash_of_name(name))?.modseqs {
                all = all.merged(found.shown);
            }
        }
        Ok(all)
    }
}
