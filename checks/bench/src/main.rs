use std::process::ExitCode;

use anyhow::bail;
use candor_bench::pressure::{neighbours, overload};
use candor_bench::{
    cliff, cores, folders, idle, logins, mixes, refill, scale, sick_server, spread, storm, wide,
};
use clap::Parser;
use tokio::signal::unix::{SignalKind, signal};

/// The C library's took an eighth of the driver's time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Benchmarks of real mail servers
#[derive(Parser)]
enum Command {
    /// Everyday work against Candor or any other server: its cost, its latency and its highest rate
    Mix(Box<mixes::Options>),
    /// A server's peak load on each node for as long as you like, with a record of each wait
    Peak(mixes::peak::Options),
    /// Start many nodes on a small etcd: a cold start, idling, an import and a dead node
    Scale(scale::Options),
    /// A fleet's shape on one machine: the waits while one server is sick. Needs root and etcd
    Fleet(sick_server::Options),
    /// A fleet on separate machines, driven from many others
    #[command(subcommand)]
    Spread(spread::Step),
    /// Lose many pages at once under load, and time the mail and the repair
    Storm(storm::Options),
    /// Bring a node back with an empty disk under load, and time the mail and the refill
    Refill(refill::Options),
    /// Compare what everyday commands cost in a large folder and in a small one
    Folders(folders::Options),
    /// Time every command, in small and large accounts, beside another server, and compare the answers
    Wide(wide::Options),
    /// Hold many idling sessions on one node: their memory, and how soon they hear of mail
    Idle(idle::Options),
    /// Time deliveries during storms of logins, and right passwords during a flood of wrong ones
    Logins(logins::Options),
    /// Time modest users while one account of their database takes all that it can get
    Neighbours(neighbours::Options),
    /// What one node makes of its cores, and what an operation costs the kernel
    #[command(subcommand)]
    Cores(cores::Question),
    /// Offer several times the work that a cluster can do, and count the good answers
    Overload(overload::Options),
    /// A hard day beside its control: a fault or a load that should cost other users little
    #[command(subcommand)]
    Cliff(cliff::Cliff),
}

#[tokio::main(worker_threads = 8)]
async fn main() -> anyhow::Result<ExitCode> {
    let run = async {
        match Command::parse() {
            Command::Mix(options) => mixes::run(*options).await,
            Command::Peak(options) => mixes::peak::run(options).await,
            Command::Fleet(options) => sick_server::run(options).await,
            Command::Scale(options) => scale::run(options).await,
            Command::Spread(step) => spread::run(step).await,
            Command::Refill(options) => refill::run(options).await,
            Command::Storm(options) => storm::run(options).await,
            Command::Folders(options) => folders::run(options).await,
            Command::Wide(options) => wide::run(options).await,
            Command::Idle(options) => idle::run(options).await,
            Command::Logins(options) => logins::run(options).await,
            Command::Neighbours(options) => neighbours::run(options).await,
            Command::Cores(question) => cores::run(question).await,
            Command::Overload(options) => overload::run(options).await,
            Command::Cliff(cliff) => cliff::run(cliff).await,
        }
    };
    // Dropping a benchmark ends its cluster.
    let mut terminate = signal(SignalKind::terminate())?;
    let is_within_limits = tokio::select! {
        result = run => result?,
        _ = tokio::signal::ctrl_c() => bail!("interrupted"),
        _ = terminate.recv() => bail!("terminated"),
    };
    Ok(match is_within_limits {
        true => ExitCode::SUCCESS,
        false => ExitCode::FAILURE,
    })
}
