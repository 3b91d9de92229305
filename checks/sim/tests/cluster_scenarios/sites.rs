//! A reply needs two sites. The simulation's own checks see each one that does not.

use candor_replica::{NodeId, WaitReason};
use candor_sim::cluster::{Cluster, MACHINES, NODES, Path};
use candor_store::sabotage::Sabotage;

use crate::damage::{COLD, log_end, stop_clients};
use crate::moves::{NEW, OTHER_NEW, move_copy, moving_in};
use crate::{SECOND, assert_delivers_within, assert_mail_flows, needs_in};

const THREE_SITES: [u32; 5] = [0, 1, 2, 0, 1];
const TWO_SITES: [u32; 5] = [0, 0, 1, 0, 1];
/// With two sites: the copies that share one, and the copy that has the other to itself.
pub const PAIR: [NodeId; 2] = [NODES[0], NODES[1]];
pub const LONE: NodeId = NODES[2];
const STORMS: u64 = 40;

fn in_three_sites(seed: u64) -> Cluster {
    Cluster::calm_in_sites(seed, THREE_SITES)
}

fn in_two_sites(seed: u64) -> Cluster {
    Cluster::calm_in_sites(seed, TWO_SITES)
}

pub fn lead_from(cluster: &mut Cluster, node: NodeId) {
    cluster.switch_over(node);
    assert!(cluster.run_until(5 * SECOND, |it| it.active() == Some(node)));
    cluster.run_for(2 * SECOND);
}

pub fn cut_off(cluster: &mut Cluster, site: u32) {
    let (inside, outside): (Vec<_>, Vec<_>) =
        (MACHINES.into_iter()).partition(|&it| cluster.site_of(it) == Some(site));
    for one in inside {
        outside.iter().for_each(|&other| cluster.sever(one, other));
    }
}

pub fn waits_for(cluster: &Cluster, node: NodeId) -> Option<WaitReason> {
    Some(cluster.status(node)?.waiting?.reason)
}

#[test]
fn whichever_of_three_sites_is_lost_a_stand_in_keeps_the_third_disk() {
    for site in 0..3 {
        moving_in(in_three_sites, |cluster, nodes| {
            let through = nodes
                .into_iter()
                .find(|&it| cluster.site_of(it) != Some(site));
            let notes = cluster.count(Path::CommitNoted);
            for node in MACHINES {
                if cluster.site_of(node) == Some(site) {
                    cluster.kill(node);
                }
            }
            assert_delivers_within(cluster, through.unwrap(), SECOND);
            assert_mail_flows(cluster, through.unwrap(), SECOND);
            assert_eq!(cluster.count(Path::CommitNoted), notes);
        });
    }
}

#[test]
fn a_forcing_shows_what_a_stand_in_adds_to_the_copies_log() {
    moving_in(in_two_sites, |cluster, _| {
        lead_from(cluster, PAIR[0]);
        crate::damage::stop_clients(cluster);
        cluster.kill(LONE);
        cluster
            .deliver_to(PAIR[0], crate::damage::COLD, 50_000)
            .unwrap();
        let end = crate::damage::log_end(cluster);
        PAIR.into_iter().for_each(|it| cluster.kill(it));
        cluster.wipe_disk(PAIR[1]);
        [PAIR[1], LONE].into_iter().for_each(|it| cluster.start(it));
        cluster.run_for(4 * SECOND);
        let loss = cluster.loss().expect("it waits");
        assert!(
            loss.kept < end && loss.kept_with_stand_ins >= end,
            "{loss:?}"
        );
        cluster.start(PAIR[0]);
    });
}

#[test]
fn a_stand_in_of_the_other_site_takes_the_place_of_its_only_copy() {
    for harm in [Cluster::kill, Cluster::hang_disk, Cluster::pause] {
        moving_in(in_two_sites, |cluster, _| {
            lead_from(cluster, PAIR[0]);
            harm(cluster, LONE);
            assert_mail_flows(cluster, PAIR[0], 4 * SECOND);
            assert!(cluster.stand_in_bytes(OTHER_NEW) > 0);
        });
    }
}

#[test]
fn three_disks_and_the_coordinator_are_no_second_site_until_the_operator_says_so() {
    needs_in(in_two_sites, Sabotage::OneSiteWillDo, |cluster, _| {
        lead_from(cluster, PAIR[0]);
        stop_clients(cluster);
        cut_off(cluster, 1);
        assert_eq!(cluster.deliver(PAIR[0]), None);
        assert_eq!(waits_for(cluster, PAIR[0]), Some(WaitReason::NoSecondSite));
        // The lone copy may have gone on.
        assert_eq!(cluster.read_inbox(PAIR[0], COLD), None);
        let end = log_end(cluster);
        assert_eq!(cluster.deliver(PAIR[0]), None);
        assert_eq!(log_end(cluster), end, "mail that was put off was stored");

        cluster.declare_site_gone(Some(1));
        assert_delivers_within(cluster, PAIR[0], SECOND);
        assert!(cluster.stand_in_bytes(NEW) > 0);
        cluster.declare_site_gone(None);
        cluster.run_for(SECOND);
        assert_eq!(cluster.deliver(PAIR[0]), None);
        cluster.heal_network();
        assert_delivers_within(cluster, PAIR[0], 2 * SECOND);
    });
}

#[test]
fn a_site_that_is_cut_off_deposes_no_active_until_the_operator_chooses_it() {
    moving_in(in_two_sites, |cluster, _| {
        lead_from(cluster, LONE);
        let epoch = cluster.assignment().epoch;
        cut_off(cluster, 1);
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.assignment().epoch, epoch);
        assert_eq!(waits_for(cluster, PAIR[0]), Some(WaitReason::NoSecondSite));
        cluster.declare_site_gone(Some(1));
        assert_delivers_within(cluster, PAIR[0], 2 * SECOND);
        assert!(!cluster.assignment().epoch.starts_timeline(epoch));
        cluster.heal_network();
        cluster.declare_site_gone(None);
    });
}

#[test]
fn an_active_that_is_left_alone_goes_on_in_its_site_with_a_new_copy() {
    let mostly_with_the_lone_copy = |seed| Cluster::calm_in_sites(seed, [0, 0, 1, 1, 1]);
    moving_in(mostly_with_the_lone_copy, |cluster, _| {
        lead_from(cluster, LONE);
        let epoch = cluster.assignment().epoch;
        PAIR.into_iter().for_each(|it| cluster.kill(it));
        move_copy(cluster, PAIR[0], NEW);
        assert_eq!(cluster.deliver(LONE), None);
        cluster.declare_site_gone(Some(0));
        assert_delivers_within(cluster, LONE, SECOND);
        assert_eq!(cluster.assignment().epoch, epoch);
        cluster.declare_site_gone(None);
    });
}

#[test]
fn a_copy_that_returns_gets_its_log_within_the_budget_while_mail_flows() {
    const BUDGET_BYTES_A_SECOND: u64 = 800_000;
    moving_in(in_three_sites, |cluster, [active, _, away]| {
        stop_clients(cluster);
        cluster.limit_catching_up(BUDGET_BYTES_A_SECOND);
        cluster.isolate(away);
        let before = log_end(cluster);
        // Log has half of the budget, so this takes ten seconds.
        while log_end(cluster) - before < 10 * BUDGET_BYTES_A_SECOND / 2 {
            cluster.deliver_to(active, COLD, 100_000).unwrap();
        }
        cluster.run_for(3 * SECOND);
        cluster.heal_network();
        assert_mail_flows(cluster, active, 6 * SECOND);
        assert!(!cluster.is_healthy());
        assert!(cluster.run_until(6 * SECOND, Cluster::is_healthy));
    });
}

#[test]
fn no_mix_of_faults_gets_a_reply_out_of_one_site() {
    for seed in 0..STORMS {
        println!("seed {seed}");
        Cluster::stormy_in_sites(seed, [TWO_SITES, THREE_SITES][seed as usize % 2]).weather();
    }
}
