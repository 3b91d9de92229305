use std::collections::HashSet;
use std::future::pending;
use std::sync::{Arc, Barrier, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::getpriority_process;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::oneshot;

use crate::load::{Load, Mark, WINDOW};
use crate::queue::{LONG_TURN, PATIENCE, Queue, Takes};
use crate::turns::{History, LONG_WORK_MEMORY, processor_time};
use crate::{Niceness, Pool, Settings, after_ready_tasks};

const TIME_LIMIT: Duration = Duration::from_secs(60);

fn pool(max_helpers: usize) -> Pool {
    let settings = Settings {
        name: "test",
        max_helpers,
        first_thread: Niceness::NONE,
        helpers: Niceness::NONE,
        tidy_up: || (),
    };
    Pool::start(settings).unwrap()
}

fn finish<T>(pool: &Pool, future: impl Future<Output = T>) -> T {
    let limited = async { tokio::time::timeout(TIME_LIMIT, future).await };
    pool.block_on(limited).expect("a task was never run")
}

fn is_on_helper() -> bool {
    thread::current().name().unwrap().ends_with("-help")
}

fn compute_for(length: Duration) {
    let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let end = used() + length;
    while used() < end {}
}

async fn take_long_turns_until_on_helper() {
    while !is_on_helper() {
        compute_for(4 * LONG_TURN);
        after_ready_tasks().await;
    }
}

#[test]
fn short_turns_want_a_helper_only_when_they_have_waited_or_will() {
    let (mut queue, start) = (Queue::default(), Instant::now());
    (0..4).for_each(|task| queue.push(task, PATIENCE / 4, start));
    assert!(!queue.wants_helper(0, 1, PATIENCE, start + PATIENCE));
    assert!(queue.wants_helper(0, 1, PATIENCE, start + 2 * PATIENCE));
    assert!(!queue.wants_helper(1, 2, PATIENCE, start + 2 * PATIENCE));
    queue.push(4, PATIENCE / 4, start);
    assert!(queue.wants_helper(0, 1, PATIENCE, start));
    assert!(!queue.wants_helper(0, 2, PATIENCE, start));
}

#[test]
fn long_turns_pass_the_first_thread_by_and_keep_their_place_with_helpers() {
    let (mut queue, start) = (Queue::default(), Instant::now());
    let turns = [("short", Duration::ZERO), ("long", LONG_TURN)].repeat(2);
    for (place, (task, estimate)) in (0..).zip(turns) {
        queue.push(task, estimate, start + Duration::from_nanos(place));
    }
    assert!(
        queue.wants_helper(1, 2, PATIENCE, start) && !queue.wants_helper(2, 3, PATIENCE, start)
    );
    let takers = [
        Takes::AnyTurn,
        Takes::AnyTurn,
        Takes::ShortTurns,
        Takes::ShortTurns,
    ];
    let taken = takers.map(|takes| queue.pop(takes, start));
    assert_eq!(taken, [Some("short"), Some("long"), Some("short"), None]);
}

#[test]
fn one_long_turn_is_soon_forgotten_but_many_make_the_short_ones_count_as_long() {
    let (mut history, now) = (History::default(), Instant::now());
    assert!(history.note_turn(5 * LONG_TURN, now) >= LONG_TURN);
    assert!(history.note_turn(LONG_TURN / 10, now) < LONG_TURN);
    (0..12).for_each(|_| _ = history.note_turn(5 * LONG_TURN, now));
    assert!((0..20).all(|_| history.note_turn(Duration::ZERO, now) >= LONG_TURN));
    assert!(history.note_turn(Duration::ZERO, now + 2 * LONG_WORK_MEMORY) < LONG_TURN);
}

#[test]
fn time_without_a_core_does_not_make_a_turn_long() {
    let length = 100 * LONG_TURN;
    processor_time(LONG_TURN);
    thread::sleep(length);
    assert!(processor_time(length) < length / 2);
    compute_for(length);
    assert_eq!(processor_time(length), length);
}

#[test]
fn only_many_tasks_that_leave_time_over_suit_rounds_and_only_while_they_last() {
    let start = Instant::now();
    let after_a_window = |tasks: usize, turns: usize, estimate: Duration| {
        let (mut load, marks) = (
            Load::default(),
            Vec::from_iter((0..tasks).map(|_| Mark::default())),
        );
        (marks.iter().cycle().take(turns)).for_each(|it| load.note_turn(it, estimate, start));
        load.note_turn(&marks[0], estimate, start + WINDOW);
        load
    };
    let suits = |load: Load| load.suits_rounds(start + WINDOW);
    let short = LONG_TURN / 10;
    assert!(suits(after_a_window(30, 200, short)));
    assert!(!suits(after_a_window(10, 200, short)));
    assert!(!suits(after_a_window(30, 30, short)));
    assert!(!suits(after_a_window(30, 200, LONG_TURN)));
    assert!(!after_a_window(30, 200, short).suits_rounds(start + 3 * WINDOW));
}

#[test]
fn a_crowd_is_served_through_its_rounds_and_a_lone_task_after_them() {
    let (near, far) = (pool(1), pool(1));
    let caller = |_| {
        let far = far.clone();
        near.spawn(async move {
            for round in 0..100 {
                tokio::time::sleep(Duration::from_millis(1)).await;
                assert_eq!(far.spawn(async move { round }).await, round);
            }
        })
    };
    let callers = Vec::from_iter((0..40).map(caller));
    callers.into_iter().for_each(|it| finish(&near, it));
    thread::sleep(3 * WINDOW);
    finish(&near, caller(0));
}

#[test]
fn lag_grows_while_nothing_runs_and_fades_when_all_is_done() {
    let (mut queue, start) = (Queue::default(), Instant::now());
    let later = start + Duration::from_millis(80);
    (0..40).for_each(|task| queue.push(task, Duration::ZERO, start));
    assert_eq!(queue.lag(later), later - start);
    while queue.pop(Takes::ShortTurns, later).is_some() {}
    assert!(queue.lag(later) > Duration::from_millis(75));
    assert_eq!(queue.lag(later + Duration::from_secs(1)), Duration::ZERO);
}

#[test]
fn every_helper_joins_in_for_long_turns_and_the_first_thread_still_serves() {
    let (pool, (arrived, arrivals)) = (pool(3), mpsc::channel());
    let release = Arc::new(Barrier::new(4));
    for _ in 0..3 {
        let (arrived, release) = (arrived.clone(), release.clone());
        let task = pool.spawn(async move {
            take_long_turns_until_on_helper().await;
            arrived.send(thread::current().id()).unwrap();
            release.wait();
        });
        task.detach();
    }
    let helpers: HashSet<_> = (0..3)
        .map(|_| arrivals.recv_timeout(TIME_LIMIT).unwrap())
        .collect();
    assert_eq!(helpers.len(), 3);
    finish(&pool, pool.spawn(async { assert!(!is_on_helper()) }));
    release.wait();
}

#[test]
fn no_wake_up_is_lost_between_pools_while_helpers_come_and_go() {
    let (near, far) = (pool(3), pool(2));
    let caller = |number: u32| {
        let (near, far) = (near.clone(), far.clone());
        near.clone().spawn(async move {
            for round in 0..300 {
                near.set_frugal((round + number).is_multiple_of(7));
                let answer = far.spawn(async move {
                    if (round + number).is_multiple_of(50) {
                        compute_for(5 * LONG_TURN);
                        after_ready_tasks().await;
                    }
                    round
                });
                assert_eq!(answer.await, round);
                if round.is_multiple_of(40) {
                    compute_for(5 * LONG_TURN);
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            }
        })
    };
    let callers = Vec::from_iter((0..12).map(caller));
    callers.into_iter().for_each(|it| finish(&near, it));
}

#[test]
fn a_task_that_is_always_ready_leaves_turns_to_others() {
    let pool = pool(0);
    let _greedy = pool.spawn(async {
        loop {
            tokio::task::consume_budget().await;
        }
    });
    let sleeper = pool.spawn(async { tokio::time::sleep(Duration::from_millis(5)).await });
    finish(&pool, sleeper);
}

#[test]
fn a_helper_has_its_own_pools_priority_whoever_asks_for_it() {
    let usual = getpriority_process(None).unwrap();
    let modest = Pool::start(Settings {
        name: "modest",
        max_helpers: 1,
        first_thread: Niceness(1),
        helpers: Niceness(2),
        tidy_up: || (),
    });
    let (modest, urgent) = (modest.unwrap(), pool(1));
    let (wake, woken) = oneshot::channel();
    let (slept, sleeping) = oneshot::channel();
    let of_urgent = urgent.spawn(async move {
        // So its next turn is long, and the modest pool's thread finds that a helper is needed.
        compute_for(5 * LONG_TURN);
        slept.send(()).unwrap();
        woken.await.unwrap();
        take_long_turns_until_on_helper().await;
        getpriority_process(None).unwrap()
    });
    let of_modest = modest.spawn(async move {
        sleeping.await.unwrap();
        take_long_turns_until_on_helper().await;
        wake.send(()).unwrap();
        getpriority_process(None).unwrap()
    });
    assert_eq!(finish(&modest, of_modest), (usual + 2).min(19));
    assert_eq!(finish(&urgent, of_urgent), usual);
}

#[test]
fn a_pool_at_full_priority_has_short_slices_where_the_kernel_has_them() {
    let slice = || {
        let report = std::fs::read_to_string("/proc/thread-self/sched").ok()?;
        let line = report.lines().find(|it| it.starts_with("se.slice"))?;
        line.rsplit(' ').next()?.parse::<u64>().ok()
    };
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let version = Vec::from_iter(release.split('.').map_while(|it| it.parse::<u32>().ok()));
    let pool = pool(1);
    let slices = pool.spawn(async move {
        let of_first = slice();
        take_long_turns_until_on_helper().await;
        [of_first, slice()]
    });
    let slices = finish(&pool, slices);
    if version >= vec![6, 12] && slice().is_some() {
        assert_eq!(slices, [Some(100_000); 2]);
    }
}

#[test]
fn tasks_in_another_runtime_end_with_it() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (held, released) = mpsc::channel::<()>();
    let holder = async move {
        let _held = held;
        pending::<()>().await;
    };
    let owner = async { Pool::current().spawn(holder).await };
    runtime.spawn(owner);
    drop(runtime);
    assert_eq!(
        released.recv_timeout(TIME_LIMIT),
        Err(mpsc::RecvTimeoutError::Disconnected)
    );
}

#[test]
fn a_halted_pool_runs_no_task_of_its_runtime_either() {
    let (pool, (ran, runs)) = (pool(1), mpsc::channel());
    pool.halt();
    let _entered = pool.enter();
    tokio::spawn(async move { ran.send(()) });
    assert_eq!(
        runs.recv_timeout(Duration::from_millis(300)),
        Err(mpsc::RecvTimeoutError::Timeout)
    );
}
