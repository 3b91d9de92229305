//! SORT (RFC 5256 and RFC 5957). Each message gets one string of bytes that orders as its keys do.

use candor_mail::{Message, Uid, UidSet};
use candor_mime::{Address, Envelope, fold};

use super::envelope::{
    address_spec, base_subject, display_name, local_part, sent_or_arrived_seconds,
};
use super::find::{Depth, read_each};
use crate::imap::content::envelope_of;
use crate::imap::outcome::Failure;
use crate::imap::search_budget::Pace;
use crate::imap::selection::Selection;
use crate::imap::syntax::{Direction, SortKey};
use crate::{MailService, Transport};

/// Texts that agree this far count as equal.
const MAX_TEXT_BYTES: usize = 512;
/// A message's place in a vector that grows by doubling, and the allocator's share of its rank.
const ENTRY_BYTES: usize = 64;

pub async fn sort(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    uids: UidSet,
    keys: &[(SortKey, Direction)],
    mut pace: Pace<'_>,
) -> Result<Vec<Uid>, Failure> {
    let is_in_row = |(key, _): &_| matches!(key, SortKey::Arrival | SortKey::Size);
    let depth = match keys.iter().all(is_in_row) {
        true => Depth::Row,
        false => Depth::Envelope,
    };
    let (mut entries, mut memory) = (Vec::new(), pace.memory());
    read_each(selection, uids, depth, &mut pace, |message| {
        let envelope = match depth {
            Depth::Row => Envelope::default(),
            _ => envelope_of(&message)?,
        };
        let rank = rank(keys, &message, &envelope);
        memory.claim(ENTRY_BYTES + rank.len())?;
        entries.push((rank, message.uid));
        Ok(())
    })
    .await?;
    let order = pace.finish(memory, move |_| {
        entries.sort_unstable();
        Ok(entries.iter().map(|&(_, uid)| uid).collect())
    });
    order.await
}

fn rank(keys: &[(SortKey, Direction)], message: &Message, envelope: &Envelope) -> Box<[u8]> {
    let first = |list: &[Address], spell: fn(&Address) -> String| {
        fold(&list.first().map(spell).unwrap_or_default())
    };
    let mut rank = Vec::new();
    for (key, direction) in keys {
        let start = rank.len();
        match key {
            SortKey::Arrival => put_seconds(&mut rank, message.date.unix_seconds),
            SortKey::Date => put_seconds(&mut rank, sent_or_arrived_seconds(envelope, message)),
            SortKey::Size => rank.extend(message.bytes.to_be_bytes()),
            SortKey::Subject => put_text(&mut rank, &base_subject(envelope).text),
            SortKey::From => put_text(&mut rank, &first(&envelope.from, local_part)),
            SortKey::To => put_text(&mut rank, &first(&envelope.to, local_part)),
            SortKey::Cc => put_text(&mut rank, &first(&envelope.cc, local_part)),
            SortKey::DisplayFrom => put_text(&mut rank, &first(&envelope.from, displayed)),
            SortKey::DisplayTo => put_text(&mut rank, &first(&envelope.to, displayed)),
        }
        if *direction == Direction::Falling {
            rank[start..].iter_mut().for_each(|byte| *byte = !*byte);
        }
    }
    rank.into()
}

fn displayed(address: &Address) -> String {
    match display_name(address) {
        name if name.is_empty() => address_spec(address),
        name => name,
    }
}

fn put_seconds(rank: &mut Vec<u8>, seconds: i64) {
    rank.extend(seconds.abs_diff(i64::MIN).to_be_bytes());
}

/// The end is lower than any byte of the text, so the next key decides only between equal texts.
fn put_text(rank: &mut Vec<u8>, text: &str) {
    rank.extend(text.bytes().take(MAX_TEXT_BYTES).map(|byte| byte.max(1)));
    rank.push(0);
}
