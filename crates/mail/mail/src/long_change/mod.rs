//! Makes a change atomic although it takes many transactions.
//!
//! If a task's first step does not finish it, the task is saved, and what it works on is closed to every
//! request: see `holding`. Whoever finds it so takes the task further, on this active or a later one.
//! The last step opens the mailbox and leaves the receipt.

pub(crate) mod batch;
pub(crate) mod bulk;
mod flagging;
mod gathering;
mod holding;
pub(crate) mod removal;
pub(crate) mod renaming;
pub(crate) mod second;
pub(crate) mod unfinished;
mod visit;

use candor_store::{ReadPages, WritePages};
use candor_tree::{Progress, Tree};

use crate::account::disk_space;
use crate::account::mailbox::Mailbox;
use crate::job::meter::{Meter, Stride, WriteMeter};
use crate::job::{Result, Stop};
use crate::request::receipts;
use crate::schema::{Advance, Intent, Receipt, Task, keys, records};
use crate::{Answer, CallId, Refusal};

impl Task {
    pub fn step(
        &self,
        pages: &mut WriteMeter,
        mailbox: &mut Mailbox,
        advance: &mut Advance,
    ) -> Result<Progress> {
        match self {
            Self::Messages(plan) | Self::EmptyInbox(plan) => plan.step(pages, mailbox, advance),
            Self::Rename(renaming) => renaming.step(pages, mailbox),
            Self::Remove(folder) => removal::step(
                pages,
                mailbox.tree()?,
                *folder,
                advance.kept_from.as_deref(),
            ),
            Self::Append(batch) => batch.step(pages, mailbox),
        }
    }

    pub fn answer(
        self,
        pages: &mut dyn ReadPages,
        mailbox: &Mailbox,
        advance: Advance,
    ) -> Result<Answer> {
        match self {
            Self::Messages(plan) => plan.answer(pages, mailbox, advance),
            Self::EmptyInbox(_) | Self::Rename(_) => Ok(Answer::Done),
            Self::Remove(folder) => Ok(Answer::FolderDeleted(folder)),
            Self::Append(batch) => batch.answer(pages, mailbox),
        }
    }
}

/// `None` if the change is a long one.
pub(crate) fn begin(
    pages: &mut dyn WritePages,
    mut mailbox: Mailbox,
    id: CallId,
    (task, mut advance): (Task, Advance),
    stride: Stride,
) -> Result<Option<Answer>> {
    let (meter, before) = (&mut Meter::with_stride(pages, stride), mailbox.header);
    if task.step(meter, &mut mailbox, &mut advance)? == Progress::Done {
        return task.answer(pages, &mailbox, advance).map(Some);
    }
    put_off(pages, mailbox, id, task, advance)?;
    holding::count_step(pages, &mailbox, &before).map(|()| None)
}

/// Closes the mailbox, and leaves the task's steps to later transactions.
pub(crate) fn put_off(
    pages: &mut dyn WritePages,
    mut mailbox: Mailbox,
    id: CallId,
    task: Task,
    mut advance: Advance,
) -> Result<()> {
    advance.saved_unix_seconds = mailbox.saving_unix_seconds;
    // Only a batch can be a second one.
    if mailbox.header.has_long_change {
        return Err(Stop::Unfinished);
    }
    holding::save(pages, &mailbox, &task, &advance)?;
    let tree = mailbox.tree()?;
    records::put(
        pages,
        tree,
        keys::INTENT,
        &Intent {
            receipt: id.into(),
            task,
        },
    )?;
    save_advance(pages, tree, &advance)?;
    unfinished::add(pages, mailbox.address)?;
    mailbox.header.has_long_change = true;
    mailbox.save(pages)
}

pub(crate) fn resume(
    pages: &mut dyn WritePages,
    mut mailbox: Mailbox,
    stride: Stride,
) -> Result<Progress> {
    let tree = mailbox.tree()?;
    let Intent { receipt: id, task } = records::require(pages, tree, keys::INTENT)?;
    let mut advance: Advance = records::require(pages, tree, keys::ADVANCE)?;
    mailbox.saving_unix_seconds = advance.saved_unix_seconds;
    if matches!(task, Task::Append(_)) {
        mailbox.header.doubt_numbering();
    }
    let (booked_bytes, was_applying) = (advance.booked_bytes(), advance.is_applying());
    disk_space::require_step(pages, booked_bytes)?;
    let (meter, before) = (&mut Meter::with_stride(pages, stride), mailbox.header);
    let receipt = match task.step(meter, &mut mailbox, &mut advance) {
        Ok(Progress::More) => {
            // The survey may have ended, and then knows what the change will add.
            if !was_applying
                && !matches!(task, Task::Remove(_))
                && tree.get(pages, keys::HOLDING)?.is_some()
            {
                holding::save(pages, &mailbox, &task, &advance)?;
            }
            holding::count_step(pages, &mailbox, &before)?;
            save_advance(pages, tree, &advance)?;
            return Ok(Progress::More);
        }
        Ok(Progress::Done) => Receipt::of_answer(task.answer(pages, &mailbox, advance)?)?,
        // A survey that finds no room ends the change too, or the mailbox could not even be read.
        Err(Stop::Refused(refusal))
            if !advance.is_applying()
                && (!refusal.is_temporary() || refusal == Refusal::NoRoom) =>
        {
            Receipt::of_refusal(refusal)?
        }
        Err(stop) => return Err(stop),
    };
    disk_space::release(pages, tree, booked_bytes)?;
    records::delete(pages, tree, keys::INTENT)?;
    records::delete(pages, tree, keys::ADVANCE)?;
    if !second::promote(pages, &mailbox)? {
        records::delete(pages, tree, keys::HOLDING)?;
        unfinished::remove(pages, mailbox.address)?;
        mailbox.header.has_long_change = false;
    }
    mailbox.save(pages)?;
    receipts::conclude(pages, id, &receipt)?;
    Ok(Progress::Done)
}

fn save_advance(pages: &mut dyn WritePages, tree: Tree, advance: &Advance) -> Result<()> {
    disk_space::book(pages, tree, advance.booked_bytes())?;
    records::put(pages, tree, keys::ADVANCE, advance)
}
