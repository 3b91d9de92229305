//! What an account remembers of transfers and UIDVALIDITYs, beyond the life of any folder.
//!
//! A source's UIDVALIDITY is *spent* once a UID under it may have named other mail here than it does
//! at the source, or apps may know expunges and MODSEQs under it that the source lacks.
//! Apps remember that, so a folder that is filled afresh then gets another.
//! Where the record of that may be missing, it is *doubtful*, and only an operator can say that it is not spent.

use std::collections::BTreeMap;
use std::mem::take;

use candor_store::{Epoch, Interrupt, ReadPages, WritePages};
use candor_tree::Tree;

use super::Transfer;
use super::validity_keys::{KEY_BYTES, MAX_KEYS_OF_AN_ADDRESS, ValidityKeys};
use crate::account::doubt;
use crate::account::mailbox::Mailbox;
use crate::folder::names::MAX_NAMES;
use crate::folder::validity;
use crate::job::stop::unless_damaged;
use crate::job::{Result, Stop};
use crate::schema::keys::NameList;
use crate::schema::{FolderState, Header, Listing, Named, Origin, Past, Spent, keys, records};
use crate::{Phase, Uid, UidValidity};

/// Of the values that have no key. They keep the record small. Beyond them, all values count as spent.
const MAX_LISTED: usize = 64;
const MAX_LISTED_SAMPLES: usize = 128;
/// A client can spend values without end. So further keys may take only as many bytes as the quota allows for mail.
const KEYS_BEYOND_QUOTA: u32 = MAX_KEYS_OF_AN_ADDRESS;

impl Spent {
    pub fn contains(
        &self,
        pages: &mut dyn ReadPages,
        keys: &ValidityKeys,
        validity: UidValidity,
    ) -> Result<bool> {
        Ok(self.is_all || self.listed.contains(&validity) || keys.is_spent(pages, validity)?)
    }

    pub fn insert(&mut self, validity: UidValidity) {
        self.listed.push(validity);
    }

    pub(super) fn append(&mut self, later: Self) {
        self.is_all |= later.is_all;
        self.is_doubtful |= later.is_doubtful;
        self.lacks_samples |= later.lacks_samples;
        self.listed.extend(later.listed);
        self.samples.extend(later.samples);
        self.modseqs.extend(later.modseqs);
    }

    /// Before it is saved, for what has got no key. What is dropped costs a folder its value, never its correctness.
    pub fn shorten_lists(&mut self) {
        let unkept = take(&mut self.modseqs)
            .into_iter()
            .filter(|it| it.shown.may_be_own);
        self.listed.extend(unkept.map(|it| it.validity));
        self.listed.sort_unstable_by_key(|it| it.0);
        self.listed.dedup();
        self.is_all |= self.listed.len() > MAX_LISTED;
        self.listed.truncate(MAX_LISTED);
        let samples = take(&mut self.samples);
        let dropped = samples.len().saturating_sub(MAX_LISTED_SAMPLES);
        self.lacks_samples |= dropped > 0;
        for sample in &samples[dropped..] {
            sample.add_to(&mut self.samples);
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
            let mut spent = past.spent_in(listing.arrival.timeline(timeline));
            ValidityKeys::of_account(tree).add_all_to(pages, &mut spent)?;
            let shown = spent
                .listed
                .iter()
                .map(|&it| listing.validity(it, timeline));
            self.listed.extend(shown);
            self.append(spent);
            let names = names_by_id(pages, tree)?;
            for key in records::keys(pages, tree, keys::every::folder(), MAX_NAMES as usize + 1)? {
                let folder: FolderState = records::require(pages, tree, &key)?;
                let folder = crate::folder::floor::raise(listing.floor, folder);
                let is_shifted =
                    |it: Origin| it.renumbered_from().is_none() && it.is_shifted(listing, timeline);
                let is_ahead = folder.has_given_uids()
                    || folder.has_expunged()
                    || (was_live && folder.has_given_modseqs());
                // One without a name is being deleted, and has been noted then.
                if let Some(name) = names.get(&folder.id.0) {
                    self.note_modseqs(pages, name, &folder)?;
                }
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
        let (own, keys) = (
            validity::original(folder),
            ValidityKeys::of_account(mailbox.tree()?),
        );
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
            (self.spent).extend_sample_to(pages, &keys, name, origin.source_validity())?;
        }
        self.spent.note_modseqs(pages, name, folder)?;
        let paid_for = mailbox.quota_bytes.map_or(u64::MAX, |it| it / KEY_BYTES);
        let limit = paid_for.try_into().unwrap_or(u32::MAX);
        keys.take_in(
            pages,
            &mut self.spent,
            KEYS_BEYOND_QUOTA.saturating_add(limit),
        )?;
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

fn names_by_id(pages: &mut dyn ReadPages, tree: Tree) -> Result<BTreeMap<u32, String>> {
    let mut names = BTreeMap::new();
    for key in records::keys(pages, tree, NameList::Folders.all(), MAX_NAMES as usize)? {
        let named: Named = records::require(pages, tree, &key)?;
        names.insert(named.id.0, NameList::parse(&key)?);
    }
    Ok(names)
}

impl Transfer<'_, '_> {
    /// Saves what `edit` adds to the account's [`Spent`].
    pub(super) fn edit_spent(
        &self,
        pages: &mut dyn WritePages,
        edit: impl FnOnce(&mut dyn WritePages, &mut Spent) -> Result<()>,
    ) -> Result<()> {
        let tree = self.mailbox.tree()?;
        let mut past = Past::read(pages, tree)?;
        edit(pages, &mut past.spent)?;
        ValidityKeys::of_account(tree).take_in(pages, &mut past.spent, u32::MAX)?;
        records::put(pages, tree, keys::PAST_TRANSFERS, &past)
    }

    pub(super) fn spend(
        &self,
        pages: &mut dyn WritePages,
        validities: &[UidValidity],
    ) -> Result<()> {
        self.edit_spent(pages, |_, spent| {
            spent.listed.extend(validities);
            Ok(())
        })
    }
}

impl FolderState {
    /// Of its own, since a transfer filled it.
    pub fn has_given_uids(&self) -> bool {
        (self.origin).is_some_and(|it| it.phase == Phase::Whole && self.uid_next > it.uid_next)
    }

    /// Since a transfer filled it. The source would bring those UIDs back.
    fn has_expunged(&self) -> bool {
        (self.origin).is_some_and(|it| it.phase == Phase::Whole && self.last_expunge > it.modseq)
    }

    /// For changes of flags or expunges, since a transfer filled it.
    fn has_given_modseqs(&self) -> bool {
        (self.origin).is_some_and(|it| it.phase == Phase::Whole && self.highest_modseq > it.modseq)
    }
}
