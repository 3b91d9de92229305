//! Runs a simulation over many seeds, and prints what it did.

use std::ops::ControlFlow;
use std::process::ExitCode;
use std::time::Instant;

use candor_sim::{Paths, Simulation, Totals};
use candor_store::sabotage::Sabotage;
use clap::Parser;

const PROGRESS_EVERY: u64 = 2_000;

#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1, conflicts_with = "faults")]
    seeds: u64,
    /// Run until this many faults have silently damaged the disk. Errors and stalls come on top.
    #[arg(long)]
    faults: Option<u64>,
    /// The default is one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// Carry on after a seed has failed.
    #[arg(long)]
    keep_going: bool,
    /// Break the product in this way, to see which seeds notice.
    #[arg(long)]
    sabotage: Option<String>,
}

pub fn run<P: Paths + Send>(simulation: &Simulation<Totals<P>>) -> ExitCode {
    let arguments = Arguments::parse();
    if let Some(name) = &arguments.sabotage {
        let known = Sabotage::NAMES.iter().find(|(known, _)| known == name);
        known.expect("no such sabotage").1.set_for_process();
    }
    let cores = || std::thread::available_parallelism().map_or(1, usize::from);
    let count = arguments.faults.map_or(arguments.seeds, |_| u64::MAX);
    let seeds = arguments.seed..arguments.seed.saturating_add(count);
    let (mut totals, mut failures, start) = (Totals::default(), 0, Instant::now());
    let mut finished = 0;
    simulation.run_many(seeds, arguments.threads.unwrap_or_else(cores), |result| {
        match result {
            Ok(run) => totals += run,
            Err(failure) => {
                println!("{failure}");
                failures += 1;
            }
        }
        finished += 1;
        if finished % PROGRESS_EVERY == 0 {
            eprintln!(
                "{finished} seeds, {failures} failures, {:.0?}",
                start.elapsed()
            );
        }
        let has_enough = (arguments.faults).is_some_and(|goal| totals.damaging_faults() >= goal);
        match has_enough || (failures > 0 && !arguments.keep_going) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    });
    println!("{totals}\n{failures} failures, {:.1?}", start.elapsed());
    ExitCode::from(u8::from(failures > 0))
}
