//! One thread with a tokio runtime, and helpers that take turns from its queue.
//!
//! The first thread hears the pool's sockets and timers, and also runs whatever `tokio::spawn` starts
//! within the pool. Only tasks from [`Pool::spawn`] can go to helpers.

use std::cell::RefCell;
use std::future::{pending, poll_fn};
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use async_task::{Runnable, ScheduleInfo, Task, WithInfo};
use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::{Builder, EnterGuard, Handle};

use crate::Niceness;
use crate::load::{Load, Mark, PATIENCE_IN_ROUNDS, ROUND};
use crate::queue::{Estimate, PATIENCE, Queue, Takes};
use crate::turns::{History, processor_time};

/// A busy first thread looks at its sockets this often, or the helpers would not hear of new work.
const LOOK_EVERY: Duration = Duration::from_micros(200);
/// A helper that has slept for so long ends, which frees its memory.
const HELPER_PATIENCE: Duration = Duration::from_secs(5);

thread_local! {
    static CURRENT: RefCell<Option<Pool>> = const { RefCell::new(None) };
}

#[derive(Clone, Copy)]
pub struct Settings {
    pub name: &'static str,
    pub max_helpers: usize,
    pub first_thread: Niceness,
    pub helpers: Niceness,
    /// Each thread calls it when it runs out of work.
    pub tidy_up: fn(),
}

#[derive(Clone)]
pub struct Pool(Arc<Shared>);

struct Shared {
    settings: Settings,
    runtime: Handle,
    /// It has no threads, and each turn is a task of somebody else's runtime.
    is_guest: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    queue: Queue<Runnable>,
    load: Load,
    /// Present while the first thread waits for a turn to take.
    first_thread: Option<Waker>,
    /// Awake or asleep.
    helpers: usize,
    max_helpers: usize,
    /// The last to fall asleep is woken first, so that the others can end.
    asleep: Vec<Thread>,
    /// Helpers that have been woken or asked for, and have yet to look at the queue.
    called: usize,
    is_halted: bool,
}

/// While this lives, [`Pool::current`] and tokio's functions mean one pool.
pub struct Entered<'a> {
    outer: Option<Pool>,
    _runtime: EnterGuard<'a>,
}

impl Drop for Entered<'_> {
    fn drop(&mut self) {
        CURRENT.set(self.outer.take());
    }
}

impl Pool {
    /// Its first thread lasts as long as the process.
    pub fn start(settings: Settings) -> io::Result<Self> {
        let runtime = (Builder::new_current_thread().enable_all())
            .thread_name(format!("{}-wait", settings.name))
            .on_thread_park(settings.tidy_up)
            .build()?;
        let pool = Self::on(runtime.handle().clone(), settings, false);
        runtime.spawn(FirstThread(pool.clone()).take_turns());
        let own = pool.clone();
        (thread::Builder::new().name(settings.name.into())).spawn(move || {
            settings.first_thread.apply_to_this_thread();
            // Whatever its priority: it alone hears the sockets, and may share a core with long work.
            crate::wake_promptly();
            CURRENT.set(Some(own));
            runtime.block_on(pending::<()>());
        })?;
        Ok(pool)
    }

    /// The calling thread's. In any other tokio runtime it is one that leaves its tasks to that runtime.
    pub fn current() -> Self {
        CURRENT.with_borrow(Clone::clone).unwrap_or_else(|| {
            let settings = Settings {
                name: "guest",
                max_helpers: 0,
                first_thread: Niceness::NONE,
                helpers: Niceness::NONE,
                tidy_up: || (),
            };
            Self::on(Handle::current(), settings, true)
        })
    }

    fn on(runtime: Handle, settings: Settings, is_guest: bool) -> Self {
        let state = Mutex::new(State {
            max_helpers: settings.max_helpers,
            ..State::default()
        });
        Self(Arc::new(Shared {
            settings,
            runtime,
            is_guest,
            state,
        }))
    }

    pub fn enter(&self) -> Entered<'_> {
        Entered {
            outer: CURRENT.replace(Some(self.clone())),
            _runtime: self.0.runtime.enter(),
        }
    }

    /// Runs the future on the calling thread, with this pool's sockets and timers.
    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        let _entered = self.enter();
        self.0.runtime.block_on(future)
    }

    /// Dropping the task ends it, unless it is detached.
    pub fn spawn<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let estimate = Arc::new(Estimate::default());
        let (pool, own) = (self.clone(), estimate.clone());
        let (mut future, mut history) = (Box::pin(future), History::default());
        let mark = Mark::default();
        let timed = poll_fn(move |context| {
            let began = Instant::now();
            let result = Pin::as_mut(&mut future).poll(context);
            let now = Instant::now();
            own.set(history.note_turn(processor_time(now - began), now));
            result
        });
        let schedule = move |task, info: ScheduleInfo| {
            pool.push(task, &mark, estimate.get(), info.woken_while_running);
        };
        let builder = async_task::Builder::new().propagate_panic(true);
        let (first_turn, task) = builder.spawn(|()| timed, WithInfo(schedule));
        first_turn.schedule();
        task
    }

    /// How long a task that is ready waits for a thread these days, unless its own turns are long.
    /// That includes the thread's wait for a core.
    pub fn lag(&self) -> Duration {
        self.0.state.lock().queue.lag(Instant::now())
    }

    /// The most threads that can take long turns at once.
    pub fn max_helpers(&self) -> usize {
        self.0.settings.max_helpers
    }

    pub(crate) fn set_frugal(&self, is_frugal: bool) {
        let mut state = self.0.state.lock();
        state.max_helpers = match is_frugal {
            true => self.max_helpers().min(1),
            false => self.max_helpers(),
        };
        if state.helpers > state.max_helpers {
            state.asleep.iter().for_each(Thread::unpark);
        }
    }

    /// No turn begins after this. It waits for none, and drops no task.
    pub(crate) fn halt(&self) {
        self.0.state.lock().is_halted = true;
        // What `tokio::spawn` has started must stop too: a copy's timers would go on writing its files.
        self.0.runtime.spawn(async {
            loop {
                thread::park();
            }
        });
    }

    /// `is_requeued` if the task's last turn has just ended, on this thread.
    fn push(&self, task: Runnable, mark: &Mark, estimate: Duration, is_requeued: bool) {
        if self.0.is_guest {
            return drop(self.0.runtime.spawn(async { task.run() }));
        }
        let (now, mut state) = (Instant::now(), self.0.state.lock());
        state.load.note_turn(mark, estimate, now);
        state.queue.push(task, estimate, now);
        // This thread looks at the queue next, and calls for help if it leaves too much there.
        if !is_requeued {
            self.call_threads(state, now);
        }
    }

    /// Wakes what the queue needs, once the lock is released.
    fn call_threads(&self, mut state: MutexGuard<State>, now: Instant) {
        if state.is_halted {
            return;
        }
        let has_turn = state.queue.has_turn(state.first_thread_takes());
        let first_thread = state.first_thread.take_if(|_| has_turn);
        let at_work = 1 + state.helpers - state.asleep.len();
        let patience = match state.load.suits_rounds(now) {
            true => PATIENCE_IN_ROUNDS,
            false => PATIENCE,
        };
        let is_wanted = at_work <= state.max_helpers
            && state
                .queue
                .wants_helper(state.called, at_work, patience, now);
        let helper = is_wanted.then(|| {
            let sleeper = state.asleep.pop();
            state.called += 1;
            state.helpers += usize::from(sleeper.is_none());
            sleeper
        });
        drop(state);
        if let Some(waker) = first_thread {
            waker.wake();
        }
        match helper {
            Some(Some(sleeper)) => sleeper.unpark(),
            Some(None) => self.start_helper(),
            None => {}
        }
    }

    /// From the first thread, since the caller's may have a lower priority, which would be inherited.
    fn start_helper(&self) {
        let pool = self.clone();
        self.0.runtime.spawn(async move {
            let (own, name) = (pool.clone(), format!("{}-help", pool.0.settings.name));
            if let Err(error) = thread::Builder::new().name(name).spawn(move || own.help()) {
                tracing::warn!(
                    "cannot start another thread for {}: {error}",
                    pool.0.settings.name
                );
                let mut state = pool.0.state.lock();
                (state.called, state.helpers) = (state.called - 1, state.helpers - 1);
                state.max_helpers = state.helpers;
                pool.call_threads(state, Instant::now());
            }
        });
    }

    fn help(&self) {
        self.0.settings.helpers.apply_to_this_thread();
        CURRENT.set(Some(self.clone()));
        loop {
            self.0.state.lock().called -= 1;
            while let Some(turn) = self.next_turn_of_helper() {
                // This gives it tokio's budget, so that a task whose socket is always ready still yields.
                self.0.runtime.block_on(async { turn.run() });
            }
            (self.0.settings.tidy_up)();
            if !self.sleep_until_called() {
                return;
            }
        }
    }

    /// `None` means that the helper now counts as asleep.
    fn next_turn_of_helper(&self) -> Option<Runnable> {
        let (now, mut state) = (Instant::now(), self.0.state.lock());
        let may_work = !state.is_halted && state.helpers - state.asleep.len() <= state.max_helpers;
        let turn = may_work
            .then(|| state.queue.pop(Takes::AnyTurn, now))
            .flatten();
        if turn.is_none() {
            state.asleep.push(thread::current());
        }
        self.call_threads(state, now);
        turn
    }

    /// `false` means that the helper must end.
    fn sleep_until_called(&self) -> bool {
        let (me, began) = (thread::current().id(), Instant::now());
        loop {
            let mut state = self.0.state.lock();
            let Some(place) = state.asleep.iter().position(|it| it.id() == me) else {
                return true;
            };
            if began.elapsed() >= HELPER_PATIENCE || state.helpers > state.max_helpers {
                state.asleep.remove(place);
                state.helpers -= 1;
                return false;
            }
            drop(state);
            thread::park_timeout(HELPER_PATIENCE);
        }
    }
}

impl State {
    fn first_thread_takes(&self) -> Takes {
        match self.max_helpers {
            0 => Takes::AnyTurn,
            _ => Takes::ShortTurns,
        }
    }
}

/// The tokio task that takes turns on the first thread.
struct FirstThread(Pool);

enum Next {
    /// With the longest time between two looks at the sockets.
    Turn(Runnable, Duration),
    /// Until the round ends. Nothing wakes the thread meanwhile.
    Pause,
}

impl FirstThread {
    async fn take_turns(self) {
        let mut looked_at = None;
        loop {
            let (next, now) = poll_fn(|context| {
                let next = self.next(context.waker());
                // The runtime looks at the sockets while this waits.
                looked_at = looked_at.filter(|_| next.is_ready());
                next
            })
            .await;
            let began = *looked_at.get_or_insert(now);
            match next {
                Next::Turn(turn, look_every) => {
                    turn.run();
                    if began.elapsed() < look_every {
                        after_ready_tasks().await;
                        continue;
                    }
                }
                Next::Pause => thread::sleep(ROUND.saturating_sub(now - began)),
            }
            looked_at = None;
            tokio::task::yield_now().await;
        }
    }

    fn next(&self, waker: &Waker) -> Poll<(Next, Instant)> {
        let (now, mut state) = (Instant::now(), self.0.0.state.lock());
        if state.is_halted {
            return Poll::Pending;
        }
        let (takes, has_rounds) = (state.first_thread_takes(), state.load.suits_rounds(now));
        let next = match state.queue.pop(takes, now) {
            Some(turn) if has_rounds => Some(Next::Turn(turn, ROUND)),
            Some(turn) => Some(Next::Turn(turn, LOOK_EVERY)),
            None => has_rounds.then_some(Next::Pause),
        };
        state.first_thread = next.is_none().then(|| waker.clone());
        self.0.call_threads(state, now);
        next.map_or(Poll::Pending, |it| Poll::Ready((it, now)))
    }
}

/// Goes to the back of the queue. Unlike tokio's `yield_now`, it does not wait for a look at the sockets.
pub async fn after_ready_tasks() {
    let mut has_waited = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_waited, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
