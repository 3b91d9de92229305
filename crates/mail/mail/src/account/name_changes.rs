//! UIDVALIDITYs of a login name that passes from one account to another by a rename.
//!
//! Apps tie what they have cached to the name. So its next holder must show higher values than the last,
//! though the two accounts and the name may lie in three databases. The name's own database keeps the
//! floor, just as if an account had been deleted at that address.

use candor_store::{Epoch, ReadPages, WritePages};

use crate::account::mailbox::Mailbox;
use crate::account::{directory, former, graveyard};
use crate::folder::folders::id_after;
use crate::folder::names::MAX_NAMES;
use crate::folder::validity;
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
    if let Some(mailbox) = Mailbox::find(pages, address)? {
        let last = UidValidity(mailbox.header.last_folder.0);
        let listing = directory::require(pages, address)?;
        by_any_account = by_any_account.max(listing.validity(last, timeline).0);
    }
    Ok(ShownValidities {
        by_earlier_holders: (by_earlier_holders > 0).then_some(UidValidity(by_earlier_holders)),
        by_any_account: UidValidity(by_any_account),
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
    let mut mailbox = Mailbox::open(pages, address)?;
    let (tree, timeline) = (mailbox.ensure_tree(pages)?, now.timeline);
    mailbox.id_salt = mailbox.arrival.skips(now.skips);
    mailbox.skip_folder_ids(pages)?;
    let (listing, mut past) = (
        directory::require(pages, address)?,
        Past::read(pages, tree)?,
    );
    // A later migration must not bring back a value that the name's earlier holder had.
    past.spent.is_doubtful = true;
    let shown = |original| listing.validity(original, timeline).0;
    let last = &mut mailbox.header.last_folder;
    last.0 = (last.0).saturating_add(above.0.saturating_sub(shown(UidValidity(last.0))));
    let (last_before, mut renumbered) = (*last, 0);
    for key in records::keys(pages, tree, keys::every::folder(), MAX_NAMES as usize + 1)? {
        let mut folder: FolderState = records::require(pages, tree, &key)?;
        let own = validity::original(&folder);
        // A transfer can bring a value that is too high to be counted, and that no floor covers.
        if shown(own) > above.0 && own.0 <= last_before.0 {
            continue;
        }
        *last = id_after(*last)?;
        past.is_cut_over |= folder.origin.is_some_and(|it| it.may_hide_cut_over());
        folder.renumber(UidValidity(last.0));
        folder.save(pages, tree)?;
        renumbered += 1;
        if renumbered == MAX_RENUMBERED_AT_ONCE {
            break;
        }
    }
    records::put(pages, tree, keys::PAST_TRANSFERS, &past)?;
    mailbox.save(pages).map(|()| renumbered)
}

impl crate::AccountHead {
    pub fn has_had_other_account(&self) -> bool {
        self.former.is_some()
    }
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
