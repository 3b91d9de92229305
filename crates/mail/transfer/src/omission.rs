//! What a copy lacks although a comparison finds no difference.

use std::fmt;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Omission {
    pub kind: Omitted,
    /// In words for the operator.
    pub what: String,
}

/// From the least grave to the gravest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Omitted {
    /// The operator has excluded it, or it is not this account's.
    Unwanted,
    /// A name or a number by which apps know mail, so they fetch that mail again.
    Identity,
    /// Mail or flags, or a place that may hold some.
    Content,
}

impl Omitted {
    pub(crate) fn of(self, what: String) -> Omission {
        Omission { kind: self, what }
    }
}

impl fmt::Display for Omission {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&self.what)
    }
}
