//! Gives a node's copies what they do not own: threads, a disk, links, the coordinator and a clock.
//! It also takes each request to the active copy, wherever that is. It decides nothing about data.

mod admin_questions;
mod admission;
mod archive;
mod background;
mod clock;
mod commit_notes;
mod confirmed;
mod copies;
mod copy;
mod default_folders;
mod disk;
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
mod notice_log;
mod outboxes;
mod peers;
mod per_database;
mod placements;
mod push;
mod reach;
mod relays;
mod restoring;
mod router;
mod safeguards;
mod set_aside;
mod slots;
mod space;
mod stand_in;
mod startup;
mod stepping_down;
mod validities;
mod volume;
mod vouching;
mod wire;

pub use admission::{LoadReport, Pass};
pub use archive::TakeoverError;
pub use candor_router::Cause;
pub use health::Suspect;
pub use host::{Host, HostSettings, IdentifyFolder};
pub use incidents::{IncidentExtract, IncidentRecord, MAX_INCIDENTS, RefusedSource};
pub use keeper::Keeper;
pub use node_report::{CopyReport, NodeReport};
pub use push::Lookout;
pub use reach::Reach;
pub use restoring::{NewCopies, RestoreSource};
pub use router::Caller;
pub use safeguards::{NotesByDatabase, NotesFile, RestoredCopy, SAFEGUARDS_LEVEL, UndoneOrders};
pub use set_aside::lacks_page;
pub use volume::{
    AttachDisk, DiskNumber, DiskOrder, DiskRefusal, DiskReport, DiskSearch, DiskState, FIRST_DISK,
    IdentifyDisk, MAX_DISKS,
};
#[cfg(feature = "fuzzing")]
pub use wire::recode_frame;

fn random() -> u64 {
    getrandom::u64().expect("the operating system supplies random numbers")
}
