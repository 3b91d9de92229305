//! The grammar of commands. It knows nothing of sessions, sockets or stored mail.

mod account;
mod append;
mod command;
mod cursor;
pub mod date;
mod fetch;
pub mod flags;
mod list;
mod literal;
mod query;
mod resync;
mod search;
mod sequence;
#[cfg(test)]
mod tests;
pub mod utf7;

pub use account::{Credentials, QuotaCommand};
pub use append::{Announced, Append};
pub use command::{
    Command, FolderChange, Name, StatusItem, Store, awaits_message, parse, saves_result, tag,
};
pub use cursor::is_atom_byte;
pub use fetch::{Attribute, Excerpt, Fetch, Label, Partial, Section, SectionText};
pub use list::{Create, List, ListCriteria, ListForm, USES};
pub use literal::Literal;
pub use query::{Arrangement, Direction, Returns, Search, SortKey, Threading};
pub use resync::{Cache, Samples, Select};
pub use search::{Criteria, EnvelopeField, Key, Place};
pub use sequence::{Numbering, SequenceSet, Target};

/// What is wrong with a command, in words for the client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Malformed(pub &'static str);

impl Malformed {
    pub const LONG_LITERAL: Self = Self("[TOOBIG] The literal is too long");

    /// Whether the grammar allows the command, as far as it was read.
    pub fn is_over_a_limit(self) -> bool {
        let of_searches = [search::TOO_DEEP, search::TOO_MANY_KEYS];
        of_searches.contains(&self)
            || [flags::TOO_MANY_KEYWORDS, Self::LONG_LITERAL].contains(&self)
    }
}

type Parsed<T> = Result<T, Malformed>;
