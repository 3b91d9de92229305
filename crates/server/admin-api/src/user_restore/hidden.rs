//! The messages that were only hidden. They return to their folders, as with `user unhide`.
//! What a legal hold had kept returns only to a hold.

use std::collections::{BTreeMap, BTreeSet};

use candor_mail::{Address, Answer, Change, Flags, FolderId, Query, Refusal, Uid, Uses};
use candor_mail::{RetentionAnswer, RetentionQuery};
use candor_protocol::intake::Budget;

use super::comparing::{outline, present_contents};
use super::fenced::Fenced;
use super::reader::{Inventory, Message, Reader, Unfiled, unexpected};
use crate::ApiError;

pub(super) struct Hidden {
    folder: String,
    pub message: Message,
}

impl Hidden {
    pub fn is_kept_by_hold(&self) -> bool {
        matches!(self.message.unfiled, Some(Unfiled::Hidden(id)) if id.is_kept_by_hold())
    }

    pub async fn keep_again(
        &self,
        service: &Fenced,
        budget: &Budget,
        user: &Address,
        then: &mut Reader<'_>,
    ) -> Result<Result<(), Refusal>, ApiError> {
        let (service, place) = (service.for_hold(), (user, self.folder.as_str()));
        super::put_back(&service, budget, place, then, &self.message).await
    }

    pub async fn put_back(
        &self,
        service: &Fenced,
        budget: &Budget,
        user: &Address,
        then: &mut Reader<'_>,
    ) -> Result<Result<(), Refusal>, ApiError> {
        let (name, uses) = (|| self.folder.clone(), Uses::NONE);
        match service
            .change(user, Change::CreateFolder { name: name(), uses })
            .await
        {
            Err(Refusal::FolderExists) => {}
            Err(why @ Refusal::OverLimit(_)) => return Ok(Err(why)),
            created => {
                created?;
                match service
                    .change(user, Change::Subscribe { name: name() })
                    .await
                {
                    // The message must not wait for room among the subscriptions.
                    Err(Refusal::OverLimit(_)) => {}
                    subscribed => _ = subscribed?,
                }
            }
        }
        super::put_back(service, budget, (user, &self.folder), then, &self.message).await
    }
}

/// Those that were in no folder, and are now neither in one nor hidden. Of equal ones it gives the
/// last that was hidden, which has the latest folder and flags.
pub(super) async fn find_gone(
    (then, old): (&mut Reader<'_>, &Inventory),
    (now, present): (&mut Reader<'_>, &Inventory),
) -> Result<Vec<Hidden>, ApiError> {
    let hidden = list(then).await?;
    if hidden.is_empty() {
        return Ok(hidden);
    }
    let outlines = hidden.iter().map(|it| outline(&it.message)).collect();
    let mut known = present_contents((now, present), outlines, true).await?;
    let mut alike_then = BTreeMap::<_, Vec<_>>::new();
    for message in old.messages.values() {
        alike_then
            .entry(outline(message))
            .or_default()
            .push(message);
    }
    let (mut chosen, mut gone) = (BTreeSet::new(), Vec::new());
    for candidate in hidden.into_iter().rev() {
        let key = outline(&candidate.message);
        for alike in alike_then.remove(&key).unwrap_or_default() {
            known.insert((key, then.digest(alike).await?));
        }
        let digest = match then.digest(&candidate.message).await {
            // Putting it back reports the damage, and goes on with the others.
            Err(_) if matches!(then, Reader::SetAside(..)) => {
                gone.push(candidate);
                continue;
            }
            digest => digest?,
        };
        // What a hold has kept may not come back, so it must not stand in for the same message as hidden.
        let content = (key, digest);
        if !known.contains(&content) && chosen.insert((content, candidate.is_kept_by_hold())) {
            gone.push(candidate);
        }
    }
    gone.reverse();
    Ok(gone)
}

/// Ask the present database only if the other has known holds, since it may be below their level.
pub(super) async fn is_held(reader: &mut Reader<'_>) -> Result<bool, ApiError> {
    let answer = reader
        .ask(Query::Retention(RetentionQuery::HeldSince))
        .await?;
    Ok(answer != Answer::Retention(RetentionAnswer::HeldSince(None)))
}

pub(super) async fn list(reader: &mut Reader<'_>) -> Result<Vec<Hidden>, ApiError> {
    let (mut all, mut after) = (Vec::new(), None);
    loop {
        let Answer::Hidden(more) = reader.ask(Query::Hidden { after }).await? else {
            return Err(unexpected());
        };
        after = more.last().map(|it| it.id);
        if after.is_none() {
            return Ok(all);
        }
        for mut found in more {
            // Otherwise the next EXPUNGE would destroy it.
            found.flags.system &= !Flags::DELETED;
            let message = Message {
                folder: FolderId(0),
                uid: Uid(0),
                unfiled: Some(Unfiled::Hidden(found.id)),
                precedes_long_change: false,
                flags: Some(found.flags.into()),
                date: found.date,
                bytes: found.bytes,
            };
            all.push(Hidden {
                folder: found.folder,
                message,
            });
        }
    }
}
