//! A withdrawal is an order that no forcing or restore may undo in silence: journal/safeguards.md.
//!
//! It gets one note in each database that has the message, however many accounts that is.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;

use candor_cluster::{EVERY_ACCOUNT, Safeguard, SafeguardNote};
use candor_disk::DatabaseId;
use candor_host::SavedOrder;
use candor_mail::{Change, CommitPoint, MessageKey, Operation, Refusal, WithdrawalChange};
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::account::Action;
use crate::{Admin, ApiError};

const DATABASES_AT_ONCE: usize = 64;

/// It holds `None` for a reinstatement, which need not be saved first.
type Begun = Arc<OnceCell<Option<SavedOrder>>>;
type Fence = Arc<OnceCell<Result<(), Refusal>>>;

/// The notes and fences of one request.
pub(super) struct Notes<'a> {
    admin: &'a Admin,
    order: Safeguard,
    action: Action,
    begun: Mutex<BTreeMap<DatabaseId, Begun>>,
    fences: Mutex<BTreeMap<DatabaseId, Fence>>,
}

impl<'a> Notes<'a> {
    pub fn new(admin: &'a Admin, key: MessageKey, action: Action) -> Self {
        Self {
            admin,
            order: Safeguard::Withdrawal(key.to_string()),
            action,
            begun: Mutex::default(),
            fences: Mutex::default(),
        }
    }

    /// Before that database is searched. What an interrupted order has sent there can then no longer undo this one.
    pub async fn fence(&self, database: DatabaseId) -> Result<(), Refusal> {
        if self.action == Action::Find {
            return Ok(());
        }
        let set = async || {
            let change = Operation::Change(Change::Withdrawal(WithdrawalChange::Fence.into()));
            self.admin
                .host()
                .calls()
                .ask_database(database, change)
                .await
                .map(drop)
        };
        let fence = self.fences.lock().entry(database).or_default().clone();
        fence.get_or_init(set).await.clone()
    }

    /// Before anything is changed in that database.
    pub async fn begin(&self, database: DatabaseId) -> Result<(), Refusal> {
        if self.action == Action::Find {
            return Ok(());
        }
        let save = async || match self.action {
            Action::Withdraw => {
                let notes = self.admin.host().order_notes();
                let saved = notes.save_order_first(database, EVERY_ACCOUNT, self.order.clone());
                Ok::<_, Refusal>(Some(saved.await?.without_turn()))
            }
            Action::Find | Action::Reinstate => Ok(None),
        };
        let begun = self.begun.lock().entry(database).or_default().clone();
        begun.get_or_try_init(save).await.map(|_| ())
    }

    /// A database may have lost the message with its withdrawal. This request settles that order too.
    pub async fn begin_where_undone(&self, databases: Vec<DatabaseId>) {
        let begin = |database| async move {
            let undone = self.admin.host().order_notes().unconfirmed_orders(database);
            if (undone.await).is_ok_and(|it| it.all_notes().any(|it| it.safeguard == self.order)) {
                _ = self.begin(database).await;
            }
        };
        (stream::iter(databases))
            .for_each_concurrent(DATABASES_AT_ONCE, begin)
            .await
    }

    /// Notes the order in each database in which it is whole. In the others it stays open, and so neither
    /// settles an undone one nor is missed by a forcing. Returns the notes, or that a database did not answer.
    pub async fn end(
        &self,
        unfinished: &BTreeSet<DatabaseId>,
    ) -> Vec<(DatabaseId, Result<SafeguardNote, Refusal>)> {
        let begun = mem::take(&mut *self.begun.lock()).into_iter();
        let whole = begun.filter(|it| !unfinished.contains(&it.0));
        let whole = whole.filter_map(|(id, it)| Some((id, Arc::into_inner(it)?.into_inner()?)));
        let end = |(id, saved)| async move { (id, self.end_in(id, saved).await) };
        let ends = stream::iter(Vec::from_iter(whole.map(end)));
        ends.buffer_unordered(DATABASES_AT_ONCE).collect().await
    }

    async fn end_in(
        &self,
        database: DatabaseId,
        saved: Option<SavedOrder>,
    ) -> Result<SafeguardNote, Refusal> {
        let host = self.admin.host();
        let commit = host.calls().present_commit(database).await?;
        let note = SafeguardNote {
            account: EVERY_ACCOUNT.into(),
            safeguard: self.order.clone(),
            is_lifted: self.action == Action::Reinstate,
            commit: (commit.epoch, commit.position),
            name: None,
        };
        match saved {
            Some(order) => host.order_notes().end_order(order, Ok(commit)),
            None => host.order_notes().end_open_orders(database, note.clone()),
        }
        Ok(note)
    }
}

/// Fails unless a forcing or restore that undid any of them would know it.
pub(super) async fn make_last(
    admin: &Admin,
    notes: Vec<(DatabaseId, SafeguardNote)>,
) -> Result<(), ApiError> {
    let make_last = |(database, note): (DatabaseId, SafeguardNote)| {
        let (epoch, position) = note.commit;
        admin.make_note_last(database, note, CommitPoint { epoch, position })
    };
    let all = stream::iter(Vec::from_iter(notes.into_iter().map(make_last)));
    let mut all = all.buffer_unordered(DATABASES_AT_ONCE);
    while let Some(result) = all.next().await {
        result?;
    }
    Ok(())
}
