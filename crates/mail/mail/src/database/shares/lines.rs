//! One job takes the steps of a mailbox's long change, and the others that need its end wait in line.
//!
//! If each took steps, a hundred would run in one turn of the database, and all miss the same pages.

use std::collections::BTreeMap;

use candor_store::JobId;

use crate::AccountKey;

#[derive(Default)]
pub(in crate::database) struct Lines(BTreeMap<AccountKey, Line>);

struct Line {
    stepping: JobId,
    waiting: Vec<JobId>,
}

impl Lines {
    /// Whether the job takes the next step. If not, [`Self::leave`] will give it back.
    /// The change's own job always does, since only progress keeps its sender waiting.
    pub fn admits(&mut self, job: JobId, account: AccountKey, owns_change: bool) -> bool {
        let line = self.0.entry(account).or_insert(Line {
            stepping: job,
            waiting: Vec::new(),
        });
        match owns_change || line.stepping == job {
            true => line.stepping = job,
            false => line.waiting.push(job),
        }
        line.stepping == job
    }

    /// If the job was taking the steps, it returns those that waited for it.
    pub fn leave(&mut self, job: JobId, account: AccountKey) -> Vec<JobId> {
        match self.0.get_mut(&account) {
            Some(line) if line.stepping != job => {
                line.waiting.retain(|&it| it != job);
                Vec::new()
            }
            _ => self.0.remove(&account).map_or(Vec::new(), |it| it.waiting),
        }
    }

    pub fn length(&self, account: AccountKey) -> usize {
        self.0.get(&account).map_or(0, |it| it.waiting.len())
    }

    pub fn stepping(&self) -> impl Iterator<Item = JobId> {
        self.0.values().map(|it| it.stepping)
    }

    pub fn waiting(&self) -> impl Iterator<Item = JobId> {
        self.0.values().flat_map(|it| &it.waiting).copied()
    }
}
