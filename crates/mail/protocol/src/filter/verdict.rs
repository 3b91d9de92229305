//! What the scripts have decided for one recipient.

use candor_mail::{Change, Filing, Flags, Redirect, Refusal, Uses, canonical_name};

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

pub(super) fn flags_named(names: Vec<String>) -> Flags {
    let mut flags = Flags::default();
    for name in names {
        match name.as_str() {
            "\\Seen" => flags.system |= Flags::SEEN,
            "\\Answered" => flags.system |= Flags::ANSWERED,
            "\\Flagged" => flags.system |= Flags::FLAGGED,
            "\\Deleted" => flags.system |= Flags::DELETED,
            "\\Draft" => flags.system |= Flags::DRAFT,
            _ => flags.keywords.push(name),
        }
    }
    flags
}

/// A folder gets a message once, with the flags that were named last (RFC 5232, section 3).
pub(super) fn add(
    filings: &mut Vec<Filing>,
    folder: &str,
    names: Vec<String>,
    creates: Option<Uses>,
) {
    let (folder, flags) = (canonical_name(folder), flags_named(names));
    match filings.iter_mut().find(|it| it.folder == folder) {
        Some(same) => (same.flags, same.creates) = (flags, creates.or(same.creates)),
        None => filings.push(Filing {
            folder,
            flags,
            creates,
        }),
    }
}
