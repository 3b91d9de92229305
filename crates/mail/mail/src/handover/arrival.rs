//! An account's view of the three counters that belong to its database. It is the same before and
//! after a move, and follows the new database from then on.

use candor_store::Epoch;

use crate::AccountHead;
use crate::schema::{Arrival, Listing};

impl Arrival {
    pub fn timeline(self, of_database: Epoch) -> Epoch {
        match of_database {
            it if it == self.arrived_in => self.own_timeline,
            // Two databases can begin timelines of the same name. For the account it is a new one.
            it if it == self.own_timeline => Epoch(it.0.wrapping_add(1)),
            it => it,
        }
    }

    pub fn skips(self, of_database: u64) -> u64 {
        of_database.saturating_add_signed(self.skips_offset.cast_signed())
    }

    pub fn served_seconds(self, of_database: u64) -> u64 {
        of_database.saturating_add_signed(self.served_seconds_offset.cast_signed())
    }

    /// The inverse of [`Self::served_seconds`].
    pub fn served_seconds_of_database(self, own: u64) -> u64 {
        own.saturating_sub_signed(self.served_seconds_offset.cast_signed())
    }
}

impl Listing {
    /// Ties the account, whose source told of it in `head`, to the counters of its new database.
    pub(super) fn arrive(&mut self, head: &AccountHead, timeline: Epoch, skips: u64, served: u64) {
        // All are named, so that none is overlooked. A new field that names a page, or counts anything of the
        // database's, must be seen to here, and in `super::erase`. The caller replaces the root.
        let Self {
            account: _,
            access: _,
            password_changes: _,
            suspensions: _,
            kicks: _,
            outbox_stops: _,
            scripts_off: _,
            scripts_allowed_in: _,
            withdrawals: _,
            is_suspended_by_domain: _,
            namespace: _,
            inbox: _,
            timeline: _,
            root: _,
            summaries: _,
            legal_hold: _,
            oldest_arrivals: _,
            first_skips: _,
            salts_first_folders: _,
            is_partial: _,
            alias: _,
            default_folders: _,
            naming: _,
            validity_stamp: _,
            validity_shift: _,
            floor: _,
            keeps_up_with_epochs: _,
            arrival: before,
        } = *self;
        self.summaries = None;
        self.restamp(head.timeline, timeline);
        self.arrival = Arrival {
            arrived_in: timeline,
            own_timeline: before.timeline(head.timeline),
            skips_offset: before.skips(head.skips).wrapping_sub(skips),
            served_seconds_offset: before
                .served_seconds(head.served_seconds)
                .wrapping_sub(served),
            may_lack_history: Some(head.may_lack_history),
            lifts_from_own_timeline: false,
        };
    }
}
