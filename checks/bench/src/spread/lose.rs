//! One machine's part in the loss of a site, timed by the wall clock like the drivers' records.

use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use tokio::time::sleep;

use crate::sick_server::say;

#[derive(clap::Args)]
pub struct Options {
    /// As the drivers have it
    #[arg(long)]
    start_at: u32,
    /// The second of the record in which the processes fall silent
    #[arg(long)]
    from: u32,
    /// The second in which they are killed, for whatever supervises them to start them again
    #[arg(long)]
    to: u32,
    /// The ids of this machine's node, or of its member of etcd
    #[arg(required = true, value_parser = clap::value_parser!(i32).range(2..))]
    processes: Vec<i32>,
}

/// A kill at the beginning would reset their connections, and so tell everybody at once.
pub async fn run(options: &Options) -> anyhow::Result<()> {
    ensure!(options.from < options.to, "--from must be before --to");
    let until = |second: u32| {
        let at = Duration::from_secs(u64::from(options.start_at) + u64::from(second));
        (SystemTime::UNIX_EPOCH + at).duration_since(SystemTime::now())
    };
    let open = |&id: &i32| {
        let handle = Pid::from_raw(id).map(|it| pidfd_open(it, PidfdFlags::empty()));
        (handle.and_then(Result::ok)).with_context(|| format!("there is no process {id}"))
    };
    let processes: Vec<_> = (options.processes.iter().map(open)).collect::<Result<_, _>>()?;
    let signal_all = |signal| {
        let outcomes = Vec::from_iter(processes.iter().map(|it| pidfd_send_signal(it, signal)));
        (outcomes.into_iter().collect::<Result<(), _>>()).context("a process has ended early")
    };
    sleep(until(options.from).ok().context("--from has passed")?).await;
    let stopped = signal_all(Signal::STOP);
    say("the site is lost");
    sleep(until(options.to).unwrap_or_default()).await;
    say("the site returns");
    signal_all(Signal::KILL).and(stopped)
}
