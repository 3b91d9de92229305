//! One node's clients against a model of two others, a millisecond at a time.

use std::collections::VecDeque;

use super::super::*;

/// Of each of the other nodes, a millisecond.
const CAPACITY: usize = 2;
const GREEDY: AccountKey = AccountKey(u64::MAX);

#[derive(Clone, Copy)]
struct Operation {
    account: AccountKey,
    database: u32,
    began_ms: u64,
}

#[derive(Default)]
struct Server {
    queue: VecDeque<(Pass, Operation)>,
    answers: Vec<(u64, Pass, Operation)>,
    is_paused: bool,
    /// It adds to each answer's delay, and takes no capacity.
    slowness_ms: u64,
}

#[derive(Default)]
struct World {
    scheduler: Scheduler<Operation, ()>,
    /// Databases are active on each in turn.
    servers: [Server; 2],
    now_ms: u64,
    lateness: Duration,
    begun: u64,
    under_way: usize,
    /// With the milliseconds that each took.
    served: Vec<(Operation, u64)>,
    refused: Vec<(Operation, Cause)>,
}

impl World {
    /// It has run at half its capacity for a while.
    fn calm() -> Self {
        let mut world = Self::default();
        world.offer(10_000, CAPACITY);
        world.served.clear();
        world
    }

    fn now(&self) -> Duration {
        Duration::from_millis(self.now_ms)
    }

    fn begin(&mut self, account: Option<AccountKey>, database: Option<u32>) {
        (self.begun, self.under_way) = (self.begun + 1, self.under_way + 1);
        let operation = Operation {
            account: account.unwrap_or(AccountKey(self.begun)),
            database: database.unwrap_or(self.begun as u32 % 6),
            began_ms: self.now_ms,
        };
        let applicant = Applicant {
            account: operation.account,
            database: operation.database,
            active: NodeId(operation.database % 2),
            is_change: true,
        };
        if let Some(pass) = self.scheduler.enter(self.now(), applicant, || operation) {
            self.send(pass, operation);
        }
    }

    fn send(&mut self, pass: Pass, operation: Operation) {
        (self.servers[operation.database as usize % 2].queue).push_back((pass, operation));
    }

    fn run(&mut self, ms: u64, mut clients: impl FnMut(&mut Self)) {
        for _ in 0..ms {
            clients(self);
            self.now_ms += 1;
            let (now, now_ms) = (self.now(), self.now_ms);
            for server in self.servers.iter_mut().filter(|it| !it.is_paused) {
                let done = server.queue.drain(..CAPACITY.min(server.queue.len()));
                let due = now_ms + 5 + server.slowness_ms;
                (server.answers).extend(done.map(|(pass, operation)| (due, pass, operation)));
                for (_, pass, operation) in server.answers.extract_if(.., |it| it.0 <= now_ms) {
                    if now > pass.began + SLOW_CALL_DURATION {
                        (self.scheduler).note_slow_call(pass.applicant, now - pass.began);
                    }
                    self.scheduler.leave(now, pass);
                    self.served.push((operation, now_ms - operation.began_ms));
                    self.under_way -= 1;
                }
            }
            if self.scheduler.needs_ticks() && now_ms % SCHEDULER_TICK.as_millis() as u64 == 0 {
                let vitals = Vitals {
                    lateness: self.lateness,
                    processor_time: now,
                    is_suspect: false,
                };
                self.scheduler.tick(now, vitals);
            }
            for verdict in self.scheduler.take_verdicts() {
                match verdict {
                    Verdict::Turn(..) => unreachable!("there is no bulk"),
                    Verdict::Pass(operation, pass) => self.send(pass, operation),
                    Verdict::Refusal(operation, cause) => {
                        self.refused.push((operation, cause));
                        self.under_way -= 1;
                    }
                }
            }
        }
    }

    /// An open loop.
    fn offer(&mut self, ms: u64, each_ms: usize) {
        self.run(ms, |world| {
            (0..each_ms).for_each(|_| world.begin(None, None))
        });
    }

    fn p99_ms(&self, is_chosen: impl Fn(&Operation) -> bool) -> u64 {
        let chosen = self.served.iter().filter(|it| is_chosen(&it.0));
        let mut all = Vec::from_iter(chosen.map(|it| it.1));
        all.sort_unstable();
        all[all.len() * 99 / 100]
    }

    fn assert_all_get_served(&mut self) {
        self.run(5000, |_| {});
        let first = self.refused.first().map(|it| (it.0.began_ms, it.1));
        assert_eq!((first, self.under_way), (None, 0));
        assert!(!self.scheduler.needs_ticks());
    }
}

#[test]
fn past_capacity_the_rate_holds_those_let_in_are_quick_and_refusals_end_with_the_load() {
    for (times, connections) in [(2, usize::MAX), (5, usize::MAX), (5, 1500)] {
        let mut world = World::calm();
        world.run(10_000, |world| {
            let room = connections - world.under_way;
            (0..room.min(times * 2 * CAPACITY)).for_each(|_| world.begin(None, None));
        });
        assert!(world.served.len() > 10_000 * 2 * CAPACITY * 98 / 100);
        assert!(world.p99_ms(|_| true) < 250, "{}", world.p99_ms(|_| true));
        assert!(world.under_way < 1500, "{}", world.under_way);
        world.offer(500, CAPACITY);
        world.refused.clear();
        world.offer(1000, CAPACITY);
        world.assert_all_get_served();
    }
}

#[test]
fn a_pause_refuses_nobody_and_delays_no_other_nodes_users() {
    for pause_ms in [300, 1000, 3000] {
        let mut world = World::calm();
        world.servers[0].is_paused = true;
        world.offer(pause_ms, 3);
        world.servers[0].is_paused = false;
        world.offer(10_000, 3);
        world.assert_all_get_served();
        assert!(world.p99_ms(|it| it.database % 2 == 1) < 20);
    }
}

#[test]
fn slow_peers_refuse_nobody() {
    for (slow, slowness_ms) in [(1, 200), (1, 450), (2, 450)] {
        let mut world = World::calm();
        (world.servers[..slow].iter_mut()).for_each(|it| it.slowness_ms = slowness_ms);
        world.offer(30_000, CAPACITY);
        world.assert_all_get_served();
    }
}

#[test]
fn a_closed_loop_is_not_refused_while_it_is_small_or_its_queue_is_short() {
    for (clients, slowness_ms) in [(120, 3000), (300, 700), (600, 0)] {
        let mut world = World::default();
        (world.servers.iter_mut()).for_each(|it| it.slowness_ms = slowness_ms);
        world.run(20_000, |world| {
            (world.under_way..clients).for_each(|_| world.begin(None, None));
        });
        world.assert_all_get_served();
    }
}

#[test]
fn only_an_overloaded_node_that_is_short_of_time_turns_connections_away_and_delays_refusals() {
    for (times, lateness_ms, is_short) in [(5, 10, true), (5, 1, false), (0, 10, false)] {
        let mut world = World::calm();
        world.lateness = Duration::from_millis(lateness_ms);
        world.servers[0].is_paused = times == 0;
        world.offer(2000, (times * 2 * CAPACITY).max(CAPACITY));
        assert!(world.scheduler.needs_ticks());
        let (now, processor) = (world.now(), world.scheduler.processor());
        let taken = [(); 2].map(|()| processor.takes_connection(now, crate::Client::MailServer));
        assert_eq!(taken, [true, !is_short]);
        let is_delayed = [false, true]
            .map(|insists| !world.scheduler.processor().refusal_delay(insists).is_zero());
        assert_eq!(is_delayed, [is_short, times > 0]);
    }
}

#[test]
fn a_burst_is_served() {
    let mut world = World::calm();
    world.offer(1, 5000);
    world.offer(5000, CAPACITY);
    world.assert_all_get_served();
}

#[test]
fn a_greedy_account_or_database_is_refused_and_its_neighbours_are_not() {
    for account in [Some(GREEDY), None] {
        let mut world = World::calm();
        world.run(10_000, |world| {
            (0..10).for_each(|_| world.begin(account, Some(0)));
            world.begin(None, Some(if account.is_some() { 0 } else { 2 }));
        });
        let is_greedy =
            |it: &Operation| it.database == 0 && account.is_none_or(|_| it.account == GREEDY);
        assert!(world.refused.len() > 50_000);
        assert_eq!(
            world.refused.iter().filter(|it| !is_greedy(&it.0)).count(),
            0
        );
        assert!(world.p99_ms(|it| !is_greedy(it)) < 250);
    }
}

/// The model has no shares at the active.
#[test]
fn a_greedy_account_keeps_its_neighbours_within_25_ms() {
    let mut world = World::calm();
    world.run(10_000, |world| {
        (0..10).for_each(|_| world.begin(Some(GREEDY), Some(0)));
        world.begin(None, Some(0));
    });
    let p99_ms = world.p99_ms(|it| it.account != GREEDY);
    assert!(p99_ms <= 25, "its neighbours waited {p99_ms} ms");
}

/// A saturated disk works in fits, and none may pass for a pause, which refuses nobody.
#[test]
fn those_let_in_past_capacity_are_quick_though_the_disks_work_in_fits() {
    let mut world = World::calm();
    world.run(20_000, |world| {
        let is_paused = world.now_ms % 1000 < 250;
        (world.servers.iter_mut()).for_each(|it| it.is_paused = is_paused);
        (0..5 * 2 * CAPACITY * 3 / 4).for_each(|_| world.begin(None, None));
    });
    let p99_ms = world.p99_ms(|_| true);
    assert!(p99_ms <= 500, "those let in waited {p99_ms} ms");
}

#[test]
fn queries_that_wait_for_repairs_take_no_room_and_narrow_no_window() {
    let (mut scheduler, ms) = (Scheduler::default(), Duration::from_millis);
    let query = |account| Applicant {
        account: AccountKey(account),
        database: 0,
        active: NodeId(0),
        is_change: false,
    };
    let enter = |scheduler: &mut Scheduler<(), ()>, now, accounts: std::ops::Range<u64>| {
        Vec::from_iter(accounts.filter_map(|it| scheduler.enter(now, query(it), || ())))
    };
    let (mut sent, mut repairing) = (enter(&mut scheduler, ms(0), 0..300), Vec::new());
    assert!(scheduler.waiting() > 100);
    while let Some(pass) = sent.pop() {
        scheduler.excuse(ms(1), 0, pass.applicant.account);
        repairing.push(pass);
        for verdict in scheduler.take_verdicts() {
            let Verdict::Pass((), pass) = verdict else {
                panic!("one was refused")
            };
            sent.push(pass);
        }
    }
    assert_eq!(repairing.len(), 300);
    (repairing.into_iter()).for_each(|pass| scheduler.leave(ms(900), pass));
    assert_eq!(enter(&mut scheduler, ms(900), 300..350).len(), 50);
}

#[test]
fn a_crowd_on_very_slow_disks_waits_where_it_can_be_refused() {
    let (mut world, mut longest_queue) = (World::calm(), 0);
    world.run(60_000, |world| {
        // Ten operations a second each.
        let is_paused = world.now_ms % 200 > 0;
        (world.servers.iter_mut()).for_each(|it| (it.is_paused, it.slowness_ms) = (is_paused, 900));
        (world.under_way..600).for_each(|_| world.begin(None, None));
        if world.now_ms > 50_000 {
            longest_queue = world.servers[0].queue.len().max(longest_queue);
        }
    });
    assert!(world.served.len() > 1000, "{} served", world.served.len());
    assert!(longest_queue < 50, "{longest_queue} were sent at once");
}

#[test]
fn a_flood_that_got_in_before_the_node_was_crowded_takes_no_room_from_its_neighbours() {
    let mut world = World::calm();
    (0..500).for_each(|_| world.begin(Some(GREEDY), Some(0)));
    let greedy_waiters = world.scheduler.waiting();
    (0..20).for_each(|_| world.begin(None, Some(0)));
    assert!(greedy_waiters > 300);
    assert_eq!(world.scheduler.waiting(), greedy_waiters);
}
