//! How mail is laid out in trees.
//!
//! Four trees serve the whole database: the `directory` of accounts, the `receipts` of changes,
//! the `graveyard` of deleted accounts, and the `ledger` of lost pages. Each account's mail is in a
//! tree of its own, which is laid out in `keys`.

pub(crate) mod keys;
pub(crate) mod records;
