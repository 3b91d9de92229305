//! `GET /v1/quarantine`: the pages that no source can supply, and the mailboxes that need them.

use std::time::Duration;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Path, State};
use candor_disk::DatabaseId;
use candor_host::Host;
use candor_mail::{Address, Answer, Change, LostPage, Operation, Owner, Refusal};
use candor_mail::{QuarantineReport, QuarantinedMailbox};
use candor_store::PageId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::error::parse_body;
use super::status::Survey;
use super::{ApiError, Shared};

/// The most mailboxes, and the most pages, in one answer.
const MAX_LISTED: usize = 4096;
/// After a node's return or a verification, the active needs a moment to ask every source again.
const SOURCES_PATIENCE: Duration = Duration::from_secs(30);
const ASK_AGAIN_DELAY: Duration = Duration::from_millis(500);
pub const AWAITS_SOURCES: &str = "the active has yet to hear from every copy, and from the archive \
    if there is one, that they lack the page. A read error does not count, nor an archive that was \
    emptied or is not mounted: if that is gone for good, run `candor archive begin --anew`. \
    Nor does a disk with old copies that is away: see `candor disk list` and `candor disk forget`. \
    See `candor status` and `candor incidents`, and try again";

/// The lists may be cut short. The counts never are. A database that has no active is left out.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Quarantine {
    pub mailbox_count: u64,
    pub page_count: u64,
    pub mailboxes: Vec<Mailbox>,
    pub pages: Vec<Page>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Mailbox {
    pub address: Address,
    pub database: DatabaseId,
    pub pages: Vec<PageId>,
    pub reason: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    pub database: DatabaseId,
    pub page: PageId,
    pub reason: String,
}

pub async fn show(State(admin): Shared) -> Result<Json<Quarantine>, ApiError> {
    let survey = admin.survey(std::time::Duration::MAX).await;
    if admin.may_lack_databases(&survey) {
        return Err(crate::status::MayLackDatabases(admin.host().me()).into());
    }
    Ok(Json(Quarantine::of(&survey, admin.host())))
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Consent {
    pub accept_data_loss: bool,
}

/// Answers with the lost pages of the database's directory. With consent, they have been given up.
pub async fn give_up_accounts(
    State(admin): Shared,
    Path(id): Path<u32>,
    body: Bytes,
) -> Result<Json<Vec<Page>>, ApiError> {
    let (database, Consent { accept_data_loss }) = (admin.database(id)?, parse_body(&body)?);
    if let Some(node) = admin.status().await.silent_sources(database).first() {
        let why =
            format!("node {node} may have the lost pages. Start it, or replace and remove it");
        return Err(ApiError::Misplaced(why));
    }
    let survey = Survey::of_database(admin.host(), database).await;
    let mut pages = Vec::new();
    for lost in survey.quarantine(database).iter().flat_map(|it| &it.pages) {
        // A new active may not have read the page yet.
        let (Some(Owner::Directory { from, .. }), Some(_)) = (&lost.owner, &lost.damage) else {
            continue;
        };
        let (page, from, reason) = (lost.page, from.clone(), page_reason(lost));
        if accept_data_loss {
            tracing::warn!("database {database}: asked to give up page {page}. {reason}");
            let change = Operation::Change(Change::GiveUpAccounts { page, from });
            match once_sources_answer(|| {
                admin.host().calls().ask_database(database, change.clone())
            })
            .await
            {
                Err(Refusal::Unavailable) => {
                    return Err(ApiError::Misplaced(AWAITS_SOURCES.into()));
                }
                answer => answer?,
            };
        }
        pages.push(Page {
            database,
            page,
            reason,
        });
    }
    Ok(Json(pages))
}

/// Repeats an order to give something up while the active says to try again.
pub async fn once_sources_answer<Asking: Future<Output = Result<Answer, Refusal>>>(
    ask: impl Fn() -> Asking,
) -> Result<Answer, Refusal> {
    let deadline = Instant::now() + SOURCES_PATIENCE;
    loop {
        match ask().await {
            Err(Refusal::Unavailable) if Instant::now() < deadline => sleep(ASK_AGAIN_DELAY).await,
            answer => return answer,
        }
    }
}

impl Quarantine {
    pub(crate) fn of(survey: &Survey, host: &Host) -> Self {
        let mut quarantine = Self::default();
        for database in host.layout().database_ids() {
            if let Some(report) = survey.quarantine(database) {
                quarantine.add(database, report);
            }
        }
        quarantine
    }

    fn add(&mut self, database: DatabaseId, report: &QuarantineReport) {
        self.mailbox_count += report.mailbox_count;
        self.page_count += report.page_count;
        let mailboxes = report.mailboxes.iter().map(|mailbox| Mailbox {
            address: mailbox.address.clone(),
            database,
            pages: mailbox.pages.clone(),
            reason: mailbox_reason(mailbox),
        });
        let room = MAX_LISTED - self.mailboxes.len();
        self.mailboxes.extend(mailboxes.take(room));
        let pages = report.pages.iter().map(|lost| Page {
            database,
            page: lost.page,
            reason: page_reason(lost),
        });
        let room = MAX_LISTED - self.pages.len();
        self.pages.extend(pages.take(room));
    }
}

fn mailbox_reason(mailbox: &QuarantinedMailbox) -> String {
    format!(
        "No reachable copy or log has a verified image of {} of its pages.",
        mailbox.page_count
    )
}

fn page_reason(lost: &LostPage) -> String {
    let source = "No reachable copy or log has a verified image";
    let cause = match &lost.damage {
        Some(damage) => format!("{source}, and on the active {damage}."),
        None => format!("{source}, and the active is reading its own."),
    };
    match &lost.owner {
        Some(owner) => format!("{cause} {owner}"),
        None => format!("{cause} Its owner is being looked for."),
    }
}
