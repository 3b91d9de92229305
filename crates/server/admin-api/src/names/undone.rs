//! Notes renames, and where addresses lead, for the list of what a forcing undoes: journal/safeguards.md.

use std::time::Duration;

use candor_cluster::{Holder, Safeguard};
use candor_mail::{Address, Answer, Operation, Query, Refusal};
use candor_protocol::MailService;
use futures_util::future::join_all;
use tokio::time::timeout;

use crate::{Admin, ApiError};

/// If the coordinator takes longer, the note follows in the background.
const NOTE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_NOTED_OF_AN_IMPORT: usize = 64;

impl Admin {
    /// Runs one of a rename's two writes, which is to the database of `address`.
    pub(super) async fn saving_first<T>(
        &self,
        address: &Address,
        safeguard: Safeguard,
        write: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        let (host, database) = (self.host(), self.host().calls().database_of(address));
        let notes = host.order_notes();
        let order = (notes.save_order_first(database, address.as_str(), safeguard)).await?;
        let result = write.await;
        let commit = match &result {
            Ok(_) => (host.calls().present_commit(database).await).or(Err(Refusal::InDoubt)),
            Err(ApiError::Refused(refusal)) => Err(refusal.clone()),
            Err(other) => Err(Refusal::Invalid(other.to_string())),
        };
        host.order_notes()
            .end_order(order, commit.as_ref().copied());
        result
    }

    /// After the address has been given an account or an alias, or has lost it. That stays in force if this fails.
    pub(crate) async fn note_holder(&self, address: &Address) -> Option<()> {
        let query = Operation::Query(Query::Profile(None));
        let holder = match self.service.ask(address, query).await {
            Ok(Answer::Profile(it)) => Holder::Account(it.incarnation.account_id().to_bits()),
            Ok(Answer::Alias(it)) => Holder::AliasOf(it.account.to_string(), it.id.to_bits()),
            Err(Refusal::NoSuchAccount) => Holder::Nobody,
            _ => return None,
        };
        self.note_known_holder(address, holder).await
    }

    pub(crate) async fn note_known_holder(&self, address: &Address, holder: Holder) -> Option<()> {
        let (calls, notes) = (self.host().calls(), self.host().order_notes());
        let database = calls.database_of(address);
        let committed = calls.present_commit(database).await.ok()?;
        let note = notes.note_holder(address, holder, committed)?;
        _ = timeout(NOTE_TIMEOUT, notes.await_saved_note(database, &note)).await;
        Some(())
    }

    /// For an import. A large one leaves no notes, since each is a write to the coordinator.
    pub(crate) async fn note_holders(&self, addresses: &[Address]) {
        if addresses.len() <= MAX_NOTED_OF_AN_IMPORT {
            join_all(addresses.iter().map(|it| self.note_holder(it))).await;
        }
    }
}
