//! THREAD (RFC 5256). Senders choose how deep a thread is, so nothing here recurses.

mod forest;
mod references;
mod subjects;
#[cfg(test)]
mod tests;

use candor_mail::{Message, Uid, UidSet};
use candor_mime::{Envelope, MessageId};

use super::envelope::{base_subject, sent_or_arrived_seconds};
use super::recipes::Fact;
use crate::imap::outcome::Failure;
use crate::imap::search_budget::Pace;
use crate::imap::selection::Selection;
use crate::imap::syntax::Threading;
use crate::{MailService, Transport};
pub use forest::Token;

/// A message's lineage, and its share of the forest, the table of subjects and the result.
const MESSAGE_BYTES: usize = 256;

/// What threading needs to know of a message.
struct Lineage {
    uid: Uid,
    sent_seconds: i64,
    /// A digest of the base subject, unless that is empty.
    subject: Option<u64>,
    is_reply: bool,
    id: Option<MessageId>,
    /// The oldest first.
    ancestors: Box<[MessageId]>,
}

pub async fn thread(
    selection: &mut Selection<'_, impl Transport, impl MailService>,
    uids: UidSet,
    threading: Threading,
    mut pace: Pace<'_>,
) -> Result<Vec<Token>, Failure> {
    let (mut messages, mut memory) = (Vec::new(), pace.memory());
    Fact::Thread
        .read_each(selection, uids, &mut pace, |uid, cell| {
            let unreadable = Failure::No("SERVERBUG", "A summary of threads is unreadable");
            let lineage = Lineage::from_cell(uid, cell, threading).ok_or(unreadable)?;
            memory.claim(MESSAGE_BYTES + size_of_val(&*lineage.ancestors))?;
            messages.push(lineage);
            Ok(())
        })
        .await?;
    let tokens = pace.finish(memory, move |memory| {
        messages.sort_by_key(|it| it.uid);
        let forest = match threading {
            Threading::OrderedSubject => subjects::group(&messages),
            Threading::References => {
                let mut forest = references::link(&messages, memory)?;
                subjects::merge(&mut forest);
                forest
            }
        };
        Ok(forest.tokens())
    });
    tokens.await
}

/// Three flags, then words of eight bytes: the time, the subject's digest, the id, and the ancestors.
/// A forged collision of subjects gains a sender nothing: anyone may use any subject.
pub fn cell(message: &Message, envelope: Envelope) -> Vec<u8> {
    let (subject, id) = (
        base_subject(&envelope),
        first_id(envelope.message_id.as_deref()),
    );
    let mut cell =
        Vec::from([subject.is_reply, !subject.text.is_empty(), id.is_some()].map(u8::from));
    cell.extend(sent_or_arrived_seconds(&envelope, message).to_be_bytes());
    cell.extend(twox_hash::XxHash3_64::oneshot(subject.text.as_bytes()).to_be_bytes());
    cell.extend(id.map_or([0; 8], |it| it.0));
    cell.extend(ancestors(envelope).iter().flat_map(|it| it.0));
    cell
}

impl Lineage {
    fn from_cell(uid: Uid, cell: &[u8], threading: Threading) -> Option<Self> {
        let (flags, words) = cell.split_first_chunk()?;
        let [is_reply, has_subject, has_id] = flags.map(|it: u8| it == 1);
        let (&[sent, subject, id], ancestors) = words.as_chunks().0.split_first_chunk()?;
        Some(Self {
            uid,
            sent_seconds: i64::from_be_bytes(sent),
            subject: has_subject.then_some(u64::from_be_bytes(subject)),
            is_reply,
            id: has_id.then_some(MessageId(id)),
            ancestors: match threading {
                Threading::OrderedSubject => Box::default(),
                Threading::References => ancestors.iter().map(|&it| MessageId(it)).collect(),
            },
        })
    }
}

fn first_id(value: Option<&[u8]>) -> Option<MessageId> {
    MessageId::all_in(value?).next()
}

fn ancestors(envelope: Envelope) -> Box<[MessageId]> {
    match envelope.references.is_empty() {
        true => (first_id(envelope.in_reply_to.as_deref()).into_iter()).collect(),
        false => envelope.references.into(),
    }
}
