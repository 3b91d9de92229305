//! Drives `candor_router::Admission`, which decides whether a client's operation may begin.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use candor_disk::DatabaseId;
use candor_mail::{AccountKey, Address, Operation, Refusal, Request};
use candor_router::{ADMISSION_TICK, Admission, Applicant, Cause, Route, SLOW_CALL_DURATION};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::MissedTickBehavior;

use crate::Host;

type Token = oneshot::Sender<candor_router::Pass>;

pub(crate) struct SharedAdmission {
    admission: Mutex<Admission<Token>>,
    refusals: Mutex<BTreeMap<Cause, u64>>,
    started: Instant,
    crowded: Notify,
}

/// An operation is under way for as long as this lives.
pub struct Pass(Arc<SharedAdmission>, candor_router::Pass);

impl Drop for Pass {
    fn drop(&mut self) {
        self.0.update(|admission, now| admission.leave(now, self.1));
    }
}

/// How a node is coping with its clients.
pub struct LoadReport {
    /// Operations that have yet to begin.
    pub waiting: usize,
    /// Since the node started.
    pub refusals: BTreeMap<Cause, u64>,
    /// How often one of its actives has made a job wait for its account's share.
    pub share_delays: u64,
}

impl SharedAdmission {
    pub fn start() -> Arc<Self> {
        let shared = Arc::new(Self {
            admission: Mutex::default(),
            refusals: Mutex::default(),
            started: Instant::now(),
            crowded: Notify::new(),
        });
        tokio::spawn(shared.clone().tick_while_crowded());
        shared
    }

    async fn tick_while_crowded(self: Arc<Self>) {
        let mut ticks = tokio::time::interval(ADMISSION_TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            while !self.admission.lock().is_crowded() {
                self.crowded.notified().await;
                ticks.reset();
            }
            let due = ticks.tick().await;
            self.update(|admission, now| admission.tick(now, due.elapsed()));
        }
    }

    fn update<T>(&self, update: impl FnOnce(&mut Admission<Token>, Duration) -> T) -> T {
        let mut admission = self.admission.lock();
        let was_crowded = admission.is_crowded();
        let result = update(&mut admission, self.started.elapsed());
        if admission.is_crowded() && !was_crowded {
            self.crowded.notify_one();
        }
        let verdicts = admission.take_verdicts();
        drop(admission);
        for (token, verdict) in verdicts {
            match verdict {
                // If nobody waits for it any more, it runs out by itself.
                Ok(pass) => drop(token.send(pass)),
                Err(cause) => *self.refusals.lock().entry(cause).or_default() += 1,
            }
        }
        result
    }
}

impl Host {
    fn applicant(&self, database: DatabaseId, account: &Address, is_change: bool) -> Applicant {
        Applicant {
            account: account.key(),
            database: database.0,
            active: self.route(database).read(Route::active),
            is_change,
        }
    }

    /// Before an operation's first call. The wait is bounded.
    pub async fn admit(&self, account: &Address, is_change: bool) -> Result<Pass, Refusal> {
        let applicant = self.applicant(self.database_of(account), account, is_change);
        let (shared, mut verdict) = (&self.0.admission, None);
        let wait = || {
            let (token, receiver) = oneshot::channel();
            verdict = Some(receiver);
            token
        };
        if let Some(pass) = shared.update(|admission, now| admission.enter(now, applicant, wait)) {
            return Ok(Pass(shared.clone(), pass));
        }
        let verdict = verdict.expect("it waits, since it has no pass");
        if let Ok(pass) = verdict.await {
            return Ok(Pass(shared.clone(), pass));
        }
        let delay = shared.admission.lock().refusal_delay();
        if !delay.is_zero() {
            // Boxed, because an idle session is as large as its largest future.
            Box::pin(tokio::time::sleep(delay)).await;
        }
        Err(Refusal::Busy)
    }

    pub(crate) fn note_call(&self, database: DatabaseId, request: &Request, took: Duration) {
        if took > SLOW_CALL_DURATION {
            let is_change = matches!(request.operation, Operation::Change(_));
            let caller = self.applicant(database, &request.account, is_change);
            (self.0.admission).update(|admission, _| admission.note_slow_call(caller, took));
        }
    }

    /// For an account that waits for a page's repair.
    pub(crate) fn excuse_queries(&self, database: DatabaseId, account: AccountKey) {
        (self.0.admission).update(|admission, now| admission.excuse(now, database.0, account));
    }

    /// Whether a client that has just connected may stay.
    pub fn takes_connection(&self) -> bool {
        self.0.admission.admission.lock().takes_connection()
    }

    /// Whether the node is overloaded, and its own processor is among the causes.
    pub fn is_short_of_time(&self) -> bool {
        self.0.admission.admission.lock().is_short_of_time()
    }

    pub fn load(&self) -> LoadReport {
        let shared = &self.0.admission;
        let waiting = shared.admission.lock().waiting();
        LoadReport {
            waiting,
            refusals: shared.refusals.lock().clone(),
            share_delays: self.0.shares.delays(),
        }
    }
}
