//! The records of handovers. They are of level 3.

use candor_store::Epoch;

use super::records::Record;
use super::tagged::{fields, record};
use crate::{Closure, Handover, Inflow, SlotRange, SlotState, SlotTable};

record! {
    /// How an account reads the counters of its database. The offsets wrap around. For one that
    /// has never moved it is the default, which takes no bytes.
    #[derive(Clone, Copy, Default)]
    struct Arrival {
        /// While the database is in this timeline, the account is in `own_timeline`.
        1 => arrived_in: Epoch,
        2 => own_timeline: Epoch,
        3 => skips_offset: u64,
        4 => served_seconds_offset: u64,
        /// As `doubt` said at its source.
        5 => may_lack_history: Option<bool>,
        /// Later timelines raise its UIDVALIDITYs from `own_timeline`, not from `arrived_in`. Level 4.
        6 => lifts_from_own_timeline: bool,
    }
}

fields!(SlotTable { 1 => settled_in, 2 => runs, 3 => closure, 4 => inflow });
fields!(SlotState { 1 => handover, 2 => held });
fields!(SlotRange { 1 => first, 2 => last });
fields!(Handover { 1 => number, 2 => owner, 3 => timeline, 4 => skips, 5 => attempt, 6 => writes });
fields!(Closure { 1 => slots, 2 => attempt, 3 => epoch, 4 => until_served_seconds, 5 => skips });
fields!(Inflow { 1 => slots, 2 => from, 3 => attempt, 4 => writes });

impl Record for SlotTable {}
