//! Keeps one copy open for as long as the node is to have it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use candor_mail::Database;
use candor_replica::{Contents, DataFolderId, Input, Placement, Replica};
use candor_store::sabotage::Sabotage;
use candor_store::{Damage, OpenMode, OpeningRetries, Store, StoreError};

use crate::archive::Archiving;
use crate::copies::Copies;
use crate::copy::{HostedCopy, Work, timers};
use crate::incidents;
use crate::node_state::NodeState;
use crate::peers::Peers;
use crate::placements::Placements;
use crate::restoring::Restores;
use crate::safeguards::OrderNotes;
use crate::set_aside::SetAsideCopies;
use crate::stand_in::StandIns;
use crate::volume::Disks;
use crate::volume::Volumes;
use crate::volume::{OpenedIn, Volume};
use crate::vouching::Votes;

const FIRST_RETRY: Duration = Duration::from_secs(1);
const LAST_RETRY: Duration = Duration::from_secs(8);

/// Opens, closes and removes this node's copies.
pub(crate) struct Lifecycle {
    pub node: Arc<NodeState>,
    pub peers: Arc<Peers>,
    pub copies: Arc<Copies>,
    pub volumes: Arc<Volumes>,
    pub stand_ins: Arc<StandIns>,
    pub archiving: Arc<Archiving>,
    pub votes: Arc<Votes>,
    pub set_aside: Arc<SetAsideCopies>,
    pub disks: Arc<Disks>,
    pub order_notes: Arc<OrderNotes>,
    pub restores: Arc<Restores>,
    pub placements: Placements,
    pub return_space: bool,
    pub foreign_copies: AtomicUsize,
}

/// The copy counts as opening from this call on.
pub(crate) fn keep_running(
    lifecycle: Arc<Lifecycle>,
    copy: Arc<HostedCopy>,
) -> impl Future<Output = ()> {
    let first_opening = Some(lifecycle.votes.memory.openings.subscribe());
    keep_opening(lifecycle, copy, first_opening)
}

async fn keep_opening(
    lifecycle: Arc<Lifecycle>,
    copy: Arc<HostedCopy>,
    mut first_opening: Option<tokio::sync::watch::Receiver<()>>,
) {
    let (mut retry, mut openings) = (FIRST_RETRY, OpeningRetries::default());
    lifecycle.votes.memory.await_loaded().await;
    if let Some(restoring) = &lifecycle.restores.restoring {
        // A restored copy has no forcing to tell of, and the node must vote before it is whole.
        first_opening = None;
        restoring.await_copy(&lifecycle.restores, &copy).await;
    }
    loop {
        let opening = first_opening.take();
        let data_folder = identify_folder(&lifecycle, &copy).await;
        let mut saved = match lifecycle.placement_to_run(copy.id).await {
            Ok(Some(saved)) => saved,
            Ok(None) => {
                drop(opening);
                lifecycle.copies.set_running(&copy, false);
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
        lifecycle.copies.set_running(&copy, true);
        let folder = match lifecycle
            .disks
            .unless_sent_off(copy.id, lifecycle.disks.folder_for(copy.id, data_folder))
            .await
        {
            None => continue,
            Some(Ok(folder)) => folder,
            Some(Err(problem)) => {
                copy.close(problem);
                drop(opening);
                pause(&lifecycle, &copy, FIRST_RETRY).await;
                continue;
            }
        };
        let (volume, opened_in) = (
            lifecycle.volumes.of(copy.id),
            OpenedIn {
                data_folder,
                folder,
            },
        );
        lifecycle.node.recorder.note_disk(copy.id, &volume.path);
        let Some(opened) = lifecycle
            .disks
            .unless_sent_off(copy.id, open(&lifecycle, &copy, &volume, &mut openings))
            .await
        else {
            continue;
        };
        volume.note_opening(copy.id, opened.is_ok());
        match opened {
            Ok(store) => {
                let pacer = volume.pacer.clone();
                let mut replica =
                    Replica::new(lifecycle.node.me(), folder, store, pacer, crate::random());
                // An operator can put an entry back at any time.
                replica.set_has_set_aside(true);
                if volume.brought_damage.lock().remove(&copy.id) {
                    replica.expect_old_damage();
                }
                replica.set_restored(lifecycle.node.layout().is_restored(copy.id));
                replica.handle(
                    lifecycle.node.now().monotonic,
                    Input::PlacementSaved(saved.clone()),
                );
                if let Some(forcing) = replica.unremembered_forcing() {
                    lifecycle.votes.memory.note(copy.id, &forcing);
                }
                // So that its very first report says whether the disk keeps lying.
                replica.handle(lifecycle.node.now().monotonic, Input::Patrol);
                replica.handle(
                    lifecycle.node.now().monotonic,
                    Input::Voters(lifecycle.votes.voters()),
                );
                replica.handle(
                    lifecycle.node.now().monotonic,
                    Input::Nodes(lifecycle.stand_ins.node_infos()),
                );
                let database = Database::new(replica)
                    .with_shares(lifecycle.copies.shares.clone())
                    .with_return_space(lifecycle.return_space)
                    .with_growth(lifecycle.copies.has_grown.clone())
                    .with_word_on_holds(lifecycle.order_notes.notes.undone_holds.clone())
                    .with_cluster_level(lifecycle.node.level.value.clone());
                copy.open(&lifecycle.copies, database, volume.clone());
                // Only now, so that no vote is given while the copy can neither open nor contest it.
                drop(opening);
                // They may have changed while it had no way to hear of that.
                let news = [
                    Input::Voters(lifecycle.votes.voters()),
                    Input::Nodes(lifecycle.stand_ins.node_infos()),
                ];
                copy.drive(&lifecycle.copies, news.map(Work::Input));
                serve(&lifecycle, &copy, &volume, &mut saved, opened_in).await;
                retry = FIRST_RETRY;
            }
            Err(error) => {
                tracing::error!("database {}: cannot open this copy: {error}", copy.id);
                copy.close(error.to_string());
                drop(opening);
                if is_not_ours(&lifecycle, &error) {
                    return;
                }
                retry = (retry * 2).min(LAST_RETRY);
                let dismissal = lifecycle.await_dismissal(&copy, &mut saved);
                tokio::select! {
                    clearance = dismissal => lifecycle.remove_copy(&copy, &clearance, folder, None).await,
                    () = lifecycle.disks.await_departure(copy.id) => {}
                    () = tokio::time::sleep(retry) => continue,
                }
            }
        }
        if lifecycle.disks.disk_of(copy.id) == volume.number {
            pause(&lifecycle, &copy, retry).await;
        }
    }
}

/// A closed copy may be sent to another disk meanwhile.
async fn pause(lifecycle: &Arc<Lifecycle>, copy: &Arc<HostedCopy>, length: Duration) {
    if tokio::time::timeout(length, lifecycle.disks.await_departure(copy.id))
        .await
        .is_ok()
    {
        lifecycle.disks.leave_disk(copy).await;
    }
}

/// Ends when the copy has failed or been dismissed, and is closed.
async fn serve(
    lifecycle: &Arc<Lifecycle>,
    copy: &Arc<HostedCopy>,
    volume: &Volume,
    saved: &mut Placement,
    opened_in: OpenedIn,
) {
    let running = async || {
        tokio::select! {
            failure = timers::run(&lifecycle.copies, copy) => failure,
            () = lifecycle.disks.await_loss_of_disk(copy.id, opened_in) => {
                copy.drive(&lifecycle.copies, [Work::Input(Input::Dismiss)]);
                timers::run(&lifecycle.copies, copy).await
            }
        }
    };
    let mut dismissal = None;
    let failure = loop {
        tokio::select! {
            failure = running() => break failure,
            () = volume.await_replacement() => return copy.close("its disk was replaced".into()),
            () = lifecycle.disks.await_departure(copy.id) => if lifecycle.disks.leave_disk(copy).await { return },
            clearance = lifecycle.await_dismissal(copy, saved), if dismissal.is_none() => {
                let contents = copy.inspect(|it| Contents::of(it.replica().store()));
                copy.drive(&lifecycle.copies, [Work::Input(Input::Dismiss)]);
                dismissal = Some((clearance, contents.ok()));
            }
        }
    };
    copy.close(failure.to_string());
    match (&failure, dismissal) {
        (StoreError::Diverged { .. }, _) => lifecycle.set_aside.set_aside(copy, &failure).await,
        (_, Some((clearance, contents))) => {
            lifecycle
                .remove_copy(copy, &clearance, opened_in.folder, contents)
                .await
        }
        (_, None) => {}
    }
}

/// The copy stays closed for as long as the folder is not this node's to use.
async fn identify_folder(lifecycle: &Arc<Lifecycle>, copy: &HostedCopy) -> DataFolderId {
    loop {
        let lifecycle = lifecycle.clone();
        match tokio::task::spawn_blocking(move || lifecycle.disks.identify_data_folder()).await {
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

async fn open(
    lifecycle: &Arc<Lifecycle>,
    copy: &HostedCopy,
    volume: &Arc<Volume>,
    openings: &mut OpeningRetries,
) -> Result<Store, StoreError> {
    let config = lifecycle.node.store_config(copy.id);
    let (cache, disk) = (lifecycle.copies.cache.clone(), volume.disk());
    let (node, volume) = (lifecycle.node.clone(), volume.clone());
    let own_files = lifecycle.stand_ins.own_files(copy.id);
    // Salvaging is safe in a cluster: the copy starts untrusted, and its peers supply what it lacks.
    let opening = move || {
        incidents::recall_spell(&node, &volume);
        disk.release(config.database);
        volume.set_aside.choose_log(config)?;
        if Sabotage::ThinCopies.is_on() {
            candor_store::thin::create(config, &*disk)?;
        }
        let store = Store::open_with(config, cache, OpenMode::Salvage, own_files).finish(&*disk)?;
        if let records @ 1.. = store.records_from_twin() {
            let database = config.database;
            tracing::warn!("db{database}/twin has supplied {records} records that the log lacked");
        }
        Ok(store)
    };
    match tokio::task::spawn_blocking(opening).await {
        Ok(opened) => openings.judge(opened, lifecycle.node.now().monotonic),
        // The process is shutting down.
        Err(_) => std::future::pending().await,
    }
}

/// Files that belong to something else are left alone. The node exits if it has the wrong program
/// or the wrong folder, but not for one foreign copy: the others can still serve.
fn is_not_ours(lifecycle: &Arc<Lifecycle>, error: &StoreError) -> bool {
    let must_exit = match error {
        StoreError::Damaged(finding) if finding.damage == Damage::Foreign => {
            lifecycle.foreign_copies.fetch_add(1, Ordering::Relaxed) + 1 == lifecycle.copies.len()
        }
        StoreError::Format { .. } | StoreError::PageSize { .. } | StoreError::LogSize(_) => true,
        _ => return false,
    };
    if must_exit {
        lifecycle.node.fatal.send_replace(Some(error.to_string()));
    }
    true
}
