//! What must be done for each slot to have exactly one owner, from the tables of all databases that may know it.
//!
//! The first row that applies anywhere is carried out, and then the tables are read again.
//!
//! | found | done |
//! |---|---|
//! | a database has no table | it gets the one that it had at first |
//! | a settled source has released what a target has received | the target opens it |
//! | a row below applies, and any database has an inflow | that is cancelled: its release may be a forgotten one |
//! | a database has forgotten a handover, or knows one that never was | it is told |
//! | the owner does not serve its slot | it opens it, with the newest accounts that anyone holds |
//! | a database is not settled | it is settled |

use std::collections::BTreeSet;

use candor_disk::DatabaseId;
use candor_mail::{Handover, Inflow, Slot, SlotOrder, SlotRange, SlotReport, SlotState, SlotTable};
use candor_store::Epoch;

use crate::Scope;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Repair {
    CreateTable(DatabaseId),
    Order(DatabaseId, SlotOrder),
    Recover(Recovery),
    Settle(DatabaseId),
}

/// A handover whose target lacks what was copied to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Recovery {
    pub slots: SlotRange,
    pub handover: Handover,
    /// One that knows of the handover.
    pub witness: DatabaseId,
    /// Absent if nobody holds newer accounts than the target does.
    pub holder: Option<DatabaseId>,
}

/// What follows from one reading of all the tables.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Diagnosis {
    /// Each with the count of skips. While both stay the same, the database has forgotten nothing.
    timelines: Vec<(Epoch, u64)>,
    repairs: Vec<Repair>,
}

impl Diagnosis {
    /// `reports` are by the database's number.
    pub fn new(reports: &[SlotReport]) -> Self {
        Self::within(&Scope::whole(reports.len() as u32), reports)
    }

    pub fn within(scope: &Scope, reports: &[SlotReport]) -> Self {
        Self {
            timelines: reports.iter().map(|it| (it.timeline, it.skips)).collect(),
            repairs: plan(scope, reports),
        }
    }

    pub fn is_sound(&self) -> bool {
        self.repairs.is_empty()
    }

    /// The tables are not read at one moment, so one reading can show a state that never was.
    /// Only what two in a row call for may be done.
    pub fn confirmed_by(&self, earlier: &Self) -> Vec<Repair> {
        let is_confirmed =
            |it: &Repair| self.timelines == earlier.timelines && earlier.repairs.contains(it);
        self.repairs.iter().copied().filter(is_confirmed).collect()
    }
}

fn plan(scope: &Scope, reports: &[SlotReport]) -> Vec<Repair> {
    let all = || (0..).map(DatabaseId).zip(reports);
    let Some(tables) = Option::<Vec<_>>::from_iter(reports.iter().map(|it| it.table.as_ref()))
    else {
        let without = all().filter(|(_, it)| it.table.is_none());
        return without.map(|(id, _)| Repair::CreateTable(id)).collect();
    };
    let (mut lessons, mut recoveries) = (Vec::new(), Vec::new());
    let was_set_back =
        |id: DatabaseId| tables[id.0 as usize].settled_in != Some(reports[id.0 as usize].timeline);
    let parts = compare(&tables)
        .flat_map(|(slots, states)| scope.parts_of(slots).map(move |it| (it, states.clone())));
    for (slots, states) in parts {
        let Some((witness, handover)) = latest(&states, was_set_back) else {
            continue;
        };
        let number = Some(handover.number);
        for &(id, state) in states.iter().filter(|it| it.1.handover != Some(handover)) {
            if state.number() >= number && was_set_back(id) {
                lessons.push(Repair::Order(id, SlotOrder::Overrule(slots, handover)));
            } else if state.is_own() {
                let lesson = SlotOrder::Learn {
                    slots,
                    handover,
                    was_set_back: was_set_back(id),
                };
                lessons.push(Repair::Order(id, lesson));
            }
        }
        let is_served = states
            .iter()
            .any(|it| (it.0, it.1.held) == (handover.owner, number));
        if !is_served && (handover.owner.0 as usize) < reports.len() {
            let newest = states
                .iter()
                .filter_map(|(id, it)| Some((it.held?, *id)))
                .max();
            let holder = newest.map(|it| it.1).filter(|&it| it != handover.owner);
            recoveries.push(Repair::Recover(Recovery {
                slots,
                handover,
                witness,
                holder,
            }));
        }
    }
    let unsettled = all().filter(|(id, it)| !it.is_settled && scope.settles(*id));
    let settlings = Vec::from_iter(unsettled.map(|(id, _)| Repair::Settle(id)));
    let (mut openings, mut cancels) = (Vec::new(), Vec::new());
    for (id, inflow) in (0..)
        .zip(&tables)
        .filter_map(|(id, it)| Some((DatabaseId(id), it.inflow?)))
        .filter(|(_, it)| scope.parts_of(it.slots).next().is_some())
    {
        match (reports.get(inflow.from.0 as usize)).and_then(|source| opening(inflow, source)) {
            Some(order) => openings.push(Repair::Order(id, order)),
            None if settlings.is_empty() && lessons.is_empty() && recoveries.is_empty() => {}
            None => cancels.push(Repair::Order(id, SlotOrder::Cancel(inflow.attempt))),
        }
    }
    let mut stages = [openings, cancels, lessons, recoveries, settlings].into_iter();
    stages.find(|it| !it.is_empty()).unwrap_or_default()
}

/// The handover that holds for a slot, and a database that knows of it. A forcing can keep records
/// that were never committed, so a database that was set back takes no slot from one that serves it.
fn latest(
    states: &[(DatabaseId, SlotState)],
    was_set_back: impl Fn(DatabaseId) -> bool,
) -> Option<(DatabaseId, Handover)> {
    let is_served = states.iter().any(|it| it.1.is_own() && !was_set_back(it.0));
    let believed = states.iter().filter(|it| !is_served || !was_set_back(it.0));
    let (id, state) =
        believed.max_by_key(|(id, it)| (it.number(), !was_set_back(*id), it.is_own()))?;
    Some((*id, state.handover?))
}

/// If the source has released what the target has received. No other database need be asked for that.
pub fn opening(inflow: Inflow, source: &SlotReport) -> Option<SlotOrder> {
    let table = source.table.as_ref().filter(|_| source.is_settled)?;
    let handover = table.find(Slot(inflow.slots.first)).1.handover?;
    let (attempt, writes) = (inflow.attempt, inflow.writes);
    let order = SlotOrder::Open {
        handover,
        attempt,
        writes,
    };
    ((handover.attempt, handover.writes) == (attempt, writes)).then_some(order)
}

/// Each range of slots that no table divides, with the databases that know anything of it.
pub(crate) fn compare(
    tables: &[&SlotTable],
) -> impl Iterator<Item = (SlotRange, Vec<(DatabaseId, SlotState)>)> + use<> {
    let starts = tables.iter().flat_map(|it| &it.runs).map(|run| run.0);
    let starts = Vec::from_iter(BTreeSet::from_iter(starts));
    let mut states = vec![Vec::new(); starts.len()];
    for (id, table) in (0..).map(DatabaseId).zip(tables) {
        for (slots, state) in table.within(SlotRange::ALL) {
            if state.handover.is_some() {
                let from = starts.partition_point(|&it| it < slots.first);
                let to = starts.partition_point(|&it| it <= slots.last);
                states[from..to]
                    .iter_mut()
                    .for_each(|it| it.push((id, state)));
            }
        }
    }
    states.into_iter().enumerate().map(move |(index, states)| {
        let first = starts[index];
        let last = starts.get(index + 1).map_or(u16::MAX, |next| next - 1);
        (SlotRange { first, last }, states)
    })
}
