//! What the last walks of a database have found. It is saved in the archive, so that a failover repeats
//! no check. It is only a hint: a wrong one can put a check off by one period, and never frees a page.

use std::future::ready;
use std::time::Duration;

use candor_archive::{ArchiveError, History};
use candor_disk::DatabaseId;
use candor_mail::{Address, Answer, Operation, Query, Refusal};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{Census, ColdMail, Databases, Fault, Findings, Halt, Role};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
const NOTES_AT_ONCE: usize = 32;
/// If nothing but its time has changed.
const MIN_SAVING_INTERVAL_SECONDS: u64 = 60;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Note {
    pub census: Option<Census>,
    pub walked_unix_seconds: u64,
    /// These three are of the last full check.
    pub scope: Scope,
    pub checked_unix_seconds: Option<u64>,
    pub findings: Findings,
    /// For a restore, which has no other way to know. It is set as the note is saved.
    pub archive_lacks_objects: bool,
}

/// A check holds only while all this stays the same. So a new holder is filled at once.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Scope {
    store: String,
    archive: Option<u64>,
    /// From [`accounts_of`]. Absent until the database has been asked.
    accounts: Option<String>,
}

impl Scope {
    pub fn new(cold: &ColdMail, accounts: Option<String>) -> Self {
        Self {
            store: cold.0.holders.store_identity(),
            archive: cold.0.holders.archive_id(),
            accounts,
        }
    }
}

/// It changes when a handover or a forcing may have brought records that no walk of the database has met.
pub(crate) async fn accounts_of(
    databases: &impl Databases,
    database: DatabaseId,
) -> Result<String, Halt> {
    let (anyone, query) = (Address::anyone(), Operation::Query(Query::Slots));
    let refused = |why| Halt::Refused("its slots".to_owned(), why);
    let reply = databases.ask(database, &anyone, query).await;
    let Answer::Slots(report) = reply.map_err(refused)?.answer else {
        return Err(refused(Refusal::Unavailable));
    };
    let slots = (report.timeline, report.table.map(|it| it.runs));
    let bytes = serde_json::to_vec(&slots).expect("it has only numbers");
    Ok(blake3::hash(&bytes).to_hex()[..32].to_owned())
}

impl Note {
    pub fn valid_check(&self, scope: &Scope) -> Option<u64> {
        (self.checked_unix_seconds).filter(|_| self.scope == *scope)
    }

    /// Whether the present archive is known to have been given the database's objects.
    pub fn is_archive_filled(&self, scope: &Scope) -> bool {
        self.census.is_some_and(|it| it.messages == 0)
            || scope.archive.is_some() && self.scope.archive == scope.archive
    }

    pub fn is_worth_saving_after(&self, before: &Self) -> bool {
        let walked_unix_seconds = before.walked_unix_seconds;
        self.walked_unix_seconds.abs_diff(walked_unix_seconds) >= MIN_SAVING_INTERVAL_SECONDS
            || *before
                != Self {
                    walked_unix_seconds,
                    ..self.clone()
                }
    }

    /// Without one that can be read, all is due. `None` if the archive does not answer.
    pub async fn load(cold: &ColdMail, database: DatabaseId) -> Option<Self> {
        let Some(archive) = cold.0.holders.of(Role::Archive) else {
            return Some(Self::default());
        };
        let reading = archive.read(name(cold, database), 0, None);
        let mut note = match timeout(REQUEST_TIMEOUT, reading).await.ok()? {
            Ok(bytes) => serde_json::from_slice(&bytes).unwrap_or_default(),
            Err(Fault::Missing | Fault::Damaged) => Self::default(),
            Err(Fault::Unreachable(_)) => return None,
        };
        // It does not name the lost messages.
        note.checked_unix_seconds
            .take_if(|_| note.findings.unrepairable > 0);
        Some(note)
    }

    pub async fn save(&self, cold: &ColdMail, database: DatabaseId) -> Result<(), Halt> {
        let Some(archive) = cold.0.holders.of(Role::Archive) else {
            return Ok(());
        };
        let note = Self {
            archive_lacks_objects: !self.is_archive_filled(&Scope::new(cold, None)),
            ..self.clone()
        };
        let bytes = serde_json::to_vec(&note).expect("it has only numbers and text");
        let writing = archive.write(name(cold, database), bytes.into());
        let why = match timeout(REQUEST_TIMEOUT, writing).await {
            Ok(Ok(())) => return Ok(()),
            Ok(Err(fault)) => fault.to_string(),
            Err(_) => "it does not answer".to_owned(),
        };
        Err(Halt::Holder(format!("{} fails: {why}", archive.name())))
    }
}

/// Whether the archive was still being given the objects of some database, when the cluster last wrote to it.
pub async fn is_archive_unfilled(history: &History) -> Result<bool, ArchiveError> {
    let bucket = history.bucket();
    let folder = &folder(history.description().cluster_id);
    let mut notes = bucket.list_many(folder).await?;
    notes.retain(|it| {
        it.strip_prefix("db")
            .is_some_and(|it| it.parse::<u32>().is_ok())
    });
    // A note that cannot be read leaves the doubt, and must not stop a restore.
    let may_lack = |name: String| async move {
        let name = format!("{folder}/{name}");
        let bytes = bucket.get_part(&name, 0, None).await.unwrap_or_default();
        serde_json::from_slice::<Note>(&bytes).map_or(true, |it| it.archive_lacks_objects)
    };
    let answers = stream::iter(notes)
        .map(may_lack)
        .buffer_unordered(NOTES_AT_ONCE);
    Ok(answers.any(ready).await)
}

fn folder(cluster: [u8; 16]) -> String {
    format!("cold-walks/{}", hex::encode(cluster))
}

fn name(cold: &ColdMail, database: DatabaseId) -> String {
    format!("{}/db{database}", folder(cold.0.cluster))
}
