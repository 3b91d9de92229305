//! `candor database confirm-accounts`.

use anyhow::ensure;
pub use candor_admin_api::doubt::ADVICE;
use candor_admin_api::doubt::AccountsInDoubt;
use candor_process::say;
use futures_util::{StreamExt, stream};
use reqwest::{Method, StatusCode};

use super::client::Client;

const DATABASES_AT_ONCE: usize = 32;

/// Without `databases`, all that are in doubt.
pub async fn confirm(client: &Client, mut databases: Vec<u32>) -> anyhow::Result<()> {
    let mut doubt: AccountsInDoubt = match client.read(&["accounts-in-doubt"], &()).await {
        // That list needs every database, and confirming one does not.
        Err(error) if !databases.is_empty() => {
            say(format_args!(
                "the node's log will name any account that this suspends or holds: {error}"
            ));
            AccountsInDoubt::default()
        }
        listed => listed?,
    };
    match databases.is_empty() {
        true => databases.extend(doubt.databases.iter().map(|id| id.0)),
        false => doubt.unknown.clear(),
    }
    let confirm = async |id: u32| {
        let path = ["databases", &id.to_string(), "confirm-accounts"];
        (id, client.change(Method::POST, &path, &()).await)
    };
    let mut outcomes = stream::iter(databases)
        .map(confirm)
        .buffered(DATABASES_AT_ONCE);
    let mut failures = Vec::new();
    while let Some((id, outcome)) = outcomes.next().await {
        let status = match outcome {
            Ok(answer) => answer.status(),
            Err(error) => {
                failures.push(format!("database {id}: {error:#}"));
                continue;
            }
        };
        for (_, account, name) in doubt.renames.iter().filter(|it| it.0.0 == id) {
            say(format_args!(
                "{account} is named {name} again, since a forcing undid that rename"
            ));
        }
        for (_, order) in doubt.withdrawals.iter().filter(|it| it.0.0 == id) {
            say(format_args!(
                "database {id}: repeated the withdrawal {order}, since a forcing or restore undid it"
            ));
        }
        for undone in doubt.undone.iter().filter(|it| it.database.0 == id) {
            let state = if undone.is_hold { "held" } else { "suspended" };
            let (account, order) = (&undone.account, &undone.order);
            say(format_args!(
                "{account} is now {state}, since a forcing or restore undid its {order}"
            ));
            if undone.lacks_account {
                say(format_args!(
                    "{account} was missing, so it was added. No password fits it until `candor user passwd`"
                ));
            }
        }
        for (_, account) in doubt.uncertain.iter().filter(|it| it.0.0 == id) {
            say(format_args!(
                "{account} is open, but may lack a later password, revocation or deletion: repeat any that you know of"
            ));
        }
        if doubt.closed_to_logins.iter().any(|it| it.0 == id) {
            say(format_args!(
                "database {id} takes logins again. It may lack further orders, such as new passwords, deletions or holds: repeat any that you know of"
            ));
        }
        if status == StatusCode::ACCEPTED {
            failures.push(format!(
                "database {id}: its logins are open, but unknown addresses still get \"try again\". Another \
                 database is offline, and may have addresses that this one must know. Confirm again once all are online"
            ));
            continue;
        }
        say(format_args!(
            "database {id} refuses mail for unknown addresses again"
        ));
    }
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    let unknown = Vec::from_iter(doubt.unknown.iter().map(|id| id.0));
    ensure!(
        unknown.is_empty(),
        "databases {unknown:?} did not answer. Run this again once `candor status` shows them online"
    );
    Ok(())
}
