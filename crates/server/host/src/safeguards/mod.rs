//! Finds the orders that a forcing or a restore has undone: journal/safeguards.md. The list may lack some, so
//! nothing opens by it: all waits for the operator. This gathers the facts, and `candor_cluster`'s `order_rules` decides.

mod asking;
mod files;
mod forgetting;
mod noting;
mod opening;
mod renewal;
mod restored;
mod saving_first;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use candor_cluster::{Safeguards, UnbrokenRun};
use candor_disk::DatabaseId;
use candor_mail::{
    Answer, CommitPoint, OPERATORS_WORD_LEVEL, Operation, Query, Refusal, UndoneHolds,
};
use candor_store::Epoch;
use tokio::sync::{Mutex, Semaphore, watch};

use crate::commit_notes::CommitNotes;
use crate::copies::Copies;
use crate::node_state::NodeState;
use crate::peers::Peers;
use crate::router::Calls;
pub(crate) use asking::Ask;
pub use files::NotesFile;
pub(crate) use noting::safeguard_of;
pub use opening::undone_by_restore_in;
pub use restored::{FindUndone, RestoredCopy, UndoneOrders};
pub use saving_first::SavedOrder;

pub type NotesByDatabase = BTreeMap<DatabaseId, Safeguards>;

/// Notes the orders that lock somebody out or hold mail, and finds those that were undone.
pub struct OrderNotes {
    pub(crate) node: Arc<NodeState>,
    pub(crate) peers: Arc<Peers>,
    pub(crate) copies: Arc<Copies>,
    pub(crate) calls: Arc<Calls>,
    pub(crate) commit_notes: Arc<CommitNotes>,
    pub(crate) notes: Notes,
}

pub(crate) struct Notes {
    data_folder: PathBuf,
    /// Those that the coordinator does not have yet.
    unsaved: watch::Sender<NotesByDatabase>,
    /// What [`NotesFile::Unsaved`] holds. `None` until it has been read.
    on_disk: Mutex<Option<NotesByDatabase>>,
    /// The coordinator's, as this process first saw it.
    first_run: OnceLock<UnbrokenRun>,
    /// Held while [`NotesFile::UndoneByRestore`] is changed.
    changing_undone: Mutex<()>,
    /// One for each order between its saving and its end.
    turns: Arc<Semaphore>,
    pub undone_holds: Arc<UndoneHolds>,
}

impl Notes {
    pub fn new(data_folder: &Path) -> Self {
        Self {
            data_folder: data_folder.into(),
            unsaved: Default::default(),
            on_disk: Default::default(),
            first_run: Default::default(),
            changing_undone: Default::default(),
            turns: Arc::new(Semaphore::new(saving_first::MAX_ORDERS_AT_ONCE)),
            undone_holds: Arc::default(),
        }
    }
}

pub(crate) async fn keep(order_notes: Arc<OrderNotes>) {
    tokio::join!(
        noting::keep_saving(&order_notes),
        noting::keep_on_disk(&order_notes),
        renewal::keep_renewing(&order_notes),
        restored::keep_until_confirmed(&order_notes),
    );
}

impl NodeState {
    /// Whether it has ever been forced or restored, as of this node's last call to it.
    pub fn has_gone_back(&self, database: DatabaseId) -> bool {
        let last_epoch = (self.route(database)).read(|it| it.epoch().max(it.confirmed().epoch));
        last_epoch.starts_timeline(Epoch(0))
    }
}

impl Calls {
    pub async fn are_accounts_in_doubt(&self, database: DatabaseId) -> Result<bool, Refusal> {
        let query = Operation::Query(Query::AccountsConfirmed);
        match self.ask_database(database, query).await {
            Err(Refusal::AccountsInDoubt) => Ok(true),
            answer => answer.map(|_| false),
        }
    }

    /// Refuses between a forcing or a restore and the operator's word, while all mail and logins wait.
    pub async fn require_open(&self, database: DatabaseId) -> Result<(), Refusal> {
        if !self.node.has_gone_back(database) {
            return Ok(());
        }
        let query = Operation::Query(match self.node.level() >= OPERATORS_WORD_LEVEL {
            true => Query::AccountsOpen,
            false => Query::AccountsConfirmed,
        });
        self.ask_database(database, query).await.map(drop)
    }
}

impl OrderNotes {
    pub fn set_has_had_holds(&self, has_had_holds: bool) {
        self.notes.undone_holds.set_has_had_any(has_had_holds);
    }

    /// With those of a restore that did not fit into the database's record.
    pub async fn all_undone_safeguards(&self, database: DatabaseId) -> Result<Safeguards, Refusal> {
        let mut undone = self.undone_safeguards(database).await?;
        if undone.further_parts > 0 {
            let further = self.node.coordinator.further_notes(database).await;
            undone.notes.extend(further.map_err(renewal::unavailable)?);
        }
        Ok(undone)
    }

    /// The orders that the log of a database in doubt lacks.
    async fn undone_safeguards(&self, database: DatabaseId) -> Result<Safeguards, Refusal> {
        let unsaved = self.unsaved_safeguards(database);
        let mut noted = self.saved_safeguards(database).await?;
        noted.merge(&unsaved);
        self.missing_from_log(database, noted).await
    }

    async fn missing_from_log(
        &self,
        database: DatabaseId,
        noted: Safeguards,
    ) -> Result<Safeguards, Refusal> {
        let point = |(epoch, position)| CommitPoint { epoch, position };
        let query = Operation::Query(Query::MissingCommits(noted.commits().map(point).collect()));
        let Answer::MissingCommits(missing) = self.calls.ask_database(database, query).await?
        else {
            return Err(Refusal::Unavailable);
        };
        Ok(noted.undone(|it| missing.contains(&point(it))))
    }

    /// The undone orders, until the accounts are confirmed.
    pub async fn unconfirmed_orders(&self, database: DatabaseId) -> Result<Safeguards, Refusal> {
        if !self.node.has_gone_back(database) || !self.calls.are_accounts_in_doubt(database).await?
        {
            return Ok(Safeguards::default());
        }
        self.undone_safeguards(database).await
    }
}
