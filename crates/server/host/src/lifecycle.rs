//! Keeps one copy open for as long as the node is to have it, and gives it the ticks and alarms that it wants.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_mail::Database;
use candor_replica::{DataFolderId, EpochHistory, Input, Placement, Replica, TICK};
use candor_store::sabotage::Sabotage;
use candor_store::{Config, Damage, OpenMode, OpeningRetries, Store, StoreError};

use crate::copy::{HostedCopy, Need, Work};
use crate::volume::{OpenedIn, Volume};
use crate::{Host, incidents};

const FIRST_RETRY: Duration = Duration::from_secs(1);
const LAST_RETRY: Duration = Duration::from_secs(8);

/// The copy counts as opening from this call on.
pub(crate) fn keep_running(host: Host, copy: Arc<HostedCopy>) -> impl Future<Output = ()> {
    let first_opening = Some(host.0.memory.openings.subscribe());
    keep_opening(host, copy, first_opening)
}

async fn keep_opening(
    host: Host,
    copy: Arc<HostedCopy>,
    mut first_opening: Option<tokio::sync::watch::Receiver<()>>,
) {
    let (mut retry, mut openings) = (FIRST_RETRY, OpeningRetries::default());
    host.0.memory.await_loaded().await;
    if let Some(restoring) = &host.0.restoring {
        // A restored copy has no forcing to tell of, and the node must vote before it is whole.
        first_opening = None;
        restoring.await_copy(&host, &copy).await;
    }
    loop {
        let opening = first_opening.take();
        let data_folder = identify_folder(&host, &copy).await;
        let mut saved = match host.placement_to_run(copy.id).await {
            Ok(Some(saved)) => saved,
            Ok(None) => {
                drop(opening);
                host.0.copies.set_running(&copy, false);
                copy.reassigned.notified().await;
                continue;
            }
            Err(error) => {
                tracing::error!(
                    "database {}: cannot use its placement file: {error}",
                    copy.id
                );
                copy.close(format!("its placement file cannot be used: {error}"));
                tokio::time::sleep(FIRST_RETRY).await;
                continue;
            }
        };
        host.0.copies.set_running(&copy, true);
        let folder = match host
            .unless_sent_off(copy.id, host.folder_for(copy.id, data_folder))
            .await
        {
            None => continue,
            Some(Ok(folder)) => folder,
            Some(Err(problem)) => {
                copy.close(problem);
                drop(opening);
                pause(&host, &copy, FIRST_RETRY).await;
                continue;
            }
        };
        let (volume, opened_in) = (
            host.0.volumes.of(copy.id),
            OpenedIn {
                data_folder,
                folder,
            },
        );
        host.0.recorder.note_disk(copy.id, &volume.path);
        let Some(opened) = host
            .unless_sent_off(copy.id, open(&host, &copy, &volume, &mut openings))
            .await
        else {
            continue;
        };
        volume.note_opening(copy.id, opened.is_ok());
        match opened {
            Ok(store) => {
                let pacer = volume.pacer.clone();
                let mut replica = Replica::new(host.me(), folder, store, pacer, crate::random());
                // An operator can put an entry back at any time.
                replica.set_has_set_aside(true);
                if volume.brought_damage.lock().remove(&copy.id) {
                    replica.expect_old_damage();
                }
                replica.set_restored(host.layout().is_restored(copy.id));
                replica.handle(host.now().monotonic, Input::PlacementSaved(saved.clone()));
                if let Some(forcing) = replica.unremembered_forcing() {
                    host.0.memory.note(copy.id, &forcing);
                }
                drop(opening);
                // So that its very first report says whether the disk keeps lying.
                replica.handle(host.now().monotonic, Input::Patrol);
                replica.handle(host.now().monotonic, Input::Voters(host.voters()));
                replica.handle(host.now().monotonic, Input::Nodes(host.node_infos()));
                let database = Database::new(replica)
                    .with_shares(host.0.shares.clone())
                    .with_return_space(host.0.return_space)
                    .with_growth(host.0.slots.has_grown.clone())
                    .with_word_on_holds(host.0.notes.undone_holds.clone())
                    .with_cluster_level(host.0.level.value.clone());
                copy.open(&host, database, volume.clone());
                // They may have changed while it had no way to hear of that.
                let news = [
                    Input::Voters(host.voters()),
                    Input::Nodes(host.node_infos()),
                ];
                copy.drive(&host, news.map(Work::Input));
                serve(&host, &copy, &volume, &mut saved, opened_in).await;
                retry = FIRST_RETRY;
            }
            Err(error) => {
                tracing::error!("database {}: cannot open this copy: {error}", copy.id);
                copy.close(error.to_string());
                drop(opening);
                if is_not_ours(&host, &error) {
                    return;
                }
                retry = (retry * 2).min(LAST_RETRY);
                let dismissal = host.await_dismissal(&copy, &mut saved);
                tokio::select! {
                    record = dismissal => host.remove_copy(&copy, &record, None).await,
                    () = host.await_departure(copy.id) => {}
                    () = tokio::time::sleep(retry) => continue,
                }
            }
        }
        if host.disk_of(copy.id) == volume.number {
            pause(&host, &copy, retry).await;
        }
    }
}

/// A closed copy may be sent to another disk meanwhile.
async fn pause(host: &Host, copy: &Arc<HostedCopy>, length: Duration) {
    if tokio::time::timeout(length, host.await_departure(copy.id))
        .await
        .is_ok()
    {
        host.leave_disk(copy).await;
    }
}

/// Ends when the copy has failed or been dismissed, and is closed.
async fn serve(
    host: &Host,
    copy: &Arc<HostedCopy>,
    volume: &Volume,
    saved: &mut Placement,
    opened_in: OpenedIn,
) {
    let running = async || {
        tokio::select! {
            failure = run(host, copy) => failure,
            () = host.await_loss_of_disk(copy.id, opened_in) => {
                copy.drive(host, [Work::Input(Input::Dismiss)]);
                run(host, copy).await
            }
        }
    };
    let mut dismissal = None;
    let failure = loop {
        tokio::select! {
            failure = running() => break failure,
            () = volume.await_replacement() => return copy.close("its disk was replaced".into()),
            () = host.await_departure(copy.id) => if host.leave_disk(copy).await { return },
            record = host.await_dismissal(copy, saved), if dismissal.is_none() => {
                let log = copy.inspect(|database| {
                    let store = database.replica().store();
                    (store.end(), EpochHistory::of(store))
                });
                copy.drive(host, [Work::Input(Input::Dismiss)]);
                dismissal = Some((record, log.ok()));
            }
        }
    };
    copy.close(failure.to_string());
    match (&failure, dismissal) {
        (StoreError::Diverged { .. }, _) => host.set_aside(copy, &failure).await,
        (_, Some((record, log))) => host.remove_copy(copy, &record, log).await,
        (_, None) => {}
    }
}

/// The copy stays closed for as long as the folder is not this node's to use.
async fn identify_folder(host: &Host, copy: &HostedCopy) -> DataFolderId {
    loop {
        let host = host.clone();
        match tokio::task::spawn_blocking(move || host.identify_data_folder()).await {
            Ok(Ok(folder)) => return folder,
            Ok(Err(problem)) => {
                tracing::error!("database {}: cannot open this copy: {problem}", copy.id);
                copy.close(problem);
            }
            // The process is shutting down.
            Err(_) => std::future::pending().await,
        }
        tokio::time::sleep(LAST_RETRY).await;
    }
}

pub(crate) fn store_config(host: &Host, database: DatabaseId) -> Config {
    Config {
        log_bytes: host.layout().log_bytes,
        next_free_pages: Some(candor_mail::next_free_pages),
        has_twin: true,
        reads_back: !Sabotage::NoReadBack.is_on(),
        ..Config::new(
            database,
            host.0.storage_secret.identity(host.layout(), database),
        )
    }
}

async fn open(
    host: &Host,
    copy: &HostedCopy,
    volume: &Arc<Volume>,
    openings: &mut OpeningRetries,
) -> Result<Store, StoreError> {
    let config = store_config(host, copy.id);
    let (cache, disk) = (host.0.cache.clone(), volume.disk());
    let (node, volume) = (host.clone(), volume.clone());
    // Salvaging is safe in a cluster: the copy starts untrusted, and its peers supply what it lacks.
    let opening = move || {
        incidents::recall_spell(&node, &volume);
        disk.release(config.database);
        volume.set_aside.choose_log(config)?;
        if Sabotage::ThinCopies.is_on() {
            candor_store::thin::create(config, &*disk)?;
        }
        let store = Store::open(config, cache, OpenMode::Salvage).finish(&*disk)?;
        if let records @ 1.. = store.records_from_twin() {
            let database = config.database;
            tracing::warn!("db{database}/twin has supplied {records} records that the log lacked");
        }
        Ok(store)
    };
    match tokio::task::spawn_blocking(opening).await {
        Ok(opened) => openings.judge(opened, host.now().monotonic),
        // The process is shutting down.
        Err(_) => std::future::pending().await,
    }
}

/// Returns why the copy failed.
pub(crate) async fn run(host: &Host, copy: &Arc<HostedCopy>) -> StoreError {
    loop {
        match copy.need() {
            Need::Nothing => copy.stirred.notified().await,
            Need::Ticks => {
                tokio::time::sleep(TICK).await;
                copy.drive(host, [Work::Input(Input::Tick)]);
            }
            Need::Reopening(why) => return why,
        }
    }
}

pub(crate) async fn ring_alarms(host: Host, copy: Arc<HostedCopy>) {
    loop {
        match copy
            .alarm()
            .map(|at| at.saturating_sub(host.now().monotonic))
        {
            None => copy.alarm_set.notified().await,
            Some(Duration::ZERO) => copy.drive(&host, []),
            Some(wait) => _ = tokio::time::timeout(wait, copy.alarm_set.notified()).await,
        }
    }
}

/// Files that belong to something else are left alone. The node exits if it has the wrong program
/// or the wrong folder, but not for one foreign copy: the others can still serve.
fn is_not_ours(host: &Host, error: &StoreError) -> bool {
    let must_exit = match error {
        StoreError::Damaged(finding) if finding.damage == Damage::Foreign => {
            host.0.foreign_copies.fetch_add(1, Ordering::Relaxed) + 1 == host.0.copies.len()
        }
        StoreError::Format { .. } | StoreError::PageSize { .. } | StoreError::LogSize(_) => true,
        _ => return false,
    };
    if must_exit {
        host.0.fatal.send_replace(Some(error.to_string()));
    }
    true
}
