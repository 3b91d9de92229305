//! The messages that only an outbox had. They return to INBOX, as those of redirects that are given up do.

use std::collections::BTreeSet;

use candor_mail::{Answer, Flags, FolderId, Query, QueuedRedirect, Uid};

use super::comparing::{outline, present_contents};
use super::reader::{Inventory, Message, Reader, Unfiled, unexpected};
use crate::OperationError;

/// Those that are now in no folder, and wait no longer. The relay may have taken some meanwhile.
pub(super) async fn find_gone(
    then: &mut Reader<'_>,
    (now, present): (&mut Reader<'_>, &Inventory),
) -> Result<Vec<Message>, OperationError> {
    let mut causes = BTreeSet::from_iter(list(now).await?.iter().map(|it| it.redirect.cause));
    let mut unfiled = Vec::new();
    for queued in list(then).await? {
        if queued.is_filed || !causes.insert(queued.redirect.cause) {
            continue;
        }
        let message = Message {
            folder: FolderId(0),
            uid: Uid(0),
            unfiled: Some(Unfiled::Outbox(queued.redirect.id)),
            precedes_long_change: false,
            flags: Some(Flags::default().into()),
            date: queued.date,
            bytes: queued.bytes,
        };
        unfiled.push(message);
    }
    let outlines = unfiled.iter().map(outline).collect();
    let known = present_contents((now, present), outlines, false).await?;
    let (alike, mut gone) = (BTreeSet::from_iter(known.keys().map(|it| it.0)), Vec::new());
    for message in unfiled {
        let key = outline(&message);
        let is_known = alike.contains(&key)
            && (then.digest_unless_lost(&message).await?)
                .is_some_and(|it| known.contains_key(&(key, it)));
        if !is_known {
            gone.push(message);
        }
    }
    Ok(gone)
}

pub(super) async fn list(reader: &mut Reader<'_>) -> Result<Vec<QueuedRedirect>, OperationError> {
    match reader.ask(Query::Outbox { only: None }).await? {
        Answer::Redirects(queued) => Ok(queued),
        _ => Err(unexpected()),
    }
}
