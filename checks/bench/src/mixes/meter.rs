//! What the server costs, as Linux accounts for it.
//!
//! The server is every descendant of this process. We adopt orphans, so one that becomes a daemon
//! stays a descendant. One that has exited is in its parent's totals, or is our zombie and keeps its own.

use std::collections::HashMap;
use std::fs::{read_dir, read_to_string};
use std::path::Path;

use anyhow::Context;
use rustix::fs::{major, minor};
use rustix::process::{Pid, getpid, set_child_subreaper};

const SECTOR_BYTES: f64 = 512.0;

pub fn adopt_orphans() -> anyhow::Result<()> {
    set_child_subreaper(Some(getpid())).context("cannot follow the server's processes")
}

pub struct Process {
    pub id: Pid,
    /// Until then it may hold ports and files.
    pub has_ended: bool,
    parent: i32,
    own_seconds: f64,
    children_seconds: f64,
}

impl Process {
    fn read(id: Pid) -> Option<Self> {
        let text = read_to_string(format!("/proc/{}/stat", id.as_raw_nonzero())).ok()?;
        let (_, text) = text.rsplit_once(") ")?;
        let fields = numbers(text);
        Some(Self {
            id,
            // A process is shown as a zombie while its other threads are still ending.
            has_ended: text.starts_with('Z') && *fields.get(17)? <= 1.0,
            parent: *fields.get(1)? as i32,
            own_seconds: seconds(fields.get(11..13)?.iter().sum()),
            children_seconds: seconds(fields.get(13..15)?.iter().sum()),
        })
    }

    /// Zero if the process has gone.
    fn figure(&self, file: &str, name: &str) -> f64 {
        let text = read_to_string(format!("/proc/{}/{file}", self.id.as_raw_nonzero()));
        let find = |text: String| {
            numbers(text.lines().find_map(|line| line.strip_prefix(name))?)
                .first()
                .copied()
        };
        text.ok().and_then(find).unwrap_or(0.0)
    }
}

/// A word that is no number keeps its place, as zero.
fn numbers(text: &str) -> Vec<f64> {
    text.split_whitespace()
        .map(|it| it.parse().unwrap_or(0.0))
        .collect()
}

fn seconds(ticks: f64) -> f64 {
    ticks / rustix::param::clock_ticks_per_second() as f64
}

pub fn server_processes() -> Vec<Process> {
    let mut children = HashMap::<_, Vec<_>>::new();
    for entry in read_dir("/proc").into_iter().flatten().flatten() {
        let id = entry
            .file_name()
            .to_str()
            .and_then(|it| Pid::from_raw(it.parse().ok()?));
        if let Some(process) = id.and_then(Process::read) {
            children.entry(process.parent).or_default().push(process);
        }
    }
    let (mut found, mut parents) = (Vec::new(), vec![getpid()]);
    while let Some(parent) = parents.pop() {
        for process in children
            .remove(&parent.as_raw_nonzero().get())
            .unwrap_or_default()
        {
            parents.push(process.id);
            found.push(process);
        }
    }
    found
}

pub fn server_cpu_seconds() -> f64 {
    server_processes()
        .iter()
        .map(|it| it.own_seconds + it.children_seconds)
        .sum()
}

/// Shared pages count once. The kernel's file cache does not count, unless it is mapped.
pub fn server_memory_bytes() -> f64 {
    server_processes()
        .iter()
        .map(|it| it.figure("smaps_rollup", "Pss:") * 1024.0)
        .sum()
}

/// Counters that only grow.
#[derive(Clone, Copy)]
pub struct Reading {
    pub server_seconds: f64,
    pub own_seconds: f64,
    /// Of all processes, kernel threads and interrupts.
    pub machine_seconds: f64,
    pub server_read_bytes: f64,
    pub server_written_bytes: f64,
    /// Of the whole device, the file system's journal included. NaN if there is no such device.
    pub disk_read_bytes: f64,
    pub disk_written_bytes: f64,
    pub disk_reads: f64,
    pub disk_writes: f64,
    pub disk_flushes: f64,
}

impl Reading {
    pub fn take(folder: &Path) -> anyhow::Result<Self> {
        let device = rustix::fs::stat(folder)?.st_dev;
        let disk = read_to_string(format!(
            "/sys/dev/block/{}:{}/stat",
            major(device),
            minor(device)
        ));
        let disk = numbers(&disk.unwrap_or_default());
        let disk = |field: usize| disk.get(field).copied().unwrap_or(f64::NAN);
        let machine = numbers(
            read_to_string("/proc/stat")?
                .lines()
                .next()
                .unwrap_or_default(),
        );
        // User, nice, system, interrupts and soft interrupts.
        let busy = [1, 2, 3, 6, 7]
            .iter()
            .filter_map(|&field| machine.get(field))
            .sum();
        let processes = server_processes();
        let io = |name| processes.iter().map(|it| it.figure("io", name)).sum();
        Ok(Self {
            server_seconds: server_cpu_seconds(),
            own_seconds: Process::read(getpid())
                .context("cannot read /proc")?
                .own_seconds,
            machine_seconds: seconds(busy),
            server_read_bytes: io("read_bytes:"),
            server_written_bytes: io("write_bytes:"),
            disk_read_bytes: disk(2) * SECTOR_BYTES,
            disk_written_bytes: disk(6) * SECTOR_BYTES,
            disk_reads: disk(0),
            disk_writes: disk(4),
            disk_flushes: disk(15),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_daemon_that_has_come_and_gone_is_counted() {
        adopt_orphans().unwrap();
        // The orphan spins until it has had a second of CPU. Its output closes when it ends.
        let script = "(until read -r stat </proc/self/stat; set -- $stat; \
            [ $((${14} + ${15})) -ge 100 ]; do :; done) & exit";
        Command::new("sh").args(["-c", script]).output().unwrap();
        assert!(server_cpu_seconds() > 0.9);
    }
}
