//! `candor user sessions`, `user kick` and `user script`.

use anyhow::bail;
use candor_admin_api::active_script::AccountScripts;
use candor_admin_api::sessions::{Kicked, OpenSession, OpenSessions};
use candor_admin_api::users::User;
use candor_mail::Address;
use candor_process::{complain, say};
use reqwest::Method;

use super::client::Client;
use super::words::{count, name_nodes, table};

#[derive(clap::Subcommand)]
pub enum Script {
    /// Print an account's scripts, and to whom its outbox is about to send mail
    Show {
        address: Address,
        /// Print the admin API's answer
        #[arg(long)]
        json: bool,
    },
    /// Switch the active script off, and send nothing that it has queued. It stays stored
    Off { address: Address },
    /// Let a script from before a forcing or a restore drop and send mail again
    Allow { address: Address },
}

pub async fn list_sessions(client: &Client, address: &Address, json: bool) -> anyhow::Result<()> {
    let path = ["users", address.as_str(), "sessions"];
    let OpenSessions {
        sessions,
        unanswered,
    } = client.read(&path, &()).await?;
    if json {
        for session in &sessions {
            say(serde_json::to_string(session)?);
        }
    } else if !sessions.is_empty() {
        let header = ["SINCE (UTC)", "NODE", "PROTOCOL", "CLIENT", "LOGIN", "APP"];
        say(table(header, sessions.into_iter().map(row)));
    } else if unanswered.is_empty() {
        say("No sessions.");
    }
    if !unanswered.is_empty() {
        bail!(
            "{} did not answer, so any sessions there are missing",
            name_nodes(&unanswered)
        );
    }
    Ok(())
}

fn row(session: OpenSession) -> [String; 6] {
    let master = session.master.map(|it| format!("*{it}"));
    [
        session.since.strftime("%F %T").to_string(),
        session.node.to_string(),
        session.protocol,
        session.client,
        format!("{}{}", session.account, master.unwrap_or_default()),
        session.app.map(|it| format!("{it:?}")).unwrap_or_default(),
    ]
}

pub async fn kick(client: &Client, address: &Address) -> anyhow::Result<()> {
    let path = ["users", address.as_str(), "kick"];
    let Kicked { ended } = client
        .change(Method::POST, &path, &())
        .await?
        .json()
        .await?;
    say(format_args!(
        "ended {} of {address}",
        count(ended, "session")
    ));
    Ok(())
}

/// After a command that locks an intruder out, or lets the owner back in. That command has succeeded either way.
pub async fn mention_active_script(client: &Client, address: &Address) {
    let user = client.read::<User>(&["users", address.as_str()], &()).await;
    if user.is_ok_and(|it| it.has_active_script == Some(true)) {
        complain(format_args!(
            "It has an active script, which runs whenever it is not suspended. If the account was \
             stolen, see `candor user script show {address}`."
        ));
    }
}

impl Script {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        match self {
            Self::Show { address, json } => {
                let found = client
                    .read(&["users", address.as_str(), "script"], &())
                    .await?;
                match json {
                    true => say(serde_json::to_string_pretty(&found)?),
                    false => show(found),
                }
            }
            Self::Allow { address } => {
                let path = ["users", address.as_str(), "script", "allow"];
                client.change(Method::POST, &path, &()).await?;
                say(format_args!(
                    "the scripts of {address} may drop and send mail"
                ));
            }
            Self::Off { address } => {
                let path = ["users", address.as_str(), "script"];
                client.change(Method::DELETE, &path, &()).await?;
                say(format_args!("{address} has no active script now"));
            }
        }
        Ok(())
    }
}

/// Scripts are indented and escaped, so that an intruder's can neither pass for a heading nor steer the terminal.
fn show(found: AccountScripts) {
    if found.active.is_none() {
        say("No script is active.");
    }
    if found.are_restrained {
        say(
            "A forcing or restore may have undone a change of these scripts. They drop and send nothing \
             until their owner saves the active one again, or you run `candor user script allow`.",
        );
    }
    for script in &found.scripts {
        let is_active = found.active.as_ref() == Some(&script.name);
        let state = if is_active { "active" } else { "stored" };
        say(format_args!("Script {:?}, {state}:", script.name));
        let escape = |it: char| match it {
            '"' | '\'' | '\\' | '\t' => it.to_string(),
            _ => it.escape_debug().to_string(),
        };
        for line in script.source.lines() {
            say(format_args!(
                "    {}",
                String::from_iter(line.chars().map(escape))
            ));
        }
    }
    let mut outbox = found.outbox;
    outbox.sort();
    for same in outbox.chunk_by(PartialEq::eq) {
        say(format_args!(
            "In the outbox: {} for {:?}",
            count(same.len() as u64, "message"),
            same[0]
        ));
    }
}
