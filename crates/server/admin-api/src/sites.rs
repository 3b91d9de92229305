//! An operator's word that a site is gone or back, and which site a new node may have.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::{Path, State};
use candor_cluster::{Member, Membership, Orders};
use candor_planner::COPIES;
use candor_replica::{NodeId, SITES_LEVEL};

use crate::fleet::give_order;
use crate::words::name_nodes;
use crate::{Admin, ApiError, Shared};

/// Answers once the order is recorded. The same order again changes nothing.
pub(super) async fn set_gone(
    State(admin): Shared,
    Path(name): Path<String>,
    is_gone: bool,
) -> Result<Json<Orders>, ApiError> {
    let mut others = admin.overseer.sites();
    let own = others.remove(&name);
    // The name of one whose nodes were all removed can be taken back, and then used again.
    if own.is_none() && (is_gone || !admin.overseer.is_site_gone(&name)) {
        return Err(ApiError::NoSuchSite(name));
    }
    require_level(&admin)?;
    let is_up = |node: &NodeId| admin.host().peers().is_up(*node);
    let own = own.unwrap_or_default();
    let up = Vec::from_iter(own.iter().copied().filter(is_up));
    // Checked within the swap, or two sites that do not hear each other could both be given up.
    let change = |orders: &mut Orders| {
        let members = &mut orders.members;
        let in_use = Vec::from_iter(others.iter().filter(|it| !members.is_site_gone(it.0)));
        let answering = in_use.iter().filter(|it| it.1.iter().any(is_up)).count();
        if is_gone && !members.is_site_gone(&name) {
            if in_use.is_empty() {
                return Err(ApiError::Misplaced(format!("site {name} is the last one")));
            } else if !up.is_empty() && answering < 2 {
                return Err(ApiError::Misplaced(format!(
                    "site {name} still answers, on {}, and mail would be left in one site. Stop \
                     its nodes, or ask a node in the site that is to go on",
                    name_nodes(&up)
                )));
            }
        } else if !is_gone && members.is_site_gone(&name) {
            let is_down = up.is_empty() && !own.is_empty();
            if is_down && in_use.len() < 2 {
                return Err(ApiError::Misplaced(format!(
                    "no node of site {name} answers, and mail would wait for it. Start its nodes first"
                )));
            }
        }
        members.set_site_gone(&name, is_gone);
        Ok(())
    };
    Ok(Json(give_order(&admin, change).await?))
}

pub(super) fn require_level(admin: &Admin) -> Result<(), ApiError> {
    let why = "the release before knows no sites, so run `candor upgrade finish` first";
    (admin.host().node().level() >= SITES_LEVEL)
        .then_some(())
        .ok_or(ApiError::Misplaced(why.into()))
}

/// Nodes are added one at a time, so a site may come to have half of them. The status then says so.
pub(super) fn check_newcomer<'a>(
    new: &Member,
    others: impl Iterator<Item = &'a Member>,
    members: &Membership,
) -> Result<(), ApiError> {
    let mut sites = Vec::from_iter(others.map(|it| it.site.as_ref()));
    let has_sites = sites.iter().any(Option::is_some);
    sites.retain(|it| !it.is_some_and(|it| members.is_site_gone(it)));
    sites.push(new.site.as_ref());
    let own = sites.iter().filter(|it| **it == new.site.as_ref()).count();
    let is_too_large = BTreeSet::from_iter(&sites).len() >= COPIES && 2 * own > sites.len();
    Err(ApiError::Misplaced(match &new.site {
        None if has_sites => "the nodes have sites, so this one needs one too".into(),
        Some(_) if !has_sites => {
            "the other nodes have no sites yet: see docs/operating/sites.md".into()
        }
        Some(site) if members.is_site_gone(site) => {
            format!("site {site} was declared gone; run `candor site back {site}` first")
        }
        Some(site) if is_too_large => format!(
            "site {site} would have more than half of the nodes, and nothing could fail over \
             without it. Add nodes to the other sites first"
        ),
        _ => return Ok(()),
    }))
}
