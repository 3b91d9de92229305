//! When the databases that are active on a node are walked, and how fast.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_mail::{Address, COLD_LEVEL, Operation, Refusal, Reply, SlotRange, Temperature};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::duty::{Duty, RECHECK_INTERVAL};
use crate::holder::Holder;
use crate::report::MAX_NAMED_LOSSES;
use crate::standing::has_cooled;
use crate::task::Verdict;
use crate::walk::{Halt, Plan, Tally};
use crate::{ColdMail, Findings, LostMessage, NodeReport, Role};

const LOOK_INTERVAL: Duration = Duration::from_millis(500);
const SLOTS_LOOK_INTERVAL: Duration = Duration::from_secs(1);
const MIN_WALK_INTERVAL: Duration = Duration::from_secs(2);
const MAX_WALK_INTERVAL: Duration = Duration::from_secs(24 * 3600);
const RETRY_INTERVAL: Duration = Duration::from_secs(60);
/// On a node that has no settings for cold mail.
const SEARCH_INTERVAL: Duration = Duration::from_secs(2);
const MEMORY_KIB: u32 = 128 << 10;
/// A task holds the pages' bytes, and each holder's.
const COPIES_IN_MEMORY: u64 = 4;
/// So that at most 64 tasks run at once.
const MIN_TASK_KIB: u64 = MEMORY_KIB as u64 / 64;

/// What cooling needs of its node.
pub trait Databases: Clone + Send + Sync + 'static {
    /// Those that are active here.
    fn own(&self) -> Vec<DatabaseId>;
    /// The slots that it has unless a handover has changed that.
    fn first_slots(&self, database: DatabaseId) -> Option<SlotRange>;
    fn level(&self) -> u64;
    /// By the clocks that agree.
    fn unix_seconds(&self) -> Option<RangeInclusive<u64>>;
    /// Of that database only, even if the account has moved.
    fn ask(
        &self,
        database: DatabaseId,
        account: &Address,
        operation: Operation,
    ) -> impl Future<Output = Result<Reply, Refusal>> + Send;
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// Do all the cooling that is due.
    Pass,
    /// Also read every object from both holders, and mend it.
    Verify,
}

pub(crate) struct Keeper {
    duties: Mutex<BTreeMap<DatabaseId, Arc<Duty>>>,
    memory: Semaphore,
    /// When the next task may begin.
    next_turn: Mutex<Instant>,
    uploaded_bytes: AtomicU64,
    freed_bytes: AtomicU64,
}

impl Keeper {
    pub fn new() -> Self {
        Self {
            duties: Mutex::default(),
            memory: Semaphore::new(MEMORY_KIB as usize),
            next_turn: Mutex::new(Instant::now()),
            uploaded_bytes: AtomicU64::new(0),
            freed_bytes: AtomicU64::new(0),
        }
    }

    /// Waits for a task's memory, and for its turn at the node's rate.
    pub async fn admit(&self, message_bytes: u64, bytes_a_second: u64) -> SemaphorePermit<'_> {
        let kib = (message_bytes * COPIES_IN_MEMORY / 1024).clamp(MIN_TASK_KIB, MEMORY_KIB.into());
        let room = self.memory.acquire_many(kib as u32).await;
        let length = Duration::from_secs_f64(message_bytes as f64 / bytes_a_second.max(1) as f64);
        let turn = {
            let mut next = self.next_turn.lock();
            let turn = Instant::now().max(*next);
            *next = turn + length;
            turn
        };
        sleep_until(turn).await;
        room.expect("it is never closed")
    }

    pub fn note(&self, before: Temperature, after: Temperature, message_bytes: u64) {
        let counter = match (before, after) {
            (Temperature::Hot, _) => &self.uploaded_bytes,
            (Temperature::Uploaded(..), Temperature::Cold(_)) => &self.freed_bytes,
            _ => return,
        };
        counter.fetch_add(message_bytes, Ordering::Relaxed);
    }

    fn duty(&self, database: DatabaseId) -> Arc<Duty> {
        let new = || Arc::new(Duty::new(database));
        self.duties
            .lock()
            .entry(database)
            .or_insert_with(new)
            .clone()
    }

    pub fn make_checks_due(&self) {
        for duty in self.duties.lock().values() {
            duty.make_check_due();
        }
    }
}

impl ColdMail {
    /// Runs for as long as the node does.
    pub async fn keep<D: Databases>(self, databases: D) {
        while databases.level() < COLD_LEVEL {
            sleep(LOOK_INTERVAL).await;
        }
        if !self.is_configured() {
            self.await_cold_mail(&databases).await;
            tokio::spawn(self.clone().keep_telling());
        }
        tokio::spawn(self.clone().keep_mending::<D>());
        let mut tasks = BTreeMap::<DatabaseId, AbortHandle>::new();
        loop {
            let own = databases.own();
            for (id, task) in tasks.extract_if(.., |id, _| !own.contains(id)) {
                task.abort();
                self.0.keeper.duties.lock().remove(&id);
            }
            for id in own {
                let duty = || self.clone().keep_duty(databases.clone(), id);
                (tasks.entry(id)).or_insert_with(|| tokio::spawn(duty()).abort_handle());
            }
            sleep(LOOK_INTERVAL).await;
        }
    }

    /// An operator may have taken the settings away. So each database is asked when it becomes active here.
    async fn await_cold_mail(&self, databases: &impl Databases) {
        let mut without = BTreeSet::new();
        while !self.is_in_use() {
            sleep(SEARCH_INTERVAL).await;
            let own = BTreeSet::from_iter(databases.own());
            without.retain(|it| own.contains(it));
            for database in &own - &without {
                match timeout(SEARCH_INTERVAL, has_cooled(databases, database)).await {
                    Ok(Ok(true)) => self.note_cold_mail(),
                    Ok(Ok(false)) => _ = without.insert(database),
                    _ => {}
                }
            }
        }
    }

    /// So that every node's status has cold mail, and every database proves that the archive has its own.
    async fn keep_telling(self) {
        loop {
            let has_some = |it: &Arc<Duty>| it.has_cold_mail();
            let is_witness = self.0.keeper.duties.lock().values().any(has_some);
            if let Some(fleet) = self.0.holders.fleet.get().filter(|_| is_witness) {
                fleet.tell_of_cold_mail().await;
            }
            sleep(SEARCH_INTERVAL).await;
        }
    }

    /// It fails if anything was left undone.
    pub async fn carry_out(
        &self,
        databases: &impl Databases,
        database: DatabaseId,
        order: Order,
    ) -> Result<Findings, Halt> {
        if !databases.own().contains(&database) {
            return Err(Halt::NotActive);
        }
        self.0.holders.confirm().await.map_err(Halt::Holder)?;
        let duty = self.0.keeper.duty(database);
        duty.is_ordered.notify_waiters();
        let _turn = duty.turn.lock().await;
        duty.share_note(self, databases).await?;
        if duty.is_count_due(self) {
            duty.walk(self, databases, Plan::counting(true)).await?;
        }
        let plan = Plan {
            uses_holders: true,
            is_check: order == Order::Verify,
            is_ordered: true,
            slowdown: 1,
        };
        let tally = duty.walk(self, databases, plan).await?;
        tally.halt.map_or(Ok(tally.findings), Err)
    }

    async fn keep_duty<D: Databases>(self, databases: D, database: DatabaseId) {
        let duty = self.0.keeper.duty(database);
        let watch_slots = async {
            loop {
                _ = duty.ask_standing(&databases).await;
                sleep(SLOTS_LOOK_INTERVAL).await;
            }
        };
        tokio::join!(watch_slots, self.keep_walking(&databases, &duty));
    }

    async fn keep_walking<D: Databases>(&self, databases: &D, duty: &Duty) {
        let settings = &self.0.settings;
        let interval =
            (settings.after.min(settings.settle)).clamp(MIN_WALK_INTERVAL, MAX_WALK_INTERVAL);
        let (mut sampled, mut rest) = (Instant::now(), Duration::ZERO);
        loop {
            sleep(std::mem::replace(&mut rest, LOOK_INTERVAL)).await;
            let is_ordered = duty.is_ordered.notified();
            let Ok(_turn) = duty.turn.try_lock() else {
                continue;
            };
            let Some(plan) = self.next_walk(databases, duty, interval).await else {
                continue;
            };
            let began = Instant::now();
            let walked = tokio::select! {
                walked = duty.walk(self, databases, plan) => walked,
                () = is_ordered => {
                    duty.is_walking.store(false, Ordering::Relaxed);
                    continue;
                }
            };
            rest = rest.max(began.elapsed().min(RECHECK_INTERVAL));
            match walked {
                Ok(Tally {
                    halt: None, sample, ..
                }) => {
                    if let Some(object) = sample.filter(|_| sampled.elapsed() > RECHECK_INTERVAL) {
                        sampled = Instant::now();
                        let outcome = crate::driver::check::<D>(self, object).await;
                        if outcome.is_ok_and(|it| !it.bad.is_empty() && it.verdict == Verdict::Held)
                        {
                            self.0.keeper.make_checks_due();
                        }
                    }
                }
                _ => rest = rest.max(interval.min(RETRY_INTERVAL)),
            }
        }
    }

    async fn next_walk(
        &self,
        databases: &impl Databases,
        duty: &Duty,
        interval: Duration,
    ) -> Option<Plan> {
        let holders = &self.0.holders;
        // While a holder fails, only `keep_mending` looks at it.
        let is_failing = |it: &Holder| it.problem.lock().is_some();
        if !holders.of(Role::Archive).is_some_and(is_failing) {
            // The next look tries again. A walk that needs the note reports why it cannot be saved.
            _ = duty.share_note(self, databases).await;
        }
        if duty.is_count_due(self) {
            return Some(Plan::counting(false));
        }
        let due = || duty.due_walk(self, *databases.unix_seconds()?.start(), interval);
        due().filter(|_| holders.known_problem().is_none())?;
        holders.confirm().await.ok()?;
        // That look may have changed the scope.
        due()
    }

    pub fn report(&self, databases: &impl Databases) -> NodeReport {
        let (keeper, reader, own) = (&self.0.keeper, &self.0.reader, databases.own());
        let (duties, suspects) = (keeper.duties.lock().clone(), reader.suspects.lock());
        let duties = duties.iter().filter(|it| own.contains(it.0));
        let lost = suspects
            .values()
            .filter(|it| it.is_lost)
            .take(MAX_NAMED_LOSSES);
        NodeReport {
            holders: self
                .0
                .holders
                .all
                .iter()
                .map(|it| it.report(&self.0.settings))
                .collect(),
            databases: duties.map(|(&id, it)| (id, it.report(self))).collect(),
            lost: lost
                .map(|it| LostMessage::new(&it.account, &it.object))
                .collect(),
            reads: reader.reads(),
            failed_reads: reader.failed_reads.load(Ordering::Relaxed),
            uploaded_bytes: keeper.uploaded_bytes.load(Ordering::Relaxed),
            freed_bytes: keeper.freed_bytes.load(Ordering::Relaxed),
        }
    }
}
