//! The archive: each database's committed log, and from time to time its changed pages, in a folder
//! or an S3 bucket. It lies and fails like any disk, so nothing in it is used unchecked.
//!
//! | folder | concern |
//! |---|---|
//! | `format` | What the objects are called, and what they hold |
//! | `label`, `completeness` | Which archive it is, whose, and how far it is complete |
//! | `rules` | What is due, what can be restored, and what may go: pure functions |
//! | `upload` | Keeps the archive up with a running copy, prunes it and scrubs it |
//! | `read` | Finds one page, or makes a whole copy |

mod bucket;
mod catalogue;
mod chores;
mod completeness;
mod credentials;
mod domain_notes;
mod error;
mod format;
mod history;
mod label;
mod own_folder;
mod read;
mod remnants;
mod rules;
#[cfg(test)]
mod tests;
mod timeline;
mod twins;
mod unlabelled;
mod upload;
mod validity_notes;

pub use bucket::{Bucket, Traffic};
pub use chores::Chore;
pub use completeness::{CompletenessMark, Saved};
pub use error::{ArchiveError, Damaged, Flaw, Mismatch, Obstacle};
#[cfg(feature = "fuzzing")]
pub use format::fuzzing;
pub use format::{Description, Key, UnixMs};
pub use history::History;
pub use label::{Label, Ownership, Takeover};
pub use read::{Audit, Lineage, OwnLog, RestoreBounds, Restored, Shared, Snapshot};
pub use remnants::Remnant;
pub use rules::{Timings, uploader};
pub use unlabelled::Beginning;
pub use upload::{Archiver, ForeignLog, LiveCopy, Settings, Status, Verification};

type Result<T> = std::result::Result<T, ArchiveError>;

fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the operating system supplies random numbers");
    bytes
}
