//! A switchover that needs only its first write: `journal/a-switchover-in-one-write.md`.
//!
//! A claim deposes the active. If the coordinator then takes no more writes, the claimant could never
//! publish. So a switchover's claim names it as the *heir*, which may serve unpublished with the
//! instances that the record names already. Until some epoch is published, a failover therefore
//! looks for commits of the heir's epoch too.

use candor_store::Epoch;

use crate::{Assignment, NodeId};

/// An older build would drop `heir` from a record, and then pass over those commits.
pub(crate) const HEIR_LEVEL: u64 = 4;

impl Assignment {
    /// This claim with its candidate as the heir, if it takes over from a sound record as a named acker.
    pub fn inheriting(self, known: &Self) -> Self {
        let may_inherit = known.serving().is_some()
            && known.epoch.0.checked_add(1) == Some(self.epoch.0)
            && known.ackers.contains(&self.candidate)
            && known.names(self.candidate, self.claimant)
            && known.placement_number == self.placement_number
            && !(self.doubted || self.forked)
            && self.closing.is_none()
            && self.clean_stop.is_none();
        let heir = may_inherit.then_some(self.candidate).or(self.heir);
        Self { heir, ..self }
    }

    /// What the heir that holds this claim may act on, while its swap to `publication` gets no answer.
    /// It keeps the claim's version, so that no copy seems to have seen a later record.
    pub fn stand_in_for(&self, publication: &Self) -> Option<Self> {
        let was_asked = |node: &NodeId| *node == self.active || self.ackers.contains(node);
        let may_serve = self.heir == Some(self.candidate)
            && self.epoch == self.last_epoch_with_mail()
            && publication.serving() == self.heir
            && !self.doubted
            && publication.ackers.iter().all(was_asked)
            && publication.members == self.members
            && publication.skips == self.skips
            && publication.placement_number == self.placement_number;
        may_serve.then(|| Self {
            version: self.version,
            ..publication.clone()
        })
    }

    /// Nothing has been committed in any later one.
    pub(crate) fn last_epoch_with_mail(&self) -> Epoch {
        Epoch((self.published_epoch.0).saturating_add(self.heir.is_some().into()))
    }

    /// The pairs of copies that may hold a commit of the heir's epoch.
    pub(crate) fn heirs_pairs(&self, ackers: &[NodeId]) -> Vec<[NodeId; 2]> {
        let Some(heir) = self.heir.filter(|it| ackers.contains(it)) else {
            return Vec::new();
        };
        let others = ackers
            .iter()
            .chain([&self.active])
            .filter(|&&it| it != heir);
        others.map(|&other| [heir, other]).collect()
    }
}
