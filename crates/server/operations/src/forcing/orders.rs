//! Before a forcing, passes each order that it will undo to wherever its account may turn up.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_cluster::{Coordinator, Forcing, SafeguardNote, Safeguards};
use candor_disk::DatabaseId;
use candor_host::Host;
use candor_replica::Loss;
use futures_util::future::try_join_all;
use tokio::time::timeout;

use crate::OperationError;
use crate::growth::plans::sharing_slots_with;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct OrderKeeper<'a> {
    host: &'a Host,
    coordinator: &'a Coordinator,
}

impl<'a> OrderKeeper<'a> {
    pub fn of(host: &'a Host) -> Self {
        let coordinator = host.node().coordinator();
        Self { host, coordinator }
    }

    pub(crate) async fn keep_orders_through_forcing(
        &self,
        forced: DatabaseId,
        loss: &Loss,
    ) -> Result<(), OperationError> {
        let run = self.coordinator.present_run().await?;
        let answers = self.host.order_notes().gather_unsaved_orders(forced).await;
        let forcing = Forcing {
            run,
            last_epoch: loss.published_epoch.max(loss.kept_epoch),
            answers: &answers,
        };
        let doubt = |noted: &mut Safeguards| noted.prepare_forcing(&forcing);
        self.coordinator.change_safeguards(forced, doubt).await?;

        let (mut undone, kept) = (
            self.coordinator.safeguards(forced).await?,
            (loss.kept_epoch, loss.kept),
        );
        undone.notes.retain(|it| !it.is_lifted && it.commit > kept);
        undone.dropped.retain(|&it| it > kept);
        let (layout, mut heirs) = (self.host.layout(), BTreeMap::<_, Safeguards>::new());
        if !(undone.notes.is_empty() && undone.dropped.is_empty()) {
            let partners = sharing_slots_with(layout, forced)
                .into_iter()
                .filter(|&it| it != forced);
            heirs.extend(partners.map(|it| (it, undone.clone())));
        }
        for note in undone.notes.iter().filter_map(SafeguardNote::for_name) {
            let first = layout.database_of(note.account.parse::<candor_mail::Address>()?.slot().0);
            for database in sharing_slots_with(layout, first) {
                heirs.entry(database).or_default().notes.push(note.clone());
            }
        }
        try_join_all(heirs.iter().map(|(&id, undone)| self.pass_on(id, undone))).await?;
        Ok(())
    }

    /// A database that has not gone back itself gets no account back.
    async fn pass_on(&self, to: DatabaseId, undone: &Safeguards) -> Result<(), OperationError> {
        if timeout(ANSWER_TIMEOUT, self.host.calls().are_accounts_in_doubt(to)).await
            != Ok(Ok(false))
        {
            self.coordinator
                .change_safeguards(to, |it| it.inherit(undone))
                .await?;
        }
        Ok(())
    }
}
