use std::process::ExitCode;

use candor_bench::storm;
use clap::Parser;

/// Benchmarks of a real Candor cluster on this machine
#[derive(Parser)]
enum Command {
    /// Lose many pages at once under load, and time the mail and the repair
    Storm(storm::Options),
}

#[tokio::main(worker_threads = 6)]
async fn main() -> anyhow::Result<ExitCode> {
    let Command::Storm(options) = Command::parse();
    Ok(match storm::run(options).await? {
        true => ExitCode::SUCCESS,
        false => ExitCode::FAILURE,
    })
}
