//! The newest orders of each database that a forcing must not undo in silence: journal/safeguards.md.
//!
//! ```text
//! /candor/<cluster id>/safeguards/<number>  {"format":1,"safeguards":{"notes":[{"account":"ann@x",..}],"dropped":[..]}}
//! ```

use candor_disk::DatabaseId;
use candor_store::{Epoch, Position};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::client::CALL_TIMEOUT;
use super::records::Record;
use super::{Coordinator, CoordinatorError, UnbrokenRun};

const MAX_NOTES: usize = 64;
const MAX_DROPPED_EPOCHS: usize = 16;

/// A log that reaches this position in this epoch has the order.
pub type Commit = (Epoch, Position);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Safeguard {
    NewPassword,
    RevokedAppPassword(String),
    Suspension,
    Deletion,
    LegalHold,
    /// A restore could not tell what became of the account afterwards.
    Unknown,
}

impl Safeguard {
    /// Whether this order also does all that an earlier one of another kind did.
    fn covers(&self, earlier: &Self) -> bool {
        matches!(
            (self, earlier),
            (
                Self::NewPassword | Self::Deletion,
                Self::RevokedAppPassword(_)
            ) | (Self::Deletion, Self::Suspension)
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SafeguardNote {
    /// Its first address.
    pub account: String,
    pub safeguard: Safeguard,
    /// The order resumed the account, or released the hold.
    pub is_lifted: bool,
    pub commit: Commit,
}

impl SafeguardNote {
    /// No log has its commit, and every order of the restored cluster is later.
    pub fn undone_by_restore(account: String, safeguard: Safeguard) -> Self {
        Self {
            account,
            safeguard,
            is_lifted: false,
            commit: (Epoch(0), Position(u64::MAX)),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Safeguards {
    /// The last of each account and kind, oldest first.
    pub notes: Vec<SafeguardNote>,
    /// An order up to one of these commits may have no note. There is at most one for each epoch.
    pub dropped: Vec<Commit>,
    /// While this lasts, each later order gets a note before it is confirmed.
    #[serde(default)]
    pub complete_during: Option<UnbrokenRun>,
}

impl Record for Safeguards {
    const NAME: &str = "safeguards";
}

impl Safeguards {
    /// For a database that may lack any order. No log has this commit.
    pub fn unknown() -> Self {
        Self {
            dropped: vec![(Epoch(u32::MAX), Position(u64::MAX))],
            ..Self::default()
        }
    }

    /// Notes may come late or twice. The later commit wins.
    pub fn merge(&mut self, other: &Self) {
        for new in &other.notes {
            let is_same = |it: &&mut SafeguardNote| {
                it.account == new.account && it.safeguard == new.safeguard
            };
            match self.notes.iter_mut().find(is_same) {
                Some(old) if old.commit > new.commit => {}
                Some(old) => old.clone_from(new),
                None => self.notes.push(new.clone()),
            }
        }
        let all = self.notes.clone();
        self.notes.retain(|old| {
            let mut later =
                (all.iter()).filter(|it| it.commit > old.commit && it.account == old.account);
            !later.any(|it| it.safeguard.covers(&old.safeguard))
        });
        self.notes.sort_by_key(|it| it.commit);
        let oldest = ..self.notes.len().saturating_sub(MAX_NOTES);
        (self.dropped).extend(self.notes.drain(oldest).map(|it| it.commit));
        self.dropped.extend(&other.dropped);
        self.dropped.sort_by(|one, other| other.cmp(one));
        self.dropped.dedup_by_key(|it| it.0);
        self.dropped.truncate(MAX_DROPPED_EPOCHS);
    }

    pub fn remove(&mut self, other: &Self) {
        self.notes.retain(|it| !other.notes.contains(it));
        self.dropped.retain(|it| !other.dropped.contains(it));
    }
}

impl Coordinator {
    pub async fn safeguards(&self, database: DatabaseId) -> Result<Safeguards, CoordinatorError> {
        let (stored, _) = (self.transact_record(self.safeguards_key(database), None)).await?;
        Ok(stored.unwrap_or_default())
    }

    /// Making the change twice must give the same as making it once.
    pub async fn change_safeguards(
        &self,
        database: DatabaseId,
        change: impl Fn(&mut Safeguards),
    ) -> Result<(), CoordinatorError> {
        let (deadline, mut swap) = (Instant::now() + 2 * CALL_TIMEOUT, None);
        while Instant::now() < deadline {
            let (stored, bytes) =
                (self.transact_record(self.safeguards_key(database), swap)).await?;
            let stored: Safeguards = stored.unwrap_or_default();
            let mut changed = stored.clone();
            change(&mut changed);
            if changed == stored {
                self.news().notify_one();
                return Ok(());
            }
            swap = Some((bytes, changed));
        }
        Err(CoordinatorError::unavailable("others keep changing it"))
    }

    fn safeguards_key(&self, database: DatabaseId) -> String {
        (self.keys()).other(&format!("{}/{database}", Safeguards::NAME))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn suspension(account: u64, is_lifted: bool, position: u64) -> Safeguards {
        let note = SafeguardNote {
            account: format!("user{account}@example.org"),
            safeguard: Safeguard::Suspension,
            is_lifted,
            commit: (Epoch(3), Position(position)),
        };
        Safeguards {
            notes: vec![note],
            ..Safeguards::default()
        }
    }

    #[test]
    fn a_late_note_of_an_earlier_order_changes_nothing() {
        let mut noted = suspension(1, false, 200);
        noted.merge(&suspension(1, true, 100));
        assert_eq!(noted, suspension(1, false, 200));
    }

    #[test]
    fn the_oldest_notes_leave_only_their_last_commit() {
        let mut noted = Safeguards::default();
        for number in 1..=MAX_NOTES as u64 + 10 {
            noted.merge(&suspension(number, false, number));
        }
        assert_eq!(noted.notes.len(), MAX_NOTES);
        assert_eq!(noted.dropped, [(Epoch(3), Position(10))]);
    }
}
