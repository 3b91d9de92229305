//! The grammar of AUTHENTICATE (RFC 4959), ID (RFC 2971) and the quota commands (RFC 9208).

use std::net::IpAddr;

use super::cursor::Cursor;
use super::{Malformed, Name, Parsed};
use crate::sasl::Mechanism;

const MAX_ID_FIELDS: usize = 30;
const MAX_ID_NAME_BYTES: usize = 30;
const MAX_ID_VALUE_BYTES: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Credentials {
    /// By LOGIN.
    Given { user: Vec<u8>, password: Vec<u8> },
    /// By AUTHENTICATE, with the mechanism if it is known, and any initial response, in base64.
    Sasl(Option<Mechanism>, Option<Vec<u8>>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum QuotaCommand {
    /// With the name of a quota root.
    Get(Vec<u8>),
    GetRoot(Name),
    Set,
}

pub fn authenticate(cursor: &mut Cursor) -> Parsed<Credentials> {
    cursor.space()?;
    let mechanism = Mechanism::named(cursor.atom()?);
    let response = cursor.eat(b' ').then(|| cursor.atom()).transpose()?;
    let response = response.map(|it| Vec::from(if it == "=" { "" } else { it }));
    Ok(Credentials::Sasl(mechanism, response))
}

/// Gives the address of the peer's own client, and the app's name and version. The rest is checked and dropped.
pub fn id(cursor: &mut Cursor) -> Parsed<(Option<IpAddr>, Option<Box<str>>)> {
    if !cursor.eat(b' ') || cursor.eat_text("NIL") || cursor.eat_text("()") {
        return Ok((None, None));
    }
    let (mut fields, mut client) = (0, None);
    let mut app = [Vec::new(), Vec::new()];
    cursor.each_in_list(|cursor| {
        fields += 1;
        let name = cursor.string()?;
        cursor.space()?;
        let value = cursor.string()?;
        if name.eq_ignore_ascii_case(b"x-originating-ip") {
            client = str::from_utf8(&value).ok().and_then(|it| it.parse().ok());
        }
        if let Some(at) = [&b"name"[..], b"version"]
            .iter()
            .position(|it| name.eq_ignore_ascii_case(it))
        {
            app[at] = value.to_vec();
        }
        let fits = fields <= MAX_ID_FIELDS
            && name.len() <= MAX_ID_NAME_BYTES
            && value.len() <= MAX_ID_VALUE_BYTES;
        fits.then_some(()).ok_or(Malformed(
            "ID takes 30 fields, with names of 30 bytes and values of 1024",
        ))
    })?;
    let app = app.join(&b' ');
    let app = candor_events::clipped(app.trim_ascii());
    Ok((client, (!app.is_empty()).then(|| app.into())))
}

pub fn set_quota(cursor: &mut Cursor) -> Parsed<QuotaCommand> {
    cursor.space()?;
    cursor.string()?;
    cursor.space()?;
    if !cursor.eat_text("()") {
        cursor.each_in_list(|cursor| {
            cursor.atom()?;
            cursor.space()?;
            cursor.number::<u64>().map(drop)
        })?;
    }
    Ok(QuotaCommand::Set)
}
