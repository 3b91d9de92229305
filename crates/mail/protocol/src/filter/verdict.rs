//! What the scripts have decided for one recipient.

use candor_mail::{Filing, Flags, SeenNote, Uses, Wish, canonical_name};

pub(crate) struct Verdict {
    /// With no filing and no redirect, the message is discarded or rejected.
    pub wish: Wish,
    /// Absent if there is no script.
    pub remarks: Option<Remarks>,
}

/// What a delivery's reply and event tell of its scripts, beside the folders.
#[derive(Clone, Default)]
pub(crate) struct Remarks {
    pub redirected_to: Vec<String>,
    /// Something that a script wanted was not done.
    pub has_failed: bool,
    /// A script's reason for rejecting the message.
    pub rejection: Option<String>,
    /// No part of the event: these are saved with the message, for `duplicate`.
    pub seen: Vec<SeenNote>,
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
