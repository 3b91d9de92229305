//! Keeps copies that catch up from filling a link between two sites, which commits must cross too.
//!
//! A node counts the old log that it sends to each other site, and the pages that it fetches from each.
//! Nothing here bears on what is safe. `docs/operating/sites.md` has the setting.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::context::Context;
use crate::{NodeId, SiteId, TICK};

/// What has not been used lasts this long. A copy that was turned away tries again at its next tick.
const SAVED_UP: Duration = TICK.saturating_mul(2);
/// In a small fleet a node's share of the link is more than the returning nodes can take. They then
/// become suspects, and the senders' own mail waits: `journal/losing-a-site.md`. Repair paces the pages.
const MAX_LOG_BYTES_A_SECOND: u64 = 25_000_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CatchUp {
    LogSent,
    PagesFetched,
}

/// Until when each link's budget has been spent. All of a node's copies share one.
#[derive(Clone, Default)]
pub(crate) struct CatchUpBudget(Arc<Mutex<BTreeMap<(SiteId, CatchUp), Duration>>>);

impl Context {
    /// The peer's site and this node's rate for it, if the budget applies.
    fn budget_for(&self, work: CatchUp, peer: NodeId) -> Option<(SiteId, u64)> {
        let site = (self.sites.site_of(peer)).filter(|_| self.sites.are_apart(self.me, peer))?;
        let own = self.nodes.iter().find(|it| it.id == self.me)?;
        // Log and pages cross a link in the same direction, so each has half.
        let half = own.catch_up_bytes_a_second?.div_ceil(2).max(1);
        match work {
            CatchUp::LogSent => Some((site, half.min(MAX_LOG_BYTES_A_SECOND))),
            CatchUp::PagesFetched => Some((site, half)),
        }
    }

    pub fn may_catch_up(&self, work: CatchUp, peer: NodeId) -> bool {
        self.budget_for(work, peer).is_none_or(|(site, _)| {
            let budget = self.pacer.catch_up_budget();
            (budget.0.lock().get(&(site, work))).is_none_or(|&until| until <= self.now)
        })
    }

    pub fn count_catch_up(&self, work: CatchUp, peer: NodeId, bytes: u64) {
        if let Some((site, bytes_a_second)) = self.budget_for(work, peer) {
            let budget = self.pacer.catch_up_budget();
            let mut all = budget.0.lock();
            let until = all.entry((site, work)).or_default();
            let time = Duration::from_secs_f64(bytes as f64 / bytes_a_second as f64);
            *until = (*until).max(self.now.saturating_sub(SAVED_UP)) + time;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NodeInfo, Sites};

    #[test]
    fn a_large_share_of_the_link_is_for_pages_but_not_for_log() {
        let mut cx = Context::of_new_copy();
        let nodes = [0, 1].map(|id| NodeInfo {
            site: Some(SiteId(id)),
            catch_up_bytes_a_second: Some(20 * MAX_LOG_BYTES_A_SECOND),
            ..NodeInfo::alone(NodeId(id))
        });
        (cx.sites, cx.nodes) = (Sites::of(&nodes), nodes.into());
        let kinds = [CatchUp::LogSent, CatchUp::PagesFetched];
        for work in kinds {
            cx.count_catch_up(work, NodeId(1), MAX_LOG_BYTES_A_SECOND);
        }
        for (now_ms, allowed) in [(900, [false, true]), (1000, [true, true])] {
            cx.now = Duration::from_millis(now_ms);
            assert_eq!(kinds.map(|it| cx.may_catch_up(it, NodeId(1))), allowed);
        }
    }
}
