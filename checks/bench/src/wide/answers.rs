//! Digests of answers, which are equal if two servers differ only where the RFCs let them.

use twox_hash::XxHash3_64;

/// The responses that say something of the mail.
const COMPARED: [&str; 8] = [
    "FETCH", "SEARCH", "ESEARCH", "SORT", "THREAD", "LIST", "LSUB", "STATUS",
];
/// Each server chooses these values for itself.
const OWN: [&str; 4] = ["MODSEQ", "HIGHESTMODSEQ", "UIDVALIDITY", "RECENT"];

enum Item<'a> {
    Text(&'a [u8]),
    List(Vec<Item<'a>>),
}

impl Item<'_> {
    fn is_among(&self, names: &[&str]) -> bool {
        matches!(self, Self::Text(text) if names.iter().any(|it| it.as_bytes().eq_ignore_ascii_case(text)))
    }

    fn digest(&self) -> u64 {
        match self {
            Self::Text(text) => XxHash3_64::oneshot(text),
            Self::List(items) if items.first().is_some_and(|it| it.is_among(&OWN)) => 0,
            Self::List(items) => in_order(items.iter().map(Self::digest)),
        }
    }

    fn digest_of_flags(&self) -> u64 {
        let Self::List(flags) = self else {
            return self.digest();
        };
        let lasting = flags
            .iter()
            .filter(|it| !it.is_among(&[r"\Recent", r"\Marked", r"\Unmarked"]));
        in_any_order(lasting.map(Self::digest))
    }
}

pub fn digest(mut answer: &[u8]) -> u64 {
    let mut digests = Vec::new();
    while !answer.is_empty() {
        digests.push(match &items(&mut answer)[..] {
            [_, a, b, Item::List(pairs)] if a.is_among(&["STATUS"]) || b.is_among(&["FETCH"]) => {
                in_order([a.digest(), b.digest(), digest_of_pairs(pairs)])
            }
            [_, kind, _, _, name, ..] if kind.is_among(&["LSUB"]) => name.digest(),
            [_, kind, flags, _, name, ..] if kind.is_among(&["LIST"]) => {
                in_order([flags.digest_of_flags(), name.digest()])
            }
            [_, count, kind] if kind.is_among(&["EXISTS"]) => count.digest(),
            [_, _, kind] if kind.is_among(&["EXPUNGE"]) => 1,
            [_, kind, rest @ ..] if kind.is_among(&COMPARED) => {
                in_order(rest.iter().map(Item::digest))
            }
            _ => 0,
        });
    }
    in_any_order(digests)
}

fn digest_of_pairs(pairs: &[Item]) -> u64 {
    let shared = pairs
        .as_chunks()
        .0
        .iter()
        .filter(|[name, _]| !name.is_among(&OWN));
    in_any_order(shared.map(|[name, value]| match name.is_among(&["FLAGS"]) {
        true => value.digest_of_flags(),
        false => in_order([name.digest(), value.digest()]),
    }))
}

fn in_order(digests: impl IntoIterator<Item = u64>) -> u64 {
    (digests.into_iter()).fold(1, |all, it| {
        XxHash3_64::oneshot([all, it].map(u64::to_le_bytes).as_flattened())
    })
}

fn in_any_order(digests: impl IntoIterator<Item = u64>) -> u64 {
    digests.into_iter().fold(0, u64::wrapping_add)
}

/// Up to the end of the list or the response.
fn items<'a>(rest: &mut &'a [u8]) -> Vec<Item<'a>> {
    let mut found = Vec::new();
    loop {
        let all = *rest;
        match (rest.split_off_first(), rest.first()) {
            (None | Some(b')' | b'\n'), _) => return found,
            (Some(b' ' | b'\r'), _) | (Some(b'~'), Some(b'{')) => {}
            (Some(b'('), _) => found.push(Item::List(items(rest))),
            (Some(b'"'), _) => {
                found.push(Item::Text(take_until(rest, |it| it == b'"')));
                rest.split_off_first();
            }
            (Some(b'{'), _) => {
                let digits = String::from_utf8_lossy(take_until(rest, |it| it == b'}'));
                _ = rest.split_off(.."}\r\n".len());
                found.extend(
                    rest.split_off(..digits.parse().unwrap_or(0))
                        .map(Item::Text),
                );
            }
            _ => {
                let mut is_in_section = false;
                *rest = all;
                found.push(Item::Text(take_until(rest, |it| {
                    is_in_section = it == b'[' || (is_in_section && it != b']');
                    !is_in_section && b" ()\r\n".contains(&it)
                })));
            }
        }
    }
}

fn take_until<'a>(rest: &mut &'a [u8], is_end: impl FnMut(u8) -> bool) -> &'a [u8] {
    let taken;
    (taken, *rest) = rest.split_at(rest.iter().copied().position(is_end).unwrap_or(rest.len()));
    taken
}

#[cfg(test)]
mod tests {
    use super::digest;

    #[test]
    fn only_differences_of_meaning_count() {
        let usual = digest(b"* 1 FETCH (UID 4 FLAGS (a \\Seen) BODY[] \"x y\")\r\n");
        let same = b"* OK hi\r\n* 1 FETCH (FLAGS (\\Seen \\Recent a) BODY[] {3}\r\nx y UID 4)\r\n";
        assert_eq!(usual, digest(same));
        assert_ne!(
            usual,
            digest(b"* 1 FETCH (UID 4 FLAGS (a \\Seen) BODY[] \"x z\")\r\n")
        );
        assert_ne!(
            usual,
            digest(b"* 1 FETCH (UID 4 FLAGS (a) BODY[] \"x y\")\r\n")
        );
        assert_ne!(digest(b"* SORT 1 2\r\n"), digest(b"* SORT 2 1\r\n"));
        assert_ne!(
            digest(b"* THREAD (1 2)\r\n"),
            digest(b"* THREAD (1)(2)\r\n")
        );
    }
}
