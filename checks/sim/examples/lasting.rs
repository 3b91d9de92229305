//! A cluster in which one fault stays while all others end.

mod runner;

fn main() -> std::process::ExitCode {
    runner::run(&candor_sim::cluster::LASTING)
}
