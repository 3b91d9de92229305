//! Quarantine's work, one small job at a time, the most urgent first.
//!
//! Every job is a transaction, even one that writes nothing. So it sees the changes that are not
//! committed yet, and no change can slip in between finding an owner and holding its mailbox.

use std::time::Duration;

use candor_replica::Replica;
use candor_store::{Interrupt, JobId, PageId};

use super::{Owner, Quarantine, Search};
use crate::job::Stop;
use crate::message::uploads::discard_if_open;
use crate::quarantine::ledger;
use crate::quarantine::owners::{Findings, Walk, is_damaged};
use crate::quarantine::renewal::{self, Certainties};
use crate::{Clock, Era};

/// Each kind of job runs only while less than this much work has been done in the tick.
const RECHECK_WORK: usize = 128;
const SEARCH_WORK: usize = 256;
const URGENT_WORK: usize = 1024;
const BATCH_PAGES: usize = 64;
/// The work of saving or rechecking a batch.
const BATCH_WORK: usize = 16;
const SEARCH_AGAIN_SOON: Duration = Duration::from_secs(2);
const SEARCH_AGAIN: Duration = Duration::from_secs(3600);

pub(crate) enum Outcome {
    /// Run it again.
    Progressed,
    /// The store wakes the job. If it awaits a page's repair, run it again once that page is lost.
    Waiting(Option<PageId>),
    /// Until the next tick.
    Resting,
    /// Run it again.
    Renewed(PageId, Owner),
    Broken(String),
}

#[derive(Clone, Copy)]
enum Task {
    Load,
    Renew,
    WriteOff,
    DiscardUpload,
    DiscardDerived,
    Save,
    SearchSuspect,
    Recheck,
    Search,
}

impl Quarantine {
    pub fn work(&mut self, replica: &mut Replica, job: JobId, clock: Clock) -> Outcome {
        let now = clock.monotonic;
        let Some(task) = self.next_task(now) else {
            return Outcome::Resting;
        };
        let mut outcome = Outcome::Progressed;
        let result = match task {
            Task::Renew => self.renew(replica, job).map(|renewed| outcome = renewed),
            Task::WriteOff => self.write_off(replica, job, clock.unix_seconds).map(|it| {
                self.work += BATCH_WORK;
                outcome = it;
            }),
            Task::Load => self.load(replica, job),
            Task::DiscardUpload => self.discard_upload(replica, job),
            Task::DiscardDerived => self.discard_derived(replica, job),
            Task::Save => self.save(replica, job),
            Task::SearchSuspect => self.search_suspect(replica, job),
            Task::Recheck => self.recheck(replica, job).map(|it| outcome = it),
            Task::Search => self.search(replica, job, now),
        };
        match result {
            Ok(()) => outcome,
            Err(Stop::Interrupted(Interrupt::Wait)) => Outcome::Waiting(None),
            Err(Stop::Interrupted(Interrupt::Unavailable)) => Outcome::Resting,
            Err(Stop::Interrupted(Interrupt::Damaged(page))) if !self.is_lost(replica, page) => {
                Outcome::Waiting(Some(page))
            }
            Err(Stop::Interrupted(Interrupt::Damaged(_))) => {
                self.give_up(task);
                Outcome::Progressed
            }
            Err(stop) => {
                self.give_up(task);
                Outcome::Broken(format!("quarantine: {stop}"))
            }
        }
    }

    fn next_task(&mut self, now: Duration) -> Option<Task> {
        if !self.register.seeks_any() {
            self.search = None;
            self.suspects.clear();
        }
        let must_search = self.search.is_some()
            || !self.register.unowned.is_empty()
            || !self.register.hidden.is_empty() && now >= self.next_search;
        let tasks = [
            (Task::Load, !self.is_loaded(), usize::MAX),
            (Task::Renew, !self.to_renew.is_empty(), URGENT_WORK),
            (
                Task::DiscardUpload,
                !self.in_uploads.is_empty(),
                URGENT_WORK,
            ),
            (
                Task::DiscardDerived,
                !self.in_derived.is_empty(),
                URGENT_WORK,
            ),
            (Task::Save, !self.unsaved.is_empty(), URGENT_WORK),
            (Task::SearchSuspect, !self.suspects.is_empty(), URGENT_WORK),
            (Task::Recheck, !self.to_recheck.is_empty(), RECHECK_WORK),
            (Task::WriteOff, self.write_offs.has_work(), SEARCH_WORK),
            (Task::Search, must_search, SEARCH_WORK),
        ];
        let mut tasks = tasks.into_iter();
        tasks.find_map(|(task, is_due, limit)| (is_due && self.work < limit).then_some(task))
    }

    /// Steps past what the task could not do. What cannot be saved still holds in this epoch.
    fn give_up(&mut self, task: Task) {
        self.work += BATCH_WORK;
        match task {
            Task::Load => self.loading = None,
            Task::Renew => drop(self.to_renew.pop()),
            Task::WriteOff => self.write_offs.put_off(),
            Task::DiscardUpload => drop(self.in_uploads.pop()),
            Task::DiscardDerived => drop(self.in_derived.pop()),
            Task::Save => drop(self.unsaved.pop_first()),
            Task::SearchSuspect => drop(self.suspects.pop_first()),
            Task::Recheck => drop(self.to_recheck.pop()),
            Task::Search => self.search.iter_mut().for_each(|it| {
                it.walk.skip_tree();
                it.is_complete = false;
            }),
        }
    }

    fn load(&mut self, replica: &mut Replica, job: JobId) -> Result<(), Stop> {
        let from = self.loading.as_deref().unwrap_or_default();
        let part = match replica.write(job, |pages| ledger::load(pages, from, None)) {
            Err(Stop::Interrupted(Interrupt::Damaged(page))) if self.is_lost(replica, page) => {
                replica.write(job, |pages| ledger::load(pages, from, Some(page)))?
            }
            part => part?,
        };
        // The last active may have had no time to note a deletion.
        let deleted = replica.write(job, |pages| {
            let owners = part.entries.iter().map(|(_, owner)| owner);
            (owners.map(|it| ledger::is_deleted(pages, it))).collect::<Result<Vec<_>, _>>()
        })?;
        for ((page, owner), is_deleted) in part.entries.into_iter().zip(deleted) {
            match is_deleted {
                true => self.assign(page, Owner::DeletedMail),
                false => self.register.assign(page, owner),
            }
        }
        self.loading = part.next;
        Ok(())
    }

    fn save(&mut self, replica: &mut Replica, job: JobId) -> Result<(), Stop> {
        let batch: Vec<_> = self.unsaved.iter().copied().take(BATCH_PAGES).collect();
        replica.write(job, |pages| {
            (batch.iter())
                .try_for_each(|&page| ledger::save(pages, page, self.register.owner(page)))
        })?;
        for page in &batch {
            self.unsaved.remove(page);
        }
        self.work += BATCH_WORK;
        Ok(())
    }

    fn renew(&mut self, replica: &mut Replica, job: JobId) -> Result<Outcome, Stop> {
        let page = *self.to_renew.last().expect("the task is due");
        // The count leaves out uncommitted pages. If any made the file longer, it wrote the summary.
        let known = Certainties {
            page_count: replica.store().page_count(),
            next_era: Era(replica.store().end().position.0),
        };
        let mut outcome = Outcome::Progressed;
        if let Some(owner) = self.register.owner(page).cloned()
            && replica.write(job, |pages| renewal::renew(pages, page, &owner, known))?
        {
            self.lift(page);
            outcome = Outcome::Renewed(page, owner);
        }
        self.to_renew.pop();
        self.work += BATCH_WORK;
        Ok(outcome)
    }

    fn discard_upload(&mut self, replica: &mut Replica, job: JobId) -> Result<(), Stop> {
        let (page, address, key) = self.in_uploads.last().expect("the task is due");
        if self.register.contains(*page)
            && replica.write(job, |pages| discard_if_open(pages, address, key))?
        {
            self.assign(*page, Owner::DeletedMail);
        }
        self.in_uploads.pop();
        self.work += 1;
        Ok(())
    }

    fn discard_derived(&mut self, replica: &mut Replica, job: JobId) -> Result<(), Stop> {
        let derived = self.in_derived.last().expect("the task is due");
        replica.write(job, |pages| derived.discard(pages))?;
        self.in_derived.pop();
        self.work += 1;
        Ok(())
    }

    fn recheck(&mut self, replica: &mut Replica, job: JobId) -> Result<Outcome, Stop> {
        let rest = self.to_recheck.len().saturating_sub(BATCH_PAGES);
        let (batch, root) = (&self.to_recheck[rest..], ledger::TREE.root());
        let (renews_list, sound) = replica.write(job, |pages| {
            let renews_list = batch.contains(&root) && is_damaged(pages, root)?;
            ledger::recheck(pages, batch).map(|sound| (renews_list, sound))
        })?;
        for page in sound {
            self.lift(page);
        }
        self.to_recheck.truncate(rest);
        self.work += BATCH_WORK;
        // The list's other pages stay allocated, as whenever a page is made anew.
        Ok(match renews_list {
            true => Outcome::Renewed(root, Owner::QuarantineList),
            false => Outcome::Progressed,
        })
    }

    fn search_suspect(&mut self, replica: &mut Replica, job: JobId) -> Result<(), Stop> {
        let mut suspect = self.suspects.first_entry().expect("the task is due");
        let is_sought = |page| self.register.is_sought(page);
        let findings = replica.write(job, |pages| suspect.get_mut().step(pages, &is_sought))?;
        if suspect.get().is_done() {
            suspect.remove();
        }
        self.take(findings);
        Ok(())
    }

    fn search(&mut self, replica: &mut Replica, job: JobId, now: Duration) -> Result<(), Stop> {
        let register = &self.register;
        let search = self.search.get_or_insert_with(|| Search {
            walk: Walk::of_database(),
            sought: register.unowned.iter().copied().collect(),
            is_worth_repeating: false,
            is_complete: true,
            unmet: (register
                .hidden
                .iter()
                .map(|&it| (it, replica.store().version(it))))
            .collect(),
        });
        let is_sought = |page| register.is_sought(page);
        let findings = replica.write(job, |pages| search.walk.step(pages, &is_sought))?;
        let mut obstacles = findings.obstacles.iter();
        search.is_worth_repeating |= obstacles.any(|&page| !register.contains(page));
        search.is_complete &= findings.obstacles.is_empty();
        for page in &findings.met {
            search.unmet.remove(page);
        }
        self.take(findings);
        if let Some(search) = self.search.take_if(|search| search.walk.is_done()) {
            for page in search.sought {
                if self.register.unowned.contains(&page) {
                    self.assign(page, Owner::Hidden);
                }
            }
            if search.is_complete {
                self.write_offs.note_unreferenced(search.unmet);
            }
            self.next_search = match search.is_worth_repeating || search.is_complete {
                true => now + SEARCH_AGAIN_SOON,
                false => now + SEARCH_AGAIN,
            };
        }
        Ok(())
    }

    fn take(&mut self, findings: Findings) {
        self.work += findings.leaves;
        self.write_offs.note_nodes(findings.dispensable);
        self.in_derived.extend(findings.in_derived);
        self.in_uploads.extend(findings.in_uploads);
        for (page, owner) in findings.owners {
            self.assign(page, owner);
        }
    }
}
