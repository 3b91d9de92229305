//! Lets an added database have its first active although one of its copies is absent.
//!
//! A first activation hears all three copies, since a record that looks new may come from a
//! coordinator that has lost its data. Here the other databases can rule that out: while they
//! serve every slot between them, the added one has no mail.

use std::time::Duration;

use candor_disk::DatabaseId;
use candor_host::{CopyReport, Host};
use candor_mail::SlotRange;
use candor_mover::Mover;
use candor_replica::{Assignment, CoordinatorRequest, NodeId, WaitReason};
use candor_store::Epoch;
use futures_util::{StreamExt, stream};
use tokio::time::sleep;

use super::databases::HostDatabases;

/// A copy must be missed at two looks in a row.
const LOOK_INTERVAL: Duration = Duration::from_secs(2);
const REPORTS_AT_ONCE: usize = 16;

pub(super) async fn start_without_absent_copies(mover: Mover<HostDatabases>) {
    let HostDatabases(host, coordinator) = &mover.0;
    let (mut orders, mut earlier) = (coordinator.seen_orders(), Vec::new());
    while orders.wait_for(|it| it.growing_to.is_some()).await.is_ok() {
        sleep(LOOK_INTERVAL).await;
        let mut absent = std::mem::replace(&mut earlier, awaited_copies(host).await);
        absent.retain(|it| earlier.contains(it));
        // Read before the slots, so that the swap fails if the database has started meanwhile.
        let mut records = Vec::new();
        for (id, node) in absent {
            let reply = coordinator.ask(id, CoordinatorRequest::Read).await;
            records.extend(reply.map(|it| (id, node, it.assignment)));
        }
        if records.is_empty() {
            continue;
        }
        let Some(owners) = started_owners_of_all_slots(&mover).await else {
            continue;
        };
        for (id, node, expected) in records {
            let believed = Assignment {
                doubted: expected.doubted && !owners.are_settled,
                ..expected.clone()
            };
            if let Some(new) = believed.first_without(node) {
                tracing::info!("database {id} has no mail yet, and starts without node {node}");
                _ = (coordinator.ask(id, CoordinatorRequest::Swap { expected, new })).await;
            }
        }
    }
}

fn has_yet_to_start(host: &Host, id: DatabaseId) -> bool {
    let index = id.0.checked_sub(host.layout().databases);
    let added = index.and_then(|it| host.layout().added.get(it));
    added.is_some_and(|it| !it.is_restored)
        && (host.node().assignment(id)).is_none_or(|it| it.published_epoch == Epoch(0))
}

/// This node's copies that have yet to start and wait for just one other, with that one's node.
async fn awaited_copies(host: &Host) -> Vec<(DatabaseId, NodeId)> {
    let awaited = |(id, copy)| {
        let CopyReport::Open(status) = copy else {
            return None;
        };
        let waiting = status.waiting.filter(|_| has_yet_to_start(host, id))?;
        let is_for_a_copy = matches!(
            waiting.reason,
            WaitReason::MayHoldNewestMail | WaitReason::CoordinatorRestored | WaitReason::NoQuorum
        );
        (is_for_a_copy && waiting.nodes.len() == 1).then(|| (id, waiting.nodes[0]))
    };
    let own = host.peers().report(host.me()).await.into_iter();
    own.flat_map(|it| it.copies).filter_map(awaited).collect()
}

struct Owners {
    /// None may have forgotten a handover.
    are_settled: bool,
}

/// `None` unless the databases that have started have every slot between them.
async fn started_owners_of_all_slots(mover: &Mover<HostDatabases>) -> Option<Owners> {
    let host = &mover.0.0;
    let mut started = Vec::from_iter(host.layout().database_ids());
    started.retain(|&id| !has_yet_to_start(host, id));
    let mut reports = stream::iter(started)
        .map(|id| mover.report(id))
        .buffer_unordered(REPORTS_AT_ONCE);
    let mut is_owned = vec![false; SlotRange::ALL.count() as usize];
    let mut are_settled = true;
    while let Some(report) = reports.next().await {
        let Ok(report) = report else { continue };
        let runs = report.table.iter().flat_map(|it| it.within(SlotRange::ALL));
        for (slots, _) in runs.filter(|it| it.1.is_own()) {
            is_owned[usize::from(slots.first)..=usize::from(slots.last)].fill(true);
            are_settled &= report.is_settled;
        }
    }
    (!is_owned.contains(&false)).then_some(Owners { are_settled })
}
