//! `candor user history` and `candor history`.

use candor_admin_api::events::history::{DEFAULT_LIMIT, EventPage, HistoryQuery};
use candor_mail::Address;
use candor_process::{complain, say};
use clap::builder::PossibleValuesParser;
use jiff::Timestamp;
use serde_json::{Map, Value};

use super::client::Client;
use super::words::{name_nodes, table};

/// In the order in which they are shown. Any others follow.
const DETAILS: [&str; 9] = [
    "reason", "action", "saved", "sieve", "folder", "uids", "to", "to_uids", "sender",
];

const UNRESOLVED: &str = "a database does not answer. If the account has been renamed, \
    ask for its first address, or try again later";

#[derive(clap::Args)]
pub struct Options {
    /// Only events of this kind
    #[arg(long, value_name = "KIND", value_parser = PossibleValuesParser::new(candor_events::KINDS))]
    event: Option<String>,
    /// Only those with this text in them, such as a Message-ID, a folder, or the id of a 250
    #[arg(long, value_name = "TEXT")]
    contains: Option<String>,
    /// Only from this time on, such as 2027-01-05T09:30:00Z
    #[arg(long, value_name = "TIME")]
    since: Option<Timestamp>,
    /// Only before this time
    #[arg(long, value_name = "TIME")]
    before: Option<Timestamp>,
    /// How many, from the newest back. At most 1000
    #[arg(long, value_name = "N", default_value_t = DEFAULT_LIMIT)]
    limit: usize,
    /// Print the admin API's answer instead of a table
    #[arg(long)]
    json: bool,
}

impl Options {
    pub async fn run(self, client: &Client, account: Option<&Address>) -> anyhow::Result<()> {
        let Self {
            event,
            contains,
            since,
            before,
            limit,
            json,
        } = self;
        let query = HistoryQuery {
            limit: Some(limit),
            event,
            since,
            before,
            contains,
        };
        let path = account.map_or(vec!["history"], |it| vec!["users", it.as_str(), "history"]);
        let page: EventPage = client.read(&path, &query).await?;
        match page.events.last() {
            _ if json => say(serde_json::to_string_pretty(&page)?),
            None if page.name_unresolved => anyhow::bail!("found no events, but {UNRESOLVED}"),
            None => say("No events."),
            Some(oldest) => {
                let header = ["TIME (UTC)", "NODE", "EVENT", "BY", "DETAILS"];
                say(table(header, page.events.iter().cloned().map(row)));
                if page.more {
                    say(format_args!(
                        "For older ones, add --before {}",
                        oldest["time"]
                    ));
                }
            }
        }
        if !page.unanswered.is_empty() {
            let nodes = name_nodes(&page.unanswered);
            complain(format_args!(
                "warning: {nodes} did not answer, so the events there are missing"
            ));
        }
        if page.name_unresolved {
            complain(format_args!("warning: {UNRESOLVED}"));
        }
        if page.dropped + page.garbled > 0 {
            complain(format_args!(
                "warning: some may be missing. Of all accounts' events, {} were dropped, and {} stored pieces are damaged",
                page.dropped, page.garbled
            ));
        }
        Ok(())
    }
}

fn row(mut event: Map<String, Value>) -> [String; 5] {
    let mut take = |name| event.remove(name).map(|it| show(&it));
    let time = take("time").unwrap_or_default().replace('T', " ");
    let [node, kind] = ["node", "event"].map(|it| take(it).unwrap_or_default());
    let outcome = take("outcome").filter(|it| it != "ok");
    let by = ["protocol", "client", "app", "master", "token"].map(&mut take);
    take("account");
    if kind != "delivery" {
        take("id");
    }
    let request = match event.remove("request") {
        Some(Value::Object(fields)) => fields,
        _ => Map::new(),
    };
    let mut details = Vec::from_iter(request.into_iter().chain(event));
    details.sort_by_key(|(name, _)| {
        DETAILS
            .iter()
            .position(|it| it == name)
            .unwrap_or(usize::MAX)
    });
    [
        time.split('.').next().unwrap_or_default().into(),
        node,
        outcome.map_or(kind.clone(), |it| format!("{kind} {}", it.to_uppercase())),
        Vec::from_iter(by.into_iter().flatten()).join(" "),
        Vec::from_iter(
            details
                .iter()
                .map(|(name, value)| format!("{name}={}", show(value))),
        )
        .join(" "),
    ]
}

/// A client's text is quoted and escaped, so that it can neither pass for a field nor steer the terminal.
fn show(value: &Value) -> String {
    let is_plain = |it: char| it.is_alphanumeric() || (it.is_ascii_graphic() && it != '"');
    match value {
        Value::String(text) if !text.is_empty() && text.chars().all(is_plain) => text.clone(),
        Value::String(text) => format!("{text:?}"),
        Value::Array(all) if all.is_empty() => "nowhere".into(),
        Value::Array(all) => Vec::from_iter(all.iter().map(show)).join(","),
        Value::Object(place) => Vec::from_iter(place.values().map(show)).join(":"),
        other => other.to_string(),
    }
}
