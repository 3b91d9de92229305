//! What each node does about slots by itself. A cluster that has never grown pays almost nothing.

use std::time::Duration;

use candor_cluster::{Coordinator, CoordinatorError, Orders};
use candor_disk::DatabaseId;
use candor_host::Host;
use candor_mail::SlotRange;
use candor_mover::{MoveError, Mover};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use super::databases::HostDatabases;

const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// A cluster that has not grown has tables of slots only if a first attempt to grow died.
const UNGROWN_LOOK_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const SOURCE_TIMEOUT: Duration = Duration::from_secs(2);
const REPORTS_AT_ONCE: usize = 16;

pub(crate) fn start(host: &Host, coordinator: &Coordinator) {
    let mover = || Mover(HostDatabases(host.clone(), coordinator.clone()));
    tokio::spawn(grow_when_ordered(mover(), coordinator.clone()));
    tokio::spawn(follow_owners(mover(), coordinator.clone()));
    tokio::spawn(settle_own_databases(mover()));
    tokio::spawn(open_released_slots(mover()));
}

/// The lowest node that is up does it. If two think so, they only hinder each other.
async fn grow_when_ordered(mover: Mover<HostDatabases>, coordinator: Coordinator) {
    let (host, mut orders) = (&mover.0.0, coordinator.seen_orders());
    while let Ok(wanted) =
        (orders.wait_for(|it| it.growing_to.is_some()).await).map(|it| it.growing_to)
    {
        let is_lowest = host.nodes().iter().find(|&&it| host.is_up(it)) == Some(&host.me());
        if is_lowest && wanted <= Some(host.layout().database_count()) {
            let moved = mover.even_out().await;
            // What has moved is cleared up even if a mailbox in quarantine cannot move for days.
            let is_stuck =
                moved.as_ref().err().map(MoveError::to_string) == orders.borrow().growth_problem;
            let outcome = match moved.is_ok() || is_stuck {
                true => moved.and(mover.clear_up().await),
                false => moved,
            };
            let problem = outcome.err().map(|it| it.to_string());
            match &problem {
                Some(problem) => tracing::warn!(problem, "slots could not move; trying again"),
                None => tracing::info!("every database has its share of the slots"),
            }
            let note = |orders: &mut Orders| {
                if orders.growing_to == wanted {
                    orders.growing_to = wanted.filter(|_| problem.is_some());
                    orders.growth_problem.clone_from(&problem);
                }
                Ok::<_, CoordinatorError>(())
            };
            _ = coordinator.change_orders(note).await;
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// At a start, and after each growth. Otherwise an account could be found only while its first
/// database is online.
async fn follow_owners(mover: Mover<HostDatabases>, coordinator: Coordinator) {
    let (mover, host, mut orders) = (&mover, &mover.0.0, coordinator.seen_orders());
    host.layout().added.await_more_than(0).await;
    let ask = |id: DatabaseId| async move {
        let Some(table) = mover
            .report(id)
            .await
            .ok()
            .and_then(|it| it.table.filter(|_| it.is_settled))
        else {
            return Some(id);
        };
        let own = table.within(SlotRange::ALL).filter(|it| it.1.is_own());
        own.for_each(|(slots, _)| host.note_owner(slots, id));
        None
    };
    loop {
        let ask_all = async {
            let mut left = Vec::from_iter(host.layout().database_ids());
            while !left.is_empty() {
                let answers = stream::iter(left)
                    .map(ask)
                    .buffer_unordered(REPORTS_AT_ONCE);
                left = answers.filter_map(std::future::ready).collect().await;
                sleep(RETRY_PAUSE).await;
            }
            std::future::pending().await
        };
        let growth_ends = async {
            drop(orders.wait_for(|it| it.growing_to.is_some()).await);
            drop(orders.wait_for(|it| it.growing_to.is_none()).await);
        };
        tokio::select! {
            () = ask_all => {}
            () = growth_ends => {}
        }
    }
}

/// A database that is new, forced or restored serves nothing until this has been done.
async fn settle_own_databases(mover: Mover<HostDatabases>) {
    let (host, mut told) = (&mover.0.0, None);
    loop {
        _ = timeout(
            UNGROWN_LOOK_INTERVAL,
            host.layout().added.await_more_than(0),
        )
        .await;
        sleep(LOOK_INTERVAL).await;
        let (own, has_grown) = (host.own_slot_reports(), host.layout().added.count() > 0);
        let unread = own.iter().filter(|it| has_grown && it.1.is_none());
        join_all(unread.map(|it| timeout(SOURCE_TIMEOUT, mover.report(it.0)))).await;
        let waiting = own.into_iter().filter_map(|(id, report)| {
            report
                .filter(|it| !it.is_settled && (has_grown || it.table.is_some()))
                .map(|_| id)
        });
        let Some(lowest) = waiting.min() else {
            continue;
        };
        let problem = settle(&mover, lowest).await.err();
        if let Some(problem) = problem.as_ref().filter(|_| problem != told) {
            tracing::warn!(
                %problem,
                "database {lowest} serves no account until it has compared its slots with every \
                 other database's"
            );
        }
        told = problem;
    }
}

/// For all databases, unless that is the duty of a lower one's node.
async fn settle(mover: &Mover<HostDatabases>, own: DatabaseId) -> Result<(), MoveError> {
    let reports = mover.reports().await?;
    if reports.iter().position(|it| !it.is_settled) != Some(own.0 as usize) {
        return Ok(());
    }
    mover.repair().await?;
    tracing::info!("the databases have compared their slots");
    // Accounts that had left have come back with a database that was set back.
    if reports.iter().any(|it| !it.is_settled && it.timeline.0 > 0) {
        let mover = Mover(mover.0.clone());
        tokio::spawn(async move {
            if let Err(problem) = mover.clear_up().await {
                tracing::warn!(%problem, "run `candor database grow` later, to clear up");
            }
        });
    }
    Ok(())
}

/// So that no mail waits for a mover that has died between a release and its opening.
async fn open_released_slots(mover: Mover<HostDatabases>) {
    let host = &mover.0.0;
    host.layout().added.await_more_than(0).await;
    loop {
        sleep(LOOK_INTERVAL).await;
        let own = host.own_slot_reports();
        let known = own.iter().filter_map(|(id, it)| Some((*id, it.as_ref()?)));
        let openings =
            known.map(|(id, it)| timeout(SOURCE_TIMEOUT, mover.open_if_released(id, it)));
        join_all(Vec::from_iter(openings)).await;
    }
}
