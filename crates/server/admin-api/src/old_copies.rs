//! Whether a node may be removed, as far as the copies that have moved away from it go. Such a copy
//! supplies pages until two others have read all of theirs, and that of a removed node cannot.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_host::{CopyReport, DiskState, Host};
use candor_replica::NodeId;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use super::chores::on_every_copy;
use super::status::Survey;

/// Small databases are read through within this, so a removal may follow a drain at once.
const READ_THROUGH_TIMEOUT: Duration = Duration::from_secs(60);
const LOOK_AGAIN_DELAY: Duration = Duration::from_millis(500);
/// A reading that ended longer ago says too little of the disks, and is made again.
const READING_LIFETIME: Duration = Duration::from_secs(3600);
/// Verification reads at full speed, from disks that serve mail too.
const NODES_PER_VERIFICATION: usize = 6;
const WHOLE_COPIES_NEEDED: usize = 2;

/// By silent node. A reading outlasts the request that began it, and the next takes it up.
#[derive(Default)]
pub struct Readings(Mutex<BTreeMap<NodeId, Arc<Reading>>>);

struct Reading {
    /// With their placements' numbers.
    databases: Vec<(DatabaseId, u64)>,
    progress: watch::Receiver<Progress>,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    whole: usize,
    failed: Option<DatabaseId>,
    ended_at: Option<Instant>,
}

impl Readings {
    /// Why the node is still needed, if it is.
    pub(super) async fn need_of(&self, host: &Host, node: NodeId) -> Option<String> {
        let deadline = Instant::now() + READ_THROUGH_TIMEOUT;
        while let Some(report) = host.peers().report(node).await {
            if let Some((database, path)) = report.set_aside.first() {
                return Some(format!(
                    "{path} on node {node} may hold mail that database {database} gave up; run \
                     `candor database put-back {database}`, and then move that folder elsewhere"
                ));
            }
            let sound = (report.disks.iter())
                .filter(|it| it.fault.is_none() && it.state != DiskState::Retired);
            let on_old_disks = sound.flat_map(|it| &it.old_copies);
            let kept = Vec::from_iter(report.copies.keys().chain(on_old_disks).copied());
            let Some(database) = kept.first() else {
                // What a retired disk has cannot be asked for, just as if the node were silent. Nor can
                // a node tell a data folder without old copies from a bare mount point.
                if report.disks.iter().all(|it| it.old_copies.is_empty()) {
                    return self.read_for(host, node, deadline).await;
                }
                break;
            };
            let lacking = lacking_pages(host).await;
            if let Some(database) = lacking.iter().find(|it| kept.contains(it)) {
                return Some(format!(
                    "database {database} lacks pages, and node {node} keeps an old copy of it"
                ));
            } else if Instant::now() >= deadline {
                return Some(format!(
                    "node {node} keeps its old copy of database {database} until two others have \
                     read all their pages; try again later"
                ));
            }
            sleep(LOOK_AGAIN_DELAY).await;
        }
        let unproven = match lacking_pages(host).await.is_empty() {
            true => self.read_for(host, node, deadline).await,
            false => None,
        };
        let lacking = lacking_pages(host).await.first().map(|database| {
            format!(
                "database {database} lacks pages, and node {node} may have an old copy with them; \
                 start it"
            )
        });
        lacking.or(unproven)
    }

    /// Has the pages read that a silent node's old copies would have asked to be read.
    async fn read_for(&self, host: &Host, node: NodeId, deadline: Instant) -> Option<String> {
        let databases = databases_that_may_have_left(host, node);
        let is_current = |it: &&Arc<Reading>| {
            let ended_at = it.progress.borrow().ended_at;
            it.databases == databases && ended_at.is_none_or(|at| at.elapsed() < READING_LIFETIME)
        };
        let reading = {
            let mut readings = self.0.lock();
            let current = readings.get(&node).filter(is_current).cloned();
            let reading = current.unwrap_or_else(|| Reading::start(host, &databases));
            readings.insert(node, reading.clone());
            reading
        };
        let mut progress = reading.progress.clone();
        _ = timeout_at(deadline, progress.wait_for(|it| it.ended_at.is_some())).await;
        let progress = *progress.borrow();
        if progress.ended_at.is_none() {
            return Some(format!(
                "node {node} may have old copies of {} databases, of which {} have been read \
                 through so far. That goes on; ask the same node again later",
                databases.len(),
                progress.whole
            ));
        }
        self.0.lock().remove(&node);
        let database = progress.failed?;
        Some(format!(
            "no two copies of database {database} have read all their pages right, and node {node} \
             may have an old copy of it; start it with all its disks mounted, or see `candor verify`"
        ))
    }
}

impl Reading {
    fn start(host: &Host, databases: &[(DatabaseId, u64)]) -> Arc<Self> {
        let (sender, progress) = watch::channel(Progress::default());
        let (host, ids) = (
            host.clone(),
            Vec::from_iter(databases.iter().map(|it| it.0)),
        );
        tokio::spawn(async move {
            let at_once = (host.node().nodes().len() / NODES_PER_VERIFICATION).max(2);
            let checks = stream::iter(ids).map(|id| is_whole(host.clone(), id));
            let mut checks = checks.buffer_unordered(at_once);
            while let Some(outcome) = checks.next().await {
                sender.send_modify(|it| match outcome {
                    Ok(()) => it.whole += 1,
                    Err(database) => it.failed = Some(database),
                });
                if outcome.is_err() || sender.is_closed() {
                    break;
                }
            }
            sender.send_modify(|it| it.ended_at = Some(Instant::now()));
        });
        let databases = databases.to_vec();
        Arc::new(Self {
            databases,
            progress,
        })
    }
}

async fn is_whole(host: Host, database: DatabaseId) -> Result<(), DatabaseId> {
    let reports = (on_every_copy(&host, database, true).await).map_err(|_| database)?;
    let has_read_all = |node| {
        let mut reports = reports.iter().filter(|it| it.0 == node);
        reports.any(|(_, it)| it.as_ref().is_some_and(|it| it.unrepairable == 0))
    };
    let afterwards = Survey::of_database(&host, database).await;
    let whole = (afterwards.open_copies(database))
        .filter(|&(node, it)| has_read_all(node) && it.pages_pending == 0 && !it.seeding);
    (whole.count() >= WHOLE_COPIES_NEEDED)
        .then_some(())
        .ok_or(database)
}

pub(super) fn databases_that_may_have_left(host: &Host, node: NodeId) -> Vec<(DatabaseId, u64)> {
    let if_it_may = |id| {
        let record = host.node().assignment(id)?;
        (record.may_have_left(node, &host.layout().copies(id)))
            .then_some((id, record.placement_number))
    };
    host.layout().database_ids().filter_map(if_it_may).collect()
}

/// The databases of which some copy has found no source for a page.
async fn lacking_pages(host: &Host) -> Vec<DatabaseId> {
    let nodes = host.node().nodes();
    let reports = join_all(nodes.iter().map(|&node| host.peers().report(node))).await;
    let copies = reports.into_iter().flatten().flat_map(|it| it.copies);
    let lacks = |copy: &_| matches!(copy, CopyReport::Open(it) if it.pages_unrepairable > 0);
    copies
        .filter_map(|(id, copy)| lacks(&copy).then_some(id))
        .collect()
}
