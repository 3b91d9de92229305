//! THREAD (RFC 5256). Senders choose how deep a thread is, so nothing here recurses.

mod forest;
mod references;
mod subjects;
#[cfg(test)]
mod tests;

use std::hash::{BuildHasher, RandomState};

use candor_mail::{Uid, UidSet};
use candor_mime::{Envelope, MessageId};

use super::envelope::{base_subject, sent_or_arrived_seconds};
use super::find::{Depth, read_each};
use crate::imap::content::envelope_of;
use crate::imap::outcome::Failure;
use crate::imap::search_budget::Pace;
use crate::imap::selection::Selection;
use crate::imap::syntax::Threading;
use crate::{MailService, Transport};
pub use forest::Token;

/// A message's summary, and its share of the forest, the table of subjects and the result.
const MESSAGE_BYTES: usize = 256;

/// What threading needs to know of a message.
struct Summary {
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
    let digests = RandomState::new();
    read_each(selection, uids, Depth::Envelope, &mut pace, |message| {
        let envelope = envelope_of(&message)?;
        let subject = base_subject(&envelope);
        let summary = Summary {
            uid: message.uid,
            sent_seconds: sent_or_arrived_seconds(&envelope, &message),
            subject: (!subject.text.is_empty()).then(|| digests.hash_one(&subject.text)),
            is_reply: subject.is_reply,
            id: first_id(envelope.message_id.as_deref()),
            ancestors: match threading {
                Threading::OrderedSubject => Box::default(),
                Threading::References => ancestors(envelope),
            },
        };
        memory.claim(MESSAGE_BYTES + size_of_val(&*summary.ancestors))?;
        messages.push(summary);
        Ok(())
    })
    .await?;
    let tokens = pace.finish(memory, move |memory| {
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

fn first_id(value: Option<&[u8]>) -> Option<MessageId> {
    MessageId::all_in(value?).next()
}

fn ancestors(envelope: Envelope) -> Box<[MessageId]> {
    match envelope.references.is_empty() {
        true => (first_id(envelope.in_reply_to.as_deref()).into_iter()).collect(),
        false => envelope.references.into(),
    }
}
