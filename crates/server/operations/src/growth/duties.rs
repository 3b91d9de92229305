//! What each node does about slots by itself. A cluster that has never grown pays almost nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_cluster::{Coordinator, CoordinatorError, Orders};
use candor_disk::DatabaseId;
use candor_host::Host;
use candor_mail::{SlotRange, SlotReport};
use candor_mover::{Databases, MoveError, Mover, OWNERLESS_LOOK_INTERVAL};
use candor_store::Epoch;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::databases::HostDatabases;

const LOOK_INTERVAL: Duration = Duration::from_millis(500);
/// A cluster that has not grown has tables of slots only if a first attempt to grow died.
const UNGROWN_LOOK_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const QUARANTINE_LOOK_INTERVAL: Duration = Duration::from_secs(60);
const PARTNERS_LOOK_INTERVAL: Duration = Duration::from_secs(5);
const SOURCE_TIMEOUT: Duration = Duration::from_secs(2);
const REPORTS_AT_ONCE: usize = 16;

pub fn start(host: &Host, coordinator: &Coordinator) {
    let mover = || Mover(HostDatabases(host.clone(), coordinator.clone()));
    tokio::spawn(grow_when_ordered(mover(), coordinator.clone()));
    tokio::spawn(follow_owners(mover(), coordinator.clone()));
    tokio::spawn(super::first_actives::start_without_absent_copies(mover()));
    tokio::spawn(settle_own_databases(mover()));
    tokio::spawn(open_released_slots(mover()));
    tokio::spawn(repair_ownerless_slots(mover()));
}

/// The lowest node that is up does it. If two think so, they only hinder each other.
async fn grow_when_ordered(mover: Mover<HostDatabases>, coordinator: Coordinator) {
    let (host, mut orders) = (&mover.0.0, coordinator.seen_orders());
    while let Ok(wanted) =
        (orders.wait_for(|it| it.growing_to.is_some()).await).map(|it| it.growing_to)
    {
        let is_lowest = host
            .node()
            .nodes()
            .iter()
            .find(|&&it| host.peers().is_up(it))
            == Some(&host.me());
        if is_lowest && wanted <= Some(host.layout().database_count()) {
            let moved = mover.even_out().await;
            // What has moved is cleared up even if the rest cannot move for days.
            let is_stuck =
                moved.as_ref().err().map(MoveError::to_string) == orders.borrow().growth_problem;
            let outcome = match moved {
                Ok(()) | Err(MoveError::Quarantined(..)) => mover.clear_up(None).await.and(moved),
                _ if is_stuck => moved.and(mover.clear_up(None).await),
                _ => moved,
            };
            let awaits_quarantine = matches!(outcome, Err(MoveError::Quarantined(..)));
            let problem = outcome.err().map(|it| it.to_string());
            match &problem {
                Some(problem) => tracing::warn!(problem, "slots could not move; trying again"),
                None => tracing::info!("every database has its share of the slots"),
            }
            let note = |orders: &mut Orders| {
                if orders.growing_to == wanted {
                    orders.set_growing_to(wanted.filter(|_| problem.is_some()));
                    orders.growth_problem.clone_from(&problem);
                    orders.growth_awaits_quarantine = awaits_quarantine;
                }
                Ok::<_, CoordinatorError>(())
            };
            if coordinator.change_orders(note).await.is_ok() && awaits_quarantine {
                sleep(RETRY_PAUSE).await;
                let ordered_again = orders.wait_for(|it| !it.growth_awaits_quarantine);
                drop(timeout(QUARANTINE_LOOK_INTERVAL, ordered_again).await);
            }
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
        own.for_each(|(slots, _)| host.calls().note_owner(slots, id));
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
            let is_moving = |it: &Orders| it.growing_to.is_some() && !it.growth_awaits_quarantine;
            drop(orders.wait_for(is_moving).await);
            drop(orders.wait_for(|it| !is_moving(it)).await);
        };
        tokio::select! {
            () = ask_all => {}
            () = growth_ends => {}
        }
    }
}

/// A database that is new, forced or restored serves nothing until this has been done.
async fn settle_own_databases(mover: Mover<HostDatabases>) {
    let (host, mut tasks) = (&mover.0.0, BTreeMap::<_, JoinHandle<()>>::new());
    loop {
        _ = timeout(
            UNGROWN_LOOK_INTERVAL,
            host.layout().added.await_more_than(0),
        )
        .await;
        sleep(LOOK_INTERVAL).await;
        let (own, has_grown) = (
            host.copies().own_slot_reports(),
            host.layout().added.count() > 0,
        );
        let unread = own.iter().filter(|it| has_grown && it.1.is_none());
        join_all(unread.map(|it| timeout(SOURCE_TIMEOUT, mover.report(it.0)))).await;
        tasks.retain(|_, it| !it.is_finished());
        for id in own
            .into_iter()
            .filter_map(|(id, it)| timeline_if_unsettled(host, it).map(|_| id))
        {
            let start = || tokio::spawn(settle(Mover(mover.0.clone()), id));
            tasks.entry(id).or_insert_with(start);
            // Its repair is that of all.
            if mover.0.slot_plan().is_none() {
                break;
            }
        }
    }
}

fn timeline_if_unsettled(host: &Host, report: Option<SlotReport>) -> Option<Epoch> {
    let has_grown = host.layout().added.count() > 0;
    let waiting = report.filter(|it| !it.is_settled && (has_grown || it.table.is_some()));
    waiting.map(|it| it.timeline)
}

/// Ends once the database is settled, or no longer active here.
async fn settle(mover: Mover<HostDatabases>, id: DatabaseId) {
    let (host, mut told) = (&mover.0.0, None);
    let own_report = || {
        host.copies()
            .own_slot_reports()
            .into_iter()
            .find(|it| it.0 == id)?
            .1
    };
    while let Some(timeline) = timeline_if_unsettled(host, own_report()) {
        match mover.settle(id).await {
            Ok(true) => {
                tracing::info!("database {id} has compared its slots");
                if timeline > Epoch(0) {
                    tokio::spawn(clear_up(Mover(mover.0.clone()), id));
                }
                return;
            }
            Err(problem) if told.as_ref() != Some(&problem) => {
                tracing::warn!(%problem, "database {id} serves no account until it has compared its slots with its partners'");
                told = Some(problem);
            }
            _ => {}
        }
        sleep(LOOK_INTERVAL).await;
    }
}

/// Accounts that had left have come back with a database that was set back.
async fn clear_up(mover: Mover<HostDatabases>, id: DatabaseId) {
    while mover.are_partners_settled(id).await != Ok(true) {
        sleep(PARTNERS_LOOK_INTERVAL).await;
    }
    if let Err(problem) = mover.clear_up(Some(id)).await {
        tracing::warn!(%problem, "run `candor database grow` later, to clear up");
    }
}

/// So that no mail waits for a mover that has died between a release and its opening.
async fn open_released_slots(mover: Mover<HostDatabases>) {
    let host = &mover.0.0;
    host.layout().added.await_more_than(0).await;
    loop {
        sleep(LOOK_INTERVAL).await;
        let own = host.copies().own_slot_reports();
        let known = own.iter().filter_map(|(id, it)| Some((*id, it.as_ref()?)));
        let openings =
            known.map(|(id, it)| timeout(SOURCE_TIMEOUT, mover.open_if_released(id, it)));
        join_all(Vec::from_iter(openings)).await;
    }
}

/// The same, if the target's inflow was cancelled meanwhile. It needs no order to grow.
async fn repair_ownerless_slots(mover: Mover<HostDatabases>) {
    let host = &mover.0.0;
    host.layout().added.await_more_than(0).await;
    loop {
        sleep(OWNERLESS_LOOK_INTERVAL).await;
        let own = host.copies().own_slot_reports();
        let repairs = (own.iter().flat_map(|it| &it.1)).map(|it| mover.repair_if_ownerless(it));
        join_all(Vec::from_iter(repairs)).await;
    }
}
