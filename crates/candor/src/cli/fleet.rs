//! `candor fleet`, `candor rebalance`, `candor node drain` and `candor node safe-to-stop`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use candor_admin_api::fleet::{FleetStatus, NodeLoad, StopVerdict};
use candor_admin_api::overview::{describe_move, tell_of_old_copies};
use candor_process::say;
use candor_replica::NodeId;
use reqwest::Method;

use super::client::{Client, Target};
use super::watching::poll;
use super::words::{count, table};

const POLL_EVERY: Duration = Duration::from_secs(1);
const REASONS_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Order {
    /// Show progress until it is done. It goes on if this is interrupted
    #[arg(long)]
    wait: bool,
    /// Stop it. Copies that have moved stay where they are
    #[arg(long, conflicts_with = "wait")]
    cancel: bool,
    #[command(flatten)]
    target: Target,
}

pub async fn show(client: &Client, json: bool) -> anyhow::Result<()> {
    let answer: serde_json::Value = client.read(&["fleet"], &()).await?;
    if json {
        say(format_args!("{answer:#}"));
        return Ok(());
    }
    let fleet: FleetStatus = serde_json::from_value(answer)?;
    let header = ["NODE", "RACK", "STATE", "COPIES", "ACTIVES", "PREFERRED"];
    say(table(header, fleet.nodes.iter().map(row)));
    let rebalancing = if fleet.rebalancing {
        "Rebalancing. "
    } else {
        ""
    };
    say(format_args!("\n{rebalancing}{}", progress(&fleet, None)));
    fleet.nodes.iter().filter_map(old_copies).for_each(say);
    Ok(())
}

fn old_copies(node: &NodeLoad) -> Option<String> {
    let is_drained_unseen = node.draining && !node.up && node.copies == 0;
    tell_of_old_copies(node.id, &node.old_copies, is_drained_unseen)
}

fn row(node: &NodeLoad) -> [String; 6] {
    let up = if node.up { "up" } else { "DOWN" };
    let duties = node.copies + node.old_copies.len() + node.stands_in * usize::from(node.up);
    let draining = match (node.draining, duties) {
        (false, _) => "",
        (true, 0) => ", drained",
        (true, _) => ", draining",
    };
    [
        node.id.to_string(),
        super::sites::place(&node.rack, node.site.as_deref()),
        format!("{up}{draining}"),
        node.copies.to_string(),
        node.actives.to_string(),
        node.preferred.to_string(),
    ]
}

/// Of the copies that leave one node, or of all.
fn progress(fleet: &FleetStatus, node: Option<NodeId>) -> String {
    let concerns = |it: NodeId| node.is_none_or(|node| node == it);
    let moves = || fleet.moves.iter().filter(|it| concerns(it.status.from));
    let mut text = format!("{} under way", count(moves().count() as u64, "move"));
    if node.is_none() {
        text += &format!(", {} waiting to begin", fleet.queued);
    }
    text += ".";
    for it in moves() {
        text += &format!("\n  {}", describe_move(it.database, &it.status));
    }
    let mut blocked = BTreeMap::<_, u64>::new();
    for it in fleet.blocked.iter().filter(|it| concerns(it.node)) {
        *blocked.entry((it.node, &it.reason)).or_default() += 1;
    }
    for ((node, reason), databases) in blocked {
        let databases = count(databases, "database");
        text += &format!("\n  {databases} cannot leave node {node} yet: {reason}.");
    }
    text
}

impl Order {
    pub async fn drain(self, node: NodeId) -> anyhow::Result<()> {
        let path = ["nodes", &node.to_string(), "drain"];
        let report = |fleet: &FleetStatus| {
            let load = fleet.nodes.iter().find(|it| it.id == node);
            let load = load.context("the node has been removed")?;
            ensure!(load.draining, "the drain was cancelled");
            let (left, progress) = (load.copies, progress(fleet, Some(node)));
            Ok(match (left, old_copies(load)) {
                // Nothing tells when those of a dead node can be spared, so they hold up no drain.
                (0, Some(warning)) if !load.up => {
                    say(warning);
                    None
                }
                (0, None) if load.up && load.stands_in > 0 => Some(format!(
                    "Node {node} stands in for a copy of {}, until all three copies keep up.",
                    count(load.stands_in as u64, "database")
                )),
                (0, kept) => kept,
                _ => Some(format!("Copies left on node {node}: {left}. {progress}")),
            })
        };
        self.give(&path, &format!("The drain of node {node}"), report)
            .await
    }

    pub async fn rebalance(self) -> anyhow::Result<()> {
        let report = |fleet: &FleetStatus| {
            let is_missed = |it: &&NodeLoad| !it.up && (it.copies > 0 || !it.draining);
            Ok(match fleet.nodes.iter().find(is_missed) {
                Some(node) if !fleet.rebalancing && node.copies == 0 => bail!(
                    "rebalancing has ended without node {}, which is down. Run it again once that is back",
                    node.id
                ),
                _ if !fleet.rebalancing => None,
                Some(node) => Some(format!("It waits for node {}, which is down.", node.id)),
                None => Some(progress(fleet, None)),
            })
        };
        self.give(&["rebalance"], "Rebalancing", report).await
    }

    /// `report` gives `None` once the work is done.
    async fn give(
        self,
        path: &[&str],
        name: &str,
        report: impl Fn(&FleetStatus) -> anyhow::Result<Option<String>>,
    ) -> anyhow::Result<()> {
        let client = self.target.client()?;
        if self.cancel {
            client.change(Method::DELETE, path, &()).await?;
            say(format_args!("{name} is cancelled."));
            return Ok(());
        }
        client.change(Method::POST, path, &()).await?;
        say(format_args!(
            "{name} has begun. `candor fleet` shows how far it is."
        ));
        if !self.wait {
            return Ok(());
        }
        let mut told = String::new();
        loop {
            tokio::time::sleep(POLL_EVERY).await;
            let fleet = poll(name, async || client.read(&["fleet"], &()).await).await?;
            let Some(progress) = report(&fleet)? else {
                say(format_args!("{name} has ended."));
                return Ok(());
            };
            if progress != told {
                say(&progress);
                told = progress;
            }
        }
    }
}

pub async fn safe_to_stop(client: &Client, node: NodeId) -> anyhow::Result<()> {
    let path = ["nodes", &node.to_string(), "safe-to-stop"];
    let StopVerdict { safe, mut reasons } = client.read(&path, &()).await?;
    if safe {
        say(format_args!(
            "It is safe to stop node {node} now. Ask again before stopping another."
        ));
        return Ok(());
    }
    let unshown = reasons.len().saturating_sub(REASONS_SHOWN);
    reasons.truncate(REASONS_SHOWN);
    reasons.extend((unshown > 0).then(|| format!("and {unshown} more")));
    bail!(
        "it is not safe to stop node {node} now:\n  {}",
        reasons.join("\n  ")
    )
}
