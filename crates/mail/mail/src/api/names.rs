//! The names of folders, and what a listing says of each.

use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

use super::{INBOX, SEPARATOR};

/// The most levels in a name.
pub const MAX_LEVELS: usize = 64;
pub(crate) const MAX_NAME_BYTES: usize = 1000;
/// The most names in one [`crate::Query::Folders`].
pub const MAX_DESCRIBED: usize = 256;
/// From this format level on, every node understands [`crate::Query::NamesStarting`].
pub const NAMES_STARTING_LEVEL: u64 = 7;

/// A name that is a folder's, or is subscribed to, or both.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedName {
    pub name: String,
    pub is_folder: bool,
    pub is_subscribed: bool,
    pub uses: Uses,
}

/// What clients should keep in a folder (RFC 6154).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uses(pub(crate) u8);

impl Uses {
    pub const NONE: Self = Self(0);
    pub const ARCHIVE: Self = Self(1);
    pub const DRAFTS: Self = Self(2);
    pub const JUNK: Self = Self(4);
    pub const SENT: Self = Self(8);
    pub const TRASH: Self = Self(16);

    pub fn has(self, one: Self) -> bool {
        self.0 & one.0 != 0
    }

    pub fn with(self, more: Self) -> Self {
        Self(self.0 | more.0)
    }

    pub fn without(self, less: Self) -> Self {
        Self(self.0 & !less.0)
    }
}

/// The one spelling that is stored: in Unicode's composed form, and with INBOX in upper case, as a
/// parent too. A request may spell a name in any way that comes to the same.
pub fn canonical_name(name: &str) -> String {
    let mut name = match name.is_ascii() {
        true => name.to_owned(),
        false => name.nfc().collect(),
    };
    let top = name.find(SEPARATOR).unwrap_or(name.len());
    if name[..top].eq_ignore_ascii_case(INBOX) {
        name[..top].make_ascii_uppercase();
    }
    name
}

/// Why no folder can have a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadName {
    #[error("a folder's name has at most {MAX_NAME_BYTES} bytes and {MAX_LEVELS} levels")]
    TooLong,
    #[error("a folder's name must have no empty level and no control character")]
    Odd,
}

/// For a canonical name.
pub fn check_name(name: &str) -> Result<(), BadName> {
    check_name_size(name)?;
    match name.split(SEPARATOR).any(str::is_empty) || name.contains(is_odd) {
        true => Err(BadName::Odd),
        false => Ok(()),
    }
}

pub(crate) fn check_name_size(name: &str) -> Result<(), BadName> {
    let separators = name.bytes().filter(|&byte| char::from(byte) == SEPARATOR);
    match name.len() > MAX_NAME_BYTES || separators.count() >= MAX_LEVELS {
        true => Err(BadName::TooLong),
        false => Ok(()),
    }
}

/// A canonical name, with `_` for whatever is [`BadName::Odd`].
pub fn mended_name(name: &str) -> String {
    let levels = name.split(SEPARATOR).map(|level| match level {
        "" => "_".to_owned(),
        _ => level.replace(is_odd, "_"),
    });
    Vec::from_iter(levels).join(SEPARATOR.encode_utf8(&mut [0; 4]))
}

/// With the separators of lines and paragraphs, and the byte order mark, as RFC 9051 has it.
fn is_odd(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}' | '\u{2029}' | '\u{feff}')
}
