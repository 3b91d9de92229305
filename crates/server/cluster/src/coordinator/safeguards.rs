//! The newest orders of each database that a forcing must not undo in silence: journal/safeguards.md.
//!
//! ```text
//! /candor/<cluster id>/safeguards/<number>  {"format":1,"safeguards":{"notes":[{"account":"ann@x",..}],"dropped":[..]}}
//! /candor/<cluster id>/safeguards/<number>-<part>  The same, for the further notes of a restore.
//! ```

use candor_disk::DatabaseId;
use candor_store::{Epoch, Position};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::client::CALL_TIMEOUT;
use super::records::Record;
use super::{BegunOrder, Coordinator, CoordinatorError, DomainLimits, UnbrokenRun};

const MAX_NOTES: usize = 64;
const MAX_HOLDERS: usize = 64;
const MAX_INHERITED_NOTES: usize = 4 * MAX_NOTES;
const MAX_DROPPED_EPOCHS: usize = 16;

/// Stands for the account in a note that is for a whole database. It is no address.
pub const EVERY_ACCOUNT: &str = "*";

/// A log that reaches this position in this epoch has the order.
pub type Commit = (Epoch, Position);

const BEFORE_RESTORE: Commit = (Epoch(0), Position(u64::MAX));

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Safeguard {
    NewPassword,
    RevokedAppPassword(String),
    Suspension,
    Deletion,
    LegalHold,
    /// The account has given up this name, which may be another person's by now.
    GivenUpName(String),
    /// Level 6. The account was renamed to this.
    NewName(String),
    /// Level 6. The note's address became the name of the account with this first address.
    TakenBy(String),
    /// A restore could not tell what became of the account afterwards.
    Unknown,
    /// Level 7. Its script was switched off, and its outbox stopped.
    ScriptOff,
    /// Level 7. The message with this order was withdrawn. Its note is for [`EVERY_ACCOUNT`].
    Withdrawal(String),
    /// Level 7. The note's address has led there since. Each timeline keeps its own last one.
    LeadsTo(Holder),
}

/// Who gets the mail of an address. A number is the id of an account.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Holder {
    Nobody,
    Account(u64),
    /// With that account's first address.
    AliasOf(String, u64),
    /// An account that `user restore` has made or filled, and the deleted one whose mail it got.
    Revived(u64, u64),
}

impl Holder {
    /// Whether this is that account, or the same person's by a restore.
    pub fn is_account(&self, id: u64) -> bool {
        match *self {
            Self::Account(it) => it == id,
            Self::Revived(it, from) => it == id || from == id,
            Self::Nobody | Self::AliasOf(..) => false,
        }
    }
}

impl Safeguard {
    /// A rename locks nobody out. Confirming the accounts repeats it.
    pub fn is_of_rename(&self) -> bool {
        matches!(self, Self::NewName(_) | Self::TakenBy(_))
    }

    /// Whether this order also does all that an earlier one of another kind did.
    fn covers(&self, earlier: &Self) -> bool {
        matches!(
            (self, earlier),
            (Self::NewPassword, Self::RevokedAppPassword(_))
                | (Self::NewName(_), Self::NewName(_))
                | (Self::TakenBy(_), Self::TakenBy(_))
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SafeguardNote {
    /// Its first address.
    pub account: String,
    pub safeguard: Safeguard,
    /// The order resumed or restored the account, or released the hold.
    pub is_lifted: bool,
    pub commit: Commit,
    /// Of an account that had been renamed. In a note for the name itself, it equals `account`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
}

impl SafeguardNote {
    /// No log has its commit, and every order of the restored cluster is later.
    pub fn undone_by_restore(account: String, safeguard: Safeguard) -> Self {
        Self {
            account,
            safeguard,
            is_lifted: false,
            commit: BEFORE_RESTORE,
            name: None,
        }
    }

    /// The same order, for an account that is added anew under that name.
    pub fn for_name(&self) -> Option<Self> {
        Some(Self {
            account: self.name.clone()?,
            ..self.clone()
        })
    }

    pub fn is_for_name(&self) -> bool {
        self.name.as_ref() == Some(&self.account)
    }

    pub(super) fn replaces(&self, earlier: &Self) -> bool {
        self.is_of_kind(earlier)
            || (self.account == earlier.account && self.safeguard.covers(&earlier.safeguard))
    }

    pub fn holder(&self) -> Option<&Holder> {
        match &self.safeguard {
            Safeguard::LeadsTo(holder) => Some(holder),
            _ => None,
        }
    }

    pub(super) fn is_undone_by_restore(&self) -> bool {
        self.commit == BEFORE_RESTORE
    }

    pub(super) fn is_of_later_timeline(&self, other: &Self) -> bool {
        self.commit.0.starts_timeline(other.commit.0)
    }

    /// A record has only the last note of each kind.
    fn is_of_kind(&self, other: &Self) -> bool {
        self.account == other.account
            && match self.holder().and(other.holder()) {
                Some(_) => !self.is_of_later_timeline(other) && !other.is_of_later_timeline(self),
                None => self.safeguard == other.safeguard,
            }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Safeguards {
    /// The last of each account and kind. The orders come oldest first, and then the holders.
    pub notes: Vec<SafeguardNote>,
    /// An order up to one of these commits may have no note. There is at most one for each epoch.
    pub dropped: Vec<Commit>,
    /// While this lasts, each later order gets a note before it is confirmed.
    #[serde(default)]
    pub complete_during: Option<UnbrokenRun>,
    /// Orders that a forcing has undone under another database or address. No log here has their commits.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub inherited: Vec<SafeguardNote>,
    /// How many other records have the notes of a restore that did not fit into this one.
    #[serde(default)]
    pub further_parts: usize,
    /// Level 6.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub begun: Vec<BegunOrder>,
    /// Level 6. The database may have forgotten accounts unseen, with UIDVALIDITYs up to this one.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub forgotten_validities: u32,
    /// Level 7. Only in what a restore hands in. The coordinator keeps them in the domains' own records.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub domain_limits: Vec<(String, DomainLimits)>,
    /// Only beside undone orders: the notes of holders that the log has.
    #[serde(skip)]
    pub kept_holders: Vec<SafeguardNote>,
}

fn is_zero(number: &u32) -> bool {
    *number == 0
}

impl Record for Safeguards {
    const NAME: &str = "safeguards";
}

impl Safeguards {
    /// They must fit into one value in etcd.
    const MAX_UNDONE_BY_RESTORE: usize = 512;

    /// For a database that may lack any order. No log has this commit.
    pub fn unknown() -> Self {
        Self {
            dropped: vec![(Epoch(u32::MAX), Position(u64::MAX))],
            ..Self::default()
        }
    }

    /// Whether the coordinator still has every note that it was given since the record was renewed.
    pub fn is_remembered_in(&self, run: UnbrokenRun) -> bool {
        self.complete_during.is_some_and(|it| it.nonce == run.nonce)
    }

    /// Notes may come late or twice. The later commit wins.
    pub fn merge(&mut self, other: &Self) {
        self.further_parts = self.further_parts.max(other.further_parts);
        self.forgotten_validities = self.forgotten_validities.max(other.forgotten_validities);
        for new in &other.notes {
            self.inherited.retain(|it| !new.replaces(it));
            match self.notes.iter_mut().find(|it| it.is_of_kind(new)) {
                Some(old) if old.commit > new.commit => {}
                Some(old) if old.commit == new.commit && old.name > new.name => {}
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
        let newest = self.notes.last().cloned();
        let mut groups = [
            Self::MAX_UNDONE_BY_RESTORE,
            MAX_NOTES,
            MAX_HOLDERS,
            MAX_HOLDERS,
        ]
        .map(|limit| (Vec::new(), limit));
        for note in self.notes.drain(..) {
            // New addresses push out no lockout, and those that are added again none that a forcing has undone.
            let group = match (note.holder(), &newest) {
                _ if note.is_undone_by_restore() => 0,
                (None, _) => 1,
                (_, Some(newest)) if newest.is_of_later_timeline(&note) => 2,
                _ => 3,
            };
            groups[group].0.push(note);
        }
        for (mut notes, limit) in groups {
            let oldest = ..notes.len().saturating_sub(limit);
            (self.dropped).extend(notes.drain(oldest).map(|it| it.commit));
            self.notes.append(&mut notes);
        }
        if !self.merge_begun(other) {
            self.dropped.extend(Self::unknown().dropped);
        }
        self.dropped.extend(&other.dropped);
        self.dropped.sort_by(|one, other| other.cmp(one));
        self.dropped.dedup_by_key(|it| it.0);
        self.dropped.truncate(MAX_DROPPED_EPOCHS);
    }

    pub fn inherit(&mut self, undone: &Self) {
        self.inherited.retain(|it| !undone.notes.contains(it));
        self.inherited.extend(undone.notes.iter().cloned());
        let excess = self.inherited.len().saturating_sub(MAX_INHERITED_NOTES);
        self.inherited.drain(..excess);
        if excess > 0 || !undone.dropped.is_empty() {
            self.merge(&Self::unknown());
        }
    }

    pub fn all_notes(&self) -> impl Iterator<Item = &SafeguardNote> {
        self.notes.iter().chain(&self.inherited)
    }

    pub fn remove(&mut self, other: &Self) {
        self.further_parts = self.further_parts.saturating_sub(other.further_parts);
        self.inherited.retain(|it| !other.inherited.contains(it));
        self.notes.retain(|it| !other.notes.contains(it));
        self.begun.retain(|it| !other.begun.contains(it));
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
        self.change_notes(self.safeguards_key(database), change)
            .await
    }

    /// Saves what a restore has undone, however much that is. A repeat changes nothing.
    pub async fn note_restore(
        &self,
        database: DatabaseId,
        mut undone: Safeguards,
    ) -> Result<(), CoordinatorError> {
        let run = self.present_run().await?;
        self.restore_domains(&undone.domain_limits).await?;
        if undone.notes.len() > Safeguards::MAX_UNDONE_BY_RESTORE {
            let excess = undone.notes.split_off(Safeguards::MAX_UNDONE_BY_RESTORE);
            for part in excess.chunks(Safeguards::MAX_UNDONE_BY_RESTORE) {
                let key = self.part_key(database, undone.further_parts);
                self.change_notes(key, |it| it.notes = part.to_vec())
                    .await?;
                undone.further_parts += 1;
            }
        }
        let note = |noted: &mut Safeguards| {
            if !noted.is_remembered_in(run) {
                noted.merge(&undone);
                // No run has this term, so later orders count as noted only from the next renewal on.
                noted.complete_during = Some(UnbrokenRun {
                    raft_term: u64::MAX,
                    ..run
                });
            }
        };
        self.change_safeguards(database, note).await
    }

    /// The notes that did not fit into the record, but for those whose order it shows to be repeated.
    pub async fn further_notes(
        &self,
        database: DatabaseId,
    ) -> Result<Vec<SafeguardNote>, CoordinatorError> {
        let (first, mut notes) = (self.safeguards(database).await?, Vec::new());
        for part in 0..first.further_parts {
            let (stored, _) =
                (self.transact_record::<Safeguards>(self.part_key(database, part), None)).await?;
            notes.extend(stored.unwrap_or_default().notes);
        }
        let later = Vec::from_iter(first.notes.iter().filter(|it| it.commit != BEFORE_RESTORE));
        notes.retain(|old| !later.iter().any(|it| it.replaces(old)));
        Ok(notes)
    }

    fn part_key(&self, database: DatabaseId, part: usize) -> String {
        format!("{}-{part}", self.safeguards_key(database))
    }

    async fn change_notes(
        &self,
        key: String,
        change: impl Fn(&mut Safeguards),
    ) -> Result<(), CoordinatorError> {
        let (deadline, mut swap) = (Instant::now() + 2 * CALL_TIMEOUT, None);
        while Instant::now() < deadline {
            let (stored, bytes) = (self.transact_record(key.clone(), swap)).await?;
            let stored: Safeguards = stored.unwrap_or_default();
            let mut changed = stored.clone();
            change(&mut changed);
            changed.forget_older_ended_orders();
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
            name: None,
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
