use candor_mail::Flags;

use super::cursor::Cursor;
use super::{Malformed, Parsed};

/// In one list of flags, or in one search.
pub(super) const MAX_KEYWORDS: usize = 256;
pub(super) const TOO_MANY_KEYWORDS: Malformed = Malformed("Too many keywords");

pub const SYSTEM: [(u8, &str); 5] = [
    (Flags::ANSWERED, "\\Answered"),
    (Flags::FLAGGED, "\\Flagged"),
    (Flags::DELETED, "\\Deleted"),
    (Flags::SEEN, "\\Seen"),
    (Flags::DRAFT, "\\Draft"),
];

pub fn has_keyword(keywords: &[String], wanted: &str) -> bool {
    keywords
        .iter()
        .any(|keyword| keyword.eq_ignore_ascii_case(wanted))
}

/// With or without parentheses, as STORE allows.
pub(super) fn parse(cursor: &mut Cursor) -> Parsed<Flags> {
    let mut flags = Flags::default();
    if cursor.peek() != Some(b'(') {
        cursor.each(|cursor| add_flag(cursor, &mut flags))?;
    } else if !cursor.eat_text("()") {
        cursor.each_in_list(|cursor| add_flag(cursor, &mut flags))?;
    }
    Ok(flags)
}

fn add_flag(cursor: &mut Cursor, flags: &mut Flags) -> Parsed<()> {
    let is_system = cursor.eat(b'\\');
    let name = cursor.atom()?;
    if !is_system {
        if flags.keywords.len() == MAX_KEYWORDS {
            return Err(TOO_MANY_KEYWORDS);
        }
        if !has_keyword(&flags.keywords, name) {
            flags.keywords.push(name.to_owned());
        }
        return Ok(());
    }
    let mut known = SYSTEM.iter();
    match known.find(|(_, known)| known[1..].eq_ignore_ascii_case(name)) {
        Some((bit, _)) => flags.system |= bit,
        // Tools that copy mail from other servers pass this on as they found it.
        None if name.eq_ignore_ascii_case("Recent") => {}
        None => return Err(Malformed("Unknown system flag")),
    }
    Ok(())
}
