//! Slots that their source has released, and that their target cannot open.
//!
//! A repair cancels an inflow at the target alone, so a release can cross that. The mover that
//! released then repairs. If it dies first, there may be no other: the coordinator can be down, or
//! have lost the order to grow. So the source's node looks after what the source has released.

use std::collections::BTreeSet;
use std::time::Duration;

use candor_disk::DatabaseId;
use candor_mail::{Inflow, SlotRange, SlotReport, SlotState};

use crate::attempt::ABANDONED_AFTER_SECONDS;
use crate::mover::{Party, Result};
use crate::{Databases, MoveError, Mover};

/// How often a node calls [`Mover::repair_if_ownerless`] for each of its actives.
pub const OWNERLESS_LOOK_INTERVAL: Duration = Duration::from_secs(2);
/// A living mover has begun its repair by then.
const UNREPAIRED_AFTER_SECONDS: u32 = 2;

impl<D: Databases> Mover<D> {
    /// It asks nothing unless `source` keeps accounts that have left it.
    pub async fn repair_if_ownerless(&self, source: &SlotReport) -> Result<()> {
        let targets = kept(source).filter_map(|it| Some(it.1.handover?.owner));
        let mut outcome = Ok(());
        for target in BTreeSet::from_iter(targets.filter(|it| it.0 < self.0.count())) {
            outcome = outcome.and(self.repair_if_stuck(source, target).await);
        }
        outcome
    }

    /// Mail waits, so the first try comes soon. It may cancel another mover's slow repair, and be
    /// cancelled in turn. So the second waits until none can be alive.
    async fn repair_if_stuck(&self, source: &SlotReport, target: DatabaseId) -> Result<()> {
        for seconds in [UNREPAIRED_AFTER_SECONDS, ABANDONED_AFTER_SECONDS] {
            let Some(report) = self.await_standstill(source, target, seconds).await? else {
                return Ok(());
            };
            _ = self.end_inflow(Party::new(target, &report)).await;
            if self.repair_for(Some(target)).await.is_ok() {
                return Ok(());
            }
        }
        Err(MoveError::Restless)
    }

    /// The target's report, once nothing has been done for that long about the slots that it lacks.
    /// `None` if it lacks none, or is not settled: then its own node is at work.
    async fn await_standstill(
        &self,
        source: &SlotReport,
        target: DatabaseId,
        seconds: u32,
    ) -> Result<Option<SlotReport>> {
        let (mut last_inflow, mut waited) = (None, 0);
        loop {
            let report = self.report(target).await?;
            let Some(table) = report.table.as_ref().filter(|_| report.is_settled) else {
                return Ok(None);
            };
            let lacking = Vec::from_iter(kept(source).filter(|(slots, state)| {
                state.handover.is_some_and(|it| it.owner == target)
                    && (table.within(*slots)).any(|it| it.1.number() < state.number())
            }));
            if lacking.is_empty() {
                return Ok(None);
            }
            let brings_any =
                |it: &Inflow| lacking.iter().any(|run| run.0.overlap(it.slots).is_some());
            let inflow = table.inflow.filter(brings_any);
            if inflow != last_inflow {
                (last_inflow, waited) = (inflow, 0);
            } else if waited >= seconds {
                return Ok(Some(report));
            }
            self.0.sleep(Duration::from_secs(1)).await;
            waited += 1;
        }
    }
}

fn kept(source: &SlotReport) -> impl Iterator<Item = (SlotRange, SlotState)> {
    let table = source.table.iter().filter(|_| source.is_settled);
    (table.flat_map(|it| it.within(SlotRange::ALL))).filter(|it| it.1.is_kept())
}
