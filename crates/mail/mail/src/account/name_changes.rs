//! UIDVALIDITYs of a login name that passes from one account to another by a rename.
//!
//! Apps tie what they have cached to the name. So its next holder must show higher values than the last,
//! though the two accounts and the name may lie in three databases. The name's own database keeps the
//! floor, just as if an account had been deleted at that address.

use candor_store::{Epoch, ReadPages, WritePages};

use crate::account::mailbox::Mailbox;
use crate::account::{directory, former, graveyard};
use crate::folder::names::MAX_NAMES;
use crate::folder::{floor, validity};
use crate::job::stop::unless_damaged;
use crate::job::{Result, Time};
use crate::schema::{FolderState, Past, SourceValidity, keys, records};
use crate::{Address, FolderId, ShownValidities, UidValidity};

const MAX_RENUMBERED_AT_ONCE: u32 = 256;
/// Half of what a timeline adds at least. So an account of another database that was restored at the same
/// time is most often above the floor, and keeps its values.
const LEAD_OVER_EARLIER_TIMELINES: u32 = Epoch::TIMELINE_GAP / validity::LIFT_STEP_SECONDS / 2;

pub(crate) fn shown(
    pages: &mut dyn ReadPages,
    address: &Address,
    timeline: Epoch,
) -> Result<ShownValidities> {
    let buried = graveyard::highest_shown(pages, timeline)?;
    let by_earlier_holders = match former::highest_shown(pages, address, timeline)? {
        Some(own) => own.max(buried),
        None => shown_without_record(pages, buried, timeline)?,
    };
    let mut by_any_account = by_earlier_holders.max(buried);
    let mut by_present_account = None;
    if let Some(mailbox) = Mailbox::find(pages, address)? {
        let mut listing = directory::require(pages, address)?;
        listing.heed_floor(pages, timeline)?;
        let last = UidValidity(listing.count_above_floor(mailbox.header.last_folder).0);
        let shown = *by_present_account.insert(listing.validity(last, timeline));
        by_any_account = by_any_account.max(shown.0);
    }
    Ok(ShownValidities {
        by_earlier_holders: (by_earlier_holders > 0).then_some(UidValidity(by_earlier_holders)),
        by_any_account: UidValidity(by_any_account),
        by_present_account,
    })
}

/// The highest value of any holder of which an address may have no record, or zero.
fn shown_without_record(pages: &mut dyn ReadPages, buried: u32, timeline: Epoch) -> Result<u32> {
    // A forcing or a restore may have undone the holder, here or before the address moved here.
    let undone = buried.saturating_sub(LEAD_OVER_EARLIER_TIMELINES);
    Ok(match graveyard::highest_forgotten(pages)? {
        graveyard::FORGOTTEN_BY_SOURCE => undone,
        forgotten if timeline == Epoch(0) => forgotten.0.min(buried),
        forgotten => forgotten.0.clamp(undone, buried),
    })
}

pub(crate) fn retire(
    pages: &mut dyn WritePages,
    name: &Address,
    highest: UidValidity,
    timeline: Epoch,
) -> Result<()> {
    graveyard::bury(pages, None, FolderId(highest.0), timeline)?;
    former::remember_name(pages, name, highest, timeline)
}

/// Gives fresh values to some of the folders that need them, and returns how many those were.
pub(crate) fn renumber(
    pages: &mut dyn WritePages,
    address: &Address,
    above: UidValidity,
    now: Time,
) -> Result<u32> {
    let renumbered = renumber_unless(pages, address, above, now, |_, _| false)?;
    // A later migration must not bring back a value that the name's earlier holder had.
    let tree = Mailbox::open(pages, address)?.tree()?;
    Past::edit(pages, tree, |past| past.spent.is_doubtful = true).map(|()| renumbered)
}

/// Below level 6, which has no timeline record: the same after a forcing or a restore, whose given-up timelines may have shown values up to `floor`.
pub(crate) fn raise_above(
    pages: &mut dyn WritePages,
    address: &Address,
    floor: UidValidity,
    now: Time,
) -> Result<u32> {
    // No login waits for a damaged page here.
    let buried = unless_damaged(graveyard::highest_shown(pages, now.timeline))?;
    if buried.is_some_and(|it| it < floor.0) {
        graveyard::bury(pages, None, FolderId(floor.0), now.timeline)?;
    }
    // An order for the whole database must not need a page of its directory.
    if *address == Address::anyone() {
        return Ok(0);
    }
    let Some(listing) = directory::find(pages, address)? else {
        return Ok(0);
    };
    let inbox = listing.validity(UidValidity(listing.inbox.0), now.timeline);
    if listing.root.is_none() && inbox.0 > floor.0 {
        return Ok(0);
    }
    renumber_unless(pages, address, floor, now, |folder, shown| {
        // Only a migration in this timeline shows its source's value, and only on the operator's word.
        shown.0 > floor.0 || (folder.origin).is_some_and(|it| it.source_validity() == shown)
    })
}

fn renumber_unless(
    pages: &mut dyn WritePages,
    address: &Address,
    above: UidValidity,
    now: Time,
    stays: impl Fn(&FolderState, UidValidity) -> bool,
) -> Result<u32> {
    floor::save_in_listing(pages, address, now.timeline)?;
    let mut mailbox = Mailbox::open(pages, address)?;
    let (tree, timeline) = (mailbox.ensure_tree(pages)?, now.timeline);
    let (listing, mut past) = (
        directory::require(pages, address)?,
        Past::read(pages, tree)?,
    );
    let shown = |original| listing.validity(original, timeline).0;
    // First, or the ids that are skipped here would pass for those of the timeline before.
    let arrival = &mailbox.arrival;
    (mailbox.header).enter(arrival.timeline(timeline), arrival.skips(now.skips));
    let last = mailbox.header.last_folder.0;
    let raised = last.saturating_add(above.0.saturating_sub(shown(UidValidity(last))));
    mailbox.count_up_to(pages, crate::FolderId(raised))?;
    // The skip comes second, or a renumbering that every disk forgot would be repeated.
    mailbox.id_salt = mailbox.arrival.skips(now.skips);
    mailbox.skip_folder_ids(pages)?;
    let (last_before, mut renumbered) = (mailbox.header.last_folder, 0);
    for key in records::keys(pages, tree, keys::every::folder(), MAX_NAMES as usize + 1)? {
        let mut folder = floor::raise(listing.floor, records::require(pages, tree, &key)?);
        let own = validity::original(&folder);
        // A transfer can bring a value that is too high to be counted, and that no floor covers.
        let is_above = shown(own) > above.0 && own.0 <= last_before.0;
        if is_above || stays(&folder, UidValidity(shown(own))) {
            continue;
        }
        let fresh = mailbox.take_folder_id(pages)?;
        past.is_cut_over |= folder.origin.is_some_and(|it| it.may_hide_cut_over());
        folder.renumber(UidValidity(fresh.0));
        folder.save(pages, tree)?;
        renumbered += 1;
        if renumbered == MAX_RENUMBERED_AT_ONCE {
            break;
        }
    }
    records::put(pages, tree, keys::PAST_TRANSFERS, &past)?;
    mailbox.save(pages).map(|()| renumbered)
}

impl FolderState {
    pub fn renumber(&mut self, fresh: UidValidity) {
        match &mut self.origin {
            None => self.raised_validity = Some(fresh),
            Some(origin) => {
                // By this the next pass of its migration still knows the folder.
                origin.source = Some(SourceValidity {
                    validity: origin.source_validity(),
                    is_kept: false,
                });
                origin.validity = fresh;
            }
        }
    }
}
