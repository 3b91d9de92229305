//! A pass over a Maildir guesses the UIDs of files that Dovecot has not numbered yet, and nothing
//! records which. A wrong guess shows by date or size, except among messages that share both.

use std::collections::BTreeMap;

use crate::{Listing, Summary};

pub(crate) struct Guesses {
    has_modseq: bool,
    /// How many messages here have each date and size.
    counts: BTreeMap<(i64, u64), u32>,
    /// The date of the last message here, if the source has numbered more. Those may look the same.
    open_second: Option<i64>,
}

impl Guesses {
    pub fn new(listing: &Listing, inventory: &[Summary]) -> Self {
        let mut counts = BTreeMap::new();
        for it in inventory {
            *counts.entry((it.date.unix_seconds, it.bytes)).or_default() += 1;
        }
        let last = (inventory.last()).filter(|it| it.uid.0 < listing.uid_next.0.saturating_sub(1));
        Self {
            has_modseq: listing.highest_modseq.is_some(),
            counts,
            open_second: last.map(|it| it.date.unix_seconds),
        }
    }

    /// Whether only their content can tell that these two, of one UID, are the same message.
    pub fn may_be_mistaken(&self, here: &Summary, source: &Summary) -> bool {
        // What came from a Maildir has a MODSEQ far above the source's.
        let may_be_guessed = !self.has_modseq || here.modseq > source.modseq;
        let second = here.date.unix_seconds;
        let has_twin = self.counts.get(&(second, here.bytes)) > Some(&1);
        may_be_guessed && (has_twin || self.open_second == Some(second))
    }
}
