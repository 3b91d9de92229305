//! What `candor status` says of lost pages, and `candor database give-up-accounts`.

use anyhow::ensure;
use candor_admin_api::overview::{NodeRow, NodeState};
use candor_admin_api::quarantine::{Consent, Page, Quarantine};
use candor_process::say;

use super::client::Client;
use super::words::name_nodes;

const MAX_SHOWN: usize = 10;

pub async fn give_up_accounts(
    client: &Client,
    database: u32,
    accept_data_loss: bool,
) -> anyhow::Result<()> {
    let path = ["databases", &database.to_string(), "give-up-accounts"];
    let pages: Vec<Page> = (client.run_chore_with(&path, &Consent { accept_data_loss })).await?;
    ensure!(
        !pages.is_empty(),
        "database {database} knows of no lost page that lists accounts"
    );
    (pages.iter()).for_each(|it| say(format_args!("Page {}: {}", it.page, it.reason)));
    ensure!(
        accept_data_loss,
        "nothing was changed. If no source will ever return, --accept-data-loss gives up those \
         accounts and all their mail"
    );
    say(format_args!(
        "Those accounts are given up, with all their mail. {}",
        candor_admin_api::doubt::ADVICE_FOR_LOST_ACCOUNTS
    ));
    Ok(())
}

pub fn render(quarantine: &Quarantine, nodes: &[NodeRow]) -> String {
    let rest = |count: u64| {
        let rest = count.saturating_sub(MAX_SHOWN as u64);
        (rest > 0).then(|| format!("  and {rest} more: see GET /v1/quarantine"))
    };
    let (pages, mailboxes) = (quarantine.page_count, quarantine.mailbox_count);
    let mut lines = vec![format!("Pages that cannot be repaired just now: {pages}")];
    let shown = quarantine.pages.iter().take(MAX_SHOWN);
    lines.extend(shown.map(|it| {
        format!(
            "  Database {}, page {}: {}",
            it.database, it.page, it.reason
        )
    }));
    lines.extend(rest(pages));

    if mailboxes > 0 {
        lines.push(format!("Mailboxes in quarantine: {mailboxes}"));
        let shown = quarantine.mailboxes.iter().take(MAX_SHOWN);
        lines.extend(shown.map(|it| format!("  {} (database {})", it.address, it.database)));
        lines.extend(rest(mailboxes));
        lines.push(
            "These are read-only. Their intact mail can be read, and new mail waits in the \
             sender's queue. If no source will ever return, see `candor user salvage --help`."
                .into(),
        );
    }
    lines.push(
        "Nothing has been discarded. Repair keeps trying, and all this ends by itself once a copy \
         has the pages."
            .into(),
    );
    let down = nodes.iter().filter(|node| node.state == NodeState::Down);
    lines.push(match &down.map(|node| node.id).collect::<Vec<_>>()[..] {
        [] => "Every node has been asked. Check their disks, and keep any older disk or snapshot \
               of these databases: it may hold the pages."
            .into(),
        down => format!("Bring back {} with its disk as it is.", name_nodes(down)),
    });
    lines.join("\n")
}
