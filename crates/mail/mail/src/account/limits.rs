//! The limits of one account.
//!
//! | what an account makes the store hold | bound | refusal |
//! |---|---|---|
//! | messages | the quota | `OverQuota` |
//! | their entries, structures and keywords: the *overhead* | twice the quota, and 4 MiB | `OverLimit` |
//! | unfinished uploads | those two together, and 2 GiB at most | `Unavailable` |
//! | folders' lists of keywords and expunges: the *hints* | 2 MiB | none: less is remembered |
//! | folders and subscriptions | see `names` | `OverLimit` |
//!
//! Only `OverQuota` bounces mail. Nothing here refuses to flag, move or delete a message.
//! The room on the disks is in `disk_space`.

use candor_store::PAGE_BYTES;
use candor_tree::value::INLINE_BYTES;

use crate::account::mailbox::Mailbox;
use crate::job::{Result, Stop};
use crate::schema::{Charge, Header};
use crate::{Flags, Refusal};

/// A message's entry, its place in the index, and its record, with the usual few keywords.
const ENTRY_BYTES: u64 = 256;
/// Those are paid for in advance, so that an account at its limit can still set them.
pub(crate) const PREPAID_KEYWORD_BYTES: usize = 128;
const BASE_OVERHEAD_BYTES: u64 = 4 << 20;
/// The largest message that a node can be set to take fits twice.
const MAX_OPEN_UPLOAD_BYTES: u64 = 2 << 30;
pub(crate) const MAX_HINT_BYTES: u64 = 2 << 20;

impl Charge {
    /// What is left of it once the usage has gone from `before` to `after`.
    pub fn less_growth(self, before: &Header, after: &Header) -> Self {
        let less =
            |left: u64, before: u64, after: u64| left.saturating_sub(after.saturating_sub(before));
        Self {
            mail_bytes: less(self.mail_bytes, before.bytes, after.bytes),
            overhead_bytes: less(
                self.overhead_bytes,
                before.overhead_bytes,
                after.overhead_bytes,
            ),
        }
    }

    pub fn plus(self, other: Self) -> Self {
        Self {
            mail_bytes: self.mail_bytes.saturating_add(other.mail_bytes),
            overhead_bytes: self.overhead_bytes.saturating_add(other.overhead_bytes),
        }
    }
}

pub(crate) fn overhead_bytes(structure_bytes: u32, flags: &Flags) -> u64 {
    let keywords = stored_bytes(flags.keyword_bytes() as u64);
    ENTRY_BYTES + u64::from(structure_bytes) + keywords.saturating_sub(PREPAID_KEYWORD_BYTES as u64)
}

/// A value that is too long for a leaf takes whole pages.
pub(crate) fn stored_bytes(bytes: u64) -> u64 {
    match bytes <= INLINE_BYTES as u64 {
        true => bytes,
        false => bytes.next_multiple_of(PAGE_BYTES as u64),
    }
}

impl Mailbox<'_> {
    /// What a charge does not add to is not checked: the quota may have been lowered.
    pub fn require_room(&self, charge: Charge) -> Result<()> {
        match self.holding {
            // A long change has half changed the usage. Only its end can tell that there is no room.
            Some(it) => (self.check_quota(charge.plus(it.charge).plus(it.second_charge)))
                .map_err(|_| Stop::Unfinished),
            None => self.check_quota(charge),
        }
    }

    fn check_quota(&self, charge: Charge) -> Result<()> {
        let Some(quota) = self.quota_bytes else {
            return Ok(());
        };
        let exceeds = |used: u64, more, limit| more > 0 && used.saturating_add(more) > limit;
        if exceeds(self.header.bytes, charge.mail_bytes, quota) {
            return Err(Refusal::OverQuota.into());
        }
        let limit = overhead_limit(quota);
        if exceeds(self.header.overhead_bytes, charge.overhead_bytes, limit) {
            return Err(Stop::over_limit(format!(
                "with this quota, keywords and the index of messages take at most {limit} bytes"
            )));
        }
        Ok(())
    }

    /// Any one change that is within the other limits is within this.
    pub fn open_upload_limit(&self) -> u64 {
        let limit = |quota: u64| quota.saturating_add(overhead_limit(quota));
        self.quota_bytes
            .map_or(u64::MAX, limit)
            .min(MAX_OPEN_UPLOAD_BYTES)
    }
}

fn overhead_limit(quota: u64) -> u64 {
    quota.saturating_mul(2).saturating_add(BASE_OVERHEAD_BYTES)
}
