//! `candor database`.

use anyhow::{bail, ensure};
use bytesize::ByteSize;
use candor_admin_api::status::{ClusterStatus, DatabaseState};
use candor_operations::forcing::{ForceActivate, ForceReport};
use candor_process::say;
use futures_util::{StreamExt, stream};
use jiff::Timestamp;

use super::client::Client;
use super::words::name_nodes;

const FORCED_AT_ONCE: usize = 16;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add databases, and move accounts into them while mail flows
    Grow(super::grow::Arguments),
    /// Move one of a database's copies to another node, while mail flows
    Move(super::moves::Arguments),
    /// Bring a waiting database online without the copies that it waits for. Mail may be lost
    ForceActivate {
        /// The databases' numbers
        #[arg(value_name = "DATABASE", required_unless_present = "all")]
        databases: Vec<u32>,
        /// Every database that waits
        #[arg(long, conflicts_with = "databases")]
        all: bool,
        /// Do it. Without this, the command shows what would be given up, and exits with 1
        // Brings a waiting database online. Off, since the missing copies may have newer mail. Give
        // it once they are gone for good. The gain is the wait that it ends, and was not measured:
        // journal/forced-activation.md.
        #[arg(long)]
        accept_data_loss: bool,
        /// Go on though the archive is away, and cannot tell of earlier forcings
        // Ends the wait during an outage of the archive. Off, since the new timeline may rank below
        // an archived one. Give it if the database was never forced on: journal/archive-identity.md.
        #[arg(long)]
        without_archive: bool,
    },
    /// Put back the mail that only a copy in `set-aside` has
    PutBack(super::put_back::Arguments),
    /// List what a forcing or a restore has undone, with the commands that repeat it
    Undone {
        /// Print the admin API's answer
        #[arg(long)]
        json: bool,
    },
    /// Say that the accounts are right after a forcing or a restore. Until then, mail and logins get "try again"
    ConfirmAccounts {
        /// The databases' numbers
        #[arg(value_name = "DATABASE", required_unless_present = "all")]
        databases: Vec<u32>,
        /// Every database that awaits this
        #[arg(long, conflicts_with = "databases")]
        all: bool,
        /// Leave this address with the holder that it has now, although it had changed hands
        #[arg(long, value_name = "ADDRESS")]
        keep: Vec<candor_mail::Address>,
    },
    /// Let the scripts from before a forcing or a restore drop and send mail again, although their owners may have replaced them
    AllowScripts {
        /// The databases' numbers
        #[arg(value_name = "DATABASE", required_unless_present = "all")]
        databases: Vec<u32>,
        /// Every database
        #[arg(long, conflicts_with = "databases")]
        all: bool,
    },
    /// Give up the accounts that a lost page lists, with all their mail, so that they can be made again
    GiveUpAccounts {
        /// The database's number
        database: u32,
        /// Do it. Without this, the command shows their range of addresses, and exits with 1
        // Lets those addresses be used again. Off, since a source of the lost page may still
        // return. Give it once none can. Nothing was measured:
        // journal/bugs/nothing-gave-up-a-lost-list-of-accounts.md.
        #[arg(long)]
        accept_data_loss: bool,
    },
}

impl Command {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        let (mut databases, all, request) = match self {
            Self::Grow(arguments) => return arguments.run(client).await,
            Self::Move(arguments) => return arguments.run(client).await,
            Self::PutBack(arguments) => return arguments.run(client).await,
            Self::Undone { json } => return super::doubt::list(client, json).await,
            Self::ConfirmAccounts {
                databases, keep, ..
            } => {
                return super::doubt::confirm(client, databases, keep).await;
            }
            Self::AllowScripts { databases, .. } => {
                return super::doubt::allow_scripts(client, databases).await;
            }
            Self::GiveUpAccounts {
                database,
                accept_data_loss,
            } => {
                return super::quarantine::give_up_accounts(client, database, accept_data_loss)
                    .await;
            }
            Self::ForceActivate {
                databases,
                all,
                accept_data_loss,
                without_archive,
            } => (
                databases,
                all,
                ForceActivate {
                    accept_data_loss,
                    without_archive,
                },
            ),
        };
        if all {
            let status: ClusterStatus = client.read(&["status"], &()).await?;
            databases = waiting(&status).collect();
            ensure!(
                !databases.is_empty(),
                "no database waits. Nothing was changed"
            );
        }
        force_each(client, databases, &request).await?;
        ensure!(
            request.accept_data_loss,
            "nothing was changed. If the missing data cannot be brought back, run this again with \
             --accept-data-loss"
        );
        Ok(())
    }
}

/// Prints each report.
pub async fn force_each(
    client: &Client,
    databases: Vec<u32>,
    request: &ForceActivate,
) -> anyhow::Result<()> {
    let force = |id| force_one(client, id, request);
    let mut reports = stream::iter(databases).map(force).buffered(FORCED_AT_ONCE);
    let mut failures = Vec::new();
    while let Some(report) = reports.next().await {
        match report {
            Ok(report) => say(render(&report)),
            Err(error) => failures.push(format!("{error:#}")),
        }
    }
    if !failures.is_empty() {
        bail!(failures.join("\n"));
    }
    Ok(())
}

/// Those of which a forcing is known to give something up. It shows what.
pub async fn with_known_loss(client: &Client, databases: &[u32]) -> anyhow::Result<Vec<u32>> {
    let request = ForceActivate {
        accept_data_loss: false,
        without_archive: false,
    };
    let preview = |&id| force_one(client, id, &request);
    let mut reports = stream::iter(databases)
        .map(preview)
        .buffered(FORCED_AT_ONCE);
    let mut with_loss = Vec::new();
    while let Some(report) = reports.next().await.transpose()? {
        if report.has_known_loss() {
            say(render(&report));
            with_loss.push(report.database.0);
        }
    }
    Ok(with_loss)
}

async fn force_one(
    client: &Client,
    id: u32,
    request: &ForceActivate,
) -> anyhow::Result<ForceReport> {
    let path = ["databases", &id.to_string(), "force-activate"];
    client.run_chore_with(&path, request).await
}

fn waiting(status: &ClusterStatus) -> impl Iterator<Item = u32> {
    let databases = status.databases.iter();
    databases.filter_map(|it| (it.state == DatabaseState::Waiting).then_some(it.id.0))
}

fn render(report: &ForceReport) -> String {
    let (id, loss) = (report.database, &report.loss);
    let mut lines = vec![
        format!("Database {id} waits: {}.", report.reason),
        format!("  Answering: {}", name_nodes(&loss.answering)),
    ];
    if !loss.missing.is_empty() {
        lines.push(format!("  Missing: {}", name_nodes(&loss.missing)));
    }
    lines.extend(report.old_copies.iter().map(|(node, path)| {
        format!(
            "  {path} on node {node} may have later mail. Once it can be read after the forcing, it \
             is set aside for `candor database put-back`."
        )
    }));
    lines.push(format!(
        "  The best log ends at {}, in epoch {}.",
        loss.kept, loss.kept_epoch
    ));
    let kept = loss.kept + report.bytes_on_stand_ins;
    if kept > loss.kept {
        lines.push(format!(
            "  Stand-ins have {} more, up to {kept}. That is kept too, if their nodes stay up.",
            ByteSize(report.bytes_on_stand_ins)
        ));
    } else if loss.published_epoch > loss.kept_epoch {
        lines.push(format!(
            "  All mail of later epochs, up to {}, is lost.",
            loss.published_epoch
        ));
    }
    lines.push(match loss.known_commit - kept {
        0 => "  No later commit is known, but there may be some.".to_owned(),
        bytes => format!(
            "  The highest known commit is at {}, so at least {} of committed log is lost.",
            loss.known_commit,
            ByteSize(bytes)
        ),
    });
    let noted_at = i64::try_from(loss.noted.unix_seconds)
        .ok()
        .filter(|&at| at > 0);
    lines.push(match noted_at.and_then(|at| Timestamp::from_second(at).ok()) {
        Some(at) => format!(
            "  The coordinator last noted a commit at {}, on {at}. It knows nothing of later mail.",
            loss.noted.position
        ),
        None if loss.noted.position.0 > 0 => {
            format!("  The coordinator last noted a commit at {}, long ago.", loss.noted.position)
        }
        None => "  The coordinator has no note of any commit.".to_owned(),
    });
    if let Some(swap) = loss.brings_in {
        lines.push(format!(
            "  The new copy on node {} has the best log, and replaces the one on node {}.",
            swap.joining, swap.leaving
        ));
    }
    if loss.lacks_pages {
        lines.push(
            "  The best copy lacks pages. Mailboxes that need them may stay read-only.".into(),
        );
    }
    lines.push("  Every folder gets a new UIDVALIDITY, so mail apps download it again.".to_owned());
    if let Some(done) = &report.activated {
        let evidence = done.evidence.iter();
        lines.extend(evidence.map(|(node, path)| format!("  Node {node} has kept {path}")));
        lines.push(format!(
            "Database {id} is {} on node {}, in epoch {}.",
            if done.awaits_others {
                "active"
            } else {
                "online"
            },
            done.active,
            done.epoch
        ));
        if done.awaits_others {
            lines.push(
                "The cluster has grown, so it serves only once no other database waits.".into(),
            );
        }
        lines.push(super::doubt::ADVICE.to_owned());
    }
    lines.join("\n") + "\n"
}
