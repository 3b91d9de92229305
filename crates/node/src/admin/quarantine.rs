//! `GET /v1/quarantine`: the pages that no source can supply, and the mailboxes that need them.

use axum::Json;
use axum::extract::State;
use candor_disk::DatabaseId;
use candor_mail::{Address, LostPage, QuarantineReport, QuarantinedMailbox};
use candor_store::PageId;
use serde::{Deserialize, Serialize};

use super::Shared;
use super::status::Survey;

/// The most mailboxes, and the most pages, in one answer.
const MAX_LISTED: usize = 4096;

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

pub async fn show(State(admin): Shared) -> Json<Quarantine> {
    let layout = admin.host().layout();
    let survey = Survey::take(admin.host(), &admin.host().nodes()).await;
    let mut quarantine = Quarantine::default();
    for database in layout.database_ids() {
        if let Some(report) = survey.quarantine(database) {
            quarantine.add(database, report);
        }
    }
    Json(quarantine)
}

impl Quarantine {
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
