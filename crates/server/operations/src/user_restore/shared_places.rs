//! The folders and UIDs under which an account has the same message as it once had.

use std::collections::{BTreeMap, BTreeSet};

use candor_mail::{Answer, FolderId, Query, Refusal, Uid, UidSet};

use super::comparing::outline;
use super::reader::{Message, Places, Reader, unexpected};
use crate::OperationError;

/// Longer than an active that is cut off goes on logging mail.
const OVERLAP_SECONDS: u64 = 10;

/// Also those that are [`Inventory::reused`].
pub(super) async fn shared_places(
    then: &mut Reader<'_>,
    now: &mut Reader<'_>,
    checks_save_dates: bool,
) -> Result<(Places, Places), OperationError> {
    let present = BTreeSet::from_iter(now.folders().await?.1.iter().map(|it| it.id.0));
    let (mut shared, mut reused) = (Places::new(), Places::new());
    for folder in then.folders().await?.1 {
        let (mut unread, mut last_alike) = (UidSet::new(), Vec::new());
        unread.insert_range(1..folder.uid_next.0);
        while present.contains(&folder.id.0) && !unread.is_empty() {
            let listed = then.list_some(folder.id, &mut unread).await?;
            let old = BTreeMap::from_iter(listed.iter().map(|it| (it.uid.0, outline(it))));
            let mut asked = UidSet::from_iter(old.keys().copied());
            let mut alike = UidSet::new();
            while !asked.is_empty() {
                let found = now.list_some(folder.id, &mut asked).await?;
                let same = found
                    .iter()
                    .filter(|it| old.get(&it.uid.0) == Some(&outline(it)));
                alike.extend(same.map(|it| it.uid.0));
            }
            if checks_save_dates {
                let old = save_dates(then, folder.id, alike.clone()).await?;
                for (uid, _) in old.difference(&save_dates(now, folder.id, alike.clone()).await?) {
                    alike.remove(uid.0);
                    reused.entry(folder.id.0).or_default().insert(uid.0);
                }
                let saved =
                    BTreeMap::from_iter(old.into_iter().filter(|it| alike.contains(it.0.0)));
                last_alike.extend(
                    listed
                        .into_iter()
                        .filter_map(|it| saved.get(&it.uid).map(|&at| (it, at))),
                );
                let last = last_alike.last().map_or(0, |it| it.1);
                last_alike.retain(|it| it.1.abs_diff(last) <= OVERLAP_SECONDS);
            }
            *shared.entry(folder.id.0).or_default() |= alike;
        }
        for uid in with_other_bytes(then, now, &last_alike).await? {
            shared.entry(folder.id.0).or_default().remove(uid);
            reused.entry(folder.id.0).or_default().insert(uid);
        }
    }
    Ok((shared, reused))
}

/// When each message came into its folder.
async fn save_dates(
    reader: &mut Reader<'_>,
    folder: FolderId,
    mut uids: UidSet,
) -> Result<BTreeSet<(Uid, u64)>, OperationError> {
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
            Err(OperationError::Refused(Refusal::Unavailable)) if reader.is_frozen() => {
                break;
            }
            other => return Err(other.err().unwrap_or_else(unexpected)),
        };
        all.extend(dates);
        uids.remove_range(..next.map_or(u32::MAX, |it| it.0));
    }
    Ok(all)
}

/// Around a failover two logs can each give one UID to a message of one size, in one second.
/// Those are the last that look alike, so only their bytes are compared.
async fn with_other_bytes(
    then: &mut Reader<'_>,
    now: &mut Reader<'_>,
    last_alike: &[(Message, u64)],
) -> Result<UidSet, OperationError> {
    let mut unlike = UidSet::new();
    for (message, _) in last_alike {
        let present = match now.digest(message).await {
            Err(OperationError::Refused(
                Refusal::NoSuchMessage | Refusal::NoSuchFolder | Refusal::ObjectLost,
            )) => {
                continue;
            }
            digest => digest?,
        };
        match then.digest(message).await {
            Ok(digest) if digest != present => _ = unlike.insert(message.uid.0),
            // Its object's holders are away, so nothing is known of it yet.
            Err(error @ OperationError::Refused(Refusal::Unavailable)) => return Err(error),
            // One that cannot be read could not be put back either, and must not keep the others out.
            _ => {}
        }
    }
    Ok(unlike)
}
