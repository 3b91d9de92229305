//! A mover's three jobs: repairing, evening out, and clearing up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_mail::{Address, Answer, Change, Export, Exported, HandoverStep, Operation, Query};
use candor_mail::{
    MAX_PURGED_ACCOUNTS, Refusal, Request, SlotOrder, SlotRange, SlotReport, SlotTable,
};
use candor_store::Epoch;
use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};

use crate::evening::moves_to_even;
use crate::repair::{self, Diagnosis, Repair};
use crate::{Databases, MoveError, Scope, SlotMove, worse};

pub(crate) type Result<T> = std::result::Result<T, MoveError>;

const REPORTS_AT_ONCE: usize = 64;
const MOVES_AT_ONCE: usize = 16;
/// Each row of the table in `repair` takes two.
const MAX_REPAIR_ROUNDS: usize = 16;
/// Longer than a sender repeats a change. Its receipt's answer needs the account's listing.
const KEEP_AT_LEAST: Duration = Duration::from_secs(11);

pub struct Mover<D>(pub D);

/// A database, in the timeline in which the mover saw it. No step is taken in any other.
#[derive(Clone, Copy)]
pub(crate) struct Party {
    pub id: DatabaseId,
    pub timeline: Epoch,
    pub skips: u64,
}

impl Party {
    pub fn of(id: DatabaseId, reports: &[SlotReport]) -> Self {
        Self::new(id, &reports[id.0 as usize])
    }

    pub fn new(
        id: DatabaseId,
        &SlotReport {
            timeline, skips, ..
        }: &SlotReport,
    ) -> Self {
        Self {
            id,
            timeline,
            skips,
        }
    }
}

/// Whose share of a database's time a call takes.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Urgency {
    /// All such calls together count as one account, so they give way to mail.
    Background,
    /// Mail waits for it, so it has a share that the copying has not used up.
    Prompt,
}

impl<D: Databases> Mover<D> {
    pub async fn report(&self, database: DatabaseId) -> Result<SlotReport> {
        match (self.ask(database, Urgency::Prompt, Operation::Query(Query::Slots))).await? {
            Answer::Slots(report) => Ok(*report),
            _ => Err(MoveError::OddAnswer(database)),
        }
    }

    /// Of every database, by its number.
    pub async fn reports(&self) -> Result<Vec<SlotReport>> {
        self.reports_within(&self.whole()).await
    }

    /// The same. The other databases are not asked, and show no slot.
    async fn reports_within(&self, scope: &Scope) -> Result<Vec<SlotReport>> {
        let blank = SlotTable {
            settled_in: Some(Epoch(0)),
            ..SlotTable::default()
        };
        let count = scope.databases.last().map_or(0, |it| it.0 as usize + 1);
        let mut reports = vec![SlotReport::new(Some(blank), Epoch(0), 0); count];
        for some in scope.databases.chunks(REPORTS_AT_ONCE) {
            for (id, report) in some
                .iter()
                .zip(join_all(some.iter().map(|&it| self.report(it))).await)
            {
                reports[id.0 as usize] = report?;
            }
        }
        Ok(reports)
    }

    fn whole(&self) -> Scope {
        Scope::whole(self.0.count())
    }

    /// Taken anew for each reading, since databases may be added.
    fn scope_of(&self, database: Option<DatabaseId>) -> Scope {
        (database.and_then(|id| Some(self.0.slot_plan()?.scope_of(id))))
            .unwrap_or_else(|| self.whole())
    }

    pub fn moves_left(&self, tables: &[&SlotTable]) -> Vec<SlotMove> {
        (self.0.slot_plan()).map_or_else(|| moves_to_even(tables), |it| it.moves(tables))
    }

    /// Gives each database its first table, settled. Only for a cluster that had never grown at some
    /// time after `reports` were read.
    pub async fn prepare(&self, reports: &[SlotReport]) -> Result<()> {
        let without = (0..)
            .map(DatabaseId)
            .zip(reports)
            .filter(|it| it.1.table.is_none());
        let parties = Vec::from_iter(without.map(|(id, _)| Party::of(id, reports)));
        for some in parties.chunks(REPORTS_AT_ONCE) {
            let created = join_all(some.iter().map(|&it| self.create_table(it, true))).await;
            created.into_iter().collect::<Result<()>>()?;
        }
        Ok(())
    }

    /// Afterwards each slot has one owner, and every database is settled. All of them must answer.
    pub async fn repair(&self) -> Result<Vec<SlotReport>> {
        self.repair_for(None).await
    }

    /// The same for one database and its slots. Only its partners must answer, and not even they if
    /// it has merely restarted and the plan leaves it no handover to forget.
    ///
    /// Two repairs of one slot would cancel each other's copying. So this does nothing, and returns
    /// false, while a lower partner can be settled.
    pub async fn settle(&self, database: DatabaseId) -> Result<bool> {
        let own = self.report(database).await?;
        let table = (own.table.as_ref()).filter(|it| it.settled_in == Some(own.timeline));
        if (table.zip(self.0.slot_plan())).is_some_and(|(it, plan)| plan.is_done_for(database, it))
        {
            return self
                .mark_settled(Party::new(database, &own))
                .await
                .map(|()| true);
        }
        let scope = self.scope_of(Some(database));
        let reports = self.reports_within(&scope).await?;
        for &lower in scope.databases.iter().take_while(|&&it| it < database) {
            if !reports[lower.0 as usize].is_settled
                && (scope.settles(lower)
                    || self
                        .reports_within(&self.scope_of(Some(lower)))
                        .await
                        .is_ok())
            {
                return Ok(false);
            }
        }
        self.repair_for(Some(database)).await.map(|_| true)
    }

    pub async fn are_partners_settled(&self, database: DatabaseId) -> Result<bool> {
        let reports = self.reports_within(&self.scope_of(Some(database))).await?;
        Ok(reports.iter().all(|it| it.is_settled))
    }

    pub(crate) async fn repair_for(&self, database: Option<DatabaseId>) -> Result<Vec<SlotReport>> {
        let mut earlier = Diagnosis::default();
        for _ in 0..MAX_REPAIR_ROUNDS {
            let scope = self.scope_of(database);
            let reports = self.reports_within(&scope).await?;
            let (diagnosis, mut outcome) = (Diagnosis::within(&scope, &reports), Ok(()));
            if diagnosis.is_sound() {
                return Ok(reports);
            }
            let repairs = diagnosis.confirmed_by(&earlier);
            earlier = diagnosis;
            // A database has one inflow at a time.
            let has_recovery = repairs.iter().any(|it| matches!(it, Repair::Recover(_)));
            for some in repairs.chunks(if has_recovery { 1 } else { REPORTS_AT_ONCE }) {
                let done = join_all(some.iter().map(|&it| self.carry_out(it, &reports))).await;
                outcome = done.into_iter().fold(outcome, Result::and);
            }
            outcome?;
        }
        Err(MoveError::Restless)
    }

    async fn carry_out(&self, repair: Repair, reports: &[SlotReport]) -> Result<()> {
        let party = |id| Party::of(id, reports);
        match repair {
            Repair::CreateTable(id) => self.create_table(party(id), false).await,
            Repair::Order(id, order) => self.order(party(id), order).await,
            Repair::Recover(recovery) => self.recover(recovery, reports).await,
            Repair::Settle(id) => self.mark_settled(party(id)).await,
        }
    }

    async fn mark_settled(&self, party: Party) -> Result<()> {
        let order = SlotOrder::SettleAt { skips: party.skips };
        self.order(party, order).await
    }

    async fn create_table(&self, party: Party, is_settled: bool) -> Result<()> {
        let (database, own) = (party.id, self.0.first_slots(party.id));
        let create = SlotOrder::Create {
            database,
            own,
            is_settled,
        };
        self.order(party, create).await
    }

    /// Opens the slots that the database has received, if their source has released them. That is
    /// all that mail waits for after a mover's death.
    pub async fn open_if_released(&self, id: DatabaseId, report: &SlotReport) -> Result<()> {
        let Some(inflow) = report.table.as_ref().and_then(|it| it.inflow) else {
            return Ok(());
        };
        match repair::opening(inflow, &self.report(inflow.from).await?) {
            Some(order) => self.order(Party::new(id, report), order).await,
            None => Ok(()),
        }
    }

    /// Gives every database as many slots as any other. A move that fails holds up no other.
    pub async fn even_out(&self) -> Result<()> {
        let reports = &self.repair().await?;
        let mut waiting = self.moves_left(&tables(reports));
        let (mut running, mut busy, mut outcome) =
            (FuturesUnordered::new(), BTreeSet::new(), Ok(()));
        loop {
            // A database has one closure and one inflow at a time.
            waiting.retain(|&it| {
                let is_free = !busy.contains(&it.from) && !busy.contains(&it.to);
                let begins = is_free && running.len() < MOVES_AT_ONCE;
                if begins {
                    busy.extend([it.from, it.to]);
                    running.push(async move { (it, self.move_slots(it, reports).await) });
                }
                !begins
            });
            let Some((SlotMove { from, to, .. }, moved)) = running.next().await else {
                return outcome;
            };
            busy.retain(|it| ![from, to].contains(it));
            outcome = worse(outcome, moved);
        }
    }

    /// Deletes the accounts that have left their sources, once they are secure at their targets,
    /// and whatever attempts have left behind. It does so in one database, or in all.
    pub async fn clear_up(&self, only: Option<DatabaseId>) -> Result<()> {
        let (reports, mut outcome) = (self.repair_for(only).await?, Ok(()));
        let mut scope = self.scope_of(only);
        let mut by_owner = BTreeMap::<_, Vec<_>>::new();
        for (slots, states) in repair::compare(&tables(&reports)) {
            let own = states
                .iter()
                .find(|it| it.1.is_own() && reports[it.0.0 as usize].is_settled);
            if let Some((owner, number)) = own.and_then(|it| Some((it.0, it.1.held?))) {
                for &(id, _) in states
                    .iter()
                    .filter(|it| it.1.is_kept() && scope.settles(it.0))
                {
                    let forget = (Party::of(id, &reports), SlotOrder::Forget(slots, number));
                    by_owner.entry(owner).or_default().push(forget);
                }
            }
        }
        if !by_owner.is_empty() {
            self.0.sleep(KEEP_AT_LEAST).await;
        }
        for some in Vec::from_iter(by_owner).chunks(MOVES_AT_ONCE) {
            let done = join_all(
                some.iter()
                    .map(|it| self.forget(Party::of(it.0, &reports), &it.1)),
            );
            outcome = done.await.into_iter().fold(outcome, Result::and);
        }
        scope.databases = scope.only.map_or(scope.databases, |it| vec![it]);
        let reports = self.reports_within(&scope).await?;
        for some in scope.databases.chunks(MOVES_AT_ONCE) {
            let done = join_all(some.iter().map(|&it| self.purge(it, &reports))).await;
            outcome = done.into_iter().fold(outcome, Result::and);
        }
        outcome
    }

    pub(crate) async fn secure(&self, database: DatabaseId) -> Result<()> {
        (self.0.secure(database).await).map_err(|why| MoveError::NotSecure(database, why))
    }

    async fn forget(&self, owner: Party, orders: &[(Party, SlotOrder)]) -> Result<()> {
        for &(source, order) in orders {
            if let SlotOrder::Forget(slots, _) = order {
                self.erase_deleted(source, owner, slots).await?;
            }
        }
        self.secure(owner.id).await?;
        (self.0.note_commit(owner.id).await).map_err(MoveError::NoCoordinator)?;
        // Otherwise what is secure may lack the accounts.
        let now = self.report(owner.id).await?;
        if (now.timeline, now.skips) != (owner.timeline, owner.skips) {
            return Err(MoveError::Refused(owner.id, Refusal::StaleHandover));
        }
        for &(source, order) in orders {
            self.order(source, order).await?;
        }
        Ok(())
    }

    async fn purge(&self, id: DatabaseId, reports: &[SlotReport]) -> Result<()> {
        let (party, table) = (Party::of(id, reports), &reports[id.0 as usize].table);
        let runs = table.iter().flat_map(|it| it.within(SlotRange::ALL));
        let foreign = Vec::from_iter(runs.filter(|it| it.1.held.is_none()).map(|it| it.0));
        let addresses = self.addresses(id, Urgency::Background, &foreign).await?;
        for some in Vec::from_iter(addresses).chunks(MAX_PURGED_ACCOUNTS) {
            let purge = HandoverStep::Purge(some.to_vec());
            self.step(party, Urgency::Background, purge).await?;
        }
        Ok(())
    }

    /// Those that have an account, or remember one.
    pub(crate) async fn addresses(
        &self,
        database: DatabaseId,
        urgency: Urgency,
        slots: &[SlotRange],
    ) -> Result<BTreeSet<Address>> {
        let mut all = self.list(database, urgency, slots, false).await?;
        all.extend(self.list(database, urgency, slots, true).await?);
        Ok(all)
    }

    pub(crate) async fn list(
        &self,
        database: DatabaseId,
        urgency: Urgency,
        slots: &[SlotRange],
        of_deleted: bool,
    ) -> Result<BTreeSet<Address>> {
        let (mut all, mut after) = (BTreeSet::new(), None);
        loop {
            let slots = slots.to_vec();
            let wanted = Export::Addresses {
                slots,
                of_deleted,
                after,
            };
            let Exported::Addresses { found, next } =
                self.export(database, urgency, wanted).await?
            else {
                return Err(MoveError::OddAnswer(database));
            };
            all.extend(found);
            after = next;
            if after.is_none() {
                return Ok(all);
            }
        }
    }

    pub(crate) async fn export(
        &self,
        database: DatabaseId,
        urgency: Urgency,
        wanted: Export,
    ) -> Result<Exported> {
        let query = Operation::Query(Query::Export(wanted));
        match self.ask(database, urgency, query).await? {
            Answer::Exported(found) => Ok(found),
            _ => Err(MoveError::OddAnswer(database)),
        }
    }

    pub(crate) async fn order(&self, party: Party, order: SlotOrder) -> Result<()> {
        let step = HandoverStep::Order(order, Vec::new());
        self.step(party, Urgency::Prompt, step).await
    }

    pub(crate) async fn step(
        &self,
        party: Party,
        urgency: Urgency,
        step: HandoverStep,
    ) -> Result<()> {
        let change = Operation::Change(Change::Handover(party.timeline, step));
        self.ask(party.id, urgency, change).await.map(drop)
    }

    pub(crate) async fn ask_account(
        &self,
        database: DatabaseId,
        account: &Address,
        query: Query,
    ) -> std::result::Result<Answer, Refusal> {
        let request = Request {
            account: account.clone(),
            incarnation: None,
            operation: Operation::Query(query),
            watch: None,
        };
        self.0.call(database, request).await
    }

    async fn ask(
        &self,
        database: DatabaseId,
        urgency: Urgency,
        operation: Operation,
    ) -> Result<Answer> {
        let request = Request {
            account: match urgency {
                Urgency::Background => "mover@invalid".parse().expect("a sound address"),
                Urgency::Prompt => Address::anyone(),
            },
            incarnation: None,
            operation,
            watch: None,
        };
        (self.0.call(database, request).await).map_err(|refusal| match refusal {
            Refusal::AccountsInDoubt => MoveError::AccountsInDoubt(database),
            refusal => MoveError::Refused(database, refusal),
        })
    }
}

/// After a repair, every database has one.
fn tables(reports: &[SlotReport]) -> Vec<&SlotTable> {
    reports.iter().flat_map(|it| &it.table).collect()
}
