//! Finds the orders that a forcing or a restore has undone, among those that lock somebody out or
//! hold mail: journal/safeguards.md.

mod asking;
mod completeness;
mod disputed_names;
mod files;
mod holds;
mod noting;
mod opening;
mod restored;
mod saving_first;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use candor_cluster::{Safeguard, SafeguardNote, Safeguards};
use candor_disk::DatabaseId;
use candor_mail::{
    Address, Answer, CommitPoint, Incarnation, Operation, Query, Refusal, UndoneHolds,
};
use candor_store::Epoch;
use tokio::sync::{Mutex, Semaphore, watch};

use crate::Host;
pub(crate) use asking::Ask;
pub use files::NotesFile;
pub(crate) use noting::safeguard_of;
pub use restored::{FindUndone, RestoredCopy, UndoneOrders};

/// From this level on, every node notes the orders that it takes.
pub const SAFEGUARDS_LEVEL: u64 = 5;

pub type NotesByDatabase = BTreeMap<DatabaseId, Safeguards>;

pub(crate) struct Notes {
    data_folder: PathBuf,
    /// Those that the coordinator does not have yet.
    unsaved: watch::Sender<NotesByDatabase>,
    /// What [`NotesFile::Unsaved`] holds. `None` until it has been read.
    on_disk: Mutex<Option<NotesByDatabase>>,
    /// Held while [`NotesFile::UndoneByRestore`] is changed.
    changing_undone: Mutex<()>,
    /// One for each order between its saving and its end.
    turns: Arc<Semaphore>,
    disputes: parking_lot::Mutex<disputed_names::KnownDisputes>,
    pub undone_holds: Arc<UndoneHolds>,
}

impl Notes {
    pub fn new(data_folder: &Path) -> Self {
        Self {
            data_folder: data_folder.into(),
            unsaved: Default::default(),
            on_disk: Default::default(),
            changing_undone: Default::default(),
            turns: Arc::new(Semaphore::new(saving_first::MAX_ORDERS_AT_ONCE)),
            disputes: Default::default(),
            undone_holds: Arc::default(),
        }
    }
}

pub(crate) async fn keep(host: Host) {
    tokio::join!(
        noting::keep_saving(&host),
        noting::keep_on_disk(&host),
        completeness::keep_renewing(&host),
        restored::keep_until_confirmed(&host),
        holds::keep_telling(&host),
        disputed_names::keep_logging(&host),
    );
}

impl Host {
    /// With those that no login needs to know of, since all wait.
    pub async fn all_undone_safeguards(&self, database: DatabaseId) -> Result<Safeguards, Refusal> {
        let mut undone = self.undone_safeguards(database).await?;
        if undone.further_parts > 0 {
            let further = self.0.coordinator.further_notes(database).await;
            undone
                .notes
                .extend(further.map_err(completeness::unavailable)?);
        }
        Ok(undone)
    }

    /// The orders that the log of a database in doubt lacks.
    pub async fn undone_safeguards(&self, database: DatabaseId) -> Result<Safeguards, Refusal> {
        let unsaved = self.unsaved_safeguards(database);
        let mut noted = self.saved_safeguards(database).await?;
        noted.merge(&unsaved);
        self.missing_from_log(database, noted).await
    }

    async fn missing_from_log(
        &self,
        database: DatabaseId,
        mut noted: Safeguards,
    ) -> Result<Safeguards, Refusal> {
        // The forcing has made notes of those that it may have undone.
        noted.begun.clear();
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

    /// Refuses while the address may lack an order that locked somebody out of it. `incarnation` is
    /// absent for a name that a rename has given to an account of another address.
    pub async fn require_no_undone_lockout(
        &self,
        address: &Address,
        incarnation: Option<Incarnation>,
    ) -> Result<(), Refusal> {
        let database = self.database_of(address);
        if !self.has_gone_back(database) || !self.are_accounts_in_doubt(database).await? {
            return Ok(());
        }
        let undone = self.undone_safeguards(database).await?;
        // Even an account that was added since may have got its old password, from a file or a restore.
        let locks_out = |it: &SafeguardNote| {
            it.account == address.as_str()
                && match it.safeguard {
                    Safeguard::LegalHold => false,
                    _ if it.safeguard.is_of_rename() => false,
                    Safeguard::Suspension if !it.is_for_name() => true,
                    _ => incarnation.is_some(),
                }
        };
        let is_older = incarnation.is_some_and(|it| {
            !it.is_in_first_timeline() || self.last_epoch(database).starts_timeline(it.created_in())
        });
        match undone.all_notes().any(locks_out) || is_older && !undone.dropped.is_empty() {
            true => Err(Refusal::AccountsInDoubt),
            false => Ok(()),
        }
    }

    /// Whether it has ever been forced or restored, as of this node's last call to it.
    pub fn has_gone_back(&self, database: DatabaseId) -> bool {
        self.last_epoch(database).starts_timeline(Epoch(0))
    }

    fn last_epoch(&self, database: DatabaseId) -> Epoch {
        self.route(database)
            .read(|it| it.epoch().max(it.confirmed().epoch))
    }

    pub async fn are_accounts_in_doubt(&self, database: DatabaseId) -> Result<bool, Refusal> {
        let query = Operation::Query(Query::AccountsConfirmed);
        match self.ask_database(database, query).await {
            Err(Refusal::AccountsInDoubt) => Ok(true),
            answer => answer.map(|_| false),
        }
    }
}
