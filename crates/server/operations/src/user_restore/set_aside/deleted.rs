//! Why the database lacks a message that a set-aside copy has. The first row that fits decides.
//!
//! | the message | verdict |
//! |---|---|
//! | was put back before, or is in a place that both sides had | deleted, but undecided if that folder may have been Trash or Junk in the database, and is not in the copy |
//! | equals one that was put back from another copy since the parting | as above if it is the only such message, and belongs in that folder. Otherwise it is not lost |
//! | has no record to tell when it was stored | undecided |
//! | was stored after the parting | lost |
//! | cannot have been in a place that the database has emptied, other than Trash or Junk | lost: it was copied, or saved from there |
//! | is in the copy only once, and cannot have been saved from Trash or Junk | deleted |
//! | is any other | undecided |

use std::collections::{BTreeMap, BTreeSet};

use candor_mail::{Answer, FolderId, IdsGiven, Query, Uid, Uses, can_expire};

use super::past_events::Returned;
use super::undone::Sides;
use crate::OperationError;
use crate::user_restore::comparing::outline;
use crate::user_restore::folders::expiring;
use crate::user_restore::reader::{Inventory, Message, Places, Reader, unexpected};

/// In rising order of the evidence that the database has had the message.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Verdict {
    Lost,
    Undecided,
    Deleted,
}

/// The kinds of places from which the copy may have moved a message that the database has removed since.
#[derive(Default)]
struct Origins {
    ordinary: bool,
    trash_or_junk: bool,
}

/// By folder and UID.
pub(super) async fn judge(
    then: &mut Reader<'_>,
    sides: &Sides<'_>,
    gone: &[&Message],
) -> Result<BTreeMap<(u32, Uid), Verdict>, OperationError> {
    let (old, parting) = (sides.old, sides.parting);
    let is_shared = |it: &Message| parting.has_save_dates && parting.was_shared(it);
    let unshared = Vec::from_iter(gone.iter().copied().filter(|it| !is_shared(it)));
    let (mut older, mut origins) = (BTreeMap::new(), Origins::default());
    if let Some(common) = parting.common_ids {
        older = older_places((&mut *then, old), common, &unshared).await?;
        if !older.is_empty() {
            origins = Origins::find(then, sides, common).await;
        }
    }
    let (expired_then, maybe_expired) = (expiring(old), may_have_expired(sides));
    let present_ids = folder_ids(sides.present);
    let verdict = |message: &&Message| {
        let folder = message.folder.0;
        let is_wanted = !expired_then.contains_key(&folder);
        if is_shared(message) {
            return match is_wanted && maybe_expired.contains(&folder) {
                true => Verdict::Undecided,
                false => Verdict::Deleted,
            };
        }
        if parting.common_ids.is_none() {
            return Verdict::Undecided;
        }
        let Some(&places) = older.get(&(folder, message.uid)) else {
            return Verdict::Lost;
        };
        let is_folder_deleted =
            !present_ids.contains(&folder) && parting.was_common(message.folder) == Some(true);
        let may_be_deleted =
            is_folder_deleted || origins.ordinary || (origins.trash_or_junk && !is_wanted);
        let may_be_lost = places > 1 || (origins.trash_or_junk && is_wanted);
        match (may_be_deleted, may_be_lost) {
            (false, _) => Verdict::Lost,
            (true, false) => Verdict::Deleted,
            (true, true) => Verdict::Undecided,
        }
    };
    Ok(gone
        .iter()
        .map(|it| ((it.folder.0, it.uid), verdict(it)))
        .collect())
}

/// What becomes of a message's `verdict`, given what earlier runs have put back.
pub(super) fn judge_returned(
    sides: &Sides<'_>,
) -> impl Fn(&Message, Option<Returned>, Verdict) -> Verdict + use<> {
    let (expired_then, homes) = (expiring(sides.old), sides.homes.clone());
    let never_expired = &folder_ids(sides.present) - &may_have_expired(sides);
    move |message, returned, verdict| {
        let from = &message.folder.0;
        let is_deleted =
            |into: FolderId| never_expired.contains(&into.0) || expired_then.contains_key(from);
        match returned {
            None => verdict,
            Some(Returned::Itself(into)) if is_deleted(into) => Verdict::Deleted,
            Some(Returned::Itself(_)) => Verdict::Undecided,
            Some(Returned::AnEqual(into))
                if is_deleted(into)
                    && (message.unfiled.is_some() || homes.get(from) == Some(&into.0)) =>
            {
                Verdict::Deleted
            }
            Some(Returned::AnEqual(_) | Returned::AnEqualOfSeveral) => {
                verdict.max(Verdict::Undecided)
            }
        }
    }
}

/// For each of `messages` that was stored before the parting, in how many places the copy has it.
async fn older_places(
    (then, old): (&mut Reader<'_>, &Inventory),
    common: IdsGiven,
    messages: &[&Message],
) -> Result<BTreeMap<(u32, Uid), usize>, OperationError> {
    let outlines = BTreeSet::from_iter(messages.iter().map(|it| outline(it)));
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
    Ok(places
        .range(..=common.last_stored)
        .flat_map(|(_, all)| all.iter().map(|&place| (place, all.len())))
        .collect())
}

impl Origins {
    async fn find(then: &mut Reader<'_>, sides: &Sides<'_>, common: IdsGiven) -> Self {
        let mut ids = &folder_ids(sides.old) | &folder_ids(sides.present);
        ids.retain(|&it| it <= common.last_folder.0);
        // Ids count up from INBOX's. One that neither side has may be of any folder that both have deleted.
        let given = ids.first().map(|inbox| common.last_folder.0 - inbox);
        let has_unknown_folder = given.is_none_or(|it| it as usize >= ids.len());
        let mut origins = Self {
            ordinary: has_unknown_folder,
            trash_or_junk: has_unknown_folder,
        };
        let (expired_then, expires_now) = (expiring(sides.old), expiring(sides.present));
        let (old_ids, present_ids) = (folder_ids(sides.old), folder_ids(sides.present));
        let maybe_expired = may_have_expired(sides);
        for id in ids {
            if may_both_have_emptied_a_place(then, sides, id).await {
                origins.trash_or_junk |= maybe_expired.contains(&id);
                for (folders, expiring) in [(&old_ids, &expired_then), (&present_ids, &expires_now)]
                {
                    origins.trash_or_junk |= expiring.contains_key(&id);
                    origins.ordinary |= folders.contains(&id) && !expiring.contains_key(&id);
                }
            }
        }
        origins
    }
}

async fn may_both_have_emptied_a_place(then: &mut Reader<'_>, sides: &Sides<'_>, id: u32) -> bool {
    let first_own = sides.parting.first_own_uids.get(&id);
    let was_never_used =
        |side: &Inventory| (side.folders.iter()).any(|it| it.id.0 == id && it.uid_next == Uid(1));
    if was_never_used(sides.old) || was_never_used(sides.present) {
        return false;
    }
    if sides.parting.recorded.contains(&id) && first_own == Some(&Uid(1)) {
        return false;
    }
    let Some((first_own, &after)) = first_own.zip(sides.parting.last_common_changes.get(&id))
    else {
        return true;
    };
    let folder = FolderId(id);
    match then.ask(Query::Expunges { folder, after }).await {
        Ok(Answer::Expunges(Some(emptied))) => (emptied.iter().map(Uid))
            .any(|it| it < *first_own && !sides.present.messages.contains_key(&(id, it))),
        // The record is too short or damaged, or a migration had closed the folder.
        _ => true,
    }
}

/// The folders that may have been Trash or Junk in the database since the parting. Nothing records a
/// folder's earlier names and uses, so one that the database has deleted may have been either.
fn may_have_expired(sides: &Sides<'_>) -> BTreeSet<u32> {
    let mut ids = &folder_ids(sides.old) - &folder_ids(sides.present);
    ids.extend(expiring(sides.present).into_keys());
    ids.extend(sides.with_expiry);
    let all = sides.old.folders.iter().chain(&sides.present.folders);
    let named_so = all.filter(|it| can_expire(Uses::usual_for(&it.name)));
    ids.extend(named_so.map(|it| it.id.0));
    ids
}

fn folder_ids(side: &Inventory) -> BTreeSet<u32> {
    side.folders.iter().map(|it| it.id.0).collect()
}
