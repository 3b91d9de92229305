//! Placements whose number no forcing has raised, as 509fc70 left them.
//!
//! Such numbers order placements only within a timeline. One from an earlier timeline is void, however high.

use candor_store::Epoch;

use super::force::{LEAST_RAISED, VERSIONS_PER_EPOCH};
use crate::context::Context;
use crate::{Assignment, Seen};

const MAX_REPEATED_CLAIMS: u32 = 1000;

impl Context {
    /// The timeline of this copy's log, if an unraised forcing began it and took mail. Only a forcing
    /// raises the record's version, and only a published active logs that.
    fn unraised_timeline(&self) -> Option<Epoch> {
        (self.forced_timeline()).filter(|_| self.placement.number < LEAST_RAISED)
    }

    fn forced_timeline(&self) -> Option<Epoch> {
        (self.store.end().mark >= LEAST_RAISED)
            .then(|| self.store.committed_timeline())
            .filter(|&timeline| timeline > Epoch(0))
    }

    /// What the node would remember of that forcing, had it kept a memory then.
    pub fn unremembered_forcing(&self) -> Option<Seen> {
        self.unraised_timeline().map(|timeline| Seen {
            claimed: timeline,
            published: timeline,
            placement_number: first_number(timeline),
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

    /// Mostly the next active raises the number. But copies that the forcing left out can put their
    /// placement into a record from before it, and then no forced copy could become that active.
    pub fn raise_placement_if_forgotten_by(&mut self, record: &Assignment) {
        if let Some(timeline) = self.unraised_timeline()
            && timeline > record.published_epoch
            && self.quorum.is_needed()
            && self.placement.copies.contains(&self.me)
        {
            self.placement.number += first_number(timeline);
            self.quorum.has_forgotten_forcing = true;
        }
    }

    /// Whether `claim` may rest on another forcing than this copy's mail, with nothing but the two
    /// clocks to tell which came later. Only a record that was never restored can tell that.
    pub fn contests(&self, claim: &Seen) -> bool {
        let Some(timeline) = self.forced_timeline() else {
            return false;
        };
        let record = self.coordinator.known.as_ref();
        let is_ordered = record.is_some_and(|it| !it.doubted && it.published_epoch >= timeline);
        let is_outnumbered = claim.placement_number >= first_number(timeline) + VERSIONS_PER_EPOCH;
        let is_rival = match claim.copies.contains(&self.me) {
            true => {
                is_outnumbered && claim.published < timeline && self.quorum.has_forgotten_forcing
            }
            false => is_outnumbered || claim.published > timeline,
        };
        is_rival && !is_ordered && !claim.rests_on(timeline)
    }
}

impl Seen {
    /// Whether the forcing that began `timeline` gave this placement its number. One whose claim was
    /// repeated gave a slightly lower one, which counts only if the timeline was published too.
    fn rests_on(&self, timeline: Epoch) -> bool {
        let own = u64::from(timeline.0) * VERSIONS_PER_EPOCH;
        let least = match self.published >= timeline {
            true => first_number(timeline),
            false => own,
        };
        (least..own + VERSIONS_PER_EPOCH).contains(&self.placement_number)
    }

    /// Whether its placement comes from a forcing that the record has not published.
    pub fn has_forgotten_forcing(&self) -> bool {
        let published = u64::from(self.published.0) * VERSIONS_PER_EPOCH;
        self.placement_number > published + LEAST_RAISED / 2
    }

    /// Whether this only tells of a forcing that `record` knows, though its number is not raised yet.
    pub(crate) fn is_forcing_known_to(&self, record: &Assignment) -> bool {
        record.placement_number < LEAST_RAISED
            && self.placement_number == first_number(self.published)
            && self.published <= record.published_epoch
    }
}

/// A later release's forcing looks unraised too, once a disk has lost its placement. So this stays below
/// the number that it got from its first claim.
fn first_number(timeline: Epoch) -> u64 {
    u64::from(timeline.0.saturating_sub(MAX_REPEATED_CLAIMS)) * VERSIONS_PER_EPOCH
}
