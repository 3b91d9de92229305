//! Paces the packing of [`tails`](crate::tails), and gives the listed accounts a step each in turn.
//! Its times are in the time served.

use std::collections::BTreeSet;
use std::time::Duration;

use candor_replica::Replica;
use candor_store::{Interrupt, JobId, PAGE_BYTES, Position, ReadPages};
use candor_tree::Progress;

use crate::Address;
use crate::handover::table;
use crate::job::meter::{Meter, WriteMeter};
use crate::job::stop::unless_damaged;
use crate::job::{Result, Stop, Stride, Time};
use crate::quarantine::Quarantine;
use crate::tails::worklist::Worklist;

/// From when an account is seen on [`Worklist::Later`].
const LATER_DELAY: Duration = Duration::from_secs(300);
/// It may log as many bytes as all else has. Without such credit it takes a step this often.
const SLOW_STEP_INTERVAL: Duration = Duration::from_millis(250);
const MAX_CREDIT_BYTES: i64 = 16 << 20;
/// What a step costs at least, for its reads.
const MIN_STEP_BYTES: u64 = PAGE_BYTES as u64;
const MAX_SKIPPED_IN_A_STEP: usize = 256;
const COUNT_INTERVAL: Duration = Duration::from_secs(15);
/// They are counted in one step. A database is meant for a quarter as many.
const MAX_ACCOUNTS_COUNTED: u64 = 50_000;

#[derive(Default)]
pub(super) struct Packer {
    soon: Sweep,
    later: Sweep,
    /// While both are due they alternate.
    was_soon_last: bool,
    /// It owes one step at most.
    credit_bytes: i64,
    /// The end of the log as it last saw it.
    log_end: u64,
    next_slow_step: Duration,
    /// Their pages make no sense, which has been reported.
    broken: BTreeSet<Address>,
    /// The length of [`Worklist::Later`], on which older mail is.
    later_accounts: u64,
    next_count: Duration,
}

/// Goes through one list, and again while that leaves an account with more to do.
#[derive(Default)]
struct Sweep {
    next_begins: Option<Duration>,
    is_under_way: bool,
    after: Option<Address>,
}

impl Sweep {
    fn has_accounts(&self) -> bool {
        self.is_under_way || self.next_begins.is_some()
    }

    fn is_due(&self, served: Duration) -> bool {
        self.is_under_way || self.next_begins.is_some_and(|it| it <= served)
    }
}

impl Packer {
    /// Any change may have listed an account.
    pub fn note_log_end(&mut self, end: Position) {
        let logged_bytes = end.0.saturating_sub(self.log_end);
        if logged_bytes > 0 {
            self.credit_bytes = (self.credit_bytes + logged_bytes as i64).min(MAX_CREDIT_BYTES);
            (self.log_end, self.soon.next_begins) = (end.0, Some(Duration::ZERO));
        }
    }

    pub fn look_at_lists(&mut self, pages: &mut dyn ReadPages, served: Duration) -> Result<()> {
        for (list, sweep, begins) in [
            (Worklist::Soon, &mut self.soon, served),
            (Worklist::Later, &mut self.later, served + LATER_DELAY),
        ] {
            if let Some(Some(_)) = unless_damaged(list.next(pages, None))? {
                sweep.next_begins.get_or_insert(begins);
            }
        }
        if self.later.has_accounts() && served >= self.next_count {
            let count = unless_damaged(Worklist::Later.count(pages, MAX_ACCOUNTS_COUNTED))?;
            self.later_accounts = count.unwrap_or(self.later_accounts);
            self.next_count = served + COUNT_INTERVAL;
        }
        Ok(())
    }

    /// [`Self::look_at_lists`] counts.
    pub fn is_count_due(&self, served: Duration) -> bool {
        self.later.is_due(served) && served >= self.next_count
    }

    pub fn waiting_accounts(&self) -> u64 {
        match self.later.has_accounts() {
            true => self.later_accounts,
            false => 0,
        }
    }

    pub fn has_work(&self, served: Duration) -> bool {
        self.soon.is_due(served) || self.later.is_due(served)
    }

    pub fn is_step_due(&self, served: Duration) -> bool {
        self.has_work(served) && (self.credit_bytes > 0 || served >= self.next_slow_step)
    }

    /// After [`Interrupt::Wait`], call it again once the job is woken. After any other error the
    /// account stays listed, for the next sweep.
    pub fn step(
        &mut self,
        (replica, job): (&mut Replica, JobId),
        quarantine: &Quarantine,
        stride: Stride,
        (now, served): (Time, Duration),
    ) -> Result<()> {
        self.note_log_end(replica.store().end().position);
        let is_soon = !self.later.is_due(served) || self.soon.is_due(served) && !self.was_soon_last;
        let (list, sweep) = match is_soon {
            true => (Worklist::Soon, &mut self.soon),
            false => (Worklist::Later, &mut self.later),
        };
        if !sweep.is_under_way {
            (sweep.is_under_way, sweep.next_begins) = (true, None);
        }
        let mut at = None;
        let stepped = replica.write(job, |pages| {
            let is_skipped = |it: &Address| self.broken.contains(it) || quarantine.holds(it);
            let (pages, after) = (&mut Meter::with_stride(pages, stride), sweep.after.clone());
            step_in_next_account(pages, (list, after), &is_skipped, now, &mut at)
        });
        match &stepped {
            Err(Stop::Interrupted(Interrupt::Wait)) => return stepped.map(drop),
            Err(Stop::Broken(_) | Stop::Interrupted(Interrupt::TooLarge)) => {
                self.broken.extend(at.clone())
            }
            Ok(Progress::More) => sweep.next_begins = Some(served),
            Ok(Progress::Done) | Err(_) => {}
        }
        (sweep.is_under_way, sweep.after) = (at.is_some(), at);
        let end = replica.store().end().position.0;
        if sweep.is_under_way {
            let cost_bytes = end.saturating_sub(self.log_end).max(MIN_STEP_BYTES);
            self.credit_bytes = self.credit_bytes.max(0) - cost_bytes as i64;
            self.next_slow_step = served + SLOW_STEP_INTERVAL;
        }
        (self.log_end, self.was_soon_last) = (end, is_soon);
        stepped.map(drop)
    }
}

/// Leaves the account that it has got to in `at`, or none at the list's end.
fn step_in_next_account(
    pages: &mut WriteMeter,
    (list, mut after): (Worklist, Option<Address>),
    is_skipped: &dyn Fn(&Address) -> bool,
    now: Time,
    at: &mut Option<Address>,
) -> Result<Progress> {
    for _ in 0..MAX_SKIPPED_IN_A_STEP {
        after = list.next(pages, after.as_ref())?;
        at.clone_from(&after);
        let Some(address) = &after else {
            break;
        };
        // A mover's last pass over an account must find no change.
        let is_served_here = table::read(pages)?.is_none_or(|table| {
            table.is_settled(now.timeline, now.skips)
                && table.find(address.slot()).1.is_own()
                && !table.is_closed(address.slot(), now.tenure())
        });
        if is_served_here && !is_skipped(address) {
            return list.step(pages, address);
        }
    }
    Ok(Progress::Done)
}
