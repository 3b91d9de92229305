//! `candor database move`.

use std::time::Duration;

use anyhow::{Context, ensure};
use candor_admin_api::moves::MoveCopy;
use candor_admin_api::overview::describe_move;
use candor_process::say;
use candor_replica::NodeId;
use reqwest::Method;

use super::client::Client;
use super::watching::{outlast_old_status, poll_status};

const POLL_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    /// The database's number
    database: u32,
    /// The node whose copy is replaced. It may be dead
    #[arg(long, value_name = "NODE", required_unless_present = "cancel")]
    from: Option<u32>,
    /// The node that gets the new copy
    #[arg(long, value_name = "NODE", required_unless_present = "cancel")]
    to: Option<u32>,
    /// Show progress until the move has ended. It goes on if this is interrupted
    #[arg(long)]
    wait: bool,
    /// Give up the move that is under way, and keep the old copy
    #[arg(long, conflicts_with_all = ["from", "to", "wait"])]
    cancel: bool,
}

impl Arguments {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let id = self.database;
        let path = ["databases", &id.to_string(), "move"];
        let (Some(from), Some(to)) = (self.from.map(NodeId), self.to.map(NodeId)) else {
            client.change(Method::DELETE, &path, &()).await?;
            say(format_args!("The move of database {id} is cancelled."));
            return Ok(());
        };
        client
            .change(Method::POST, &path, &MoveCopy { from, to })
            .await?;
        say(format_args!(
            "The copy of database {id} on node {from} is moving to node {to}."
        ));
        if !self.wait {
            return Ok(());
        }
        outlast_old_status("the move", client).await?;
        let mut told = None;
        loop {
            tokio::time::sleep(POLL_EVERY).await;
            let status = poll_status("the move", client).await?;
            let database = status
                .databases
                .get(id as usize)
                .context("no such database")?;
            // A node that has just started may not know the database's record yet.
            if database.preferred.is_none() {
                continue;
            }
            if database.copies.iter().any(|copy| copy.node == to) {
                say(format_args!("It has moved."));
                return Ok(());
            }
            let is_ours =
                (database.moving.as_ref()).is_some_and(|it| (it.from, it.to) == (from, to));
            ensure!(is_ours, "the move was cancelled. The old copy stays");
            let progress = (database.moving.as_ref()).map(|it| describe_move(database.id, it));
            if progress != told {
                progress.iter().for_each(say);
                told = progress;
            }
        }
    }
}
