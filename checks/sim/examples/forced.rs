//! Like `cluster`, with an operator who forces the database on whenever it waits.

mod runner;

fn main() -> std::process::ExitCode {
    runner::run(&candor_sim::cluster::FORCED)
}
