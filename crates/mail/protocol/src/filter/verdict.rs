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
    /// Those of its folders that another address of the account asks for too.
    pub shared_folders: Vec<String>,
    /// No part of the event: these are made once the message is saved.
    pub later_changes: Vec<Change>,
}

impl Verdict {
    /// Whether the copy that this folder gets will go at the next expunge.
    pub fn deletes(&self, folder: &str) -> bool {
        matches!(self, Self::File(filings, ..)
            if filings.iter().any(|it| it.folder == folder && it.flags.has(Flags::DELETED)))
    }

    /// The memory that its filings take.
    pub fn bytes(&self) -> usize {
        let Self::File(filings, ..) = self else {
            return 0;
        };
        let strings = (filings.iter()).flat_map(|it| it.flags.keywords.iter().chain([&it.folder]));
        strings.map(|it| STRING_BYTES + it.len()).sum()
    }
}
