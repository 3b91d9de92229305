//! `candor disk`.

use std::time::Duration;

use anyhow::ensure;
use candor_admin_api::overview::describe_disk;
use candor_admin_api::status::{ClusterStatus, CopyState};
use candor_host::{DiskNumber, DiskState, FIRST_DISK};
use candor_process::say;
use candor_replica::NodeId;
use reqwest::Method;

use super::client::Client;
use super::watching::{outlast_old_status, poll_status};
use super::words::count;

const POLL_EVERY: Duration = Duration::from_millis(500);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show each node's disks
    List,
    /// Use the disk that is mounted at `disk<K>` in the node's data_dir, and give it its share of copies
    Add {
        #[command(flatten)]
        order: Order,
        /// The disk that was there is gone for good. Its copies start anew on this one
        // Ends the wait for a lost disk. Off, since one that is only unmounted still has its copies.
        // Give it once that disk is gone. Nothing was measured: journal/several-disks.md.
        #[arg(long)]
        replace: bool,
    },
    /// Move a disk's copies to the node's other disks, while mail flows
    Retire(Order),
    /// Say that a retired disk is gone for good, so that nothing waits for the old copies on it
    Forget(Order),
}

#[derive(clap::Args)]
pub struct Order {
    /// The node's number
    #[arg(long, value_name = "I")]
    node: u32,
    /// The disk's number, from 1
    #[arg(long, value_name = "K")]
    disk: DiskNumber,
    /// Show progress until the copies have moved. They go on if this is interrupted
    #[arg(long)]
    wait: bool,
}

impl Command {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        match self {
            Self::List => list(client).await,
            Self::Add {
                order,
                replace: false,
            } => order.give(client, "add").await,
            Self::Add { order, .. } => order.give(client, "replace").await,
            Self::Retire(order) => order.give(client, "retire").await,
            Self::Forget(order) => order.give(client, "forget").await,
        }
    }
}

impl Order {
    async fn give(self, client: &Client, verb: &str) -> anyhow::Result<()> {
        let (node, disk) = (NodeId(self.node), self.disk);
        let path = ["nodes", &node.to_string(), "disks", &disk.to_string(), verb];
        client.change(Method::POST, &path, &()).await?;
        say(format_args!(
            "Node {node} has the order to {verb} disk {disk}."
        ));
        if !self.wait {
            return Ok(());
        }
        outlast_old_status("the order", client).await?;
        let goal = match verb {
            "add" | "replace" => DiskState::InUse,
            _ => DiskState::Retired,
        };
        let mut told = String::new();
        loop {
            let status = poll_status("the order", client).await?;
            let (progress, is_done) = progress(&status, node, disk, goal)?;
            if progress != told {
                say(&progress);
                told = progress;
            }
            if is_done {
                return Ok(());
            }
            tokio::time::sleep(POLL_EVERY).await;
        }
    }
}

/// With whether the disk has reached the `goal`.
fn progress(
    status: &ClusterStatus,
    node: NodeId,
    number: DiskNumber,
    goal: DiskState,
) -> anyhow::Result<(String, bool)> {
    let Some(own) = status.nodes.iter().find(|it| it.id == node && it.up) else {
        let line = format!("Node {node} is down. It goes on when it is back.");
        return Ok((line, false));
    };
    let Some(disk) = own.disks.iter().find(|it| it.disk == number) else {
        ensure!(
            own.disks.is_empty() && number == FIRST_DISK && goal == DiskState::InUse,
            "node {node} no longer lists disk {number}. Check that its data_dir is mounted"
        );
        return Ok((only_disk(node), true));
    };
    let line = describe_disk(node, disk);
    let heads_for = match disk.state {
        DiskState::InUse | DiskState::Filling => DiskState::InUse,
        DiskState::Retiring | DiskState::Retired => DiskState::Retired,
    };
    ensure!(heads_for == goal, "the order no longer stands. {line}");
    let copies = status.databases.iter().flat_map(|it| &it.copies);
    let unwell = copies.filter(|it| it.node == node && it.state != CopyState::Healthy);
    Ok(match unwell.count() as u64 {
        0 => (line, disk.state == goal),
        unwell => {
            let databases = count(unwell, "database");
            (
                format!("{line} The node is catching up on {databases}."),
                false,
            )
        }
    })
}

async fn list(client: &Client) -> anyhow::Result<()> {
    let status: ClusterStatus = client.read(&["status"], &()).await?;
    for node in &status.nodes {
        match (node.up, node.disks.as_slice()) {
            (false, _) => say(format_args!("Node {} is down.", node.id)),
            (true, []) => say(only_disk(node.id)),
            (true, disks) => disks.iter().for_each(|it| say(describe_disk(node.id, it))),
        }
    }
    Ok(())
}

fn only_disk(node: NodeId) -> String {
    format!("Node {node} has one disk, its data_dir.")
}
