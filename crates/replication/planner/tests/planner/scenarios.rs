use std::collections::BTreeSet;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_planner::*;
use candor_replica::NodeId;

use crate::world::{DEAD, REBUILD_AFTER, World, racks};

fn quillpost() -> World {
    World::new(&[10; 15], 2400)
}

/// If this fails, existing clusters would look for their mail on the wrong nodes.
#[test]
fn the_first_placement_never_changes() {
    let digest = |sizes: &[usize], databases| {
        let placed = first_placement(&racks(sizes), databases).unwrap().concat();
        let mix = |sum: u64, node| sum.wrapping_mul(1_000_003).wrapping_add(node as u64);
        placed.into_iter().fold(0, mix)
    };
    let found = [
        digest(&[10; 15], 2400),
        digest(&[3; 4], 29),
        digest(&[7, 1, 2, 3], 500),
    ];
    assert_eq!(
        found,
        [
            17750595382541626112,
            2355617222991672738,
            5082614670464858039
        ]
    );
    assert_eq!(first_placement(&racks(&[4, 4]), 6), None);
}

#[test]
fn a_dead_server_is_spread_over_many_and_rebuilt_in_one_wave() {
    for dead in [0, 77, 149] {
        let mut world = quillpost();
        assert_eq!(world.copies(), [48; 150]);
        assert_eq!(world.actives(), [16; 150]);
        assert_eq!((world.most_partners(), world.copysets()), (36, 900));
        world.set_health([dead], Health::Down(REBUILD_AFTER / 2));
        assert_eq!(world.actives().into_iter().max(), Some(17));
        assert_eq!(world.order(), Plan::default());

        world.set_health([dead], DEAD);
        let plan = world.order();
        let targets = BTreeSet::from_iter(plan.begin.iter().map(|it| it.to));
        assert!(plan.begin.len() >= 46 && targets.len() == plan.begin.len());
        assert_eq!(world.settle(), 48);
        assert!(world.keeps_racks_apart() && world.spread(world.copies()) == 1);
    }
}

#[test]
fn an_empty_node_does_not_get_a_whole_rebuild() {
    let mut world = quillpost();
    world.add_node(RackId(99));
    world.set_health([3], DEAD);
    assert!(world.order().begin.len() >= 46);
}

#[test]
fn partners_stay_bounded_while_servers_are_replaced() {
    let mut world = quillpost();
    for node in (0..150).step_by(5) {
        assert!(world.replace_server(node) <= 60);
        assert!(world.most_partners() <= MAX_PARTNERS as usize);
        assert!(world.spread(world.copies()) <= 1 && world.spread(world.actives()) <= 1);
    }
    assert!(world.copysets() < 1400, "{}", world.copysets());
}

#[test]
fn a_thousand_servers_lose_a_rack() {
    let mut world = World::new(&[20; 50], 16_000);
    assert_eq!(world.copies(), [48; 1000]);
    assert_eq!(world.actives(), [16; 1000]);
    world.set_health(40..60, DEAD);
    assert_eq!(world.settle(), 960);
    assert!(world.keeps_racks_apart() && world.most_partners() <= MAX_PARTNERS as usize);
    assert!(world.spread(world.copies()) <= 2);
}

#[test]
fn the_least_protected_go_first() {
    let mut world = quillpost();
    let [_, one, other] = world.fleet.databases[2399].copies;
    world.set_health([one.0 as usize, other.0 as usize], DEAD);
    world.policy.moves_in_fleet = 2;
    let plan = world.order();
    assert_eq!(plan.begin.len(), 2);
    for it in plan.begin {
        let copies = world.fleet.databases[it.database.0 as usize].copies;
        assert!(copies.contains(&one) && copies.contains(&other));
    }
}

#[test]
fn when_much_fails_only_last_copies_are_rebuilt_at_first() {
    let mut world = quillpost();
    world.set_health(0..50, DEAD);
    let plan = plan(&world.fleet, &world.policy);
    assert!(!plan.begin.is_empty());
    for it in plan.begin.iter().chain(&plan.queued) {
        let is_healthy = world.fleet.databases[it.database.0 as usize].is_healthy;
        assert_eq!(is_healthy.into_iter().filter(|&it| it).count(), 1);
    }
    assert!(plan.blocked.iter().any(|it| it.2 == Obstacle::MassFailure));

    world.set_health(0..50, Health::Down(REBUILD_AFTER * 6));
    assert!((world.order().blocked.iter()).all(|it| it.2 == Obstacle::NoActive));
}

#[test]
fn a_node_that_only_the_planner_misses_keeps_its_copies() {
    let mut world = World::new(&[2; 4], 16);
    world.fleet.nodes[5].health = DEAD;
    assert_eq!(world.order(), Plan::default());
}

#[test]
fn after_a_rebuild_the_actives_are_even_though_the_copies_cannot_be() {
    let mut world = World::new(&[3; 4], 24);
    world.fleet.nodes[4].is_draining = true;
    world.settle();
    world.set_health(0..3, DEAD);
    let lost: usize = world.copies()[..3].iter().sum();
    assert_eq!(world.settle(), lost);
    assert_eq!(world.spread(world.copies()), 4);
    assert_eq!(world.spread(world.actives()), 0);
}

#[test]
fn a_bad_disk_loses_its_copies() {
    let mut world = World::new(&[2; 4], 16);
    world.set_health([5], Health::BadDisk(Duration::ZERO));
    assert_eq!(world.settle(), 0);
    world.set_health([5], Health::BadDisk(REBUILD_AFTER));
    assert_eq!((world.settle(), world.copies()[5]), (6, 0));
}

#[test]
fn a_move_gives_way_if_its_target_stays_away_or_another_copy_is_lost() {
    for loses_target in [true, false] {
        let mut world = World::new(&[1; 6], 1);
        let [drained, _, other] = world.fleet.databases[0].copies;
        world.fleet.nodes[drained.0 as usize].is_draining = true;
        let target = world.order().begin[0].to;
        let lost = if loses_target { target } else { other };
        world.set_health([lost.0 as usize], Health::Down(Duration::from_secs(5)));
        assert_eq!(world.order(), Plan::default());
        world.set_health([lost.0 as usize], DEAD);
        assert_eq!(world.order().cancel, [DatabaseId(0)]);
        let first_out = if loses_target { drained } else { other };
        assert_eq!(world.order().begin[0].from, first_out);
    }
}

#[test]
fn a_lost_rack_is_made_up_for_in_another_until_it_returns() {
    let mut world = World::new(&[2, 2, 1], 10);
    world.set_health([4], DEAD);
    assert_eq!(world.settle(), 10);
    assert!(!world.keeps_racks_apart());
    world.set_health([4], Health::Well);
    assert_eq!(world.settle(), 10);
    assert!(world.keeps_racks_apart());
}

#[test]
fn refusals_name_what_would_be_short() {
    use DrainRefusal::*;
    let refusal = |world: &World, node| check_drain(&world.fleet, NodeId(node)).err();
    assert_eq!(refusal(&World::new(&[1; 3], 3), 0), Some(TooFewNodes(2)));
    let mut world = World::new(&[2, 2, 1], 10);
    assert_eq!(refusal(&world, 9), Some(UnknownNode(NodeId(9))));
    assert_eq!(refusal(&world, 4), Some(TooFewRacks(2)));
    // Five copies of 200 bytes have only node 1 to go to.
    world.fleet.nodes[1].room_bytes = Some(1001);
    assert_eq!(refusal(&world, 0), None);
    world.fleet.nodes[1].room_bytes = Some(999);
    assert!(matches!(refusal(&world, 0), Some(NoRoom(_))));

    assert_eq!(stop_risks(&world.fleet, NodeId(2)), []);
    world.set_health([1], Health::Down(Duration::ZERO));
    assert_eq!(refusal(&world, 0), Some(TooFewRacks(2)));
    assert_eq!(stop_risks(&world.fleet, NodeId(0)), []);
    assert_eq!(stop_risks(&world.fleet, NodeId(1)), []);
    assert_eq!(stop_risks(&world.fleet, NodeId(4)).len(), 5);
}

#[test]
fn no_stop_may_leave_a_database_in_one_rack_unless_the_fleet_has_too_few() {
    let risks = |racks: &[usize], node| {
        let mut fleet = World::new(&[1; 4], 1).fleet;
        fleet.databases[0].copies = [0, 1, 2].map(NodeId);
        for (node, &rack) in fleet.nodes.iter_mut().zip(racks) {
            node.rack = RackId(rack as u32);
        }
        stop_risks(&fleet, NodeId(node))
    };
    let one_rack = StopRisk::OneRack(DatabaseId(0), NodeId(0), NodeId(1));
    assert_eq!(risks(&[0, 0, 1, 2], 2), [one_rack]);
    assert_eq!(risks(&[0, 0, 1, 2], 0), []);
    assert_eq!(risks(&[0, 0, 1, 1], 2), []);
}
