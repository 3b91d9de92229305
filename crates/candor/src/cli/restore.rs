//! `candor restore`: the files of a new cluster, from an archive alone. And `candor user restore`.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use candor_archive::{ArchiveError, History, Restored, UnixMs};
use candor_cluster::{Safeguard, Safeguards};
use candor_config::DataFolder;
use candor_config::{Keys, check_archive_url, first_racks};
use candor_disk::{DatabaseId, Disk, FileDisk};
use candor_host::{KEEPER_OF_LIMITS, archived_domain_limits};
use candor_host::{NewCopies, NotesByDatabase, NotesFile, RestoredCopy};
use candor_mail::{Address, LIFT_STEP_SECONDS};
use candor_operations::later_orders::{find_undone, settle_work_under_way};
use candor_operations::user_restore::{RestoreUser, UserRestored, parse_time};
use candor_process::files::FolderLock;
use candor_process::say;
use candor_replica::NodeId;
use candor_store::Config;

use super::archive::{Source, archived_identity};
use super::client::Client;
use super::init::{Host, parse_host};
use super::words::count;
use crate::dev::Identity;

/// The copies are made here, and moved into place once all are whole.
const UNFINISHED: &str = "unfinished";
const NOTES: &str = "The result is a new cluster, which cannot reach the old one or write over its \
    archive. UIDs are as they were. Every folder has a new UIDVALIDITY, so that mail apps notice.";

#[derive(clap::Args)]
#[command(after_help = NOTES)]
pub struct Options {
    /// The archive: file:///folder or s3://bucket/prefix. A restore writes only small objects into its restores/
    #[arg(long, value_name = "URL", value_parser = check_archive_url)]
    from: String,
    /// A new or empty folder, on which `candor dev --dir` then serves the mail
    #[arg(long)]
    dir: PathBuf,
    /// Such as 2027-01-05T09:30:00Z [default: the latest]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    at: Option<UnixMs>,
    #[command(flatten)]
    source: Source,
    /// For real hosts: the list that `candor init` gets [default: those of `candor dev`]
    #[arg(long, value_name = "HOST[:PORT][=RACK][@SITE],..")]
    #[arg(num_args = 1.., value_delimiter = ',', value_parser = parse_host)]
    hosts: Vec<Host>,
    /// Restore only these databases. The others are empty [default: all]
    #[arg(long, value_name = "N,..", value_delimiter = ',')]
    database: Vec<u32>,
    /// Where the archive is damaged, restore what it has, and list what it lacks
    // Gets the rest out of a damaged archive. Off, so that no restore lacks mail unasked. Give it
    // if there is no sounder copy of the archive. Nothing was measured:
    // journal/bugs/one-bad-byte-forbade-any-restore.md.
    #[arg(long)]
    accept_data_loss: bool,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    let dir = &options.dir;
    let at = options.at.unwrap_or(UnixMs::LATEST);
    let history = options.source.open(&options.from, at).await?;
    let databases = history.database_count().await?;
    if let Some(id) = options.database.iter().find(|&&id| id >= databases) {
        bail!("there is no database {id}");
    }
    let _lock = FolderLock::take(dir)
        .with_context(|| format!("cannot use {}", dir.display()))?
        .with_context(|| format!("another process is using {}", dir.display()))?;
    let is_ours = |name: std::ffi::OsString| name == UNFINISHED || name == "lost+found";
    ensure!(
        std::fs::read_dir(dir)?.all(|entry| entry.is_ok_and(|it| is_ours(it.file_name()))),
        "{} is not empty, and a restore never writes over anything",
        dir.display()
    );
    say(format_args!(
        "restoring cluster {}",
        history.description().name()
    ));
    let unfinished = dir.join(UNFINISHED);
    _ = std::fs::remove_dir_all(&unfinished);
    let identity = restore(&history, &options, &unfinished).await;
    let identity = identity.inspect_err(|_| _ = std::fs::remove_dir_all(&unfinished))?;
    history.await_later_step().await;
    for entry in std::fs::read_dir(&unfinished)? {
        let entry = entry?;
        std::fs::rename(entry.path(), dir.join(entry.file_name()))?;
    }
    identity.save(dir)?;
    std::fs::remove_dir(&unfinished)?;
    say(super::doubt::ADVICE);
    match options.hosts.is_empty() {
        true => say(format_args!(
            "restored. Serve it with:\n  candor dev --dir {}",
            dir.display()
        )),
        false => say("restored. docs/operating/archive.md says how to put it on those hosts"),
    }
    Ok(())
}

async fn restore(history: &History, options: &Options, dir: &Path) -> anyhow::Result<Identity> {
    let mut undone = NotesByDatabase::new();
    let old = history.description();
    let keys = Keys {
        storage_secret: old.storage_secret,
        ..Keys::generate()
    };
    let secret = candor_cluster::StorageSecret(keys.storage_secret);
    let hosts = Vec::from_iter(options.hosts.iter().map(Host::member));
    let nodes = match hosts.len() {
        0 => old.nodes.try_into()?,
        count => count.try_into()?,
    };
    let mut identity = Identity::restored(keys, nodes, old.databases, old.log_bytes);
    let mut layout = identity.layout();
    layout.racks = first_racks(&Vec::from_iter(&hosts));
    layout.validate()?;
    layout.bind_id();
    identity.keys.cluster_id = layout.cluster_id;
    history.reserve_timelines_for(layout.cluster_id, LIFT_STEP_SECONDS);
    for &node in &layout.nodes {
        // So that the folder refuses another node's config, or one that was not edited.
        DataFolder::claim(
            &dir.join(format!("node{node}/data")),
            node,
            &layout,
            candor_cluster::Build::this().level,
        )?;
    }
    let at = options.at.unwrap_or(UnixMs::LATEST);
    let mut growth =
        super::restored_growth::plan(history, &layout, at, options.accept_data_loss).await?;
    identity.former_holder = super::cold::former_holder(history, at).await?;
    let is_wanted =
        |id: &DatabaseId| options.database.is_empty() || options.database.contains(&id.0);
    let mut level = 0;
    for database in layout.database_ids() {
        let open = |node: NodeId| {
            let folder = dir.join(format!("node{node}/data"));
            std::fs::create_dir_all(&folder).and_then(|()| FileDisk::open(&folder))
        };
        let disks = layout.copies(database).into_iter().map(open);
        let disks = disks.collect::<Result<Vec<_>, _>>()?;
        let disks = Vec::from_iter(disks.iter().map(|disk| disk as &dyn Disk));
        let config = Config {
            log_bytes: layout.log_bytes,
            ..Config::new(database, secret.identity(&layout, database))
        };
        if !is_wanted(&database) || growth.empty.contains(&database) {
            history.leave_empty(config, &disks).await?;
            undone.insert(database, Safeguards::default());
            continue;
        }
        let (archived, at) = (archived_identity(history, database), options.at);
        let at = at.unwrap_or(UnixMs::LATEST);
        let restored = history.restore(archived, at, options.accept_data_loss, config, &disks);
        let restored = match restored.await {
            Ok(restored) => restored,
            Err(error @ (ArchiveError::LogEnds { .. } | ArchiveError::PagesLost { .. })) => {
                bail!("{error}. Nothing was restored. Try an earlier --at, or --accept-data-loss")
            }
            Err(error) => bail!("{error}. Nothing was restored"),
        };
        tell(database, &restored);
        if identity.former_holder.is_none() {
            identity.former_holder = super::cold::former_holder_for(history, disks[0], config);
        }
        let its_level = super::restored_level::find(disks[0], config)?;
        level = level.max(its_level);
        let settling = settle_work_under_way(NewCopies {
            history,
            at,
            disks: &disks,
            config,
            has_lost_pages: !restored.lost_pages.is_empty(),
        });
        match settling.await {
            Ok(lines) => lines.iter().for_each(|it| say(format_args!("  {it}"))),
            Err(error) => bail!("{error}. Nothing was restored"),
        }
        let ends_early =
            options.at.is_some() || restored.cut_short_by.is_some() || !growth.empty.is_empty();
        let found = find_undone(RestoredCopy {
            history,
            at,
            ends_early,
            disk: disks[0],
            config,
        })
        .await?;
        (found.report.iter()).for_each(|line| say(format_args!("  {line}")));
        let orders = found.orders;
        growth.members.has_had_holds |= orders
            .notes
            .iter()
            .any(|it| it.safeguard == Safeguard::LegalHold);
        undone.insert(database, orders);
    }
    let (limits, lost) = archived_domain_limits(history).await?;
    lost.iter().for_each(say);
    growth.members.has_had_domain_limits |= !limits.is_empty();
    undone.entry(KEEPER_OF_LIMITS).or_default().domain_limits = limits;
    for node in layout.nodes.iter().filter(|_| !growth.members.is_empty()) {
        DataFolder::save_members(&dir.join(format!("node{node}/data")), &growth.members)?;
    }
    for node in &layout.nodes {
        let folder = dir.join(format!("node{node}/data"));
        DataFolder::raise_level(&folder, level)?;
        NotesFile::UndoneByRestore.write(&folder, &undone).await?;
    }
    Ok(identity)
}

#[derive(Debug, thiserror::Error)]
#[error("the folders' mail is back, but not all of the account: see NOT RESTORED above")]
pub struct PartlyRestored;

pub async fn user(
    client: &Client,
    address: &Address,
    at: UnixMs,
    same_owner: bool,
) -> anyhow::Result<()> {
    let (path, at) = (["users", address.as_str(), "restore"], at.to_string());
    let done: UserRestored = client
        .run_chore_with(&path, &RestoreUser { at, same_owner })
        .await?;
    if done.is_locked {
        say(format_args!(
            "made the account {address} again, suspended and without a password, as its last \
             ones are not known. See `candor user passwd` and `resume`"
        ));
    } else if done.account_created {
        say(format_args!(
            "made the account {address} again, with the passwords and any suspension that it had last"
        ));
    }
    if let Some(name) = &done.name {
        say(format_args!("its name is {name}"));
    }
    for folder in &done.folders_created {
        say(format_args!("made the folder {folder:?} again"));
    }
    for name in &done.scripts_put_back {
        say(format_args!(
            "put back the Sieve script {name:?}, but did not make it active"
        ));
    }
    for name in &done.scripts_left_out {
        say(format_args!("left out: the Sieve script {name:?}"));
    }
    if done.unsent_redirects > 0 {
        let waited = count(done.unsent_redirects, "message");
        say(format_args!(
            "put in INBOX, and did not redirect: {waited} from the outbox"
        ));
    }
    if done.unhidden > 0 {
        let hidden = count(done.unhidden, "message");
        say(format_args!(
            "put in their folders what a migration had hidden: {hidden}"
        ));
    }
    let messages = count(done.messages, "message");
    say(format_args!(
        "put back {messages} ({})",
        ByteSize(done.bytes)
    ));
    for part in &done.not_restored {
        say(format_args!("NOT RESTORED: {part}"));
    }
    ensure!(done.not_restored.is_empty(), PartlyRestored);
    Ok(())
}

fn tell(database: DatabaseId, restored: &Restored) {
    let report = restored.report().join("\n  ");
    say(format_args!("database {database}: {report}"));
}
