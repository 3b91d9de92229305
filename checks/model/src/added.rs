//! A database that a growth has added, whose first activation may go without one copy.

use crate::disk::Disk;
use crate::log::Log;
use crate::record::{Node, Nodes, Record};
use crate::world::World;
use crate::{Budget, Mutation, Scenario, Sight};

pub const ADDED_DATABASE_AND_LIAR: Scenario = Scenario {
    name: "an added database that starts without a copy, and a liar",
    budget: Budget {
        deliveries: 1,
        claims: 2,
        lies: 1,
        ..Budget::NONE
    },
    is_coarse: true,
    is_added: true,
    sights: &[Sight::MailOutlivesItsActive],
    ..Scenario::PLAIN
};

impl World {
    pub(crate) fn added(scenario: &Scenario) -> Self {
        let mut world = Self::restored(scenario);
        world.owed = Log::default();
        for me in Nodes::ORIGINAL.iter() {
            world.restart(scenario, me, Disk::holding(Log::default()));
        }
        world
    }

    /// Any copy may be taken for absent, even one that is activating just then.
    pub(crate) fn may_start_without(&self, scenario: &Scenario, absent: Node) -> bool {
        let record = self.record;
        scenario.is_added
            && (record.published == 0 || scenario.has(Mutation::StartWithoutCopyAfterMail))
            && (record.active == absent || record.ackers.has(absent))
            // This bounds the search.
            && record.epoch < 2
    }

    /// `Assignment::first_without`.
    pub(crate) fn start_without(&mut self, absent: Node) {
        let present = Nodes::ORIGINAL.without(absent);
        let active = present.iter().next().expect("two are left");
        self.record = Record {
            epoch: self.record.epoch + 1,
            candidate: absent,
            claimant: 0,
            active,
            ackers: present.without(active),
            ..self.record.successor()
        };
    }
}
