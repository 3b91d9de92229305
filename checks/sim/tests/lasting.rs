//! Mail flows while one fault stays, whatever it has begun amid.

use std::ops::ControlFlow;

use candor_sim::cluster::LASTING;

const SEEDS: u64 = 200;

#[test]
fn no_lasting_fault_keeps_the_database_down_unless_the_wait_names_it() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let mut runs = 0;
    LASTING.run_many(0..SEEDS, threads, |result| {
        runs += result.unwrap_or_else(|failure| panic!("{failure}")).runs;
        ControlFlow::Continue(())
    });
    assert_eq!(runs, SEEDS);
}
