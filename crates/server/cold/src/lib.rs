//! Cold mail: large, old bodies as encrypted objects with two *holders*, the cold store and the
//! archive's bucket. Both lie and fail, so no byte is used unchecked. See docs/design/cold-mail.md.
//!
//! | module | concern |
//! |---|---|
//! | `object` | What an object is called, and what it holds |
//! | `reading`, `task` | The decisions, as state machines with no socket or clock |
//! | `holder`, `holders`, `marking` | Requests to the stores, and whether they are the right ones |
//! | `reader` | Drives `reading` for sessions |
//! | `driver` | Drives one `task` |
//! | `keeper`, `duty`, `standing`, `walk`, `mending` | Find the messages that need one |
//! | `note` | What a walk leaves for the next active |
//! | `fill`, `coverage` | Whether the archive alone could restore cold mail |
//! | `report`, `usage` | What the operator is told |
//!
//! Nothing here deletes an object.

mod coverage;
mod driver;
mod duty;
mod fill;
mod holder;
mod holders;
mod keeper;
mod marking;
mod mending;
mod note;
mod object;
mod reader;
mod reading;
mod report;
#[cfg(test)]
mod simulation;
mod standing;
mod task;
mod usage;
mod walk;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use candor_archive::History;
use tokio::runtime::Handle;

pub use coverage::Coverage;
pub use keeper::{Databases, Order};
pub use marking::Fleet;
pub use object::FOLDER;
pub use report::{Census, DatabaseReport, Findings, HolderReport, LostMessage, NodeReport, Role};
pub use usage::HolderUsage;
pub use walk::Halt;

/// Before `AWS_`, it names the variables that reach the cold store in place of the archive's.
pub const VARIABLE_PREFIX: &str = "CANDOR_COLD_";

#[derive(Clone, Debug, PartialEq)]
pub struct Settings {
    /// The cold store's URL. Without one, nothing is cooled.
    pub store: Option<String>,
    /// Where the two holders are, if the operator has said.
    pub store_site: Option<String>,
    pub archive_site: Option<String>,
    /// The URLs of stores that are only read.
    pub former: Vec<String>,
    /// The age at which a message is uploaded.
    pub after: Duration,
    /// From then until it is read back, and its pages are freed.
    pub settle: Duration,
    pub check_every: Duration,
    /// For a node.
    pub bytes_a_second: u64,
}

impl Default for Settings {
    fn default() -> Self {
        const DAY: Duration = Duration::from_secs(24 * 3600);
        Self {
            store: None,
            store_site: None,
            archive_site: None,
            former: Vec::new(),
            after: 30 * DAY,
            settle: DAY,
            check_every: 30 * DAY,
            bytes_a_second: 100 << 20,
        }
    }
}

/// One node's part in cold mail. Clones share it.
#[derive(Clone)]
pub struct ColdMail(Arc<Shared>);

struct Shared {
    cluster: [u8; 16],
    settings: Settings,
    holders: holders::Holders,
    reader: reader::Reader,
    keeper: keeper::Keeper,
    has_heard_of_cold_mail: AtomicBool,
}

impl ColdMail {
    /// Makes no request, and starts no thread. `archive` comes with the runtime on which to use it.
    pub fn new(cluster: [u8; 16], settings: Settings, archive: Option<(History, Handle)>) -> Self {
        Self(Arc::new(Shared {
            cluster,
            holders: holders::Holders::new(&settings, archive),
            settings,
            reader: reader::Reader::new(),
            keeper: keeper::Keeper::new(),
            has_heard_of_cold_mail: AtomicBool::new(false),
        }))
    }

    /// Call it once. Until then no store is marked.
    pub fn join(&self, fleet: impl Fleet) {
        _ = self.0.holders.fleet.set(Box::new(fleet));
    }

    /// Some database has had cold mail.
    pub fn note_cold_mail(&self) {
        self.0.has_heard_of_cold_mail.store(true, Ordering::Relaxed);
    }

    pub fn settings(&self) -> &Settings {
        &self.0.settings
    }

    /// Whether a store is named for it, beside the archive.
    pub fn is_configured(&self) -> bool {
        self.0.settings.store.is_some() || !self.0.settings.former.is_empty()
    }

    /// Whether a session should expect cold mail. An operator may have taken the settings away.
    pub fn is_in_use(&self) -> bool {
        self.is_configured()
            || self.0.reader.reads() > 0
            || self.0.has_heard_of_cold_mail.load(Ordering::Relaxed)
    }
}

/// Why a holder gave no bytes that can be used.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
enum Fault {
    #[error("is missing")]
    Missing,
    /// It is cut short, altered, or another object.
    #[error("is damaged")]
    Damaged,
    /// This says nothing of the object.
    #[error("{0}")]
    Unreachable(String),
}

/// A holder, by its place among them all. Those that are written to come first.
type Place = usize;
