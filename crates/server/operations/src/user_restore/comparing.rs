//! Which of an account's old messages it has no longer.
//!
//! A message is still there if it has its old UID, or if some message that is new since then has
//! its date and bytes. So one that was moved is not doubled, and a second run goes on where the
//! first stopped.

use std::collections::{BTreeMap, BTreeSet};

use candor_mail::{Answer, FolderId, InternalDate, Query, Refusal, Uid};

use super::reader::{Inventory, Message, Places, Reader, keeps_moving};
use super::shared_places::shared_places;
use super::{hidden, outbox};
use crate::OperationError;

pub(super) const SAVE_DATES_LEVEL: u64 = 4;
const MAX_COMPARISONS: usize = 32;

/// An outline and a digest.
type Content = ((InternalDate, u64), [u8; 32]);

/// The account as it was, and as it is. Most messages have stayed in their places. Those are only
/// noted as [`Inventory::shared`], unless one looks like a message that may have to be put back.
pub(super) async fn inventories(
    then: &mut Reader<'_>,
    now: &mut Reader<'_>,
    is_other_account: bool,
) -> Result<(Inventory, Inventory), OperationError> {
    if is_other_account {
        return unrelated_inventories(then, now).await;
    }
    let checks_save_dates = then.timeline().await? != now.timeline().await?
        && matches!(
            now.ask(Query::Level).await?,
            Answer::Level(SAVE_DATES_LEVEL..)
        );
    let (mut shared, reused) = shared_places(then, now, checks_save_dates).await?;
    let mut old = then.inventory(shared.clone()).await?;
    let mut doubted = BTreeSet::from_iter(old.messages.values().map(outline));
    // A list that cannot be read is reported when its turn comes, after the folders' mail is back.
    doubted.extend((hidden::list(then).await.iter().flatten()).map(|it| outline(&it.message)));
    doubted.extend((outbox::list(then).await.iter().flatten()).map(|it| (it.date, it.bytes)));
    for (&folder, uids) in shared.iter_mut().filter(|_| !doubted.is_empty()) {
        let mut unread = uids.clone();
        while !unread.is_empty() {
            for message in then.list_some(FolderId(folder), &mut unread).await? {
                if doubted.contains(&outline(&message)) {
                    uids.remove(message.uid.0);
                }
            }
        }
    }
    if shared != old.shared {
        drop(old);
        old = then.inventory(shared.clone()).await?;
    }
    let mut present = now.inventory(shared).await?;
    (old.reused, present.reused) = (reused.clone(), reused);
    Ok((old, present))
}

/// Folder ids repeat across databases, so equal places in two accounts say nothing of their messages.
async fn unrelated_inventories(
    then: &mut Reader<'_>,
    now: &mut Reader<'_>,
) -> Result<(Inventory, Inventory), OperationError> {
    let mut old = then.inventory(Places::new()).await?;
    let mut present = now.inventory(Places::new()).await?;
    for (folder, uid) in old.messages.keys() {
        old.reused.entry(*folder).or_default().insert(uid.0);
    }
    present.reused.clone_from(&old.reused);
    Ok((old, present))
}

pub(super) fn outline(message: &Message) -> (InternalDate, u64) {
    (message.date, message.bytes)
}

/// A forced activation may have given a UID to another message.
pub(super) fn is_in(other: &Inventory, message: &Message) -> bool {
    let same_place = other.messages.get(&(message.folder.0, message.uid));
    let is_reused =
        (other.reused.get(&message.folder.0)).is_some_and(|it| it.contains(message.uid.0));
    !is_reused && same_place.is_some_and(|found| outline(found) == outline(message))
}

/// By folder, then by UID. `homes` has the present id of the folder into which each old one is restored.
pub(super) async fn find_gone<'i>(
    then: (&mut Reader<'_>, &'i Inventory),
    now: (&mut Reader<'_>, &Inventory),
    homes: &BTreeMap<u32, u32>,
) -> Result<Vec<&'i Message>, OperationError> {
    let displaced = displaced(then.1, now.1);
    find_gone_among(displaced, then, now, homes, |_| ()).await
}

/// The old messages that are not in their old places.
pub(super) fn displaced<'i>(old: &'i Inventory, present: &Inventory) -> Vec<&'i Message> {
    Vec::from_iter(old.messages.values().filter(|it| !is_in(present, it)))
}

/// Of equal messages in one folder, the first in `displaced` is the first to count as put back there.
/// Of the others, the one with the lowest `rank` is the first to count as moved elsewhere.
pub(super) async fn find_gone_among<'i, R: Ord>(
    displaced: Vec<&'i Message>,
    (then, old): (&mut Reader<'_>, &'i Inventory),
    (now, present): (&mut Reader<'_>, &Inventory),
    homes: &BTreeMap<u32, u32>,
    rank: impl Fn(&Message) -> R,
) -> Result<Vec<&'i Message>, OperationError> {
    let ranks = BTreeMap::from_iter(displaced.iter().map(|it| (place(it), rank(it))));
    let (mut gone, mut open, mut relisted) = (Vec::new(), displaced.clone(), None);
    for _ in 0..MAX_COMPARISONS {
        let latest = relisted.as_ref().unwrap_or(present);
        let (found, unsettled) = compare(open, (then, old), (now, latest), homes, &ranks).await?;
        gone.extend(
            found
                .into_iter()
                .filter(|it| ranks.contains_key(&place(it))),
        );
        if unsettled.is_empty() {
            gone.sort_by_key(|it| place(it));
            return Ok(gone);
        }
        let latest = relisted.insert(now.inventory(present.shared.clone()).await?);
        latest.reused.clone_from(&present.reused);
        // One that has only just left its place is not gone, but must not stand for another.
        open = displaced.clone();
        open.extend((old.messages.values()).filter(|it| is_in(present, it) && !is_in(latest, it)));
        open.retain(|it| unsettled.contains(&outline(it)));
    }
    Err(keeps_moving())
}

/// The outlines and digests of the live account's messages that look like one of `wanted`, in folders
/// or also hidden, each with its number of copies. The account is listed again for those that a client has moved meanwhile.
pub(super) async fn present_contents(
    (now, present): (&mut Reader<'_>, &Inventory),
    mut wanted: BTreeSet<(InternalDate, u64)>,
    with_hidden: bool,
) -> Result<BTreeMap<Content, u32>, OperationError> {
    let (mut found, mut relisted) = (BTreeMap::<Content, u32>::new(), None);
    for _ in 0..MAX_COMPARISONS {
        let hidden = match with_hidden {
            true => hidden::list(now).await?,
            false => Vec::new(),
        };
        let in_folders = relisted.as_ref().unwrap_or(present).messages.values();
        let all = in_folders.chain(hidden.iter().map(|it| &it.message));
        let mut unsettled = BTreeSet::new();
        for alike in all.filter(|it| wanted.contains(&outline(it))) {
            match now.digest(alike).await {
                Err(OperationError::Refused(Refusal::NoSuchMessage | Refusal::NoSuchFolder)) => {
                    unsettled.insert(outline(alike));
                }
                // It stands in for nothing, since nobody can read it.
                Err(OperationError::Refused(Refusal::ObjectLost)) => {}
                digest => *found.entry((outline(alike), digest?)).or_default() += 1,
            }
        }
        if unsettled.is_empty() {
            return Ok(found);
        }
        found.retain(|it, _| !unsettled.contains(&it.0));
        wanted = unsettled;
        relisted = Some(now.inventory(present.shared.clone()).await?);
    }
    Err(keeps_moving())
}

pub(super) fn place(message: &Message) -> (u32, Uid) {
    (message.folder.0, message.uid)
}

/// Those that are gone, and the outlines that must be compared again, since a client has moved such a message.
async fn compare<'i, R: Ord>(
    displaced: Vec<&'i Message>,
    (then, old): (&mut Reader<'_>, &'i Inventory),
    (now, present): (&mut Reader<'_>, &Inventory),
    homes: &BTreeMap<u32, u32>,
    ranks: &BTreeMap<(u32, Uid), R>,
) -> Result<(Vec<&'i Message>, BTreeSet<(InternalDate, u64)>), OperationError> {
    let mut unsettled = BTreeSet::new();
    let hidden = match displaced.is_empty() {
        true => Vec::new(),
        false => hidden::list(now).await?,
    };
    // A withdrawn message counts as moved, so that no restore brings it back into sight.
    let withdrawn = hidden.iter().filter(|it| it.is_withdrawn());
    let arrived = present.messages.values().filter(|it| !is_in(old, it));
    let mut new = BTreeMap::<_, Vec<_>>::new();
    for message in arrived.chain(withdrawn.map(|it| &it.message)) {
        new.entry(outline(message)).or_default().push(message);
    }
    // How many new messages have each date and content, by folder.
    let (mut twins, mut away) = (BTreeMap::<_, BTreeMap<u32, u32>>::new(), Vec::new());
    for message in displaced {
        let Some(unread) = new.get_mut(&outline(message)) else {
            away.push((message, None));
            continue;
        };
        for alike in std::mem::take(unread) {
            let key = match now.digest(alike).await {
                Err(OperationError::Refused(Refusal::NoSuchMessage | Refusal::NoSuchFolder)) => {
                    unsettled.insert(outline(alike));
                    break;
                }
                Err(OperationError::Refused(Refusal::ObjectLost)) => continue,
                digest => (alike.date, digest?),
            };
            let count = twins.entry(key).or_default().entry(alike.folder.0);
            let count: &mut u32 = count.or_default();
            // One that is withdrawn stands for any number of copies.
            *count = alike.unfiled.map_or(count.saturating_add(1), |_| u32::MAX);
        }
        // Putting it back names it, and goes on with the others.
        let Some(digest) = then.digest_unless_lost(message).await? else {
            away.push((message, None));
            continue;
        };
        let key = (message.date, digest);
        // Its own folder goes first: an earlier run may have put back one of two copies.
        let home = homes.get(&message.folder.0);
        if !claim(
            twins
                .get_mut(&key)
                .zip(home)
                .and_then(|(it, home)| it.get_mut(home)),
        ) {
            away.push((message, Some(key)));
        }
    }
    away.retain(|(it, _)| !unsettled.contains(&outline(it)));
    away.sort_by_key(|(it, _)| (ranks.get(&place(it)), place(it)));
    away.retain(|(_, key)| {
        let anywhere = key.and_then(|it| twins.get_mut(&it));
        !claim(anywhere.and_then(|it| it.values_mut().find(|count| **count > 0)))
    });
    Ok((away.into_iter().map(|it| it.0).collect(), unsettled))
}

/// Takes one, if any is left.
pub(super) fn claim(count: Option<&mut u32>) -> bool {
    count.filter(|it| **it > 0).map(|it| *it -= 1).is_some()
}
