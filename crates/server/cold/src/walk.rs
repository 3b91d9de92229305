//! One walk through a database's accounts, which gives each message that needs it a task.

use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use candor_mail::{Address, Answer, Body, ColdAnswer, ColdObject, ColdQuery};
use candor_mail::{Operation, Query, Refusal, Reply, Temperature};
use candor_store::Epoch;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::driver::drive;
use crate::duty::Duty;
use crate::holders::Identity;
use crate::report::MAX_NAMED_LOSSES;
use crate::task::{HOLDERS, Outcome, Verdict};
use crate::{Census, ColdMail, Databases, Findings, LostMessage, object};

const ACCOUNTS_AT_ONCE: usize = 4;
const MESSAGES_AT_ONCE: usize = 8;
/// For a listing whose messages change under it, as they do in a failover.
const MAX_TRIES: usize = 4;
/// After so many messages in a row, a holder is taken to be down.
const MAX_HOLDER_FAILURES: u64 = 16;
/// Unless an operator waits, it rests so many times as long as each listing took.
const REST_FACTOR: u32 = 3;
const MAX_REST: Duration = Duration::from_millis(100);

/// Why something was left undone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Halt {
    #[error("another node has taken the database over")]
    NotActive,
    #[error("no two nodes agree on the time")]
    NoTime,
    #[error("{0}")]
    Holder(String),
    #[error("{0}: {1}")]
    Refused(String, Refusal),
}

#[derive(Clone, Copy)]
pub(crate) struct Plan {
    /// Otherwise it only counts.
    pub uses_holders: bool,
    /// It reads every object.
    pub is_check: bool,
    pub is_ordered: bool,
    /// It divides the node's rate.
    pub slowdown: u32,
}

impl Plan {
    pub fn counting(is_ordered: bool) -> Self {
        Self {
            uses_holders: false,
            is_check: false,
            is_ordered,
            slowdown: 1,
        }
    }
}

#[derive(Default)]
pub(crate) struct Tally {
    pub census: Census,
    pub findings: Findings,
    pub lost: Vec<LostMessage>,
    /// A cold message, chosen at random.
    pub sample: Option<ColdObject>,
    /// The first thing that was left undone.
    pub halt: Option<Halt>,
    /// Some mail was not listed, or not checked.
    pub has_gaps: bool,
    pub has_unlisted: bool,
    holder_failures: u64,
}

pub(crate) struct Walk<'a, D> {
    pub cold: &'a ColdMail,
    pub databases: &'a D,
    pub duty: &'a Duty,
    pub plan: Plan,
    /// As they were at its start.
    pub holders: Identity,
    pub tally: Mutex<Tally>,
}

/// The way to a message's record.
pub(crate) struct Record<'a, D> {
    pub walk: &'a Walk<'a, D>,
    pub account: &'a Address,
    pub body: Body,
    pub epoch: Epoch,
}

impl<D: Databases> Walk<'_, D> {
    /// One account's trouble does not stop the others. It is left in the tally.
    pub async fn run(&self) -> Result<(), Halt> {
        let mut after = None;
        loop {
            let query = Operation::Query(Query::Accounts { after });
            let anyone = Address::anyone();
            let Answer::Accounts(accounts) = self.ask(&anyone, query).await?.answer else {
                return Err(refused(&anyone, Refusal::Unavailable));
            };
            after = accounts.last().cloned();
            if after.is_none() {
                return Ok(());
            }
            let walks = stream::iter(accounts).map(|it| self.account(it));
            let () = walks
                .buffer_unordered(ACCOUNTS_AT_ONCE)
                .try_collect()
                .await?;
        }
    }

    pub async fn ask(&self, account: &Address, operation: Operation) -> Result<Reply, Halt> {
        let reply = self
            .databases
            .ask(self.duty.database, account, operation)
            .await;
        reply.map_err(|why| refused(account, why))
    }

    /// What the walk has read counts only if it came from the holders that are there now.
    pub async fn confirm_holders(&self) -> Result<(), Halt> {
        self.cold.0.holders.confirm().await.map_err(Halt::Holder)?;
        self.require_same_holders()
    }

    fn require_same_holders(&self) -> Result<(), Halt> {
        match !self.plan.uses_holders || self.cold.0.holders.identity() == self.holders {
            true => Ok(()),
            false => Err(Halt::Holder("a holder was replaced meanwhile".into())),
        }
    }

    async fn account(&self, account: Address) -> Result<(), Halt> {
        let mut from = Some(Bytes::new());
        while let Some(start) = from {
            from = match self.batch(&account, start).await {
                // It is an alias, or has been deleted, or lives on in another database.
                Err(Halt::Refused(_, Refusal::NoSuchAccount | Refusal::Moved { .. })) => None,
                Err(halt @ Halt::Refused(..)) => {
                    self.leave_undone(halt, true);
                    self.tally.lock().has_unlisted = true;
                    None
                }
                next => next?,
            };
        }
        self.duty.accounts_walked.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }

    fn leave_undone(&self, halt: Halt, is_gap: bool) {
        let mut tally = self.tally.lock();
        tally.halt.get_or_insert(halt);
        tally.has_gaps |= is_gap;
    }

    /// Returns where to go on from.
    async fn batch(&self, account: &Address, from: Bytes) -> Result<Option<Bytes>, Halt> {
        let mut tries = 0;
        loop {
            let (epoch, bodies, next, mail_bytes) = self.list(account, from.clone()).await?;
            let records = bodies.iter().map(|&body| Record {
                walk: self,
                account,
                body,
                epoch,
            });
            let tasks = stream::iter(Vec::from_iter(records.map(Record::tend_or_note)));
            let ends: Vec<_> = tasks.buffered(MESSAGES_AT_ONCE).try_collect().await?;
            tries += 1;
            match ends.iter().find_map(|it| it.as_ref().err()) {
                Some(_) if tries < MAX_TRIES => continue,
                Some(halt) => self.leave_undone(halt.clone(), false),
                None => {}
            }
            let mut tally = self.tally.lock();
            tally.census.mail_bytes += mail_bytes * u64::from(from.is_empty());
            for (body, end) in bodies.into_iter().zip(ends) {
                // One that has just been uploaded is listed again.
                if body.temperature != Temperature::Hot {
                    tally.count(account, body, end.unwrap_or(None));
                }
            }
            return Ok(next);
        }
    }

    async fn list(
        &self,
        account: &Address,
        from: Bytes,
    ) -> Result<(Epoch, Vec<Body>, Option<Bytes>, u64), Halt> {
        if !self.databases.own().contains(&self.duty.database) {
            return Err(Halt::NotActive);
        }
        self.require_same_holders()?;
        let now = *self.databases.unix_seconds().ok_or(Halt::NoTime)?.start();
        let saved_by_unix_seconds = match self.cold.0.settings.after.as_secs() {
            0 => u64::MAX,
            after => now.saturating_sub(after),
        };
        let query = Query::Cold(ColdQuery::Bodies {
            from,
            saved_by_unix_seconds,
        });
        let began = Instant::now();
        let reply = self.ask(account, Operation::Query(query)).await?;
        if !self.plan.is_ordered {
            sleep((began.elapsed() * REST_FACTOR).min(MAX_REST)).await;
        }
        match (reply.committed.epoch, cold_answer(reply)) {
            (
                epoch,
                Some(ColdAnswer::Bodies {
                    bodies,
                    next,
                    mail_bytes,
                }),
            ) => Ok((epoch, bodies, next, mail_bytes)),
            _ => Err(refused(account, Refusal::Unavailable)),
        }
    }
}

impl Tally {
    fn count(&mut self, account: &Address, body: Body, outcome: Option<Outcome>) {
        match outcome
            .as_ref()
            .map_or(body.temperature, |it| it.temperature)
        {
            Temperature::Cold(object) => {
                self.census.messages += 1;
                self.census.bytes += body.message_bytes;
                self.census.object_bytes += object::stored_bytes(&object);
                if u64::from_le_bytes(candor_process::random_bytes())
                    .is_multiple_of(self.census.messages)
                {
                    self.sample = Some(object);
                }
                if outcome
                    .as_ref()
                    .is_some_and(|it| it.verdict == Verdict::Lost)
                {
                    (self.findings.bad, self.findings.unrepairable) =
                        (self.findings.bad + 1, self.findings.unrepairable + 1);
                    if self.lost.len() < MAX_NAMED_LOSSES {
                        self.lost.push(LostMessage::new(account, &object));
                    }
                }
            }
            settling @ (Temperature::Uploaded(..) | Temperature::Hot) => {
                self.census.settling_object_bytes +=
                    (settling.object()).map_or(0, |it| object::stored_bytes(&it));
                self.census.settling_messages += 1;
                self.census.settling_bytes += body.message_bytes;
            }
        }
        self.findings.objects += u64::from(outcome.is_some());
    }
}

impl<D: Databases> Record<'_, D> {
    /// The outer error ends the walk. After the inner one the messages are listed again.
    async fn tend_or_note(self) -> Result<Result<Option<Outcome>, Halt>, Halt> {
        let (walk, is_cold) = (
            self.walk,
            matches!(self.body.temperature, Temperature::Cold(_)),
        );
        match self.tend().await {
            Ok(outcome) => Ok(Ok(outcome)),
            Err(halt @ Halt::Refused(..)) => Ok(Err(halt)),
            Err(halt @ Halt::Holder(_)) => {
                walk.leave_undone(halt.clone(), is_cold);
                let mut tally = walk.tally.lock();
                tally.holder_failures += 1;
                match tally.holder_failures < MAX_HOLDER_FAILURES {
                    true => Ok(Ok(None)),
                    false => Err(halt),
                }
            }
            Err(halt) => Err(halt),
        }
    }

    /// `None` if nothing was due.
    async fn tend(mut self) -> Result<Option<Outcome>, Halt> {
        let (walk, shared, mut last) = (self.walk, &self.walk.cold.0, None);
        let may_cool = walk.plan.uses_holders && shared.holders.written == HOLDERS;
        // An upload that had to be made again may be due at once.
        for _ in 0..MAX_TRIES {
            let (before, has_settled) = (self.body.temperature, self.has_settled()?);
            let must_check = walk.plan.is_check && last.is_none();
            let is_due = match before {
                Temperature::Hot => may_cool,
                Temperature::Uploaded(..) => may_cool && (has_settled || must_check),
                Temperature::Cold(_) => must_check,
            };
            if !is_due {
                return Ok(last);
            }
            let rate = shared.settings.bytes_a_second / u64::from(walk.plan.slowdown);
            let _room = shared.keeper.admit(self.body.message_bytes, rate).await;
            let outcome = drive(walk.cold, before, has_settled, Some(&self)).await?;
            shared
                .keeper
                .note(before, outcome.temperature, self.body.message_bytes);
            let is_mended = !outcome.bad.is_empty() && outcome.verdict == Verdict::Held;
            let mut tally = walk.tally.lock();
            tally.holder_failures = 0;
            if is_mended && last.is_none() {
                (tally.findings.bad, tally.findings.repaired) =
                    (tally.findings.bad + 1, tally.findings.repaired + 1);
            }
            if before == Temperature::Hot {
                return Ok(Some(outcome));
            }
            self.body.temperature = outcome.temperature;
            last = Some(outcome);
        }
        match self.body.temperature {
            Temperature::Cold(_) => Ok(last),
            _ => Err(Halt::Holder(
                "a holder does not return what it is given".into(),
            )),
        }
    }

    fn has_settled(&self) -> Result<bool, Halt> {
        let now = *self
            .walk
            .databases
            .unix_seconds()
            .ok_or(Halt::NoTime)?
            .start();
        Ok(
            match (
                self.body.temperature,
                self.walk.cold.0.settings.settle.as_secs(),
            ) {
                (Temperature::Uploaded(..), 0) => true,
                (Temperature::Uploaded(_, then), settle) => now >= then.saturating_add(settle),
                _ => false,
            },
        )
    }

    pub async fn read_pages(&self) -> Result<Bytes, Halt> {
        let (id, mut all) = (self.body.id, BytesMut::new());
        loop {
            let query = Query::Cold(ColdQuery::Movable {
                id,
                object: self.body.temperature.object().map(|it| it.name),
                offset: all.len() as u64,
            });
            let reply = self.walk.ask(self.account, Operation::Query(query)).await?;
            let is_same_epoch = reply.committed.epoch == self.epoch;
            let (piece, total_bytes) = match cold_answer(reply) {
                Some(ColdAnswer::Movable { piece, total_bytes })
                    if is_same_epoch && !piece.is_empty() =>
                {
                    (piece, total_bytes)
                }
                _ => return Err(refused(self.account, Refusal::NoSuchMessage)),
            };
            if piece.len() as u64 == total_bytes {
                return Ok(piece);
            }
            all.extend_from_slice(&piece);
            if all.len() as u64 >= total_bytes {
                return Ok(all.freeze());
            }
        }
    }
}

fn refused(account: &Address, why: Refusal) -> Halt {
    Halt::Refused(account.to_string(), why)
}

fn cold_answer(reply: Reply) -> Option<ColdAnswer> {
    match reply.answer {
        Answer::Cold(answer) => Some(*answer),
        _ => None,
    }
}
