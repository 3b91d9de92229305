//! The names of folders, and what a listing says of each.

use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

use super::{INBOX, SEPARATOR};

/// The most levels in a name.
pub const MAX_LEVELS: usize = 64;
/// The most names in one [`crate::Query::Folders`].
pub const MAX_DESCRIBED: usize = 256;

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
