//! Ways through a restored coordinator that the searches found.

use crate::{PROMPT, SECOND, assert_delivers_within, assert_nothing_is_answered, scenario};

#[test]
fn a_copy_that_promised_a_reused_epoch_to_another_rejoins() {
    scenario(|cluster, [active, first, second]| {
        let epoch = cluster.assignment().epoch;
        cluster.back_up_coordinator();
        cluster.cut_off_coordinator(active);
        cluster.cut_off_coordinator(second);
        cluster.switch_over(first);
        assert!(cluster.run_until(SECOND, |it| it.assignment().epoch > epoch));
        cluster.isolate(first);
        cluster.run_for(PROMPT);
        cluster.restore_coordinator();
        cluster.reconnect_coordinator();
        cluster.switch_over(second);
        assert!(cluster.run_until(5 * SECOND, |it| it.active() == Some(second)));
        assert_eq!(
            cluster.status(first).unwrap().epoch,
            cluster.assignment().epoch
        );
        cluster.heal_network();
        cluster.await_health();
    });
}

/// The opener is out of everyone's reach for less time than it takes to give up.
#[test]
fn an_opener_that_the_coordinator_forgot_does_not_cut_mail_saved_since() {
    scenario(|cluster, [active, opener, other]| {
        cluster.set_load(false);
        cluster.run_for(5 * SECOND);
        cluster.back_up_coordinator();
        let (epoch, end) = (
            cluster.assignment().epoch,
            cluster.status(active).unwrap().log_end,
        );
        cluster.cut_off_coordinator(active);
        cluster.switch_over(opener);
        assert!(cluster.run_until(SECOND, |it| it.assignment().epoch > epoch));
        cluster.sever(active, opener);
        assert!(cluster.run_until(SECOND, |it| it.status(opener).unwrap().log_end > end));
        cluster.isolate(opener);
        cluster.kill(other);
        cluster.stop_coordinator();
        cluster.run_for(PROMPT);
        cluster.restore_coordinator();
        cluster.reconnect_coordinator();
        cluster.cut_off_coordinator(opener);
        cluster.start(other);
        assert_delivers_within(cluster, active, SECOND);
        // Neither has had time to write down that the message is committed.
        for node in [active, other] {
            cluster.kill(node);
        }
        cluster.heal_network();
        for node in [active, other] {
            cluster.start(node);
        }
        cluster.run_for(2 * SECOND);
        cluster.reconnect_coordinator();
        assert_delivers_within(cluster, active, 8 * SECOND);
    });
}

#[test]
fn a_replaced_active_does_not_put_its_record_back_on_the_word_of_an_empty_copy() {
    scenario(|cluster, [old, first, second]| {
        cluster.back_up_coordinator();
        cluster.kill(first);
        cluster.run_for(SECOND);
        cluster.start(first);
        cluster.await_health();
        cluster.pause(old);
        assert_delivers_within(cluster, first, 4 * SECOND);
        cluster.kill(first);
        cluster.wipe_disk(second);
        cluster.restore_coordinator();
        cluster.resume(old);
        cluster.start(second);
        assert_eq!(cluster.deliver(old), None);
        cluster.start(first);
        assert_delivers_within(cluster, old, 8 * SECOND);
    });
}

#[test]
fn a_swap_that_finishes_a_move_loses_no_mail_if_it_lands_in_a_restored_coordinator() {
    use super::moves::{NEW, moving};
    moving(|cluster, [old, staying, leaving]| {
        cluster.judge_by_clients_alone();
        cluster.begin_move(leaving, NEW);
        let swap = cluster.hold_finishing_swap();
        cluster.isolate(old);
        cluster.cut_off_coordinator(old);
        cluster.back_up_coordinator();
        assert!(cluster.run_until(8 * SECOND, |it| it.assignment().active != old));
        cluster.cancel_move();
        assert_delivers_within(cluster, staying, 8 * SECOND);
        cluster.run_for(10 * SECOND);
        cluster.kill(staying);
        cluster.kill(leaving);
        cluster.restore_coordinator();
        cluster.land_swap(swap);
        assert!(cluster.assignment().copies.contains(&NEW));
        cluster.reconnect_coordinator();
        cluster.heal_network();
        cluster.run_for(8 * SECOND);
        assert_nothing_is_answered(cluster, old);
        cluster.start(staying);
        cluster.start(leaving);
        cluster.await_health();
        assert_delivers_within(cluster, old, 8 * SECOND);
    });
}
