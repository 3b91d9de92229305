//! Raises UIDVALIDITYs above those that a forcing or a restore has undone: journal/validity-marks.md.

use candor_archive::{ArchiveError, History};
use candor_cluster::ValidityMarks;
use candor_disk::DatabaseId;
use candor_mail::{Address, Answer, Operation, Query, Refusal};
use candor_store::Epoch;

use crate::accounts::Accounts;
use crate::archive::Archiving;
use crate::node_state::NodeState;
use crate::router::Calls;

#[derive(Default)]
pub(crate) struct KnownMarks {
    marks: ValidityMarks,
    has_saved_ones: bool,
    /// The id of the archive that this process last wrote a note to, and that note.
    archived: Option<(u64, String)>,
}

impl NodeState {
    pub fn learn_validity_marks(&self, marks: ValidityMarks) {
        self.validities.lock().marks.merge(marks);
    }

    pub fn validity_marks(&self) -> ValidityMarks {
        self.validities.lock().marks
    }

    /// With whatever another node has just noted. Without the coordinator, this node's own must do.
    pub async fn latest_validity_marks(&self) -> ValidityMarks {
        if let Ok(orders) = self.coordinator.orders().await {
            self.learn_validity_marks(orders.members.validities);
        }
        self.validity_marks()
    }

    /// For a floor that is fixed for good. It needs the coordinator, and what this node has saved.
    pub(crate) async fn certain_validity_marks(&self) -> Result<ValidityMarks, Refusal> {
        let orders = self.coordinator.orders().await;
        self.learn_validity_marks(orders.or(Err(Refusal::Unavailable))?.members.validities);
        let known = self.validities.lock();
        (known.has_saved_ones.then_some(known.marks)).ok_or(Refusal::Unavailable)
    }

    /// The node has learned the marks in its data folder.
    pub fn note_saved_validity_marks(&self) {
        self.validities.lock().has_saved_ones = true;
    }
}

impl Archiving {
    /// Only on the archive's runtime. It makes no request if the archive is known to have them.
    pub async fn archive_validity_marks(&self, history: &History) -> Result<(), ArchiveError> {
        let marks = self.node.validity_marks();
        let wanted = (history.ownership().label()).map(|it| (it.id, marks.to_note()));
        if !marks.is_empty() && (wanted.is_none() || self.node.validities.lock().archived != wanted)
        {
            history.note_validities(&marks.to_note()).await?;
            self.node.validities.lock().archived = wanted;
        }
        Ok(())
    }
}

impl Calls {
    pub async fn timeline_of(&self, database: DatabaseId) -> Result<Epoch, Refusal> {
        match self
            .ask_database(database, Operation::Query(Query::Slots))
            .await?
        {
            Answer::Slots(report) => Ok(report.timeline),
            _ => Err(Refusal::Unavailable),
        }
    }
}

impl Accounts {
    /// Before anybody sees the account's values. A call for the address must have been answered just now.
    pub async fn raise_validities(&self, address: &Address) -> Result<(), Refusal> {
        let database = self.calls.database_of(address);
        self.order_notes.open_timeline(database).await
    }
}
