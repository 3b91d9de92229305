//! What a copy does with its log's twin: journal/a-twin-on-one-disk.md.
//!
//! | commits are on | the active | the passive after it | the other passive |
//! |---|---|---|---|
//! | all three copies | writes both files, and syncs the twin | the same | writes and syncs the log |
//! | fewer | writes and syncs both | the same | the same |
//!
//! The active's node syncs its files as a stand-in too. So whichever disk dies, two kinds of file are left.

use candor_store::sabotage::Sabotage;
use candor_store::{Position, TwinPlan, TwinUse};

use crate::context::Context;

impl Context {
    pub fn plan_twin(&mut self) {
        let (as_leader, as_follower) = match self.do_commits_reach_three_copies() {
            true => (
                (self.saved_in_own_files).map_or(TwinUse::SyncedAlone, TwinUse::Elsewhere),
                self.twin_use_of_one_passive(),
            ),
            false => (TwinUse::Mirror, TwinUse::Mirror),
        };
        let as_follower = match self.is_log_current() {
            true => as_follower,
            false => TwinUse::Held,
        };
        let (allowed_bytes, tolerated_bytes) = self.space.twin_sizes();
        self.store.plan_twin(TwinPlan {
            as_leader,
            as_follower,
            allowed_bytes,
            tolerated_bytes,
        });
    }

    /// The node's regular call.
    pub fn patrol_twin(&mut self) {
        if self.space.take_harm_to_twin(self.store.config().database) {
            self.store.note_harmed_twin();
        }
        self.store.patrol_twin(self.now);
    }

    /// A move keeps the order of the copies. So passives that know different placements still agree.
    fn twin_use_of_one_passive(&self) -> TwinUse {
        let copies = &self.placement.copies;
        let place_of = |node| copies.iter().position(|&it| Some(it) == node);
        match place_of(self.leader()).zip(place_of(Some(self.me))) {
            _ if Sabotage::OnlyCopiesHaveCommits.is_on() => TwinUse::Spare,
            Some((leader, own)) if own == (leader + 1) % copies.len() => TwinUse::SyncedAlone,
            Some(_) => TwinUse::Spare,
            None => TwinUse::Mirror,
        }
    }

    fn do_commits_reach_three_copies(&self) -> bool {
        let record = self.coordinator.known.as_ref();
        record.is_some_and(|it| self.needs_three_disks(it)) && self.sound_through > Position(0)
    }

    /// Whether the log has every committed record that this disk ever held. That it could be read
    /// does not show that: the twin may have more, which a lie of the disk has hidden.
    fn is_log_current(&self) -> bool {
        let store = &self.store;
        self.trusted && store.unread().is_none() && store.known_commit() <= store.end().position
    }
}
