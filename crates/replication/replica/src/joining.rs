//! A copy that a move brings in reads every page back from its own disk before it replaces another.
//! Being trusted says only that it has the log's end. It may lack only what the active has lost too.

use std::collections::BTreeSet;
use std::time::Duration;

use candor_store::PageId;

use crate::chores::Chores;
use crate::context::Context;
use crate::roles::Role;
use crate::{Assignment, Chore, ChoreId, Message, NodeId};

/// The copy's own verification. No caller counts its chores this far.
pub(crate) const VERIFICATION: ChoreId = ChoreId(u64::MAX);
const VERIFY_AGAIN_DELAY: Duration = Duration::from_secs(2);
/// A new active knows how much is committed only once an acker has answered, and may have none.
const FIRST_COMMIT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Verification {
    #[default]
    Due,
    /// Until the next patrol, at least.
    AwaitsCommits,
    Running,
    /// A seed or older commits have come meanwhile, so the result will say nothing.
    Spoilt,
    FailedAt(Duration),
    Passed,
}

impl Context {
    /// Every page has been read right since the copy's last seed, and none has been bad since.
    pub fn is_verified(&self) -> bool {
        self.verification == Verification::Passed
            && self.store.unconfirmed().is_subset(&self.lost_everywhere)
            && !self.store.is_seeding()
    }

    pub fn is_verifying(&self) -> bool {
        self.verification == Verification::Running
    }

    pub fn is_being_brought_in(&self) -> bool {
        let moving = self.coordinator.known.as_ref().and_then(|it| it.moving);
        moving.is_some_and(|it| it.joining == self.me)
    }

    pub fn tell_lost_pages(&mut self, joining: NodeId, lost: &BTreeSet<PageId>) {
        self.send(joining, Message::LostPages(digest(lost)));
    }

    pub fn compare_lost_pages(&mut self, lost: &BTreeSet<PageId>, actives_digest: u64) {
        // Only a joining copy is told. One that had just left may have missed the hint of its return.
        if !self.is_being_brought_in() {
            self.coordinator.refresh();
        }
        self.lost_everywhere.clear();
        if digest(lost) == actives_digest {
            self.lost_everywhere.extend(lost.iter().map(|page| page.0));
        }
    }

    pub fn spoil_verification(&mut self) {
        self.verification = match self.verification {
            Verification::Running | Verification::Spoilt => Verification::Spoilt,
            _ => Verification::Due,
        };
    }

    pub fn end_verification(&mut self, is_done: bool) {
        self.verification = match is_done && self.verification == Verification::Running {
            true => Verification::Passed,
            false => Verification::FailedAt(self.now),
        };
    }

    pub fn verify_if_joining(&mut self, role: &Role, chores: &mut Chores) {
        let is_joining = |it: &&Assignment| it.moving.is_some_and(|it| it.joining == self.me);
        let Some(known) = self.coordinator.known.as_ref().filter(is_joining) else {
            self.lost_everywhere.clear();
            return self.spoil_verification();
        };
        // Should the copy be asked to join again, its pages are read again.
        let begun_in = known.move_begun_in;
        if std::mem::replace(&mut self.verified_move, begun_in) != begun_in {
            self.spoil_verification();
        }
        // It went ahead for want of an acker, and one has answered since.
        let committed = self.store.committed();
        if (self.verified_short_of)
            .take_if(|end| committed >= *end)
            .is_some()
        {
            self.spoil_verification();
        }
        let Role::Passive(passive) = role else {
            return;
        };
        let Some(end) = passive.caught_up_with() else {
            return;
        };
        let has_commits = committed >= end;
        let is_due = match self.verification {
            // Under load they are only moments behind, and then one verification is enough.
            Verification::Due if !has_commits => {
                self.verification = Verification::AwaitsCommits;
                false
            }
            Verification::Due | Verification::AwaitsCommits => true,
            Verification::FailedAt(at) => self.since(at) >= VERIFY_AGAIN_DELAY,
            Verification::Running | Verification::Spoilt | Verification::Passed => false,
        };
        if is_due
            && (has_commits || self.since(passive.began) >= FIRST_COMMIT_TIMEOUT)
            && self.store.has_pages()
            && self.store.pending().is_subset(&self.lost_everywhere)
        {
            self.verification = Verification::Running;
            self.verified_short_of = (!has_commits).then_some(end);
            let (through, verify) = (committed, true);
            chores.start(self, VERIFICATION, Chore { through, verify });
        }
    }
}

fn digest(pages: &BTreeSet<PageId>) -> u64 {
    pages.iter().fold(u64::MAX, |sum, page| {
        ((sum ^ u64::from(page.0)).wrapping_mul(0x9e37_79b9_7f4a_7c15)).rotate_left(29)
    })
}
