//! Checks the calls that a database has in memory against its queues and budgets.

use std::collections::BTreeSet;

use super::{Database, Load, MAX_CALLS};
use crate::Refusal;

impl Database {
    /// For the simulator, after [`Database::poll`] has returned `None`. The pages have a check of
    /// their own, [`crate::check_invariants`].
    ///
    /// # Panics
    /// If an invariant is broken.
    pub fn check_invariants(&self) {
        let check = |holds: bool, rule: &str| assert!(holds, "broken invariant: mail: {rule}");
        let (jobs, store) = (|| self.jobs.values(), self.replica.store());
        check(self.epoch == self.replica.serving(), "it knows its role");
        check(
            self.ready.is_empty() && self.outputs.is_empty(),
            "all that is ready has run",
        );
        check(self.jobs.len() <= MAX_CALLS, "calls are bounded");
        let is_idle =
            self.jobs.is_empty() && self.changing.is_empty() && !self.late_changes.has_holds();
        check(self.epoch.is_some() || is_idle, "only an active has calls");

        let mut load = Load::default();
        for job in jobs() {
            load.add(job.call.request.account.key(), job.change_bytes);
            load.add_reply(job.call.request.account.key(), job.reply_bytes);
        }
        check(self.load == load, "calls and replies are counted");

        let uncommitted = store.applied().position + 1..=store.end().position;
        let ends = self.changing.iter().map(|&(end, _)| end);
        check(
            ends.clone().is_sorted() && ends.clone().all(|end| uncommitted.contains(&end)),
            "unannounced changes are uncommitted, and in the log's order",
        );
        let ends = self.awaiting_commit.iter().map(|&(end, _)| end);
        check(
            ends.clone().is_sorted() && ends.clone().all(|end| uncommitted.contains(&end)),
            "jobs await commits that are to come, in the log's order",
        );

        let committing = self.awaiting_commit.iter();
        let committing = committing
            .chain(&self.awaiting_third_party)
            .chain(&self.awaiting_room)
            .chain(&self.awaiting_note)
            .map(|&(_, id)| id);
        let answering = committing.chain(self.awaiting_proof.values().flatten().copied());
        let parked = (self.awaiting_memory.keys().chain(&self.awaiting_quarantine)).copied();
        check(
            (parked.clone().chain(self.claims.untold()))
                .chain(self.unattended.iter().copied())
                .all(|id| self.jobs.contains_key(&id)),
            "a job that has ended leaves nothing behind",
        );
        let mut waiting = (answering
            .clone()
            .chain(parked)
            .chain(self.late_changes.waiting())
            .chain(self.shares.lines.waiting())
            .chain(self.shares.waiting()))
        .filter(|id| self.jobs.contains_key(id));
        let mut seen = BTreeSet::new();
        check(
            waiting.all(|id| seen.insert(id)),
            "a job waits for one thing",
        );
        let lines = &self.shares.lines;
        check(
            (lines.stepping().chain(lines.waiting()))
                .all(|id| self.jobs.get(&id).is_some_and(|it| it.is_resuming())),
            "only jobs that need a long change's end are in its line",
        );
        let answering = BTreeSet::from_iter(answering);
        check(
            (self.jobs.iter()).all(|(id, job)| job.answer().is_none() || answering.contains(id)),
            "an answer is held back only for a commit, a note or a proof",
        );
        check(
            self.awaiting_quarantine.is_empty() || !self.quarantine.is_loaded(),
            "no job waits for a list that is loaded",
        );
        check(
            self.shares.waiting().next().is_some() == self.shares.alarm().is_some(),
            "an alarm ends each wait for a share",
        );
        let is_unanswered = |hold| {
            let mut answers = jobs().filter_map(|job| job.answer());
            answers.any(|it| matches!(it, Err(Refusal::Overtaken(_, id)) if *id == hold))
        };
        check(
            self.late_changes.will_all_end(is_unanswered),
            "every hold ends",
        );
    }
}
