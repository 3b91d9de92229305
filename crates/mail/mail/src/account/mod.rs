//! Accounts: finding, creating and deleting them, their limits, and what they hold beside folders.

pub(crate) mod access;
pub(crate) mod accounts;
pub(crate) mod aliases;
pub(crate) mod directory;
pub(crate) mod disk_space;
pub(crate) mod doubt;
pub(crate) mod former;
pub(crate) mod former_passwords;
pub(crate) mod graveyard;
mod last_login;
pub(crate) mod limits;
pub(crate) mod mailbox;
pub(crate) mod name_changes;
pub(crate) mod past_events;
pub(crate) mod restraint;
pub(crate) mod returned_pages;
pub(crate) mod scripts;
pub(crate) mod sendings;
pub(crate) mod stamping;
pub(crate) mod subscriptions;
pub(crate) mod timeline;
mod uidls;
pub(crate) mod validity_survey;
