//! Placing added databases, and evening out bytes.

use candor_planner::*;

use crate::world::World;

const GB: u64 = 1_000_000_000;

/// How far the fullest node is above the emptiest.
fn gap_percent(world: &World) -> u64 {
    let mut bytes = vec![0; world.fleet.nodes.len()];
    for database in &world.fleet.databases {
        (database.copies.iter()).for_each(|node| bytes[node.0 as usize] += database.bytes);
    }
    100 * bytes.iter().max().unwrap() / bytes.iter().min().unwrap() - 100
}

#[test]
fn rebalancing_evens_out_bytes_and_keeps_the_counts_even_and_the_racks_apart() {
    for (racks, databases) in [(vec![2; 3], 24), (vec![6; 5], 480), (vec![15; 10], 2400)] {
        let mut world = World::new(&racks, databases);
        for database in &mut world.fleet.databases {
            let on_early_nodes = database.copies.iter().filter(|it| it.0 % 4 == 0).count();
            database.bytes = (100 + 80 * on_early_nodes as u64) * GB;
        }
        let before = gap_percent(&world);
        assert_eq!(world.settle(), 0);
        world.fleet.is_rebalancing = true;
        let moved = world.settle();
        println!(
            "{databases} databases: from {before}% to {}% in {moved} moves",
            gap_percent(&world)
        );
        assert!(before > 25 && gap_percent(&world) <= 8 && moved < databases);
        assert!(world.spread(world.copies()) <= 1 && world.keeps_racks_apart());
        assert!(!world.fleet.is_rebalancing);
    }
}

#[test]
fn added_databases_fill_new_nodes_first_and_keep_racks_apart() {
    let mut world = World::new(&[4; 4], 64);
    (0..4).for_each(|rack| world.add_node(RackId(rack)));
    world.fleet.nodes[0].is_draining = true;
    for copies in place_new(&world.fleet, 40, 100).unwrap() {
        let (preferred, active) = (copies[0], Some(copies[0]));
        let first = world.fleet.databases[0].clone();
        world.fleet.databases.push(Database {
            copies,
            preferred,
            active,
            ..first
        });
    }
    assert!(world.keeps_racks_apart() && world.spread(world.copies()) <= 1);
    assert!(world.spread(world.actives()) <= 2);
    assert_eq!(world.copies()[0], 12);
}

#[test]
fn no_database_is_added_without_room_in_three_racks() {
    let mut world = World::new(&[1; 3], 3);
    world.fleet.nodes[2].room_bytes = Some(1000);
    assert!(place_new(&world.fleet, 2, 100).is_some());
    assert!(place_new(&world.fleet, 10, 100).is_none());
}
