//! What the flush map costs, against its targets. It takes minutes, and needs Linux's `/proc`.
//!
//! The store, with its default configuration, is real throughout. Each part says what its disk is.

#[path = "flush_map/load.rs"]
mod load;
#[path = "flush_map/pageless.rs"]
mod pageless;
#[path = "flush_map/persist.rs"]
mod persist;
#[path = "flush_map/reads.rs"]
mod reads;
mod support;

use std::fmt::Display;
use std::process::ExitCode;

use persist::{Layout, Scenario, Writes};
use tempfile::TempDir;

const SCENARIOS: [Scenario; 3] = [
    Scenario {
        name: "a version a page; half bodies, half scattered",
        layout: Layout::VersionPerPage,
        writes: Writes::HalfBodies,
    },
    Scenario {
        name: "a version a page; all scattered",
        layout: Layout::VersionPerPage,
        writes: Writes::Scattered,
    },
    Scenario {
        name: "a version a body; half bodies, half scattered",
        layout: Layout::VersionPerBody,
        writes: Writes::HalfBodies,
    },
];

#[derive(Default)]
struct Table {
    missed: bool,
}

impl Table {
    fn note(&self, what: &str, value: impl Display) {
        println!("  {what:<50} {value}");
    }

    fn judge(&mut self, what: &str, value: impl Display, target: &str, met: bool) {
        self.missed |= !met;
        let (value, verdict) = (value.to_string(), if met { "PASS" } else { "MISS" });
        self.note(what, format!("{value:<24} {target:<12} {verdict}"));
    }
}

/// Below `target/`, because the system's temporary folder may be in memory.
fn scratch_folder() -> TempDir {
    TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).expect("a scratch folder")
}

fn main() -> ExitCode {
    if let Some(folder) = std::env::var_os(load::FOLDER_VARIABLE) {
        load::measure_in_this_process(folder.as_ref());
        return ExitCode::SUCCESS;
    }
    if !support::is_benchmarking() {
        return ExitCode::SUCCESS;
    }
    let mut table = Table::default();
    println!("Reading pages through a cold 4 MiB cache");
    reads::report(&mut table);

    // These are only counted, so they can run side by side. The loads are timed, and run alone.
    let cycles = std::thread::scope(|scope| {
        let threads = SCENARIOS.map(|scenario| scope.spawn(move || scenario.run()));
        threads.map(|thread| thread.join().expect("the scenario ends"))
    });
    for (scenario, cycle) in SCENARIOS.iter().zip(cycles) {
        println!("\n200 GB copy: {}", scenario.name);
        cycle.report(&mut table);
        load::report(&cycle.before_snapshot, &mut table);
    }
    ExitCode::from(u8::from(table.missed))
}
