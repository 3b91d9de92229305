//! `candor archive`.

use std::path::{Path, PathBuf};

use bytesize::ByteSize;
use candor_admin_api::archive::{BeginArchive, TakenOver};
use candor_admin_api::remnants::{Discard, Remnants};
use candor_admin_api::status::ClusterStatus;
use candor_archive::{Audit, Bucket, History, UnixMs, Verification};
use candor_cluster::StorageSecret;
use candor_config::{check_archive_url, read_archive_key};
use candor_disk::DatabaseId;
use candor_process::say;
use candor_store::Identity;

use super::client::Target;
use super::restored_growth::Tables;
use super::words::count;

const NOT_RESTORABLE: &str = "THE LATEST STATE CANNOT BE RESTORED";
const EXIT_CODES: &str = "Exit codes:
  0  every database's latest state can be restored, perhaps after replacements
  1  the archive could not be read
  2  bad usage
  3  some database's latest state cannot be restored";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Begin the cluster's archive at the configured URL. If that is a folder, mount it first
    Begin {
        /// The cluster has had an archive, and that is gone for good or was at another URL
        #[arg(long)]
        anew: bool,
    },
    /// Wait until all that has been saved could be restored from the archive alone
    Flush,
    /// Go on archiving after etcd was restored or wiped, or the peer_secret has changed. Never run
    /// this in a copy of a cluster
    Claim,
    /// Go on with an archive that ends too early, or in which a copy of this cluster has written.
    /// Never run this in a copy of a cluster
    Resume,
    /// List the other histories and the set-aside objects. Deleted mail stays in those
    Remnants,
    /// Destroy one of the remnants
    Discard {
        /// As `candor archive remnants` prints it
        name: String,
        /// It may have the last copy of some mail
        // Ends deleted mail that no pruning reaches. Off, since a restore may have left mail only there.
        // Give it once nobody wants that. Nothing was measured: journal/bugs/deleted-mail-stayed-in-the-archive.md.
        #[arg(long)]
        accept_data_loss: bool,
    },
    /// Read the whole archive back, name what is damaged, and replace that from the copies
    #[command(after_help = EXIT_CODES)]
    Verify {
        /// Read this archive directly, with no cluster. Nothing is replaced
        #[arg(long, value_name = "URL", value_parser = check_archive_url)]
        from: Option<String>,
        #[command(flatten)]
        source: Source,
    },
}

/// What it takes, beside its URL, to open an archive.
#[derive(clap::Args)]
pub struct Source {
    /// The file with the archive's key
    #[arg(long, value_name = "FILE", env = "CANDOR_ARCHIVE_KEY_FILE")]
    #[arg(visible_alias = "key")]
    archive_key: Option<PathBuf>,
    /// The id of the cluster whose history is meant [default: the one that served at the time]
    #[arg(long, value_name = "ID")]
    history: Option<String>,
}

#[derive(Debug, thiserror::Error)]
#[error("the latest state of {} cannot be restored from the archive", count(*.0, "database"))]
pub struct ArchiveDamaged(u64);

impl Source {
    pub async fn open(&self, url: &str, at: UnixMs) -> anyhow::Result<History> {
        open_history(
            url,
            self.archive_key.as_deref(),
            self.history.as_deref(),
            at,
        )
        .await
    }
}

/// Names the histories that it passes over.
pub async fn open_history(
    url: &str,
    key_file: Option<&Path>,
    name: Option<&str>,
    at: UnixMs,
) -> anyhow::Result<History> {
    let key = read_archive_key(key_file)?;
    // A wrong URL fails at once.
    Bucket::open(url)?.check().await?;
    let history = History::choose(Bucket::open_with_backoff(url)?, key, name, at).await?;
    for other in history.others().await? {
        say(format_args!(
            "passed over: the history {other}. --history chooses it"
        ));
    }
    Ok(history)
}

pub fn archived_identity(history: &History, database: DatabaseId) -> Identity {
    let cluster = history.description();
    StorageSecret(cluster.storage_secret).identity_in(cluster.cluster_id, database)
}

impl Command {
    pub async fn run(self, target: &Target) -> anyhow::Result<()> {
        let mut damaged = 0;
        match self {
            Self::Begin { anew } => {
                let (client, only_upgrade) = (target.client()?, false);
                let body = BeginArchive { anew, only_upgrade };
                let done: TakenOver = client.run_chore_with(&["archive", "begin"], &body).await?;
                say(format_args!("the cluster archives to {}", done.url));
            }
            Self::Resume => {
                let done: TakenOver = target.client()?.run_chore(&["archive", "resume"]).await?;
                say(format_args!(
                    "archiving to {} goes on. Set aside there, as another cluster's: {}",
                    done.url,
                    count(done.objects_set_aside, "object")
                ));
            }
            Self::Remnants => {
                show_remnants(&target.client()?.read(&["archive", "remnants"], &()).await?);
            }
            Self::Discard {
                name,
                accept_data_loss,
            } => {
                let (client, order) = (
                    target.client()?,
                    Discard {
                        name,
                        accept_data_loss,
                    },
                );
                let left = client
                    .run_chore_with(&["archive", "discard"], &order)
                    .await?;
                say(format_args!("destroyed {}", order.name));
                show_remnants(&left);
            }
            Self::Flush => {
                let _: serde_json::Value =
                    target.client()?.run_chore(&["archive", "flush"]).await?;
                say("the archive has all that was saved");
            }
            Self::Claim => {
                let _: serde_json::Value =
                    target.client()?.run_chore(&["archive", "claim"]).await?;
                say("the archive is now this cluster's");
            }
            Self::Verify {
                from: Some(url),
                source,
            } => {
                let history = source.open(&url, UnixMs::LATEST).await?;
                damaged = verify_directly(&history).await?;
                if super::cold::has_cold_mail(&history, UnixMs::LATEST).await? {
                    say(super::cold::UNCHECKED);
                }
            }
            Self::Verify { from: None, .. } => {
                let client = target.client()?;
                let status: ClusterStatus = client.read(&["status"], &()).await?;
                for id in status.all_databases()? {
                    let path = ["databases", &id.to_string(), "archive", "verify"];
                    damaged += u64::from(!tell(id, &client.run_chore(&path).await?));
                }
                if status.cold.is_some() {
                    say(super::cold::UNCHECKED);
                }
            }
        }
        anyhow::ensure!(damaged == 0, ArchiveDamaged(damaged));
        Ok(())
    }
}

fn show_remnants(Remnants { remnants }: &Remnants) {
    if remnants.is_empty() {
        say("the archive has no remnants");
    }
    for it in remnants {
        let time = (it.last_written).map_or(String::new(), |it| format!(", last written at {it}"));
        say(format_args!("{}{time}", it.name));
    }
}

/// Goes by a restore's own plan. Returns how many databases that would refuse.
async fn verify_directly(history: &History) -> anyhow::Result<u64> {
    let tables = Tables::read(history, UnixMs::LATEST, true).await?;
    let (lost, mut refused) = (tables.lost(), 0);
    for id in (0..tables.count).map(DatabaseId) {
        let identity = archived_identity(history, id);
        let found = history.audit(id, identity).await?;
        if tables.empty.contains(&id) && !lost.contains(&id) {
            show(id, &found, "it has no accounts yet");
            continue;
        }
        match history.rehearse_restore(id, identity, &found).await {
            Ok(()) => show(id, &found, verdict_if_whole(&found)),
            Err(error) if error.is_outage() => return Err(error.into()),
            Err(error) => {
                show(id, &found, NOT_RESTORABLE);
                say(format_args!("  a restore fails: {error}"));
                refused += 1;
            }
        }
    }
    Ok(refused)
}

fn verdict_if_whole(found: &Audit) -> &'static str {
    match found.damaged_objects {
        0 => "all are whole",
        _ => "the latest state is whole, but earlier ones may not be",
    }
}

/// Returns whether the latest state can be restored.
fn tell(database: DatabaseId, verification: &Verification) -> bool {
    let Verification {
        found,
        is_latest_whole,
    } = verification;
    let verdict = match (found.is_latest_whole, is_latest_whole) {
        (true, true) => verdict_if_whole(found),
        (false, true) => "the latest state has been uploaded again, but earlier ones may be lost",
        (_, false) => NOT_RESTORABLE,
    };
    show(database, found, verdict);
    *is_latest_whole
}

fn show(database: DatabaseId, found: &Audit, verdict: &str) {
    say(format_args!(
        "database {database}: {} of {}, {} damaged; {verdict}",
        count(found.objects, "object"),
        ByteSize(found.bytes),
        found.damaged_objects
    ));
    (found.damaged.iter()).for_each(|damaged| say(format_args!("  {damaged}")));
}
