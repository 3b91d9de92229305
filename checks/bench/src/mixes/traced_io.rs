//! Counts a server's syncs and written bytes, file by file, from its system calls.
//!
//! The device's own counters will not do: syncs that overlap share one flush, and other programs add theirs.

use std::collections::BTreeMap;
use std::fs;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use super::meter::server_processes;

const CALLS: &str = "trace=fsync,fdatasync,pwrite64,pwritev,pwritev2";
const ATTACH_PATIENCE: Duration = Duration::from_secs(30);
const ATTACH_POLL: Duration = Duration::from_millis(20);

/// A running `strace` on all the server's processes. It sees nothing that goes over io_uring.
pub struct Trace {
    strace: Child,
    /// With a file for each thread, so that no call's line is split.
    folder: TempDir,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Counts {
    syncs: u64,
    bytes: u64,
}

/// By the kind of file.
#[derive(Default)]
pub struct TracedIo(BTreeMap<&'static str, Counts>);

impl Trace {
    pub async fn start() -> anyhow::Result<Self> {
        let (folder, mut processes) = (TempDir::new()?, server_processes());
        processes.retain(|it| !it.has_ended);
        let ids = Vec::from_iter(
            processes
                .iter()
                .map(|it| it.id.as_raw_nonzero().to_string()),
        );
        let mut command = Command::new("strace");
        command.args([
            "-ff",
            "-qq",
            "-y",
            "-s",
            "0",
            "-e",
            CALLS,
            "-p",
            &ids.join(","),
            "-o",
        ]);
        let strace =
            (command.arg(folder.path().join("calls")).spawn()).context("cannot run strace")?;
        let (trace, began) = (Self { strace, folder }, Instant::now());
        while !ids
            .iter()
            .all(|id| trace.folder.path().join(format!("calls.{id}")).exists())
        {
            ensure!(
                began.elapsed() < ATTACH_PATIENCE,
                "strace cannot attach to the server"
            );
            tokio::time::sleep(ATTACH_POLL).await;
        }
        Ok(trace)
    }

    pub fn finish(mut self) -> anyhow::Result<TracedIo> {
        kill_process(Pid::from_child(&self.strace), Signal::INT)?;
        self.strace.wait()?;
        let mut io = TracedIo::default();
        for entry in fs::read_dir(self.folder.path())? {
            fs::read_to_string(entry?.path())?
                .lines()
                .for_each(|line| _ = io.add(line));
        }
        Ok(io)
    }
}

impl Drop for Trace {
    fn drop(&mut self) {
        _ = self.strace.kill();
        _ = self.strace.wait();
    }
}

impl TracedIo {
    /// Takes a line such as `fdatasync(7</data/db0/log>) = 0`. Calls that failed do not count.
    fn add(&mut self, line: &str) -> Option<()> {
        let (call, arguments) = line.split_once('(')?;
        let path = arguments.split_once('<')?.1.split_once('>')?.0;
        let result: u64 = line.rsplit_once("= ")?.1.parse().ok()?;
        let name = path.rsplit('/').next()?;
        let kinds = ["log", "twin", "pages", "segment"];
        let kind = kinds.into_iter().find(|it| name.starts_with(it));
        let folder = path.rsplit('/').nth(1);
        let folders = ["stand-in", "commits"];
        let kind = (kind.or(folders.into_iter().find(|&it| Some(it) == folder)))
            .or((call == "fsync").then_some("folders"))
            .or((name.starts_with("map") || name == "root").then_some("map, root"));
        let counts = self.0.entry(kind.unwrap_or("other")).or_default();
        match call.ends_with("sync") {
            true => counts.syncs += 1,
            false => counts.bytes += result,
        }
        Some(())
    }

    pub fn print(&self, operations: usize) {
        let all = Counts {
            syncs: self.0.values().map(|it| it.syncs).sum(),
            bytes: self.0.values().map(|it| it.bytes).sum(),
        };
        println!(
            "{:<10}{:>10}{:>12}   for each operation, over all nodes",
            "file", "syncs", "kB written"
        );
        for (kind, counts) in self.0.iter().chain([(&"all", &all)]) {
            let [syncs, bytes] =
                [counts.syncs, counts.bytes].map(|it| it as f64 / operations as f64);
            println!("{kind:<10}{syncs:>10.2}{:>12.1}", bytes / 1e3);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_that_succeeded_are_counted_by_their_file() {
        let mut io = TracedIo::default();
        for line in [
            "pwritev(9</data/db0/twin>, [...], 1, 4096) = 8192",
            "fdatasync(9</data/db0/twin>)            = 0",
            "fdatasync(9</data/db0/twin>) = -1 EIO (Input/output error)",
            "pwrite64(4</data/commits-a>, \"\"..., 4096, 0) = 4096",
            "--- SIGCHLD {si_signo=SIGCHLD} ---",
        ] {
            io.add(line);
        }
        let counts = |syncs, bytes| Counts { syncs, bytes };
        let expected = [("other", counts(0, 4096)), ("twin", counts(1, 8192))];
        assert_eq!(io.0, expected.into());
    }
}
