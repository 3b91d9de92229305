//! `candor database undone`, `confirm-accounts` and `allow-scripts`.

use std::collections::BTreeSet;

use anyhow::ensure;
pub use candor_admin_api::doubt::ADVICE;
use candor_admin_api::doubt::confirming::{Confirmation, PartlyConfirmed};
use candor_admin_api::doubt::{AccountsInDoubt, Step};
use candor_admin_api::status::ClusterStatus;
use candor_mail::Address;
use candor_process::say;
use futures_util::{StreamExt, stream};
use reqwest::{Method, StatusCode};

use super::client::Client;

const DATABASES_AT_ONCE: usize = 32;
const MAY_LACK_ORDERS: &str = "No list is sure to be whole. It can lack the last orders before a failure, \
    large imports and first logins. So also repeat what your own records or `candor events` show.";
const SCRIPTS_ARE_RESTRAINED: &str = "From format level 7 on, Sieve scripts from before the forcing or restore \
    file mail, but drop and send none, since their owners may have replaced them. That lasts until the owner \
    saves the script again, or you run `candor user script allow ADDRESS` or `candor database allow-scripts --all`.";

/// A fleet's restore to a time long ago can have undone very many orders, and the node looks at each.
async fn read_whole_list(client: &Client) -> anyhow::Result<AccountsInDoubt> {
    let answer = client.read_at_length(&["accounts-in-doubt"], &()).await?;
    Ok(answer.json().await?)
}

pub async fn list(client: &Client, json: bool) -> anyhow::Result<()> {
    let doubt = read_whole_list(client).await?;
    if json {
        say(serde_json::to_string_pretty(&doubt)?);
    } else if !doubt.databases.is_empty() {
        say(render(&doubt));
    } else if doubt.unknown.is_empty() {
        say("No database awaits `confirm-accounts`.");
    }
    require_answers(&doubt)
}

fn render(doubt: &AccountsInDoubt) -> String {
    let mut lines = Vec::new();
    for step in &doubt.steps {
        lines.push(format!("{}.", step.what));
        lines.extend((!step.command.is_empty()).then(|| command_line(&step.command)));
    }
    for (id, order) in &doubt.withdrawals {
        lines.push(format!(
            "Database {id} lacks the withdrawal {order}. Confirming repeats it."
        ));
    }
    if lines.is_empty() {
        lines.push("No change to an account or an alias is known to be undone.".into());
    }
    for id in &doubt.incomplete {
        lines.push(format!(
            "The list of database {id} is likely to lack further orders."
        ));
    }
    lines.push(format!(
        "\n{MAY_LACK_ORDERS} Then let mail and logins go on:"
    ));
    lines.push("    candor database confirm-accounts --all".into());
    lines.join("\n")
}

/// It can be pasted into a shell, whatever an address or a name contains.
fn command_line(words: &[String]) -> String {
    let is_plain = |it: char| it.is_alphanumeric() || "@._+-".contains(it);
    let mut line = String::from("    candor");
    let first_like_an_option = words.iter().position(|it| it.starts_with('-'));
    for (place, word) in words.iter().enumerate() {
        if first_like_an_option == Some(place) {
            line += " --";
        }
        line += &match !word.is_empty() && word.chars().all(is_plain) {
            true => format!(" {word}"),
            false => format!(" '{}'", word.replace('\'', r"'\''")),
        };
    }
    line
}

fn require_answers(doubt: &AccountsInDoubt) -> anyhow::Result<()> {
    let unknown = Vec::from_iter(doubt.unknown.iter().map(|id| id.0));
    ensure!(
        unknown.is_empty(),
        "databases {unknown:?} did not answer, or etcd did not. Run this again once `candor status` shows them online"
    );
    Ok(())
}

/// Without `databases`, all.
pub async fn allow_scripts(client: &Client, mut databases: Vec<u32>) -> anyhow::Result<()> {
    if databases.is_empty() {
        let status: ClusterStatus = client.read(&["status"], &()).await?;
        databases.extend(status.databases.iter().map(|it| it.id.0));
    }
    let allow = async |id: u32| {
        let path = ["databases", &id.to_string(), "allow-scripts"];
        let outcome = client.change(Method::POST, &path, &()).await;
        outcome
            .err()
            .map(|error| format!("database {id}: {error:#}"))
    };
    let outcomes = stream::iter(databases)
        .map(allow)
        .buffered(DATABASES_AT_ONCE);
    let failures = Vec::from_iter(outcomes.collect::<Vec<_>>().await.into_iter().flatten());
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    say("their scripts may drop and send mail");
    Ok(())
}

/// Without `databases`, all that are in doubt.
pub async fn confirm(
    client: &Client,
    mut databases: Vec<u32>,
    keep: Vec<Address>,
) -> anyhow::Result<()> {
    let is_kept = |address: &str| keep.iter().any(|it| it.as_str() == address);
    let confirmation = Confirmation {
        keep: keep.iter().cloned().collect(),
    };
    let listed = match databases.is_empty() {
        true => read_whole_list(client).await,
        false => client.read(&["accounts-in-doubt"], &()).await,
    };
    let mut doubt = match listed {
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
    // Their confirmation tells for itself whether they can be read.
    doubt.unknown.retain(|it| !databases.contains(&it.0));
    let is_adding = |step: &Step| step.command.starts_with(&["user", "add"].map(String::from));
    let adding = doubt.steps.iter().filter(|it| is_adding(it));
    let missing_accounts = BTreeSet::from_iter(adding.map(|it| &it.address));
    let made_accounts = BTreeSet::from_iter(doubt.undone.iter().map(|it| &it.account));
    let confirm = async |id: u32| {
        let path = ["databases", &id.to_string(), "confirm-accounts"];
        (id, client.change(Method::POST, &path, &confirmation).await)
    };
    let mut outcomes = stream::iter(databases)
        .map(confirm)
        .buffered(DATABASES_AT_ONCE);
    let (mut failures, mut has_opened) = (Vec::new(), false);
    while let Some((id, outcome)) = outcomes.next().await {
        let answer = match outcome {
            Ok(answer) => answer,
            Err(error) => {
                failures.push(format!("database {id}: {error:#}"));
                continue;
            }
        };
        for (_, account, name) in doubt.renames.iter().filter(|it| it.0.0 == id) {
            if !is_kept(account) && !is_kept(name) {
                say(format_args!(
                    "{account} is named {name} again, since a forcing or restore undid that rename"
                ));
            }
        }
        for step in doubt.steps.iter().filter(|it| it.database.0 == id) {
            let address = &step.address;
            let is_missing = match &step.command[..] {
                // Confirming adds an alias only if its account is there.
                [alias, add, _, account] if [alias, add] == ["alias", "add"] => {
                    missing_accounts.contains(account)
                }
                _ => is_adding(step) && !made_accounts.contains(address),
            };
            if is_missing && !is_kept(address) {
                say(format_args!(
                    "{address} is still missing, and gets no mail until you add it"
                ));
            }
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
        if doubt.incomplete.iter().any(|it| it.0 == id) {
            say(format_args!(
                "database {id} may lack further orders, such as new passwords, deletions or holds: repeat any that you know of"
            ));
        }
        has_opened |= doubt.closed_to_logins.iter().any(|it| it.0 == id);
        if answer.status() == StatusCode::ACCEPTED {
            let unread = answer.json::<PartlyConfirmed>().await.map(|it| it.unread);
            let unread = Vec::from_iter(unread.into_iter().flatten().map(|it| it.0));
            failures.push(format!(
                "database {id}: it takes mail and logins, but unknown addresses still get \"try again\". Databases \
                 {unread:?} are offline or have lost a page of accounts, and may have addresses that this one \
                 must know. Confirm again once `candor status` shows them sound"
            ));
            continue;
        }
        say(format_args!(
            "database {id} takes mail and logins, and refuses mail for unknown addresses again"
        ));
    }
    if has_opened {
        say(SCRIPTS_ARE_RESTRAINED);
    }
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    require_answers(&doubt)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shell_takes_an_address_for_one_word_and_no_option() {
        let line = |address: &str| command_line(&["user", "delete", address].map(String::from));
        assert_eq!(line("a.b+c@x.test"), "    candor user delete a.b+c@x.test");
        assert_eq!(
            line("o'$(x)@x.test"),
            r"    candor user delete 'o'\''$(x)@x.test'"
        );
        assert_eq!(
            line("--all@x.test"),
            "    candor user delete -- --all@x.test"
        );
    }
}
