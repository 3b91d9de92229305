//! Removes a node. That is confirmed only once nothing that the node has opens any other.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::Extension;
use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use candor_cluster::{FolderHistory, Membership, Orders, TokenHash};
use candor_config::OPERATOR;
use candor_disk::DatabaseId;
use candor_host::Host;
use candor_planner::COPIES;
use candor_replica::{Assignment, NodeId};
use candor_store::Epoch;
use serde::{Deserialize, Serialize};

use super::error::parse_body;
use super::old_copies::databases_that_may_have_left;
use super::routes::{Holder, Role};
use super::{Admin, ApiError, Shared};

const STAND_IN_TIMEOUT: Duration = Duration::from_secs(2);
const STAND_IN_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A wiped or restored coordinator does not know where the copies are, until an active says so.
fn placed_record(host: &Host, database: DatabaseId, generation: u64) -> Option<Assignment> {
    let record = host
        .node()
        .assignment(database)
        .map(|it| it.as_of(generation));
    record.filter(|it| !it.doubted && it.published_epoch > Epoch(0))
}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Removal {
    /// Even if a copy that has moved away from the node may be the last source of a page.
    #[serde(default)]
    pub abandon_old_copies: bool,
    /// Even if the node cannot search all the disks that it has had. `abandon_old_copies` implies it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub abandon_unsearched_disks: bool,
    /// If the nodes share an `admin_token`, that ends. This is the BLAKE3 hash of the one that replaces it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub new_token_hash: Option<String>,
}

/// How the node would get in after its removal, as far as the nodes that answer know, and the remedy.
async fn lasting_access(admin: &Admin, node: NodeId, has_new_token: bool) -> Option<&'static str> {
    let (nodes, keys) = (
        admin.host().node().nodes(),
        admin.host().peers().keyring().public_keys(),
    );
    let lacks_key = |other: &NodeId| *other != node && keys.iter().all(|it| it.0 != *other);
    if admin.has_cleartext_links && nodes.iter().any(lacks_key) {
        return Some(
            "with peer_secret it can pass for any node that has no link_key. Give each node one",
        );
    }
    if admin.overseer.has_own_token() && !admin.events.is_shared_token_in_use(node).await {
        return None;
    }
    (!has_new_token && !unrevoked_shared_tokens(admin).await.is_empty()).then_some(
        "its admin_token is the one that all nodes share. Repeat this with --accept-shared-secrets, \
         which replaces that token by a new one. Or give each node its own",
    )
}

async fn unrevoked_shared_tokens(admin: &Admin) -> BTreeSet<TokenHash> {
    let (shared, known) = (
        admin.events.shared_tokens().await,
        admin.overseer.membership(),
    );
    shared
        .into_iter()
        .filter(|it| !known.is_revoked(&it.1))
        .collect()
}

/// What ends the shared tokens, and has the new one count wherever they did.
async fn replacement(
    admin: &Admin,
    new_hash: Option<&str>,
    role: Role,
) -> Result<Membership, ApiError> {
    let mut news = Membership::default();
    let Some(new_hash) = new_hash else {
        return Ok(news);
    };
    let new = blake3::Hash::from_hex(new_hash)
        .map_err(|why| ApiError::BadRequest(format!("new_token_hash: {why}")))?;
    let new = TokenHash(OPERATOR, new.to_string());
    for shared in unrevoked_shared_tokens(admin).await {
        if role != Role::Operator || shared == new {
            let why = "only the operator can replace the shared token, and only by another";
            return Err(ApiError::BadRequest(why.into()));
        }
        news.named_tokens.insert(shared.1.clone(), None);
        news.reissued.insert((shared, new.clone()));
    }
    Ok(news)
}

/// Why a node without copies must stay.
enum Need {
    /// It has, or may have, the last source of some mail.
    LastSource(String),
    /// Nobody can tell whether it has set any mail aside.
    Unsearched(String),
}

impl Need {
    fn with_remedy(&self) -> String {
        match self {
            Self::LastSource(why) => format!(
                "{why}. To give up any mail that only it has, repeat this with --abandon-old-copies"
            ),
            Self::Unsearched(why) => format!(
                "{why}. If that is gone for good, or you have seen that it has nothing in set-aside, \
                 repeat this with --abandon-unsearched-disks"
            ),
        }
    }
}

/// Only the node's own search of every disk shows that it has set no mail aside.
async fn need_of_disks(admin: &Admin, node: NodeId) -> Result<Option<Need>, ApiError> {
    let Some(search) = admin.events.search_disks_of(node).await else {
        return Ok(Some(Need::Unsearched(format!(
            "node {node} may have mail in set-aside, and does not say. Start it with all its disks, \
             on this release"
        ))));
    };
    if let Some(path) = search.disks.set_aside.first() {
        return Ok(Some(Need::LastSource(format!(
            "{path} on node {node} may hold mail that a database gave up; run \
             `candor database put-back`, and then move that folder elsewhere"
        ))));
    }
    if let Some(database) = search.stand_in.first() {
        return Ok(Some(Need::LastSource(format!(
            "node {node} holds log of database {database} as a stand-in, which a repair may need. \
             Bring all three copies of that database back"
        ))));
    }
    if let Some((disk, why)) = search.disks.unsearched.first() {
        return Ok(Some(Need::Unsearched(format!(
            "disk {disk} of node {node} cannot be searched for mail in set-aside ({why}). Mount it"
        ))));
    }
    let is_bare =
        !search.has_held_mail && !databases_that_may_have_left(admin.host(), node).is_empty();
    let reason = match admin.coordinator.folder_history(node).await? {
        FolderHistory::Changed => "it has changed its folder or its address",
        FolderHistory::Unknown => "it has run release 0.4.0, or etcd has been wiped or restored",
        FolderHistory::Unchanged if is_bare => "this one has never held a copy",
        FolderHistory::Unchanged => return Ok(None),
    };
    Ok(Some(Need::Unsearched(format!(
        "node {node} may have had another data folder than the one that it has searched, with \
         mail in set-aside: {reason}. Look for that folder, as on a disk that is not mounted"
    ))))
}

/// A database that still names the node as a stand-in, once its active has had time to hear of a drain.
async fn lasting_stand_in(host: &Host, node: NodeId) -> Option<DatabaseId> {
    let named_by = || {
        host.stand_ins()
            .databases_with_stand_in(node)
            .first()
            .copied()
    };
    let is_replaced = async {
        while named_by().is_some() {
            tokio::time::sleep(STAND_IN_POLL_INTERVAL).await;
        }
    };
    _ = tokio::time::timeout(STAND_IN_TIMEOUT, is_replaced).await;
    named_by()
}

/// Only a node without copies can go. Its process stops once it hears of this.
pub(super) async fn remove(
    State(admin): Shared,
    Path(id): Path<u32>,
    Extension(holder): Extension<Holder>,
    body: Bytes,
) -> Result<(StatusCode, Json<Orders>), ApiError> {
    let (host, node) = (admin.host(), NodeId(id));
    let removal = parse_body::<Option<Removal>>(&body)?.unwrap_or_default();
    if !admin.overseer.members().contains_key(&node) {
        return Err(ApiError::NoSuchNode(node));
    }
    let generation = admin.coordinator.generation().await?;
    let is_placed = |database| placed_record(host, database, generation).is_some();
    let has_left = |database| is_placed(database) && !host.node().hosts(database).contains(&node);
    let needed = match host.layout().database_ids().all(has_left) {
        _ if removal.abandon_old_copies => None,
        true if let Some(database) = lasting_stand_in(host, node).await => {
            Some(Need::LastSource(format!(
                "node {node} is a stand-in of database {database}, and may have its newest mail. \
                 Drain it, and bring all three copies of that database back"
            )))
        }
        true => match admin.readings.need_of(host, node).await {
            Some(why) => Some(Need::LastSource(why)),
            None => need_of_disks(&admin, node).await?.filter(|need| {
                !(removal.abandon_unsearched_disks && matches!(need, Need::Unsearched(_)))
            }),
        },
        false => Some(Need::LastSource(format!(
            "node {node} had a copy a moment ago; try again"
        ))),
    };
    let new_hash = removal.new_token_hash.as_deref();
    let access = lasting_access(&admin, node, new_hash.is_some()).await;
    let replacement = replacement(&admin, new_hash, holder.role).await?;
    if node == host.me() && !replacement.is_empty() {
        return Err(ApiError::Misplaced(format!(
            "node {node} cannot replace its own token; ask another node"
        )));
    }
    let keeps_access = |how| {
        format!("node {node} would keep its access, since {how}, as docs/operating/tls.md says")
    };
    let change = |orders: &mut Orders| {
        orders.recall(&admin.overseer.membership());
        if orders.members.removed.contains(&node) {
            return access.map_or(Ok(()), |how| Err(ApiError::Misplaced(keeps_access(how))));
        }
        let databases = host.layout().database_ids();
        let copies = databases.filter(|&it| host.node().hosts(it).contains(&node));
        let in_doubt = host.layout().database_ids().find(|&it| !is_placed(it));
        let mut others = host.node().nodes().to_vec();
        others.retain(|it| *it != node && !orders.members.removed.contains(it));
        let why = match copies.count() {
            _ if others.len() < COPIES => format!("a cluster needs {COPIES} nodes"),
            0 if let Some(database) = in_doubt => format!(
                "node {node} may have a copy of database {database}, which has not been online since \
                 the coordinator was made or restored; bring that online first"
            ),
            0 if let Some(need) = &needed => need.with_remedy(),
            0 if let Some(how) = access => keeps_access(how),
            // While it is not draining, the planner may be sending it a copy just now.
            0 if orders.set_draining(node, false) => {
                orders.members.removed.insert(node);
                return Ok(());
            }
            0 => format!("node {node} may still be given copies; drain it first"),
            copies => format!("node {node} has copies of {copies} databases; drain it first"),
        };
        Err(ApiError::Misplaced(why))
    };
    let mut orders = admin.coordinator.change_orders(change).await?;
    // It hears of that from the coordinator, most often after this answer. By then it has no links to ask over.
    if node == host.me() {
        return Ok((StatusCode::ACCEPTED, Json(orders)));
    }
    admin.overseer.learn(&orders.members);
    admin.overseer.learn_from_node(&replacement);
    let known = admin.overseer.membership();
    orders.recall(&known);
    let news = Membership {
        removed: known.removed.clone(),
        ..known.tokens()
    };
    match admin.events.have_saved(&host.node().nodes(), &news).await {
        lacking if lacking.is_empty() => Ok((StatusCode::OK, Json(orders))),
        lacking => Err(ApiError::RemovalUnsaved(
            node,
            lacking.iter().map(|it| it.0).collect(),
        )),
    }
}
