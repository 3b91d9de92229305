//! One account's mail, as one job sees it.

use candor_store::{PAGE_BYTES, ReadPages, WritePages};
use candor_tree::Tree;

use crate::account::{directory, disk_space, limits};
use crate::job::stop::{increase, reduce};
use crate::job::{Result, Stop};
use crate::schema::{Entry, FolderState, Header, Holding, Listing, keys, records};
use crate::{Address, FolderId, Refusal};

#[derive(Clone, Copy)]
pub(crate) struct Mailbox<'a> {
    pub address: &'a Address,
    pub quota_bytes: Option<u64>,
    pub inbox: FolderId,
    /// The salt of the folders that it was created with.
    pub first_folder_salt: u64,
    pub arrival: crate::schema::Arrival,
    /// Its folders' UIDVALIDITYs are read as above this.
    pub floor: Option<crate::schema::Floor>,
    /// Absent until the first change. Until then the mailbox is just an empty INBOX, and any default folders.
    pub tree: Option<Tree>,
    /// Whoever changes it calls [`Mailbox::save`].
    pub header: Header,
    /// Otherwise a folder that a transfer has closed answers "try again".
    pub shows_closed_folders: bool,
    /// The count that its folders heed. It is zero but for a change that gives out new numbers.
    pub skips: u64,
    /// What the entries that a change adds get as their time of saving.
    pub saving_unix_seconds: u64,
    /// The count of skips that new folders' ids heed, and that new messages get as [`Entry::id_salt`].
    pub id_salt: u64,
    /// Then no page is read that only a transfer needs, since it may be the lost one.
    pub is_salvaged: bool,
    /// Present if it was opened beside a long change.
    pub holding: Option<Holding>,
    pub is_beside_rename: bool,
    /// How many new ones a folder may enter: see [`crate::folder::uid_ranges`].
    pub allowed_uid_ranges: u64,
    pub is_under_legal_hold: bool,
    /// Its listing says that a sweep has seen all of its Trash and Junk.
    pub has_noted_arrivals: bool,
    pub is_suspended: bool,
    pub outbox_stops: u32,
}

impl Header {
    /// Puts a folder's new counts in place of its old ones.
    pub fn recount(&mut self, old: &FolderState, new: &FolderState) -> Result<()> {
        for (sum, old, new) in [
            (&mut self.messages, old.messages, new.messages),
            (&mut self.bytes, old.bytes, new.bytes),
            (
                &mut self.overhead_bytes,
                old.overhead_bytes,
                new.overhead_bytes,
            ),
            (&mut self.hint_bytes, old.hint_bytes(), new.hint_bytes()),
        ] {
            *sum = reduce(increase(*sum, new)?, old)?;
        }
        Ok(())
    }
}

impl Entry {
    pub fn overhead_bytes(&self) -> u64 {
        limits::overhead_bytes(self.structure_bytes, &self.flags)
    }

    /// What it costs to decode and compare, in the units of a meter.
    pub fn work(&self) -> usize {
        1 + self.flags.keywords.len() / 4
    }
}

impl<'a> Mailbox<'a> {
    /// The mailbox, unless it is in the middle of a long change.
    pub fn open(pages: &mut dyn ReadPages, address: &'a Address) -> Result<Self> {
        Self::open_with(pages, address, None)
    }

    /// The same, for a caller that may have read the account's listing already.
    pub fn open_with(
        pages: &mut dyn ReadPages,
        address: &'a Address,
        listing: Option<&Listing>,
    ) -> Result<Self> {
        let mailbox = match listing {
            Some(listing) => Self::listed(pages, address, listing)?,
            None => Self::find(pages, address)?.ok_or(Refusal::NoSuchAccount)?,
        };
        match mailbox.header.has_long_change {
            true => Err(Stop::Unfinished),
            false => Ok(mailbox),
        }
    }

    /// A quarantine stops a long change for good. Each of its steps has left every message whole.
    pub fn open_for_salvage(
        pages: &mut dyn ReadPages,
        address: &'a Address,
        is_quarantined: bool,
    ) -> Result<Self> {
        let mailbox = match is_quarantined {
            true => Self::find(pages, address)?.ok_or(Refusal::NoSuchAccount)?,
            false => Self::open(pages, address)?,
        };
        Ok(Self {
            is_salvaged: true,
            ..mailbox.with_closed_folders()
        })
    }

    /// The mailbox, even in the middle of a long change.
    pub fn find(pages: &mut dyn ReadPages, address: &'a Address) -> Result<Option<Self>> {
        let listing = directory::find(pages, address)?;
        (listing.map(|listing| Self::listed(pages, address, &listing))).transpose()
    }

    fn listed(pages: &mut dyn ReadPages, address: &'a Address, listing: &Listing) -> Result<Self> {
        let tree = listing.root.map(Tree::at);
        let header = match tree {
            Some(tree) => records::require(pages, tree, keys::HEADER)?,
            None => listing.first_header()?,
        };
        Ok(Self {
            address,
            quota_bytes: listing.account.quota_bytes,
            inbox: listing.inbox,
            first_folder_salt: listing.first_folder_salt(),
            arrival: listing.arrival,
            floor: listing.floor,
            tree,
            header,
            shows_closed_folders: false,
            skips: 0,
            allowed_uid_ranges: u64::MAX,
            saving_unix_seconds: 0,
            id_salt: 0,
            is_salvaged: false,
            holding: None,
            is_beside_rename: false,
            is_under_legal_hold: listing.held_since().is_some(),
            has_noted_arrivals: listing.oldest_arrivals.is_some(),
            is_suspended: listing.access.is_suspended,
            outbox_stops: listing.outbox_stops,
        })
    }

    /// For a mailbox that is known to have been changed.
    pub fn tree(&self) -> Result<Tree> {
        (self.tree).ok_or_else(|| Stop::broken("a mailbox with mail has no tree"))
    }

    pub fn ensure_tree(&mut self, pages: &mut dyn WritePages) -> Result<Tree> {
        if let Some(tree) = self.tree {
            return Ok(tree);
        }
        // It has no mail to delete, so it gets none of what a full disk keeps for that.
        disk_space::require(pages, PAGE_BYTES as u64)?;
        let tree = *self.tree.insert(Tree::create(pages)?);
        let mut listing = directory::require(pages, self.address)?;
        listing.move_folders_to(pages, tree)?;
        directory::put(pages, self.address, &listing)?;
        self.save(pages)?;
        Ok(tree)
    }

    pub fn save(&self, pages: &mut dyn WritePages) -> Result<()> {
        records::put(pages, self.tree()?, keys::HEADER, &self.header)
    }
}
