//! Has a forced or restored database log what its new timeline inherits: journal/timeline-record.md.

use bytes::Bytes;
use candor_cluster::Safeguards;
use candor_disk::DatabaseId;
use candor_mail::{Answer, Change, ORDERS_PIECE_BYTES, Operation, Query, Refusal};
use candor_mail::{TIMELINE_RECORD_LEVEL, TimelineReport, TimelineStep, ValidityMark};
use serde::{Deserialize, Serialize};

use super::OrderNotes;
use super::asking::Ask;

/// The orders in a timeline's record, which holds this as JSON until the accounts are confirmed.
#[derive(Default, Serialize, Deserialize)]
struct LoggedOrders {
    undone_by_restore: Option<Safeguards>,
}

/// What a restore had undone, from the whole list in a timeline's record.
pub fn undone_by_restore_in(json: &[u8]) -> Safeguards {
    match serde_json::from_slice::<LoggedOrders>(json) {
        Ok(logged) => logged.undone_by_restore.unwrap_or_default(),
        Err(_) => Safeguards::unknown(),
    }
}

impl OrderNotes {
    /// Before anybody sees a UIDVALIDITY of the database, or confirms its accounts. Any node may do it,
    /// and the first record stays. A cluster that is still to be raised to level 6 cannot.
    pub async fn open_timeline(&self, database: DatabaseId) -> Result<(), Refusal> {
        if self.node.level() < TIMELINE_RECORD_LEVEL || !self.node.has_gone_back(database) {
            return Ok(());
        }
        let report = self.timeline_report(database, None).await?;
        if report.is_open {
            return Ok(());
        }
        let marks = self.node.certain_validity_marks().await?;
        let mark = ValidityMark(marks.given_up);
        // Without any, the record keeps those of the earlier timeline.
        let undone_by_restore = self.gather_undone_by_restore(database).await?;
        let orders = (undone_by_restore.is_some()).then_some(LoggedOrders { undone_by_restore });
        let json = orders.map(|it| serde_json::to_vec(&it).expect("notes can be encoded"));
        let pieces = json.iter().flat_map(|it| it.chunks(ORDERS_PIECE_BYTES));
        let mut steps = Vec::from_iter(pieces.zip(0..).map(|(bytes, piece)| {
            let bytes = Bytes::copy_from_slice(bytes);
            TimelineStep::KeepOrders { piece, bytes }
        }));
        let order_bytes = json.map(|it| it.len() as u64);
        steps.push(TimelineStep::Open { mark, order_bytes });
        for step in steps {
            let change = Operation::Change(Change::Timeline(report.timeline, step));
            self.calls.ask_database(database, change).await?;
        }
        Ok(())
    }

    /// A restore leaves them with the nodes of the database's copies.
    async fn gather_undone_by_restore(
        &self,
        database: DatabaseId,
    ) -> Result<Option<Safeguards>, Refusal> {
        if let Some(own) = self.own_undone_by_restore(database).await {
            return Ok(Some(own));
        }
        let mut nodes = self.node.copies(database);
        nodes.retain(|&it| self.peers.is_up(it));
        let answers = self.ask_about_notes(&nodes, nodes.len(), database, Ask::UndoneByRestore);
        let answers: Vec<Option<Safeguards>> = answers.await;
        let have_all_answered = answers.len() == nodes.len();
        match answers.into_iter().flatten().next() {
            None if !have_all_answered => Err(Refusal::Unavailable),
            found => Ok(found),
        }
    }

    /// What the database's own record says that a restore has undone. `None` if that is absent or lost.
    pub(super) async fn logged_undone_by_restore(
        &self,
        database: DatabaseId,
    ) -> Result<Option<Safeguards>, Refusal> {
        self.open_timeline(database).await?;
        let logged = self.logged_orders(database).await?;
        Ok(logged.and_then(|it| it.undone_by_restore))
    }

    /// Those of the latest record. `None` if they are lost.
    async fn logged_orders(&self, database: DatabaseId) -> Result<Option<LoggedOrders>, Refusal> {
        let (mut json, mut piece) = (Vec::new(), 0);
        loop {
            let report = self.timeline_report(database, Some(piece)).await?;
            if report.order_bytes.is_none() {
                return Ok(Some(LoggedOrders::default()));
            }
            json.extend_from_slice(&report.orders);
            if report.order_bytes == Some(json.len() as u64) {
                return Ok(serde_json::from_slice(&json).ok());
            }
            if report.orders.len() < ORDERS_PIECE_BYTES {
                return Ok(None);
            }
            piece += 1;
        }
    }

    async fn timeline_report(
        &self,
        database: DatabaseId,
        piece: Option<u32>,
    ) -> Result<TimelineReport, Refusal> {
        let query = Operation::Query(Query::Timeline { piece });
        match self.calls.ask_database(database, query).await? {
            Answer::Timeline(report) => Ok(report),
            _ => Err(Refusal::Unavailable),
        }
    }
}
