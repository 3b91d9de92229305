//! Notes in the coordinator each order that locks somebody out or holds mail, and finds those that a
//! forcing has undone: journal/safeguards.md.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_cluster::{Safeguard, SafeguardNote, Safeguards};
use candor_disk::DatabaseId;
use candor_mail::{AccessEdit, Address, Answer, Change, CommitPoint, Incarnation, Operation};
use candor_mail::{Query, Refusal, Request, RetentionChange};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::Host;

const SAFEGUARDS_LEVEL: u64 = 5;
/// After this an order is answered, though its note is still to be saved.
const NOTE_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// The notes that the coordinator does not have yet.
pub(crate) type Unsaved = watch::Sender<BTreeMap<DatabaseId, Safeguards>>;

/// The safeguard that an operation is about, and whether it lifts it.
pub(crate) fn of(operation: &Operation) -> Option<(Safeguard, bool)> {
    let Operation::Change(change) = operation else {
        return None;
    };
    Some(match change {
        Change::SetPassword { .. } => (Safeguard::NewPassword, false),
        Change::EditAccess(AccessEdit::RevokeAppPassword { name }) => {
            (Safeguard::RevokedAppPassword(name.clone()), false)
        }
        Change::EditAccess(AccessEdit::Suspend) => (Safeguard::Suspension, false),
        Change::EditAccess(AccessEdit::Resume) => (Safeguard::Suspension, true),
        Change::DeleteAccount => (Safeguard::Deletion, false),
        Change::Retention(RetentionChange::PlaceHold) => (Safeguard::LegalHold, false),
        Change::Retention(RetentionChange::ReleaseHold) => (Safeguard::LegalHold, true),
        _ => return None,
    })
}

impl Host {
    /// It does not wait for a coordinator that is away, since nothing may hold such an order up.
    pub(crate) async fn note_safeguard(
        &self,
        database: DatabaseId,
        request: &Request,
        committed: CommitPoint,
    ) {
        let order = of(&request.operation).filter(|_| self.level() >= SAFEGUARDS_LEVEL);
        let Some((safeguard, is_lifted)) = order else {
            return;
        };
        let note = SafeguardNote {
            account: request.account.to_string(),
            safeguard,
            is_lifted,
            commit: (committed.epoch, committed.position),
        };
        let new = Safeguards {
            notes: vec![note.clone()],
            dropped: Vec::new(),
        };
        let unsaved = &self.0.unsaved_safeguards;
        unsaved.send_modify(|all| all.entry(database).or_default().merge(&new));
        if self.0.coordinator.is_reachable() {
            let mut unsaved = unsaved.subscribe();
            let saved = unsaved.wait_for(|all| {
                all.get(&database)
                    .is_none_or(|it| !it.notes.contains(&note))
            });
            _ = timeout(NOTE_TIMEOUT, saved).await;
        }
    }

    /// The noted orders that the database's log lacks.
    pub async fn undone_safeguards(&self, database: DatabaseId) -> Result<Safeguards, Refusal> {
        if self.level() < SAFEGUARDS_LEVEL {
            return Ok(Safeguards::default());
        }
        let unsaved = self.0.unsaved_safeguards.borrow().get(&database).cloned();
        let saved = self.0.coordinator.safeguards(database).await;
        let mut noted = saved.or(Err(Refusal::Unavailable))?;
        noted.merge(&unsaved.unwrap_or_default());
        let point = |&(epoch, position): &_| CommitPoint { epoch, position };
        let commits = (noted.notes.iter().map(|it| &it.commit)).chain(&noted.dropped);
        let query = Operation::Query(Query::MissingCommits(commits.map(point).collect()));
        let Answer::MissingCommits(missing) = self.ask_database(database, query).await? else {
            return Err(Refusal::Unavailable);
        };
        (noted.notes).retain(|it| !it.is_lifted && missing.contains(&point(&it.commit)));
        noted.dropped.retain(|it| missing.contains(&point(it)));
        Ok(noted)
    }

    /// Refuses while the account may lack an order that locked somebody out of it.
    pub async fn require_no_undone_lockout(
        &self,
        account: &Address,
        incarnation: Incarnation,
    ) -> Result<(), Refusal> {
        if incarnation.is_in_first_timeline() && incarnation.timeline().0 == 0 {
            // Its database has never been forced or restored.
            return Ok(());
        }
        let (database, query) = (self.database_of(account), Query::AccountsConfirmed);
        match self.ask_database(database, Operation::Query(query)).await {
            Err(Refusal::AccountsInDoubt) => {}
            answer => return answer.map(drop),
        }
        let undone = self.undone_safeguards(database).await?;
        let is_added_since = incarnation.is_in_first_timeline();
        let locks_out = |it: &SafeguardNote| {
            it.account == account.as_str()
                && match it.safeguard {
                    Safeguard::LegalHold => false,
                    Safeguard::Suspension => true,
                    _ => !is_added_since,
                }
        };
        match undone.notes.iter().any(locks_out) || !(is_added_since || undone.dropped.is_empty()) {
            true => Err(Refusal::AccountsInDoubt),
            false => Ok(()),
        }
    }
}

pub(crate) async fn save_notes(host: Host) {
    let (unsaved, coordinator) = (&host.0.unsaved_safeguards, &host.0.coordinator);
    let mut changes = unsaved.subscribe();
    while let Ok(all) = (changes.wait_for(|it| !it.is_empty()).await).map(|it| it.clone()) {
        for (database, notes) in all {
            let saving = coordinator.change_safeguards(database, |it| it.merge(&notes));
            if saving.await.is_err() {
                sleep(RETRY_PAUSE).await;
                continue;
            }
            unsaved.send_modify(|all| {
                all.entry(database).or_default().remove(&notes);
                all.retain(|_, left| *left != Safeguards::default());
            });
        }
    }
}
