//! Gives a node's copies what they do not own: threads, a disk, links, the coordinator and a clock.
//! It also takes each request to the active copy, wherever that is. [`Host`] only starts the parts
//! and hands them out. `host::assembly` lists them, each after those that it uses.

mod accounts;
mod admin_questions;
mod admission;
mod archive;
mod background;
mod clock;
mod cold;
mod commit_notes;
mod confirmed;
mod copies;
mod copy;
mod default_folders;
mod disk;
mod dispatch;
mod domain_limits;
mod forcing;
mod health;
mod host;
mod incidents;
mod keeper;
mod level;
mod level_five;
mod lifecycle;
mod members;
mod memory_use;
mod moving;
mod node_numbers;
mod node_report;
mod node_state;
mod notice_log;
mod outboxes;
mod peers;
mod per_database;
mod placements;
mod push;
mod reach;
mod relays;
mod removals_since_boot;
mod restoring;
mod router;
mod safeguards;
mod services;
mod set_aside;
mod slots;
mod space;
mod stand_in;
mod startup;
mod steering;
mod stepping_down;
mod validities;
mod volume;
mod vouching;
mod wire;

pub use accounts::Accounts;
pub use admission::{LoadReport, Meter, Pass, Turn};
pub use archive::{Archiving, TakeoverError};
pub use archive::{KEEPER_OF_LIMITS, archived_domain_limits};
pub use candor_router::Cause;
pub use candor_router::{Client, Cost};
pub use cold::Cold;
pub use copies::Copies;
pub use health::Suspect;
pub use host::{Host, HostSettings};
pub use incidents::{IncidentExtract, IncidentRecord, MAX_INCIDENTS, RefusedSource};
pub use keeper::Keeper;
pub use node_numbers::NodeNumbers;
pub use node_report::{CopyReport, NodeReport};
pub use node_state::{IdentifyFolder, Lag, NodeState};
pub use peers::Peers;
pub use push::Lookout;
pub use reach::Reach;
pub use restoring::{NewCopies, RestoreSource};
pub use router::{Caller, Calls};
pub use safeguards::{
    NotesByDatabase, NotesFile, OrderNotes, RestoredCopy, SavedOrder, UndoneOrders,
    undone_by_restore_in,
};
pub use set_aside::{SetAsideCopies, lacks_page};
pub use stand_in::StandIns;
pub use steering::Steering;
pub use volume::{
    AttachDisk, DiskNumber, DiskOrder, DiskRefusal, DiskReport, DiskSearch, DiskState, Disks,
    FIRST_DISK, IdentifyDisk, MAX_DISKS,
};
#[cfg(feature = "fuzzing")]
pub use wire::recode_frame;

fn random() -> u64 {
    getrandom::u64().expect("the operating system supplies random numbers")
}
