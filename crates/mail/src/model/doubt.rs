//! A forced activation or a restore may undo accounts. Their mail must not bounce, so in a new
//! timeline no recipient is called unknown until an operator has confirmed the accounts.
//!
//! That word lies among the receipts. If they are lost, the doubt only returns.

use candor_store::{Epoch, ReadPages, WritePages};

use super::receipts::{CONFIRMED, TREE};
use super::{Result, Stop, records};
use crate::{Answer, Refusal};

pub(super) fn are_confirmed(pages: &mut dyn ReadPages, timeline: Epoch) -> Result<bool> {
    Ok(timeline == Epoch(0) || records::get(pages, TREE, CONFIRMED)? == Some(timeline))
}

pub(super) fn confirm(pages: &mut dyn WritePages, timeline: Epoch) -> Result<()> {
    records::put(pages, TREE, CONFIRMED, &timeline)
}

pub(super) fn unless_in_doubt(
    pages: &mut dyn ReadPages,
    timeline: Epoch,
    recipient: Result<Answer>,
) -> Result<Answer> {
    match recipient {
        Err(Stop::Refused(Refusal::NoSuchAccount)) if !are_confirmed(pages, timeline)? => {
            Err(Refusal::AccountsInDoubt.into())
        }
        other => other,
    }
}
