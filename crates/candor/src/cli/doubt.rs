//! `candor database confirm-accounts`, and what `candor status` says until then.

use anyhow::ensure;
use candor_admin_api::doubt::AccountsInDoubt;
use candor_admin_api::status::ClusterStatus;
use candor_process::say;
use candor_store::Epoch;
use reqwest::Method;

use super::client::Client;

pub const ADVICE: &str = "Mail for unknown addresses, user+detail among them, gets \
    \"try again\". Create the missing accounts, then run `candor database confirm-accounts --all`.";

pub async fn tell(client: &Client, status: &ClusterStatus) -> anyhow::Result<()> {
    if !(status.databases.iter()).any(|it| it.epoch.starts_timeline(Epoch(0))) {
        return Ok(());
    }
    let doubt: AccountsInDoubt = client.read(&["accounts-in-doubt"], &()).await?;
    let ids = Vec::from_iter(doubt.databases.iter().map(|id| id.0));
    if !ids.is_empty() {
        say(format_args!(
            "\nWarning: databases {ids:?} were forced on or restored, and may lack accounts. {ADVICE}"
        ));
    }
    Ok(())
}

/// Without `databases`, all that are in doubt.
pub async fn confirm(client: &Client, mut databases: Vec<u32>) -> anyhow::Result<()> {
    let mut doubt = AccountsInDoubt::default();
    if databases.is_empty() {
        doubt = client.read(&["accounts-in-doubt"], &()).await?;
        databases.extend(doubt.databases.iter().map(|id| id.0));
    }
    for id in databases {
        let path = ["databases", &id.to_string(), "confirm-accounts"];
        client.change(Method::POST, &path, &()).await?;
        say(format_args!(
            "database {id} refuses mail for unknown addresses again"
        ));
    }
    let unknown = Vec::from_iter(doubt.unknown.iter().map(|id| id.0));
    ensure!(unknown.is_empty(), "databases {unknown:?} did not answer");
    Ok(())
}
