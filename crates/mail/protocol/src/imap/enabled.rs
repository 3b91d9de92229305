//! ENABLE (RFC 5161): the extensions that change what a client may be sent.

use super::output::Output;

/// Nothing is ever turned off again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Enabled {
    /// IMAP4rev2 (RFC 9051) instead of IMAP4rev1.
    pub rev2: bool,
    pub condstore: bool,
    /// Implies `condstore`.
    pub qresync: bool,
}

/// The response names what was asked for and is now on, whether or not it was before.
pub fn enable(out: &mut Output, asked: Enabled) {
    out.enabled.rev2 |= asked.rev2;
    out.enabled.condstore |= asked.condstore || asked.qresync;
    out.enabled.qresync |= asked.qresync;
    out.put("* ENABLED");
    for (is_asked, name) in [
        (asked.rev2, " IMAP4rev2"),
        (asked.condstore, " CONDSTORE"),
        (asked.qresync, " QRESYNC"),
    ] {
        if is_asked {
            out.put(name);
        }
    }
    out.put("\r\n");
}
