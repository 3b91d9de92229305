//! Tells a database in doubt which holds it may lack, so that its other accounts keep no deleted mail.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use candor_cluster::sleep_aligned;
use candor_disk::DatabaseId;
use candor_mail::Refusal;
use candor_store::Epoch;
use futures_util::future::join_all;

use super::OrderNotes;

const LOOK_EVERY: Duration = Duration::from_secs(1);

impl OrderNotes {
    pub fn set_has_had_holds(&self, has_had_holds: bool) {
        self.notes.undone_holds.set_has_had_any(has_had_holds);
    }

    /// Returns whether the database is still in doubt. The note of a hold can come late.
    async fn tell_undone_holds(&self, database: DatabaseId, epoch: Epoch) -> Result<bool, Refusal> {
        if !self.calls.are_accounts_in_doubt(database).await? {
            return Ok(false);
        }
        let undone = self.undone_safeguards(database).await?;
        let known = undone.held_names().map(|it| (epoch, it));
        self.notes.undone_holds.set(database, known);
        Ok(true)
    }
}

/// Each node does it for all its copies. A passive that took over without knowing would keep all deleted mail.
pub(super) async fn keep_telling(order_notes: &Arc<OrderNotes>) {
    let mut confirmed_in = BTreeMap::new();
    loop {
        sleep_aligned(LOOK_EVERY).await;
        if order_notes.notes.undone_holds.has_had_none() {
            continue;
        }
        let due = Vec::from_iter(order_notes.copies.iter().filter_map(|(&id, copy)| {
            let own = copy.inspect(|it| it.replica().serving()).ok()?;
            let epoch = own.or_else(|| Some(order_notes.node.assignment(id)?.published_epoch))?;
            (epoch.starts_timeline(Epoch(0)) && confirmed_in.get(&id) != Some(&epoch))
                .then_some((id, epoch))
        }));
        let outcomes = join_all(
            due.iter()
                .map(|it| order_notes.tell_undone_holds(it.0, it.1)),
        )
        .await;
        let confirmed = due.into_iter().zip(outcomes).filter(|it| it.1 == Ok(false));
        confirmed_in.extend(confirmed.map(|it| it.0));
    }
}
