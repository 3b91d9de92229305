//! What may go on beside a long change: journal/beside-a-long-change.md.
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
use crate::schema::{Header, Intent, Renaming, keys, records};
use crate::{Address, Change, FolderId, OutboxStep, Refusal, Uid, canonical_name};

impl Change {
    /// Whether it is tried beside a long change, rather than after it.
    pub(crate) fn may_pass_long_change(&self) -> bool {
        self.source_folder().is_some()
            || self.is_of_delivery()
            || matches!(self, Self::AppendBatch { .. } | Self::AppendEach { .. })
    }

    fn is_of_delivery(&self) -> bool {
        if let Self::EditOutbox { step, .. } = self {
            // Only that one touches a folder.
            return !matches!(step, OutboxStep::Return { .. });
        }
        matches!(
            self,
            Self::Append { .. }
                | Self::File { .. }
                | Self::Deliver(_)
                | Self::AppendIfPlain { .. }
                | Self::NoteSending { .. }
                | Self::NoteSeen { .. }
        )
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

    /// Like [`Mailbox::open_beside`], and also beside a RENAME, whose folders it shows under their new names.
    pub fn open_for_delivery(
        pages: &mut dyn ReadPages,
        address: &'a Address,
        listing: Option<&Listing>,
    ) -> Result<Self> {
        match Self::open_beside(pages, address, listing) {
            Err(Stop::Unfinished) => {}
            opened => return opened,
        }
        let mailbox = Self::find(pages, address)?.ok_or(Refusal::NoSuchAccount)?;
        let mailbox = Self {
            is_beside_rename: true,
            ..mailbox
        };
        mailbox
            .renaming(pages)?
            .map(|_| mailbox)
            .ok_or(Stop::Unfinished)
    }

    /// The RENAME beside which it was opened.
    pub fn renaming(&self, pages: &mut dyn ReadPages) -> Result<Option<Renaming>> {
        if !self.is_beside_rename {
            return Ok(None);
        }
        Ok(match records::require(pages, self.tree()?, keys::INTENT)? {
            Intent {
                task: Task::Rename(renaming),
                ..
            } => Some(renaming),
            _ => None,
        })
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
        if change.is_of_delivery() {
            let mailbox = Self::open_for_delivery(pages, address, listing)?;
            // Its answer has the UIDVALIDITY, which the RENAME may yet raise.
            let folder = match change {
                Change::Append { folder, .. } => Some(&**folder),
                Change::AppendIfPlain { .. } => Some(crate::INBOX),
                _ => None,
            };
            if let Some(folder) = folder
                && (mailbox.renaming(pages)?).is_some_and(|it| it.concerns(folder))
            {
                return Err(Stop::Unfinished);
            }
            return Ok(mailbox);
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
            return self.check_room(&folder, 1, 1).map(|()| folder);
        };
        let folder: FolderState = records::require(pages, self.tree()?, &keys::folder(id))?;
        let mut folder =
            crate::folder::floor::raise(self.floor, folder).heeding_as_for(held.modseq);
        folder.highest_modseq = folder.highest_modseq.max(held.modseq);
        if folder.uid_next < held.uid_next {
            (folder.uid_next, folder.skips.uids) = (held.uid_next, folder.skips.modseqs);
        }
        let folder = folder.heeding(self.skips)?;
        match self.check_room(&folder, 1, held.arrivals.saturating_add(1)) {
            Err(Stop::Refused(_)) => Err(Stop::Unfinished),
            checked => checked.map(|()| folder),
        }
    }

    fn held(&self, id: FolderId) -> Option<HeldFolder> {
        let Holding {
            source,
            target,
            second_target,
            ..
        } = self.holding?;
        [target, source, second_target]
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
    match of_task(pages, mailbox, task, advance)? {
        Some(holding) => records::put(pages, mailbox.tree()?, keys::HOLDING, &holding),
        None => Ok(()),
    }
}

/// After a step, so that what it has added does not count against the quota twice.
pub(super) fn count_step(
    pages: &mut dyn WritePages,
    mailbox: &Mailbox,
    before: &Header,
) -> Result<()> {
    let tree = mailbox.tree()?;
    if mailbox.quota_bytes.is_some()
        && let Some(mut holding) = records::get::<Holding>(pages, tree, keys::HOLDING)?
    {
        holding.charge = holding.charge.less_growth(before, &mailbox.header);
        records::put(pages, tree, keys::HOLDING, &holding)?;
    }
    Ok(())
}

pub(super) fn of_task(
    pages: &mut dyn ReadPages,
    mailbox: &Mailbox,
    task: &Task,
    advance: &Advance,
) -> Result<Option<Holding>> {
    Ok(Some(match task {
        Task::Rename(_) => return Ok(None),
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
                ..Holding::default()
            }
        }
    }))
}

fn of_plan(
    pages: &mut dyn ReadPages,
    mailbox: &Mailbox,
    plan: &Plan,
    advance: &Advance,
) -> Result<Holding> {
    let mut holding = Holding {
        source: Some(HeldFolder::new(plan.folder, plan.modseq, Uid(0), 0)),
        charge: advance.surveyed,
        ..Holding::default()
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
