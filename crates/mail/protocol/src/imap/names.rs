//! The names of folders on the wire: modified UTF-7 in IMAP4rev1, and UTF-8 in IMAP4rev2.
//! They have the prefix and the separator of the account's namespace.

use candor_mail::INBOX;

use super::outcome::Failure;
use super::output::Output;
use super::syntax::{Name, utf7};

const OUTSIDE: Failure = Failure::No("CANNOT", "The folder name is outside the namespace");

/// The name by which the store knows a folder.
pub fn stored_name(name: &Name, out: &Output) -> Result<String, Failure> {
    (out.namespace().stored(&decoded(name, out)?)).ok_or(OUTSIDE)
}

pub fn decoded(Name(spelled): &Name, out: &Output) -> Result<String, Failure> {
    let name = match out.enabled.rev2 {
        true => (str::from_utf8(spelled).map(String::from))
            .map_err(|_| "The folder name is not in UTF-8"),
        false => utf7::decode(spelled).ok_or("The folder name is not in modified UTF-7"),
    };
    name.map_err(|why| Failure::No("CANNOT", why))
}

pub fn put_name(out: &mut Output, stored: &str) {
    let shown = out.namespace().shown(stored);
    put_shown(out, &shown);
}

fn put_shown(out: &mut Output, name: &str) {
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
pub fn put_listed(out: &mut Output, verb: &str, attributes: &[&str], path: &str) {
    let (separator, shown) = (out.namespace().separator(), out.namespace().show_path(path));
    out.put("* ").put(verb).put(" (").put(attributes.join(" "));
    out.put(") ")
        .string(separator.encode_utf8(&mut [0; 4]))
        .put(" ");
    put_shown(out, &shown);
}

/// An unasked LIST response of IMAP4rev2. It has OLDNAME if the client knows the folder by another
/// name: the one that it had, or one that was not in canonical form.
pub fn announce(out: &mut Output, attributes: &[&str], name: &str, Name(known_as): &Name) {
    if !out.enabled.rev2 {
        return;
    }
    let path = out.namespace().path(name);
    put_listed(out, "LIST", attributes, &path);
    // Every client knows that INBOX has no case.
    if let Ok(old) = str::from_utf8(known_as)
        && old != out.namespace().shown(name)
        && name != INBOX
    {
        put_shown(out.put(" (\"OLDNAME\" ("), old);
        out.put("))");
    }
    out.put("\r\n");
}

/// NAMESPACE. There is only the user's own.
pub fn put_namespace(out: &mut Output) {
    let (prefix, separator) = (out.namespace().prefix(), out.namespace().separator());
    let prefix = match out.enabled.rev2 {
        true => prefix.to_owned(),
        false => utf7::encode(prefix),
    };
    out.put("* NAMESPACE ((").string(&prefix).put(" ");
    out.string(separator.encode_utf8(&mut [0; 4]))
        .put(")) NIL NIL\r\n");
}
