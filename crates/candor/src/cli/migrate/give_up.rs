//! `candor user salvage --accept-data-loss`: expunges the messages that the export found lost.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use candor_admin_api::quarantine::{AWAITS_SOURCES, once_sources_answer};
use candor_admin_api::status::ClusterStatus;
use candor_admin_api::users::User;
use candor_mail::{Address, Answer, Change, Operation, Query, Redirect, Refusal};
use candor_process::say;
use candor_protocol::MailService;

use super::remote::Remote;
use crate::cli::client::Client;
use crate::cli::words::{count, name_nodes};

/// A mailbox is held for a moment longer if it is still being searched for lost pages.
const LOOKS: u32 = 20;
const LOOK_AGAIN_DELAY: Duration = Duration::from_millis(250);
const START_AFRESH: &str = "If its index has lost a page, and no node or archive that is down may \
    have it, only the whole mailbox can be given up: \
    `candor user delete`, `candor user add`, and `candor migrate` from this Maildir";

pub async fn run(
    client: &Client,
    address: &Address,
    lost: Vec<(String, Change)>,
    has_lost_index: bool,
) -> anyhow::Result<()> {
    ensure!(!has_lost_index, "nothing was given up. {START_AFRESH}");
    let user: User = client.read(&["users", address.as_str()], &()).await?;
    let status: ClusterStatus = client.read(&["status"], &()).await?;
    let unasked = status.silent_sources(user.database);
    ensure!(
        lost.is_empty() || unasked.is_empty(),
        "nothing was given up, since {} may have the lost pages. Start it, or replace and remove it",
        name_nodes(&unasked)
    );
    let remote = Remote::new(client, 0);
    let mut kept = 0;
    for (name, change) in lost.iter().cloned() {
        let change = Operation::Change(change);
        match once_sources_answer(|| remote.ask(address, change.clone())).await {
            Err(Refusal::Unavailable) => {
                bail!("cannot give up {name}. Most likely {AWAITS_SOURCES}. {START_AFRESH}")
            }
            Err(Refusal::Invalid(why)) => {
                say(format_args!("NOT GIVEN UP: {name}, as {why}"));
                kept += 1;
                continue;
            }
            answer => answer.with_context(|| format!("cannot give up {name}; try again"))?,
        };
        say(format_args!("GIVEN UP: {name}"));
    }
    let redirects = match unasked.is_empty() {
        true => give_up_redirects(&remote, address).await?,
        false => 0,
    };
    ensure!(
        kept == 0,
        "cannot give up {}. Cold mail whose object is lost stops no delivery, and any mail app can delete it",
        count(kept, "message")
    );
    let messages = count(lost.len() as u64 + redirects, "message");
    for _ in 0..LOOKS {
        let answer = remote.ask(address, Operation::Query(Query::Quarantined));
        if answer.await == Ok(Answer::Quarantined(false)) {
            say(format_args!("gave up {messages}; {address} takes mail"));
            return Ok(());
        }
        tokio::time::sleep(LOOK_AGAIN_DELAY).await;
    }
    bail!(
        "gave up {messages}, but the mailbox is still read-only. Run this once more. {START_AFRESH}"
    )
}

/// Those in the outbox that need a lost page. Returns how many there were.
async fn give_up_redirects(remote: &impl MailService, address: &Address) -> anyhow::Result<u64> {
    let listing = remote.ask(address, Operation::Query(Query::Outbox { only: None }));
    let Answer::Redirects(redirects) =
        listing.await.context("cannot list the outbox; try again")?
    else {
        bail!("the node's answer makes no sense");
    };
    let mut given_up = 0;
    for Redirect { id, sender, to, .. } in redirects.into_iter().map(|it| it.redirect) {
        let name = format!("the redirect to {to:?} of a message from {sender:?}");
        let change = Operation::Change(Change::GiveUpRedirect { id });
        match once_sources_answer(|| remote.ask(address, change.clone())).await {
            // It is whole.
            Err(Refusal::Invalid(_)) => continue,
            answer => answer.with_context(|| format!("cannot give up {name}; try again"))?,
        };
        say(format_args!("GIVEN UP: {name}"));
        given_up += 1;
    }
    Ok(given_up)
}
