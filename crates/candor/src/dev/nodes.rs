//! The node processes. Nothing ties their lives to this one, so they outlive its `kill -9`.

use std::fmt;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::PathBuf;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::Context;
use candor_replica::NodeId;
use futures_util::future::{join_all, select_all};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::time::timeout;

use super::manifest::{Manifest, NodeEntry};
use super::plan::Plan;

const STOP_PATIENCE: Duration = Duration::from_secs(3);
const TAIL_BYTES: u64 = 8192;
const TAIL_LINES: usize = 15;

/// Those that have not been reaped, and whose pids therefore still mean them.
#[derive(Default)]
pub struct Nodes(Vec<(Child, Log)>);

/// The part of a node's log that this run wrote.
struct Log {
    node: NodeId,
    file: PathBuf,
    start: u64,
}

pub struct Exit {
    log: Log,
    status: io::Result<ExitStatus>,
}

impl Nodes {
    pub fn start(&mut self, plan: &Plan) -> anyhow::Result<Manifest> {
        let program = std::env::current_exe()?.to_string_lossy().into_owned();
        let mut nodes = Vec::new();
        for config in &plan.nodes {
            let (id, listen) = (config.node, config.listen);
            let (file, log) = (plan.config_file(id), plan.log_file(id));
            let command = [&program, "node", "--config", &file.to_string_lossy()].map(String::from);
            let pid = (self.spawn(id, &command, log.clone()))
                .with_context(|| format!("cannot start node {id}"))?;
            nodes.push(NodeEntry {
                id,
                site: config.cluster.members[&id].site.clone(),
                pid,
                data_dir: config.data_dir.clone(),
                config: file,
                log,
                imap: listen.imap,
                imaps: listen.imaps,
                sieve: listen.sieve,
                pop3: listen.pop3,
                lmtp: listen.lmtp,
                admin: listen.admin,
                peer: listen.peer,
                command: command.into(),
            });
        }
        let admin_token = plan.cluster.keys.admin_token.clone();
        let ca_file = plan.authority.as_ref().map(|ca| ca.certificate.clone());
        Ok(Manifest {
            nodes,
            admin_token,
            ca_file,
        })
    }

    fn spawn(&mut self, node: NodeId, command: &[String], file: PathBuf) -> io::Result<u32> {
        let output = File::options().create(true).append(true).open(&file)?;
        let start = output.metadata()?.len();
        let child = Command::new(&command[0])
            .args(&command[1..])
            .stdin(Stdio::null())
            .stdout(output.try_clone()?)
            .stderr(output)
            .spawn()?;
        let pid = child.id().expect("nothing has waited for it yet");
        self.0.push((child, Log { node, file, start }));
        Ok(pid)
    }

    pub async fn next_exit(&mut self) -> Exit {
        if self.0.is_empty() {
            return std::future::pending().await;
        }
        let waits = self.0.iter_mut().map(|(child, _)| Box::pin(child.wait()));
        let (status, index, _) = select_all(waits).await;
        let (_, log) = self.0.remove(index);
        Exit { log, status }
    }

    pub async fn stop(self) {
        join_all(self.0.into_iter().map(|(child, _)| stop(child))).await;
    }
}

async fn stop(mut child: Child) {
    if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
        // All the nodes stop, so there is nobody to hand over to.
        let _ = kill_process(pid, Signal::INT);
        // A stopped process handles no signal until it runs again.
        let _ = kill_process(pid, Signal::CONT);
    }
    if timeout(STOP_PATIENCE, child.wait()).await.is_err() {
        // Even this does not end a process that is stuck in a hung disk.
        let _ = timeout(STOP_PATIENCE, child.kill()).await;
    }
}

impl Exit {
    pub fn log_tail(&self) -> String {
        let read = || -> io::Result<Vec<u8>> {
            let mut file = File::open(&self.log.file)?;
            let near_end = file.metadata()?.len().saturating_sub(TAIL_BYTES);
            file.seek(SeekFrom::Start(near_end.max(self.log.start)))?;
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes).map(|_| bytes)
        };
        let bytes = read().unwrap_or_else(|error| error.to_string().into_bytes());
        let text = String::from_utf8_lossy(&bytes);
        let lines = text
            .lines()
            .skip(text.lines().count().saturating_sub(TAIL_LINES));
        let tail: String = lines.map(|line| format!("    {line}\n")).collect();
        format!("{tail}The whole log is {}", self.log.file.display())
    }
}

impl fmt::Display for Exit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.status {
            Ok(status) => write!(f, "node {} ended ({status})", self.log.node),
            Err(error) => write!(f, "node {} was lost track of ({error})", self.log.node),
        }
    }
}
