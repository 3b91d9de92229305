//! Cold mail's status, orders and metrics: `docs/operating/cold-mail.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use candor_cold::{Census, ColdMail, DatabaseReport, Findings, Halt, HolderUsage};
use candor_cold::{LostMessage, NodeReport, Order, Role};
use candor_disk::DatabaseId;
use candor_host::Host;
use candor_mail::COLD_LEVEL;
use candor_replica::NodeId;
use futures_util::stream::{self, FuturesUnordered, StreamExt};
use jiff::Timestamp;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};

use crate::status::SiteStatus;
use crate::{Admin, ApiError, Shared};

const DATABASES_AT_ONCE: usize = 256;
const POLL: Duration = Duration::from_millis(100);
/// Long enough for a failover.
const MAX_POLLS: u32 = 150;
/// For a flush: long enough for a new active to read its note, or to count a small database.
const FILL_TIMEOUT: Duration = Duration::from_secs(15);
const FILL_POLL: Duration = Duration::from_millis(250);
const MAX_LOSSES_LISTED: usize = 100;
const NO_STORE: &str = "this node has no cold store; see [cold] in its configuration";

#[derive(Debug, Serialize, Deserialize)]
pub struct ColdStatus {
    /// Summed over the databases' last walks. Those of `databases_counted` have met all their mail.
    #[serde(flatten)]
    pub census: Census,
    pub databases_counted: usize,
    /// The walks that are under way, and how many accounts they have been through.
    pub walks: usize,
    pub accounts_walked: u64,
    pub holders: Vec<HolderStatus>,
    /// The nodes do not all have the same cold store, so no check counts.
    pub stores_differ: bool,
    /// Those whose objects have all been read from the present holders.
    pub databases_checked: usize,
    /// Those of them that have given a holder objects, and read them again before a former one may go.
    pub databases_settling: usize,
    /// When the oldest of those checks began. Absent until every database has had one.
    pub last_full_check: Option<String>,
    /// How many messages no holder can supply, and the first of them.
    pub lost_messages: u64,
    pub lost: Vec<LostMessage>,
    pub stalls: Vec<Stall>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct HolderStatus {
    pub role: Role,
    pub url: String,
    pub site: Option<String>,
    /// What the first of `failing_for` says.
    pub problem: Option<String>,
    pub failing_for: Vec<NodeId>,
    /// How often it has not returned an object's bytes, since the nodes started.
    pub bad_objects: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ColdUsage {
    pub holders: Vec<HolderUsage>,
}

/// A database whose last walk left something undone.
#[derive(Debug, Serialize, Deserialize)]
pub struct Stall {
    pub database: DatabaseId,
    pub problem: String,
}

impl ColdStatus {
    /// The site that has every holder, if the operator has said that one does.
    pub fn only_site(&self) -> Option<&str> {
        let mut own = self.holders.iter().filter(|it| it.role != Role::Former);
        let site = own.next()?.site.as_deref()?;
        own.all(|it| it.site.as_deref() == Some(site))
            .then_some(site)
    }

    fn new(nodes: Vec<(NodeId, NodeReport)>, database_count: usize) -> Self {
        let (mut holders, mut lost) = (BTreeMap::new(), BTreeSet::new());
        let mut databases = BTreeMap::<_, DatabaseReport>::new();
        let (mut urls, mut marks) = (BTreeSet::new(), BTreeSet::new());
        for (node, report) in nodes {
            let store = report.holders.iter().find(|it| it.role == Role::Store);
            urls.insert(store.map(|it| it.url.clone()));
            marks.extend(store.and_then(|it| it.mark.clone()));
            for it in report.holders {
                let holder = (holders.entry((it.role, it.url.clone()))).or_insert(HolderStatus {
                    role: it.role,
                    url: it.url,
                    site: it.site,
                    problem: None,
                    failing_for: Vec::new(),
                    bad_objects: 0,
                });
                holder.bad_objects += it.bad_objects;
                holder.failing_for.extend(it.problem.as_ref().map(|_| node));
                holder.problem = holder.problem.take().or(it.problem);
            }
            lost.extend(report.lost);
            databases.extend(report.databases);
        }
        let all = || databases.values();
        lost.extend(all().flat_map(|it| it.lost.clone()));
        let mut census = Census::default();
        all().filter_map(|it| it.census).for_each(|it| census += it);
        // An active's check is of its own holders.
        let stores_differ = urls.len() > 1 || marks.len() > 1;
        let checks = all().filter_map(|it| it.checked_unix_seconds);
        let checks = Vec::from_iter(checks.filter(|_| !stores_differ));
        let oldest = checks
            .iter()
            .min()
            .filter(|_| checks.len() == database_count);
        let stalls = (databases.iter()).filter_map(|(&database, it)| {
            let problem = it.problem.clone()?;
            Some(Stall { database, problem })
        });
        Self {
            census,
            databases_counted: all().filter(|it| it.is_counted).count(),
            walks: all().filter_map(|it| it.accounts_walked).count(),
            accounts_walked: all().filter_map(|it| it.accounts_walked).sum(),
            holders: holders.into_values().collect(),
            stores_differ,
            databases_checked: checks.len(),
            databases_settling: all().filter(|it| it.is_settling).count(),
            last_full_check: oldest
                .and_then(|&it| Some(Timestamp::from_second(it as i64).ok()?.to_string())),
            lost_messages: (all().map(|it| it.findings.unrepairable).sum::<u64>())
                .max(lost.len() as u64),
            lost: lost.into_iter().take(MAX_LOSSES_LISTED).collect(),
            stalls: stalls.collect(),
        }
    }
}

impl Admin {
    /// `None` unless this node knows of cold mail.
    pub(crate) async fn cold_status(&self, within: Duration) -> Option<ColdStatus> {
        self.host().cold().mail()?;
        let count = self.host().layout().database_count() as usize;
        Some(ColdStatus::new(
            self.events.cold_reports(within).await,
            count,
        ))
    }

    /// A new archive has the pages long before it has the objects that they name.
    pub(crate) async fn require_cold_mail_in_archive(&self) -> Result<(), ApiError> {
        let (host, began) = (self.host(), Instant::now());
        host.node().await_level().await?;
        let Some(mail) = (host.cold().started()).filter(|_| host.node().level() >= COLD_LEVEL)
        else {
            return Ok(());
        };
        loop {
            let all = Vec::from_iter(host.layout().database_ids());
            let why = match mail.is_archive_filled(host.cold(), &all).await {
                Ok(true) => return Ok(()),
                Ok(false) if mail.is_configured() => {
                    "`candor cold status` shows how far their copying is".to_owned()
                }
                Ok(false) => "If only the cold store has them, put [cold] back in the configs. \
                    See `candor cold status`"
                    .to_owned(),
                Err(why) => format!("That cannot be checked: {why}"),
            };
            if began.elapsed() > FILL_TIMEOUT {
                return Err(ApiError::Archive(format!(
                    "the archive has the log and pages, but may lack bodies of cold mail. {why}"
                )));
            }
            tokio::time::sleep(FILL_POLL).await;
        }
    }

    /// Of all databases. If one fails, the others still do their part.
    async fn give_cold_order(&self, order: Order) -> Result<Findings, ApiError> {
        let host = self.host();
        let may_obey = |it: &&ColdMail| order == Order::Verify || it.settings().store.is_some();
        let Some(mail) = host.cold().mail().filter(may_obey) else {
            return Err(ApiError::ArchiveRefused(NO_STORE.into()));
        };
        host.node().await_level().await?;
        if host.node().level() < COLD_LEVEL {
            let why = "no mail is cooled before `candor upgrade finish`";
            return Err(ApiError::ArchiveRefused(why.into()));
        }
        // By one node, so that the store gets one new mark.
        if order == Order::Verify {
            (mail.adopt_store().await).map_err(|why| ApiError::Archive(why.to_string()))?;
        }
        let is_growing = || self.coordinator.seen_orders().borrow().growing_to.is_some();
        let (was_growing, databases) = (is_growing(), Vec::from_iter(self.all_databases().await?));
        let orders = Vec::from_iter(databases.iter().map(|&id| self.order_active(id, order)));
        let outcomes: Vec<_> = stream::iter(orders)
            .buffered(DATABASES_AT_ONCE)
            .collect()
            .await;
        let mut all = Findings::default();
        for findings in outcomes {
            all += findings?;
        }
        match was_growing || is_growing() || databases.len() != host.layout().database_count() as usize {
            true => Err(ApiError::Archive(
                "accounts moved between databases meanwhile, so some may have been missed. Run this \
                 again once the growth is done"
                    .into(),
            )),
            false => Ok(all),
        }
    }

    /// Every copy's node is asked, and those that are not active say so at once.
    async fn order_active(&self, database: DatabaseId, order: Order) -> Result<Findings, ApiError> {
        for _ in 0..MAX_POLLS {
            let nodes = self.host().node().copies(database).into_iter();
            let mut answers: FuturesUnordered<_> =
                (nodes.map(|node| self.events.order_cold(node, database, order))).collect();
            let mut problem = None;
            while let Some(answer) = answers.next().await {
                match answer {
                    Some(Ok(findings)) => return Ok(findings),
                    None | Some(Err(Halt::NotActive | Halt::NoTime)) => {}
                    // That node may only believe that it is active.
                    Some(Err(why)) => problem = Some(why),
                }
            }
            if let Some(why) = problem {
                return Err(ApiError::Archive(format!("database {database}: {why}")));
            }
            tokio::time::sleep(POLL).await;
        }
        Err(ApiError::Offline(database))
    }
}

/// Cold mail does not outlast a site that has both its holders, whatever the copies do.
pub(super) fn add_risk(host: &Host, sites: &mut [SiteStatus]) {
    let Some(settings) = host.cold().mail().map(|it| it.settings()) else {
        return;
    };
    let has_both = |name: &str| {
        [&settings.store_site, &settings.archive_site].map(Option::as_deref) == [Some(name); 2]
    };
    for site in sites.iter_mut().filter(|it| has_both(&it.name)) {
        (site.mail_is_kept, site.loss_is_survived) = (false, false);
        site.risks.push("it has both holders of cold mail".into());
    }
}

pub(super) async fn pass(State(admin): Shared) -> Result<Json<serde_json::Value>, ApiError> {
    admin.give_cold_order(Order::Pass).await?;
    let databases = admin.host().layout().database_count();
    Ok(Json(serde_json::json!({ "databases": databases })))
}

pub(super) async fn verify(State(admin): Shared) -> Result<Json<Findings>, ApiError> {
    let findings = admin.give_cold_order(Order::Verify).await?;
    admin.events.forget_cold_suspects().await;
    Ok(Json(findings))
}

pub(super) async fn usage(State(admin): Shared) -> Result<Json<ColdUsage>, ApiError> {
    let (host, status) = (admin.host(), admin.cold_status(FILL_TIMEOUT).await);
    let Some((mail, status)) = host.cold().mail().zip(status) else {
        return Err(ApiError::ArchiveRefused(NO_STORE.into()));
    };
    // The objects of a database that is left out would seem to be unreferenced.
    let (counted, all) = (status.databases_counted, host.layout().database_count());
    if counted < all as usize {
        return Err(ApiError::Archive(format!(
            "the cold mail of only {counted} of {all} databases has been counted. Try again later"
        )));
    }
    let referenced_bytes = status.census.object_bytes + status.census.settling_object_bytes;
    let holders = mail.usage(referenced_bytes).await;
    let holders = holders.map_err(|why| ApiError::Archive(why.to_string()))?;
    Ok(Json(ColdUsage { holders }))
}

/// A name, its help, and how to read it.
type Figure = (
    &'static str,
    &'static str,
    fn(&DatabaseReport) -> Option<u64>,
);

#[rustfmt::skip]
const GAUGES: &[Figure] = &[
    ("cold_messages", "Messages whose pages have been freed", |it| Some(it.census?.messages)),
    ("cold_bytes", "Their sizes", |it| Some(it.census?.bytes)),
    ("cold_object_bytes", "What their objects take in each holder", |it| Some(it.census?.object_bytes)),
    ("cold_settling_bytes", "Mail that is uploaded, and still has its pages", |it| Some(it.census?.settling_bytes)),
    ("cold_stalled", "Whether the last walk left something undone", |it| Some(it.problem.is_some().into())),
    ("cold_checked_timestamp_seconds", "When the last full check of the present holders began, or zero", |it| it.checked_unix_seconds.or(Some(0))),
];

/// The gauges are of the databases that are active on this node.
pub(super) fn add_metrics(registry: &mut Registry, host: &Host) {
    let Some(report) = host.cold().report() else {
        return;
    };
    for &(name, help, figure) in GAUGES {
        let family = Family::<[(&str, u32); 1], Gauge>::default();
        for (id, value) in report
            .databases
            .iter()
            .filter_map(|(id, it)| Some((id, figure(it)?)))
        {
            family
                .get_or_create(&[("database", id.0)])
                .set(value as i64);
        }
        registry.register(name, help, family);
    }
    let failing = Family::<[(&str, String); 1], Gauge>::default();
    for holder in report.holders.iter().filter(|it| it.role != Role::Former) {
        (failing.get_or_create(&[("holder", holder.role.to_string())]))
            .set(holder.problem.is_some().into());
    }
    registry.register(
        "cold_holder_failing",
        "Whether this node cannot use the holder",
        failing,
    );
    let checked: u64 = report
        .databases
        .values()
        .map(|it| it.findings.unrepairable)
        .sum();
    let lost = ConstGauge::new(checked.max(report.lost.len() as u64) as i64);
    registry.register(
        "cold_lost_messages",
        "Cold messages that no holder can supply",
        lost,
    );
    let bad_objects = report.holders.iter().map(|it| it.bad_objects).sum();
    for (name, help, count) in [
        ("cold_reads", "Reads of objects for clients", report.reads),
        (
            "cold_failed_reads",
            "Those that no holder answered rightly",
            report.failed_reads,
        ),
        (
            "cold_bad_objects",
            "Times that a holder did not return an object's bytes",
            bad_objects,
        ),
        (
            "cold_uploaded_bytes",
            "Mail that was given to both holders",
            report.uploaded_bytes,
        ),
        (
            "cold_freed_bytes",
            "Mail whose pages were freed",
            report.freed_bytes,
        ),
    ] {
        registry.register(name, help, ConstCounter::new(count));
    }
}
