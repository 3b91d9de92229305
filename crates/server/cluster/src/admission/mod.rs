//! Which process may act as a node (I11).
//!
//! The coordinator records each node's address and process. A process leaves the databases' records
//! alone until it is admitted, and stops if another takes its place (`rule`). Peers check the same
//! record before they keep a link (`roster`), so a replaced process is shut out even if it cannot
//! learn that itself. Under one coordinator replication is safe without all this, though twins would
//! keep deposing each other. A clone with a coordinator of its own is kept out by the roster alone.

mod record;
mod roster;
pub(crate) mod rule;

use std::net::SocketAddr;
use std::time::Duration;

use candor_replica::NodeId;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::{Build, Coordinator, CoordinatorError, Orders};
pub use record::{FolderHistory, NodeRecord, Process};
pub use roster::{Credential, Roster};
pub use rule::Refusal;
use rule::{State, Step};

/// While a challenge is open, and after a failure.
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const SLOWEST_RETRY_PAUSE: Duration = Duration::from_secs(1);
/// A watch prompts a look at every change. This is for a record that was deleted.
const RECHECK_INTERVAL: Duration = Duration::from_secs(5);

/// This process, as it asks to be a node.
pub struct Applicant {
    pub node: NodeId,
    pub process: Process,
    /// Its peer port's address, once it is known. Finding it may take a name server.
    pub address: watch::Receiver<Option<SocketAddr>>,
    /// Whether its peer port is at an address. A host may have several.
    pub listens_at: Box<dyn Fn(SocketAddr) -> bool + Send + Sync>,
}

impl Applicant {
    /// Gets the process admitted and keeps `roster` current. Ends only if the process must stop.
    pub async fn run(self, coordinator: Coordinator, roster: Roster) -> Refusal {
        let follow = coordinator.follow_nodes(
            |node, record| roster.note(node, &record),
            || roster.note_listed(),
        );
        tokio::select! {
            never = follow => match never {},
            refusal = self.hold_place(&coordinator, &roster) => refusal,
        }
    }

    async fn hold_place(&self, coordinator: &Coordinator, roster: &Roster) -> Refusal {
        let (mut state, mut pause) = (State::Applying, RETRY_PAUSE);
        let mut address = self.address.clone();
        let mut fresh_starts = coordinator.fresh_starts();
        loop {
            if !roster.is_admitted() {
                self.show(roster, 0, *address.borrow_and_update());
            }
            let news = roster.await_news_of(self.node);
            let wait = match self.settle(coordinator, roster, &mut state).await {
                Ok(Some(refusal)) => return refusal,
                Ok(None) if matches!(state, State::Admitted { .. }) => RECHECK_INTERVAL,
                Ok(None) => RETRY_PAUSE,
                Err(error) => {
                    if pause == RETRY_PAUSE {
                        tracing::warn!(%error, "cannot register this node yet");
                    }
                    // The other process may have been unable to answer a challenge meanwhile.
                    if matches!(state, State::Challenging { .. }) {
                        state = State::Applying;
                    }
                    pause = (pause * 2).min(SLOWEST_RETRY_PAUSE);
                    tokio::select! {
                        () = sleep(pause) => {}
                        Ok(()) = fresh_starts.changed() => {}
                    }
                    continue;
                }
            };
            pause = RETRY_PAUSE;
            tokio::select! {
                () = sleep(wait) => {}
                () = news => {}
                Ok(()) = fresh_starts.changed() => {}
            }
        }
    }

    /// Reads the record, and makes the changes to it that are due now.
    async fn settle(
        &self,
        coordinator: &Coordinator,
        roster: &Roster,
        state: &mut State,
    ) -> Result<Option<Refusal>, CoordinatorError> {
        let mut stored = coordinator.read_node(self.node).await?;
        // The list comes on a connection of its own, and may be late. A process that is admitted
        // without it could activate its copies with a clone's.
        if !roster.is_listed() {
            return Ok(None);
        }
        if !roster.is_admitted() {
            let mut entered = Ok(());
            let enter = |orders: &mut Orders| {
                entered = orders.levels.enter(self.node, Build::this().level);
                Ok::<_, CoordinatorError>(())
            };
            coordinator.change_orders(enter).await?;
            if let Err(too_old) = entered {
                return Ok(Some(Refusal::TooOld(too_old)));
            }
        }
        let last = stored.record.as_ref().and_then(|it| it.process.clone());
        let was_deleted = stored.record.is_none() && roster.is_admitted();
        loop {
            let step = rule::decide(self, state, stored.record.as_ref(), Instant::now());
            match *state {
                State::Admitted {
                    generation,
                    address,
                } => {
                    if !roster.is_admitted() {
                        self.warn_of_other_folder(last.as_ref());
                    }
                    self.show(roster, generation, Some(address));
                }
                _ => self.show(roster, 0, *self.address.borrow()),
            }
            match step {
                Step::Wait => {
                    // The databases' records have probably gone with it.
                    if was_deleted {
                        coordinator.note_fresh_start();
                    }
                    return Ok(None);
                }
                Step::Refuse(refusal) => return Ok(Some(*refusal)),
                Step::Write(new) => stored = coordinator.swap_node(self.node, stored, &new).await?,
            }
        }
    }

    fn show(&self, roster: &Roster, generation: u64, address: Option<SocketAddr>) {
        roster.set_own(Credential::new(generation, address, self.process.port_key));
    }

    fn warn_of_other_folder(&self, last: Option<&Process>) {
        if let Some(last) = last.filter(|last| last.folder != self.process.folder) {
            tracing::warn!(
                "the data folder {} ({}) is not the one that node {} last ran on ({} at {}). If a \
                 disk is not mounted, stop the node and mount it. Otherwise its copies catch up from \
                 the others, but a database with two such folders may have to wait",
                self.process.data_dir,
                self.process.folder,
                self.node,
                last.folder,
                last.data_dir,
            );
        }
    }
}
