//! What a copy tells the operator of itself.

use super::Replica;
use crate::roles::Role;
use crate::{CopyStatus, RoleName};

impl Replica {
    /// If it serves, the version of a change of its record that the coordinator has not answered.
    pub fn proposed_version(&self) -> Option<u64> {
        self.serving()?;
        Some(self.cx.coordinator.proposal()?.version)
    }

    pub fn status(&self) -> CopyStatus {
        let (cx, store) = (&self.cx, &self.cx.store);
        let mut status = CopyStatus {
            role: RoleName::Activating,
            epoch: cx.promised(),
            caught_up: false,
            seeding: cx.is_filling(),
            log_end: store.end().position,
            applied: store.applied().position,
            counts: cx.cases.counts,
            pages_unrepairable: self.unrepairable().0.len() as u64,
            pages_unconfirmed: store.unconfirmed().len(),
            pages_rejected: store.rejected().len(),
            kept_log: self.repair.retention.status().clone(),
            sweeping: self.repair.patrol.is_sweeping(),
            scrubbed: (
                store.bookmark().0.min(store.page_count()),
                store.page_count(),
            ),
            verified: store.check_progress(),
            disk_lies: cx.disk_lies,
            pages_pending: store.pending().union_len(store.rejected()),
            waiting: None,
            unproven_watch: self.role.unproven_watch(cx),
            loss: self.role.loss(cx).map(Box::new),
            diverged: Vec::new(),
            disk_trouble: cx.disk_trouble(),
            room: self.room(),
            passives: Vec::new(),
        };
        match &self.role {
            Role::Leaderless(canvass) => {
                (status.role, status.waiting) = (RoleName::Leaderless, canvass.waiting.clone());
            }
            Role::Passive(passive) => {
                status.role = RoleName::Passive { of: passive.leader };
                status.caught_up = passive.is_caught_up();
                status.seeding |= passive.is_seeding();
            }
            Role::Candidate(candidate) => status.waiting = candidate.waiting.clone(),
            Role::Active(active) => {
                if active.is_serving(cx) || active.is_abandoned(cx) {
                    (status.role, status.caught_up) = (RoleName::Active, true);
                    status.waiting = (active.waiting(cx)).or(active.waiting_for_third_disk(cx));
                }
                if let Some(waiting) = active.waiting_for_second_site(cx) {
                    (status.role, status.caught_up) = (RoleName::Active, true);
                    status.waiting = Some(waiting);
                }
                status.passives = active.passives(cx);
                status.diverged = active.diverged();
            }
        }
        status
    }
}
