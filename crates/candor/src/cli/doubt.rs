//! `candor database confirm-accounts`.

use anyhow::ensure;
pub use candor_admin_api::doubt::ADVICE;
use candor_admin_api::doubt::AccountsInDoubt;
use candor_process::say;
use reqwest::Method;

use super::client::Client;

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
