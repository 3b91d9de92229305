//! A file system that passes through to a backing folder, and lies on request.
//!
//! It shares no code with Candor, and knows only that a page has 16 KiB. `control` lists the
//! requests, and `rules` the faults. Each fault that takes effect is printed as a line of JSON.

mod control;
mod disk;
mod extents;
mod file;
mod filesystem;
mod gate;
mod ledger;
mod rules;
mod tree;

use std::io;
use std::os::unix::net::UnixListener;
use std::path::PathBuf;
use std::process::{self, Command};
use std::thread;

use anyhow::Context;
use clap::Parser;
use fuser::{Config, MountOption, SessionACL};

use crate::disk::Disk;
use crate::filesystem::LiarFs;
use crate::gate::Gate;

/// Mounts a disk that lies, until standard input is closed.
#[derive(Parser)]
struct Arguments {
    /// The folder that really holds the files.
    backing: PathBuf,
    mount_point: PathBuf,
    /// Takes requests, as lines of JSON.
    #[arg(long)]
    socket: PathBuf,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Refuse direct I/O, and let the kernel cache the files' bytes.
    #[arg(long)]
    buffered: bool,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let gate = Gate::start(Disk::new(arguments.backing, arguments.seed));

    let mut config = Config::default();
    config.n_threads = Some(2);
    config.mount_options = vec![MountOption::FSName("liarfs".into())];
    // This unmounts even after SIGKILL, but only root may ask for it without a change to fuse.conf.
    if rustix::process::geteuid().is_root() {
        config.acl = SessionACL::All;
        config.mount_options.push(MountOption::AutoUnmount);
    }
    let file_system = LiarFs {
        gate: gate.clone(),
        buffered: arguments.buffered,
    };
    let _session = fuser::spawn_mount(file_system, &arguments.mount_point, &config)
        .with_context(|| format!("mounting {}", arguments.mount_point.display()))?;
    let listener = UnixListener::bind(&arguments.socket)
        .with_context(|| format!("listening on {}", arguments.socket.display()))?;
    thread::spawn(move || control::serve(&listener, &gate));

    io::copy(&mut io::stdin(), &mut io::sink())?;
    // Lazily, and without waiting for the session: a process may still have files open.
    let unmounted = Command::new("fusermount3")
        .arg("-uz")
        .arg(&arguments.mount_point)
        .status()
        .context("running fusermount3")?;
    process::exit(i32::from(!unmounted.success()))
}
