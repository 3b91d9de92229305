//! An heir serves although its publication gets no answer (`active/standing_in.rs`).

use crate::Sight::HeirServesUnpublished;
use crate::record::{Node, Record};
use crate::world::World;
use crate::{Budget, Scenario};

pub const HEIR_AND_LIAR: Scenario = Scenario {
    name: "an heir and a liar",
    budget: Budget {
        deliveries: 1,
        claims: 2,
        lies: 1,
        ..Budget::NONE
    },
    is_coarse: true,
    has_heirs: true,
    tells_instances_apart: true,
    sights: &[HeirServesUnpublished],
    ..Scenario::PLAIN
};

pub const HEIR_AND_RESTORE: Scenario = Scenario {
    name: "an heir, a restore and a restart",
    budget: Budget {
        lies: 0,
        restarts: 1,
        restores: 1,
        ..HEIR_AND_LIAR.budget
    },
    ..HEIR_AND_LIAR
};

impl World {
    pub(crate) fn stand_in_record(&self, scenario: &Scenario, me: Node) -> Option<Record> {
        let (claim, swap) = (self[me].active()?.record, self[me].proposal?);
        let version = claim.version;
        (claim.heir.is_some() && scenario.may_stand_in(claim, swap.new)).then_some(Record {
            version,
            ..swap.new
        })
    }
}
