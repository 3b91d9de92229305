//! A URL that is new in `--archive` is the operator's word to begin an archive there.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use candor_admin_api::archive::{BeginArchive, TakenOver};
use candor_config::Config;
use candor_process::{complain, files};

use super::plan::Plan;
use crate::cli::client::{Client, Rejection};

/// It holds the request, until the cluster has answered that.
const REQUEST_FILE: &str = "begin-archive.json";
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// An archive that is away keeps no cluster from being ready.
const READY_TIMEOUT: Duration = Duration::from_secs(10);

/// Call it before the configs of the last run are replaced.
pub fn note_new_url(plan: &Plan) -> anyhow::Result<()> {
    let Some(archive) = plan.nodes.iter().find_map(|it| it.archive.as_ref()) else {
        return Ok(());
    };
    let earlier =
        (plan.nodes.iter()).filter_map(|it| Config::load(&plan.config_file(it.node)).ok());
    let urls = Vec::from_iter(earlier.filter_map(|it| Some(it.archive?.url)));
    if urls.contains(&archive.url) {
        return Ok(());
    }
    let request = BeginArchive {
        anew: !urls.is_empty(),
        only_upgrade: false,
    };
    let file = plan.dir.join(REQUEST_FILE);
    files::replace_private(&file, &serde_json::to_string(&request)?)
        .with_context(|| format!("cannot write {}", file.display()))
}

pub async fn begin(plan: &Plan, client: Client) {
    if plan.nodes.iter().any(|it| it.archive.is_some()) {
        let asking = tokio::spawn(keep_asking(plan.dir.join(REQUEST_FILE), client));
        _ = tokio::time::timeout(READY_TIMEOUT, asking).await;
    }
}

async fn keep_asking(file: PathBuf, client: Client) {
    let stored = std::fs::read(&file).ok();
    let request = stored.and_then(|it| serde_json::from_slice(&it).ok());
    let request = request.unwrap_or(BeginArchive {
        anew: false,
        only_upgrade: true,
    });
    let is_final = |it: &Rejection| it.code.is_client_error();
    loop {
        match (client.run_chore_with(&["archive", "begin"], &request)).await {
            Ok(TakenOver { .. }) => break,
            Err(error) if error.downcast_ref().is_some_and(is_final) => {
                complain(error);
                break;
            }
            Err(_) => tokio::time::sleep(RETRY_AFTER).await,
        }
    }
    _ = std::fs::remove_file(file);
}
