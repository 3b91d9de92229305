//! Placements whose number no forcing has raised, as 509fc70 left them.
//!
//! Such numbers order placements only within a timeline. One from an earlier timeline is void, however high.

use candor_store::Epoch;

use super::force::LEAST_RAISED;
use crate::context::Context;
use crate::standing::Standing;
use crate::{Assignment, Seen};

impl Context {
    /// The timeline of this copy's log, if an unraised forcing began it and took mail. Only a forcing
    /// raises the record's version, and only a published active logs that.
    fn unraised_timeline(&self) -> Option<Epoch> {
        (self.store.applied().mark >= LEAST_RAISED && self.placement.number < LEAST_RAISED)
            .then(|| self.store.committed_timeline())
    }

    /// What the node would remember of that forcing, had it kept a memory then.
    pub fn unremembered_forcing(&self) -> Option<Seen> {
        self.unraised_timeline().map(|timeline| Seen {
            claimed: timeline,
            published: timeline,
            placement_number: 0,
            copies: self.placement.copies.clone(),
        })
    }

    pub fn is_placement_void_on(&self, timeline: Epoch) -> bool {
        self.store.end().last.epoch > Epoch(0)
            && timeline > self.store.timeline()
            && self.placement.number < LEAST_RAISED
    }

    /// A record of that release names no timeline, but the nodes' notes do.
    pub fn is_placement_void_under(&self, record: &Assignment) -> bool {
        let published = record.published_epoch;
        self.is_placement_void_on(
            match published.starts_timeline(self.store.end().last.epoch) {
                true => published,
                false => self.coordinator.noted_commit.timeline,
            },
        )
    }

    /// Keeps a copy that this one's forcing left out from spreading its placement.
    pub fn drop_void_placement(&self, standing: &mut Standing) {
        if Some(standing.timeline) < self.unraised_timeline()
            && standing.log_end().0 > Epoch(0)
            && (self.placement.number + 1..LEAST_RAISED).contains(&standing.placement.number)
        {
            standing.placement.clone_from(&self.placement);
        }
    }
}
