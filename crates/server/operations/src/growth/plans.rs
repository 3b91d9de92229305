//! The plan of slots, as the list of added databases stores it.

use std::collections::BTreeMap;

use candor_cluster::{AddedDatabase, Layout};
use candor_disk::DatabaseId;
use candor_mail::{SlotRange, SlotTable};
use candor_mover::SlotPlan;

pub const LEVEL_OF_PLANS: u64 = 4;
/// The list must fit one record of the coordinator, and one small file.
const MAX_STORED_RANGES: usize = 16_384;

pub(super) fn first_slots(layout: &Layout, database: DatabaseId) -> Option<SlotRange> {
    let (first, last) = layout.first_slots(database)?.into_inner();
    Some(SlotRange { first, last })
}

fn before_growth(layout: &Layout) -> SlotPlan {
    let own = |id| Vec::from_iter(first_slots(layout, DatabaseId(id)));
    SlotPlan((0..layout.databases).map(own).collect())
}

pub(super) fn of(layout: &Layout) -> Option<SlotPlan> {
    let added = (0..layout.added.count()).filter_map(|it| layout.added.get(it));
    with(layout, &Vec::from_iter(added))
}

/// Those that can have had one of its slots, itself among them.
pub(crate) fn sharing_slots_with(layout: &Layout, database: DatabaseId) -> Vec<DatabaseId> {
    match of(layout) {
        Some(plan) => plan.scope_of(database).databases.into_iter().collect(),
        None => layout.database_ids().collect(),
    }
}

pub(super) fn with(layout: &Layout, added: &[AddedDatabase]) -> Option<SlotPlan> {
    let mut plan = before_growth(layout);
    for database in added {
        let ranges = database.slots.as_ref()?.iter();
        plan.0.push(
            ranges
                .map(|&(first, last)| SlotRange { first, last })
                .collect(),
        );
    }
    Some(plan)
}

/// `added` are the plan's last databases. A plan that is too large is left out.
pub fn store(plan: SlotPlan, added: &mut [AddedDatabase]) {
    if plan.0.iter().map(Vec::len).sum::<usize>() <= MAX_STORED_RANGES {
        for (database, slots) in added.iter_mut().rev().zip(plan.0.iter().rev()) {
            database.slots = Some(slots.iter().map(|it| (it.first, it.last)).collect());
        }
    }
}

/// A plan that allows all that these restored tables know. `None` if there can be none.
pub fn from_tables(
    layout: &Layout,
    databases: u32,
    tables: &BTreeMap<DatabaseId, SlotTable>,
) -> Option<SlotPlan> {
    let first = before_growth(layout);
    let mut plan = first.clone();
    plan.0.resize(databases as usize, Vec::new());
    for (&id, table) in tables {
        for (slots, state) in table.within(SlotRange::ALL) {
            if let Some(handover) = state.handover {
                plan.admit(id, slots);
                plan.admit(handover.owner, slots);
            }
        }
    }
    plan.0.starts_with(&first.0).then_some(plan)
}
