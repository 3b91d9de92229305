//! What the server advertises.

use super::Settings;
use super::connection::Connection;
use crate::{Tls, Transport};

#[rustfmt::skip]
const ALWAYS: &[&str] = &[
    "IMAP4rev1",
    "IMAP4rev2",
    "BINARY",
    "CHILDREN",
    "COMPRESS=DEFLATE",
    "CONDSTORE",
    "CREATE-SPECIAL-USE",
    "ENABLE",
    "ESEARCH",
    "ESORT",
    "ID",
    "IDLE",
    "LIST-EXTENDED",
    "LIST-STATUS",
    "LITERAL+",
    "MOVE",
    "MULTIAPPEND",
    "NAMESPACE",
    "PREVIEW",
    "QRESYNC",
    "QUOTA",
    "QUOTA=RES-STORAGE",
    "SEARCHRES",
    "SORT",
    "SORT=DISPLAY",
    "SPECIAL-USE",
    "STATUS=SIZE",
    "THREAD=ORDEREDSUBJECT",
    "THREAD=REFERENCES",
    "UIDPLUS",
    "UNSELECT",
    "OBJECTID",
    "SAVEDATE",
];

/// The text of a CAPABILITY response, which is also that of the response code.
pub fn text(settings: &Settings) -> String {
    let mut text = String::with_capacity(512);
    text.push_str("CAPABILITY");
    for name in ALWAYS {
        text.extend([" ", name]);
    }
    let limit = settings.max_message_bytes;
    text.extend([" APPENDLIMIT=", itoa::Buffer::new().format(limit)]);
    text
}

/// As [`text`], with the ways to log in that this connection has now.
pub fn before_login(connection: &Connection<impl Transport>, takes_tokens: bool) -> String {
    let mut text = text(&connection.settings);
    if connection.tls() == Tls::Offered {
        text.push_str(" STARTTLS");
    }
    text.push_str(match connection.may_carry_passwords() {
        true if takes_tokens => " AUTH=PLAIN AUTH=OAUTHBEARER AUTH=XOAUTH2 SASL-IR",
        true => " AUTH=PLAIN SASL-IR",
        false => " LOGINDISABLED",
    });
    text
}
