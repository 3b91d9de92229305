//! The `candor` binary: a node, a whole cluster on one machine, and the operator's commands.

mod admin;
mod cli;
mod config;
mod dev;
mod drill;
mod files;
mod login;
mod process;
mod server;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    process::abort_on_panic();
    match cli::Arguments::parse().run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            process::complain(format_args!("candor: {error:#}"));
            match error.is::<cli::verify::DamageRemains>() {
                true => ExitCode::from(3),
                false => ExitCode::FAILURE,
            }
        }
    }
}
