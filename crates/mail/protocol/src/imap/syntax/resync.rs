//! The arguments of ENABLE, and those that CONDSTORE and QRESYNC add to other commands.

use candor_mail::{ModSeq, UidValidity};

use super::cursor::Cursor;
use super::{Malformed, Name, Numbering, Parsed, SequenceSet};
use crate::imap::enabled::Enabled;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Select {
    pub name: Name,
    pub is_read_only: bool,
    pub enables_condstore: bool,
    pub cache: Option<Box<Cache>>,
}

/// What a client remembers of a folder: the parameter of QRESYNC.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cache {
    pub uid_validity: UidValidity,
    pub modseq: ModSeq,
    pub uids: SequenceSet,
    pub samples: Option<Samples>,
}

/// Sequence match data: some sequence numbers, and the UIDs that they had.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Samples {
    pub numbers: SequenceSet,
    pub uids: SequenceSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChangedSince {
    pub modseq: ModSeq,
    pub with_vanished: bool,
}

/// Unknown names are no error.
pub fn extensions(cursor: &mut Cursor) -> Parsed<Enabled> {
    let mut asked = Enabled::default();
    cursor.space()?;
    cursor.each(|cursor| {
        let name = cursor.atom()?;
        asked.rev2 |= name.eq_ignore_ascii_case("IMAP4rev2");
        asked.condstore |= name.eq_ignore_ascii_case("CONDSTORE");
        asked.qresync |= name.eq_ignore_ascii_case("QRESYNC");
        Ok(())
    })?;
    Ok(asked)
}

pub fn select(name: Name, is_read_only: bool, cursor: &mut Cursor) -> Parsed<Select> {
    let mut select = Select {
        name,
        is_read_only,
        enables_condstore: false,
        cache: None,
    };
    if !cursor.eat_text(" ()") && cursor.eat(b' ') {
        cursor.each_in_list(|cursor| {
            match cursor.keyword().as_bytes() {
                b"CONDSTORE" => select.enables_condstore = true,
                b"QRESYNC" if select.cache.is_none() => select.cache = Some(cache(cursor)?.into()),
                _ => return Err(Malformed("Expected CONDSTORE or QRESYNC")),
            }
            Ok(())
        })?;
    }
    Ok(select)
}

fn cache(cursor: &mut Cursor) -> Parsed<Cache> {
    const SHAPE: &str = "Expected (UIDVALIDITY MODSEQ [UIDs] [(numbers UIDs)])";
    cursor.space()?;
    cursor.expect(b'(', SHAPE)?;
    let mut cache = Cache {
        uid_validity: UidValidity(cursor.positive_number()?),
        modseq: modseq(cursor)?,
        uids: SequenceSet::ALL,
        samples: None,
    };
    let mut has_more = cursor.eat(b' ');
    if has_more && cursor.peek() != Some(b'(') {
        // The grammar has no star here, but clients send one, and its meaning is plain.
        cache.uids = remembered_set(cursor)?;
        has_more = cursor.eat(b' ');
    }
    if has_more {
        cursor.expect(b'(', SHAPE)?;
        let numbers = remembered_set(cursor)?;
        cursor.space()?;
        let uids = remembered_set(cursor)?;
        if numbers.has_star() || uids.has_star() {
            return Err(Malformed("Sequence match data must have no star"));
        }
        cursor.expect(b')', SHAPE)?;
        cache.samples = Some(Samples { numbers, uids });
    }
    cursor.expect(b')', SHAPE)?;
    Ok(cache)
}

fn remembered_set(cursor: &mut Cursor) -> Parsed<SequenceSet> {
    match SequenceSet::parse(cursor)? {
        set if set.has_saved() => Err(Malformed("No search result outlasts SELECT")),
        set => Ok(set),
    }
}

/// What may follow the items of a FETCH.
pub fn changed_since(cursor: &mut Cursor, numbering: Numbering) -> Parsed<Option<ChangedSince>> {
    if cursor.eat_text(" ()") || !cursor.eat(b' ') {
        return Ok(None);
    }
    let (mut since, mut with_vanished) = (None, false);
    cursor.each_in_list(|cursor| {
        match cursor.keyword().as_bytes() {
            b"CHANGEDSINCE" if since.is_none() => since = Some(modseq(cursor)?),
            b"VANISHED" if numbering == Numbering::Uid => with_vanished = true,
            _ => return Err(Malformed("Expected CHANGEDSINCE, or in UID FETCH VANISHED")),
        }
        Ok(())
    })?;
    Ok(Some(ChangedSince {
        modseq: since.ok_or(Malformed("VANISHED needs CHANGEDSINCE"))?,
        with_vanished,
    }))
}

/// What may follow the messages of a STORE.
pub fn unchanged_since(cursor: &mut Cursor) -> Parsed<Option<ModSeq>> {
    if !cursor.eat_text(" (UNCHANGEDSINCE") {
        return Ok(None);
    }
    let modseq = modseq(cursor)?;
    cursor.expect(b')', "Expected a closing parenthesis")?;
    Ok(Some(modseq))
}

/// After a space. It has 63 bits. Zero is taken everywhere, as clients without a cache send it.
fn modseq(cursor: &mut Cursor) -> Parsed<ModSeq> {
    cursor.space()?;
    Ok(ModSeq(cursor.number::<i64>()?.unsigned_abs()))
}
