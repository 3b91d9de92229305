//! Follows the set of nodes. The coordinator, the data folder and the config each know part or all
//! of it, and a node puts back into the first two whatever they lack.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use candor_cluster::{CoordinatorError, Member, Membership, Orders, Roster, TokenHash};
use candor_config::DataFolder;
use candor_config::{OPERATOR, token_hash};
use candor_replica::NodeId;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::Overseer;

const RETRY_PAUSE: Duration = Duration::from_secs(1);
const MEMBERS_READ_TIMEOUT: Duration = Duration::from_secs(15);
/// No watch shows a record that was deleted.
const RECHECK_INTERVAL: Duration = Duration::from_secs(60);
/// A node whose disk hangs must still confirm its own drain at once. The others save it too.
const ORDER_SAVE_TIMEOUT: Duration = Duration::from_millis(500);

impl Overseer {
    pub fn membership(&self) -> Membership {
        self.0.membership.borrow().clone()
    }

    /// With those that were removed. The config has the last word on addresses, racks and sites.
    pub fn members(&self) -> BTreeMap<NodeId, Member> {
        let known = self.membership();
        let ids = known.added.keys().chain(self.0.cluster.members.keys());
        ids.filter_map(|&it| Some((it, self.member(it)?))).collect()
    }

    pub fn expiry_order(&self) -> Option<candor_cluster::ExpiryOrder> {
        self.0.membership.borrow().expiry
    }

    pub fn named_token(&self, hash: &str) -> Option<candor_cluster::NamedToken> {
        self.0.membership.borrow().named_tokens.get(hash)?.clone()
    }

    pub async fn await_data_folder(&self, limit: Duration) {
        let mut has_read = self.0.has_read_members.subscribe();
        _ = timeout(limit, has_read.wait_for(|it| *it)).await;
    }

    /// The hash of its config's token, unless that is its own.
    pub fn shared_token(&self) -> Option<TokenHash> {
        (!self.has_own_token()).then(|| token_hash(OPERATOR, &self.0.cluster.keys.admin_token))
    }

    /// Their hashes. `None` until the data folder has been read.
    pub fn revoked_tokens(&self) -> Option<Vec<String>> {
        let has_read = *self.0.has_read_members.borrow();
        let tokens = has_read.then(|| self.membership().named_tokens)?;
        Some(
            tokens
                .into_iter()
                .filter(|it| it.1.is_none())
                .map(|it| it.0)
                .collect(),
        )
    }

    pub fn seen_orders(&self) -> tokio::sync::watch::Receiver<Orders> {
        self.0.coordinator.seen_orders()
    }

    pub fn reaches_coordinator(&self) -> bool {
        self.0.coordinator.is_reachable()
    }

    pub fn has_own_token(&self) -> bool {
        self.0.cluster.lists_own_token()
    }

    pub fn valid_tokens(&self) -> BTreeSet<TokenHash> {
        self.0.cluster.valid_tokens(&self.0.membership.borrow())
    }

    pub fn operator_seals(&self) -> Vec<String> {
        self.0.cluster.operator_seals()
    }

    /// False once the operator's token has been changed since they were sealed.
    pub fn has_seal_of_older_tokens(&self) -> bool {
        let seal = self.0.membership.borrow().seal_of_older_tokens.clone();
        seal.is_none_or(|it| self.operator_seals().contains(&it))
    }

    /// Only hashes are compared, so the time that it takes tells nothing of a token.
    pub async fn holder_of(&self, token: &str) -> Option<NodeId> {
        let TokenHash(_, hash) = token_hash(OPERATOR, token);
        let holder = || Some(self.valid_tokens().into_iter().find(|it| it.1 == hash)?.0);
        // The data folder may know that another node was added or removed. But its disk may hang.
        if !holder().is_some_and(|it| it == OPERATOR || it == self.0.host.me()) {
            let mut has_read = self.0.has_read_members.subscribe();
            _ = timeout(MEMBERS_READ_TIMEOUT, has_read.wait_for(|it| *it))
                .await
                .ok()?;
            // A peer's word of a removal is not saved, so only the host's list has it.
            let (host, node) = (&self.0.host, holder()?);
            let is_removed = self
                .0
                .coordinator
                .seen_orders()
                .borrow()
                .members
                .removed
                .contains(&node);
            return (host.node().knows_members()
                && host.node().nodes().contains(&node)
                && !is_removed)
                .then_some(node);
        }
        holder()
    }

    /// For what the coordinator says. A removed host may still be able to write there, so a token
    /// counts only on the word of a node: see `events::tokens`.
    pub fn learn(&self, news: &Membership) {
        self.learn_from_node(&news.without_grants());
    }

    pub fn learn_from_node(&self, news: &Membership) {
        let host = &self.0.host;
        let has_changed = self.0.membership.send_if_modified(|known| {
            let has_changed = known.merge(news);
            // Before any node is added, or it could link without its key.
            host.peers().keyring().follow(known);
            known
                .removed
                .iter()
                .for_each(|&it| host.node().remove_node(it));
            host.node().remember_removals(&known.removed, false);
            (known.added.iter()).for_each(|(&node, it)| host.peers().add_node(node, &it.peer));
            host.node().learn_validity_marks(known.validities);
            if known.has_had_domain_limits {
                host.accounts().learn_of_domain_limits(true);
            }
            if let Some(order) = &known.default_folders {
                // It was checked before it was recorded.
                host.accounts().set_default_folders(
                    crate::default_folders::parse(&order.folders).unwrap_or_default(),
                );
            }
            has_changed
        });
        if has_changed {
            self.describe_nodes();
        }
    }

    /// Before an order is confirmed, so that the coordinator is not alone in knowing it.
    pub async fn save(&self, orders: &Orders) {
        self.save_within(&orders.members, ORDER_SAVE_TIMEOUT).await;
    }

    /// Returns whether the data folder has it by then.
    pub async fn save_within(&self, news: &Membership, limit: Duration) -> bool {
        self.learn(news);
        let mut saved = self.0.saved_membership.subscribe();
        let has_all = |saved: &Membership| !saved.clone().merge(news);
        timeout(limit, saved.wait_for(has_all)).await.is_ok()
    }

    /// Ends, with the reason, if this node is removed.
    pub async fn follow_members(&self, folder: PathBuf, roster: &Roster) -> String {
        let (me, mut known) = (self.0.host.me(), self.0.membership.subscribe());
        tokio::select! {
            _ = known.wait_for(|it| it.removed.contains(&me)) => {}
            () = self.follow_coordinator() => {}
            () = self.keep_in_coordinator() => {}
            () = self.tell_host_of_holds() => {}
            () = self.tell_host_of_domain_limits() => {}
            () = self.begin_remembering_removals() => {}
            () = self.announce_rack(roster) => {}
            () = self.announce_site(roster) => {}
            () = self.end_earlier_credentials(roster) => {}
            () = self.keep_in_folder(folder, roster) => {}
        }
        format!(
            "node {me} has been removed from the cluster, and its number is never used again. \
             To bring this host back, use `candor node add`, with an empty data folder"
        )
    }

    /// Only once this process is admitted, since another may be running with those. Never ends.
    async fn end_earlier_credentials(&self, roster: &Roster) {
        roster.await_admission().await;
        let (me, mut changes) = (self.0.host.me(), self.0.membership.subscribe());
        loop {
            let serial = self.0.cluster.own_serial(me, &changes.borrow_and_update());
            if let Some(serial @ 1..) = serial {
                self.learn(&Membership {
                    serials_in_use: [(me, serial)].into(),
                    ..Membership::default()
                });
            }
            (changes.changed().await).expect("`self` has the sender");
        }
    }

    /// No other config need list an added node, so it tells the others the rack in its own. Never ends.
    async fn announce_rack(&self, roster: &Roster) {
        roster.await_admission().await;
        let (me, mut changes) = (self.0.host.me(), self.0.membership.subscribe());
        let own = self
            .0
            .cluster
            .members
            .get(&me)
            .and_then(|it| it.rack.clone());
        if !self.0.cluster.added.contains(&me) {
            return std::future::pending().await;
        }
        loop {
            let known = changes.borrow_and_update().later_racks.get(&me).cloned();
            if known.as_ref().is_none_or(|it| it.1 != own) {
                let count = known.map_or(0, |it| it.0.saturating_add(1));
                self.learn(&Membership {
                    later_racks: [(me, (count, own.clone()))].into(),
                    ..Membership::default()
                });
            }
            (changes.changed().await).expect("`self` has the sender");
        }
    }

    async fn learn_from_coordinator(&self) {
        loop {
            match self.0.coordinator.orders().await {
                Ok(orders) => break self.learn(&orders.members),
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Never ends.
    async fn begin_remembering_removals(&self) {
        self.learn_from_coordinator().await;
        // While this is borrowed, no removal can be learned and left out.
        (self.0.host.node()).remember_removals(&self.0.membership.borrow().removed, true);
        std::future::pending().await
    }

    /// Once the data folder or the coordinator has been read. Never ends.
    async fn tell_host_of_domain_limits(&self) {
        tokio::select! {
            () = self.await_data_folder(Duration::MAX) => {}
            () = self.learn_from_coordinator() => {}
        }
        let has_had_any = self.0.membership.borrow().has_had_domain_limits;
        self.0.host.accounts().learn_of_domain_limits(has_had_any);
        std::future::pending().await
    }

    /// Only once both the data folder and the coordinator have been read. Never ends.
    async fn tell_host_of_holds(&self) {
        _ = self.0.has_read_members.subscribe().wait_for(|it| *it).await;
        self.learn_from_coordinator().await;
        let mut changes = self.0.membership.subscribe();
        loop {
            self.0
                .host
                .order_notes()
                .set_has_had_holds(changes.borrow_and_update().has_had_holds);
            (changes.changed().await).expect("`self` has the sender");
        }
    }

    async fn follow_coordinator(&self) {
        let mut orders = self.0.coordinator.seen_orders();
        loop {
            let mut seen = orders.borrow_and_update().clone();
            seen.recall(&self.membership());
            self.learn(&seen.members);
            (orders.changed().await).expect("the coordinator has the sender");
        }
    }

    async fn keep_in_coordinator(&self) {
        let (coordinator, mut changes) = (&self.0.coordinator, self.0.membership.subscribe());
        let mut fresh_starts = coordinator.fresh_starts();
        loop {
            let known = changes.borrow_and_update().clone();
            let restore = |orders: &mut Orders| {
                orders.recall(&known);
                Ok::<_, CoordinatorError>(())
            };
            if !known.is_empty() && coordinator.change_orders(restore).await.is_err() {
                sleep(RETRY_PAUSE).await;
                continue;
            }
            tokio::select! {
                _ = changes.changed() => {}
                _ = fresh_starts.changed() => {}
                () = sleep(RECHECK_INTERVAL) => {}
            }
        }
    }

    /// On threads, since the disk may hang.
    async fn keep_in_folder(&self, folder: PathBuf, roster: &Roster) {
        let mut changes = self.0.membership.subscribe();
        let mut saved = loop {
            let path = folder.clone();
            if let Ok(Ok(saved)) = spawn_blocking(move || DataFolder::mend_members(&path)).await {
                break saved;
            }
            // Mail goes on, with the removals that others tell of. But this node cannot say which
            // tokens were revoked.
            roster.note_removals_read();
            sleep(RETRY_PAUSE).await;
        };
        self.learn_from_node(&saved);
        self.0.host.node().note_saved_validity_marks();
        roster.note_removals_read();
        self.0.has_read_members.send_replace(true);
        loop {
            let known = changes.borrow_and_update().clone();
            if known != saved {
                let (path, members) = (folder.clone(), known.clone());
                let saving = spawn_blocking(move || DataFolder::save_members(&path, &members));
                if !matches!(saving.await, Ok(Ok(()))) {
                    sleep(RETRY_PAUSE).await;
                    continue;
                }
                saved = known;
            }
            self.0.saved_membership.send_replace(saved.clone());
            (changes.changed().await).expect("`self` has the sender");
        }
    }
}
