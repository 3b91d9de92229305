//! `candor upgrade`.

use anyhow::ensure;
use candor_admin_api::status::NodeStatus;
use candor_admin_api::upgrade::Upgrade;
use candor_process::say;

use super::client::Client;
use super::words::{count, table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Raise the cluster's format level, once every node runs the new release. There is no way back
    Finish,
}

pub async fn run(client: &Client, command: Option<Command>) -> anyhow::Result<()> {
    match command {
        None => say(render(&client.read(&["upgrade"], &()).await?)),
        Some(Command::Finish) => {
            let level = finish(client).await?;
            say(format_args!(
                "the cluster and all its databases are at format level {level}"
            ));
        }
    }
    Ok(())
}

pub async fn finish(client: &Client) -> anyhow::Result<u64> {
    let upgrade: Upgrade = client.run_chore(&["upgrade", "finish"]).await?;
    let left = upgrade.databases_behind.len() + upgrade.databases_unknown.len();
    ensure!(
        left == 0,
        "the cluster is at format level {}, but {} did not follow. See `candor status`, and run this again",
        upgrade.level,
        count(left as u64, "database")
    );
    Ok(upgrade.level)
}

fn render(upgrade: &Upgrade) -> String {
    let row = |node: &NodeStatus| {
        [
            node.id.to_string(),
            super::sites::place(&node.rack, node.site.as_deref()),
            node.version.clone().unwrap_or("DOWN".into()),
            node.build_level.map_or("-".into(), |it| it.to_string()),
        ]
    };
    let nodes = table(
        ["NODE", "RACK", "VERSION", "READS LEVEL"],
        upgrade.nodes.iter().map(row),
    );
    let (level, step) = (upgrade.level, next_step(upgrade));
    format!("The cluster is at format level {level}.\n\n{nodes}\n\n{step}")
}

fn next_step(upgrade: &Upgrade) -> String {
    if candor_mail::is_too_old_to_serve(upgrade.level) {
        return "Mail waits, since this release does not serve at that level. The nodes raise it once all \
                of them are up, and every database is online. See `candor status`."
            .into();
    }
    let is_up = |site| (upgrade.nodes.iter()).any(|it| it.up && it.site.as_ref() == Some(site));
    let mut sites = upgrade.nodes.iter().filter_map(|it| it.site.as_ref());
    if let Some(site) = sites.find(|&it| !is_up(it)) {
        return format!(
            "Site {site} is down. Upgrade no node until it is back, or its nodes have been removed."
        );
    }
    let is_new = |node: &&NodeStatus| node.build_level > Some(upgrade.level);
    let (new, old): (Vec<_>, Vec<_>) = upgrade.nodes.iter().partition(is_new);
    let (behind, unknown) = (
        upgrade.databases_behind.len(),
        upgrade.databases_unknown.len(),
    );
    match (new.len(), old.iter().min_by_key(|node| node.up)) {
        (0, _) if behind + unknown == 0 => match upgrade.databases_converting.len() {
            0 => "No upgrade is under way.".into(),
            left => format!(
                "The mailboxes of {} are being converted. Mail flows meanwhile.",
                count(left as u64, "database")
            ),
        },
        (0, _) => format!(
            "Databases below that level: {behind}. Not answering: {unknown}. Each follows with its \
             next change, or at `candor upgrade finish`."
        ),
        (_, None) => {
            "Every node runs the new release. Until `candor upgrade finish`, any can go back to a \
             release that reads the cluster's level."
                .into()
        }
        (done, Some(NodeStatus { id, up, .. })) => {
            let step = match up {
                true => format!("once `candor node safe-to-stop {id}` agrees"),
                false => "which is down".into(),
            };
            format!(
                "Upgraded: {done} of {} nodes. Next is node {id}, {step}.",
                upgrade.nodes.len()
            )
        }
    }
}
