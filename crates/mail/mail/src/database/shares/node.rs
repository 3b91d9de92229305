//! What the databases of one node tell each other about their accounts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::AccountKey;

/// About two pieces of a long message, or five full replies.
const USUAL_MAX_DEBT: Duration = Duration::from_millis(4);
/// A modest account is protected for this long after its last call.
const MODEST_MEMORY: Duration = Duration::from_secs(2);
/// A database counts as a rival for this long after one of its accounts had to wait.
const RIVAL_MEMORY: Duration = Duration::from_millis(200);

/// One for a node. Clones share it.
#[derive(Clone)]
pub struct NodeShares {
    max_debt: Duration,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    /// The last two, the latest first. One of them is not the account that asks.
    modest: [Option<(AccountKey, Duration)>; 2],
    /// When each database last had an account that waited.
    waiting: BTreeMap<u32, Duration>,
    delays: u64,
}

impl Default for NodeShares {
    fn default() -> Self {
        Self::with_max_debt(USUAL_MAX_DEBT)
    }
}

impl NodeShares {
    /// With a small limit, small mailboxes can show what large ones would do.
    pub fn with_max_debt(max_debt: Duration) -> Self {
        Self {
            max_debt,
            state: Arc::default(),
        }
    }

    /// How often a job has had to wait for its account's share.
    pub fn delays(&self) -> u64 {
        self.state.lock().delays
    }

    pub(super) fn max_debt(&self) -> Duration {
        self.max_debt
    }

    pub(super) fn count_delay(&self) {
        self.state.lock().delays += 1;
    }

    pub(super) fn note_modest(&self, account: AccountKey, now: Duration) {
        let [latest, other] = &mut self.state.lock().modest;
        let before = latest.replace((account, now));
        *other = before.filter(|before| before.0 != account).or(*other);
    }

    pub(super) fn has_modest_besides(&self, account: AccountKey, now: Duration) -> bool {
        let modest = self.state.lock().modest;
        (modest.iter().flatten()).any(|&(other, at)| other != account && now < at + MODEST_MEMORY)
    }

    /// Returns how many databases have accounts that wait, with this one.
    pub(super) fn note_waiting(&self, database: u32, now: Duration) -> u32 {
        let waiting = &mut self.state.lock().waiting;
        waiting.insert(database, now);
        waiting.retain(|_, at| now < *at + RIVAL_MEMORY);
        waiting.len() as u32
    }
}
