//! A batch that takes many steps, beside another folder's long change.
//!
//! Only its own job takes its steps. If the first change ends sooner, the batch takes that one's place.
//! So whoever finishes a mailbox's long change, or waits for it, need not know that there can be two.

use candor_store::{ReadPages, WritePages};
use candor_tree::Progress;

use super::holding;
use crate::CallId;
use crate::account::disk_space;
use crate::account::mailbox::Mailbox;
use crate::job::Result;
use crate::job::meter::{Meter, Stride};
use crate::request::receipts;
use crate::schema::{Advance, Holding, Intent, Receipt, Task, keys, records};

/// A change that still surveys its messages would not count the batch against the quota.
pub(crate) fn may_begin(pages: &mut dyn ReadPages, mailbox: &Mailbox) -> Result<bool> {
    if mailbox.holding.is_none_or(|it| it.second_target.is_some()) {
        return Ok(false);
    }
    let tree = mailbox.tree()?;
    Ok(
        records::require::<Advance>(pages, tree, keys::ADVANCE)?.is_applying()
            || matches!(
                records::require::<Intent>(pages, tree, keys::INTENT)?.task,
                Task::Remove(_)
            ),
    )
}

pub(crate) fn begin(
    pages: &mut dyn WritePages,
    mailbox: Mailbox,
    id: CallId,
    task: Task,
    disk_bytes: u64,
) -> Result<()> {
    let tree = mailbox.tree()?;
    let first: Advance = records::require(pages, tree, keys::ADVANCE)?;
    // A mailbox's bookings differ only by their sizes.
    let mut advance = Advance::admitted(disk_bytes + u64::from(disk_bytes == first.booked_bytes()));
    advance.saved_unix_seconds = mailbox.saving_unix_seconds;
    let own = holding::of_task(pages, &mailbox, &task, &advance)?.unwrap_or_default();
    let holding = Holding {
        second_target: own.target,
        second_charge: own.charge,
        ..records::require(pages, tree, keys::HOLDING)?
    };
    let receipt = id.into();
    records::put(pages, tree, keys::HOLDING, &holding)?;
    records::put(pages, tree, keys::SECOND_INTENT, &Intent { receipt, task })?;
    records::put(pages, tree, keys::SECOND_ADVANCE, &advance)?;
    disk_space::book(pages, tree, advance.booked_bytes())?;
    mailbox.save(pages)
}

/// `None` unless the mailbox has a second change, and it is that call's.
pub(crate) fn resume(
    pages: &mut dyn WritePages,
    mut mailbox: Mailbox,
    id: CallId,
    stride: Stride,
) -> Result<Option<Progress>> {
    let (tree, before) = (mailbox.tree()?, mailbox.header);
    let intent = records::get::<Intent>(pages, tree, keys::SECOND_INTENT)?;
    let Some(Intent { receipt, task }) = intent.filter(|it| it.receipt == id.into()) else {
        return Ok(None);
    };
    let mut advance: Advance = records::require(pages, tree, keys::SECOND_ADVANCE)?;
    let mut holding: Holding = records::require(pages, tree, keys::HOLDING)?;
    mailbox.saving_unix_seconds = advance.saved_unix_seconds;
    mailbox.header.doubt_numbering();
    disk_space::require_step(pages, advance.booked_bytes())?;
    let progress = task.step(
        &mut Meter::with_stride(pages, stride),
        &mut mailbox,
        &mut advance,
    )?;
    holding.second_charge = holding.second_charge.less_growth(&before, &mailbox.header);
    if progress == Progress::Done {
        (holding.second_target, holding.second_charge) = Default::default();
        disk_space::release(pages, tree, advance.booked_bytes())?;
        records::delete(pages, tree, keys::SECOND_INTENT)?;
        records::delete(pages, tree, keys::SECOND_ADVANCE)?;
        let answered = Receipt::of_answer(task.answer(pages, &mailbox, advance)?)?;
        receipts::conclude(pages, receipt, &answered)?;
    }
    records::put(pages, tree, keys::HOLDING, &holding).map(|()| Some(progress))
}

/// Once the first change has ended. False if there is no second.
pub(super) fn promote(pages: &mut dyn WritePages, mailbox: &Mailbox) -> Result<bool> {
    let tree = mailbox.tree()?;
    let Some(intent) = records::get::<Intent>(pages, tree, keys::SECOND_INTENT)? else {
        return Ok(false);
    };
    let advance: Advance = records::require(pages, tree, keys::SECOND_ADVANCE)?;
    records::delete(pages, tree, keys::SECOND_INTENT)?;
    records::delete(pages, tree, keys::SECOND_ADVANCE)?;
    let holding = Holding {
        // What it has added so far is in the usage already.
        charge: records::require::<Holding>(pages, tree, keys::HOLDING)?.second_charge,
        ..holding::of_task(pages, mailbox, &intent.task, &advance)?.unwrap_or_default()
    };
    records::put(pages, tree, keys::HOLDING, &holding)?;
    records::put(pages, tree, keys::INTENT, &intent)?;
    records::put(pages, tree, keys::ADVANCE, &advance).map(|()| true)
}
