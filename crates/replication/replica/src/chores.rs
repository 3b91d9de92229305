//! Work that an operator asks of one copy, and waits for.

use std::collections::BTreeMap;
use std::time::Duration;

use candor_store::{CheckReport, PageId, Position};
use serde::{Deserialize, Serialize};

use crate::Action;
use crate::context::Context;
use crate::joining::VERIFICATION;
use crate::repair::Repair;

const MAX_CHORES: usize = 16;
/// A chore that gets no further for this long has failed.
const CHORE_STALL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ChoreId(pub u64);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Chore {
    /// The copy first waits until it has applied the log this far. Then it writes out its pages.
    pub through: Position,
    /// Also read every page back, and repair what can be repaired.
    pub verify: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChoreReport {
    pub pages: u64,
    pub bad: u64,
    pub unrepairable: u64,
    /// Damage to the log, the map or the root, in words.
    pub findings: Vec<String>,
}

enum Stage {
    CatchingUp,
    WritingOut(u64),
    /// A check that began earlier may have passed pages that were damaged since.
    AwaitingTurn,
    Checking,
    Repairing(Vec<PageId>),
    WritingRepairs(u64),
    /// A page whose repairs the disk kept losing counts as pending until one is seen to hold.
    ReadingBack,
}

struct Running {
    id: ChoreId,
    chore: Chore,
    stage: Stage,
    report: ChoreReport,
    /// Bad pages that were written anew before any repair, and whether each was known to be lost.
    overwritten: BTreeMap<PageId, bool>,
    progress: (u64, Duration),
}

#[derive(Default)]
pub(crate) struct Chores {
    running: Vec<Running>,
    checkpointed: u64,
}

impl Chores {
    pub fn is_idle(&self) -> bool {
        self.running.is_empty()
    }

    pub fn start(&mut self, cx: &mut Context, id: ChoreId, chore: Chore) {
        if self.running.len() >= MAX_CHORES || cx.store.failure().is_some() {
            return end(cx, id, None);
        }
        self.running.push(Running {
            id,
            chore,
            stage: Stage::CatchingUp,
            report: ChoreReport::default(),
            overwritten: BTreeMap::new(),
            progress: (0, cx.now),
        });
    }

    pub fn checkpointed(&mut self, sequence: u64) {
        self.checkpointed = sequence;
    }

    pub fn checked(&mut self, check: &CheckReport) {
        for running in &mut self.running {
            if matches!(running.stage, Stage::Checking) {
                running.report.pages = check.pages.into();
                running.report.bad = check.bad_pages.len() as u64;
                running.report.findings = check.findings.iter().map(ToString::to_string).collect();
                running.stage =
                    Stage::Repairing(check.bad_pages.iter().map(|bad| bad.page).collect());
            }
        }
    }

    pub fn overwritten(&mut self, page: PageId, is_lost: bool) {
        for running in &mut self.running {
            if matches!(running.stage, Stage::Checking | Stage::Repairing(_)) {
                *running.overwritten.entry(page).or_default() |= is_lost;
            }
        }
    }

    pub fn fail_all(&mut self, cx: &mut Context) {
        for running in self.running.drain(..) {
            end(cx, running.id, None);
        }
    }

    pub fn advance(&mut self, cx: &mut Context, repair: &mut Repair) {
        let checkpointed = self.checkpointed;
        self.running.retain_mut(|running| {
            let is_done = running.advance(cx, repair, checkpointed);
            let is_stuck = cx.since(running.progress.1) > CHORE_STALL_TIMEOUT;
            if is_done || is_stuck {
                let report = is_done.then(|| std::mem::take(&mut running.report));
                end(cx, running.id, report);
            }
            !is_done && !is_stuck
        });
    }
}

fn end(cx: &mut Context, id: ChoreId, report: Option<ChoreReport>) {
    match id {
        // What it found bad counts as unconfirmed until its repair has been read back.
        VERIFICATION => cx.end_verification(report.is_some()),
        _ => cx.actions.push_back(Action::ChoreDone(id, report)),
    }
}

impl Running {
    /// Returns whether the chore is done.
    fn advance(&mut self, cx: &mut Context, repair: &mut Repair, checkpointed: u64) -> bool {
        let store = &mut cx.store;
        let mut progress = store
            .check_progress()
            .map_or(0, |(passed, _)| passed.into());
        match &mut self.stage {
            Stage::CatchingUp if store.applied().position >= self.chore.through => {
                self.stage = Stage::WritingOut(store.request_checkpoint());
            }
            Stage::CatchingUp => progress = store.applied().position.0,
            Stage::WritingOut(needed) if checkpointed >= *needed => {
                if !self.chore.verify {
                    return true;
                }
                self.stage = Stage::AwaitingTurn;
                return self.advance(cx, repair, checkpointed);
            }
            Stage::AwaitingTurn if store.check_progress().is_none() => {
                store.start_check();
                self.stage = Stage::Checking;
            }
            Stage::Repairing(_) if store.has_untold_events() => return false,
            Stage::Repairing(left) => {
                while let Some(&page) = left.last() {
                    match (
                        store.pending().contains(page.0),
                        self.overwritten.get(&page),
                    ) {
                        (true, _) if !repair.fetcher.is_exhausted(page) => break,
                        (true, _) | (false, Some(true)) => self.report.unrepairable += 1,
                        // Neither repaired nor lost. A slightly later check would have found it sound.
                        (false, Some(false)) => self.report.bad -= 1,
                        (false, None) => {}
                    }
                    left.pop();
                }
                progress = store.pending().len();
                if left.is_empty() && repair.log_patrol.is_idle() {
                    self.stage = Stage::WritingRepairs(store.request_checkpoint());
                }
            }
            Stage::WritingRepairs(needed) if checkpointed >= *needed => {
                repair.read_back_rejected(cx);
                self.stage = Stage::ReadingBack;
                return self.advance(cx, repair, checkpointed);
            }
            Stage::ReadingBack if store.rejected().is_empty() => return true,
            Stage::ReadingBack => {
                progress = store.unconfirmed().len();
                if !repair.patrol.is_reading_back_repairs() {
                    return true;
                }
            }
            Stage::WritingRepairs(_)
            | Stage::WritingOut(_)
            | Stage::AwaitingTurn
            | Stage::Checking => {}
        }
        if progress != self.progress.0 {
            self.progress = (progress, cx.now);
        }
        false
    }
}
