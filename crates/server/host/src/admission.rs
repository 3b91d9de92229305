//! Drives `candor_router::Scheduler`, which decides when a client's work goes, and whether at all.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use candor_disk::DatabaseId;
use candor_mail::{AccountKey, Address, Operation, Refusal, Reply, Request};
use candor_router::{
    Applicant, Cause, Client, Cost, Processor, Route, SCHEDULER_TICK, SLOW_CALL_DURATION, Spending,
    Verdict, Vitals,
};
use nix::time::ClockId;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::MissedTickBehavior;

use crate::node_state::NodeState;
use crate::router::Calls;

/// A client that is refused again so soon has not backed off.
const INSISTING_WITHIN: Duration = Duration::from_secs(1);

type Scheduler = candor_router::Scheduler<
    oneshot::Sender<candor_router::Pass>,
    oneshot::Sender<candor_router::Turn>,
>;

pub(crate) struct SharedAdmission {
    scheduler: Mutex<Scheduler>,
    refusals: Mutex<BTreeMap<Cause, u64>>,
    bulk_calls: AtomicU64,
    started: Instant,
    needs_ticks: Notify,
    is_starved: watch::Sender<bool>,
}

/// One connection's operation: what it has cost, and its pass for as long as it is a small one.
pub struct Meter {
    operation: Mutex<(Spending, Option<candor_router::Pass>)>,
    connected_at: Instant,
    /// When its client last heard a refusal.
    refused_at: Mutex<Option<Instant>>,
}

impl Default for Meter {
    fn default() -> Self {
        Self::with(Spending::default())
    }
}

impl Meter {
    /// For work that no client waits for.
    pub fn in_background() -> Self {
        Self::with(Spending::in_background())
    }

    fn with(spending: Spending) -> Self {
        Self {
            operation: Mutex::new((spending, None)),
            connected_at: Instant::now(),
            refused_at: Mutex::default(),
        }
    }

    pub fn count_reply(&self, reply: &Reply) {
        self.operation.lock().0.end_call(reply);
    }
}

/// An operation is under way for as long as this lives.
pub struct Pass(Arc<SharedAdmission>, Arc<Meter>);

impl Drop for Pass {
    fn drop(&mut self) {
        let (spending, pass) = &mut *self.1.operation.lock();
        spending.restart();
        if let Some(pass) = pass.take() {
            let age = self.1.connected_at.elapsed();
            self.0.update(|scheduler, now| {
                scheduler.processor().pace().note_operation(age);
                scheduler.leave(now, pass);
            });
        }
    }
}

/// A bulk call is under way for as long as this lives.
pub struct Turn<'a>(&'a SharedAdmission, candor_router::Turn);

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        (self.0).update(|scheduler, now| scheduler.leave_bulk(now, self.1));
    }
}

/// How a node is coping with its clients.
pub struct LoadReport {
    /// Operations that have yet to begin.
    pub waiting: usize,
    /// Since the node started, like the rest.
    pub bulk_calls: u64,
    pub refusals: BTreeMap<Cause, u64>,
    /// How often one of its actives has made a job wait for its account's share.
    pub share_delays: u64,
}

impl SharedAdmission {
    pub fn start(node: &Arc<NodeState>) -> Arc<Self> {
        let shared = Arc::new(Self {
            scheduler: Mutex::default(),
            refusals: Mutex::default(),
            bulk_calls: AtomicU64::new(0),
            started: Instant::now(),
            needs_ticks: Notify::new(),
            is_starved: watch::Sender::new(false),
        });
        let ticking = shared.clone().tick_while_needed(node.clone());
        node.sessions.spawn(ticking).detach();
        shared
    }

    pub fn count_refusal(&self, cause: Cause) {
        *self.refusals.lock().entry(cause).or_default() += 1;
    }

    async fn tick_while_needed(self: Arc<Self>, node: Arc<NodeState>) {
        let mut ticks = tokio::time::interval(SCHEDULER_TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            while !self.scheduler.lock().needs_ticks() {
                self.needs_ticks.notified().await;
                ticks.reset();
            }
            let due = ticks.tick().await;
            let used = ClockId::CLOCK_PROCESS_CPUTIME_ID.now();
            let vitals = Vitals {
                lateness: due.elapsed().max(node.lag().copies),
                processor_time: used.map_or(Duration::ZERO, Duration::from),
                is_suspect: node.is_suspect(node.me()),
            };
            let is_starved = self.update(|scheduler, now| {
                scheduler.tick(now, vitals);
                scheduler.processor().is_starved()
            });
            (self.is_starved)
                .send_if_modified(|it| std::mem::replace(it, is_starved) != is_starved);
        }
    }

    fn update<T>(&self, update: impl FnOnce(&mut Scheduler, Duration) -> T) -> T {
        let mut scheduler = self.scheduler.lock();
        let had_ticks = scheduler.needs_ticks();
        let result = update(&mut scheduler, self.started.elapsed());
        if scheduler.needs_ticks() && !had_ticks {
            self.needs_ticks.notify_one();
        }
        let verdicts = scheduler.take_verdicts();
        drop(scheduler);
        for verdict in verdicts {
            // What nobody waits for any more runs out by itself.
            match verdict {
                Verdict::Pass(token, pass) => drop(token.send(pass)),
                Verdict::Turn(token, turn) => drop(token.send(turn)),
                Verdict::Refusal(_token, cause) => self.count_refusal(cause),
            }
        }
        result
    }

    fn processor<T>(&self, ask: impl FnOnce(&mut Processor, Duration) -> T) -> T {
        self.update(|scheduler, now| ask(scheduler.processor(), now))
    }
}

/// Makes a token, and keeps the end at which its verdict comes.
fn token<T>(verdict: &mut Option<oneshot::Receiver<T>>) -> oneshot::Sender<T> {
    let (token, receiver) = oneshot::channel();
    *verdict = Some(receiver);
    token
}

impl Calls {
    fn applicant(&self, database: DatabaseId, account: &Address, is_change: bool) -> Applicant {
        Applicant {
            account: account.key(),
            database: database.0,
            active: self.node.route(database).read(Route::active),
            is_change,
        }
    }

    /// Before an operation's first call. The wait is bounded.
    pub async fn admit(
        &self,
        meter: Arc<Meter>,
        account: &Address,
        is_change: bool,
    ) -> Result<Pass, Refusal> {
        let applicant = self.applicant(self.database_of(account), account, is_change);
        let (shared, mut verdict) = (&self.admission, None);
        let mut pass =
            shared.update(|scheduler, now| scheduler.enter(now, applicant, || token(&mut verdict)));
        if let Some(verdict) = verdict {
            pass = verdict.await.ok();
        }
        if pass.is_some() {
            let (spending, held) = &mut *meter.operation.lock();
            spending.restart();
            if let Some(earlier) = std::mem::replace(held, pass) {
                shared.update(|scheduler, now| scheduler.leave(now, earlier));
            }
            return Ok(Pass(shared.clone(), meter.clone()));
        }
        let insists = (meter.refused_at.lock()).is_some_and(|it| it.elapsed() < INSISTING_WITHIN);
        let delay = shared.processor(|it, _| it.refusal_delay(insists));
        if !delay.is_zero() {
            // Boxed, because an idle session is as large as its largest future.
            Box::pin(tokio::time::sleep(delay)).await;
        }
        *meter.refused_at.lock() = Some(Instant::now());
        Err(Refusal::Busy)
    }

    /// Before each call of a client's. Only a large operation's later calls wait, and get a turn.
    pub async fn take_turn(&self, meter: &Meter, cost: Cost) -> Result<Option<Turn<'_>>, Refusal> {
        let (shared, mut verdict) = (&*self.admission, None);
        let entered = {
            let (spending, pass) = &mut *meter.operation.lock();
            if !spending.begin_call(cost) {
                return Ok(None);
            }
            shared.update(|scheduler, now| {
                scheduler.enter_bulk(now, (spending, cost), pass.take(), || token(&mut verdict))
            })
        };
        shared.bulk_calls.fetch_add(1, Relaxed);
        let turn = match (entered, verdict) {
            (Err(cause), _) => {
                shared.count_refusal(cause);
                None
            }
            (Ok(turn), None) => turn,
            (Ok(_), Some(verdict)) => verdict.await.ok(),
        };
        Ok(Some(Turn(shared, turn.ok_or(Refusal::Busy)?)))
    }

    pub(crate) fn note_call(&self, database: DatabaseId, request: &Request, took: Duration) {
        if took > SLOW_CALL_DURATION {
            let is_change = matches!(request.operation, Operation::Change(_));
            let caller = self.applicant(database, &request.account, is_change);
            (self.admission).update(|scheduler, _| scheduler.note_slow_call(caller, took));
        }
    }

    /// For an account that waits for a page's repair.
    pub(crate) fn excuse_queries(&self, database: DatabaseId, account: AccountKey) {
        (self.admission).update(|scheduler, now| scheduler.excuse(now, database.0, account));
    }

    /// Whether a client that has just connected may stay, and how long the next is left
    /// in the backlog. Mail servers have few connections, and are not paced.
    pub fn take_connection(&self, client: Client) -> (bool, Duration) {
        self.admission.processor(|processor, now| {
            match (processor.takes_connection(now, client), client) {
                (false, _) => (false, processor.pause_after_refusal()),
                (true, Client::Person) => (true, processor.pace().pause_after_connection(now)),
                (true, Client::MailServer) => (true, Duration::ZERO),
            }
        })
    }

    /// For each client that [`Self::take_connection`] has let stay, when it leaves.
    pub fn end_connection(&self, client: Client) {
        if matches!(client, Client::Person) {
            self.admission.processor(|it, _| it.pace().note_departure());
        }
    }

    /// Whether the node is overloaded, and its own processor is among the causes.
    pub fn is_short_of_time(&self) -> bool {
        self.admission.processor(|it, _| it.is_short_of_time())
    }

    /// Whether the node gets so little processor time that its clients should go elsewhere.
    pub fn starvation(&self) -> watch::Receiver<bool> {
        self.admission.is_starved.subscribe()
    }

    pub fn load(&self) -> LoadReport {
        let shared = &self.admission;
        let waiting = shared.scheduler.lock().waiting();
        LoadReport {
            waiting,
            bulk_calls: shared.bulk_calls.load(Relaxed),
            refusals: shared.refusals.lock().clone(),
            share_delays: self.copies.shares.delays(),
        }
    }
}
