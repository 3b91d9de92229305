//! Copies an account with its UIDs, so that no mail app notices: journal/mailbox-transfer.md.
//!
//! A [`Source`] lists folders and reads messages: an IMAP server, a Maildir, or an [`Account`] of
//! Candor. A [`Sink`] takes the messages of one folder, and [`pump`] joins the two. A [`MigrationPass`] makes
//! an account equal to a source. It keeps no state of its own, so it resumes by being run again.

mod account;
mod compare;
mod cut_over;
mod delta;
mod dry_run;
mod error;
mod fitting;
mod guesses;
mod hidden;
pub mod imap;
mod kept;
mod lines;
pub mod maildir;
mod names;
mod namesakes;
mod omission;
mod outbox;
mod pass;
mod plan;
mod pump;
mod purge;
mod scripts;
mod source;
mod steps;
mod uidls;
mod withheld;

pub use account::Account;
pub use compare::{Comparison, Difference, Strictness, compare};
pub use error::{Error, Result};
pub use hidden::Unhidden;
pub use kept::KeptMail;
pub use omission::{Omission, Omitted};
pub use outbox::Unsent;
pub use pass::{MigrationPass, Outcome};
pub use pump::{Progress, Sink, pump};
pub use scripts::{EXPORTED_HOME, ExportedScripts, SourceScripts};
pub use source::{
    Excluded, Listing, MAX_MESSAGE_BYTES, Mail, Source, SourceFolder, Summary, Survey,
};
pub use uidls::Pop3Source;
pub use withheld::{Withheld, Withholding};
