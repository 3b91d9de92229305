//! Frees the space of expunged mail, deleted accounts and forgotten uploads, a step at a time.

use std::collections::BTreeMap;

use candor_store::{PageId, WritePages};
use candor_tree::Progress;

use crate::account::{former_passwords, graveyard, stamping};
use crate::job::bad_records::BadRecords;
use crate::job::{Result, Time, meter};
use crate::message::uploads;
use crate::quarantine::ledger;
use crate::{outbox, transfer};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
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
    bad_records: BTreeMap<Duty, BadRecords>,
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
        if self.has_more(Duty::Redirects, |bad| {
            outbox::schedule::rebuild(pages, is_fenced, bad)
        })? || self.has_more(Duty::Stamps, |bad| stamping::step(pages, now, bad))?
            || self.has_more(Duty::FormerPasswords, |bad| {
                former_passwords::step(pages, now, bad)
            })?
        {
            return Ok(Progress::More);
        }
        let pages: &mut dyn WritePages = &mut ledger::Fenced { pages, is_fenced };
        let pages = &mut meter::Meter::new(pages);
        let has_more = self.has_more(Duty::Uploads, |bad| uploads::reclaim(pages, now, bad))?
            || self.has_more(Duty::DeletedAccounts, |bad| graveyard::clear(pages, bad))?
            || self.has_more(Duty::HiddenMail, |bad| {
                transfer::expiry::expire(pages, now, bad)
            })?;
        Ok(if has_more {
            Progress::More
        } else {
            Progress::Done
        })
    }

    /// After a step that would fail in the same way again: the round goes on without the record at
    /// which it failed, or else without that duty. Returns false if no duty was to blame.
    pub fn pass_over_failed_duty(&mut self) -> bool {
        let Some(duty) = self.stopped.take() else {
            return false;
        };
        if !self.bad_records.entry(duty).or_default().note_failure() {
            self.passed_over.push(duty);
        }
        true
    }

    fn has_more(
        &mut self,
        duty: Duty,
        step: impl FnOnce(&mut BadRecords) -> Result<Progress>,
    ) -> Result<bool> {
        if self.passed_over.contains(&duty) {
            return Ok(false);
        }
        let bad = self.bad_records.entry(duty).or_default();
        bad.end();
        let progress = step(bad);
        self.stopped = progress.is_err().then_some(duty);
        Ok(progress? == Progress::More)
    }
}
