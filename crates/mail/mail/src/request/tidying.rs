//! Frees the space of expunged mail, deleted accounts and forgotten uploads, a step at a time.

use candor_store::{PageId, WritePages};
use candor_tree::Progress;

use crate::account::{former_passwords, graveyard, stamping};
use crate::job::{Result, Time, meter};
use crate::message::uploads;
use crate::quarantine::ledger;
use crate::{outbox, transfer};

#[derive(Clone, Copy, PartialEq)]
enum Duty {
    Redirects,
    Stamps,
    FormerPasswords,
    Uploads,
    DeletedAccounts,
    HiddenMail,
}

/// A round of steps, which ends when one returns [`Progress::Done`].
#[derive(Default)]
pub(crate) struct Tidying {
    /// The one at which the last step stopped short.
    stopped: Option<Duty>,
    passed_over: Vec<Duty>,
}

impl Tidying {
    /// It leaves alone the trees whose root `is_fenced`. A schedule of redirects that lost a page
    /// comes first.
    pub fn step(
        &mut self,
        pages: &mut dyn WritePages,
        now: Time,
        is_fenced: &dyn Fn(PageId) -> bool,
    ) -> Result<Progress> {
        if self.has_more(Duty::Redirects, || {
            outbox::schedule::rebuild(pages, is_fenced)
        })? || self.has_more(Duty::Stamps, || stamping::step(pages, now))?
            || self.has_more(Duty::FormerPasswords, || former_passwords::step(pages, now))?
        {
            return Ok(Progress::More);
        }
        let pages: &mut dyn WritePages = &mut ledger::Fenced { pages, is_fenced };
        let pages = &mut meter::Meter::new(pages);
        let has_more = self.has_more(Duty::Uploads, || uploads::reclaim(pages, now))?
            || self.has_more(Duty::DeletedAccounts, || graveyard::clear(pages))?
            || self.has_more(Duty::HiddenMail, || transfer::expiry::expire(pages, now))?;
        Ok(if has_more {
            Progress::More
        } else {
            Progress::Done
        })
    }

    /// After a step that would fail in the same way again: the round goes on without that duty, so
    /// that one bad record does not stop the others. Returns false if no duty was to blame.
    pub fn pass_over_failed_duty(&mut self) -> bool {
        self.passed_over.extend(self.stopped);
        self.stopped.take().is_some()
    }

    fn has_more(&mut self, duty: Duty, step: impl FnOnce() -> Result<Progress>) -> Result<bool> {
        if self.passed_over.contains(&duty) {
            return Ok(false);
        }
        let progress = step();
        self.stopped = progress.is_err().then_some(duty);
        Ok(progress? == Progress::More)
    }
}
