use super::super::*;
use crate::Client;

const SECOND: Duration = Duration::from_secs(1);
const LATE: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Machine {
    processor: Processor,
    now: Duration,
    vitals: Vitals,
}

impl Machine {
    fn run(&mut self, ticks: u32, lateness: Duration, cores: f64, is_crowded: bool) {
        for _ in 0..ticks {
            self.now += SCHEDULER_TICK + lateness;
            self.vitals.lateness = lateness;
            self.vitals.processor_time += (SCHEDULER_TICK + lateness).mul_f64(cores);
            (self.processor).tick(self.now, self.vitals, is_crowded, false);
        }
    }
}

#[test]
fn only_a_crowded_suspect_that_gets_little_time_is_starved() {
    for (is_suspect, is_crowded, cores, lateness, is_starved) in [
        (true, true, 0.1, LATE, true),
        (false, true, 0.1, LATE, false),
        (true, false, 0.1, LATE, false),
        (true, true, 0.5, LATE, true),
        (true, true, 0.95, LATE, false),
        (true, true, 1.5, LATE, false),
        (true, true, 0.1, LATE / 2, false),
    ] {
        let mut machine = Machine::default();
        machine.vitals.is_suspect = is_suspect;
        machine.run(20, lateness, cores, is_crowded);
        for client in [Client::Person, Client::MailServer] {
            let takes = machine.processor.takes_connection(machine.now, client);
            assert_eq!(takes, !is_starved);
        }
        let taken = (0..5).filter(|_| machine.processor.takes_operation(machine.now));
        assert_eq!(taken.count(), if is_starved { 1 } else { 5 });
        machine.vitals.is_suspect = false;
        machine.run(1, lateness, cores, is_crowded);
        assert!(!machine.processor.is_starved());
    }
}

#[test]
fn one_pause_is_no_starvation() {
    let mut machine = Machine::default();
    machine.vitals.is_suspect = true;
    machine.run(10, Duration::ZERO, 0.1, true);
    machine.run(1, Duration::from_millis(900), 0.0, true);
    assert!(!machine.processor.is_starved());
}

#[test]
fn a_crowd_comes_in_as_fast_as_the_node_can_bear_and_is_not_held_up_by_a_busy_machine() {
    for (bearable, cores, expected) in [(5, 2.0, 3000..5500), (5, 0.2, 20_000..100_000)] {
        let (mut machine, mut next, mut all) = (Machine::default(), Duration::ZERO, 0);
        while machine.now < Duration::from_secs(10) {
            let mut let_in = 0;
            while next <= machine.now {
                next = machine.now + machine.processor.pace().pause_after_connection(machine.now);
                let_in += 1;
            }
            all += let_in;
            let lateness = Duration::from_millis(4) * u32::from(let_in > bearable);
            machine.run(1, lateness, cores, false);
        }
        assert!(expected.contains(&all), "{all} with {cores} cores");
    }
}

/// What the clients of a node do, which is busy and late whatever it lets in.
#[derive(Clone, Copy)]
struct Clients {
    arrivals_a_tick: usize,
    settled_operations_a_tick: usize,
    first_operations: usize,
    leave_at_once: bool,
}

impl Clients {
    /// How many are in the backlog after ten seconds.
    fn left_waiting(self) -> usize {
        let (mut machine, mut next, mut waiting) = (Machine::default(), Duration::ZERO, 0);
        machine.vitals.lateness = Duration::from_millis(5);
        for _ in 0..1000 {
            machine.now += SCHEDULER_TICK;
            machine.vitals.processor_time += 3 * SCHEDULER_TICK;
            (machine.processor).tick(machine.now, machine.vitals, false, false);
            let (pace, now) = (machine.processor.pace(), machine.now);
            (0..self.settled_operations_a_tick).for_each(|_| pace.note_operation(60 * SECOND));
            waiting += self.arrivals_a_tick;
            while waiting > 0 && next <= now {
                next = now + pace.pause_after_connection(now);
                waiting -= 1;
                (0..self.first_operations).for_each(|_| pace.note_operation(SECOND));
                if self.leave_at_once {
                    pace.note_departure();
                }
            }
        }
        waiting
    }
}

#[test]
fn everyday_logins_make_no_queue_on_a_node_that_is_late_for_other_reasons() {
    // Three times a server's logins, with its other work. Then with none, as if all clients polled.
    for (settled_operations_a_tick, leave_at_once) in [(45, false), (0, true)] {
        let clients = Clients {
            arrivals_a_tick: 7,
            settled_operations_a_tick,
            first_operations: 0,
            leave_at_once,
        };
        assert!(clients.left_waiting() <= clients.arrivals_a_tick);
    }
}

#[test]
fn a_crowd_does_not_let_itself_in_by_its_own_commands_or_by_leaving() {
    for leave_at_once in [false, true] {
        let clients = Clients {
            arrivals_a_tick: 100,
            settled_operations_a_tick: 0,
            first_operations: 10,
            leave_at_once,
        };
        assert!(clients.left_waiting() > 90_000);
    }
}

#[test]
fn a_node_that_is_short_of_time_takes_its_everyday_logins_and_turns_a_crowd_away_at_once() {
    // A server's logins and other work after a site's loss. Then a crowd, with nobody settled.
    for (arrivals, operations, expected) in [(4, 23, 4000..4001), (100, 0, 2000..2300)] {
        let (mut machine, mut taken) = (Machine::default(), 0);
        machine.vitals.lateness = Duration::from_millis(10);
        for tick in 0..1100 {
            machine.now += SCHEDULER_TICK;
            machine.vitals.processor_time += 3 * SCHEDULER_TICK;
            let (processor, now) = (&mut machine.processor, machine.now);
            processor.tick(now, machine.vitals, true, true);
            if tick < 100 {
                continue;
            }
            assert!(processor.is_short_of_time());
            (0..operations).for_each(|_| processor.pace().note_operation(60 * SECOND));
            for _ in 0..arrivals {
                if processor.takes_connection(now, Client::Person) {
                    taken += 1;
                    let pause = processor.pace().pause_after_connection(now);
                    assert!(pause < Duration::from_micros(1));
                }
            }
            assert!(processor.takes_connection(now, Client::MailServer));
        }
        assert!(expected.contains(&taken), "{taken} of {arrivals} a tick");
    }
}
