//! The coordinator answers reads and takes no writes. That must be no worse than its death.

use crate::{PROMPT, SECOND, assert_delivers_within, assert_mail_flows, scenario};

#[test]
fn a_passive_that_was_away_counts_again_while_the_coordinator_is_full() {
    scenario(|cluster, [active, away, dying]| {
        cluster.fill_coordinator();
        cluster.pause(away);
        // It is the last third party, so replies wait for it until its link ends.
        assert_delivers_within(cluster, active, SECOND + PROMPT);
        assert_mail_flows(cluster, active, 5 * SECOND);
        cluster.resume(away);
        cluster.run_for(2 * SECOND);
        cluster.kill(dying);
        assert_mail_flows(cluster, active, 5 * SECOND);

        cluster.reconnect_coordinator();
        assert!(cluster.run_until(2 * SECOND, |it| it.assignment().ackers == [away]));
        assert_delivers_within(cluster, active, SECOND);
    });
}

#[test]
fn the_preferred_copy_leaves_a_working_active_alone_while_the_coordinator_fills() {
    scenario(|cluster, [preferred, other, _]| {
        cluster.set_load(false);
        cluster.kill(preferred);
        cluster.deliver(other).expect("mail is saved");
        cluster.start(preferred);
        cluster.run_for(30 * SECOND);
        cluster.fill_coordinator();
        cluster.run_for(40 * SECOND);
        assert_delivers_within(cluster, other, SECOND);

        cluster.reconnect_coordinator();
        assert!(cluster.run_until(120 * SECOND, |it| it.active() == Some(preferred)));
    });
}

// Known issue, expected to fail: an epoch takes two writes, and the first deposes the old active.
#[test]
#[should_panic(expected = "seed 0 failed")]
fn mail_flows_if_the_coordinator_fills_between_a_claim_and_publishing() {
    scenario(|cluster, [active, heir, _]| {
        let epoch = cluster.assignment().epoch;
        cluster.switch_over(heir);
        cluster.run_until(SECOND, |it| it.assignment().epoch > epoch);
        cluster.fill_coordinator();
        cluster.run_for(SECOND);
        assert_delivers_within(cluster, active, 5 * SECOND);
    });
}
