//! The jobs in flight. One that is interrupted runs again only when the store says so.

use std::collections::BTreeMap;

use candor_store::{Interrupt, JobId, PageId, Store};
use rand::RngExt;

use super::Path;
use super::history::History;
use super::model::Model;
use super::queries::Query;
use super::roles::Leader;
use super::transactions::{Setting, Transaction};
use super::world::World;

#[derive(Clone, Copy, Debug)]
enum Work {
    Read(Query),
    Write(Transaction),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    Ready,
    Waiting,
    AwaitingRepair(PageId),
}

#[derive(Debug, Default)]
pub(super) struct Jobs {
    in_flight: BTreeMap<JobId, (Work, State)>,
    started: u64,
}

impl Jobs {
    pub fn clear(&mut self) {
        self.in_flight.clear();
    }

    pub fn is_empty(&self) -> bool {
        self.in_flight.is_empty()
    }

    /// Every job that is left needs a page that is still damaged.
    pub fn only_await_repairs(&self, store: &Store) -> bool {
        self.in_flight.values().all(|(_, state)| {
            matches!(*state, State::AwaitingRepair(page) if store.damage(page).is_some())
        })
    }
}

/// Adds what a leader has just logged, if anything, to the history.
pub(super) fn record_in_history(history: &mut History, leader: &Store, model: Model) -> bool {
    let mut logged = leader.recent_records(history.end().position);
    match logged.as_mut().expect("the tail is in memory").next() {
        Some(record) => history.push(record.clone(), model),
        None => {
            assert!(
                model == *history.newest_model(),
                "lost data: nothing logged"
            );
            return false;
        }
    }
    assert_eq!(leader.end(), history.end(), "a transaction is one record");
    true
}

impl World {
    pub fn start_read(&mut self) {
        let query = Query::new(&mut self.random, &self.swarm.shape);
        self.start(Work::Read(query));
    }

    pub fn start_write(&mut self) {
        let transaction = Transaction::new(&mut self.random);
        match self.leader {
            Leader::Peer(_) => _ = self.write(None, transaction),
            Leader::Subject | Leader::Vacant => self.start(Work::Write(transaction)),
        }
    }

    fn start(&mut self, work: Work) {
        if self.jobs.in_flight.len() < self.swarm.jobs_in_flight {
            self.jobs.started += 1;
            self.attempt(JobId(self.jobs.started), work);
        } else if self.random.random_bool(0.1) {
            // Or a neglected page would end up with all the jobs.
            let stuck = self.some_job(|state| matches!(state, State::AwaitingRepair(_)));
            stuck.inspect(|&(job, _)| self.subject.abandon(job));
        }
    }

    pub fn resume_job(&mut self) {
        if let Some((job, work)) = self.some_job(|state| state == State::Ready) {
            self.attempt(job, work);
        }
    }

    pub fn abandon_job(&mut self) {
        if let Some((job, _)) = self.some_job(|_| true) {
            self.subject.abandon(job);
        }
    }

    /// Takes a job out.
    fn some_job(&mut self, wanted: impl Fn(State) -> bool) -> Option<(JobId, Work)> {
        let jobs = self.jobs.in_flight.iter();
        let mut jobs = jobs.filter(|(_, (_, state))| wanted(*state));
        let index = self.random.random_range(0..jobs.clone().count().max(1));
        let (&job, &(work, _)) = jobs.nth(index)?;
        self.jobs.in_flight.remove(&job);
        Some((job, work))
    }

    pub fn wake(&mut self, job: JobId) {
        if let Some((_, state)) = self.jobs.in_flight.get_mut(&job) {
            if matches!(*state, State::AwaitingRepair(page) if self.subject.damage(page).is_none())
            {
                self.totals.hit(Path::JobWokenByRepair);
            }
            *state = State::Ready;
        }
    }

    fn attempt(&mut self, job: JobId, work: Work) {
        let result = match work {
            Work::Read(query) => {
                let (model, shape) = (
                    self.history.model_at(self.subject.applied()),
                    &self.swarm.shape,
                );
                let read = self
                    .subject
                    .read(job, |pages| query.check(pages, model, shape));
                read.inspect(|()| self.totals.hit(Path::ReadChecked))
            }
            Work::Write(transaction) => self.write(Some(job), transaction),
        };
        let subject = &self.subject;
        let is_unavailable = subject.failure().is_some()
            || match work {
                Work::Read(_) => subject.is_recovering(),
                Work::Write(_) => !matches!(self.leader, Leader::Subject),
            };
        let state = match result {
            Err(Interrupt::Unavailable) if is_unavailable || subject.is_seeding() => return,
            other if is_unavailable => panic!("a store that cannot serve gave {other:?}"),
            Ok(()) => return,
            Err(Interrupt::Wait) => State::Waiting,
            Err(Interrupt::Damaged(page)) if self.evidence.reported.contains(&page) => {
                self.totals.hit(Path::JobMetDamage);
                State::AwaitingRepair(page)
            }
            Err(other) => panic!("false alarm: {work:?} was told: {other}"),
        };
        self.jobs.in_flight.insert(job, (work, state));
    }

    /// Runs a transaction as a job of the subject, or else on the leading peer.
    fn write(&mut self, job: Option<JobId>, transaction: Transaction) -> Result<(), Interrupt> {
        let setting = Setting {
            shape: &self.swarm.shape,
            now: self.now,
            has_damaged_pages: job.is_some() && !self.evidence.reported.is_empty(),
        };
        let model = self.history.newest_model();
        let attempt = |store: &mut Store, job| {
            store.write(job, |pages| transaction.run(pages, model, &setting))
        };
        let (result, store) = match (job, &mut self.leader) {
            (Some(job), _) => (attempt(&mut self.subject, job), &self.subject),
            (None, Leader::Peer(peer)) => (peer.run(attempt), &peer.store),
            (None, _) => unreachable!("no peer leads"),
        };
        if transaction.is_oversized && matches!(result, Err(Interrupt::TooLarge)) {
            assert_eq!(
                store.end(),
                self.history.end(),
                "a refused change was logged"
            );
            self.totals.hit(Path::TransactionTooLarge);
            return Ok(());
        }
        let (model, reclaimed) = result?;
        assert!(!transaction.is_oversized, "a record is over the limit");
        if record_in_history(&mut self.history, store, model) {
            self.totals.hit(Path::TransactionLogged);
            self.totals.add(Path::OrphanReclaimed, reclaimed);
        }
        Ok(())
    }
}
