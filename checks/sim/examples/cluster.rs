//! Checks three copies and their clients, under every fault. Set `CANDOR_SIM_STORY` to watch.

mod runner;

fn main() -> std::process::ExitCode {
    runner::run(&candor_sim::cluster::SIMULATION)
}
