//! A pass over a Maildir guesses the UIDs of files that Dovecot has not numbered yet, and nothing
//! records which. A wrong guess shows by date or size, except among messages that share both.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Listing, Summary};

pub(crate) struct Guesses {
    has_modseq: bool,
    /// How many messages here have each date and size.
    counts: BTreeMap<(i64, u64), u32>,
    /// The dates of the messages here whose next UID is new at the source, or expunged there.
    /// That one may have looked the same.
    open_seconds: BTreeSet<i64>,
}

impl Guesses {
    pub fn new(listing: &Listing, inventory: &[Summary]) -> Self {
        let mut counts = BTreeMap::new();
        for it in inventory {
            *counts.entry((it.date.unix_seconds, it.bytes)).or_default() += 1;
        }
        let last = (inventory.last()).filter(|it| it.uid.0 < listing.uid_next.0.saturating_sub(1));
        let before_expunged = (inventory.windows(2))
            .filter(|pair| listing.find(pair[1].uid).is_none())
            .map(|pair| &pair[0]);
        Self {
            has_modseq: listing.highest_modseq.is_some(),
            counts,
            open_seconds: (before_expunged.chain(last).map(|it| it.date.unix_seconds)).collect(),
        }
    }

    /// Whether only their content can tell that these two, of one UID, are the same message.
    pub fn may_be_mistaken(&self, here: &Summary, source: &Summary) -> bool {
        // What came from a Maildir has a MODSEQ far above the source's.
        let may_be_guessed = !self.has_modseq || here.modseq > source.modseq;
        let second = here.date.unix_seconds;
        let has_twin = self.counts.get(&(second, here.bytes)) > Some(&1);
        may_be_guessed && (has_twin || self.open_seconds.contains(&second))
    }
}

/// A Maildir's file may hold NUL, for which IMAP sends 0x80.
pub(crate) fn as_sent(&byte: &u8) -> u8 {
    if byte == 0 { 0x80 } else { byte }
}

pub(crate) fn is_same_message(one: &[u8], other: &[u8]) -> bool {
    one == other || one.iter().map(as_sent).eq(other.iter().map(as_sent))
}
