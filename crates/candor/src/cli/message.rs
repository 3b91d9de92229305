//! `candor message`.

use anyhow::{Context, bail, ensure};
use candor_admin_api::messages::indexer::Indexed;
use candor_admin_api::messages::{Changed, CopyState, Found, MessageCopy};
use candor_admin_api::messages::{Order, SoughtMessage, Unreached, Within};
use candor_mail::MessageKey;
use candor_process::{complain, say};

use super::client::Client;
use super::words::count;

/// The others are only counted.
const MAX_ACCOUNTS_NAMED: usize = 20;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print each copy of a message, in any folder of any account
    Find {
        /// With or without its angle brackets
        #[arg(long, value_name = "ID", allow_hyphen_values = true)]
        message_id: String,
        /// Only in this domain's accounts
        #[arg(long)]
        domain: Option<String>,
        /// Also the copies that are withdrawn, kept by a hold, hidden by a migration, or in an outbox
        #[arg(long)]
        all: bool,
        /// Print a line of JSON for each copy
        #[arg(long)]
        json: bool,
    },
    /// Take a message out of all folders of all accounts. It destroys nothing, and can safely be run again
    Withdraw {
        /// With or without its angle brackets
        #[arg(long, value_name = "ID", allow_hyphen_values = true)]
        message_id: String,
        /// Print the admin API's answer
        #[arg(long)]
        json: bool,
    },
    /// Put a withdrawn message back, with new UIDs. It can safely be run again
    Reinstate {
        /// As `candor message withdraw` printed it
        order: MessageKey,
        /// Print the admin API's answer
        #[arg(long)]
        json: bool,
    },
    /// Bring the index of Message-IDs up to date now, as after a migration. That only makes searches faster
    Index,
}

impl Command {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        match self {
            Self::Find {
                message_id,
                domain,
                all,
                json,
            } => {
                let (body, within) = (SoughtMessage { message_id }, Within { domain });
                let path = ["messages", "find"];
                let found: Found = client.run_chore_within(&path, &within, &body).await?;
                let (shown, unseen): (Vec<_>, Vec<_>) =
                    (found.copies.iter()).partition(|it| all || it.state == CopyState::InFolder);
                for copy in shown {
                    say(match json {
                        true => serde_json::to_string(copy)?,
                        false => describe(copy),
                    });
                }
                if !unseen.is_empty() {
                    complain(format_args!("in no folder: {}; see --all", unseen.len()));
                }
                require_whole(&found.unreached)
            }
            Self::Withdraw { message_id, json } => {
                let done = change(client, "withdraw", &SoughtMessage { message_id }).await?;
                tell(&done, "withdrawn", json)?;
                if !json && done.withdrawn > 0 {
                    say(format_args!(
                        "out of sight in all: {}. To undo that: candor message reinstate {}",
                        done.withdrawn, done.order
                    ));
                }
                if done.in_outboxes > 0 {
                    let redirects = count(done.in_outboxes, "redirect");
                    complain(format_args!(
                        "{redirects} of it will still be sent, or else go to INBOX; see `candor message find --all`"
                    ));
                }
                require_whole(&done.unreached)?;
                ensure!(done.is_complete, "run this again once no outbox has it");
                Ok(())
            }
            Self::Reinstate { order, json } => {
                let order = order.to_string();
                let done = change(client, "reinstate", &Order { order }).await?;
                tell(&done, "reinstated", json)?;
                require_whole(&done.unreached)
            }
            Self::Index => {
                let done: Indexed = client.run_chore(&["messages", "index"]).await?;
                say(format_args!("indexed: {}", count(done.accounts, "account")));
                for it in &done.unfinished {
                    complain(format_args!("database {}: {}", it.database, it.reason));
                }
                ensure!(done.unfinished.is_empty(), "not all is indexed");
                Ok(())
            }
        }
    }
}

async fn change(
    client: &Client,
    verb: &str,
    body: &impl serde::Serialize,
) -> anyhow::Result<Changed> {
    let done = client.run_chore_with(&["messages", verb], body).await;
    match done {
        Err(error) if error.is::<reqwest::Error>() => {
            Err(error).context("no answer, so it may be half done; run it again")
        }
        done => done,
    }
}

fn describe(copy: &MessageCopy) -> String {
    let state = match copy.state {
        CopyState::InFolder => "",
        CopyState::Withdrawn => " (withdrawn)",
        CopyState::Kept => " (deleted, and kept by a hold)",
        CopyState::Hidden => " (hidden by a migration)",
        CopyState::Outbox => " (in the outbox)",
    };
    match copy.folder.as_ref().zip(copy.uid) {
        Some((folder, uid)) => format!("{} {folder:?} UID {uid}{state}", copy.address),
        None => format!("{}{state}", copy.address),
    }
}

fn tell(done: &Changed, verb: &str, json: bool) -> anyhow::Result<()> {
    let (messages, accounts) = (done.messages, count(done.accounts, "account"));
    say(match json {
        true => serde_json::to_string(done)?,
        false => format!("{verb}: {} in {accounts}", count(messages, "message")),
    });
    Ok(())
}

fn require_whole(unreached: &Unreached) -> anyhow::Result<()> {
    for it in unreached.accounts.iter().take(MAX_ACCOUNTS_NAMED) {
        complain(format_args!("not reached: {}: {}", it.address, it.reason));
    }
    let mut parts = Vec::from_iter(
        unreached
            .databases
            .iter()
            .map(|it| format!("database {it}")),
    );
    if !unreached.accounts.is_empty() {
        parts.push(count(unreached.accounts.len() as u64, "account"));
    }
    if !parts.is_empty() {
        bail!(
            "could not reach {}. See `candor status`, and run this again",
            parts.join(", ")
        );
    }
    Ok(())
}
