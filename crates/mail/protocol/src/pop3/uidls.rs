//! The names by which POP3 clients know messages.
//!
//! A message's usual name is the one that Dovecot gives it by default. A migration keeps any other, in
//! parts that the database takes for bytes:
//!
//! ```text
//! 1 <UIDVALIDITY of INBOX>     the version first
//! <UID> <name>                 a line for each message
//! <UID> <nothing>              for one that the source's POP3 did not offer
//! 0 <UID>                      below that UID, any keyword may mean that the source's POP3 did not offer a message
//! ```

use std::collections::BTreeMap;

use bytes::Bytes;
use candor_mail::{MAX_UIDL_PART_BYTES, Uid, UidValidity};

/// In place of a name: a POP3 client had deleted the message, and the source had only given it a keyword.
/// It is not offered for as long as it has any keyword.
pub const WITHHELD: &str = "";
/// No message has it. Its "name" is the UID below which nobody has said what the source withheld.
pub const UNDECIDED: Uid = Uid(0);
/// RFC 1939 allows 70, but Dovecot can be set to use a file's whole name.
const MAX_NAME_BYTES: usize = 255;
const NAMES_PER_PART: usize = MAX_UIDL_PART_BYTES / (MAX_NAME_BYTES + 16);

pub type Kept = BTreeMap<Uid, Box<str>>;

pub fn usual(validity: UidValidity, uid: Uid) -> [u8; 16] {
    let both = u64::from(uid.0) << 32 | u64::from(validity.0);
    std::array::from_fn(|place| b"0123456789abcdef"[(both >> (60 - 4 * place)) as usize & 15])
}

pub fn is_name(text: &str) -> bool {
    (1..=MAX_NAME_BYTES).contains(&text.len()) && text.bytes().all(|it| it.is_ascii_graphic())
}

/// Messages below this UID may have been withheld at the source, if they have a keyword.
pub fn undecided_below(kept: &Kept) -> Option<Uid> {
    Some(Uid(kept.get(&UNDECIDED)?.parse().unwrap_or(u32::MAX)))
}

/// With the empty part that ends them.
pub fn encode(validity: UidValidity, kept: &Kept) -> Vec<Bytes> {
    let lines = Vec::from_iter(kept.iter().map(|(uid, name)| format!("{} {name}\n", uid.0)));
    let parts = (lines.chunks(NAMES_PER_PART))
        .map(|it| format!("1 {}\n{}", validity.0, it.concat()).into());
    parts.chain([Bytes::new()]).collect()
}

/// Under another UIDVALIDITY it has no names, but the same mail is withheld: a transfer that gives
/// the UIDs to other mail deletes the list. `None` if it makes no sense.
pub fn decode(validity: UidValidity, part: &[u8]) -> Option<Kept> {
    let mut lines = str::from_utf8(part).ok()?.lines();
    let has_names = lines.next()?.strip_prefix("1 ")?.parse::<u32>().ok()? == validity.0;
    let entry = |line: &str| {
        let (uid, name) = line
            .split_once(' ')
            .filter(|it| is_name(it.1) || it.1 == WITHHELD)?;
        Some((Uid(uid.parse().ok()?), name.into()))
    };
    let mut kept = lines.map(entry).collect::<Option<Kept>>()?;
    kept.retain(|&uid, name| has_names || uid == UNDECIDED || **name == *WITHHELD);
    Some(kept)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_come_back_only_under_their_validity() {
        let validity = UidValidity(u32::MAX);
        let kept =
            Kept::from_iter((0..1000).map(|it| (Uid(u32::MAX - it), format!("{it:0255}").into())));
        let mut parts = encode(validity, &kept);
        assert_eq!(parts.pop(), Some(Bytes::new()));
        assert!(parts.iter().all(|it| it.len() <= MAX_UIDL_PART_BYTES));
        assert_eq!(
            Kept::from_iter(parts.iter().flat_map(|it| decode(validity, it).unwrap())),
            kept
        );
        assert_eq!(decode(UidValidity(1), &parts[0]), Some(Kept::new()));
        assert_eq!(decode(UidValidity(1), b"2 1\n"), None);
    }
}
