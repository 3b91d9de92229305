//! The messages that have lately become \Recent in this node's sessions.
//!
//! After a failover, a database may offer some of them again. No second session here takes them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use candor_mail::{AccountKey, FolderId, UidSet};
use parking_lot::Mutex;

/// Several seconds' worth on the busiest node.
const MAX_GRANTS: usize = 16_384;

/// Clones share the one record.
#[derive(Clone, Debug, Default)]
pub struct Grants(Arc<Mutex<Record>>);

/// An account, one of its folders, and the last UID of a grant.
type End = (AccountKey, u32, u32);

#[derive(Debug, Default)]
struct Record {
    first_uids: BTreeMap<End, u32>,
    oldest_first: VecDeque<End>,
}

impl Grants {
    /// Gives those of the UIDs that no session has had.
    pub(super) fn take(&self, account: AccountKey, folder: FolderId, mut uids: UidSet) -> UidSet {
        let (record, end) = (&mut *self.0.lock(), |last| (account, folder.0, last));
        let later = record
            .first_uids
            .range(end(uids.min().unwrap_or(u32::MAX))..=end(u32::MAX));
        for (&(.., last), &first) in later {
            uids.remove_range(first..=last);
        }
        if let Some((first, last)) = uids.min().zip(uids.max()) {
            if record.oldest_first.len() == MAX_GRANTS
                && let Some(oldest) = record.oldest_first.pop_front()
            {
                record.first_uids.remove(&oldest);
            }
            record.first_uids.insert(end(last), first);
            record.oldest_first.push_back(end(last));
        }
        uids
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_is_granted_once_in_whatever_order_offers_come_and_old_grants_are_forgotten() {
        let grants = Grants::default();
        let take = |account, uids: &[u32]| {
            Vec::from_iter(grants.take(AccountKey(account), FolderId(1), uids.iter().collect()))
        };
        assert_eq!(take(0, &[4, 5]), [4, 5]);
        assert_eq!(take(0, &[2]), [2]);
        assert_eq!(take(0, &[2, 3, 4, 5, 6]), [3, 6]);
        for other in 1..=MAX_GRANTS as u64 {
            assert_eq!(take(other, &[2]), [2]);
        }
        assert_eq!(grants.0.lock().first_uids.len(), MAX_GRANTS);
    }
}
