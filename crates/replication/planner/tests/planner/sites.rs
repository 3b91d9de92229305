//! Fleets with sites.

use std::collections::BTreeSet;

use candor_planner::*;
use candor_replica::{NodeId, SiteId};

use crate::world::{DEAD, World};

const DATABASES: usize = 48;

/// Twelve nodes, each a rack of its own, that were placed without sites and have just been given some.
fn given_sites(sites: u32) -> World {
    let mut world = World::new(&[1; 12], DATABASES);
    for node in &mut world.fleet.nodes {
        node.site = Some(SiteId(node.id.0 * sites / 12));
    }
    world
}

fn settled(sites: u32) -> World {
    let mut world = given_sites(sites);
    world.fleet.is_rebalancing = true;
    world.settle();
    world
}

/// The fewest that any database has copies in.
fn sites_used(world: &World) -> usize {
    let sites = |it: &Database| BTreeSet::from(it.copies.map(|node| world.node(node).site)).len();
    world.fleet.databases.iter().map(sites).min().unwrap()
}

fn declare_gone(world: &mut World, nodes: std::ops::Range<usize>, is_gone: bool) {
    for node in &mut world.fleet.nodes[nodes] {
        (node.is_site_gone, node.is_draining) = (is_gone, is_gone);
    }
}

#[test]
fn a_running_fleet_parts_its_copies_once_every_node_has_a_site() {
    for (sites, used) in [(2, 2), (3, 3), (4, 3)] {
        let mut world = given_sites(sites);
        assert!(sites_used(&world) < used);
        let last = world.fleet.nodes[11].site.take();
        assert_eq!(world.settle(), 0);
        world.fleet.nodes[11].site = last;
        world.fleet.is_rebalancing = true;
        world.settle();
        assert_eq!(sites_used(&world), used);
        assert!(world.spread(world.copies()) <= 1, "{:?}", world.copies());
    }
}

#[test]
fn a_site_that_is_down_is_waited_for_until_it_is_declared_gone() {
    let mut world = settled(3);
    world.set_health(0..4, Health::Down(std::time::Duration::MAX));
    let plan = world.order();
    assert!(plan.is_idle());
    assert_eq!(plan.blocked.len(), DATABASES);
    assert!(plan.blocked.iter().all(|it| it.2 == Obstacle::SiteDown));

    declare_gone(&mut world, 0..4, true);
    assert_eq!(world.settle(), DATABASES);
    assert_eq!((sites_used(&world), &world.copies()[..4]), (2, &[0; 4][..]));

    world.set_health(0..4, Health::Well);
    assert_eq!(world.settle(), 0);
    declare_gone(&mut world, 0..4, false);
    assert_eq!(world.settle(), DATABASES);
    assert_eq!(sites_used(&world), 3);
}

#[test]
fn meanwhile_a_dead_node_is_rebuilt_within_its_own_site() {
    let mut world = settled(3);
    let lost = world.copies()[4];
    world.set_health(0..5, DEAD);
    assert_eq!(world.settle(), lost);
    assert_eq!((sites_used(&world), world.copies()[4]), (3, 0));
}

#[test]
fn a_database_with_one_healthy_copy_is_rebuilt_until_it_has_two_again() {
    let mut world = settled(3);
    let endangered = world.copies()[4];
    world.set_health(0..4, DEAD);
    world.set_health([4], Health::Down(Default::default()));
    let plan = world.order();
    assert_eq!(plan.begin.len() + plan.queued.len(), endangered);
    assert!(plan.begin.iter().all(|it| it.from < NodeId(4)));
    world.set_health([4], Health::Well);
    assert_eq!(world.order().cancel.len(), plan.begin.len());
    assert_eq!(world.settle(), 0);
}

#[test]
fn no_two_copies_share_one_of_three_sites_for_lack_of_room() {
    let mut world = settled(3);
    (world.fleet.nodes[1..4].iter_mut()).for_each(|it| it.room_bytes = Some(0));
    world.set_health([0], DEAD);
    assert_eq!(world.settle(), 0);
    assert!(
        world
            .order()
            .blocked
            .iter()
            .all(|it| it.2 == Obstacle::NoRoom)
    );
}

#[test]
fn a_site_keeps_a_node_that_takes_copies() {
    let mut world = settled(3);
    assert_eq!(check_drain(&world.fleet, NodeId(0)), Ok(()));
    (world.fleet.nodes[1..4].iter_mut()).for_each(|it| it.is_draining = true);
    assert_eq!(
        check_drain(&world.fleet, NodeId(0)),
        Err(DrainRefusal::LastOfSite)
    );
}

#[test]
fn new_databases_lie_in_as_many_sites_as_the_others() {
    for sites in [2, 3] {
        let world = settled(sites);
        for copies in place_new(&world.fleet, 30, 1).unwrap() {
            let used = BTreeSet::from(copies.map(|it| world.node(it).site));
            assert_eq!(used.len(), sites as usize);
        }
    }
}

#[test]
fn with_two_sites_the_copy_that_has_one_to_itself_is_active() {
    let world = settled(2);
    for database in &world.fleet.databases {
        let site = world.node(database.active.unwrap()).site;
        let beside = database
            .copies
            .iter()
            .filter(|&&it| world.node(it).site == site);
        assert_eq!(beside.count(), 1);
    }
}

#[test]
fn only_an_operator_puts_all_copies_in_one_of_two_sites() {
    let mut world = settled(2);
    world.set_health(0..6, DEAD);
    world.settle();
    world.set_health([6], Health::Down(Default::default()));
    world.settle();
    assert_eq!(sites_used(&world), 2);
    world.set_health([6], Health::Well);
    declare_gone(&mut world, 0..6, true);
    world.settle();
    assert_eq!(world.copies()[..6], [0; 6]);
}
