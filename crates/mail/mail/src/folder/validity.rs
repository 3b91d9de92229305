//! UIDVALIDITY.
//!
//! An account counts its values up in `Header::last_folder`, and each folder stores its own: its id,
//! or what a rename or a transfer gave it. They are *stamped* with the timeline in which the account
//! was created, and there they are shown as they are. A move to another database stamps them anew.
//!
//! A new timeline may give up UIDs and MODSEQs that clients have seen, and with them any record of
//! the values that were given out. So a value is shown raised by as much as the timeline's [`lift`]
//! is above the stamp's. Each timeline's lift is well above those of all before it, given up or not.
//! That takes no write and no clock: the log says which timeline it is in, on every copy alike.
//!
//! A moved account shows in its target's later timelines what it would have shown at its source, so
//! that a restore to either side of the move raises it. Forcings and restores begin those timelines
//! above the source's. One that is not would repeat values, and so counts from the new stamp.
//!
//! An account of level 1 counts from each new timeline's first epoch instead. A restore can always
//! bring it back as it was before `stamping`. So it, and each later account of its address, *keeps
//! up with epochs*: a new timeline shows the higher of what the two rules give.

use candor_store::sabotage::Sabotage;
use candor_store::{Epoch, ReadPages};

use crate::account::accounts::MAX_SEED;
use crate::account::directory;
use crate::job::Result;
use crate::schema::{Arrival, FolderState, LastValidity, Listing};
use crate::{Address, Answer, FolderId, UidValidity};

/// A timeline's epoch follows the clock. So two that begin from one state within the same step of so
/// many seconds have the same lift.
pub const LIFT_STEP_SECONDS: u32 = 8;
/// Leaves room for new folders and for later timelines.
const MAX_LIFTED: u32 = 7 << 29;

/// Timelines are `Epoch::TIMELINE_GAP` apart, so this leaves each of them 524,288 values for an
/// address. It takes an eighth of all values at most, and the rest are free for transfers.
pub fn lift(timeline: Epoch) -> u32 {
    timeline.0 / LIFT_STEP_SECONDS
}

/// The timeline from which `timeline` lifts the values of an address that has moved.
fn lifted_from(stamp: Epoch, own: Epoch, timeline: Epoch) -> Epoch {
    match timeline != stamp && timeline.starts_timeline(own) {
        true => own,
        false => stamp,
    }
}

impl LastValidity {
    /// As that timeline of its database shows it.
    pub(crate) fn in_timeline(self, timeline: Epoch) -> Self {
        let base = lift(lifted_from(self.stamp, self.own_timeline, timeline));
        Self {
            shown: self.shown.wrapping_add(lift(timeline)).wrapping_sub(base),
            stamp: timeline,
            own_timeline: self.arrival().timeline(timeline),
        }
    }

    fn arrival(self) -> Arrival {
        Arrival {
            arrived_in: self.stamp,
            own_timeline: self.own_timeline,
            lifts_from_own_timeline: true,
            ..Arrival::default()
        }
    }
}

impl Listing {
    /// For a new account.
    pub(crate) fn go_on_from(&mut self, last: LastValidity) {
        self.validity_shift = last.shown.wrapping_add(1).wrapping_sub(self.inbox.0);
        (self.validity_stamp, self.arrival) = (Some(last.stamp), last.arrival());
    }

    pub fn validity(&self, original: UidValidity, timeline: Epoch) -> UidValidity {
        UidValidity(original.0.wrapping_add(self.shift(timeline)).max(1))
    }

    /// The inverse of [`Self::validity`].
    pub fn original_validity(&self, shown: UidValidity, timeline: Epoch) -> UidValidity {
        UidValidity(shown.0.wrapping_sub(self.shift(timeline)))
    }

    /// The account's count, once a transfer has brought the value `shown`.
    ///
    /// A timeline that was given up may have had the same transfer, and counted on from there. So this
    /// one counts on from that value as it would show it, had it kept the transfer.
    pub fn count_past_transfer(
        &self,
        last: FolderId,
        shown: UidValidity,
        timeline: Epoch,
    ) -> FolderId {
        let original = self.original_validity(shown, timeline).0;
        if original <= last.0 || u64::from(original) > MAX_SEED {
            return last;
        }
        let room = MAX_LIFTED.saturating_sub(shown.0);
        FolderId(original + lift(self.arrival.timeline(timeline)).min(room))
    }

    /// From now on the timeline `to` shows the values that `from` has shown.
    pub fn restamp(&mut self, from: Epoch, to: Epoch) {
        (self.validity_shift, self.validity_stamp) = (self.shift(from), Some(to));
    }

    pub(super) fn shift(&self, timeline: Epoch) -> u32 {
        let to_epoch = timeline.0.wrapping_sub(self.inbox.0);
        match self.validity_stamp {
            _ if Sabotage::KeepUidValidity.is_on() => 0,
            Some(stamp) => {
                let base = lift(match self.arrival.lifts_from_own_timeline {
                    true => lifted_from(stamp, self.arrival.own_timeline, timeline),
                    false => stamp,
                });
                let shift = (self.validity_shift.wrapping_add(lift(timeline))).wrapping_sub(base);
                let is_overtaken = self.keeps_up_with_epochs
                    && timeline != stamp
                    && self.inbox.0.wrapping_add(shift) < timeline.0;
                if is_overtaken { to_epoch } else { shift }
            }
            // The rule of level 1, which holds until `stamping` has reached the account.
            None if self.timeline == timeline => 0,
            None => to_epoch,
        }
    }
}

/// What answers and receipts hold until [`update`] has seen them.
pub(crate) fn original(folder: &FolderState) -> UidValidity {
    let given = (folder.origin.map(|it| it.validity)).or(folder.raised_validity);
    given.unwrap_or(UidValidity(folder.id.0))
}

/// Gives an answer the UIDVALIDITYs of this timeline.
pub(crate) fn update(
    pages: &mut dyn ReadPages,
    address: &Address,
    timeline: Epoch,
    answer: &mut Answer,
) -> Result<()> {
    let originals = match answer {
        Answer::Folder(folder) => vec![&mut folder.uid_validity],
        Answer::Folders(folders) | Answer::FoldersWithSalts(folders, _) => {
            folders.iter_mut().map(|it| &mut it.uid_validity).collect()
        }
        Answer::Origins(origins) => (origins.iter_mut())
            .map(|it| &mut it.folder.uid_validity)
            .collect(),
        Answer::Opened(opened) | Answer::OpenedWithSalt(opened, _) => {
            vec![&mut opened.folder.uid_validity]
        }
        Answer::Appended { uid_validity, .. } | Answer::Copied { uid_validity, .. } => {
            vec![uid_validity]
        }
        _ => return Ok(()),
    };
    // A receipt may outlive its account.
    if let Some(listing) = directory::find(pages, address)? {
        for validity in originals {
            *validity = listing.validity(*validity, timeline);
        }
    }
    Ok(())
}
