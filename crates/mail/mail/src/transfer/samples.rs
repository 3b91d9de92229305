//! Tells two sources apart that have the same UIDVALIDITY.
//!
//! An account that is deleted, added and migrated again keeps its source's values, so that a migration can
//! be rehearsed. But many servers give every INBOX the same one, and the second source may be another.

use candor_store::{ReadPages, WritePages};
use twox_hash::XxHash3_64;

use super::Transfer;
use crate::account::former;
use crate::folder::folders::id_after;
use crate::folder::marks::{self, Mark};
use crate::job::Result;
use crate::schema::{FolderState, Origin, Past, SourceSample, level};
use crate::{Uid, UidValidity};

const SAMPLES_LEVEL: u64 = 5;
/// For one account, beside that of INBOX. It keeps the record small.
const MAX_SAMPLES: usize = 48;

impl Transfer<'_, '_> {
    /// For a folder that has been filled afresh, and that no session has seen yet. It gets a fresh
    /// UIDVALIDITY if an earlier account of the address had other mail under its own.
    pub(super) fn compare_with_earlier_sources(
        &mut self,
        pages: &mut dyn WritePages,
        folder: &mut FolderState,
        origin: Origin,
    ) -> Result<()> {
        let is_inbox = folder.id == self.mailbox.inbox;
        // A sample does not say which of the folders that share a value it is from.
        if (origin.is_validity_shared && !is_inbox)
            || origin.renumbered_from().is_some()
            || !level::allows(pages, SAMPLES_LEVEL)?
        {
            return Ok(());
        }
        let uids = self
            .mailbox
            .marked(pages, folder, Mark::Present, marks::ALL)?;
        let Some((first, last)) = uids.min().map(Uid).zip(uids.max().map(Uid)) else {
            return Ok(());
        };
        let own = SourceSample {
            validity: origin.source_validity(),
            first: (first, self.digest(pages, folder, first)?.unwrap_or(0)),
            last: (last, self.digest(pages, folder, last)?.unwrap_or(0)),
        };
        let mut is_other = false;
        let earlier = former::spent(pages, self.address)?.samples;
        for sample in earlier.iter().filter(|it| it.validity == own.validity) {
            // A folder loses messages, but gains none below its first.
            is_other |= first < sample.first.0;
            for (uid, digest) in [sample.first, sample.last] {
                is_other |= self
                    .digest(pages, folder, uid)?
                    .is_some_and(|it| it != digest);
            }
        }
        if is_other {
            self.mailbox.skip_folder_ids(pages)?;
            let last = &mut self.mailbox.header.last_folder;
            *last = id_after(*last)?;
            folder.renumber(UidValidity(last.0));
        }
        Past::edit(pages, self.mailbox.tree()?, |past| {
            if is_other {
                past.spent.insert(own.validity);
            } else if past.spent.samples.len() < MAX_SAMPLES + usize::from(is_inbox) {
                past.spent.samples.push(own);
            }
        })
    }

    fn digest(
        &self,
        pages: &mut dyn ReadPages,
        folder: &FolderState,
        uid: Uid,
    ) -> Result<Option<u32>> {
        Ok(self.find(pages, folder, uid)?.map(|it| {
            XxHash3_64::oneshot(
                &[it.date.unix_seconds.to_be_bytes(), it.bytes.to_be_bytes()].concat(),
            ) as u32
        }))
    }
}
