//! Raises UIDVALIDITYs above those that a forcing or a restore has undone: journal/validity-marks.md.

use candor_archive::{ArchiveError, History};
use candor_cluster::ValidityMarks;
use candor_disk::DatabaseId;
use candor_mail::{Address, Answer, Change, NameEdit, Operation, Query, Refusal, Request};
use candor_mail::{UidValidity, ValidityMark};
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
    /// Below level 6. `None` unless some of the database's accounts may still have to be raised. Confirming them raises all.
    pub async fn validity_floor(
        &self,
        database: DatabaseId,
    ) -> Result<Option<UidValidity>, Refusal> {
        if !self.node.has_gone_back(database) || !self.calls.are_accounts_in_doubt(database).await?
        {
            return Ok(None);
        }
        match self.node.latest_validity_marks().await.given_up {
            0 => Ok(None),
            mark => Ok(Some(
                ValidityMark(mark).floor_in(self.calls.timeline_of(database).await?),
            )),
        }
    }

    /// Before anybody sees the account's values. A call for the address must have been answered just now.
    pub async fn raise_validities(&self, address: &Address) -> Result<(), Refusal> {
        let database = self.calls.database_of(address);
        if self.node.level() >= candor_mail::TIMELINE_RECORD_LEVEL {
            return self.order_notes.open_timeline(database).await;
        }
        match self.validity_floor(database).await? {
            Some(floor) => self.raise_validities_above(address, floor).await,
            None => Ok(()),
        }
    }

    /// Below level 6. An account whose records cannot be changed keeps its values, so that its owner can still read and delete mail.
    pub async fn raise_validities_above(
        &self,
        address: &Address,
        floor: UidValidity,
    ) -> Result<(), Refusal> {
        let ask = async |operation| {
            let request = Request {
                account: address.clone(),
                incarnation: None,
                operation,
                watch: None,
            };
            self.call(request).await.map(|it| it.answer)
        };
        loop {
            match ask(Operation::Change(Change::EditNames(NameEdit::RaiseAbove {
                floor,
            })))
            .await
            {
                Ok(Answer::Created(0)) | Err(Refusal::NoRoom) => return Ok(()),
                Ok(_) => {}
                Err(refusal) => {
                    return match ask(Operation::Query(Query::Quarantined)).await? {
                        Answer::Quarantined(true) => Ok(()),
                        _ => Err(refusal),
                    };
                }
            }
        }
    }
}
