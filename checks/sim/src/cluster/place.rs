//! The names that the clients give their folders.

use candor_mail::INBOX;

/// In the order in which they are listed. All but INBOX have to be created first, so some calls
/// are refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Place {
    Archive,
    InArchive,
    Attic,
    InAttic,
    Inbox,
}

impl Place {
    /// The clients of some runs use only the first two.
    pub const ALL: [Self; 5] = [
        Self::Inbox,
        Self::Archive,
        Self::InArchive,
        Self::Attic,
        Self::InAttic,
    ];
    pub const PARENTS: [Self; 2] = [Self::Archive, Self::Attic];

    pub fn name(self) -> String {
        match self {
            Self::Archive => "Archive",
            Self::InArchive => "Archive/Old",
            Self::Attic => "Attic",
            Self::InAttic => "Attic/Old",
            Self::Inbox => INBOX,
        }
        .to_owned()
    }

    pub fn named(name: &str) -> Self {
        let place = Self::ALL.into_iter().find(|place| place.name() == name);
        place.unwrap_or_else(|| panic!("wrong answer: a folder called {name}"))
    }

    pub fn child(self) -> Option<Self> {
        match self {
            Self::Archive => Some(Self::InArchive),
            Self::Attic => Some(Self::InAttic),
            _ => None,
        }
    }

    pub fn parent(self) -> Option<Self> {
        (Self::PARENTS.into_iter()).find(|parent| parent.child() == Some(self))
    }
}
