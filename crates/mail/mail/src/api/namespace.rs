//! How an account's apps and scripts spell the names of its folders.
//!
//! Names are stored with `/` between levels and with no prefix. An account that has come from a
//! server with another way shows that way still, or its apps would take each folder for a new one.
//!
//! | prefix and separator | stored | path | shown |
//! |---|---|---|---|
//! | any | `INBOX` | `INBOX` | `INBOX` |
//! | `INBOX.` and `.` | `Bills/2026` | `INBOX/Bills/2026` | `INBOX.Bills.2026` |
//! | none and `.` | `In.Out` | `In.Out` | `In/Out` |

use serde::{Deserialize, Serialize};

use super::{INBOX, SEPARATOR, canonical_name, check_name};

pub const MAX_NAMESPACE_PREFIX_BYTES: usize = 32;
/// No wildcard, and nothing that modified UTF-7 uses.
const SEPARATORS: &str = "/.\\|^:;!~=_";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "(String, char)")]
pub struct Namespace {
    /// As it is shown. Unless it is empty, it ends in the separator.
    prefix: String,
    separator: char,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadNamespace {
    #[error("a separator is one of {SEPARATORS}")]
    Separator,
    #[error(
        "a prefix is a folder's name and then the separator, in at most \
         {MAX_NAMESPACE_PREFIX_BYTES} bytes"
    )]
    Prefix,
}

impl Namespace {
    pub const PLAIN: Self = Self {
        prefix: String::new(),
        separator: SEPARATOR,
    };

    pub fn new(prefix: &str, separator: char) -> Result<Self, BadNamespace> {
        if !SEPARATORS.contains(separator) {
            return Err(BadNamespace::Separator);
        }
        let mut namespace = Self {
            prefix: String::new(),
            separator,
        };
        let path = namespace.to_path(prefix);
        let is_name = |it| check_name(it).is_ok();
        let is_sound = path.is_empty() || path.strip_suffix(SEPARATOR).is_some_and(is_name);
        if !is_sound || path.len() > MAX_NAMESPACE_PREFIX_BYTES {
            return Err(BadNamespace::Prefix);
        }
        namespace.prefix = namespace.show_path(&path);
        Ok(namespace)
    }

    pub fn prefix(&self) -> &str {
        &self.prefix
    }

    pub fn separator(&self) -> char {
        self.separator
    }

    pub fn shown(&self, stored: &str) -> String {
        self.show_path(&self.path(stored))
    }

    /// `None` for a name outside the namespace.
    pub fn stored(&self, shown: &str) -> Option<String> {
        let path = self.to_path(shown);
        if path == INBOX {
            return Some(path);
        }
        let name = canonical_name(path.strip_prefix(&self.swap(&self.prefix))?);
        (name != INBOX).then_some(name)
    }

    /// Takes a name outside the namespace as if it had the prefix.
    pub fn stored_leniently(&self, shown: &str) -> String {
        self.stored(shown).unwrap_or_else(|| self.to_path(shown))
    }

    /// The place of a stored name in the hierarchy that is shown.
    pub fn path(&self, stored: &str) -> String {
        match stored {
            INBOX => stored.to_owned(),
            _ => self.swap(&self.prefix) + stored,
        }
    }

    pub fn to_path(&self, shown: &str) -> String {
        canonical_name(&self.swap(shown))
    }

    pub fn show_path(&self, path: &str) -> String {
        self.swap(path)
    }

    /// Each of the two separators is an ordinary character where the other parts the levels.
    fn swap(&self, name: &str) -> String {
        String::from_iter(name.chars().map(|it| match it {
            SEPARATOR => self.separator,
            _ if it == self.separator => SEPARATOR,
            _ => it,
        }))
    }
}

impl Default for Namespace {
    fn default() -> Self {
        Self::PLAIN
    }
}

impl TryFrom<(String, char)> for Namespace {
    type Error = BadNamespace;

    fn try_from((prefix, separator): (String, char)) -> Result<Self, BadNamespace> {
        Self::new(&prefix, separator)
    }
}

impl std::fmt::Display for Namespace {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        let (prefix, separator) = (&self.prefix, self.separator);
        write!(out, "prefix {prefix:?} and separator {separator:?}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_shown_as_they_came() {
        for (prefix, separator, stored, shown) in [
            ("", '/', "INBOX/a.b", "INBOX/a.b"),
            ("", '.', "a/b.c", "a.b/c"),
            ("inbox.", '.', "INBOX", "INBOX"),
            ("inbox.", '.', "a/b", "INBOX.a.b"),
            ("INBOX.", '.', "INBOX/a", "INBOX.INBOX.a"),
            ("~/mail/", '/', "é", "~/mail/é"),
        ] {
            let namespace = Namespace::new(prefix, separator).unwrap();
            assert_eq!(namespace.shown(stored), shown);
            assert_eq!(namespace.stored(shown).as_deref(), Some(stored));
        }
    }

    #[test]
    fn no_folder_has_a_second_name() {
        let namespace = Namespace::new("INBOX.", '.').unwrap();
        for outside in ["a", "INBOX/a", "INBOX.INBOX", "INBOX.inbox", "INBOXa"] {
            assert_eq!(namespace.stored(outside), None, "{outside}");
        }
    }

    #[test]
    fn what_cannot_be_served_is_refused() {
        let long = "a".repeat(MAX_NAMESPACE_PREFIX_BYTES) + ".";
        for prefix in ["INBOX", ".", "a..", "a\r\n.", "INBOX/", &long] {
            assert_eq!(Namespace::new(prefix, '.'), Err(BadNamespace::Prefix));
        }
        for separator in ['*', '&', 'a', '"', '\n', 'é'] {
            assert_eq!(Namespace::new("", separator), Err(BadNamespace::Separator));
        }
    }
}
