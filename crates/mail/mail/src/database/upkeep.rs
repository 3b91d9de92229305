//! The active's own jobs: freeing and blanking space, converting mailboxes, packing tails, saving
//! claims of \Recent, and quarantine.

use std::time::Duration;

use candor_store::{Interrupt, JobId, PageId};
use candor_tree::Progress;
use candor_tree::space::erase::FreeWatcher;

use super::converter::Converter;
use super::eraser::{Eraser, note_owed_blanking};
use super::packer::Packer;
use super::{Clock, Database, Output};
use crate::account::{graveyard, returned_pages};
use crate::folder::conversion;
use crate::folder::recent::Saving;
use crate::job::Stop;
use crate::job::stop::unless_damaged;
use crate::long_change::unfinished;
use crate::outbox::schedule;
use crate::quarantine::{Outcome, Quarantine};
use crate::request::Tidying;
use crate::transfer::expiry::EXPIRY_INTERVAL;
use crate::{Owner, QuarantineReport, Refusal, UPLOAD_LEASE};

const TIDY_EVERY: Duration = Duration::from_millis(500);
/// A new active leaves a long change to its sender for so long, and first serves those who wait.
const SENDER_RETURN_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Upkeep {
    is_active: bool,
    pub wants_tidying: bool,
    tidied: Duration,
    tidying: Tidying,
    /// When the last upload's lease will have run out, in the time served.
    leases_end: Option<Duration>,
    /// When the patrol last had hidden mail looked at, in the time served.
    expiry_checked: Duration,
    eraser: Eraser,
    converter: Converter,
    packer: Packer,
    /// As tidying last saw it.
    next_redirect_unix_seconds: Option<u64>,
    tidy: Option<OwnJob>,
    erasing: Option<OwnJob>,
    converting: Option<OwnJob>,
    packing: Option<OwnJob>,
    claims: Option<OwnJob>,
    quarantine: Option<OwnJob>,
}

#[derive(Clone, Copy)]
struct OwnJob {
    id: JobId,
    awaited_repair: Option<PageId>,
}

impl OwnJob {
    fn new(id: JobId, awaited_repair: Option<PageId>) -> Self {
        Self { id, awaited_repair }
    }
}

impl Upkeep {
    pub fn note_lease(&mut self, served: Duration) {
        // Stamps are in whole seconds.
        self.leases_end = Some(served + UPLOAD_LEASE + Duration::from_secs(1));
    }

    pub fn wants_ticks(&self, served: Duration) -> bool {
        self.converter.is_due_soon(served)
            || self.wants_tidying
            || (self.is_active && self.eraser.has_work())
            || self.packer.has_work(served)
    }

    pub fn has_job(&self, id: JobId) -> bool {
        self.jobs().any(|job| job.id == id)
    }

    fn jobs(&self) -> impl Iterator<Item = OwnJob> + use<> {
        [
            self.tidy,
            self.erasing,
            self.converting,
            self.packing,
            self.claims,
            self.quarantine,
        ]
        .into_iter()
        .flatten()
    }
}

impl Database {
    /// Empty unless this copy is the serving active.
    pub fn quarantine(&self) -> QuarantineReport {
        self.quarantine.report(self.replica.store())
    }

    /// When the next redirect is due. `None` if none waits, or this copy is not the serving active.
    pub fn next_redirect_unix_seconds(&self) -> Option<u64> {
        self.upkeep.next_redirect_unix_seconds
    }

    /// How many have older mail to pack, or gaps to close. Zero unless this copy is the serving active.
    pub fn accounts_to_pack(&self) -> u64 {
        self.upkeep.packer.waiting_accounts()
    }

    /// Also of the lost pages that a report has no room for.
    pub fn owner_of_lost(&self, page: PageId) -> Option<&Owner> {
        self.quarantine.owner(page)
    }

    pub(super) fn restart_upkeep(&mut self) {
        let old = std::mem::take(&mut self.upkeep);
        for job in old.jobs() {
            self.replica.abandon(job.id);
        }
        self.upkeep.eraser = old.eraser.after_change_of_role();
        self.upkeep.is_active = self.epoch.is_some();
        self.awaiting_quarantine.clear();
        self.leaf_domains = Default::default();
        self.quarantine = Quarantine::default();
        if self.epoch.is_some() {
            self.upkeep.wants_tidying = true;
            self.upkeep.note_lease(Duration::ZERO);
            self.quarantine = Quarantine::of_new_active();
            self.wake_quarantine();
        }
    }

    /// An idle database gets no ticks, so what waits for a time is left to the patrol.
    pub(super) fn patrol_upkeep(&mut self) {
        let (upkeep, served) = (&mut self.upkeep, self.served.elapsed());
        upkeep.wants_tidying |= upkeep.leases_end.take_if(|end| *end <= served).is_some();
        if served >= upkeep.expiry_checked + EXPIRY_INTERVAL {
            (upkeep.wants_tidying, upkeep.expiry_checked) = (self.epoch.is_some(), served);
        }
        upkeep.eraser.note_time(served);
        if self.epoch.is_some() {
            let committed = self.replica.store().applied().position;
            upkeep.eraser.begin_round_if_due(committed);
        }
    }

    pub(super) fn tick_upkeep(&mut self, now: Duration) {
        if self.epoch.is_none() {
            return;
        }
        self.quarantine.tick(&self.replica, now);
        self.wake_quarantine();
        self.start_saving_claims();
        for job in self.upkeep.jobs() {
            if job.awaited_repair.is_some_and(|page| self.is_lost(page)) {
                self.ready.push_back(job.id);
            }
        }
        self.upkeep.wants_tidying |= self.upkeep.packer.is_count_due(self.served.elapsed());
        if self.upkeep.wants_tidying && now >= self.upkeep.tidied + TIDY_EVERY {
            self.start_tidy(now);
        }
        if self.upkeep.converting.is_none()
            && self.upkeep.converter.is_step_due(self.served.elapsed())
            && self.quarantine.is_loaded()
        {
            self.upkeep.converting = Some(self.start_own_job());
        }
        self.upkeep.packer.note_log_end(self.log_end());
        if self.upkeep.packing.is_none()
            && self.upkeep.packer.is_step_due(self.served.elapsed())
            && self.quarantine.is_loaded()
        {
            self.upkeep.packing = Some(self.start_own_job());
        }
        if self.upkeep.erasing.is_none() && self.upkeep.eraser.is_step_due(self.served.elapsed()) {
            self.upkeep.erasing = Some(self.start_own_job());
        }
    }

    pub(super) fn start_tidy(&mut self, now: Duration) {
        if self.upkeep.tidy.is_none() && self.quarantine.is_loaded() {
            (self.upkeep.wants_tidying, self.upkeep.tidied) = (false, now);
            self.upkeep.tidying = Tidying::default();
            self.upkeep.tidy = Some(self.start_own_job());
        }
    }

    pub(super) fn start_saving_claims(&mut self) {
        if self.upkeep.claims.is_none() && self.claims.has_unsaved() && self.quarantine.is_loaded()
        {
            self.upkeep.claims = Some(self.start_own_job());
        }
    }

    pub(super) fn is_lost(&self, page: PageId) -> bool {
        self.quarantine.is_lost(&self.replica, page)
    }

    /// Ends a call that needs a lost page.
    pub(super) fn turn_away(&mut self, id: JobId, page: PageId) {
        if let Some(job) = self.jobs.get(&id) {
            self.quarantine.blame(&job.call.request.account, page);
            self.wake_quarantine();
            self.finish(id, Err(Refusal::Unavailable));
        }
    }

    fn wake_quarantine(&mut self) {
        if self.upkeep.quarantine.is_none() && !self.quarantine.is_idle() {
            self.upkeep.quarantine = Some(self.start_own_job());
        }
    }

    fn start_own_job(&mut self) -> OwnJob {
        let id = self.replica.new_job();
        self.ready.push_back(id);
        OwnJob::new(id, None)
    }

    pub(super) fn run_upkeep(&mut self, id: JobId, now: Clock) {
        let job = if self.upkeep.tidy.is_some_and(|job| job.id == id) {
            self.upkeep.tidy = self.run_tidy(id, now);
            self.upkeep.tidy
        } else if self.upkeep.erasing.is_some_and(|job| job.id == id) {
            self.upkeep.erasing = self.run_eraser(id);
            self.upkeep.erasing
        } else if self.upkeep.converting.is_some_and(|job| job.id == id) {
            self.upkeep.converting = self.run_converter(id);
            self.upkeep.converting
        } else if self.upkeep.packing.is_some_and(|job| job.id == id) {
            self.upkeep.packing = self.run_packer(id, now);
            self.upkeep.packing
        } else if self.upkeep.claims.is_some_and(|job| job.id == id) {
            self.upkeep.claims = self.save_claims(id);
            self.upkeep.claims
        } else {
            self.upkeep.quarantine = self.run_quarantine(id, now);
            self.upkeep.quarantine
        };
        if job.is_none() {
            self.replica.abandon(id);
        }
    }

    /// `None` if the job has ended.
    fn run_tidy(&mut self, id: JobId, now: Clock) -> Option<OwnJob> {
        let time = self.time(now);
        let is_held = |root| self.quarantine.holds_tree(root);
        let mut in_long_changes = Vec::new();
        let tidied = self.replica.write(id, |pages| {
            in_long_changes = unless_damaged(unfinished::accounts(pages))?.unwrap_or_default();
            // In doubt, whoever sends them keeps asking.
            let next = unless_damaged(schedule::first_time(pages))?.unwrap_or(Some(0));
            self.upkeep.next_redirect_unix_seconds = next;
            if let Some(walk) = unless_damaged(conversion::under_way(pages))? {
                self.upkeep.converter.is_under_way = walk.is_some();
            }
            (self.upkeep.packer).look_at_lists(pages, self.served.elapsed())?;
            if returned_pages::take_back(pages)? == Progress::More {
                return Ok((Progress::More, Vec::new(), false));
            }
            let frees_accounts = graveyard::has_graves(pages)?;
            let mut watched = FreeWatcher::new(pages);
            let progress = self.upkeep.tidying.step(&mut watched, time, &is_held)?;
            let freed = frees_accounts.then(|| watched.into_freed()).transpose()?;
            let freed = freed.unwrap_or_default();
            let was_noted = note_owed_blanking(pages, &freed)?;
            Ok((progress, freed, was_noted))
        });
        let tidied = tidied.map(|(progress, freed, was_noted)| {
            self.upkeep.eraser.blank_soon(freed, was_noted);
            progress
        });
        for account in in_long_changes {
            match self.served.elapsed() >= SENDER_RETURN_TIMEOUT {
                true => self.attend_long_change(account, now.monotonic),
                false => self.upkeep.wants_tidying = true,
            }
        }
        match tidied {
            Ok(Progress::More) => self.awaiting_commit.push_back((self.log_end(), id)),
            Err(Stop::Interrupted(Interrupt::Wait)) => {}
            Err(Stop::Interrupted(Interrupt::Damaged(page))) => {
                return (!self.is_lost(page) && !self.quarantine.holds_tree(page))
                    .then(|| OwnJob::new(id, Some(page)));
            }
            Ok(Progress::Done) | Err(Stop::Interrupted(Interrupt::Unavailable)) => return None,
            Err(stop) => {
                let problem = format!("freeing space: {stop}");
                self.outputs.push_back(Output::Broken(problem));
                if !self.upkeep.tidying.pass_over_failed_duty() {
                    return None;
                }
                self.ready.push_back(id);
            }
        }
        Some(OwnJob::new(id, None))
    }

    /// `None` if the job has ended.
    fn run_eraser(&mut self, id: JobId) -> Option<OwnJob> {
        let (eraser, served) = (&mut self.upkeep.eraser, self.served.elapsed());
        match eraser.step(&mut self.replica, id, served, self.return_space) {
            Ok(()) | Err(Stop::Interrupted(Interrupt::Unavailable)) => {}
            Err(Stop::Interrupted(Interrupt::Wait)) => return Some(OwnJob::new(id, None)),
            Err(Stop::Interrupted(Interrupt::Damaged(_))) => eraser.pass_over_step(served),
            Err(stop) => {
                eraser.pass_over_step(served);
                let problem = format!("blanking free pages: {stop}");
                self.outputs.push_back(Output::Broken(problem));
            }
        }
        None
    }

    /// `None` if the job has ended.
    fn run_converter(&mut self, id: JobId) -> Option<OwnJob> {
        let (job, served) = ((&mut self.replica, id), self.served.elapsed());
        // Tidying finds the work that a step has listed.
        self.upkeep.wants_tidying = true;
        match (self.upkeep.converter).step(job, &self.quarantine, self.stride, served) {
            Err(Stop::Interrupted(Interrupt::Wait)) => return Some(OwnJob::new(id, None)),
            Err(stop @ (Stop::Broken(_) | Stop::Interrupted(Interrupt::TooLarge))) => {
                let problem = format!("converting a mailbox: {stop}");
                self.outputs.push_back(Output::Broken(problem));
            }
            _ => {}
        }
        None
    }

    /// `None` if the job has ended.
    fn run_packer(&mut self, id: JobId, now: Clock) -> Option<OwnJob> {
        let (start, times) = (self.log_end(), (self.time(now), self.served.elapsed()));
        let (packer, job) = (&mut self.upkeep.packer, (&mut self.replica, id));
        match packer.step(job, &self.quarantine, self.stride, times) {
            Ok(()) if packer.is_step_due(times.1) => match self.log_end() {
                end if end > start => self.awaiting_commit.push_back((end, id)),
                _ => self.ready.push_back(id),
            },
            Err(Stop::Interrupted(Interrupt::Wait)) => {}
            Err(stop @ (Stop::Broken(_) | Stop::Interrupted(Interrupt::TooLarge))) => {
                let problem = format!("packing tails: {stop}");
                self.outputs.push_back(Output::Broken(problem));
                return None;
            }
            _ => return None,
        }
        Some(OwnJob::new(id, None))
    }

    /// Each has its own transaction, so that one mailbox's trouble holds up no other's claim.
    /// `None` if the job has ended.
    fn save_claims(&mut self, id: JobId) -> Option<OwnJob> {
        let mut is_waiting = false;
        self.claims.save(|claim| {
            if self.quarantine.holds(&claim.account) {
                return Saving::Never;
            }
            if is_waiting {
                return Saving::Later;
            }
            match self.replica.write(id, |pages| claim.save(pages)) {
                Ok(()) => Saving::Done(self.replica.store().end().position),
                Err(Stop::Interrupted(Interrupt::Wait)) => {
                    is_waiting = true;
                    Saving::Later
                }
                Err(Stop::Interrupted(Interrupt::Damaged(page)))
                    if !self.quarantine.is_lost(&self.replica, page) =>
                {
                    Saving::Later
                }
                Err(Stop::Unfinished) => Saving::Later,
                Err(stop @ (Stop::Broken(_) | Stop::Interrupted(Interrupt::TooLarge))) => {
                    let problem = format!("{}: {stop}", claim.account);
                    self.outputs.push_back(Output::Broken(problem));
                    Saving::Never
                }
                Err(_) => Saving::Never,
            }
        });
        is_waiting.then(|| OwnJob::new(id, None))
    }

    /// `None` if the job has ended.
    fn run_quarantine(&mut self, id: JobId, now: Clock) -> Option<OwnJob> {
        let end = self.log_end();
        let outcome = self.quarantine.work(&mut self.replica, id, now);
        self.upkeep.wants_tidying |= self.log_end() > end;
        if self.quarantine.is_loaded() {
            self.ready
                .extend(std::mem::take(&mut self.awaiting_quarantine));
        }
        match outcome {
            Outcome::Progressed => {}
            Outcome::Renewed(page, owner) => self.outputs.push_back(Output::Renewed(page, owner)),
            Outcome::Broken(problem) => self.outputs.push_back(Output::Broken(problem)),
            Outcome::Waiting(page) => return Some(OwnJob::new(id, page)),
            Outcome::Resting => return None,
        }
        self.ready.push_back(id);
        Some(OwnJob::new(id, None))
    }
}
