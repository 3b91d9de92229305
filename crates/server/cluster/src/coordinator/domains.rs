//! Level 7. A domain's limits, and the changes that are under way against them: journal/domains.md.
//!
//! Each domain that has ever had limits has a record at `domains/<name>`. No node watches those.

use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::backend::{HEARTBEAT, PAGE_ENTRIES};
use super::client::CALL_TIMEOUT;
use super::records::Record;
use super::{Coordinator, CoordinatorError};

const DOMAINS_AT_ONCE: usize = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DomainLimits {
    /// Null is no limit. Neither may be left out, lest a slip lift it.
    #[serde(deserialize_with = "Option::deserialize")]
    pub max_accounts: Option<u64>,
    /// For the sum of the accounts' quotas.
    #[serde(deserialize_with = "Option::deserialize")]
    pub max_quota_bytes: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DomainRecord {
    pub limits: DomainLimits,
    /// So a restore's limits, which may come late, do not replace an operator's.
    #[serde(default)]
    pub is_set: bool,
    /// Oldest first.
    pub claims: Vec<DomainClaim>,
}

/// Some accounts that may be about to exist in the domain, with these quotas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DomainClaim {
    /// Random.
    pub id: u64,
    /// Whoever made it has given up by then.
    pub until_unix_seconds: u64,
    /// Each has a hash of the first address.
    pub accounts: Vec<(u64, Option<u64>)>,
}

impl DomainRecord {
    pub fn set(&mut self, limits: DomainLimits) {
        (self.limits, self.is_set) = (limits, true);
    }
}

impl Record for DomainRecord {
    const NAME: &str = "domain";
}

impl Coordinator {
    pub async fn domain(&self, domain: &str) -> Result<DomainRecord, CoordinatorError> {
        self.change_domain(domain, |_| {}).await
    }

    /// Those that have a record: all, or at least `wanted` of them.
    pub async fn domains(&self, wanted: usize) -> Result<Vec<String>, CoordinatorError> {
        let (prefix, mut domains) = (self.keys().other("domains/"), Vec::new());
        let opening = timeout(CALL_TIMEOUT, self.backend().list_and_watch(&prefix));
        let mut watch = opening.await.map_err(CoordinatorError::unavailable)??;
        loop {
            let entries = timeout(HEARTBEAT + CALL_TIMEOUT, watch.next()).await;
            let entries = entries.map_err(CoordinatorError::unavailable)??;
            let names = entries.iter().filter_map(|it| it.key.strip_prefix(&prefix));
            domains.extend(names.map(str::to_owned));
            if entries.len() < PAGE_ENTRIES || domains.len() >= wanted {
                return Ok(domains);
            }
        }
    }

    pub(super) async fn restore_domains(
        &self,
        restored: &[(String, DomainLimits)],
    ) -> Result<(), CoordinatorError> {
        for some in restored.chunks(DOMAINS_AT_ONCE) {
            let mut changes = Vec::new();
            for &(ref domain, limits) in some {
                changes.push(self.change_domain(domain, move |record| {
                    if !record.is_set {
                        record.set(limits);
                    }
                }));
            }
            try_join_all(changes).await?;
        }
        Ok(())
    }

    /// Like [`Self::change_orders`], so a second application must change nothing.
    pub async fn change_domain(
        &self,
        domain: &str,
        mut change: impl FnMut(&mut DomainRecord),
    ) -> Result<DomainRecord, CoordinatorError> {
        let key = self.keys().other(&format!("domains/{domain}"));
        let (deadline, mut swap) = (Instant::now() + 2 * CALL_TIMEOUT, None);
        while Instant::now() < deadline {
            let (stored, bytes) = self.transact_record(key.clone(), swap).await?;
            let stored: DomainRecord = stored.unwrap_or_default();
            let mut wanted = stored.clone();
            change(&mut wanted);
            if wanted == stored {
                return Ok(stored);
            }
            swap = Some((bytes, wanted));
        }
        Err(CoordinatorError::unavailable(
            "others keep changing the domain's record",
        ))
    }
}
