//! What may go on beside a long change, at level 3: journal/beside-a-long-change.md.
//!
//! The change *holds* the one or two folders that it works on. Nobody may look at those, so it is still
//! seen whole or not at all. The other folders can be read, and take changes that need only one step.
//! Even a held folder takes new mail, which gets a UID and a MODSEQ above those that the change uses.

use candor_store::{ReadPages, WritePages};

use crate::account::limits;
use crate::account::mailbox::Mailbox;
use crate::job::{Result, Stop};
use crate::schema::{
    Action, Advance, Charge, FolderState, HeldFolder, Holding, Listing, Plan, Task,
};
use crate::schema::{Intent, keys, records};
use crate::{Address, Change, FolderId, Refusal, Uid, canonical_name};

impl Change {
    /// Whether it is tried beside a long change, rather than after it.
    pub(crate) fn may_pass_long_change(&self) -> bool {
        self.source_folder().is_some()
            || matches!(self, Self::AppendBatch { batch, .. }
                if batch.spool.1 == 0)
            || matches!(
                self,
                Self::Append { .. }
                    | Self::AppendEach { .. }
                    | Self::File { .. }
                    | Self::NoteSending { .. }
                    | Self::NoteSeen { .. }
            )
    }

    /// `None` unless a delivery makes such a change.
    fn folders_of_delivery(&self) -> Option<Vec<&str>> {
        match self {
            Self::Append { folder, .. } => Some(vec![folder]),
            Self::File { filings, .. } => Some(filings.iter().map(|it| &*it.folder).collect()),
            Self::NoteSending { .. } | Self::NoteSeen { .. } => Some(Vec::new()),
            _ => None,
        }
    }

    fn source_folder(&self) -> Option<FolderId> {
        match self {
            Self::Store { folder, .. }
            | Self::StoreEach { folder, .. }
            | Self::StoreKnown { folder, .. }
            | Self::Copy { folder, .. }
            | Self::CopyEach { folder, .. }
            | Self::CopyAll { folder, .. }
            | Self::Remove { folder, .. }
            | Self::ExpungeKnown { folder, .. }
            | Self::Expunge { folder, .. } => Some(*folder),
            _ => None,
        }
    }
}

impl<'a> Mailbox<'a> {
    /// Like [`Mailbox::open_with`], but beside a long change that holds only some folders.
    pub fn open_beside(
        pages: &mut dyn ReadPages,
        address: &'a Address,
        listing: Option<&Listing>,
    ) -> Result<Self> {
        match Self::open_with(pages, address, listing) {
            Err(Stop::Unfinished) => {}
            opened => return opened,
        }
        let mut mailbox = Self::find(pages, address)?.ok_or(Refusal::NoSuchAccount)?;
        mailbox.holding = records::get(pages, mailbox.tree()?, keys::HOLDING)?;
        mailbox.holding.map(|_| mailbox).ok_or(Stop::Unfinished)
    }

    /// Like [`Mailbox::open_beside`], and also beside a RENAME that concerns none of these folders.
    pub fn open_for_delivery(
        pages: &mut dyn ReadPages,
        address: &'a Address,
        listing: Option<&Listing>,
        folders: &[&str],
    ) -> Result<Self> {
        match Self::open_beside(pages, address, listing) {
            Err(Stop::Unfinished) => {}
            opened => return opened,
        }
        let mailbox = Self::find(pages, address)?.ok_or(Refusal::NoSuchAccount)?;
        let Intent { task, .. } = records::require(pages, mailbox.tree()?, keys::INTENT)?;
        match task {
            Task::Rename(it) if !folders.iter().any(|name| it.concerns(name)) => Ok(mailbox),
            _ => Err(Stop::Unfinished),
        }
    }

    pub fn open_for(
        pages: &mut dyn ReadPages,
        address: &'a Address,
        listing: Option<&Listing>,
        change: &Change,
    ) -> Result<Self> {
        if !change.may_pass_long_change() {
            return Self::open_with(pages, address, listing);
        }
        if let Some(folders) = change.folders_of_delivery() {
            return Self::open_for_delivery(pages, address, listing, &folders);
        }
        let mailbox = Self::open_beside(pages, address, listing)?;
        (change.source_folder()).map_or(Ok(()), |id| mailbox.require_unheld(id))?;
        Ok(mailbox)
    }

    pub fn require_unheld(&self, id: FolderId) -> Result<()> {
        self.held(id).map_or(Ok(()), |_| Err(Stop::Unfinished))
    }

    /// The folder as a new message finds it, if it has room for one.
    pub fn folder_for_arrival(&self, pages: &mut dyn ReadPages, name: &str) -> Result<FolderState> {
        let named = self.named(pages, &canonical_name(name))?;
        let id = named.ok_or(Refusal::NoSuchFolder)?.id;
        let Some(held) = self.held(id) else {
            let folder = self.folder(pages, id)?;
            return folder.check_room(1, 1).map(|()| folder);
        };
        let folder: FolderState = records::require(pages, self.tree()?, &keys::folder(id))?;
        let mut folder = folder.heeding_as_for(held.modseq);
        folder.highest_modseq = folder.highest_modseq.max(held.modseq);
        if folder.uid_next < held.uid_next {
            (folder.uid_next, folder.skips.uids) = (held.uid_next, folder.skips.modseqs);
        }
        let folder = folder.heeding(self.skips)?;
        match folder.check_room(1, held.arrivals.saturating_add(1)) {
            Err(Stop::Refused(_)) => Err(Stop::Unfinished),
            checked => checked.map(|()| folder),
        }
    }

    fn held(&self, id: FolderId) -> Option<HeldFolder> {
        let Holding { source, target, .. } = self.holding?;
        [target, source]
            .into_iter()
            .flatten()
            .find(|it| it.id == id)
    }
}

/// Says what the task holds from now on, unless that is the whole mailbox.
pub(super) fn save(
    pages: &mut dyn WritePages,
    mailbox: &Mailbox,
    task: &Task,
    advance: &Advance,
) -> Result<()> {
    let holding = match task {
        Task::Rename(_) => return Ok(()),
        Task::Messages(plan) | Task::EmptyInbox(plan) => of_plan(pages, mailbox, plan, advance)?,
        &Task::Remove(id) => Holding {
            source: Some(HeldFolder::new(id, Default::default(), Uid(0), 0)),
            ..Holding::default()
        },
        Task::Append(batch) => {
            let charges = batch.messages.iter().map(|it| Charge {
                mail_bytes: it.bytes(),
                overhead_bytes: limits::overhead_bytes(it.structure_bytes, &it.flags),
            });
            let arrivals = batch.messages.len() as u64;
            Holding {
                source: None,
                target: Some(HeldFolder::new(
                    batch.folder,
                    batch.modseq,
                    batch.first,
                    arrivals,
                )),
                charge: charges.fold(Charge::default(), Charge::plus),
            }
        }
    };
    records::put(pages, mailbox.tree()?, keys::HOLDING, &holding)
}

fn of_plan(
    pages: &mut dyn ReadPages,
    mailbox: &Mailbox,
    plan: &Plan,
    advance: &Advance,
) -> Result<Holding> {
    let mut holding = Holding {
        source: Some(HeldFolder::new(plan.folder, plan.modseq, Uid(0), 0)),
        target: None,
        charge: advance.surveyed,
    };
    if let Action::Copy {
        to,
        modseq,
        first,
        remove,
    } = plan.action
    {
        holding.target = Some(HeldFolder::new(to, modseq, first, plan.uids.len()));
        if !remove && !plan.needs_survey {
            let folder = mailbox.folder(pages, plan.folder)?;
            holding.charge = Charge {
                mail_bytes: folder.bytes,
                overhead_bytes: folder.overhead_bytes,
            };
        }
    }
    Ok(holding)
}

impl HeldFolder {
    fn new(id: FolderId, modseq: crate::ModSeq, first: Uid, arrivals: u64) -> Self {
        Self {
            id,
            modseq,
            uid_next: Uid(first.0.saturating_add(arrivals as u32)),
            arrivals,
        }
    }
}
