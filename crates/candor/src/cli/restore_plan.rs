//! `candor init --restore-from`: a new cluster whose nodes restore their own copies.

use std::path::Path;

use anyhow::Context;
use candor_archive::UnixMs;
use candor_config::{Cluster, RestorePlan, check_archive_url};
use candor_operations::user_restore::parse_time;
use candor_process::{files, say};

use super::archive::open_history;
use super::restored_growth;

#[derive(clap::Args)]
pub struct PlanOptions {
    /// Have the nodes restore this archive: file:///folder or s3://bucket/prefix
    #[arg(long, value_name = "URL", value_parser = check_archive_url, conflicts_with = "databases")]
    restore_from: Option<String>,
    /// The time to restore, such as 2027-01-05T09:30:00Z [default: the latest]
    #[arg(long, value_name = "TIME", value_parser = parse_time, requires = "restore_from")]
    at: Option<UnixMs>,
    /// The id of the cluster to restore [default: the one that served at the time]
    #[arg(long, value_name = "ID", requires = "restore_from")]
    history: Option<String>,
    /// Where the archive is damaged, restore what it has, and log what it lacks
    // As for `candor restore`, whose option says why it is off.
    #[arg(long, requires = "restore_from")]
    accept_data_loss: bool,
}

impl PlanOptions {
    /// Gives `cluster` the archived one's secret and sizes. `None` if no restore was asked for.
    /// The plan comes with the archive's URL, if that has cold mail.
    pub async fn plan(
        self,
        key_file: Option<&Path>,
        cluster: &mut Cluster,
    ) -> anyhow::Result<Option<(RestorePlan, Option<String>)>> {
        let Some(url) = self.restore_from else {
            return Ok(None);
        };
        let at = self.at.unwrap_or(UnixMs::LATEST);
        let history = open_history(&url, key_file, self.history.as_deref(), at).await?;
        let old = history.description();
        cluster.keys.storage_secret = old.storage_secret;
        (cluster.databases, cluster.log_mib) = (old.databases, old.log_bytes >> 20);
        let mut layout = cluster.layout();
        layout.validate()?;
        layout.bind_id();
        cluster.keys.cluster_id = layout.cluster_id;
        let growth = restored_growth::plan(&history, &layout, at, self.accept_data_loss).await?;
        let level = super::restored_level::find_in_archive(&history, at, &growth.empty).await?;
        let plan = RestorePlan {
            cluster: layout.cluster_id,
            url,
            key_file: key_file.map(std::path::absolute).transpose()?,
            history: old.name(),
            at_unix_ms: self.at,
            bounds: history.bounds(),
            accept_data_loss: self.accept_data_loss,
            validities: growth.members.validities,
            added_databases: growth.members.added_databases,
            has_had_holds: growth.members.has_had_holds,
            has_had_domain_limits: growth.members.has_had_domain_limits,
            left_empty: growth.empty,
            level,
            has_every_order: serde::de::IgnoredAny,
        };
        Ok(Some((
            plan,
            super::cold::former_holder(&history, at).await?,
        )))
    }
}

pub fn save(plan: &RestorePlan, folder: &Path) -> anyhow::Result<()> {
    let file = folder.join(RestorePlan::FILE);
    files::replace_private(&file, &serde_json::to_string_pretty(plan)?)
        .with_context(|| format!("cannot write {}", file.display()))?;
    let what = match plan.added_databases.is_empty() {
        true => "it is",
        false => "it and those that it shares slots with are",
    };
    say(format_args!(
        "Before a node's first start, copy {} into its data_dir.\n\
         Each database can be confirmed as soon as {what} restored: see `candor status`.\n{}",
        file.display(),
        super::doubt::ADVICE
    ));
    Ok(())
}
