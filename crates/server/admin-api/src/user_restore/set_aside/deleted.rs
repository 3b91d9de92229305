//! Which of the messages that only a set-aside copy has were deleted in the database.
//!
//! | in the copy, the message | it counts as |
//! |---|---|
//! | is in a place that both sides had | deleted |
//! | is older than the parting, in a folder that the database has deleted since | deleted |
//! | is older than the parting, and was moved from a place that the database has emptied too | deleted |
//! | is either of those two, but may have come from Trash or Junk, where its user did not want it | lost |
//! | was copied, or is in any doubt | lost |

use std::collections::{BTreeMap, BTreeSet};

use candor_mail::{Answer, FolderId, Query, Uid};

use super::parting::Parting;
use crate::ApiError;
use crate::user_restore::comparing::outline;
use crate::user_restore::folders::expiring;
use crate::user_restore::reader::{Inventory, Message, Places, Reader, unexpected};

/// Takes them out of `gone`, and returns how many they are.
pub(super) async fn take_out(
    (then, old): (&mut Reader<'_>, &Inventory),
    present: &Inventory,
    parting: &Parting,
    gone: &mut Vec<&Message>,
) -> Result<u64, ApiError> {
    let all = gone.len();
    gone.retain(|it| !parting.was_shared(it));
    let older = older_and_uncopied((then, old), parting, gone).await?;
    let both_emptied = match older.is_empty() {
        true => None,
        false => places_that_both_emptied((then, old), present, parting).await?,
    };
    let Some(both_emptied) = both_emptied else {
        return Ok((all - gone.len()) as u64);
    };
    let present_ids = BTreeSet::from_iter(present.folders.iter().map(|it| it.id.0));
    let is_folder_deleted = |place: &(u32, Uid)| {
        !present_ids.contains(&place.0) && parting.was_common(FolderId(place.0)) == Some(true)
    };
    let (mut deleted, moved): (BTreeSet<_>, BTreeSet<_>) =
        older.into_iter().partition(is_folder_deleted);
    if both_emptied >= moved.len() as u64 {
        deleted.extend(moved);
    }
    gone.retain(|it| !deleted.contains(&(it.folder.0, it.uid)));
    Ok((all - gone.len()) as u64)
}

/// The places of those that were stored before the parting, and that the copy has only once.
async fn older_and_uncopied(
    (then, old): (&mut Reader<'_>, &Inventory),
    parting: &Parting,
    gone: &[&Message],
) -> Result<Vec<(u32, Uid)>, ApiError> {
    let Some(common) = parting.common_ids else {
        return Ok(Vec::new());
    };
    let outlines = BTreeSet::from_iter(gone.iter().map(|it| outline(it)));
    let mut alike = Places::new();
    for it in old
        .messages
        .values()
        .filter(|it| outlines.contains(&outline(it)))
    {
        alike.entry(it.folder.0).or_default().insert(it.uid.0);
    }
    let mut places = BTreeMap::<u64, Vec<_>>::new();
    for (folder, mut unread) in alike {
        while !unread.is_empty() {
            let query = Query::StoredIds {
                folder: FolderId(folder),
                uids: unread.clone(),
            };
            let Answer::StoredIds { ids, next } = then.ask(query).await? else {
                return Err(unexpected());
            };
            for (uid, id) in ids {
                places.entry(id).or_default().push((folder, uid));
            }
            unread.remove_range(..next.map_or(u32::MAX, |it| it.0));
        }
    }
    let gone = BTreeSet::from_iter(gone.iter().map(|it| (it.folder.0, it.uid)));
    let single = places
        .range(..=common.last_stored)
        .filter(|it| it.1.len() == 1);
    Ok(single
        .map(|it| it.1[0])
        .filter(|it| gone.contains(it))
        .collect())
}

/// How many old places the copy has emptied since the parting, and the database too. A moved message
/// that is gone must have come from one. `None` if any is in Trash or Junk, or cannot be told.
async fn places_that_both_emptied(
    (then, old): (&mut Reader<'_>, &Inventory),
    present: &Inventory,
    parting: &Parting,
) -> Result<Option<u64>, ApiError> {
    let (mut count, mut unwanted) = (0, expiring(old));
    let is_deleted = |&id: &u32| {
        present.folders.iter().all(|it| it.id.0 != id)
            && parting.was_common(FolderId(id)) != Some(false)
    };
    if unwanted.keys().any(is_deleted) {
        return Ok(None);
    }
    unwanted.extend(expiring(present));
    for (&id, first_own) in parting.first_own_uids.iter().filter(|it| *it.1 > Uid(1)) {
        let Some(&after) = parting.last_common_changes.get(&id) else {
            return Ok(None);
        };
        let folder = FolderId(id);
        let mut emptied = match then.ask(Query::Expunges { folder, after }).await {
            Ok(Answer::Expunges(Some(uids))) => uids,
            // The record is too short or damaged, or a migration had closed the folder.
            _ => return Ok(None),
        };
        emptied.remove_range(first_own.0..);
        match emptied
            .iter()
            .filter(|&it| !present.messages.contains_key(&(id, Uid(it))))
            .count()
        {
            1.. if unwanted.contains_key(&id) => return Ok(None),
            both => count += both as u64,
        }
    }
    Ok(Some(count))
}
