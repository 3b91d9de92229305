//! Marks how high UIDVALIDITYs may go, before a forcing or a growth: journal/validity-marks.md.

use candor_cluster::{Orders, ValidityMarks};
use candor_mail::{Answer, Operation, Query, Refusal, ValidityMark};
use candor_store::Epoch;

use crate::oversight::give_order;
use crate::{OperationError, Oversight};

/// The nodes save it, and the archive gets it with the next upload.
pub async fn note_marks(
    overseer: &impl Oversight,
    marks: ValidityMarks,
) -> Result<(), OperationError> {
    if !overseer.host().node().validity_marks().covers(marks) {
        let note = |orders: &mut Orders| {
            orders.members.validities.merge(marks);
            Ok::<_, OperationError>(())
        };
        give_order(overseer, note).await?;
    }
    Ok(())
}

pub async fn note_mark(
    overseer: &impl Oversight,
    mark: ValidityMark,
) -> Result<(), OperationError> {
    let marks = ValidityMarks {
        highest: mark.0,
        ..ValidityMarks::default()
    };
    note_marks(overseer, marks).await
}

/// An added database counts on from what its sources show, in a timeline that adds nothing.
pub async fn mark_growth(overseer: &impl Oversight) -> Result<(), OperationError> {
    let (host, mut marks) = (overseer.host(), ValidityMarks::default());
    for database in host.layout().database_ids() {
        let query = Operation::Query(Query::ShownValidities);
        let Answer::ShownValidities(shown) = host.calls().ask_database(database, query).await?
        else {
            return Err(Refusal::Unavailable.into());
        };
        marks.merge(ValidityMarks {
            highest: ValidityMark::of_shown(shown.by_any_account, Epoch(0)).0,
            // The names that it gives away leave this floor behind.
            of_freed_names: (host.order_notes())
                .validities_of_forgotten_accounts(database)
                .await?,
            ..ValidityMarks::default()
        });
    }
    note_marks(overseer, marks).await
}

/// Before an order that may begin a new timeline.
pub async fn give_up_marked_validities(overseer: &impl Oversight) -> Result<(), OperationError> {
    let marks = overseer.host().node().latest_validity_marks().await;
    let given_up = marks.highest;
    note_marks(overseer, ValidityMarks { given_up, ..marks }).await
}
