//! Runs seeds of the simulation of a growing cluster.

use std::ops::ControlFlow;
use std::process::ExitCode;

use candor_sim::growth::GROWTH;
use clap::Parser;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run, from that one on
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    #[arg(long, default_value_t = 4)]
    threads: usize,
}

fn main() -> ExitCode {
    let (options, mut failures) = (Options::parse(), 0);
    let seeds = options.seed..options.seed.saturating_add(options.seeds);
    GROWTH.run_many(seeds, options.threads, |result| {
        if let Err(failure) = result {
            println!("{failure}");
            failures += 1;
        }
        ControlFlow::Continue(())
    });
    println!("{failures} of {} seeds failed", options.seeds);
    ExitCode::from(u8::from(failures > 0))
}
