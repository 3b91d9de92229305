use std::collections::BTreeSet;
use std::time::Duration;

use candor_planner::*;
use candor_replica::NodeId;
use proptest::collection::vec;
use proptest::prelude::*;

use crate::world::{DEAD, REBUILD_AFTER, World};

fn health() -> impl Strategy<Value = Health> {
    let just_now = Health::Down(Duration::ZERO);
    let all = [Health::Well, DEAD, just_now, Health::BadDisk(REBUILD_AFTER)];
    proptest::sample::select(all.to_vec())
}

proptest! {
    #[test]
    fn a_first_placement_is_even_unless_a_rack_has_over_a_third_of_the_nodes(
        sizes in vec(1..9usize, 3..12),
        databases in 1..900usize,
    ) {
        let mut world = World::new(&sizes, databases);
        prop_assert!(world.keeps_racks_apart());
        if sizes.iter().all(|size| size * 3 <= world.fleet.nodes.len()) {
            prop_assert!(world.most_partners() <= 6 * (ROUNDS + 1));
            prop_assert!(world.spread(world.copies()) <= 1);
            prop_assert!(world.spread(world.actives()) <= 1);
        }
        prop_assert_eq!(world.order(), Plan::default());
    }

    #[test]
    fn a_drain_that_is_accepted_ends_and_one_that_is_refused_could_not(
        sizes in vec(1..4usize, 3..6),
        databases in 1..60usize,
        drains in vec(any::<proptest::sample::Index>(), 1..8),
    ) {
        let mut world = World::new(&sizes, databases);
        for index in drains {
            let node = index.index(world.fleet.nodes.len());
            let others = (world.fleet.nodes.iter()).filter(|it| it.id.0 as usize != node);
            let racks = BTreeSet::from_iter(others.filter(|it| !it.is_draining).map(|it| it.rack));
            let is_accepted = check_drain(&world.fleet, NodeId(node as u32)).is_ok();
            prop_assert_eq!(is_accepted, racks.len() >= 3);
            world.fleet.nodes[node].is_draining |= is_accepted;
            world.order();
        }
        world.settle();
        prop_assert!(world.keeps_racks_apart());
        for (node, copies) in world.fleet.nodes.iter().zip(world.copies()) {
            prop_assert!(!node.is_draining || copies == 0);
        }
    }

    /// `World::order` checks each plan on the way.
    #[test]
    fn after_any_faults_the_planner_comes_to_rest_and_a_mended_fleet_ends_even(
        racks in 3..7usize,
        size in 1..5usize,
        databases in 1..120usize,
        events in vec((any::<proptest::sample::Index>(), health(), any::<[bool; 3]>()), 0..25),
    ) {
        let mut world = World::new(&vec![size; racks], databases);
        for (index, health, [drains, rebalances, finishes]) in events {
            let node = index.index(racks * size);
            world.set_health([node], health);
            world.fleet.nodes[node].is_draining = drains && rebalances;
            world.fleet.is_rebalancing |= rebalances;
            world.order();
            if finishes {
                world.finish();
            }
        }
        // Time passes, so that no move waits for its target for ever.
        let mut down = Vec::from_iter(0..racks * size);
        down.retain(|&node| !world.fleet.nodes[node].is_up());
        world.set_health(down, DEAD);
        world.settle();
        world.set_health(0..racks * size, Health::Well);
        world.fleet.nodes.iter_mut().for_each(|it| it.is_draining = false);
        world.settle();
        prop_assert!(world.keeps_racks_apart());
        world.fleet.is_rebalancing = true;
        world.settle();
        prop_assert!(!world.fleet.is_rebalancing && world.keeps_racks_apart());
        prop_assert!(world.spread(world.copies()) <= 2, "{:?}", world.copies());
        prop_assert!(world.spread(world.actives()) <= 2, "{:?}", world.actives());
    }
}
