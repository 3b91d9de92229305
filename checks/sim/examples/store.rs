//! Checks one store against a model, on a disk that lies.

mod runner;

fn main() -> std::process::ExitCode {
    runner::run(&candor_sim::store::SIMULATION)
}
