//! Clocks decide when things are tried, and never what is true.

use candor_sim::cluster::{Cluster, NODES, Path};

use crate::{PROMPT, SECOND, assert_delivers_within, assert_mail_flows};
use crate::{assert_nothing_is_answered, scenario};

const DAY_SECONDS: u32 = 24 * 60 * 60;

#[test]
fn mail_flows_while_calendars_are_set_years_apart() {
    scenario(|cluster, [active, one, other]| {
        for (node, days) in [(active, 1_000), (one, -1_000), (active, -2_000)] {
            cluster.shift_calendar(node, days * i64::from(DAY_SECONDS));
            assert_mail_flows(cluster, other, SECOND);
        }
        assert_eq!(cluster.count(Path::Activation), 1);
    });
}

#[test]
fn mail_is_taken_soon_after_any_clock_jumps_a_day() {
    scenario(|cluster, _| {
        for node in NODES {
            cluster.jump_clock(node, DAY_SECONDS * SECOND);
            assert_delivers_within(cluster, node, 3 * SECOND);
            cluster.await_health();
        }
    });
}

#[test]
fn a_deposed_active_whose_clock_stands_almost_still_answers_nothing() {
    scenario(|cluster, [active, one, other]| {
        cluster.race_clock(active, 0.01);
        cluster.race_clock(one, 4.0);
        cluster.cut_off_coordinator(active);
        cluster.isolate(active);
        let end_at_cut = cluster.replica(active).store().end().position;
        assert_delivers_within(cluster, other, 3 * SECOND);
        cluster.kill(one);
        cluster.kill(other);
        assert!(cluster.replica(active).serving().is_some());
        cluster.run_for(PROMPT);
        // The reply to a commit from before the cut may still wait for a third party.
        let answers = |it: &Cluster| {
            it.count(Path::ChangeAcknowledged)
                + it.held_replies(active)
                + it.count(Path::ReadAnswered)
        };
        let secured = |it: &Cluster| it.replica(active).secured();
        let (before, secured_before) = (answers(cluster), secured(cluster));
        let reads_before = cluster.count(Path::ReadAnswered);
        assert_eq!(cluster.deliver(active), None);
        assert_eq!(cluster.count(Path::ReadAnswered), reads_before);
        // The reply to a commit from before the cut goes once the slow clock gives up on a third disk.
        assert!(secured(cluster) <= end_at_cut);
        if secured(cluster) == secured_before {
            assert_eq!(answers(cluster), before);
        }
        // No such commit is left by now.
        assert_nothing_is_answered(cluster, active);
    });
}
