//! SORT (RFC 5256 and RFC 5957). Each message gets a *rank* for each key: bytes that order as the key does.

use std::ops::Range;

use candor_mail::{Message, Uid, UidSet};
use candor_mime::{Address, Envelope, fold};

use super::envelope::{
    address_spec, base_subject, display_name, local_part, sent_or_arrived_seconds,
};
use super::recipes::Fact;
use crate::imap::outcome::Failure;
use crate::imap::search_budget::Pace;
use crate::imap::selection::Selection;
use crate::imap::syntax::{Direction, SortKey};
use crate::{MailService, Transport};

/// Texts that agree this far count as equal.
const MAX_TEXT_BYTES: usize = 512;
/// A message's place in a vector that grows by doubling.
const ENTRY_BYTES: usize = 2 * size_of::<Entry>();

pub async fn sort(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    uids: UidSet,
    keys: &[(SortKey, Direction)],
    mut pace: Pace<'_>,
) -> Result<Vec<Uid>, Failure> {
    let (mut columns, mut memory) = (Vec::new(), pace.memory());
    for &(key, direction) in keys {
        let mut ranks = Ranks::default();
        let reading = Fact::Rank(key).read_each(selection, uids.clone(), &mut pace, |uid, rank| {
            memory.claim(ENTRY_BYTES + rank.len())?;
            ranks.push(uid, rank, direction);
            Ok(())
        });
        reading.await?;
        columns.push(ranks);
    }
    pace.finish(memory, move |_| Ok(order(columns))).await
}

/// The ranks of all messages by one key.
#[derive(Default)]
struct Ranks {
    entries: Vec<Entry>,
    rests: Vec<u8>,
}

struct Entry {
    /// The first bytes of the rank, which decide most comparisons.
    start: u64,
    rest: Range<u32>,
    uid: Uid,
}

impl Ranks {
    fn push(&mut self, uid: Uid, rank: &[u8], direction: Direction) {
        let flip = if direction == Direction::Falling {
            u8::MAX
        } else {
            0
        };
        let (mut bytes, from) = (rank.iter().map(|it| it ^ flip), self.rests.len() as u32);
        let start = u64::from_be_bytes(std::array::from_fn(|_| bytes.next().unwrap_or(0)));
        self.rests.extend(bytes);
        let rest = from..self.rests.len() as u32;
        self.entries.push(Entry { start, rest, uid });
    }

    fn rank(&self, entry: &Entry) -> (u64, &[u8]) {
        (
            entry.start,
            &self.rests[entry.rest.start as usize..entry.rest.end as usize],
        )
    }

    /// The entries must be in the order of their UIDs.
    fn rank_of(&self, uid: Uid) -> Option<(u64, &[u8])> {
        let index = self.entries.binary_search_by_key(&uid, |it| it.uid).ok()?;
        Some(self.rank(&self.entries[index]))
    }
}

fn order(mut columns: Vec<Ranks>) -> Vec<Uid> {
    let (first, later) = columns.split_first_mut().expect("SORT has a key");
    later
        .iter_mut()
        .for_each(|it| it.entries.sort_by_key(|entry| entry.uid));
    let mut entries = std::mem::take(&mut first.entries);
    // A message may have been expunged between two keys.
    if let Some(last) = later.last().filter(|it| it.entries.len() < entries.len()) {
        entries.retain(|it| last.rank_of(it.uid).is_some());
    }
    let later = |uid| later.iter().map(move |it| it.rank_of(uid));
    entries.sort_unstable_by_key(|it| (it.start, it.uid));
    for ties in entries.chunk_by_mut(|a, b| a.start == b.start) {
        ties.sort_by(|a, b| {
            (first.rank(a).cmp(&first.rank(b))).then_with(|| later(a.uid).cmp(later(b.uid)))
        });
    }
    entries.iter().map(|it| it.uid).collect()
}

pub fn rank(key: SortKey, message: &Message, envelope: &Envelope) -> Vec<u8> {
    let first = |list: &[Address], spell: fn(&Address) -> String| {
        of_text(&fold(&list.first().map(spell).unwrap_or_default()))
    };
    match key {
        SortKey::Arrival => of_seconds(message.date.unix_seconds),
        SortKey::Date => of_seconds(sent_or_arrived_seconds(envelope, message)),
        SortKey::Size => message.bytes.to_be_bytes().into(),
        SortKey::Subject => of_text(&base_subject(envelope).text),
        SortKey::From => first(&envelope.from, local_part),
        SortKey::To => first(&envelope.to, local_part),
        SortKey::Cc => first(&envelope.cc, local_part),
        SortKey::DisplayFrom => first(&envelope.from, displayed),
        SortKey::DisplayTo => first(&envelope.to, displayed),
    }
}

fn displayed(address: &Address) -> String {
    match display_name(address) {
        name if name.is_empty() => address_spec(address),
        name => name,
    }
}

fn of_seconds(seconds: i64) -> Vec<u8> {
    seconds.abs_diff(i64::MIN).to_be_bytes().into()
}

/// The end is lower than any byte of the text, so a shorter text comes first.
fn of_text(text: &str) -> Vec<u8> {
    let bytes = text.bytes().take(MAX_TEXT_BYTES);
    bytes.map(|byte| byte.max(1)).chain([0]).collect()
}
