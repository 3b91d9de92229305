//! Has every node erase a deleted account's events. The node that took the deletion keeps the order,
//! in its data folder, until each has done so.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use candor_mail::Address;
use candor_process::files::replace_private;
use candor_replica::NodeId;
use futures_util::future::join_all;
use jiff::Timestamp;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{Events, Question};

const FILE: &str = "erasures";
const ERASE_TIMEOUT: Duration = Duration::from_secs(30);
const ROUND_PAUSE: Duration = Duration::from_secs(1);
const ACCOUNTS_AT_ONCE: usize = 1000;
/// Beyond this the oldest orders go, and a node that is down keeps those events until they expire.
const MAX_ORDERS: usize = 100_000;

#[derive(Default)]
pub(super) struct Owed {
    /// By when the account was deleted.
    orders: Mutex<BTreeMap<Timestamp, Order>>,
    to_send: Notify,
    to_save: Notify,
}

#[derive(Clone, Serialize, Deserialize)]
struct Order {
    account: String,
    nodes: BTreeSet<NodeId>,
}

impl Events {
    pub(crate) fn erase(&self, account: &Address) {
        if !self.host.keeps_events() {
            return;
        }
        let order = Order {
            account: account.to_string(),
            nodes: self.host.nodes().iter().copied().collect(),
        };
        let (mut orders, mut time) = (self.erasures.orders.lock(), Timestamp::now());
        while orders.contains_key(&time) {
            time += Duration::from_nanos(1);
        }
        orders.insert(time, order);
        if orders.len() > MAX_ORDERS {
            orders.pop_first();
        }
        self.erasures.to_send.notify_one();
        self.erasures.to_save.notify_one();
    }

    /// The file has a loop of its own, since the disk may hang.
    pub(super) async fn keep_erasing(self, data_folder: PathBuf) {
        let send = async {
            loop {
                self.erasures.to_send.notified().await;
                while !self.erasures.orders.lock().is_empty() {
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
        let is_member = self.host.nodes().contains(&node);
        if !self.host.knows_members() || (is_member && !self.host.is_up(node)) {
            return;
        }
        let age = |time| {
            Timestamp::now()
                .duration_since(time)
                .try_into()
                .unwrap_or_default()
        };
        let (times, accounts): (Vec<_>, Vec<_>) = (self.erasures.orders.lock().iter())
            .filter(|(_, order)| order.nodes.contains(&node))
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
        let path = file.clone();
        if let Ok(Ok(text)) = spawn_blocking(|| std::fs::read(path)).await {
            match serde_json::from_slice(&text) {
                Ok(mut saved) => self.erasures.orders.lock().append(&mut saved),
                Err(error) => {
                    tracing::warn!(%error, "{} is damaged, so some deleted accounts' events stay until they expire", file.display())
                }
            }
            self.erasures.to_send.notify_one();
        }
        loop {
            self.erasures.to_save.notified().await;
            let (path, orders) = (file.clone(), self.erasures.orders.lock().clone());
            let save = move || replace_private(&path, &serde_json::to_string(&orders)?);
            if !matches!(spawn_blocking(save).await, Ok(Ok(()))) {
                self.erasures.to_save.notify_one();
            }
            sleep(ROUND_PAUSE).await;
        }
    }
}
