//! The grammar of AUTHENTICATE (RFC 4959), ID (RFC 2971) and the quota commands (RFC 9208).

use super::cursor::Cursor;
use super::{Malformed, Name, Parsed};

const MAX_ID_FIELDS: usize = 30;
const MAX_ID_NAME_BYTES: usize = 30;
const MAX_ID_VALUE_BYTES: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Credentials {
    /// By LOGIN.
    Given {
        user: Vec<u8>,
        password: Vec<u8>,
    },
    /// By AUTHENTICATE PLAIN, with its initial response, still in base64, if it has one.
    Plain(Option<Vec<u8>>),
    OtherMechanism,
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
    let is_plain = cursor.atom()?.eq_ignore_ascii_case("PLAIN");
    let response = cursor.eat(b' ').then(|| cursor.atom()).transpose()?;
    Ok(match (is_plain, response) {
        (false, _) => Credentials::OtherMechanism,
        (true, Some("=")) => Credentials::Plain(Some(Vec::new())),
        (true, response) => Credentials::Plain(response.map(Vec::from)),
    })
}

/// What the client says of itself may change nothing, so it is checked and dropped.
pub fn id(cursor: &mut Cursor) -> Parsed<()> {
    cursor.space()?;
    if cursor.eat_text("NIL") || cursor.eat_text("()") {
        return Ok(());
    }
    let mut fields = 0;
    cursor.each_in_list(|cursor| {
        fields += 1;
        let name = cursor.string()?;
        cursor.space()?;
        let value = cursor.string()?;
        let fits = fields <= MAX_ID_FIELDS
            && name.len() <= MAX_ID_NAME_BYTES
            && value.len() <= MAX_ID_VALUE_BYTES;
        fits.then_some(()).ok_or(Malformed(
            "ID takes 30 fields, with names of 30 bytes and values of 1024",
        ))
    })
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
