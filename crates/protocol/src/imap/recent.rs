//! IMAP4rev1's \Recent: a message has it in the first read-write session that hears of it.
//!
//! News says which UIDs nobody has claimed, so a session writes only if it may win some. An
//! IMAP4rev2 session never does.

use std::ops::RangeInclusive;
use std::time::Duration;

use candor_mail::{Answer, Change, FolderId, Operation, Uid, UidSet};
use tokio::time::timeout;

use super::output::Output;
use super::user::User;
use crate::MailService;

/// The flag is only a hint, and is not worth holding up mail that can be read.
const CLAIM_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Recent {
    /// They all have sequence numbers.
    uids: UidSet,
    /// Those that nobody had claimed when the session heard of them.
    unclaimed: UidSet,
    told_count: Option<u64>,
}

impl Recent {
    pub fn uids(&self) -> &UidSet {
        &self.uids
    }

    /// A read-only session shows the flag, but leaves it for the next.
    pub fn note_arrivals(&mut self, arrivals: &UidSet, first_recent: Uid, is_read_only: bool) {
        if arrivals.max() < Some(first_recent.0) {
            return;
        }
        let mut unclaimed = arrivals.clone();
        unclaimed.remove_range(..first_recent.0);
        match is_read_only {
            true => self.uids |= unclaimed,
            false => self.unclaimed |= unclaimed,
        }
    }

    pub fn forget(&mut self, uids: RangeInclusive<u32>) {
        self.uids.remove_range(uids.clone());
        self.unclaimed.remove_range(uids);
    }

    /// Must come before any response that holds the flags of new messages.
    pub async fn settle(
        &mut self,
        user: &User<impl MailService>,
        folder: FolderId,
        out: &mut Output,
    ) {
        if out.enabled.rev2 {
            *self = Self::default();
            return;
        }
        if let Some(last) = self.unclaimed.max() {
            let mut won = std::mem::take(&mut self.unclaimed);
            let before = Uid(last.saturating_add(1));
            let claim = Operation::Change(Change::ClaimRecent { folder, before });
            // After a failure another session may have them, so this one must not.
            if let Ok(Ok(Answer::Claimed { first })) =
                Box::pin(async { timeout(CLAIM_PATIENCE, user.ask(claim)).await }).await
            {
                won.remove_range(..first.0);
                self.uids |= won;
            }
        }
        let count = self.uids.len();
        if self.told_count.replace(count) != Some(count) {
            out.put("* ").number(count).put(" RECENT\r\n");
        }
    }
}
