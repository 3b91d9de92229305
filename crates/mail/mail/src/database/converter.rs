//! Paces the [`conversion`] of a database's mailboxes. Its times are in the time served.

use std::collections::BTreeSet;
use std::time::Duration;

use candor_replica::Replica;
use candor_store::{Interrupt, JobId};
use candor_tree::Progress;

use crate::Address;
use crate::folder::conversion;
use crate::job::meter::Meter;
use crate::job::{Result, Stop, Stride};
use crate::quarantine::Quarantine;

/// A step converts up to 16 accounts or 4,000 messages, and writes about 48 pages at most.
const STEP_INTERVAL: Duration = Duration::from_millis(250);
/// Before the accounts that were skipped are tried again.
pub(super) const REST_BETWEEN_WALKS: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Converter {
    /// As tidying last saw it.
    pub is_under_way: bool,
    next_step: Duration,
    /// The accounts in which a step of this walk has failed.
    obstacles: BTreeSet<Address>,
}

impl Converter {
    /// During a rest it needs no ticks.
    pub fn is_due_soon(&self, served: Duration) -> bool {
        self.is_step_due(served + STEP_INTERVAL)
    }

    pub fn is_step_due(&self, served: Duration) -> bool {
        self.is_under_way && served >= self.next_step
    }

    /// After [`Interrupt::Wait`], call it again once the job is woken.
    pub fn step(
        &mut self,
        (replica, job): (&mut Replica, JobId),
        quarantine: &Quarantine,
        stride: Stride,
        served: Duration,
    ) -> Result<()> {
        self.next_step = served + STEP_INTERVAL;
        let mut at = None;
        let stepped = replica.write(job, |pages| {
            let meter = &mut Meter::with_stride(pages, stride);
            let is_skipped = |it: &Address| self.obstacles.contains(it) || quarantine.holds(it);
            let progress = conversion::step(meter, &is_skipped, &mut at)?;
            Ok((progress, conversion::under_way(pages)?.is_some()))
        });
        match stepped {
            Ok((Progress::More, _)) => {}
            Ok((Progress::Done, is_under_way)) => {
                (self.is_under_way, self.obstacles) = (is_under_way, BTreeSet::new());
                self.next_step += REST_BETWEEN_WALKS * u32::from(is_under_way);
            }
            // Any other damage will be repaired, and the step is taken again.
            Err(Stop::Interrupted(Interrupt::Damaged(page)))
                if quarantine.is_lost(replica, page) =>
            {
                self.obstacles.extend(at)
            }
            Err(Stop::Broken(_) | Stop::Interrupted(Interrupt::TooLarge)) => {
                self.obstacles.extend(at)
            }
            Err(_) => {}
        }
        stepped.map(drop)
    }
}
