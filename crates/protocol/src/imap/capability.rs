//! What the server advertises.

#[rustfmt::skip]
const ALWAYS: &[&str] = &[
    "IMAP4rev1",
    "CHILDREN",
    "ENABLE",
    "LITERAL+",
    "MOVE",
    "UIDPLUS",
    "UNSELECT",
];

/// The text of a CAPABILITY response, which is also that of the response code.
pub fn text() -> String {
    let mut text = String::with_capacity(512);
    text.push_str("CAPABILITY");
    for name in ALWAYS {
        text.extend([" ", name]);
    }
    text
}
