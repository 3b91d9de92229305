//! What the last walks of a database have found. It is saved in the archive, so that a failover repeats
//! no check, and so that a flush and a restore know what the archive has. It never frees a page.

use std::time::Duration;

use candor_disk::DatabaseId;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::fill::Fill;
use crate::holders::Identity;
use crate::{Census, ColdMail, Fault, Findings, Halt, Role};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// If nothing but its time has changed.
const MIN_SAVING_INTERVAL_SECONDS: u64 = 60;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Note {
    pub count: Option<Count>,
    pub walked_unix_seconds: u64,
    /// These four are of the last full check.
    pub scope: Scope,
    pub checked_unix_seconds: Option<u64>,
    pub ended_unix_seconds: u64,
    pub findings: Findings,
    pub fill: Fill,
}

/// Of the last walk that came to its end.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Count {
    pub census: Census,
    /// Some mail could not be listed.
    pub has_gaps: bool,
    /// It holds only while these stay the same. An archive from a backup has an old count.
    pub archive: Option<u64>,
    pub accounts: Option<String>,
}

/// A check holds only while all this stays the same. So a new holder is filled at once.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Scope {
    pub holders: Identity,
    /// See [`crate::standing::Standing`]. Absent until the database has been asked.
    pub accounts: Option<String>,
}

impl Note {
    pub fn valid_check(&self, scope: &Scope) -> Option<u64> {
        (self.checked_unix_seconds).filter(|_| self.scope == *scope)
    }

    pub fn valid_count(&self, scope: &Scope) -> Option<&Count> {
        let holds =
            |it: &&Count| it.archive == scope.holders.archive && it.accounts == scope.accounts;
        self.count.as_ref().filter(holds)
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

    /// Without one that can be read, all is due.
    pub async fn load(cold: &ColdMail, database: DatabaseId) -> Result<Self, Halt> {
        let holders = &cold.0.holders;
        let Some(archive) = holders.of(Role::Archive) else {
            return Ok(Self::default());
        };
        // Before and after, since every note seems to be missing under a bare mount point.
        holders.confirm_archive().await.map_err(Halt::Holder)?;
        let reading = answer(archive.read(name(cold, database), 0, None)).await;
        holders.confirm_archive().await.map_err(Halt::Holder)?;
        let mut note = match reading {
            Ok(bytes) => serde_json::from_slice(&bytes).unwrap_or_default(),
            Err(Fault::Missing | Fault::Damaged) => Self::default(),
            Err(fault) => return Err(archive.halt(&fault)),
        };
        // It does not name the lost messages.
        note.checked_unix_seconds
            .take_if(|_| note.findings.unrepairable > 0);
        Ok(note)
    }

    /// It needs no cold store.
    pub async fn save(&self, cold: &ColdMail, database: DatabaseId) -> Result<(), Halt> {
        let holders = &cold.0.holders;
        let Some(archive) = holders.of(Role::Archive) else {
            return Ok(());
        };
        holders.confirm_archive().await.map_err(Halt::Holder)?;
        let bytes = serde_json::to_vec(self).expect("it has only numbers and text");
        let written = answer(archive.write(name(cold, database), bytes.into())).await;
        written.map_err(|fault| archive.halt(&fault))
    }
}

async fn answer<T>(request: impl Future<Output = Result<T, Fault>>) -> Result<T, Fault> {
    let answer = timeout(REQUEST_TIMEOUT, request).await;
    answer.unwrap_or_else(|_| Err(Fault::Unreachable("it does not answer".to_owned())))
}

pub(crate) fn folder(cluster: [u8; 16]) -> String {
    format!("cold-walks/{}", hex::encode(cluster))
}

fn name(cold: &ColdMail, database: DatabaseId) -> String {
    format!("{}/db{database}", folder(cold.0.cluster))
}
