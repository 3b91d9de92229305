//! What follows when recovery could not read something.
//!
//! A read error never shows that bytes are gone. Recovery has to work around it, with an older root
//! or a shorter log, so the copy may hold more than it knows. Hence:
//!
//! 1. [`OpeningRetries`] rejects such an opening until the errors have lasted.
//! 2. The copy then says so ([`Store::unread`]), saves no root or map, and stops now and then to be
//!    opened again. Its peers count it as a bad disk.
//! 3. Once a leader is known to hold all that was committed, the root and map may be replaced
//!    ([`Store::resume_checkpoints`]).
//! 4. The rest of the ring is kept until the log has caught up ([`Store::confirm_log_end`]).

use std::time::Duration;

use super::Store;
use crate::sabotage::Sabotage;
use crate::{Finding, StoreError};

/// Errors that go on for this long are worked around, like a lie of the disk.
const LASTING_READ_ERROR: Duration = Duration::from_secs(20);
/// How often a copy that waits with something unread is opened again.
const REOPEN_INTERVAL: Duration = Duration::from_secs(10);
/// The most that the time between two errors counts for, so that a pause or a jump of the clock
/// does not turn a few errors into a lasting one.
const MAX_COUNTED_GAP: Duration = Duration::from_secs(8);
const FORGET_READ_ERRORS_AFTER: Duration = Duration::from_secs(300);

/// Tells a lasting read error from a passing one. Replace it with a new one after a good read.
#[derive(Default)]
pub struct ReadErrorTimer {
    lasted: Duration,
    latest: Option<Duration>,
}

impl ReadErrorTimer {
    /// Notes an error, and says whether the errors have lasted.
    pub fn has_lasted(&mut self, now: Duration) -> bool {
        let gap = (self.latest.replace(now)).map(|latest| now.saturating_sub(latest));
        self.lasted = match gap {
            Some(gap) if gap < FORGET_READ_ERRORS_AFTER => self.lasted + gap.min(MAX_COUNTED_GAP),
            _ => Duration::ZERO,
        };
        self.lasted >= LASTING_READ_ERROR || Sabotage::ReadErrorMeansGone.is_on()
    }
}

/// Judges each attempt to open one copy.
#[derive(Default)]
pub struct OpeningRetries(ReadErrorTimer);

impl OpeningRetries {
    /// After an error, open the copy again a little later.
    pub fn judge(
        &mut self,
        opened: Result<Store, StoreError>,
        now: Duration,
    ) -> Result<Store, StoreError> {
        match opened
            .as_ref()
            .map(|store| store.recovery_read_error.clone())
        {
            Ok(Some(finding)) if !self.0.has_lasted(now) => {
                return Err(StoreError::Unread(finding));
            }
            Ok(Some(_)) | Err(StoreError::Unread(_)) => {}
            // Whatever else may have failed, the read errors have not lasted.
            Ok(None) | Err(_) => *self = Self::default(),
        }
        opened
    }
}

pub(super) struct Unread {
    finding: Finding,
    holds_checkpoints: bool,
    first_tick: Option<Duration>,
}

impl Unread {
    pub fn new(finding: Finding) -> Self {
        Self {
            finding,
            holds_checkpoints: true,
            first_tick: None,
        }
    }
}

impl Store {
    /// What recovery could not read, while that may hide committed records.
    pub fn unread(&self) -> Option<&Finding> {
        self.unread.as_ref().map(|unread| &unread.finding)
    }

    /// Call it when some copy is known to hold all that was committed.
    pub fn resume_checkpoints(&mut self) {
        if let Some(unread) = &mut self.unread {
            unread.holds_checkpoints = false;
        }
    }

    /// Call it when nothing committed can lie beyond the end of this log.
    pub fn confirm_log_end(&mut self) {
        self.unread = None;
        self.log.has_unread_end = false;
    }

    /// No record can be written, because the block that the log ends in could not be read. The
    /// records that share it are older than the checkpoint. [`Store::mend_log`] can supply them.
    pub fn needs_last_block(&self) -> bool {
        self.log.lacks_start_of_block() && !self.holds_checkpoints()
    }

    /// Call it when no peer has those records. Their pages have all been written, so this only
    /// recycles them early.
    pub fn give_up_last_block(&mut self) {
        self.log.give_up_start_of_block();
    }

    pub(super) fn holds_checkpoints(&self) -> bool {
        (self.unread.as_ref()).is_some_and(|unread| unread.holds_checkpoints)
    }

    pub(super) fn reopen_if_due(&mut self, now: Duration) {
        if let Some(unread) = self.unread.as_mut().filter(|it| it.holds_checkpoints)
            && now.saturating_sub(*unread.first_tick.get_or_insert(now)) >= REOPEN_INTERVAL
        {
            let error = StoreError::Unread(unread.finding.clone());
            self.fail(error);
        }
    }
}
