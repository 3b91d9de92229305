//! When the databases that are active on a node are walked, and how fast.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_mail::{Address, COLD_LEVEL, Operation, Refusal, Reply, Temperature};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, sleep_until};

use crate::holder::Holder;
use crate::note::{Note, Scope, accounts_of};
use crate::report::MAX_NAMED_LOSSES;
use crate::task::Verdict;
use crate::walk::{Halt, Plan, Tally, Walk};
use crate::{ColdMail, DatabaseReport, Findings, LostMessage, NodeReport, Role};

const LOOK_INTERVAL: Duration = Duration::from_millis(500);
const SLOTS_LOOK_INTERVAL: Duration = Duration::from_secs(1);
const MIN_WALK_INTERVAL: Duration = Duration::from_secs(2);
const MAX_WALK_INTERVAL: Duration = Duration::from_secs(24 * 3600);
const RETRY_INTERVAL: Duration = Duration::from_secs(60);
/// For a sample of one object, and for a check that has found losses.
const RECHECK_INTERVAL: Duration = Duration::from_secs(3600);
/// A check that is due only by its age takes this part of the rate.
const CHECK_SLOWDOWN: u32 = 8;
const MEMORY_KIB: u32 = 128 << 10;
/// A task holds the pages' bytes, and each holder's.
const COPIES_IN_MEMORY: u64 = 4;
/// So that at most 64 tasks run at once.
const MIN_TASK_KIB: u64 = MEMORY_KIB as u64 / 64;

/// What cooling needs of its node.
pub trait Databases: Clone + Send + Sync + 'static {
    /// Those that are active here.
    fn own(&self) -> Vec<DatabaseId>;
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

/// One database, for as long as it is active here.
#[derive(Default)]
struct Duty {
    /// Held by its one walk.
    turn: tokio::sync::Mutex<()>,
    /// Ends a walk that nobody has ordered.
    is_ordered: Notify,
    is_walking: AtomicBool,
    accounts_walked: AtomicU64,
    state: Mutex<DutyState>,
}

#[derive(Default)]
struct DutyState {
    note: Note,
    /// The archive's note has been read, or has been replaced.
    is_loaded: bool,
    /// For the present [`Scope`].
    accounts: Option<String>,
    lost: Vec<LostMessage>,
    problem: Option<String>,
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
        self.duties.lock().entry(database).or_default().clone()
    }

    pub fn make_checks_due(&self) {
        for duty in self.duties.lock().values() {
            duty.state.lock().note.checked_unix_seconds = None;
        }
    }
}

impl ColdMail {
    /// Runs for as long as the node does, if that [`Self::is_configured`].
    pub async fn keep<D: Databases>(self, databases: D) {
        tokio::spawn(self.clone().keep_mending::<D>());
        let mut tasks = BTreeMap::<DatabaseId, AbortHandle>::new();
        loop {
            let mut own = databases.own();
            own.retain(|_| databases.level() >= COLD_LEVEL);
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
        let confirmed = match order {
            Order::Pass => self.0.holders.confirm().await,
            Order::Verify => self.0.holders.adopt().await,
        };
        confirmed.map_err(Halt::Holder)?;
        let duty = self.0.keeper.duty(database);
        duty.is_ordered.notify_waiters();
        let _turn = duty.turn.lock().await;
        let plan = Plan {
            uses_holders: true,
            is_check: order == Order::Verify,
            is_ordered: true,
            slowdown: 1,
        };
        let tally = self.walk(databases, database, &duty, plan).await?;
        tally.halt.map_or(Ok(tally.findings), Err)
    }

    async fn keep_duty<D: Databases>(self, databases: D, database: DatabaseId) {
        let duty = self.0.keeper.duty(database);
        let watch_slots = async {
            loop {
                if let Ok(accounts) = accounts_of(&databases, database).await {
                    duty.state.lock().accounts = Some(accounts);
                }
                sleep(SLOTS_LOOK_INTERVAL).await;
            }
        };
        tokio::join!(watch_slots, self.keep_walking(&databases, database, &duty));
    }

    async fn keep_walking<D: Databases>(&self, databases: &D, database: DatabaseId, duty: &Duty) {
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
            self.load_note(database, duty).await;
            if self.due_walk(databases, duty, interval).is_none() {
                continue;
            }
            // While a holder fails, only `keep_mending` looks at it.
            let confirmed = match self.0.holders.known_problem() {
                Some(why) => Err(why),
                None => self.0.holders.confirm().await,
            };
            // That look may have changed the scope.
            let Some(mut plan) = self.due_walk(databases, duty, interval) else {
                continue;
            };
            // Counting comes first, since a check may take days.
            if duty.state.lock().note.census.is_none() {
                (plan.uses_holders, plan.is_check) = (false, false);
            } else if confirmed.is_err() || !duty.state.lock().is_loaded {
                continue;
            }
            let began = Instant::now();
            let walked = tokio::select! {
                walked = self.walk(databases, database, duty, plan) => walked,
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

    async fn load_note(&self, database: DatabaseId, duty: &Duty) {
        let is_failing = |it: &Holder| it.problem.lock().is_some();
        if !duty.state.lock().is_loaded
            && !self.0.holders.of(Role::Archive).is_some_and(is_failing)
            && let Some(note) = Note::load(self, database).await
        {
            let mut state = duty.state.lock();
            let census = note.census.or(state.note.census);
            (state.note, state.is_loaded) = (Note { census, ..note }, true);
        }
    }

    /// Before a walk uses the holders, the saved note gives up a check that no longer holds. So the next
    /// active goes on with an unfinished one, and misses nothing that was cooled into another store.
    async fn withdraw_check(&self, database: DatabaseId, duty: &Duty) -> Result<(), Halt> {
        let note = {
            let mut state = duty.state.lock();
            (state.note.checked_unix_seconds, state.is_loaded) = (None, true);
            state.note.clone()
        };
        note.save(self, database).await
    }

    fn due_walk(
        &self,
        databases: &impl Databases,
        duty: &Duty,
        interval: Duration,
    ) -> Option<Plan> {
        let (note, scope) = {
            let state = duty.state.lock();
            (state.note.clone(), Scope::new(self, state.accounts.clone()))
        };
        let now = *databases.unix_seconds()?.start();
        // A time far in the future must not put the work off.
        let is_over = |then: u64, period: Duration| now.abs_diff(then) >= period.as_secs();
        let checked = note.valid_check(&scope);
        let period = match note.findings.unrepairable {
            0 => self.0.settings.check_every,
            _ => RECHECK_INTERVAL,
        };
        let is_check = checked.is_none_or(|it| is_over(it, period));
        (is_check || is_over(note.walked_unix_seconds, interval)).then_some(Plan {
            uses_holders: true,
            is_check,
            is_ordered: false,
            slowdown: if is_check && checked.is_some() {
                CHECK_SLOWDOWN
            } else {
                1
            },
        })
    }

    /// The caller has the duty's turn.
    async fn walk<D: Databases>(
        &self,
        databases: &D,
        database: DatabaseId,
        duty: &Duty,
        plan: Plan,
    ) -> Result<Tally, Halt> {
        let began = *databases.unix_seconds().ok_or(Halt::NoTime)?.start();
        let accounts = Some(accounts_of(databases, database).await?);
        duty.state.lock().accounts.clone_from(&accounts);
        let scope = Scope::new(self, accounts);
        if plan.uses_holders {
            self.load_note(database, duty).await;
        }
        let is_checked = duty.state.lock().note.valid_check(&scope).is_some();
        let withdraws = plan.uses_holders && (!is_checked || plan.is_check && plan.is_ordered);
        duty.accounts_walked.store(0, Ordering::Relaxed);
        let walk = Walk {
            cold: self,
            databases,
            database,
            plan,
            accounts_walked: &duty.accounts_walked,
            tally: Mutex::default(),
        };
        duty.is_walking.store(true, Ordering::Relaxed);
        let run = async {
            if withdraws {
                self.withdraw_check(database, duty).await?;
            }
            walk.run().await
        };
        let mut walked = run.await;
        // Under a bare mount point, every object seems to be lost.
        if plan.is_check && walked.is_ok() {
            walked = self.0.holders.confirm().await.map_err(Halt::Holder);
        }
        duty.is_walking.store(false, Ordering::Relaxed);
        let tally = walk.tally.into_inner();
        let halt = walked.as_ref().err().or(tally.halt.as_ref());
        let problem = halt.map(ToString::to_string);
        if plan.uses_holders
            && std::mem::replace(&mut duty.state.lock().problem, problem.clone()) != problem
            && let Some(why) = problem
        {
            tracing::warn!("database {database}: cooling waits: {why}");
        }
        walked?;
        let before = duty.state.lock().note.clone();
        let mut note = before.clone();
        (note.census, note.walked_unix_seconds) = (Some(tally.census), began);
        if plan.is_check {
            let Findings {
                bad, unrepairable, ..
            } = tally.findings;
            if bad > 0 {
                tracing::warn!(
                    bad,
                    unrepairable,
                    "database {database}: some cold objects were bad"
                );
            }
            duty.state.lock().lost.clone_from(&tally.lost);
            if !tally.has_gaps {
                (note.scope, note.checked_unix_seconds) = (scope, Some(began));
                note.findings = tally.findings;
            }
        }
        duty.state.lock().note = note.clone();
        if plan.uses_holders
            && note.is_worth_saving_after(&before)
            && let Err(why) = note.save(self, database).await
        {
            tracing::warn!(
                "database {database}: the next active will repeat this walk, since {why}"
            );
        }
        Ok(tally)
    }

    pub fn report(&self, databases: &impl Databases) -> NodeReport {
        let (keeper, reader, own) = (&self.0.keeper, &self.0.reader, databases.own());
        let describe = |duty: &Duty| {
            let state = duty.state.lock();
            let (note, scope) = (&state.note, Scope::new(self, state.accounts.clone()));
            let is_walking = duty.is_walking.load(Ordering::Relaxed);
            DatabaseReport {
                census: note.census,
                checked_unix_seconds: note.valid_check(&scope),
                is_archive_filled: note.is_archive_filled(&scope),
                findings: note.findings,
                lost: state.lost.clone(),
                accounts_walked: is_walking.then(|| duty.accounts_walked.load(Ordering::Relaxed)),
                problem: state.problem.clone(),
            }
        };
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
            databases: duties.map(|(&id, it)| (id, describe(it))).collect(),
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
