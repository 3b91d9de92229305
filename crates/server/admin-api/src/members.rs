//! Adds a node to the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use candor_cluster::{LinkKey, Member, Membership, Orders, PublicLinkKey, TokenHash};
use candor_config::{check_host_and_port, check_rack_name, check_site_name, new_token, token_hash};
use candor_replica::NodeId;
use serde::{Deserialize, Serialize};

use super::error::parse_body;
use super::{Admin, ApiError, Shared};

/// Beyond any numbers that were counted up, and wide enough that two skips do not meet.
const SKIPS: Range<u32> = 1_000..10_000_000;

#[derive(Serialize, Deserialize)]
pub struct Added {
    pub id: NodeId,
    /// What its config must list: every node that the cluster has, or was made with.
    pub nodes: BTreeMap<NodeId, Member>,
    /// Absent if all nodes have the same.
    pub token: Option<OwnToken>,
    /// Absent if the node was first added without one, since it may be running so.
    pub link_key: Option<LinkKey>,
    pub link_public_keys: BTreeSet<PublicLinkKey>,
}

#[derive(Serialize, Deserialize)]
pub struct OwnToken {
    pub admin_token: String,
    pub token_hashes: BTreeSet<TokenHash>,
}

/// The same request again gives the same id, so one whose answer was lost can be repeated.
/// Only the operator may ask: a node would get a token and a key that outlast its own.
pub(super) async fn add(State(admin): Shared, body: Bytes) -> Result<Json<Added>, ApiError> {
    let (member, overseer): (Member, _) = (parse_body(&body)?, &admin.overseer);
    for address in [&member.peer, &member.admin] {
        check_host_and_port(address).map_err(|why| ApiError::BadRequest(why.into()))?;
    }
    let rack = member.rack.as_deref().map(check_rack_name);
    rack.transpose().map_err(ApiError::BadRequest)?;
    let site = member.site.as_deref().map(check_site_name);
    if site.transpose().map_err(ApiError::BadRequest)?.is_some() {
        crate::sites::require_level(&admin)?;
    }
    // First, so that any connection which this takes is older than the answers.
    let listed = admin.coordinator.orders().await?.members;
    overseer.learn(&listed);
    admin.events.gather_tokens_of(&listed).await;
    let host = admin.host();
    let told = host.node_numbers().highest_node_number().await;
    let moved = moved_away_from(&admin, &member).await?;
    let link_key = LinkKey::generate();
    let (mut id, token) = (NodeId(0), overseer.has_own_token().then(new_token));
    let change = |orders: &mut Orders| {
        overseer.learn(&orders.members);
        orders.recall(&overseer.membership());
        let mut all = orders.members.added.clone();
        all.extend(overseer.members());
        let mut present = (all.iter()).filter(|(id, _)| !orders.members.removed.contains(id));
        if member.rack.is_none() && present.clone().all(|(_, it)| it.rack.is_some()) {
            let why = "every node has a rack, so this one needs one too";
            return Err(ApiError::Misplaced(why.into()));
        }
        let others = present
            .clone()
            .map(|it| it.1)
            .filter(|it| it.peer != member.peer);
        crate::sites::check_newcomer(&member, others, &orders.members)?;
        id = match present.find(|(id, it)| it.peer == member.peer && !moved.contains(id)) {
            Some((&id, it)) if *it == member && orders.members.added.contains_key(&id) => id,
            Some((id, _)) => {
                let why = format!("node {id} has the address {}", member.peer);
                return Err(ApiError::Misplaced(why));
            }
            None => {
                let highest = all.keys().chain(&orders.members.removed).chain(&told).max();
                let step = match host.node_numbers().knows_every_node_number() {
                    true => 1,
                    false => random_skip(),
                };
                let next = highest.and_then(|it| it.0.checked_add(step)).map(NodeId);
                next.ok_or_else(|| ApiError::Misplaced("no higher id is left".into()))?
            }
        };
        let is_new = orders.members.added.insert(id, member.clone()).is_none();
        if !is_new {
            let new = token
                .iter()
                .map(|it| token_hash(id, it).1)
                .chain([link_key.public(id).to_hex()]);
            number_credentials(&mut orders.members, id, new);
        }
        if is_new || orders.members.link_keys.iter().any(|it| it.0 == id) {
            orders.members.link_keys.insert(link_key.public(id));
        }
        if let Some(hash) = token.as_ref().map(|it| token_hash(id, it)) {
            let (mut first, reissued) = (overseer.valid_tokens(), &mut orders.members.reissued);
            // The first token may have ended, but configs still list it.
            first.extend(reissued.iter().map(|it| it.0.clone()));
            // This runs again once the change is made, and then knows the new one too.
            first.remove(&hash);
            first.retain(|it| it.0 == id && reissued.iter().all(|(_, later)| later != it));
            reissued.extend(first.into_iter().map(|it| (it, hash.clone())));
            orders.members.token_hashes.insert(hash);
        }
        Ok(())
    };
    let orders = admin.coordinator.change_orders(change).await?;
    overseer.learn(&orders.members);
    if let Some(hash) = token.as_ref().map(|it| token_hash(id, it)) {
        let reissued = orders.members.reissued.iter().filter(|it| it.1 == hash);
        let made = Membership {
            reissued: reissued.cloned().collect(),
            token_hashes: [hash.clone()].into(),
            ..Membership::default()
        };
        admin.events.vouch_for(&made).await;
    }
    let (mut nodes, first) = (overseer.members(), &admin.host().layout().nodes);
    nodes.retain(|id, _| first.contains(id) || !orders.members.removed.contains(id));
    let token = token.map(|admin_token| {
        let mut token_hashes = overseer.valid_tokens();
        token_hashes.insert(token_hash(id, &admin_token));
        OwnToken {
            admin_token,
            token_hashes,
        }
    });
    let link_public_keys = host.peers().keyring().public_keys();
    Ok(Json(Added {
        id,
        nodes,
        token,
        link_key: (link_public_keys.contains(&link_key.public(id))).then_some(link_key),
        link_public_keys,
    }))
}

/// Ranks the new ones above all that the node has had. A second call changes nothing.
fn number_credentials(members: &mut Membership, node: NodeId, new: impl Iterator<Item = String>) {
    let tokens = members
        .token_hashes
        .iter()
        .filter(|it| it.0 == node)
        .map(|it| it.1.clone());
    let keys = members
        .link_keys
        .iter()
        .filter(|it| it.0 == node)
        .map(PublicLinkKey::to_hex);
    let serials = &mut members.credential_serials;
    let last = tokens
        .chain(keys)
        .map(|it| *serials.entry(it).or_default())
        .max();
    for credential in new {
        serials.entry(credential).or_insert(last.unwrap_or(0) + 1);
    }
}

/// The nodes that were added at this address, and that the coordinator now knows at another.
async fn moved_away_from(admin: &Admin, member: &Member) -> Result<Vec<NodeId>, ApiError> {
    let mut moved = Vec::new();
    for (id, known) in admin.overseer.members() {
        if known.peer == member.peer
            && admin.host().node().nodes().contains(&id)
            && let Some(recorded) = admin.coordinator.later_address_of(id).await?
        {
            let mut addresses = tokio::net::lookup_host(&member.peer).await.map_err(|it| {
                ApiError::Misplaced(format!(
                    "node {id} may have the address {}: {it}",
                    member.peer
                ))
            })?;
            moved.extend(addresses.all(|it| it != recorded).then_some(id));
        }
    }
    Ok(moved)
}

fn random_skip() -> u32 {
    let random = getrandom::u32().expect("the operating system supplies random bytes");
    SKIPS.start + random % (SKIPS.end - SKIPS.start)
}
