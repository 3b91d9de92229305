//! A node's work on the archive that belongs to no one database. What keeps failing shows in the
//! status of each database that the node uploads.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::{ArchiveError, History, Result};

/// A chore is a problem once two of its tries have failed this far apart, and none between has succeeded.
const REPORT_AFTER: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Chore {
    Marks,
    Secret,
    Domains,
    NewHistories,
    Remnants,
}

pub(crate) struct Failure {
    since: Instant,
    /// Set once it has lasted.
    problem: Option<String>,
}

pub(crate) type Failures = BTreeMap<Chore, Failure>;

impl Chore {
    fn consequence(self) -> &'static str {
        match self {
            Self::Marks => "its marks cannot be saved, so no recent time can be restored",
            Self::Secret => "its label cannot be given the new peer_secret",
            Self::Domains => "it lacks the domains' limits",
            Self::NewHistories => "clusters that were restored from it cannot be noted",
            Self::Remnants => "its remnants cannot be counted",
        }
    }
}

impl History {
    /// Call it after each try. Returns whether that succeeded.
    pub fn note_chore<T>(&self, chore: Chore, outcome: &Result<T>) -> bool {
        let mut failures = self.0.failed_chores.lock();
        let Err(error) = outcome else {
            if failures
                .remove(&chore)
                .is_some_and(|it| it.problem.is_some())
            {
                tracing::info!(
                    "this problem of the archive has ended: {}",
                    chore.consequence()
                );
            }
            return true;
        };
        // Marks are tried most often. If they fail too, the rest would only outlast the cause.
        if chore == Chore::Marks {
            failures.retain(|&it, _| it == chore);
        } else if failures.contains_key(&Chore::Marks) {
            return false;
        }
        let failure = failures.entry(chore).or_insert_with(|| Failure {
            since: Instant::now(),
            problem: None,
        });
        // No archive has been begun, or it has just been given another id. The uploaders tell that.
        if matches!(error, ArchiveError::NotUploading) {
            (failure.since, failure.problem) = (Instant::now(), None);
        } else if failure.since.elapsed() >= REPORT_AFTER {
            let problem = format!("{}: {error}", chore.consequence());
            if failure.problem.replace(problem.clone()).is_none() {
                tracing::warn!("the archive has a problem: {problem}. This is tried again");
            }
        }
        false
    }

    pub(crate) fn problem_with_chores(&self) -> Option<String> {
        let failures = self.0.failed_chores.lock();
        failures.values().find_map(|it| it.problem.clone())
    }
}
