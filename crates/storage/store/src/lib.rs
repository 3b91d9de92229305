//! One copy of one database: checked pages, the log, the flush map and checkpoints.
//!
//! [`Store`] is a state machine. It owns no file, thread or clock, and it does not decide what is
//! committed. Start at `store/mod.rs`; `pager/mod.rs` explains how pages relate to the log.

mod access;
mod cache;
mod change;
mod checkpoint;
mod config;
mod envelope;
mod error;
mod export;
mod ids;
mod job;
mod log;
mod map;
mod outbox;
mod page;
mod pager;
mod rebuild;
mod recovery;
mod root;
mod routine;
pub mod sabotage;
mod set_aside;
mod sparse;
mod store;
pub mod thin;
mod waiting;

pub use access::{Interrupt, JobError, MAX_JOB_PAGES, ReadPages, WritePages};
pub use cache::PageCache;
pub use config::{Config, MIN_LOG_BYTES, NextFreePages};
pub use envelope::{FORMAT, reseal};
pub use error::{Damage, Finding, LogError, PageFault, StoreError};
pub use export::{MapDraft, PageChange};
pub use ids::{Epoch, Identity, IoId, JobId, LogPoint, Lsn, MAX_PAGES, PageId, Position, ReadId};
pub use log::{EpochId, OtherFile, Record, Run, SegmentError};
pub use map::{MapBuilder, MapImage, MapPart, MapParts};
pub use outbox::Event;
pub use page::{PAGE_BYTES, PAYLOAD_BYTES, Payload, VerifiedPage, claimed_version};
pub use pager::Patched;
pub use recovery::{OpenMode, Opening};
pub use routine::{Routine, Step};
pub use set_aside::{SetAsideCopy, SetAsideSnapshot, WantedPages};
pub use sparse::{SPARSE_WORDS, make_sparse_if_marked, mark_sparse};
pub use store::{
    CheckReport, Deleting, MIN_TWIN_BYTES, OpeningRetries, ReadErrorTimer, SegmentBytes,
    SegmentOutcome, Store, TwinPlan, TwinUse,
};
