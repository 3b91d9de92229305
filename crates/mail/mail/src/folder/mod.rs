//! Folders: their names, counters, UID sets and UIDVALIDITYs.

pub(crate) mod conversion;
mod defaults;
pub(crate) mod expunges;
pub(crate) mod flag_runs;
pub(crate) mod floor;
pub(crate) mod folder_edit;
pub(crate) mod folders;
pub(crate) mod listing;
pub(crate) mod marks;
pub(crate) mod names;
pub(crate) mod news;
pub(crate) mod recent;
pub(crate) mod reservation;
pub(crate) mod rows;
pub(crate) mod skips;
pub(crate) mod stand_ins;
mod uid_history;
pub(crate) mod uid_ranges;
pub(crate) mod vacated;
pub(crate) mod validity;
