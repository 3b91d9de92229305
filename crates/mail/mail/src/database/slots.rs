//! Keeps calls away from the accounts of slots that this database does not serve.
//!
//! | the slot is | a query | a change with a receipt | any other change |
//! |---|---|---|---|
//! | served | runs | is answered again | runs |
//! | closed | runs | is answered again | `NotBegun` |
//! | another's | `Moved` | is answered again | `Moved` |
//! | in a table that is not settled | `NotBegun` | `NotBegun` | `NotBegun` |
//!
//! So `Moved` means that no sending of the change has run here, or ever will. Only then does its
//! sender turn to another database, under a new id, and no receipt has to move.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use super::Database;
use super::job::Stage;
use super::steps::{Attempt, Outcome};
use crate::handover::{export, table};
use crate::job::Result;
use crate::request::{self, receipts, replies};
use crate::schema::Receipt;
use crate::{Address, CommitPoint, Export, Exported, SlotOrder, SlotReport, SlotTable, Tenure};
use crate::{Answer, Call, Change, HandoverStep, Operation, Query, Refusal, Reply, Request};

/// Whether the cluster has ever been given more databases. A node's copies share it. From then on,
/// a database without a table of slots has lost it, or has been set back to before it had one.
#[derive(Clone, Default)]
pub struct HasGrown(Arc<AtomicBool>);

impl HasGrown {
    pub fn set(&self) {
        self.0.store(true, Ordering::Release);
    }

    pub fn get(&self) -> bool {
        self.0.load(Ordering::Acquire)
    }
}

#[derive(Default)]
pub(super) struct KnownSlots {
    has_grown: HasGrown,
    /// As of the end of the log.
    table: Option<SlotTable>,
    /// What `has_grown` said when this active read the table, if it has.
    read_with: Option<bool>,
    /// This active has been told that its start forgot no handover. That holds even if a lost page
    /// keeps it from saving the order, so mail can still be read.
    has_forgotten_nothing: bool,
}

enum Verdict {
    Served,
    Closed,
    Moved(Refusal),
    Unsettled,
}

impl KnownSlots {
    /// For a copy that begins or ceases to serve.
    pub fn restart(&mut self) {
        (self.table, self.read_with) = (None, None);
        self.has_forgotten_nothing = false;
    }

    fn note_order(&mut self, order: SlotOrder, now: Tenure) {
        let settled_in = self.table.as_ref().and_then(|it| it.settled_in);
        self.has_forgotten_nothing |= settled_in == Some(now.timeline)
            && [SlotOrder::Settle, SlotOrder::SettleAt { skips: now.skips }].contains(&order);
    }

    fn is_read(&self) -> bool {
        self.table.is_some() || self.read_with == Some(self.has_grown.get())
    }

    /// Then what is saved here may never reach the account's next database.
    pub fn is_closed(&self, request: &Request, now: Tenure) -> bool {
        matches!(self.judge(request, now), Verdict::Closed)
    }

    fn judge(&self, request: &Request, now: Tenure) -> Verdict {
        let lists_own_accounts = matches!(
            request.operation,
            Operation::Query(
                Query::Export(Export::Served { .. } | Export::Directory { .. }) | Query::Scan(_)
            )
        );
        let table = match &self.table {
            None if self.read_with == Some(false) => return Verdict::Served,
            _ if request.is_about_database() && !lists_own_accounts => return Verdict::Served,
            Some(table) if table.is_settled(now.timeline, now.skips) => table,
            Some(table) if self.has_forgotten_nothing => table,
            _ => return Verdict::Unsettled,
        };
        if lists_own_accounts {
            return Verdict::Served;
        }
        let created = match &request.operation {
            Operation::Change(change) => change.new_accounts().unwrap_or_default(),
            _ => &[],
        };
        let mut verdict = Verdict::Served;
        for address in std::iter::once(&request.account).chain(created.iter().map(|it| &it.0)) {
            let slot = address.slot();
            let (slots, state) = table.find(slot);
            if !state.is_own() {
                let to = state.handover.map(|it| it.owner);
                return Verdict::Moved(Refusal::Moved { slots, to });
            }
            if table.is_closed(slot, now) {
                verdict = Verdict::Closed;
            }
        }
        verdict
    }
}

impl Database {
    pub fn with_growth(mut self, has_grown: HasGrown) -> Self {
        self.slots.has_grown = has_grown;
        self
    }

    /// From memory. `None` until this copy has taken a call as the active.
    pub fn slot_report(&self) -> Option<SlotReport> {
        let table = self.slots.is_read().then(|| self.slots.table.clone())?;
        Some(SlotReport::new(table, self.timeline, self.replica.skips()))
    }

    /// Runs a job that has yet to find its answer. `run` is for those that slots do not concern.
    pub(super) fn run_if_served(
        &mut self,
        attempt: &mut Attempt,
        run: fn(&mut Self, &mut Attempt) -> Outcome,
    ) -> Outcome {
        match self.answer_by_slots(attempt) {
            Ok(None) => run(self, attempt),
            next => next.transpose(),
        }
    }

    fn answer_by_slots(&mut self, attempt: &mut Attempt) -> Result<Option<Stage>> {
        if !self.slots.is_read() {
            let has_grown = self.slots.has_grown.get();
            self.slots.table = self.replica.read(attempt.id, |pages| match has_grown {
                true => table::read(pages),
                false => table::read_first(pages),
            })?;
            self.slots.read_with = Some(has_grown);
        }
        let (call, now) = (&self.jobs[&attempt.id].call, attempt.time);
        let verdict = self.slots.judge(&call.request, now.tenure());
        let result = match (verdict, &call.request.operation) {
            (Verdict::Served, Operation::Change(Change::Handover(..))) => {
                Ok(self.take_handover_step(attempt)?)
            }
            (Verdict::Served, Operation::Query(Query::Export(wanted))) => {
                let found = (self.replica).read(attempt.id, |it| export::query(it, wanted, now))?;
                let mut found = found.finish(|page| self.replica.store().version(page));
                if let (Export::Outline { address, .. }, Exported::Outline { head, .. }) =
                    (wanted, &mut found)
                {
                    // The pieces of an upload count as no change.
                    head.unchanged_since = self
                        .last_committed_change(address)
                        .filter(|_| head.drafts.is_empty());
                }
                attempt.awaits_commit = false;
                Ok(Reply::new(Answer::Exported(found), None))
            }
            (Verdict::Served, _) | (Verdict::Closed, Operation::Query(_)) => return Ok(None),
            (Verdict::Closed, Operation::Change(_)) => {
                match (self.replica).write(attempt.id, |pages| receipts::find(pages, call.id))? {
                    Some(_) => return Ok(None),
                    None => Err(Refusal::NotBegun),
                }
            }
            (Verdict::Moved(moved), Operation::Query(_)) => Err(moved),
            (Verdict::Moved(moved), Operation::Change(_)) => {
                (self.replica).write(attempt.id, |it| turn_away(it, call, &moved, now.timeline))?
            }
            (Verdict::Unsettled, _) => Err(Refusal::NotBegun),
        };
        Ok(Some(Stage::Answered(result.into())))
    }

    /// `None` while a change to the account's mailbox may be uncommitted.
    fn last_committed_change(&self, address: &Address) -> Option<CommitPoint> {
        let (committed, position) = (
            self.commit_point(),
            self.late_changes.last_change_of(address.key()),
        );
        let position = (self.claims.last_saved(address)).map_or(position, |it| it.max(position));
        (position <= committed.position).then_some(CommitPoint {
            position,
            ..committed
        })
    }

    fn take_handover_step(&mut self, attempt: &Attempt) -> Result<Reply> {
        let job = self.jobs.get_mut(&attempt.id).expect("it is running");
        let Operation::Change(change @ Change::Handover(timeline, step)) =
            &job.call.request.operation
        else {
            unreachable!("it is a step of a handover");
        };
        if let HandoverStep::Order(order, _) = step
            && *timeline == attempt.time.timeline
        {
            self.slots.note_order(*order, attempt.time.tenure());
        }
        let (reply, table) = self.replica.write(attempt.id, |pages| {
            let reply =
                request::change(pages, &job.call, change, attempt.time, self.stride, false)?;
            Result::Ok((reply, table::read(pages)?))
        })?;
        (self.slots.table, job.has_run) = (table, true);
        let end = self.replica.store().end().position;
        match step {
            _ if end == attempt.start => {}
            HandoverStep::Order(order, woken) => {
                self.changing.extend(woken.iter().map(|&key| (end, key)));
                // A change that was sent here earlier has seen nothing of what the source saved.
                if matches!(order, SlotOrder::Open { .. }) {
                    self.late_changes.note_change_of_all(end);
                }
            }
            // Any of them may have been in quarantine.
            HandoverStep::Purge(_)
            | HandoverStep::PurgeKept(_)
            | HandoverStep::Import(_, crate::Import::Discard { .. }) => {
                if !self.quarantine.is_idle() {
                    self.quarantine.load_again();
                }
            }
            HandoverStep::Import(..) => {}
        }
        Ok(reply.expect("no step is a long change"))
    }
}

/// For a change to an account that is no longer here, or not yet.
fn turn_away(
    pages: &mut dyn candor_store::WritePages,
    call: &Call,
    moved: &Refusal,
    timeline: candor_store::Epoch,
) -> Result<std::result::Result<Reply, Refusal>> {
    Ok(match receipts::find(pages, call.id)? {
        // Only the account's new database has its news.
        Some(Receipt::Answered(effect)) => Ok(replies::without_news(
            pages,
            &call.request,
            timeline,
            effect.into(),
        )?),
        Some(Receipt::Refused(reason)) => Err(reason.into()),
        Some(Receipt::Begun | Receipt::FolderTaken) => Err(Refusal::InDoubt),
        None => {
            // An earlier sending may yet arrive, and the slot may have come back by then.
            if call.id.is_retry {
                request::refuse(pages, call, moved)?;
            }
            Err(moved.clone())
        }
    })
}
