//! `candor verify`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::bail;
use candor_admin_api::chores::Verified;
use candor_admin_api::status::ClusterStatus;
use candor_disk::{DatabaseId, ReadPath};
use candor_process::say;
use candor_replica::NodeId;
use futures_util::{StreamExt, stream};
use indicatif::{ProgressBar, ProgressDrawTarget, ProgressStyle};
use serde::Serialize;

use super::client::Client;
use super::words::{count, name_nodes};

/// Verification reads at full speed, from disks that serve mail too.
const DATABASES_AT_ONCE: usize = 2;
const POLL: Duration = Duration::from_millis(200);
const BAR: &str = "{wide_bar} {human_pos}/{human_len} pages, {elapsed}";

pub const EXIT_CODES: &str = "Exit codes:
  0  all copies are whole and identical, perhaps after repairs
  1  some copy could not be checked, or is still under repair
  2  bad usage
  3  some pages have no verified source, and stay damaged";

#[derive(Debug, thiserror::Error)]
#[error(
    "{} could not be repaired; nothing was discarded. See `candor status` and `candor incidents`",
    count(*.0, "page")
)]
pub struct DamageRemains(u64);

#[derive(Serialize)]
struct Outcome {
    database: DatabaseId,
    #[serde(flatten)]
    verified: Option<Verified>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
}

/// No databases means all of them.
pub async fn run(client: &Client, databases: &[u32], json: bool) -> anyhow::Result<()> {
    let status: ClusterStatus = client.read(&["status"], &()).await?;
    let mut chosen = match databases {
        [] => status.all_databases()?,
        _ => status.databases.iter().map(|it| it.id).collect(),
    };
    if let Some(id) = (databases.iter()).find(|&&id| !chosen.contains(&DatabaseId(id))) {
        bail!("there is no database {id}");
    }
    chosen.retain(|id| databases.is_empty() || databases.contains(&id.0));

    for node in status.nodes.iter().filter(|_| !json) {
        let path = node.read_path.filter(|&path| path == ReadPath::Unconfirmed);
        if let Some(warning) = path.and_then(ReadPath::warning) {
            say(format_args!("node {}: {warning}", node.id));
        }
    }

    let mut progress = Progress::new(&chosen, &status);
    let mut running = stream::iter(chosen)
        .map(|database| verify(client, database))
        .buffered(DATABASES_AT_ONCE);
    let mut outcomes = Vec::new();
    loop {
        let poll = async {
            tokio::time::sleep(POLL).await;
            client.read::<ClusterStatus>(&["status"], &()).await
        };
        tokio::select! {
            outcome = running.next() => {
                let Some(outcome) = outcome else { break };
                progress.finish(outcome.database);
                if !json {
                    progress.bar.suspend(|| say(outcome.describe()));
                }
                outcomes.push(outcome);
            }
            status = poll, if !progress.bar.is_hidden() => {
                status.iter().for_each(|status| progress.update(status));
            }
        }
    }
    progress.bar.finish_and_clear();
    if json {
        let answer = serde_json::json!({ "databases": outcomes });
        say(format_args!("{answer:#}"));
    }
    conclude(&outcomes)
}

async fn verify(client: &Client, database: DatabaseId) -> Outcome {
    let path = ["databases", &database.to_string(), "verify"];
    let result = client.run_chore(&path).await;
    Outcome {
        database,
        error: result.as_ref().err().map(|error| format!("{error:#}")),
        verified: result.ok(),
    }
}

fn conclude(outcomes: &[Outcome]) -> anyhow::Result<()> {
    let verified = outcomes.iter().filter_map(|it| it.verified.as_ref());
    let unrepairable = verified.clone().map(|it| it.unrepairable).sum();
    let open = outcomes.len() - verified.filter(|it| it.copies_identical).count();
    match (unrepairable, open as u64) {
        (0, 0) => Ok(()),
        (0, open) => bail!("{} could not be verified in full", count(open, "database")),
        _ => Err(DamageRemains(unrepairable).into()),
    }
}

impl Outcome {
    fn describe(&self) -> String {
        let id = self.database;
        let Some(verified) = &self.verified else {
            let error = self.error.as_deref().unwrap_or_default();
            return format!("database {id}: NOT VERIFIED: {error}");
        };
        let damage = match (verified.bad, verified.repaired) {
            (0, _) => "none bad".to_owned(),
            (bad, repaired) => format!("{bad} bad, {repaired} repaired"),
        };
        let verdict = if verified.copies_identical {
            "all copies are identical".to_owned()
        } else if verified.unrepairable > 0 {
            format!("{} WITHOUT A VERIFIED SOURCE", verified.unrepairable)
        } else if !verified.unverified.is_empty() {
            format!("NOT CHECKED on {}", name_nodes(&verified.unverified))
        } else {
            "some copy is STILL UNDER REPAIR".to_owned()
        };
        let pages = count(verified.pages, "page");
        let mut text = format!("database {id}: {pages} read, {damage}; {verdict}");
        text.extend(verified.findings.iter().map(|it| format!("\n  {it}")));
        text
    }
}

/// Drawn on stderr, and only if that is a terminal.
struct Progress {
    bar: ProgressBar,
    copies: BTreeMap<(DatabaseId, NodeId), CopyProgress>,
}

struct CopyProgress {
    read: u32,
    pages: u32,
}

impl Progress {
    fn new(chosen: &[DatabaseId], status: &ClusterStatus) -> Self {
        let databases = status.databases.iter().filter(|it| chosen.contains(&it.id));
        let copies: BTreeMap<_, _> = databases
            .flat_map(|database| database.copies.iter().map(|copy| (database.id, copy)))
            .map(|(id, copy)| ((id, copy.node), copy.pages))
            .map(|(key, pages)| (key, CopyProgress { read: 0, pages }))
            .collect();
        let total = copies.values().map(|copy| u64::from(copy.pages)).sum();
        let bar = ProgressBar::with_draw_target(Some(total), ProgressDrawTarget::stderr())
            .with_style(ProgressStyle::with_template(BAR).expect("a sound template"));
        Self { bar, copies }
    }

    fn update(&mut self, status: &ClusterStatus) {
        for database in &status.databases {
            for copy in &database.copies {
                if let Some(known) = self.copies.get_mut(&(database.id, copy.node)) {
                    // A copy that was reading, and no longer is, has read everything.
                    let otherwise = if known.read > 0 { known.pages } else { 0 };
                    known.read =
                        (copy.verified_to.unwrap_or(otherwise)).clamp(known.read, known.pages);
                }
            }
        }
        self.draw();
    }

    fn finish(&mut self, database: DatabaseId) {
        let copies = self
            .copies
            .iter_mut()
            .filter(|((id, _), _)| *id == database);
        copies.for_each(|(_, copy)| copy.read = copy.pages);
        self.draw();
    }

    fn draw(&self) {
        let read = self.copies.values().map(|copy| u64::from(copy.read));
        self.bar.set_position(read.sum());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn outcome(unrepairable: u64, copies_identical: bool) -> Outcome {
        let verified = Verified {
            pages: 9,
            bad: 2,
            repaired: 2 - unrepairable,
            unrepairable,
            copies_identical,
            unverified: Vec::new(),
            findings: Vec::new(),
        };
        Outcome {
            database: DatabaseId(0),
            verified: Some(verified),
            error: None,
        }
    }

    #[test]
    fn repaired_damage_passes_and_lasting_damage_outranks_a_failed_check() {
        let failed = || Outcome {
            verified: None,
            ..outcome(0, true)
        };
        let remains =
            |outcomes: &[Outcome]| conclude(outcomes).map_err(|it| it.is::<DamageRemains>());
        assert_eq!(remains(&[outcome(0, true)]), Ok(()));
        assert_eq!(remains(&[outcome(0, true), outcome(0, false)]), Err(false));
        assert_eq!(remains(&[outcome(0, true), failed()]), Err(false));
        assert_eq!(remains(&[failed(), outcome(1, false)]), Err(true));
    }
}
