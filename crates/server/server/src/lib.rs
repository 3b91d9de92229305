//! `candor node`: joins the disk, the host, the protocols and the admin API into one process.

// Proving that a session's future is `Send` follows its calls all the way to a socket.
#![recursion_limit = "256"]

mod applicant;
mod deleted_files;
mod disks;
mod doors;
mod entrance;
mod known_archive;
mod layout;
mod listener;
mod lookups;
mod memory;
mod memory_shares;
mod mounts;
mod parting;
mod pop3;
mod preflight;
mod proxy;
mod read_path;
mod seldom;
mod shutdown;
mod sieve;
mod starvation;
mod stream;
mod ticket_keys;
mod tls;

use std::convert::Infallible;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use candor_cluster::{Build, Coordinator, Roster};
use candor_config::DataFolder;
use candor_config::{Config, RestorePlan, read_archive_key};
use candor_host::{Host, HostSettings, RestoreSource};
use candor_process::{self as process, StopSignals};
use candor_service::HostService;
use candor_threads::Threads;

use disks::Disks;
use doors::Doors;
use mounts::Mounts;
use shutdown::Shutdown;
use tls::NodeTls;

pub use listener::bind;
pub use preflight::Preflight;

const EARLY_CHECK_TIMEOUT: Duration = Duration::from_secs(1);

pub fn run(file: &Path) -> anyhow::Result<()> {
    memory::set_up();
    process::make_room_for_open_files();
    process::queue_output()?;
    process::log_to_stderr("info");
    let config = Config::load(file)?;
    if std::fs::metadata(file).is_ok_and(|file| file.permissions().mode() & 0o077 != 0) {
        tracing::warn!(file = %file.display(), "others may read the secrets; chmod it to 0600");
    }
    let threads = Threads::start(memory::tidy_up)?;
    let shutdown = Shutdown::default();
    let outcome = threads.copies.block_on(async {
        let mut signals = StopSignals::catch()?;
        tokio::select! {
            () = shutdown.after(&mut signals) => Ok(()),
            failure = serve(config, &threads, &shutdown) => failure.map(|never| match never {}),
        }
    });
    if let Some(recorder) = shutdown.recorder.get() {
        recorder.drain();
    }
    // All that was acknowledged is on disk, so there is nothing to wait for.
    threads.halt();
    let disks = std::mem::take(&mut *shutdown.files.lock());
    for files in disks {
        files.put_back();
    }
    match outcome {
        Err(error) if error.is::<OtherDisks>() => Err(error.context(start_again())),
        outcome => outcome,
    }
}

#[derive(Debug, thiserror::Error)]
#[error("a data folder with other disks has been mounted, so the node must start again")]
struct OtherDisks;

/// The process keeps its id, so this needs no supervisor. It returns only if it fails.
fn start_again() -> std::io::Error {
    let mut arguments = std::env::args_os();
    match std::env::current_exe() {
        Ok(program) => std::process::Command::new(program)
            .arg0(arguments.next().unwrap_or_default())
            .args(arguments)
            .exec(),
        Err(error) => error,
    }
}

async fn serve(
    config: Config,
    threads: &Threads,
    shutdown: &Shutdown,
) -> anyhow::Result<Infallible> {
    let tls = NodeTls::start(&config)?;
    let archive = match &config.archive {
        Some(table) => Some((table.history(&config.cluster)?, table.settings())),
        None => None,
    };
    let open_files = process::raise_open_file_limit();
    let (path, node, layout) = (
        config.data_dir.clone(),
        config.node,
        config.cluster.layout(),
    );
    layout::refuse_to_skip_a_level(&config, tls.peers.as_ref()).await?;
    // On a thread, so that a hung disk does not keep a signal from being heard.
    let claim = move || DataFolder::claim(&path, node, &layout, Build::this().level);
    let (mut folder, lock) = tokio::task::spawn_blocking(claim).await??;
    let settings = config.clone();
    let planned_level =
        tokio::task::spawn_blocking(move || take_planned_level(&settings)).await??;
    folder.level = folder.level.max(planned_level);
    let unlabelled = match &archive {
        Some((history, _)) => known_archive::keep(history, &config, folder.path.clone()).await?,
        None => None,
    };
    let mounts = Arc::new(Mounts::new(&config, folder.clone(), lock));
    let scrubbed = mounts.clone();
    // Its clones learn together of databases that are added.
    let (layout, path) = (config.cluster.layout(), folder.path.clone());
    let members = tokio::task::spawn_blocking(move || DataFolder::load_members(&path));
    // If the read hangs, the overseer learns of them later.
    if let Ok(members) = tokio::time::timeout(EARLY_CHECK_TIMEOUT, members).await {
        layout.added.learn(&members?.added_databases);
    }
    let (settings, learner) = (config.clone(), layout.clone());
    let restore =
        tokio::task::spawn_blocking(move || restore_source(&settings, &learner)).await??;
    let parts = (
        config.clone(),
        layout.clone(),
        mounts.clone(),
        shutdown.files.clone(),
    );
    let open = move || Disks::open(parts.0, parts.1, parts.2, parts.3);
    let disks = tokio::task::spawn_blocking(open).await??;
    let peer_listener = bind(config.listen.peer, "peers").await?;
    let doors = Doors::bind(&config, open_files, threads).await?;

    let address = config.coordinator_address(tls.etcd.clone());
    let coordinator = Coordinator::new(address, layout.clone())?;
    candor_host::NodeState::recall_coordinator(&coordinator, folder.path.clone()).await;
    let roster = Roster::before_reading_removals();
    let admission = applicant::describe(&config, &folder).run(coordinator.clone(), roster.clone());
    let mut refusal = Box::pin(admission);
    // A wrong layout or a twin is best caught before any copy opens, but a coordinator that is down
    // must not keep a node from passing requests on.
    let early = async {
        layout::check(&coordinator, folder.knows_layout).await?;
        // The folder lacks those that were removed while this node was away.
        let members = coordinator.orders().await.unwrap_or_default().members;
        layout.added.learn(&members.added_databases);
        members
            .removed
            .into_iter()
            .for_each(|it| roster.note_removal(it));
        tokio::select! {
            refusal = &mut refusal => bail!(refusal),
            () = roster.await_admission() => Ok(()),
        }
    };
    if let Ok(outcome) = tokio::time::timeout(EARLY_CHECK_TIMEOUT, early).await {
        outcome?;
    }
    if folder.is_new {
        tracing::warn!(
            "the data folder {} is empty, or has no owner file. If this node has run before, check \
             that its disk is mounted",
            folder.path.display()
        );
    }

    let members = config.cluster.members.iter();
    let settings = HostSettings {
        tidy_up: memory::tidy_up,
        sessions: threads.sessions.clone(),
        me: config.node,
        layout,
        peers: members.map(|(&id, node)| (id, node.peer.clone())).collect(),
        secret: config.cluster.secret(),
        keyring: config.cluster.link_keys.keyring(),
        storage_secret: config.cluster.storage_secret(),
        tls: tls.peers.clone(),
        cache_bytes: memory::for_pages(config.cache_bytes()),
        repair: config.repair,
        return_space: config.return_space,
        restore,
        retire_disk_after: Duration::from_secs(config.cluster.fleet.rebuild_after_seconds.into()),
        data_folder: config.data_dir.clone(),
        identify_folder: Arc::new(move || mounts.identify().map_err(|error| error.to_string())),
        roster: roster.clone(),
        level: folder.level,
    };
    let attached = disks.clone();
    let attach = Box::new(move |number, path: &Path| attached.attach(number, path));
    let host = Host::start(settings, attach, peer_listener, coordinator.clone())?;
    tokio::spawn(scrubbed.keep_scrubbing(host.clone()));
    disks.host.send_replace(Some(host.clone()));
    memory::keep_within_bound(host.clone(), threads.clone(), config.cache_bytes() as u64)?;
    if let Some((history, settings)) = archive {
        host.archiving()
            .start_archiving(history, settings, unlabelled)?;
    }
    let cold = config.cold.as_ref().map(|it| it.settings());
    host.cold().start(cold.unwrap_or_default());
    let overseer = doors.open(
        &config,
        tls,
        HostService {
            host: host.clone(),
            master: Default::default(),
            patience: None,
            meter: None,
            is_beyond_limits: false,
        },
        coordinator.clone(),
        disks.injectors.clone(),
        shutdown,
    )?;
    shutdown.host.get_or_init(|| host.clone());
    tracing::info!(
        node = %config.node,
        version = Build::this().version,
        data_dir = %config.data_dir.display(),
        imap = %config.listen.imap,
        lmtp = %config.listen.lmtp,
        admin = %config.listen.admin,
        "started"
    );
    tokio::select! {
        reason = host.node().fatal() => bail!(reason),
        () = host.disks().await_other_disks() => {
            tracing::warn!("{OtherDisks}");
            bail!(OtherDisks)
        }
        refusal = refusal => bail!(refusal),
        removal = overseer.follow_members(folder.path.clone(), &roster) => bail!(removal),
        mismatch = layout::keep(&host, &coordinator, &folder) => Err(mismatch.into()),
    }
}

/// A restored cluster starts at the level of its archive. Without that it would pass for a new one.
fn take_planned_level(config: &Config) -> anyhow::Result<u64> {
    let plan = RestorePlan::load(&config.data_dir, config.cluster.keys.cluster_id)?;
    let level = plan.map_or(0, |it| it.level);
    anyhow::ensure!(
        level <= Build::this().level,
        "the archive that is to be restored has format level {level}. Use the release that made its plan"
    );
    if level > 0 {
        DataFolder::raise_level(&config.data_dir, level)
            .with_context(|| format!("cannot write to {}", config.data_dir.display()))?;
    }
    Ok(level)
}

fn restore_source(
    config: &Config,
    layout: &candor_cluster::Layout,
) -> anyhow::Result<Option<RestoreSource>> {
    let Some(plan) = RestorePlan::load(&config.data_dir, config.cluster.keys.cluster_id)? else {
        return Ok(None);
    };
    layout.added.learn(&plan.added_databases);
    let mut members = DataFolder::load_members(&config.data_dir);
    let planned = candor_cluster::Membership {
        validities: plan.validities,
        added_databases: plan.added_databases,
        has_had_holds: plan.has_had_holds,
        has_had_domain_limits: plan.has_had_domain_limits,
        ..Default::default()
    };
    if members.merge(&planned) {
        DataFolder::save_members(&config.data_dir, &members)
            .with_context(|| format!("cannot write to {}", config.data_dir.display()))?;
    }
    Ok(Some(RestoreSource {
        url: plan.url,
        key: read_archive_key(plan.key_file.as_deref())?,
        history: plan.history,
        at: plan.at_unix_ms.unwrap_or(candor_archive::UnixMs::LATEST),
        bounds: plan.bounds,
        accepts_loss: plan.accept_data_loss,
        settle_work_under_way: |it| {
            Box::pin(candor_operations::later_orders::settle_work_under_way(it))
        },
        find_undone: |copy| Box::pin(candor_operations::later_orders::find_undone(copy)),
        left_empty: plan.left_empty,
        plan_file: config.data_dir.join(RestorePlan::FILE),
    }))
}
