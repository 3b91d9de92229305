//! The nodes of a cluster that `candor init` made.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::{Signal, kill_process};
use tokio::process::{Child, Command};

use super::{Options, cpu_time, pid_of};
use crate::admin::Admin;

/// IMAP, LMTP, admin, peers and IMAPS.
const PORTS_A_NODE: u16 = 5;
/// So that many nodes fit on one machine, and an idle one does not scrub.
const SETTINGS: [(&str, &str); 3] = [
    ("cache_mib = ", "64"),
    ("log_mib = ", "32"),
    ("scrub_every_seconds = ", "86400"),
];

pub struct Nodes {
    program: PathBuf,
    folder: PathBuf,
    first_port: u16,
    pub count: u16,
    running: Vec<Child>,
}

impl Nodes {
    pub async fn init(
        options: &Options,
        folder: &Path,
        first_port: u16,
        etcd_urls: &str,
    ) -> anyhow::Result<Self> {
        let beside = std::env::current_exe()?.with_file_name("candor");
        let nodes = Self {
            program: std::path::absolute(options.candor.as_ref().unwrap_or(&beside))?,
            folder: folder.to_owned(),
            first_port,
            count: options.nodes,
            running: Vec::new(),
        };
        let mut init = nodes.command();
        init.arg("init")
            .args((0..nodes.count).map(|it| nodes.imap(it).to_string()))
            .args([
                "--etcd",
                etcd_urls,
                "--databases",
                &options.databases().to_string(),
            ])
            .args(["--allow-unconfirmed-reads", "--allow-cleartext-passwords"])
            .args(["--allow-cleartext-admin", "--data-dir"])
            .arg(folder);
        ensure!(init.status().await?.success(), "`candor init` failed");
        for id in 1..=nodes.count {
            let path = folder.join(format!("node{id}.toml"));
            let text = fs::read_to_string(&path)?;
            let lines = text.lines().filter(|it| !it.starts_with("sieve = "));
            let lines = lines.map(
                |line| match SETTINGS.iter().find(|it| line.starts_with(it.0)) {
                    Some((name, value)) => format!("{name}{value}\n"),
                    None => format!("{line}\n"),
                },
            );
            fs::write(path, String::from_iter(lines))?;
        }
        Ok(nodes)
    }

    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.program);
        command
            .current_dir(&self.folder)
            .stdout(Stdio::null())
            .kill_on_drop(true);
        command
    }

    fn address(&self, index: u16, offset: u16) -> SocketAddr {
        (
            Ipv4Addr::LOCALHOST,
            self.first_port + index * PORTS_A_NODE + offset,
        )
            .into()
    }

    pub fn imap(&self, index: u16) -> SocketAddr {
        self.address(index, 0)
    }

    pub fn lmtp(&self, index: u16) -> SocketAddr {
        self.address(index, 1)
    }

    /// Of the first node.
    pub fn admin(&self) -> anyhow::Result<Admin> {
        let token = fs::read_to_string(self.folder.join("admin.token"))?;
        Admin::new(self.address(0, 2), token.trim(), None)
    }

    pub fn start(&mut self) -> anyhow::Result<()> {
        for id in 1..=self.count {
            let mut node = self.command();
            node.args(["node", "--config", &format!("node{id}.toml")])
                .stderr(File::create(self.folder.join(format!("node{id}.log")))?);
            self.running.push(node.spawn()?);
        }
        Ok(())
    }

    /// All at once, from that index up.
    pub async fn kill_from(&mut self, index: u16) -> anyhow::Result<()> {
        let mut ending = self.running.split_off(index.into());
        ending.iter_mut().try_for_each(Child::start_kill)?;
        for mut node in ending {
            node.wait().await?;
        }
        Ok(())
    }

    pub fn pause_last(&self) -> anyhow::Result<()> {
        let pid = self
            .running
            .last()
            .and_then(pid_of)
            .context("no node runs")?;
        Ok(kill_process(pid, Signal::STOP)?)
    }

    pub fn cpu_time(&self) -> Duration {
        self.running.iter().filter_map(pid_of).map(cpu_time).sum()
    }
}
