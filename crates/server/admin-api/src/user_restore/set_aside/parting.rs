//! Where a set-aside copy's folders parted from the database's.
//!
//! The database once had every message below that UID, so what it lacks there was deleted. Whatever is
//! in doubt counts as lost, and is put back.

use std::collections::{BTreeMap, BTreeSet};

use candor_mail::{Answer, FolderId, Query, UID_HISTORY_LEVEL, Uid, UidSet};

use crate::ApiError;
use crate::user_restore::comparing::is_in;
use crate::user_restore::reader::{Inventory, Message, Reader, unexpected};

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
        let uid = (recorded.filter(|&it| it <= first_unlike)).or(alike.max().map(Uid));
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
