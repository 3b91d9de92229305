//! A forcing or a restore may bring back a script that its owner had replaced. So each script from before
//! it is *restrained*: it files mail, but drops and sends none, until its owner or an operator allows that.
//!
//! The database has one record for all its accounts, and an account that is allowed notes so in its listing.

use candor_store::{Epoch, ReadPages, WritePages};

use crate::account::directory;
use crate::job::Result;
use crate::request::receipts::{RESTRAINING, TREE};
use crate::schema::{Listing, level, records};
use crate::{Address, FolderId, OPERATORS_WORD_LEVEL};

/// In place of a timeline, for an account that was restrained when it left another database.
const NEVER: Epoch = Epoch(u32::MAX);

/// As a timeline is opened.
pub(crate) fn begin(pages: &mut dyn WritePages, timeline: Epoch) -> Result<()> {
    match level::allows(pages, OPERATORS_WORD_LEVEL)? {
        true => records::put(pages, TREE, RESTRAINING, &(timeline, FolderId(0))),
        false => Ok(()),
    }
}

pub(crate) fn end_for_all(pages: &mut dyn WritePages) -> Result<()> {
    records::delete(pages, TREE, RESTRAINING)
}

/// It also holds for the confirmation that is still to come.
pub(crate) fn end(pages: &mut dyn WritePages, address: &Address, timeline: Epoch) -> Result<()> {
    let mut listing = directory::require(pages, address)?;
    let own_timeline = listing.arrival.timeline(timeline);
    if listing.scripts_allowed_in == own_timeline || !level::allows(pages, OPERATORS_WORD_LEVEL)? {
        return Ok(());
    }
    listing.scripts_allowed_in = own_timeline;
    directory::put(pages, address, &listing)
}

impl Listing {
    pub fn are_scripts_restrained(
        &self,
        pages: &mut dyn ReadPages,
        timeline: Epoch,
    ) -> Result<bool> {
        if self.scripts_allowed_in == NEVER {
            return Ok(true);
        }
        // An account that has moved here in this timeline was never in those before.
        if [Epoch(0), self.arrival.arrived_in].contains(&timeline)
            || self.scripts_allowed_in == self.arrival.timeline(timeline)
        {
            return Ok(false);
        }
        let restraining: Option<(Epoch, FolderId)> = records::get(pages, TREE, RESTRAINING)?;
        Ok(restraining.is_some_and(|it| it.0 == timeline))
    }

    /// Before the account moves to another database.
    pub fn take_restraint_along(
        &mut self,
        pages: &mut dyn ReadPages,
        timeline: Epoch,
    ) -> Result<()> {
        if self.are_scripts_restrained(pages, timeline)? {
            self.scripts_allowed_in = NEVER;
        }
        Ok(())
    }
}
