//! Dovecot's Maildir, as a source and as the way out.

mod directory;
mod export;
mod format;
mod index_log;
mod layout;
mod search;
mod source;
mod survey;
mod syncing;
mod uidls;
mod uses;

pub(crate) use directory::{Directory, is_stray_byte};
pub use export::{Draft, add_to_inbox, export};
pub use format::{Keywords, UidList, parse_subscriptions, with_crlf};
pub use source::MaildirSource;
pub use uidls::{add_uidls, bring_uidls, lists_withheld};
pub(crate) use uses::not_told_by_names;
pub use uses::parse_uses;
