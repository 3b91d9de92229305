//! A domain's totals and limits: `docs/operating/domains.md`.

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use candor_cluster::{DomainLimits, Membership, Orders};
use candor_disk::DatabaseId;
use candor_mail::{Allotment, Scanned, Sought};
use candor_service::scan::ClusterScan;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::error::parse_body;
use crate::lasting_orders::ARCHIVE_WAIT;
use crate::usage::{UsageLine, scan_usage};
use crate::user_list::parse_domain;
use crate::{Admin, ApiError, Shared, fleet};

/// An account belongs to the domain of its present name.
#[derive(Default, Serialize, Deserialize)]
pub struct Domain {
    pub domain: String,
    pub accounts: u64,
    pub suspended_accounts: u64,
    pub accounts_without_quota: u64,
    /// The sum of the accounts' quotas.
    pub quota_bytes: u64,
    pub messages: u64,
    pub bytes: u64,
    /// Null if the coordinator does not answer.
    pub limits: Option<DomainLimits>,
}

/// Fails rather than give a part of the totals.
pub(crate) async fn show(
    State(admin): Shared,
    Path(domain): Path<String>,
) -> Result<Json<Domain>, ApiError> {
    let domain = parse_domain(&domain)?;
    admin.prepare_scan().await?;
    let totals = Mutex::new((Domain::default(), None));
    let add = |lines: Vec<UsageLine>| {
        let (totals, unknown) = &mut *totals.lock();
        for line in lines {
            totals.accounts += 1;
            totals.suspended_accounts += u64::from(line.suspended);
            totals.accounts_without_quota += u64::from(line.quota_bytes.is_none());
            totals.quota_bytes = (totals.quota_bytes).saturating_add(line.quota_bytes.unwrap_or(0));
            match line.messages.zip(line.bytes) {
                Some((messages, bytes)) => {
                    totals.messages += messages;
                    totals.bytes += bytes;
                }
                None => *unknown = Some(line.address),
            }
        }
        async {}
    };
    require_all(scan_usage(&admin, Some(&domain), add).await)?;
    let (totals, unknown) = totals.into_inner();
    if let Some(address) = unknown {
        return Err(ApiError::UsageUnknown(address));
    }
    let limits = limits_of(&admin, &domain).await.ok();
    Ok(Json(Domain {
        domain,
        limits,
        ..totals
    }))
}

pub(crate) async fn set_limits(
    State(admin): Shared,
    Path(domain): Path<String>,
    body: Bytes,
) -> Result<StatusCode, ApiError> {
    let (domain, limits): (_, DomainLimits) = (parse_domain(&domain)?, parse_body(&body)?);
    admin.prepare_scan().await?;
    let before = limits_of(&admin, &domain).await?;
    if limits.max_quota_bytes.is_some()
        && before.max_quota_bytes.is_none()
        && let count @ 1.. = allotment(&admin, &domain).await?.without_quota
    {
        return Err(ApiError::BadRequest(format!(
            "each account needs a quota first, and {count} in {domain} have none; see `candor user usage --domain`"
        )));
    }
    if admin.coordinator.domains(1).await?.is_empty() {
        if limits == DomainLimits::default() && !admin.overseer.membership().has_had_domain_limits {
            return Ok(StatusCode::NO_CONTENT);
        }
        tell_all_nodes_of_limits(&admin).await?;
    }
    let changing = (admin.coordinator).change_domain(&domain, |it| it.set(limits));
    changing.await?;
    let archiving = admin.host().archiving().archive_domain(domain);
    match !admin.may_have_archive() || timeout(ARCHIVE_WAIT, archiving).await == Ok(true) {
        true => Ok(StatusCode::NO_CONTENT),
        false => Err(ApiError::OrderUnarchived),
    }
}

async fn limits_of(admin: &Admin, domain: &str) -> Result<DomainLimits, ApiError> {
    let accounts = admin.host().accounts();
    if accounts.may_have_domain_limits().await {
        accounts.require_restored_limits().await?;
    }
    Ok(admin.coordinator.domain(domain).await?.limits)
}

/// Before any domain gets a record. A node that had not saved this would add accounts without looking for one.
async fn tell_all_nodes_of_limits(admin: &Admin) -> Result<(), ApiError> {
    let note = |orders: &mut Orders| {
        orders.members.has_had_domain_limits = true;
        Ok(())
    };
    fleet::give_order(admin, note).await?;
    let news = Membership {
        has_had_domain_limits: true,
        ..Membership::default()
    };
    let nodes = admin.host().node().nodes();
    match &admin.events.have_saved(&nodes, &news).await[..] {
        [] => Ok(()),
        lacking => Err(ApiError::FirstLimitUnsaved(
            lacking.iter().map(|it| it.0).collect(),
        )),
    }
}

async fn allotment(admin: &Admin, domain: &str) -> Result<Allotment, ApiError> {
    let (sum, apart) = (Mutex::new(Allotment::default()), Vec::new());
    let add = |scanned: Scanned| {
        sum.lock().add(scanned.others);
        async {}
    };
    let scan = ClusterScan::new(admin.host(), Some(domain), Sought::Allotment { apart });
    require_all(scan.run(add).await).map(|()| sum.into_inner())
}

fn require_all(unreached: Vec<DatabaseId>) -> Result<(), ApiError> {
    (unreached.first()).map_or(Ok(()), |&it| Err(ApiError::Offline(it)))
}
