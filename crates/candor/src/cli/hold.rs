//! `candor hold`.

use std::path::PathBuf;

use anyhow::ensure;
use bytesize::ByteSize;
use candor_admin_api::holds::{Hold, Holds};
use candor_mail::{Address, HIDDEN_DAYS};
use candor_process::say;
use candor_transfer::{KeptMail, Progress, maildir};
use reqwest::Method;

use super::client::Client;
use super::migrate::{Impatient, PartlySalvaged, kept_mail};
use super::words::count;

#[derive(clap::Subcommand)]
pub enum Command {
    /// From now on, keep what is deleted from an account, and refuse to delete the account
    Place { address: Address },
    /// End a hold. What it has kept is destroyed 30 days later, unless it is placed again
    Release { address: Address },
    /// Print every account that is held, and since when
    List,
    /// Show whether an account is held, and what has been kept
    Show { address: Address },
    /// Write what has been kept as a Maildir. `candor user export` writes the rest of the account
    Export {
        address: Address,
        /// It must be missing or empty
        #[arg(value_name = "MAILDIR")]
        target: PathBuf,
    },
}

impl Command {
    pub async fn run(self, client: &Client) -> anyhow::Result<()> {
        match self {
            Self::Place { address } => {
                client.change(Method::PUT, &path(&address), &()).await?;
                say(format_args!("{address} is under a legal hold"));
            }
            Self::Release { address } => {
                client.change(Method::DELETE, &path(&address), &()).await?;
                say(format_args!(
                    "{address} is under no legal hold. Kept mail goes {HIDDEN_DAYS} days after a hold's release"
                ));
            }
            Self::List => {
                let Holds {
                    holds,
                    unknown,
                    is_growing,
                } = client.read(&["holds"], &()).await?;
                holds.iter().try_for_each(tell)?;
                let unknown = Vec::from_iter(unknown.iter().map(|id| id.0));
                ensure!(unknown.is_empty(), "databases {unknown:?} did not answer");
                ensure!(
                    !is_growing,
                    "accounts are moving, so some may be missing; ask again once the cluster has grown"
                );
            }
            Self::Show { address } => {
                let kept = open(client, address).await?;
                for (folder, messages) in kept.folders.iter().filter(|it| !it.1.is_empty()) {
                    let size = ByteSize(messages.iter().map(|it| it.bytes).sum());
                    say(format_args!(
                        "{folder:?}: {} ({size})",
                        count(messages.len() as u64, "message")
                    ));
                }
                say(format_args!(
                    "kept: {}",
                    kept.folders.values().flatten().count()
                ));
                tell_of_losses(&kept)?;
            }
            Self::Export { address, target } => {
                let mut kept = open(client, address).await?;
                let outcome = maildir::export(&mut kept, &target, &Progress::default()).await?;
                outcome
                    .left_out
                    .iter()
                    .for_each(|it| say(format_args!("left out: {it}")));
                say(format_args!("exported: {}", outcome.copied));
                tell_of_losses(&kept)?;
                ensure!(
                    outcome.left_out.is_empty(),
                    "{} was written, without what is left out",
                    target.display()
                );
            }
        }
        Ok(())
    }
}

fn path(address: &Address) -> [&str; 3] {
    ["users", address.as_str(), "hold"]
}

/// Says first whether the account is held.
async fn open(client: &Client, address: Address) -> anyhow::Result<KeptMail<Impatient>> {
    tell(&client.read(&path(&address), &()).await?)?;
    Ok(kept_mail(client, address).await?)
}

fn tell_of_losses(kept: &KeptMail<Impatient>) -> anyhow::Result<()> {
    for it in kept.lost() {
        say(format_args!(
            "LOST: UID {} of {:?}",
            it.id.uid().0,
            it.folder
        ));
    }
    if kept.is_cut_short {
        say("LOST: the rest of the list of kept mail");
    }
    ensure!(
        !kept.is_cut_short && kept.lost().count() == 0,
        PartlySalvaged
    );
    Ok(())
}

fn tell(
    Hold {
        address,
        since_unix_seconds,
    }: &Hold,
) -> anyhow::Result<()> {
    match *since_unix_seconds {
        Some(since) => {
            let since = jiff::Timestamp::from_second(since.try_into()?)?;
            say(format_args!("{address} is held since {since}"));
        }
        None => say(format_args!("{address} is not held")),
    }
    Ok(())
}
