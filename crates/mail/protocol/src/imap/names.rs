//! The names of folders on the wire: modified UTF-7 in IMAP4rev1, and UTF-8 in IMAP4rev2.

use candor_mail::{INBOX, SEPARATOR, canonical_name};

use super::enabled::Enabled;
use super::outcome::Failure;
use super::output::Output;
use super::syntax::{Name, utf7};

/// The name by which the store knows a folder.
pub fn stored_name(Name(spelled): &Name, enabled: Enabled) -> Result<String, Failure> {
    let name = match enabled.rev2 {
        true => (str::from_utf8(spelled).map(canonical_name))
            .map_err(|_| "The folder name is not in UTF-8"),
        false => (utf7::decode(spelled).as_deref().map(canonical_name))
            .ok_or("The folder name is not in modified UTF-7"),
    };
    name.map_err(|why| Failure::No("CANNOT", why))
}

pub fn put_name(out: &mut Output, name: &str) {
    let name = match out.enabled.rev2 {
        true => name,
        false => &utf7::encode(name),
    };
    // Some clients would take a bare NIL for the absence of a name.
    match name.eq_ignore_ascii_case("NIL") {
        true => out.string(name),
        false => out.atom_or_string(name.as_bytes()),
    };
}

/// A LIST or LSUB response, as far as the name.
pub fn put_listed(out: &mut Output, verb: &str, attributes: &[&str], name: &str) {
    out.put("* ").put(verb).put(" (").put(attributes.join(" "));
    out.put(") \"").put([SEPARATOR as u8]).put("\" ");
    put_name(out, name);
}

/// An unasked LIST response of IMAP4rev2. It has OLDNAME if the client knows the folder by another
/// name: the one that it had, or one that was not in canonical form.
pub fn announce(out: &mut Output, attributes: &[&str], name: &str, Name(known_as): &Name) {
    if !out.enabled.rev2 {
        return;
    }
    put_listed(out, "LIST", attributes, name);
    // Every client knows that INBOX has no case.
    if let Ok(old) = str::from_utf8(known_as)
        && old != name
        && name != INBOX
    {
        put_name(out.put(" (\"OLDNAME\" ("), old);
        out.put("))");
    }
    out.put("\r\n");
}
