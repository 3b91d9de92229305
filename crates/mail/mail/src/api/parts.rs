//! All that an account has, and what a copy of it lacks.
//!
//! Each command that copies an account matches on [`AccountPart`] without a wildcard. So a new part does not
//! compile until each of them brings it, or names it as a [`Gap`].

use std::fmt;

macro_rules! parts {
    ($($(#[$doc:meta])* $part:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum AccountPart {
            $($(#[$doc])* $part,)*
        }

        impl AccountPart {
            /// In the order in which they are copied. Hidden and held mail come last, since no quota has counted them.
            pub const ALL: &[Self] = &[$(Self::$part,)*];
        }
    };
}

parts! {
    /// Its name, aliases, passwords, quota, suspension and legal hold.
    Settings,
    /// The prefix and the separator of its folders' names.
    Namespace,
    /// With their messages and flags.
    Folders,
    SpecialUses,
    /// The redirects that wait. One may have the only copy of its message.
    Outbox,
    Subscriptions,
    /// The names that a former POP3 server gave to its messages.
    Uidls,
    Scripts,
    /// What a migration has taken out of its folders. It may be the only copy.
    HiddenMail,
    /// What its owner has deleted, and a legal hold has kept.
    HeldMail,
}

/// Why a copy lacks something. A part without a gap was brought whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It has no place in such a copy, and the operator is told where it goes.
    Elsewhere,
    /// The original still has it.
    LeftOut,
    /// The original cannot supply it.
    Lost,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Gap {
    pub part: AccountPart,
    pub fate: Fate,
    /// In words for the operator.
    pub what: String,
}

impl AccountPart {
    pub fn gap(self, fate: Fate, what: impl Into<String>) -> Gap {
        Gap {
            part: self,
            fate,
            what: what.into(),
        }
    }
}

impl Gap {
    /// Then the command must not exit with 0.
    pub fn is_failure(&self) -> bool {
        self.fate != Fate::Elsewhere
    }
}

impl fmt::Display for Gap {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let label = match self.fate {
            Fate::Elsewhere => "",
            Fate::LeftOut => "left out: ",
            Fate::Lost => "LOST: ",
        };
        write!(out, "{label}{}", self.what)
    }
}

impl fmt::Display for AccountPart {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            Self::Settings => "the settings",
            Self::Namespace => "the prefix and the separator",
            Self::Folders => "the folders",
            Self::SpecialUses => "the special uses",
            Self::Outbox => "the redirects in the outbox",
            Self::Subscriptions => "the subscriptions",
            Self::Uidls => "POP3's UIDLs",
            Self::Scripts => "any Sieve scripts",
            Self::HiddenMail => "what a migration has hidden",
            Self::HeldMail => "what a legal hold has kept",
        })
    }
}
