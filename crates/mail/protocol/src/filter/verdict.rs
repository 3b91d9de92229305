//! What the scripts have decided for one recipient.

use candor_mail::{Change, Filing, Flags, Redirect, Refusal};

/// What a string takes beside its text.
const STRING_BYTES: usize = 48;

pub(crate) enum Verdict {
    /// As if there were no script.
    Keep,
    /// To these folders, and to the outbox. With neither, the message is discarded.
    File(Vec<Filing>, Vec<Redirect>, Remarks),
    Reject(String),
    Defer(Refusal),
}

/// What a delivery's event tells of its scripts, beside the folders.
#[derive(Clone, Default)]
pub(crate) struct Remarks {
    pub redirected_to: Vec<String>,
    /// Something that a script wanted was not done.
    pub has_failed: bool,
    /// The account's reason for rejecting a message of which the site keeps a copy.
    pub rejection: Option<String>,
    /// No part of the event: these are made once the message is saved.
    pub later_changes: Vec<Change>,
    /// Nor are these: a message that cannot be filed is kept with them.
    pub site_flags: Flags,
}

impl Verdict {
    pub fn filings(&self) -> &[Filing] {
        match self {
            Self::File(filings, ..) => filings,
            _ => &[],
        }
    }

    pub fn redirects(&self) -> &[Redirect] {
        match self {
            Self::File(_, redirects, _) => redirects,
            _ => &[],
        }
    }

    /// The folders whose copies will not go at the next expunge.
    pub fn lasting_folders(&self) -> impl Iterator<Item = &str> {
        let lasting = (self.filings().iter()).filter(|it| !it.flags.has(Flags::DELETED));
        lasting.map(|it| it.folder.as_str())
    }

    /// The memory that its filings take.
    pub fn bytes(&self) -> usize {
        let filings = self.filings().iter();
        let strings = filings.flat_map(|it| it.flags.keywords.iter().chain([&it.folder]));
        strings.map(|it| STRING_BYTES + it.len()).sum()
    }
}
