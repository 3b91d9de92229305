//! Where a set-aside copy's folders parted from the database's.
//!
//! The database once had every message below that UID, so what it lacks there was deleted. Whatever is
//! in doubt counts as lost, and is put back.

use std::collections::{BTreeMap, BTreeSet};

use candor_mail::{Answer, FolderId, Query, Refusal, UID_HISTORY_LEVEL, Uid, UidSet};

use crate::ApiError;
use crate::user_restore::comparing::is_in;
use crate::user_restore::reader::{Inventory, Message, Reader, unexpected};

const SAVE_DATES_LEVEL: u64 = 4;
const UIDS_A_QUERY: usize = 256;

/// For each folder that has `gone` messages, the lowest UID that only the copy may have given out.
pub(super) async fn first_own_uids(
    (then, old): (&mut Reader<'_>, &Inventory),
    (now, present): (&mut Reader<'_>, &Inventory),
    gone: &[&Message],
) -> Result<BTreeMap<u32, Uid>, ApiError> {
    let (asked, mut parted) = (
        BTreeSet::from_iter(gone.iter().map(|it| it.folder.0)),
        BTreeMap::new(),
    );
    let Answer::Level(level) = then.ask(Query::Level).await? else {
        return Err(unexpected());
    };
    for folder in present.folders.iter().map(|it| it.id) {
        if !asked.contains(&folder.0) {
            continue;
        }
        let (alike, first_unlike) = compare(folder, old, present);
        let recorded = match level >= UID_HISTORY_LEVEL {
            true => recorded(then, now, folder).await?,
            false => None,
        };
        let uid = match recorded.filter(|&it| it <= first_unlike) {
            Some(uid) => Some(uid),
            None if level >= SAVE_DATES_LEVEL => {
                last_filed_together(then, now, folder, alike).await?
            }
            None => alike.max().map(Uid),
        };
        parted.extend(uid.map(|it| (folder.0, it)));
    }
    Ok(parted)
}

async fn recorded(
    then: &mut Reader<'_>,
    now: &mut Reader<'_>,
    folder: FolderId,
) -> Result<Option<Uid>, ApiError> {
    let query = Query::UidHistory { folder };
    match (then.ask(query.clone()).await?, now.ask(query).await?) {
        (Answer::UidHistory(old), Answer::UidHistory(present)) => Ok(old.parted_at(&present)),
        _ => Err(unexpected()),
    }
}

/// The first UID that names two different messages, and before it those that look alike on both sides.
fn compare(folder: FolderId, old: &Inventory, present: &Inventory) -> (UidSet, Uid) {
    let mut alike = old.shared.get(&folder.0).cloned().unwrap_or_default();
    for (place, message) in old
        .messages
        .range((folder.0, Uid(0))..=(folder.0, Uid(u32::MAX)))
    {
        if is_in(present, message) {
            alike.insert(message.uid.0);
        } else if present.messages.contains_key(place) {
            alike.remove_range(message.uid.0..);
            return (alike, message.uid);
        }
    }
    (alike, Uid(u32::MAX))
}

/// A user who repeats an undone MOVE gives a message the same UID again, but at a later time.
async fn last_filed_together(
    then: &mut Reader<'_>,
    now: &mut Reader<'_>,
    folder: FolderId,
    mut alike: UidSet,
) -> Result<Option<Uid>, ApiError> {
    while !alike.is_empty() {
        let highest = UidSet::from_iter(alike.iter().rev().take(UIDS_A_QUERY));
        alike -= &highest;
        let old = save_dates(then, folder, highest.clone()).await?;
        if let Some(same) = old
            .intersection(&save_dates(now, folder, highest).await?)
            .last()
        {
            return Ok(Some(same.0));
        }
    }
    Ok(None)
}

async fn save_dates(
    reader: &mut Reader<'_>,
    folder: FolderId,
    mut uids: UidSet,
) -> Result<BTreeSet<(Uid, u64)>, ApiError> {
    let mut all = BTreeSet::new();
    while !uids.is_empty() {
        let (dates, next) = match reader
            .ask(Query::SaveDates {
                folder,
                uids: uids.clone(),
            })
            .await
        {
            Ok(Answer::SaveDates { dates, next }) => (dates, next),
            // A migration had closed the folder.
            Err(ApiError::Refused(Refusal::Unavailable))
                if matches!(reader, Reader::SetAside(..)) =>
            {
                break;
            }
            other => return Err(other.err().unwrap_or_else(unexpected)),
        };
        all.extend(dates);
        uids.remove_range(..next.map_or(u32::MAX, |it| it.0));
    }
    Ok(all)
}
