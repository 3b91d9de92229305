//! What an account remembers of transfers and UIDVALIDITYs, beyond the life of any folder.
//!
//! A source's UIDVALIDITY is *spent* once a UID under it may have named other mail here than it does
//! at the source, or apps may know expunges and MODSEQs under it that the source lacks.
//! Apps remember that, so a folder that is filled afresh then gets another.
//! Where the record of that may be missing, it is *doubtful*, and only an operator can say that it is not spent.

use candor_store::{Epoch, Interrupt, ReadPages, WritePages};
use candor_tree::Tree;

use crate::account::doubt;
use crate::account::mailbox::Mailbox;
use crate::folder::names::MAX_NAMES;
use crate::folder::validity;
use crate::job::stop::unless_damaged;
use crate::job::{Result, Stop};
use crate::schema::{FolderState, Header, Listing, Origin, Past, Spent, keys, records};
use crate::{Phase, Uid, UidValidity};

/// Keeps the record small. Beyond it, all count as spent.
const MAX_SPENT: usize = 64;

impl Spent {
    pub fn contains(&self, validity: UidValidity) -> bool {
        self.is_all || self.listed.contains(&validity)
    }

    pub fn insert(&mut self, validity: UidValidity) {
        match self.listed.len() {
            _ if self.contains(validity) => {}
            MAX_SPENT.. => self.is_all = true,
            _ => self.listed.push(validity),
        }
    }

    /// Takes in those of an account that is being deleted. A lost page does not hold that up.
    pub fn inherit(
        &mut self,
        pages: &mut dyn ReadPages,
        listing: &Listing,
        timeline: Epoch,
    ) -> Result<()> {
        // If that word is lost, the doubt only returns.
        let is_doubtful = unless_damaged(doubt::may_lack_history(pages, listing, timeline))?;
        self.is_doubtful |= is_doubtful.unwrap_or(true);
        let Some(tree) = listing.root.map(Tree::at) else {
            return Ok(());
        };
        let mut read = || {
            let past = Past::read(pages, tree)?;
            let was_live = past.is_cut_over;
            let spent = past.spent_in(listing.arrival.timeline(timeline));
            self.is_all |= spent.is_all;
            self.is_doubtful |= spent.is_doubtful;
            self.take_samples_of(&spent);
            for stored in spent.listed {
                self.insert(stored);
                self.insert(listing.validity(stored, timeline));
            }
            for key in records::keys(pages, tree, keys::every::folder(), MAX_NAMES as usize + 1)? {
                let folder: FolderState = records::require(pages, tree, &key)?;
                let is_shifted =
                    |it: Origin| it.renumbered_from().is_none() && it.is_shifted(listing, timeline);
                let is_ahead = folder.has_given_uids() || (was_live && folder.has_given_modseqs());
                match folder.origin {
                    Some(it) if is_ahead || is_shifted(it) => {
                        self.insert(it.source_validity());
                    }
                    None if folder.uid_next > Uid(1) => {}
                    _ => continue,
                }
                // An export may come back, which lacks the UIDs that were given out after it.
                let own = validity::original(&folder);
                self.insert(own);
                self.insert(listing.validity(own, timeline));
            }
            Ok(())
        };
        match read() {
            Err(Stop::Interrupted(Interrupt::Damaged(_))) => self.is_all = true,
            other => other?,
        }
        Ok(())
    }
}

impl Past {
    /// A forced activation may have given up UIDs, of which a folder that is gone can't tell.
    pub fn spent_in(mut self, timeline: Epoch) -> Spent {
        self.spent.is_all |= self.has_parted && self.timeline != Some(timeline);
        self.spent
    }

    /// Before a folder gives up its `name`.
    pub fn note_parting(
        &mut self,
        pages: &mut dyn WritePages,
        mailbox: &Mailbox,
        (name, folder): (&str, &FolderState),
    ) -> Result<()> {
        let own = validity::original(folder);
        self.has_parted |= folder.origin.is_some();
        let is_spent = match folder.origin {
            // Apps know its MODSEQs, and passes too may have raised those above the source's.
            Some(_) if self.is_cut_over => true,
            Some(_) => folder.has_given_uids() || folder.has_given_modseqs(),
            None => folder.uid_next > Uid(1),
        };
        if is_spent {
            // An export has the folder's own.
            self.spent.insert(own);
            (folder.origin.into_iter()).for_each(|it| self.spent.insert(it.source_validity()));
        }
        if let Some(origin) = folder.origin
            && origin.is_renamed
            && origin.renumbered_from().is_none()
        {
            self.spent.extend_sample_to(name, origin.source_validity());
        }
        self.vacated.note(pages, mailbox, name, folder)
    }

    pub fn read(pages: &mut dyn ReadPages, tree: Tree) -> Result<Self> {
        records::get(pages, tree, keys::PAST_TRANSFERS)?
            .map_or_else(|| Self::unrecorded(pages, tree), Ok)
    }

    /// Each deletion and transfer makes the record, so the traces of one are an earlier release's.
    fn unrecorded(pages: &mut dyn ReadPages, tree: Tree) -> Result<Self> {
        let header: Header = records::require(pages, tree, keys::HEADER)?;
        let first = records::first_key(pages, tree, keys::every::folder())?;
        let first = first.ok_or_else(|| Stop::broken("a mailbox has no INBOX"))?;
        let inbox: FolderState = records::require(pages, tree, &first)?;
        let ids = u64::from(header.last_folder.0.saturating_sub(inbox.id.0)) + 1;
        let mut past = Self::default();
        past.spent.is_doubtful = ids > header.folders.count() || inbox.origin.is_some();
        Ok(past)
    }

    pub fn edit(
        pages: &mut dyn WritePages,
        tree: Tree,
        edit: impl FnOnce(&mut Self),
    ) -> Result<()> {
        let mut past = Self::read(pages, tree)?;
        edit(&mut past);
        records::put(pages, tree, keys::PAST_TRANSFERS, &past)
    }
}

impl FolderState {
    /// Of its own, since a transfer filled it.
    pub fn has_given_uids(&self) -> bool {
        (self.origin).is_some_and(|it| it.phase == Phase::Whole && self.uid_next > it.uid_next)
    }

    /// For changes of flags or expunges, since a transfer filled it.
    fn has_given_modseqs(&self) -> bool {
        (self.origin).is_some_and(|it| it.phase == Phase::Whole && self.highest_modseq > it.modseq)
    }
}
