//! `candor incidents`.

use candor_admin_api::incidents::{IncidentQuery, Incidents};
use candor_host::IncidentRecord;
use candor_process::say;

use super::client::Client;
use super::words::{count, name_nodes, table};

pub const KINDS: &str = "Kinds of damage:
  blank, truncated, stale, leftover   a write was lost
  other-history                       the page is from a fork or a clone of this database
  misplaced, foreign                  a write landed in the wrong place
  corrupt                             a write was torn, or bits have flipped
  ahead                               the page is newer than the log, whose tail was lost
  unreadable                          the disk reports an error
  forced, diverged                    the database gave up changes; see docs/operating/forced-activation.md

A version is epoch:position in the log. The whole record is in `incidents` in each data folder.";

pub async fn run(client: &Client, limit: usize, json: bool) -> anyhow::Result<()> {
    let query = IncidentQuery {
        limit: Some(limit),
        ..Default::default()
    };
    let answer: serde_json::Value = client.read(&["incidents"], &query).await?;
    match json {
        true => say(format_args!("{answer:#}")),
        false => say(render(&serde_json::from_value(answer)?)),
    }
    Ok(())
}

fn render(all: &Incidents) -> String {
    let header = [
        "TIME (UTC)",
        "NODE",
        "DATABASE",
        "PLACE",
        "KIND",
        "EXPECTED",
        "FOUND",
        "REPAIRED FROM",
        "TOOK",
        "REFUSED",
    ];
    let mut text = match all.incidents.is_empty() {
        true => "No faults are on record.".to_owned(),
        false => table(header, all.incidents.iter().map(row)) + "\n",
    };
    for record in &all.incidents {
        if let Some(detail) = &record.detail {
            text += &format!(
                "\nDatabase {}, on node {}: {detail}.",
                record.database, record.node
            );
        }
    }
    if all.more {
        text += "\nThese are the newest. --limit shows more.";
    }
    if !all.unanswered.is_empty() {
        let nodes = name_nodes(&all.unanswered);
        text += &format!("\nMissing, for want of an answer: the record of {nodes}.");
    }
    if all.garbled > 0 {
        text += &format!("\nSkipped {}.", count(all.garbled, "garbled line"));
    }
    if all.dropped > 0 {
        text += &format!("\n{} could not be recorded.", count(all.dropped, "fault"));
    }
    text.trim_end().to_owned()
}

fn row(record: &IncidentRecord) -> [String; 10] {
    let or_dash = |text: Option<String>| text.filter(|it| !it.is_empty()).unwrap_or("-".into());
    let refused: Vec<_> = record.refused.iter().map(|source| source.node).collect();
    let no_source = record.page.map(|_| "NO SOURCE".to_owned());
    [
        record.time.strftime("%F %T").to_string(),
        record.node.to_string(),
        record.database.to_string(),
        match record.page {
            Some(page) => format!("page {page}"),
            None if record.detail.is_some() => "whole copy".to_owned(),
            None => format!("{} byte {}", record.file, record.offset),
        },
        record.kind.clone(),
        or_dash(record.expected.clone()),
        or_dash(record.found.clone()),
        or_dash(record.source.clone().or(no_source)),
        or_dash(record.page.map(|_| format!("{} ms", record.took_ms))),
        or_dash(Some(name_nodes(&refused))),
    ]
}
