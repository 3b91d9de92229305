//! Finds the database that has an account, and starts the copies of databases that are added.
//!
//! What a node knows of slots is only a hint. A database that does not serve one says so, and says
//! whom to ask instead.

use std::sync::Arc;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_mail::{Account, Answer, Change, OPERATORS_WORD_LEVEL, Operation, Query, Revival};
use candor_mail::{Address, Database, Refusal, Reply, Request, SlotRange, SlotReport};
use candor_store::Position;
use futures_util::future::join_all;

use crate::Caller;
use crate::accounts::Accounts;
use crate::copies::Copies;
use crate::lifecycle::Lifecycle;
use crate::router::AlwaysWaiting;
use crate::router::Calls;

/// Between a release and its opening, each of the two databases names the other.
const PAUSE_PER_DETOUR: Duration = Duration::from_millis(4);
/// Their pauses add up to a call's timeout.
const MAX_DETOURS: u32 = 70;

#[derive(Default)]
pub(crate) struct SlotHints {
    /// By slot. Until there is any news, the layout's word holds.
    databases: OnceLock<Box<[AtomicU16]>>,
}

impl Copies {
    /// Of the databases that this node serves. A report is absent until its database has had a call.
    pub fn own_slot_reports(&self) -> Vec<(DatabaseId, Option<SlotReport>)> {
        let report = |it: &Database| it.replica().serving().map(|_| it.slot_report());
        let copies = self.iter();
        (copies.filter_map(|(&id, copy)| Some((id, copy.inspect(report).ok()??)))).collect()
    }

    /// Those that are active here, and serve no account because they are not sure of their slots.
    pub fn unsettled_databases(&self) -> Vec<DatabaseId> {
        let has_grown = self.has_grown.get();
        let mut own = self.own_slot_reports();
        own.retain(|(_, report)| match report {
            Some(it) if it.table.is_some() => !it.is_settled,
            _ => has_grown,
        });
        own.into_iter().map(|(id, _)| id).collect()
    }
}

impl Calls {
    /// As far as this node knows. Any call for the account brings that up to date.
    pub fn database_of(&self, address: &Address) -> DatabaseId {
        let slot = address.slot().0;
        match self.slots.databases.get() {
            Some(hints) => DatabaseId(hints[usize::from(slot)].load(Ordering::Relaxed).into()),
            None => self.node.layout().database_of(slot),
        }
    }

    /// For a database that has said itself that it serves them.
    pub fn note_owner(&self, slots: SlotRange, database: DatabaseId) {
        (self.hints(slots)).for_each(|it| it.store(database.0 as u16, Ordering::Relaxed));
    }

    fn hints(&self, slots: SlotRange) -> impl Iterator<Item = &AtomicU16> {
        let first = |slot| AtomicU16::new(self.node.layout().database_of(slot).0 as u16);
        let all = (self.slots.databases).get_or_init(|| (0..=u16::MAX).map(first).collect());
        (slots.first..=slots.last).map(|slot| &all[usize::from(slot)])
    }

    /// `None` if the call must begin again, at whichever database is now believed to have the account.
    pub(crate) fn unless_moved(
        &self,
        account: &Address,
        asked: DatabaseId,
        result: Result<Reply, Refusal>,
    ) -> Option<Result<Reply, Refusal>> {
        let Err(Refusal::Moved { slots, to }) = result else {
            return Some(result);
        };
        let (first, last) = (account.slot().0, account.slot().0);
        // The way from a slot's first database always leads to its owner.
        let start = (
            SlotRange { first, last },
            self.node.layout().database_of(first),
        );
        let (slots, to) = to.map_or(start, |to| (slots, to));
        if to.0 < self.node.layout().database_count() {
            let (asked, to) = (asked.0 as u16, to.0 as u16);
            for hint in self.hints(slots) {
                _ = hint.compare_exchange(asked, to, Ordering::Relaxed, Ordering::Relaxed);
            }
        }
        None
    }
}

impl Accounts {
    /// Like [`Self::call`], but each sending goes only if the caller still waits.
    pub async fn call_for(
        &self,
        request: Request,
        mut caller: impl Caller,
    ) -> Result<Reply, Refusal> {
        match self.call_owner(&request, &mut caller).await {
            Err(Refusal::Moved { .. }) => {}
            Ok(reply) if matches!(reply.answer, Answer::Cold(_)) => {
                return Box::pin(self.with_objects(&request, reply)).await;
            }
            result => return result,
        }
        Box::pin(self.create_one_by_one(new_accounts(&request))).await
    }

    async fn with_objects(&self, request: &Request, reply: Reply) -> Result<Reply, Refusal> {
        let answer = self.cold.complete_for(request, reply.answer).await?;
        Ok(Reply { answer, ..reply })
    }

    /// For a batch whose accounts have turned out not to be of one database.
    async fn create_one_by_one(&self, new: &[(Address, Account)]) -> Result<Reply, Refusal> {
        let requests = Vec::from_iter(new.iter().map(|one| Request {
            account: one.0.clone(),
            incarnation: None,
            operation: Operation::Change(Change::CreateAccounts(vec![one.clone()])),
            watch: None,
        }));
        let create = |request| async move { self.call_owner(request, &mut AlwaysWaiting).await };
        let mut created = 0;
        for result in join_all(Vec::from_iter(requests.iter().map(create))).await {
            match result.map(|it| it.answer) {
                Ok(Answer::Created(count)) => created += count,
                _ => return Err(Refusal::InDoubt),
            }
        }
        Ok(Reply::new(Answer::Created(created), None))
    }

    /// It passes `Moved` on only for a batch of new accounts.
    async fn call_owner(
        &self,
        request: &Request,
        caller: &mut impl Caller,
    ) -> Result<Reply, Refusal> {
        if !self.node.has_served_level() {
            Box::pin(self.node.await_level()).await?;
        }
        let completed = self.with_default_folders(request);
        let (request, mut detours) = (completed.as_deref().unwrap_or(request), 0);
        loop {
            let database = self.calls.database_of(&request.account);
            let mut saved = None;
            if let Operation::Change(change) = &request.operation
                && let Some((safeguard, false)) = crate::safeguards::safeguard_of(change)
            {
                let saving = self.order_notes.save_order_first(
                    database,
                    request.account.as_str(),
                    safeguard,
                );
                saved = Some(Box::new(Box::pin(saving).await?));
            }
            let result = self
                .calls
                .drive_call(database, request, false, caller)
                .await;
            if let Some(order) = saved {
                self.order_notes
                    .end_order(*order, result.as_ref().map(|it| it.committed));
            }
            // An active of release 0.5.0 names its recipients while they are in doubt.
            if let (Ok(_), Operation::Query(Query::Recipient | Query::RecipientOfAlias(_))) =
                (&result, &request.operation)
                && self.node.level() < OPERATORS_WORD_LEVEL
            {
                Box::pin(self.calls.require_open(database)).await?;
            }
            if matches!(result, Err(Refusal::Moved { .. })) && new_accounts(request).len() > 1 {
                return result;
            }
            if let Ok(reply) = &result
                && let Operation::Change(change) = &request.operation
                && !matches!(reply.answer, Answer::Revival(it) if it != Revival::Made && it != Revival::MadeLocked)
            {
                self.order_notes.note_safeguard(
                    database,
                    (&request.account, None),
                    change,
                    reply.committed,
                );
            }
            if let Some(result) = self.calls.unless_moved(&request.account, database, result) {
                return result;
            }
            pause_before_detour(&mut detours).await?;
        }
    }
}

impl Lifecycle {
    /// Starts this node's first copies of the databases from that number on. Returns how many there are.
    pub(crate) fn attend_databases_from(self: &Arc<Self>, first: u32) -> u32 {
        let (layout, count) = (self.node.layout(), self.node.layout().database_count());
        if count > layout.databases {
            self.copies.has_grown.set();
        }
        for id in (first..count).map(DatabaseId) {
            if self.archiving.archive().is_some() && !self.copies.contains_key(&id) {
                self.volumes.keep_log_for_archive(id, Some(Position(0)));
            }
            if layout.copies(id).contains(&self.node.me()) {
                self.attend(id, true);
            }
        }
        count
    }
}

fn new_accounts(request: &Request) -> &[(Address, Account)] {
    match &request.operation {
        Operation::Change(change) => change.new_accounts().unwrap_or_default(),
        _ => &[],
    }
}

pub(crate) async fn pause_before_detour(detours: &mut u32) -> Result<(), Refusal> {
    match *detours {
        0 => {}
        MAX_DETOURS.. => return Err(Refusal::Unavailable),
        // Boxed, because an idle session is as large as its largest future.
        made => Box::pin(tokio::time::sleep(PAUSE_PER_DETOUR * made)).await,
    }
    *detours += 1;
    Ok(())
}

pub(crate) async fn attend_added_databases(lifecycle: Arc<Lifecycle>, mut known: u32) {
    loop {
        let layout = lifecycle.node.layout();
        layout.added.await_more_than(known - layout.databases).await;
        known = lifecycle.attend_databases_from(known);
        // The data folder may have lost its list of them, and hold copies that were moved here.
        crate::moving::find_moved_copies(lifecycle.clone()).await;
    }
}
