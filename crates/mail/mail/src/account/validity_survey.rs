//! Finds the UIDVALIDITYs and renames of which earlier releases left no mark.

use candor_store::{Epoch, ReadPages};
use candor_tree::KeyRange;

use crate::account::mailbox::Mailbox;
use crate::account::{directory, graveyard};
use crate::job::Result;
use crate::job::misses::{Misses, unless_missed};
use crate::job::stop::unless_damaged;
use crate::schema::records;
use crate::{Address, UidValidity, ValidityMark, ValiditySurvey};

const ACCOUNTS_AT_ONCE: usize = 64;

/// No upgrade waits for a damaged page.
pub(crate) fn take(
    pages: &mut dyn ReadPages,
    after: Option<&Address>,
    timeline: Epoch,
) -> Result<ValiditySurvey> {
    let mut highest = unless_damaged(graveyard::highest_shown(pages, timeline))?.unwrap_or(0);
    let deleted = records::first_key(
        pages,
        graveyard::TREE,
        KeyRange::prefix(&[graveyard::FORMER]),
    );
    // A deleted account does not tell whether it had been renamed.
    let mut of_freed_names = u32::from(unless_damaged(deleted)? != Some(None)) * highest;
    let listed = unless_damaged(directory::list(pages, after))?;
    let mut has_renames = listed.is_none();
    let mut addresses = listed.unwrap_or_default();
    addresses.truncate(ACCOUNTS_AT_ONCE);
    let mut misses = Misses::new(pages);
    for address in &addresses {
        unless_missed(unless_damaged(Mailbox::find(&mut misses, address)))?;
    }
    misses.wait()?;
    for address in &addresses {
        let listing = directory::require(pages, address)?;
        let mailbox = unless_damaged(Mailbox::find(pages, address))?.flatten();
        let last = mailbox.map_or(listing.inbox, |it| it.header.last_folder);
        let shown = listing.validity(UidValidity(last.0), timeline).0;
        highest = highest.max(shown);
        let is_renamed = listing.naming.name.is_some();
        has_renames |= is_renamed || listing.naming.version > 0;
        if listing.naming.version > u32::from(is_renamed) {
            of_freed_names = of_freed_names.max(shown);
        }
    }
    Ok(ValiditySurvey {
        highest: ValidityMark::of_shown(UidValidity(highest), timeline),
        of_freed_names,
        has_renames,
        next: addresses.pop(),
    })
}
