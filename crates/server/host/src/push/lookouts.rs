//! This node's idling sessions in one database, and the pace at which they read.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use candor_mail::{AccountKey, Refusal};
use candor_replica::NodeId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;

use super::Interest;

/// Of the reads that only a doubt calls for. Mail waits behind no more of them than this.
pub(super) const TURNS: usize = 2;
/// A mailbox that awaits a repair must not hold up the others.
pub(super) const LONGEST_TURN: Duration = Duration::from_millis(250);
/// A session then reads without a cause, so that no lost notice leaves it deaf.
pub(super) const LONGEST_SILENCE: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, PartialEq)]
enum Cause {
    Hint,
    Doubt,
}

pub(crate) struct Lookouts {
    state: Mutex<State>,
    turns: Semaphore,
}

#[derive(Default)]
struct State {
    accounts: FxHashMap<AccountKey, Account>,
    /// The nodes that interests were sent to, since the last doubt.
    hops: BTreeSet<NodeId>,
}

struct Account {
    sessions: usize,
    ringer: watch::Sender<Cause>,
}

/// One session's place among the lookouts.
pub(super) struct Bell {
    lookouts: Arc<Lookouts>,
    account: AccountKey,
    rings: watch::Receiver<Cause>,
    needs_turn: bool,
}

impl Lookouts {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            state: Mutex::default(),
            turns: Semaphore::new(TURNS),
        })
    }

    pub(super) fn bell(self: &Arc<Self>, account: AccountKey) -> Bell {
        let mut state = self.state.lock();
        let entry = state.accounts.entry(account).or_insert_with(|| Account {
            sessions: 0,
            ringer: watch::Sender::new(Cause::Hint),
        });
        entry.sessions += 1;
        Bell {
            lookouts: self.clone(),
            account,
            rings: entry.ringer.subscribe(),
            needs_turn: false,
        }
    }

    /// For a call that is about to be sent to `hop`. Afterwards would be too late to note that:
    /// the link may go down between the reply and the note.
    pub fn interest(&self, hop: NodeId) -> Interest {
        let mut state = self.state.lock();
        state.hops.insert(hop);
        Interest {
            accounts: state.accounts.len(),
        }
    }

    pub fn hint(&self, account: AccountKey) {
        if let Some(account) = self.state.lock().accounts.get(&account) {
            account.ringer.send_replace(Cause::Hint);
        }
    }

    /// Any hint may have been lost.
    pub fn doubt(&self) {
        self.state.lock().doubt();
    }

    pub fn doubt_hop(&self, hop: NodeId) {
        let mut state = self.state.lock();
        if state.hops.contains(&hop) {
            state.doubt();
        }
    }
}

impl State {
    fn doubt(&mut self) {
        self.hops.clear();
        for account in self.accounts.values() {
            account.ringer.send_replace(Cause::Doubt);
        }
    }
}

impl Bell {
    /// `call` must not have begun. It covers every ring until it does, and no later one.
    pub async fn read<T>(
        &mut self,
        call: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let turn = match self.needs_turn {
            true => self.lookouts.turns.acquire().await.ok(),
            false => None,
        };
        self.rings.mark_unchanged();
        let mut call = pin!(call);
        let prompt = timeout(LONGEST_TURN, &mut call).await;
        drop(turn);
        let result = match prompt {
            Ok(result) => result,
            Err(_) => call.await,
        };
        self.needs_turn = result.is_err();
        result
    }

    pub async fn rung(&mut self) {
        self.needs_turn = match timeout(LONGEST_SILENCE, self.rings.changed()).await {
            Ok(rung) => {
                rung.expect("an account's ringer outlives its bells");
                *self.rings.borrow() == Cause::Doubt
            }
            Err(_) => true,
        };
    }
}

impl Drop for Bell {
    fn drop(&mut self) {
        let accounts = &mut self.lookouts.state.lock().accounts;
        if let Some(account) = accounts.get_mut(&self.account) {
            account.sessions -= 1;
            if account.sessions == 0 {
                accounts.remove(&self.account);
            }
        }
    }
}
