//! Like `cluster`, on five nodes among which the copies move.

mod runner;

fn main() -> std::process::ExitCode {
    runner::run(&candor_sim::cluster::MOVING)
}
