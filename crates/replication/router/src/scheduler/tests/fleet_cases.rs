//! What a fleet's schedulers must do together, up to 150 nodes with 2,400 databases.

use super::super::*;
use super::fleet::{CHANGE, Fleet, QUERY};

const SHAPES: [(usize, usize); 4] = [(3, 6), (3, 240), (24, 384), (150, 2400)];

#[test]
fn past_capacity_the_rate_holds_at_a_p99_of_250_ms_and_all_is_normal_two_seconds_later() {
    for (seed, (nodes, databases)) in (0..).zip(SHAPES) {
        // The largest takes most of the time, so it runs once.
        for times in [3.0, 1.3].into_iter().take(if nodes < 150 { 2 } else { 1 }) {
            println!("{nodes} nodes, {databases} databases, {times} times");
            let mut fleet = Fleet::calm(seed, nodes, databases);
            fleet.run(2000, |fleet| fleet.offer(times));
            let during = fleet.run(2000, |fleet| fleet.offer(times));
            fleet.run(2000, |fleet| fleet.offer(0.5));
            let after = fleet.run(500, |fleet| fleet.offer(0.5));
            fleet.run(100, |_| {});
            let (during, after) = (
                fleet.outcome(during, |_| true),
                fleet.outcome(after, |_| true),
            );
            assert!(during.served_node_ms >= 0.9 * 2000.0 * nodes as f64 && during.p99_ms <= 250);
            assert!(during.unanswered + after.unanswered + after.refused == 0 && after.p99_ms < 20);
        }
    }
}

#[test]
fn one_overloaded_node_of_150_stays_quick_and_costs_the_others_users_nothing() {
    let mut fleet = Fleet::calm(5, 150, 2400);
    let load = |fleet: &mut Fleet| {
        fleet.offer(0.5);
        fleet.offer_to(4.0, |it| it % 16 * 150);
    };
    fleet.run(5000, load);
    let during = fleet.run(2000, load);
    fleet.run(1000, load);
    let hot = fleet.outcome(during.clone(), |it| it % 150 == 0);
    let others = fleet.outcome(during, |it| it % 150 != 0);
    assert!(hot.served_node_ms >= 0.9 * 2000.0 && hot.p99_ms <= 250);
    assert!(others.refused + others.unanswered == 0 && others.p99_ms < 20);
}

#[test]
fn a_pause_a_failover_or_a_slow_node_refuses_nobody() {
    for (seed, (nodes, databases)) in (10..).zip(SHAPES) {
        println!("{nodes} nodes, {databases} databases");
        let mut fleet = Fleet::calm(seed, nodes, databases);
        let load = |fleet: &mut Fleet| fleet.offer(0.5);
        fleet.nodes[0].is_paused = true;
        let first = fleet.run(2000, load).start;
        fleet.nodes[0].is_paused = false;
        fleet.run(3000, load);
        fleet.nodes[1].slowness_ms = 300;
        fleet.run(3000, load);
        (fleet.nodes[1].slowness_ms, fleet.nodes[2].is_paused) = (0, true);
        fleet.run(1500, load);
        fleet.fail_over(2);
        let end = fleet.run(3000, load).end;
        fleet.run(3000, |_| {});
        let all = fleet.outcome(first..end, |_| true);
        assert_eq!((all.served, all.refused), (end - first, 0));
    }
}

/// Each of so many connections to each node sends one message after another. Gives the other users'
/// p99, and the copies saved.
fn beside_a_newsletter(fleet: &mut Fleet, connections: usize, recipients: u32) -> (u64, u32) {
    let mut messages = vec![None::<usize>; connections * fleet.nodes.len()];
    let mut saved = 0;
    let mut load = |fleet: &mut Fleet| {
        fleet.offer(0.2);
        for (number, message) in messages.iter_mut().enumerate() {
            if message.is_none_or(|id| fleet.operations[id].ended_ms.is_some()) {
                saved += recipients * u32::from(message.is_some());
                let door = number % fleet.nodes.len();
                let mut spending = Spending::default();
                (0..recipients).for_each(|_| _ = spending.begin_call(QUERY));
                *message = Some(fleet.begin(door, 0, CHANGE, recipients, spending));
            }
        }
    };
    fleet.run(2000, &mut load);
    let during = fleet.run(3000, &mut load);
    fleet.run(1000, &mut load);
    let others = fleet.outcome(during, |_| true);
    assert_eq!((others.refused, others.unanswered), (0, 0));
    (others.p99_ms, saved)
}

#[test]
fn a_newsletter_delays_people_little_and_gets_most_of_the_spare_capacity() {
    for (nodes, databases) in SHAPES {
        let (p99_ms, saved) = beside_a_newsletter(&mut Fleet::calm(20, nodes, databases), 20, 50);
        let spare = 6000.0 * 0.8 * 2.0 * nodes as f64;
        println!("{nodes} nodes saved {saved} of {spare}");
        assert!(p99_ms <= 50 && f64::from(saved) >= 0.6 * spare);
    }
}

#[test]
fn bulk_and_background_work_keep_their_floors_while_people_overload_the_nodes() {
    let mut fleet = Fleet::calm(30, 3, 240);
    let newsletter = fleet.begin(0, 0, CHANGE, 500, Spending::default());
    let chore = fleet.begin(0, 0, CHANGE, 500, Spending::in_background());
    fleet.run(10_000, |fleet| fleet.offer(4.0));
    let [newsletter, chore] = [newsletter, chore].map(|id| fleet.operations[id].ended_ms);
    assert!(
        newsletter.is_some() && newsletter < chore,
        "{newsletter:?}, {chore:?}"
    );
}

#[test]
fn one_sync_does_not_wait_behind_a_newsletter_and_too_many_are_refused() {
    let mut fleet = Fleet::calm(40, 3, 6);
    for _ in 0..20 {
        fleet.begin(0, 0, CHANGE, 1000, Spending::default());
    }
    fleet.run(500, |_| {});
    let sync = fleet.begin(0, 0, QUERY, 100, Spending::default());
    fleet.run(300, |_| {});
    assert!(fleet.operations[sync].ended_ms.is_some());
    let crowd = fleet.run(10_000, |fleet| {
        if fleet.now_ms.is_multiple_of(4) {
            fleet.begin(0, 0, QUERY, 200, Spending::default());
        }
    });
    assert!(
        crowd
            .into_iter()
            .any(|id| fleet.operations[id].refusal == Some(Cause::Overload))
    );
}
