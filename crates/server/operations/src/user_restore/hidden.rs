//! The messages that were only hidden. They return to their folders, as with `user unhide`.
//! What a legal hold had kept returns only to a hold, and what was withdrawn stays withdrawn.

use std::collections::{BTreeMap, BTreeSet};

use candor_mail::{Address, Answer, Change, Flags, FolderId, Query, Refusal, Uid, Uses};
use candor_mail::{RetentionAnswer, RetentionQuery};
use candor_protocol::intake::Budget;

use super::comparing::{claim, outline, present_contents};
use super::fenced::{Fenced, Target};
use super::reader::{Inventory, Message, Reader, Unfiled, unexpected};
use crate::OperationError;

pub(super) struct Hidden {
    folder: String,
    pub message: Message,
}

impl Hidden {
    pub fn is_kept_by_hold(&self) -> bool {
        matches!(self.message.unfiled, Some(Unfiled::Hidden(id)) if id.is_kept_by_hold())
    }

    pub fn is_withdrawn(&self) -> bool {
        matches!(self.message.unfiled, Some(Unfiled::Hidden(id)) if id.is_withdrawn())
    }

    pub async fn keep_again(
        &self,
        service: &Fenced,
        budget: &Budget,
        user: &Address,
        then: &mut Reader<'_>,
    ) -> Result<Result<(), Refusal>, OperationError> {
        let (service, place) = (service.towards(Target::Hold), (user, self.folder.as_str()));
        super::put_back(&service, budget, place, then, &self.message).await
    }

    pub async fn put_back(
        &self,
        service: &Fenced,
        budget: &Budget,
        user: &Address,
        then: &mut Reader<'_>,
    ) -> Result<Result<(), Refusal>, OperationError> {
        if self.is_withdrawn() {
            let (service, place) = (service.towards(Target::Withdrawn), (user, &*self.folder));
            return super::put_back(&service, budget, place, then, &self.message).await;
        }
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
/// last that was hidden, which has the latest folder and flags. But each withdrawn one was a copy of its own.
pub(super) async fn find_gone(
    (then, old): (&mut Reader<'_>, &Inventory),
    (now, present): (&mut Reader<'_>, &Inventory),
) -> Result<Vec<Hidden>, OperationError> {
    let hidden = list(then).await?;
    if hidden.is_empty() {
        return Ok(hidden);
    }
    let outlines = hidden.iter().map(|it| outline(&it.message)).collect();
    // How many copies the account has beyond those that were in its folders.
    let mut spare = present_contents((now, present), outlines, true).await?;
    let mut known = BTreeSet::from_iter(spare.keys().copied());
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
            if let Some(digest) = then.digest_unless_lost(alike).await? {
                known.insert((key, digest));
                claim(spare.get_mut(&(key, digest)));
            }
        }
        let digest = match then.digest_unless_lost(&candidate.message).await {
            Err(_) if matches!(then, Reader::SetAside(..)) => None,
            digest => digest?,
        };
        // Putting it back reports the damage, and goes on with the others.
        let Some(digest) = digest else {
            gone.push((candidate, None));
            continue;
        };
        // What a hold has kept may not come back, so it must not stand in for the same message as hidden.
        let content = (key, digest);
        if candidate.is_withdrawn()
            || !known.contains(&content) && chosen.insert((content, candidate.is_kept_by_hold()))
        {
            gone.push((candidate, Some(content)));
        }
    }
    gone.reverse();
    // A run that broke off has put back the first of them.
    gone.retain(|(it, content)| {
        !(it.is_withdrawn() && claim(content.and_then(|it| spare.get_mut(&it))))
    });
    Ok(gone.into_iter().map(|it| it.0).collect())
}

/// Ask the present database only if the other has known holds, since it may be below their level.
pub(super) async fn is_held(reader: &mut Reader<'_>) -> Result<bool, OperationError> {
    let answer = reader
        .ask(Query::Retention(RetentionQuery::HeldSince))
        .await?;
    Ok(answer != Answer::Retention(RetentionAnswer::HeldSince(None)))
}

pub(super) async fn list(reader: &mut Reader<'_>) -> Result<Vec<Hidden>, OperationError> {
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
