//! Wakes idling sessions when their account changes, wherever its active copy is.
//!
//! A session's read leaves an *interest* with the active. The next commit to that account uses it
//! up, and sends a hint. The session then reads again, which leaves the next interest. A hint holds
//! no news, so a needless or a late one costs only a read.
//!
//! A hint may be lost, but never silently. In each case a database's sessions all read again:
//!
//! | what happens | how their node finds out |
//! |---|---|
//! | another copy takes over | the coordinator and each copy tell of the new epoch |
//! | the same, and the node reaches none of them | [`Word::Forgotten`], from the relay that hears of it |
//! | the active stops serving | [`Word::Forgotten`] |
//! | the link to the active, or to the relay, goes down | by itself |
//! | the relay's link to the active goes down | [`Word::Missed`] |
//! | the account moves to another database | the release sends a hint |
//! | a link's queue is full | [`Word::Missed`], once there is room |
//! | the active drops interests to bound them | [`Word::Forgotten`] |
//!
//! Such a notice can be lost in turn. So a session that has heard nothing for two minutes reads anyway.

mod debts;
mod interests;
mod lookouts;
#[cfg(test)]
pub(crate) mod tests;

use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_mail::{AccountKey, Address, Refusal, Reply, Request};
use candor_replica::NodeId;
use candor_store::Epoch;
use serde::{Deserialize, Serialize};

use crate::copies::Copies;
use crate::peers::Peers;
use crate::router::Calls;
use crate::router::{AlwaysWaiting, SharedRoute};
use crate::wire::Frame;
pub(crate) use debts::{Debt, Debts};
pub(crate) use interests::{Interest, Interests, Recipient};
use lookouts::Bell;
pub(crate) use lookouts::Lookouts;

const SETTLE_DEBTS_EVERY: Duration = Duration::from_millis(100);

/// What one node tells another for the sake of its idling sessions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Word {
    Hint(DatabaseId, AccountKey),
    /// The active no longer holds this node's interests.
    Forgotten(DatabaseId),
    /// A copy has applied a commit of this epoch, and takes that node for the active.
    Epoch(DatabaseId, Epoch, Option<NodeId>),
    /// Any hint that was to come from the sender, or through it, may have been lost.
    Missed,
}

/// One session's means of hearing that its account may have changed.
pub struct Lookout {
    calls: Arc<Calls>,
    database: DatabaseId,
    bell: Bell,
}

impl Lookout {
    /// Like [`Accounts::call`](crate::Accounts::call), for a query about the account. It may have to wait for its turn.
    pub async fn call(&mut self, request: Request) -> Result<Reply, Refusal> {
        let (calls, account, mut detours) = (&self.calls, &request.account, 0);
        loop {
            // Hints come from the database that answers.
            let (database, caller) = (calls.database_of(account), &mut AlwaysWaiting);
            if std::mem::replace(&mut self.database, database) != database {
                self.bell = calls.node.route(database).lookouts.bell(account.key());
            }
            let result = self
                .bell
                .read(calls.drive_call(database, &request, true, caller))
                .await;
            if let Some(result) = calls.unless_moved(account, database, result) {
                return result;
            }
            crate::slots::pause_before_detour(&mut detours).await?;
        }
    }

    /// Ends once the account may differ from what the last successful call found.
    pub async fn stirred(&mut self) {
        self.bell.rung().await;
    }
}

impl Peers {
    pub(crate) fn tell(&self, recipient: Recipient, word: Word) {
        let Recipient { node, hop } = recipient;
        if hop == self.node.me() {
            self.hear(hop, node, word);
        } else if !self.send(hop, Frame::Word(node, word)) && self.is_up(hop) {
            // If the link is down instead, the other end finds that out by itself.
            self.debts.owe(hop, Debt::Hints);
        }
    }

    pub(crate) fn tell_everyone(&self, word: Word) {
        for &node in self.node.nodes().iter() {
            self.tell(Recipient::direct(node), word);
        }
    }

    pub(crate) fn hear(&self, from: NodeId, to: NodeId, word: Word) {
        if to != self.node.me() {
            return self.tell(Recipient::direct(to), word);
        }
        let on_route = |database: DatabaseId, act: &dyn Fn(&SharedRoute)| {
            self.node.find_route(database).into_iter().for_each(act);
        };
        match word {
            Word::Hint(database, account) => on_route(database, &|it| it.lookouts.hint(account)),
            Word::Forgotten(database) => on_route(database, &|it| it.lookouts.doubt()),
            Word::Epoch(database, epoch, active) => {
                on_route(database, &|it| {
                    it.update(|route| route.heard_of(epoch, active))
                });
                for asker in self.debts.take_askers_of(database) {
                    self.tell(Recipient::direct(asker), Word::Forgotten(database));
                }
            }
            Word::Missed => self.doubt_hints_from(from),
        }
    }

    /// A node that needs a relay may hear of a failover from nobody else, and would go on asking the former active.
    pub(crate) fn correct_relayed_call(&self, asker: NodeId, database: DatabaseId, to: NodeId) {
        let known = self.node.find_route(database);
        let known = known.map(|route| route.read(|it| (it.epoch(), it.recorded_active())));
        if let Some((epoch, Some(active))) = known
            && active != to
        {
            let word = Word::Epoch(database, epoch, Some(active));
            self.tell(Recipient::direct(asker), word);
        }
    }

    pub(crate) fn doubt_hints_from(&self, node: NodeId) {
        for route in self.node.routes.values() {
            route.lookouts.doubt_hop(node);
        }
        self.debts.pass_on_doubt(node);
    }
}

impl Copies {
    /// The interests that this node's active copies hold.
    pub fn interests(&self) -> usize {
        self.values().map(|copy| copy.interests()).sum()
    }

    /// For a node that may have missed a failover.
    pub(crate) fn tell_epochs(&self, node: NodeId) {
        for word in self.values().filter_map(|copy| copy.epoch_word()) {
            self.peers.tell(Recipient::direct(node), word);
        }
    }
}

impl Calls {
    pub fn lookout(self: &Arc<Self>, account: &Address) -> Lookout {
        let database = self.database_of(account);
        Lookout {
            bell: self.node.route(database).lookouts.bell(account.key()),
            calls: self.clone(),
            database,
        }
    }
}

pub(crate) async fn settle_debts(copies: Arc<Copies>) {
    loop {
        for (node, debt) in copies.peers.debts.take().await {
            match debt {
                Debt::Hints => {
                    copies.peers.tell(Recipient::direct(node), Word::Missed);
                    copies.tell_epochs(node);
                }
                Debt::Responses => {
                    if !copies.peers.send(node, Frame::ResponsesLost) && copies.peers.is_up(node) {
                        copies.peers.debts.owe(node, debt);
                    }
                }
            }
        }
        tokio::time::sleep(SETTLE_DEBTS_EVERY).await;
    }
}
