//! Legal holds, and the expiry of Trash and Junk.

use serde::{Deserialize, Serialize};

use super::{Address, INBOX, ListedName, NewMessage, Uses};

/// By one [`RetentionChange::Expire`], which keeps sessions out of its folder meanwhile.
pub const MAX_EXPIRED_AT_ONCE: u64 = 10_000;
/// A user can make thousands of folders with one use.
const MAX_EXPIRING_FOLDERS: usize = 16;

/// How long mail stays in Trash and in Junk. `None` is for ever.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiryRule {
    pub trash_seconds: Option<u64>,
    pub junk_seconds: Option<u64>,
}

impl ExpiryRule {
    /// For a folder that is listed with these uses. One that has a second use does not expire.
    pub fn seconds_for(self, uses: Uses) -> Option<u64> {
        match uses {
            Uses::TRASH => self.trash_seconds,
            Uses::JUNK => self.junk_seconds,
            _ => None,
        }
    }

    /// How finely the times of saving are kept, and so how often it is worth looking. `None` while it is off.
    pub fn precision_seconds(self) -> Option<u64> {
        let periods = self.trash_seconds.into_iter().chain(self.junk_seconds);
        periods.min().map(precision_seconds)
    }
}

/// Of all an account's names, those to which a rule can apply.
pub fn expiring_folders(names: Vec<ListedName>) -> impl Iterator<Item = ListedName> {
    let expiring = names
        .into_iter()
        .filter(|it| can_expire(it.uses) && it.name != INBOX);
    expiring.take(MAX_EXPIRING_FOLDERS)
}

pub fn can_expire(uses: Uses) -> bool {
    matches!(uses, Uses::TRASH | Uses::JUNK)
}

pub(crate) fn precision_seconds(period_seconds: u64) -> u64 {
    (period_seconds / 32).max(1)
}

/// The rule, with a time on which two nodes' clocks agree.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ExpirySweep {
    pub rule: ExpiryRule,
    pub unix_seconds: u64,
}

/// Each names the [`RetentionAnswer`] that it gets. None reads anything of a mailbox.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RetentionQuery {
    /// `HeldSince`.
    HeldSince,
    /// `Held`, among the database's next few accounts.
    Held { after: Option<Address> },
    /// `ToSweep`, likewise.
    ToSweep {
        sweep: ExpirySweep,
        after: Option<Address>,
    },
}

/// While a list has a `next`, ask again for the accounts after that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RetentionAnswer {
    /// In Unix seconds.
    HeldSince(Option<u64>),
    Held {
        accounts: Vec<(Address, u64)>,
        next: Option<Address>,
    },
    /// Each needs [`RetentionChange::Expire`] for its Trash and Junk, and then [`RetentionChange::NoteArrivals`].
    ToSweep {
        accounts: Vec<Address>,
        next: Option<Address>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RetentionChange {
    /// `Done`. From now on the account keeps as hidden mail whatever is expunged, and can't be deleted.
    PlaceHold,
    /// `Done`. What it has kept goes after [`super::HIDDEN_DAYS`], unless it is held again by then.
    ReleaseHold,
    /// `Appended`, with numbers that mean nothing. Gives a held account a message that it had kept in
    /// a history that was given up. It cannot tell two restores apart, so [`super::Step::KeepAgain`]
    /// takes its place from that step's level.
    KeepAgain {
        folder: String,
        message: Box<NewMessage>,
    },
    /// `Done`. Notes that all which is in Trash and Junk was saved by now.
    NoteArrivals(ExpirySweep),
    /// `Expunged`. Removes the oldest of the folder's mail that was noted long enough ago, however it is flagged.
    Expire { folder: String, sweep: ExpirySweep },
    /// `Done`. Saves the database's count of the seconds served, whose unsaved part a failover forgets.
    CountTimeServed,
}

impl RetentionChange {
    pub(crate) fn is_destructive(&self) -> bool {
        self.sets_hold() || matches!(self, Self::Expire { .. })
    }

    pub(crate) fn sets_hold(&self) -> bool {
        matches!(self, Self::PlaceHold | Self::ReleaseHold)
    }
}

/// Whether a folder with no use of its own gets `uses` by its name, whichever of `names` exist, and then expires.
pub fn expires_by_name_alone<'n>(
    name: &str,
    uses: Uses,
    names: impl IntoIterator<Item = &'n ListedName>,
) -> bool {
    let is_rival = |it: &ListedName| {
        it.is_folder && it.name != name && it.uses.with(Uses::usual_for(&it.name)).has(uses)
    };
    can_expire(uses) && uses == Uses::usual_for(name) && !names.into_iter().any(is_rival)
}
