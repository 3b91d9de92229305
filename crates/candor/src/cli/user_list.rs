//! `candor user list` and `candor user find`.

use std::collections::BTreeSet;
use std::io::{self, Write};

use anyhow::ensure;
use candor_admin_api::user_list::{ListedUser, UserPage, UserQuery};
use candor_process::complain;

use super::client::Client;
use super::words::name_nodes;

#[derive(clap::Args)]
pub struct Options {
    /// Only this domain's
    #[arg(long)]
    domain: Option<String>,
    /// With messages, bytes, quota, the day of the last login, and whether suspended, after tabs
    #[arg(long)]
    long: bool,
    /// The same, as a line of JSON for each account
    #[arg(long, conflicts_with = "long")]
    json: bool,
}

impl Options {
    pub async fn run(self, client: &Client, contains: Option<String>) -> anyhow::Result<()> {
        let wants_details = self.long || self.json;
        let is_plain = !wants_details && self.domain.is_none() && contains.is_none();
        let mut unreached = BTreeSet::new();
        let mut query = UserQuery {
            domain: self.domain,
            contains,
            details: Some(wants_details),
            ..UserQuery::default()
        };
        loop {
            let mut page: UserPage = client.read(&["users"], &query).await?;
            // The release before ignores the parameters, and names no next page.
            let suffix = query
                .domain
                .as_ref()
                .and_then(|it| format!("a@{it}").parse::<candor_mail::Address>().ok());
            let is_filtered = suffix.is_none_or(|it| {
                page.users
                    .iter()
                    .all(|user| user.as_str().ends_with(&it.as_str()[1..]))
            });
            ensure!(
                is_filtered && page.accounts.is_some() == wants_details,
                "that node's release cannot list so; upgrade it first"
            );
            let text: String = match &page.accounts {
                Some(all) if self.json => all
                    .iter()
                    .map(|it| format!("{}\n", serde_json::json!(it)))
                    .collect(),
                Some(all) => all.iter().map(long_line).collect(),
                None => page.users.iter().map(|it| format!("{it}\n")).collect(),
            };
            match io::stdout().write_all(text.as_bytes()) {
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => return Ok(()),
                written => written?,
            }
            if !page.unanswered.is_empty() && !page.users.is_empty() {
                let nodes = name_nodes(&page.unanswered);
                complain(format_args!(
                    "warning: {nodes} did not answer, so the latest logins there are missing"
                ));
            }
            unreached.extend(page.unreached_databases.iter().map(|it| it.0));
            // The last name may have passed to an account that lies elsewhere in the list.
            query.after = page.next.or(page.users.pop().filter(|_| is_plain));
            if query.after.is_none() {
                let unreached = Vec::from_iter(unreached);
                ensure!(
                    unreached.is_empty(),
                    "databases {unreached:?} did not answer, so addresses may be missing"
                );
                return Ok(());
            }
        }
    }
}

fn long_line(user: &ListedUser) -> String {
    let ListedUser {
        address,
        messages,
        bytes,
        ..
    } = user;
    let quota = user.quota_bytes.map_or("none".into(), |it| it.to_string());
    let last_login = user.last_login.map_or("none".into(), |it| it.to_string());
    let state = if user.suspended {
        "suspended"
    } else {
        "active"
    };
    format!("{address}\t{messages}\t{bytes}\t{quota}\t{last_login}\t{state}\n")
}
