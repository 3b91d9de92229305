//! UIDVALIDITY.
//!
//! In the timeline in which an account was created, a folder's UIDVALIDITY equals its id. A forced
//! activation may give up UIDs and MODSEQs that clients have seen, so in each later timeline the
//! account's folders count up from the timeline's first epoch instead. That is above the time of
//! the activation, and above the last timeline's, by `Epoch::TIMELINE_GAP` at least.
//!
//! A folder that a transfer filled has its source's UIDVALIDITY in place of its id. A later timeline
//! shifts that by as much as it does the ids. The same goes for one that a rename has raised.
//!
//! After a loss, or if they would be far ahead, ids lie beyond any clock and any timeline's epoch. Each
//! timeline shifts all such accounts alike, its own too, since one that was given up may have had their ids.
//!
//! Nothing is written for this. The log says which timeline it is in, on every copy alike.

use candor_store::sabotage::Sabotage;
use candor_store::{Epoch, ReadPages};

use crate::account::directory;
use crate::account::graveyard::ABOVE_ANY_FOLDER;
use crate::job::Result;
use crate::schema::{FolderState, Listing};
use crate::{Address, Answer, UidValidity};

impl Listing {
    pub fn validity(&self, original: UidValidity, timeline: Epoch) -> UidValidity {
        UidValidity(original.0.wrapping_add(self.shift(timeline)).max(1))
    }

    /// The inverse of [`Self::validity`].
    pub fn original_validity(&self, shown: UidValidity, timeline: Epoch) -> UidValidity {
        UidValidity(shown.0.wrapping_sub(self.shift(timeline)))
    }

    pub fn is_beyond_clocks(&self) -> bool {
        u64::from(self.inbox.0) >= ABOVE_ANY_FOLDER
    }

    fn shift(&self, timeline: Epoch) -> u32 {
        match self.timeline == timeline {
            _ if Sabotage::KeepUidValidity.is_on() => 0,
            _ if self.is_beyond_clocks() => timeline.0 / 8,
            true => 0,
            false => timeline.0.wrapping_sub(self.inbox.0),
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
    if timeline == Epoch(0) {
        return Ok(());
    }
    let originals = match answer {
        Answer::Folder(folder) => vec![&mut folder.uid_validity],
        Answer::Folders(folders) => folders.iter_mut().map(|it| &mut it.uid_validity).collect(),
        Answer::Origins(origins) => (origins.iter_mut())
            .map(|it| &mut it.folder.uid_validity)
            .collect(),
        Answer::Opened(opened) => vec![&mut opened.folder.uid_validity],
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
