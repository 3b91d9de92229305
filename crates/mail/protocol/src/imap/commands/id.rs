use crate::imap::outcome::Done;
use crate::imap::output::Output;

/// Anybody may ask, so the version is left out.
pub fn id(out: &mut Output) -> Done {
    out.put("* ID (\"name\" \"Candor\")\r\n");
    Done::Plainly
}
