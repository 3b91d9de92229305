//! IMAP dialogues with a real store.

mod accounts;
mod changes;
mod costs;
mod failures;
mod fetch;
mod folders;
mod hierarchy;
mod idle;
mod limits;
mod list;
mod recent;
mod resync;
mod search;
mod search_results;
mod sharing;
mod sorting;
mod support;
