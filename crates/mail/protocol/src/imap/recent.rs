//! IMAP4rev1's \Recent: a message has it in the first read-write session that hears of it.
//!
//! The call that brings word of new messages also claims them. A read-only session shows the flag,
//! but leaves it for the next. An IMAP4rev2 session does neither.

use std::ops::RangeInclusive;

use candor_mail::{AccountKey, FolderId, Uid, UidSet};

use super::grants::Grants;
use super::output::Output;

#[derive(Default)]
pub struct Recent {
    /// They all have sequence numbers.
    uids: UidSet,
    told_count: Option<u32>,
    /// Present if the session claims.
    claimant: Option<(Grants, AccountKey)>,
}

impl Recent {
    pub fn claiming(grants: Grants, account: AccountKey) -> Self {
        Self {
            claimant: Some((grants, account)),
            ..Self::default()
        }
    }

    pub fn is_claiming(&self) -> bool {
        self.claimant.is_some()
    }

    pub fn uids(&self) -> &UidSet {
        &self.uids
    }

    pub fn note_arrivals(&mut self, folder: FolderId, arrivals: &UidSet, first_recent: Uid) {
        if arrivals.max() >= Some(first_recent.0) {
            let mut recent = arrivals.clone();
            recent.remove_range(..first_recent.0);
            self.uids |= match &self.claimant {
                Some((grants, account)) => grants.take(*account, folder, recent),
                None => recent,
            };
        }
    }

    pub fn forget(&mut self, uids: RangeInclusive<u32>) {
        self.uids.remove_range(uids);
    }

    /// Must come before any response that holds the flags of new messages.
    pub fn tell(&mut self, out: &mut Output) {
        if out.enabled.rev2 {
            *self = Self::default();
            return;
        }
        let count = self.uids.len() as u32;
        if self.told_count.replace(count) != Some(count) {
            out.put("* ").number(count).put(" RECENT\r\n");
        }
    }
}
