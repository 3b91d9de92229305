//! Has every node erase a deleted account's events. The node that took the deletion and two others
//! keep the order in their data folders, until each has done so.
//!
//! The deletion's answer may be lost. So they get a *pending* order first, and look up whether that
//! account is gone.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use candor_login::NamedAccount;
use candor_mail::{AccountId, Address, Answer, Operation, Query, Refusal, Request};
use candor_process::files::replace_private;
use candor_process::small_file;
use candor_replica::NodeId;
use futures_util::future::{FutureExt, join_all, ready};
use futures_util::stream::{FuturesUnordered, StreamExt};
use jiff::Timestamp;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, timeout};

use super::{ANSWER_TIMEOUT, Events, Question};

const FILE: &str = "erasures";
const ERASE_TIMEOUT: Duration = Duration::from_secs(30);
/// The answer to a deletion waits so long for disks that hang.
const SAVE_TIMEOUT: Duration = Duration::from_secs(3);
const OTHER_KEEPERS: usize = 2;
/// So neither one lost disk loses an order, nor one slow disk delays the answer.
const SAVES_BEFORE_ANSWER: usize = 2;
const ROUND_PAUSE: Duration = Duration::from_secs(1);
/// No deletion is sent this late.
const PENDING_FOR: Duration = Duration::from_secs(600);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
const ACCOUNTS_AT_ONCE: usize = 1000;
/// Beyond this the oldest orders go, and a node that is down keeps those events until they expire.
const MAX_ORDERS: usize = 100_000;

#[derive(Default)]
pub(super) struct Owed {
    /// By when the account was deleted.
    orders: Mutex<BTreeMap<Timestamp, Order>>,
    to_send: Notify,
    to_save: Notify,
    /// Each is told whether the next save worked.
    awaiting_save: Mutex<Vec<oneshot::Sender<bool>>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Order {
    account: String,
    nodes: BTreeSet<NodeId>,
    /// While the order is pending, the account that must go first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    awaits: Option<AccountId>,
}

fn age(time: Timestamp) -> Duration {
    (Timestamp::now().duration_since(time).try_into()).unwrap_or_default()
}

/// A final order replaces the account's earlier pending ones.
fn insert(orders: &mut BTreeMap<Timestamp, Order>, mut time: Timestamp, order: Order) {
    if order.awaits.is_none() {
        orders.retain(|&at, it| it.awaits.is_none() || it.account != order.account || at > time);
    }
    while orders.contains_key(&time) {
        time += Duration::from_nanos(1);
    }
    orders.insert(time, order);
    if orders.len() > MAX_ORDERS {
        orders.pop_first();
    }
}

impl Owed {
    /// Returns whether it is on this node's disk. If not, it is kept and obeyed all the same.
    pub async fn keep(&self, deleted_at: Timestamp, order: Order) -> bool {
        let (sender, is_saved) = oneshot::channel();
        {
            // Another node's clock may be ahead, and the next owner's events must stay.
            insert(
                &mut self.orders.lock(),
                deleted_at.min(Timestamp::now()),
                order,
            );
            let mut awaiting = self.awaiting_save.lock();
            awaiting.retain(|it| !it.is_closed());
            awaiting.push(sender);
        }
        self.to_send.notify_one();
        self.to_save.notify_one();
        timeout(SAVE_TIMEOUT, is_saved).await == Ok(Ok(true))
    }

    /// How long ago the account was last deleted, if some node has yet to erase its events.
    pub fn age_for(&self, account: &str) -> Option<Duration> {
        let orders = self.orders.lock();
        Some(age(*orders
            .iter()
            .rfind(|it| it.1.account == account && it.1.awaits.is_none())?
            .0))
    }
}

impl Events {
    /// The task ends once the order would outlast the loss of a node, or that has failed.
    pub(crate) fn erase(&self, account: &Address) -> JoinHandle<()> {
        self.give_order(account, None)
    }

    /// The same, before the account's deletion is sent.
    pub(crate) fn erase_once_deleted(&self, account: &NamedAccount) -> JoinHandle<()> {
        self.give_order(
            &account.first_address,
            Some(account.profile.incarnation.account_id()),
        )
    }

    fn give_order(&self, account: &Address, awaits: Option<AccountId>) -> JoinHandle<()> {
        let order = Order {
            awaits,
            account: account.to_string(),
            nodes: self.host.node().nodes().iter().copied().collect(),
        };
        tokio::spawn(self.clone().spread_order(Timestamp::now(), order))
    }

    async fn spread_order(self, time: Timestamp, order: Order) {
        let (me, mut others) = (self.host.me(), self.nodes_up());
        others.retain(|&it| it != me);
        others.sort_by_key(|&it| (self.host.node().is_suspect(it), it < me, it));
        let question = Question::KeepErasure(time, order.clone());
        let ask = async |node| self.ask(node, &question, SAVE_TIMEOUT).await == Some(true);
        let saves = others
            .into_iter()
            .take(OTHER_KEEPERS)
            .map(|it| ask(it).boxed());
        let saves = FuturesUnordered::from_iter(saves);
        saves.push(self.erasures.keep(time, order.clone()).boxed());
        let saved = saves
            .filter(|&it| ready(it))
            .take(SAVES_BEFORE_ANSWER)
            .count()
            .boxed();
        if saved.await < SAVES_BEFORE_ANSWER {
            tracing::warn!(
                account = order.account,
                "the order to erase a deleted account's events is not on two disks yet; the nodes go on trying"
            );
        }
    }

    /// When the account was last deleted, if some node has yet to erase its events.
    pub(super) async fn owed_erasure(&self, account: &Address) -> Option<Timestamp> {
        let (question, asked_at) = (Question::OwedErasure(account.to_string()), Timestamp::now());
        let (ages, _) =
            (self.ask_each::<Option<Duration>>(&self.nodes_up(), question, ANSWER_TIMEOUT)).await;
        asked_at
            .checked_sub(ages.into_iter().filter_map(|it| it.1).min()?)
            .ok()
    }

    /// Makes the pending orders final whose accounts are gone: all, or those of one address.
    pub(super) async fn settle_pending_erasures(&self, only: Option<&str>) {
        let pending = Vec::from_iter(
            (self.erasures.orders.lock().iter())
                .filter(|(_, it)| only.is_none_or(|only| it.account == only))
                .filter_map(|(&time, it)| Some((time, it.awaits?, it.account.parse().ok()?)))
                .take(ACCOUNTS_AT_ONCE),
        );
        let settling = pending
            .into_iter()
            .map(|(time, id, account)| self.settle_erasure(time, id, account));
        _ = timeout(LOOKUP_TIMEOUT, join_all(settling)).await;
    }

    async fn settle_erasure(&self, given_at: Timestamp, id: AccountId, account: Address) {
        let request = Request {
            account,
            incarnation: None,
            operation: Operation::Query(Query::Account),
            watch: None,
        };
        let asked_at = Timestamp::now();
        let deleted_at = match self.host.accounts().call(request).await.map(|it| it.answer) {
            Err(Refusal::NoSuchAccount) => Some(asked_at),
            // The next owner's events must stay.
            Ok(Answer::Account(_, it)) if it.account_id() != id => Some(given_at),
            Ok(_) if age(given_at) > PENDING_FOR => None,
            _ => return,
        };
        let mut orders = self.erasures.orders.lock();
        if let Some((order, time)) = orders.remove(&given_at).zip(deleted_at) {
            insert(
                &mut orders,
                time,
                Order {
                    awaits: None,
                    ..order
                },
            );
        }
        self.erasures.to_save.notify_one();
    }

    /// The file has a loop of its own, since the disk may hang.
    pub(super) async fn keep_erasing(self, data_folder: PathBuf) {
        let send = async {
            loop {
                self.erasures.to_send.notified().await;
                while !self.erasures.orders.lock().is_empty() {
                    self.settle_pending_erasures(None).await;
                    let nodes = BTreeSet::from_iter(
                        self.erasures
                            .orders
                            .lock()
                            .values()
                            .flat_map(|it| &it.nodes)
                            .copied(),
                    );
                    join_all(nodes.into_iter().map(|it| self.send_orders(it))).await;
                    sleep(ROUND_PAUSE).await;
                }
            }
        };
        tokio::join!(send, self.keep_in_file(data_folder.join(FILE)));
    }

    async fn send_orders(&self, node: NodeId) {
        let is_member = self.host.node().nodes().contains(&node);
        if !self.host.node().knows_members() || (is_member && !self.host.peers().is_up(node)) {
            return;
        }
        let (times, accounts): (Vec<_>, Vec<_>) = (self.erasures.orders.lock().iter())
            .filter(|(_, order)| order.awaits.is_none() && order.nodes.contains(&node))
            .take(ACCOUNTS_AT_ONCE)
            .map(|(&time, order)| (time, (order.account.clone(), age(time))))
            .unzip();
        if is_member
            && self
                .ask::<()>(node, &Question::Erase(accounts), ERASE_TIMEOUT)
                .await
                .is_none()
        {
            return;
        }
        let mut orders = self.erasures.orders.lock();
        for time in &times {
            if orders
                .get_mut(time)
                .is_some_and(|it| it.nodes.remove(&node) && it.nodes.is_empty())
            {
                orders.remove(time);
            }
        }
        self.erasures.to_save.notify_one();
    }

    async fn keep_in_file(&self, file: PathBuf) {
        let mut is_read = false;
        loop {
            // A file that could not be read must not be overwritten.
            is_read = is_read || self.read_orders(&file).await;
            if is_read {
                self.erasures.to_save.notified().await;
            }
            let awaiting = std::mem::take(&mut *self.erasures.awaiting_save.lock());
            let is_saved = is_read && self.save_orders(&file).await;
            awaiting.into_iter().for_each(|it| _ = it.send(is_saved));
            if !is_saved {
                self.erasures.to_save.notify_one();
                sleep(ROUND_PAUSE).await;
            }
        }
    }

    async fn read_orders(&self, file: &Path) -> bool {
        let path = file.to_owned();
        let Ok(Ok(text)) = spawn_blocking(move || small_file::read(&path)).await else {
            return false;
        };
        match text.map(|it| serde_json::from_slice(&it)) {
            None => {}
            Some(Ok(mut saved)) => self.erasures.orders.lock().append(&mut saved),
            Some(Err(error)) => {
                tracing::warn!(%error, "{} is damaged; two other nodes were given each of its orders", file.display())
            }
        }
        self.erasures.to_send.notify_one();
        true
    }

    async fn save_orders(&self, file: &Path) -> bool {
        let (path, orders) = (file.to_owned(), self.erasures.orders.lock().clone());
        let save = move || replace_private(&path, &serde_json::to_string(&orders)?);
        matches!(spawn_blocking(save).await, Ok(Ok(())))
    }
}
