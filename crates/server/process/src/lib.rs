//! What belongs to the process as a whole: panics, signals, limits and the standard streams.

pub mod files;
mod output;
pub mod pinned_folder;
pub mod small_file;

use std::backtrace::{Backtrace, BacktraceStatus};
use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::writer::BoxMakeWriter;

use crate::output::LineQueue;

/// How long an ending process waits for a stalled reader of its output.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(500);

/// Set in a process that serves, which must never wait for a reader. A command does wait.
static QUEUES: OnceLock<Queues> = OnceLock::new();

struct Queues {
    stdout: LineQueue,
    stderr: LineQueue,
}

/// A panic is a broken invariant. The other copies carry on, whereas a node that lost one thread
/// would look alive and do nothing. Only one that `is_contained` is just reported.
pub fn abort_on_panic(is_contained: fn() -> bool) {
    std::panic::set_hook(Box::new(move |panic| {
        let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
        let name = thread.name().unwrap_or("<unnamed>");
        match backtrace.status() {
            BacktraceStatus::Captured => {
                complain(format_args!("thread '{name}' {panic}\n{backtrace}"))
            }
            _ => complain(format_args!("thread '{name}' {panic}")),
        }
        if !is_contained() {
            drain_output();
            std::process::abort();
        }
    }));
}

/// From now on nothing waits for a reader of standard output or error.
pub fn queue_output() -> io::Result<()> {
    let stdout = LineQueue::start(io::stdout())?;
    let stderr = LineQueue::start(io::stderr())?;
    QUEUES.get_or_init(|| Queues { stdout, stderr });
    Ok(())
}

/// `CANDOR_LOG` overrides the default filter. Call [`queue_output`] first, if at all.
pub fn log_to_stderr(default_filter: &str) {
    let filter = EnvFilter::try_from_env("CANDOR_LOG").unwrap_or_else(|_| default_filter.into());
    let writer = match QUEUES.get() {
        Some(queues) => BoxMakeWriter::new(|| queues.stderr.clone()),
        None => BoxMakeWriter::new(io::stderr),
    };
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(writer)
        .with_ansi(io::stderr().is_terminal())
        // It would report a closed or full stderr on stderr, and panic.
        .log_internal_errors(false)
        .init();
}

/// Call it before the process ends.
pub fn drain_output() {
    if let Some(Queues { stdout, stderr }) = QUEUES.get() {
        let deadline = Instant::now() + DRAIN_TIMEOUT;
        stderr.drain(deadline);
        stdout.drain(deadline);
    }
}

pub fn log_lines_dropped() -> u64 {
    QUEUES.get().map_or(0, |queues| queues.stderr.dropped())
}

/// Returns the limit that now holds, if there is one.
pub fn raise_open_file_limit() -> Option<u64> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let raised = Rlimit {
        current: maximum,
        maximum,
    };
    if let Err(error) = setrlimit(Resource::Nofile, raised) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    getrlimit(Resource::Nofile).current
}

/// Grows the kernel's table of this process's open files now, while that is free. Call it before any thread starts.
///
/// Later, each doubling of the table would stop every thread that accepts a client or opens a file for
/// some tens of milliseconds, and would do so just when a crowd arrives.
pub fn make_room_for_open_files() {
    /// The table then takes 1 MiB.
    const MOST_FILES: u64 = 1 << 17;
    let files = raise_open_file_limit().map_or(MOST_FILES, |it| it.min(MOST_FILES));
    drop(rustix::io::fcntl_dupfd_cloexec(
        io::stderr(),
        files as i32 - 1,
    ));
}

/// Unlike `println!`, survives a reader that has gone away.
pub fn say(line: impl Display) {
    match QUEUES.get() {
        Some(queues) => queues.stdout.push(format!("{line}\n").as_bytes()),
        None => drop(writeln!(io::stdout(), "{line}")),
    }
}

pub fn complain(line: impl Display) {
    match QUEUES.get() {
        Some(queues) => queues.stderr.push_urgent(format!("{line}\n").as_bytes()),
        None => drop(writeln!(io::stderr(), "{line}")),
    }
}

pub fn random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the operating system supplies random numbers");
    bytes
}

pub struct StopSignals {
    interrupt: Signal,
    terminate: Signal,
}

impl StopSignals {
    pub fn catch() -> io::Result<Self> {
        Ok(Self {
            interrupt: signal(SignalKind::interrupt())?,
            terminate: signal(SignalKind::terminate())?,
        })
    }

    pub async fn received(&mut self) {
        self.next().await;
    }

    pub async fn next(&mut self) -> SignalKind {
        tokio::select! {
            _ = self.interrupt.recv() => SignalKind::interrupt(),
            _ = self.terminate.recv() => SignalKind::terminate(),
        }
    }
}

/// `None` where the system does not tell.
pub fn resident_bytes() -> Option<u64> {
    status_bytes("VmRSS:")
}

/// The same, without the program's code.
pub fn own_bytes() -> Option<u64> {
    status_bytes("RssAnon:")
}

fn status_bytes(field: &str) -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix(field))?;
    Some(line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? * 1024)
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::unix::process::ExitStatusExt;
    use std::process::{Command, Stdio};

    use super::*;

    /// Holds the number of lines that the child process logs before it panics.
    const LINES_VARIABLE: &str = "CANDOR_TEST_LINES_BEFORE_PANIC";

    #[test]
    fn a_panic_is_reported_and_ends_the_process_even_if_nobody_reads() {
        if let Ok(lines) = std::env::var(LINES_VARIABLE) {
            abort_on_panic(|| false);
            queue_output().unwrap();
            log_to_stderr("info");
            (0..lines.parse().unwrap()).for_each(|line: u32| tracing::info!(line));
            panic!("on purpose");
        }
        for (lines, has_room) in [("1", true), ("100000", false)] {
            let name = std::thread::current().name().unwrap().to_owned();
            let mut child = Command::new(std::env::current_exe().unwrap())
                .args(["--exact", &name])
                .env(LINES_VARIABLE, lines)
                .current_dir(std::env::temp_dir())
                .stdout(Stdio::null())
                .stderr(Stdio::piped())
                .spawn()
                .unwrap();
            let deadline = Instant::now() + Duration::from_secs(30);
            while child.try_wait().unwrap().is_none() && Instant::now() < deadline {
                std::thread::sleep(Duration::from_millis(10));
            }
            child.kill().unwrap();
            let abort = rustix::process::Signal::ABORT.as_raw();
            assert_eq!(child.wait().unwrap().signal(), Some(abort));
            let mut said = String::new();
            child.stderr.unwrap().read_to_string(&mut said).unwrap();
            assert_eq!(
                said.contains("panicked at") && said.contains("on purpose"),
                has_room
            );
        }
    }
}
