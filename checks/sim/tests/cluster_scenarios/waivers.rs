//! A failover under a waiver reaches no other node, so their votes cannot show that it never happened.

use super::moves::{NEW, OTHER_NEW, moving};
use super::*;

type Event = fn(&mut Cluster, NodeId);

/// The coordinator forgets such a failover unseen, and so does one passive, with its folder.
fn keeps_the_later_mail(before_backup: Event, beside_new_folder: Event) {
    moving(|cluster, [old, holder, emptied]| {
        for node in [NEW, OTHER_NEW] {
            cluster.kill(node);
        }
        assert!(cluster.run_until(SECOND, |it| it.assignment().waives_votes));
        cluster.run_for(SECOND);
        cluster.isolate(old);
        cluster.cut_off_coordinator(old);
        before_backup(cluster, old);
        cluster.back_up_coordinator();
        assert_delivers_within(cluster, holder, 4 * SECOND);
        cluster.kill(holder);
        cluster.replace_folder(emptied);
        cluster.restore_coordinator();
        cluster.reconnect_coordinator();
        cluster.heal_network();
        for node in [NEW, OTHER_NEW, emptied] {
            cluster.start(node);
        }
        cluster.run_for(5 * SECOND);
        beside_new_folder(cluster, old);
        cluster.run_for(5 * SECOND);
        assert_nothing_is_answered(cluster, old);
        cluster.start(holder);
        assert_delivers_within(cluster, old, 8 * SECOND);
    });
}

#[test]
fn a_clean_stop_does_not_let_the_deposed_active_go_on_with_a_new_folder() {
    let restart: Event = |cluster, old| {
        cluster.terminate(old);
        cluster.start(old);
    };
    keeps_the_later_mail(|_, _| {}, restart);
}

#[test]
fn nor_does_a_backup_that_has_the_successors_claim() {
    let await_claim: Event = |cluster, _| {
        assert!(cluster.run_until(8 * SECOND, |it| it.assignment().serving().is_none()));
    };
    keeps_the_later_mail(await_claim, |_, _| {});
}

#[test]
fn an_acker_whose_watch_is_unbroken_fails_over_with_a_new_folder() {
    moving(|cluster, [active, acker, emptied]| {
        cluster.replace_folder(emptied);
        for node in [NEW, OTHER_NEW] {
            cluster.kill(node);
        }
        let is_ready =
            |it: &Cluster| it.assignment().waives_votes && it.assignment().ackers == [acker];
        assert!(cluster.run_until(8 * SECOND, is_ready));
        cluster.run_for(SECOND);
        cluster.kill(active);
        cluster.start(emptied);
        assert_delivers_within(cluster, acker, 4 * SECOND);
    });
}

#[test]
fn nor_does_a_backup_from_before_the_waiver() {
    moving(|cluster, [old, holder, emptied]| {
        cluster.kill(holder);
        assert!(cluster.run_until(8 * SECOND, |it| it.assignment().ackers == [emptied]));
        cluster.run_for(SECOND);
        cluster.back_up_coordinator();
        for node in [NEW, OTHER_NEW] {
            cluster.kill(node);
        }
        assert!(cluster.run_until(SECOND, |it| it.assignment().waives_votes));
        cluster.run_for(SECOND);
        cluster.kill(old);
        cluster.start(holder);
        assert_delivers_within(cluster, holder, 8 * SECOND);
        cluster.kill(holder);
        cluster.replace_folder(emptied);
        cluster.restore_coordinator();
        for node in [NEW, OTHER_NEW, old, emptied] {
            cluster.start(node);
        }
        cluster.run_for(8 * SECOND);
        assert_nothing_is_answered(cluster, old);
        cluster.start(holder);
        assert_delivers_within(cluster, old, 8 * SECOND);
    });
}

/// Its link is up, but its new disk hears too few nodes that have kept theirs.
#[test]
fn a_node_that_cannot_vote_does_not_keep_the_active_from_waiving() {
    moving(|cluster, [active, heir, _]| {
        cluster.kill(NEW);
        cluster.wipe_disk(OTHER_NEW);
        cluster.sever(OTHER_NEW, heir);
        cluster.start(OTHER_NEW);
        cluster.run_for(5 * SECOND);
        cluster.kill(active);
        assert_delivers_within(cluster, heir, 4 * SECOND);
    });
}

/// Two of five nodes go on by an operator's word, and die. The coordinator forgets that.
fn forget_a_vouched_step(cluster: &mut Cluster, pair: [NodeId; 2], step: impl Fn(&mut Cluster)) {
    let all = NODES.into_iter().chain([NEW, OTHER_NEW]);
    cluster.back_up_coordinator();
    for node in all.filter(|it| !pair.contains(it)) {
        cluster.isolate(node);
        cluster.cut_off_coordinator(node);
    }
    step(cluster);
    cluster.run_for(6 * SECOND);
    cluster.vouch_for_silent_nodes();
    assert_delivers_within(cluster, pair[0], 8 * SECOND);
    pair.into_iter().for_each(|it| cluster.kill(it));
    cluster.restore_coordinator();
    cluster.reconnect_coordinator();
    cluster.heal_network();
}

fn forget_a_vouched_failover(cluster: &mut Cluster, [old, one, other]: [NodeId; 3]) {
    forget_a_vouched_step(cluster, [one, other], |_| {});
    cluster.begin_move(one, NEW);
    cluster.run_for(20 * SECOND);
    assert_nothing_is_answered(cluster, old);
}

fn forget_a_vouched_rebuild(cluster: &mut Cluster, [active, one, _]: [NodeId; 3]) {
    forget_a_vouched_step(cluster, [active, NEW], |it| it.begin_move(one, NEW));
    cluster.run_for(10 * SECOND);
    assert_nothing_is_answered(cluster, one);
}

#[test]
fn the_archive_keeps_old_copies_from_going_on_after_a_vouched_step_was_forgotten() {
    for forget in [forget_a_vouched_failover, forget_a_vouched_rebuild] {
        moving(|cluster, nodes| {
            cluster.set_archive(&[None], 0);
            forget(cluster, nodes);
        });
    }
}

/// To admit a new folder as an acker, the active polls with a record that its node has long saved.
#[test]
fn the_archives_word_counts_though_the_node_cannot_save_it() {
    let script = |cluster: &mut Cluster, [old, one, other]: [NodeId; 3]| {
        cluster.set_archive(&[None], 0);
        forget_a_vouched_step(cluster, [one, other], |_| {});
        cluster.hang_memory_files(old, true);
        cluster.replace_folder(one);
        cluster.start(one);
        cluster.run_for(10 * SECOND);
        assert_nothing_is_answered(cluster, old);
        cluster.hang_memory_files(old, false);
        cluster.start(other);
    };
    moving(script);
    let panic = super::vouching::sabotaged(Sabotage::VoteFromDiskAlone, script).unwrap_err();
    assert!(
        panic
            .downcast_ref::<String>()
            .unwrap()
            .contains("forked log")
    );
}

// Expected to fail under any design: without an archive, this equals two dead passives and a restart of the coordinator.
#[test]
#[should_panic(expected = "forked log")]
fn a_deposed_active_does_not_rebuild_after_a_vouched_failover_was_forgotten() {
    moving(forget_a_vouched_failover);
}

// The same: this equals a dead active, a dead spare and a restart of the coordinator.
#[test]
#[should_panic(expected = "forked log")]
fn old_passives_do_not_fail_over_after_a_vouched_rebuild_was_forgotten() {
    moving(forget_a_vouched_rebuild);
}
