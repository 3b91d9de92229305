//! The tables of `journal/placement.md`: 150 servers in 15 racks, with 2,400 databases of 200 GB.

#[allow(dead_code)]
#[path = "../tests/planner/world.rs"]
mod world;

use std::time::Instant;

use candor_planner::plan;
use world::{DEAD, World};

const SERVERS: usize = 150;
const HOURS_A_COPY: f64 = 200e9 / 135e6 / 3600.0;
const HOURS_BEFORE_REBUILD: f64 = 0.5;
const DEATHS_A_SERVER_HOUR: f64 = 0.05 / 8760.0;

fn main() {
    println!(
        "| partners | copysets | rebuild, minutes | three at once share one | losses a year |"
    );
    for rounds in [1, 2, 3, 4, 5, 6, 8, 16] {
        let world = World::in_rounds(&[10; 15], 2400, rounds);
        let hours = (0..SERVERS).map(|dead| busiest(rounds, dead) as f64 * HOURS_A_COPY);
        let hours = hours.sum::<f64>() / SERVERS as f64;
        let copysets = world.copysets() as f64;
        let triples = (SERVERS * (SERVERS - 1) * (SERVERS - 2) / 6) as f64;
        // One of a copyset's three dies, and both others before its rebuild has ended.
        let exposure = DEATHS_A_SERVER_HOUR * (HOURS_BEFORE_REBUILD + hours);
        let losses = copysets * 3.0 * DEATHS_A_SERVER_HOUR * 8760.0 * exposure * exposure;
        println!(
            "| {} | {copysets} | {:.0} | {:.3}% | {losses:.1e} |",
            world.most_partners(),
            hours * 60.0,
            copysets / triples * 100.0
        );
    }

    let mut world = World::new(&[10; 15], 2400);
    for replaced in 1..=SERVERS {
        world.replace_server(replaced * 7 % SERVERS);
        if [1, 10, 40, 150].contains(&replaced) {
            let (partners, copysets) = (world.most_partners(), world.copysets());
            println!("{replaced} replaced: {partners} partners at most, {copysets} copysets");
        }
    }

    let started = Instant::now();
    let mut world = World::new(&[20; 50], 16_000);
    println!("1,000 servers: placed in {:?}", started.elapsed());
    for dead in [0, 20, 250] {
        world.set_health(0..dead, DEAD);
        let started = Instant::now();
        plan(&world.fleet, &world.policy);
        println!("{dead} dead: planned in {:?}", started.elapsed());
    }
}

/// The most copies that one node sends or receives. Its rate is shared between them.
fn busiest(rounds: usize, dead: usize) -> usize {
    let mut world = World::in_rounds(&[10; 15], 2400, rounds);
    world.set_health([dead], DEAD);
    let plan = plan(&world.fleet, &world.policy);
    let moves = || plan.begin.iter().chain(&plan.queued);
    let sources = moves().filter_map(|it| world.fleet.databases[it.database.0 as usize].active);
    let counts = [world.count(sources), world.count(moves().map(|it| it.to))];
    counts.concat().into_iter().max().unwrap_or(0)
}
