//! Among three nodes, the coordinator has forgotten a failover unseen, and so has one passive, with
//! its folder. Only the other passive, which is down, has the later mail.

use candor_store::Position;

use super::*;

type Event = fn(&mut Cluster, [NodeId; 3]);

fn forget_failover(cluster: &mut Cluster, [_, holder, emptied]: [NodeId; 3]) {
    cluster.kill(holder);
    cluster.replace_folder(emptied);
    cluster.restore_coordinator();
    cluster.reconnect_coordinator();
    cluster.heal_network();
}

/// The deposed active waits beside the new folder. The `event` must not end that wait.
fn keeps_the_later_mail(event: Event) {
    keeps_the_later_mail_after(|_, _| {}, event);
}

fn keeps_the_later_mail_after(before_new_folder: Event, event: Event) {
    let script = |cluster: &mut Cluster, nodes @ [old, holder, emptied]: [NodeId; 3]| {
        cluster.back_up_coordinator();
        cluster.isolate(old);
        cluster.cut_off_coordinator(old);
        assert_delivers_within(cluster, holder, 4 * SECOND);
        forget_failover(cluster, nodes);
        before_new_folder(cluster, nodes);
        cluster.start(emptied);
        cluster.run_for(5 * SECOND);
        event(cluster, nodes);
        cluster.run_for(5 * SECOND);
        assert_nothing_is_answered(cluster, old);
        cluster.start(holder);
        assert_delivers_within(cluster, old, 8 * SECOND);
    };
    (0..2).for_each(|seed| scenario_of(seed, script));
}

#[test]
fn the_wait_outlasts_a_pause_of_the_deposed_active() {
    keeps_the_later_mail(|cluster, [old, ..]| {
        cluster.pause(old);
        cluster.run_for(3 * SECOND);
        cluster.resume(old);
    });
}

#[test]
fn the_wait_outlasts_an_order_to_step_down() {
    keeps_the_later_mail(|cluster, [old, ..]| cluster.step_down(old));
}

#[test]
fn the_wait_outlasts_a_switchover() {
    keeps_the_later_mail(|cluster, [.., emptied]| cluster.switch_over(emptied));
}

#[test]
fn the_wait_outlasts_a_restart_of_either_node() {
    keeps_the_later_mail(|cluster, [old, _, emptied]| {
        for node in [emptied, old] {
            cluster.kill(node);
            cluster.start(node);
            cluster.run_for(4 * SECOND);
        }
    });
}

#[test]
fn the_wait_outlasts_a_clean_stop_of_the_deposed_active() {
    keeps_the_later_mail(|cluster, [old, ..]| {
        cluster.terminate(old);
        cluster.start(old);
    });
}

#[test]
fn the_wait_outlasts_a_brief_return_of_the_holder() {
    keeps_the_later_mail(|cluster, [_, holder, _]| {
        let epoch = cluster.assignment().epoch;
        cluster.start(holder);
        assert!(cluster.run_until(8 * SECOND, |it| it.assignment().epoch > epoch));
        cluster.kill(holder);
    });
}

fn depose_and_die(cluster: &mut Cluster, [old, holder, _]: [NodeId; 3]) {
    cluster.start(holder);
    let is_deposed = |it: &Cluster| it.replica(old).leader() != Some(old);
    assert!(cluster.run_until(8 * SECOND, is_deposed));
    cluster.isolate(holder);
    cluster.kill(holder);
    cluster.run_for(3 * SECOND);
    cluster.heal_network();
}

#[test]
fn the_wait_outlasts_a_holder_that_only_deposes_the_active_and_dies() {
    keeps_the_later_mail(depose_and_die);
}

#[test]
fn it_waits_too_if_that_was_before_the_new_folder_came() {
    keeps_the_later_mail_after(depose_and_die, |_, _| {});
}

#[test]
fn the_wait_outlasts_a_clean_stop_while_the_new_folder_catches_up() {
    let stop_early: Event = |cluster, [old, _, emptied]| {
        cluster.run_for(2 * SECOND);
        cluster.start(emptied);
        let has_log =
            |it: &Cluster| (it.status(emptied)).is_some_and(|its| its.log_end > Position::START);
        assert!(cluster.run_until(5 * SECOND, has_log));
        cluster.interrupt(&[old]);
        assert!(cluster.assignment().clean_stop.is_some());
        cluster.start(old);
    };
    keeps_the_later_mail_after(stop_early, |_, _| {});
}

/// Its own swap raises the record's version, so only the epoch can show the restore.
#[test]
fn an_active_with_one_acker_waits_if_it_is_deposed_during_a_swap() {
    let script = |cluster: &mut Cluster, nodes @ [old, holder, emptied]: [NodeId; 3]| {
        cluster.kill(holder);
        assert!(cluster.run_until(8 * SECOND, |it| it.assignment().ackers == [emptied]));
        cluster.run_for(SECOND);
        cluster.back_up_coordinator();
        cluster.isolate(old);
        cluster.cut_off_coordinator(old);
        cluster.start(holder);
        assert_delivers_within(cluster, holder, 8 * SECOND);
        forget_failover(cluster, nodes);
        cluster.run_for(2 * SECOND);
        cluster.start(emptied);
        let has_caught_up = |it: &Cluster| it.status(emptied).is_some_and(|its| its.caught_up);
        assert!(cluster.run_until(8 * SECOND, has_caught_up));
        // With some seeds, the swap that names the new folder is then on its way, and its answer is lost.
        cluster.run_for(Duration::from_millis(1));
        cluster.cut_off_coordinator(old);
        depose_and_die(cluster, nodes);
        cluster.reconnect_coordinator();
        cluster.run_for(5 * SECOND);
        assert_nothing_is_answered(cluster, old);
        cluster.start(holder);
        assert_delivers_within(cluster, old, 8 * SECOND);
    };
    scenario(script);
}

fn watched_scenario(script: Event) {
    scenario(|cluster, nodes| {
        cluster.run_for(SECOND);
        script(cluster, nodes);
    });
}

/// Starts the new folder, and the holder only once the other two have shown that they wait.
fn assert_waits_for_holder(cluster: &mut Cluster, [stale, holder, emptied]: [NodeId; 3]) {
    cluster.start(emptied);
    cluster.run_for(8 * SECOND);
    assert_nothing_is_answered(cluster, stale);
    cluster.start(holder);
    assert_delivers_within(cluster, stale, 8 * SECOND);
}

fn cut_off(cluster: &mut Cluster, node: NodeId) {
    cluster.isolate(node);
    cluster.cut_off_coordinator(node);
}

fn drop_acker(cluster: &mut Cluster, node: NodeId) {
    cluster.kill(node);
    assert!(cluster.run_until(8 * SECOND, |it| !it.assignment().ackers.contains(&node)));
    cluster.run_for(SECOND);
}

#[test]
fn it_waits_if_the_backup_is_from_before_a_passive_first_became_an_acker() {
    let mut runs = 0;
    for seed in 0..SEEDS {
        let mut cluster = Cluster::unsettled(seed);
        // So the watches are open before the first record is published.
        cluster.isolate(NODES[0]);
        cluster.run_for(SECOND);
        cluster.heal_network();
        assert!(cluster.run_until(8 * SECOND, |it| it.assignment().serving().is_some()));
        let (old, ackers) = (cluster.assignment().active, &cluster.assignment().ackers);
        let [holder] = ackers[..] else { continue };
        let emptied = NodeId(3 - old.0 - holder.0);
        cluster.kill(emptied);
        cluster.run_for(2 * SECOND);
        assert!(!cluster.assignment().members.contains_key(&emptied));
        cluster.back_up_coordinator();
        cut_off(&mut cluster, old);
        cluster.start(emptied);
        assert_delivers_within(&mut cluster, holder, 8 * SECOND);
        forget_failover(&mut cluster, [old, holder, emptied]);
        assert_waits_for_holder(&mut cluster, [old, holder, emptied]);
        cluster.finish();
        runs += 1;
    }
    assert!(runs > 0);
}

#[test]
fn it_waits_if_the_backup_has_the_successors_claim() {
    watched_scenario(|cluster, nodes @ [old, holder, _]| {
        cut_off(cluster, old);
        assert!(cluster.run_until(8 * SECOND, |it| it.assignment().serving().is_none()));
        cluster.back_up_coordinator();
        assert_delivers_within(cluster, holder, 4 * SECOND);
        forget_failover(cluster, nodes);
        assert_waits_for_holder(cluster, nodes);
    });
}

#[test]
fn it_waits_after_a_restart_with_the_emptied_passive_as_its_only_acker() {
    watched_scenario(|cluster, nodes @ [old, holder, _]| {
        drop_acker(cluster, holder);
        cluster.back_up_coordinator();
        cluster.kill(old);
        cluster.start(holder);
        assert_delivers_within(cluster, holder, 8 * SECOND);
        forget_failover(cluster, nodes);
        cluster.start(old);
        assert_waits_for_holder(cluster, nodes);
    });
}

#[test]
fn an_acker_that_was_dropped_unawares_waits_too() {
    watched_scenario(|cluster, [holder, stale, emptied]| {
        drop_acker(cluster, emptied);
        cluster.back_up_coordinator();
        cut_off(cluster, stale);
        cluster.start(emptied);
        assert_delivers_within(cluster, holder, 8 * SECOND);
        forget_failover(cluster, [stale, holder, emptied]);
        assert_waits_for_holder(cluster, [stale, holder, emptied]);
    });
}

#[test]
fn an_acker_whose_watch_is_unbroken_fails_over_with_a_new_folder() {
    watched_scenario(|cluster, [active, acker, emptied]| {
        drop_acker(cluster, emptied);
        cluster.replace_folder(emptied);
        cluster.kill(active);
        cluster.start(emptied);
        assert_delivers_within(cluster, acker, 4 * SECOND);
    });
}

#[test]
fn a_disk_that_was_once_replaced_makes_no_handover_wait_for_a_silent_copy() {
    watched_scenario(|cluster, [_, heir, silent]| {
        drop_acker(cluster, heir);
        cluster.replace_folder(heir);
        cluster.start(heir);
        cluster.await_health();
        cluster.pause(silent);
        let began = cluster.now();
        cluster.switch_over(heir);
        assert!(cluster.run_until(4 * SECOND, |it| it.assignment().serving() == Some(heir)));
        let took = cluster.now() - began;
        assert!(took <= 2 * PROMPT, "the handover took {took:?}");
        cluster.resume(silent);
    });
}

#[test]
fn after_a_restart_of_the_coordinator_that_failover_takes_an_operators_word() {
    let (mut cluster, [active, acker, emptied]) = super::forcing::start(0);
    cluster.set_load(true);
    drop_acker(&mut cluster, emptied);
    cluster.replace_folder(emptied);
    cluster.kill(active);
    cluster.stop_coordinator();
    cluster.reconnect_coordinator();
    cluster.start(emptied);
    cluster.run_for(5 * SECOND);
    let waiting = cluster.status(acker).unwrap().waiting.unwrap();
    assert_eq!(
        (waiting.reason, waiting.nodes),
        (candor_replica::WaitReason::NoQuorum, vec![active])
    );
    cluster.vouch_for_silent_nodes();
    assert_delivers_within(&mut cluster, acker, 5 * SECOND);
    cluster.finish();
}
