//! What a node's changes share while they are held to their domains' limits.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use candor_mail::Refusal;
use tokio::sync::{Mutex, MutexGuard, watch};
use tokio::time::timeout;

use crate::KEEPER_OF_LIMITS;
use crate::accounts::Accounts;

const START_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct LimitedDomains {
    /// Unknown until the node has read its data folder, or the coordinator.
    has_had_any: watch::Sender<Option<bool>>,
    /// The coordinator has all limits that a restore has found.
    are_restored: AtomicBool,
    /// By a hash of the domain.
    turns: [Mutex<()>; 32],
}

impl Accounts {
    /// Whether any domain has ever had limits. Once that is so, it stays so.
    pub fn learn_of_domain_limits(&self, has_had_any: bool) {
        let add = |known: &mut Option<bool>| *known = (*known).max(Some(has_had_any));
        self.domain_limits.has_had_any.send_modify(add);
    }

    /// Otherwise no change need ask the coordinator.
    pub async fn may_have_domain_limits(&self) -> bool {
        let mut known = self.domain_limits.has_had_any.subscribe();
        _ = timeout(START_TIMEOUT, known.wait_for(Option::is_some)).await;
        *known.borrow() != Some(false)
    }

    /// Before any domain's record is read. A restore's limits may not have reached the coordinator yet.
    pub async fn require_restored_limits(&self) -> Result<(), Refusal> {
        let (node, are_restored) = (&self.node, &self.domain_limits.are_restored);
        if !are_restored.load(Ordering::Relaxed)
            && (node.layout().database_ids()).any(|it| node.has_gone_back(it))
        {
            self.order_notes.hand_in_restore(KEEPER_OF_LIMITS).await?;
            are_restored.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    /// For changing the domain's record in the coordinator.
    pub async fn turn_for_domain(&self, domain: &str) -> MutexGuard<'_, ()> {
        let (turns, mut hasher) = (&self.domain_limits.turns, DefaultHasher::new());
        domain.hash(&mut hasher);
        turns[hasher.finish() as usize % turns.len()].lock().await
    }
}
