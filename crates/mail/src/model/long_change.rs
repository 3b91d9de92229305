//! Makes a change atomic although it takes many transactions.
//!
//! If a plan's first step does not finish it, the plan is saved and the mailbox is closed to every
//! request. Whoever finds it so takes the plan further, on this active or a later one. The last step
//! opens the mailbox and leaves the receipt.

use candor_store::WritePages;
use candor_tree::Progress;

use super::bulk::{Advance, Plan};
use super::mailbox::Mailbox;
use super::meter::Meter;
use super::receipts::{self, Receipt};
use super::{Result, Stop, keys, records};
use crate::{Answer, CallId};

/// `None` if the change is a long one.
pub(super) fn begin(
    pages: &mut dyn WritePages,
    mut mailbox: Mailbox,
    id: CallId,
    plan: Plan,
) -> Result<Option<Answer>> {
    let mut advance = Advance::default();
    if plan.step(&mut Meter::new(pages), &mut mailbox, &mut advance)? == Progress::Done {
        return plan.answer(pages, &mailbox, advance).map(Some);
    }
    let tree = mailbox.tree()?;
    records::put(pages, tree, keys::INTENT, &(id, plan))?;
    records::put(pages, tree, keys::ADVANCE, &advance)?;
    mailbox.header.has_long_change = true;
    mailbox.save(pages)?;
    Ok(None)
}

pub(super) fn resume(pages: &mut dyn WritePages, mut mailbox: Mailbox) -> Result<Progress> {
    let tree = mailbox.tree()?;
    let (id, plan): (CallId, Plan) = records::require(pages, tree, keys::INTENT)?;
    let mut advance: Advance = records::require(pages, tree, keys::ADVANCE)?;
    let receipt = match plan.step(&mut Meter::new(pages), &mut mailbox, &mut advance) {
        Ok(Progress::More) => {
            records::put(pages, tree, keys::ADVANCE, &advance)?;
            return Ok(Progress::More);
        }
        Ok(Progress::Done) => Receipt::Answered(plan.answer(pages, &mailbox, advance)?),
        Err(Stop::Refused(refusal)) if !advance.is_applying() && !refusal.is_temporary() => {
            Receipt::Refused(refusal)
        }
        Err(stop) => return Err(stop),
    };
    records::delete(pages, tree, keys::INTENT)?;
    records::delete(pages, tree, keys::ADVANCE)?;
    mailbox.header.has_long_change = false;
    mailbox.save(pages)?;
    receipts::conclude(pages, id, &receipt)?;
    Ok(Progress::Done)
}
