//! How mail is laid out in trees: every stored type, and its bytes. None of it depends on how a
//! type goes over the wire. docs/design/formats.md says how to add to it.
//!
//! Four trees serve the whole database: the `directory` of accounts, the `receipts` of changes,
//! the `graveyard` of deleted accounts, and the `ledger` of lost pages. Each account's mail is in a
//! tree of its own, which is laid out in `keys`.

mod flag_runs;
#[cfg(feature = "testing")]
pub(crate) mod fuzzing;
pub(crate) mod keys;
pub(crate) mod level;
mod mailbox;
pub(crate) mod message_index;
mod moved_in;
mod outbox;
mod receipts;
pub(crate) mod records;
mod retention;
mod rows;
mod shared;
mod slots;
mod stand_in;
pub(crate) mod summaries;
mod tagged;
pub(crate) mod tails;
mod tasks;
#[cfg(test)]
mod tests;
mod untagged;
mod values;

pub(crate) use flag_runs::*;
pub(crate) use mailbox::*;
pub(crate) use moved_in::*;
pub(crate) use outbox::*;
pub(crate) use receipts::*;
use records::Single;
pub(crate) use retention::*;
pub(crate) use rows::EntrySize;
pub(crate) use shared::*;
pub(crate) use slots::*;
pub(crate) use stand_in::*;
pub(crate) use tasks::*;
