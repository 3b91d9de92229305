//! Where a set-aside copy's account parted from the database's. Both had all that came before.

use std::collections::{BTreeMap, BTreeSet};

use candor_mail::{Answer, FolderId, IdsGiven, ModSeq, Query, UID_HISTORY_LEVEL, Uid, UidSet};

use crate::OperationError;
use crate::user_restore::comparing::{SAVE_DATES_LEVEL, is_in};
use crate::user_restore::reader::{Inventory, Message, Reader, unexpected};

/// Whatever cannot be told is absent.
#[derive(Default)]
pub(super) struct Parting {
    /// By folder, the lowest UID that only one side may have given out.
    pub first_own_uids: BTreeMap<u32, Uid>,
    /// The folders whose records gave that UID. For the others it follows from the messages that look alike.
    pub recorded: BTreeSet<u32>,
    /// What each folder's record gives as that UID, but no more than the first that names two messages.
    recorded_uids: BTreeMap<u32, Uid>,
    /// Without them, a move that both sides made can look like a message that both have had all along.
    pub has_save_dates: bool,
    /// By folder.
    pub last_common_changes: BTreeMap<u32, ModSeq>,
    pub common_ids: Option<IdsGiven>,
    /// What the records say, if the logs have forked within a timeline. The true parting may be earlier.
    latest: Option<Box<Parting>>,
}

impl Parting {
    pub async fn find(
        (then, old): (&mut Reader<'_>, &Inventory),
        (now, present): (&mut Reader<'_>, &Inventory),
    ) -> Result<Self, OperationError> {
        let level = then.ask(Query::Level).await?;
        let has_records = matches!(level, Answer::Level(UID_HISTORY_LEVEL..));
        let mut parting = Self::read((then, old), (now, present), has_records).await?;
        if has_records && is_forked(then).await? {
            parting = Self {
                latest: Some(parting.into()),
                ..Self::read((then, old), (now, present), false).await?
            };
        }
        parting.has_save_dates = matches!(level, Answer::Level(SAVE_DATES_LEVEL..));
        Ok(parting)
    }

    /// For naming what the copy has removed, where one line too many does no harm.
    pub fn at_the_latest(&self) -> &Self {
        self.latest.as_deref().unwrap_or(self)
    }

    async fn read(
        (then, old): (&mut Reader<'_>, &Inventory),
        (now, present): (&mut Reader<'_>, &Inventory),
        has_records: bool,
    ) -> Result<Self, OperationError> {
        let mut parting = Self::default();
        if has_records
            && then.timeline().await? != now.timeline().await?
            && let Answer::IdsGiven(ours) = then.ask(Query::IdsGiven).await?
            && let Answer::IdsGiven(theirs) = now.ask(Query::IdsGiven).await?
        {
            parting.common_ids = IdsGiven::common(&ours, &theirs);
        }
        let old_ids = BTreeSet::from_iter(old.folders.iter().map(|it| it.id.0));
        for folder in present.folders.iter().map(|it| it.id) {
            if !old_ids.contains(&folder.0) {
                continue;
            }
            let (alike, first_unlike) = compare(folder, old, present);
            let recorded = match has_records {
                true => recorded(then, now, folder).await?,
                false => None,
            };
            (parting.recorded_uids).extend(recorded.map(|it| (folder.0, it.0.min(first_unlike))));
            let (uid, modseq) = recorded.filter(|it| it.0 <= first_unlike).unzip();
            parting.recorded.extend(uid.map(|_| folder.0));
            let uid = uid.or(alike.max().map(Uid));
            (parting.first_own_uids).extend(uid.map(|it| (folder.0, it)));
            (parting.last_common_changes).extend(modseq.flatten().map(|it| (folder.0, it)));
        }
        Ok(parting)
    }

    /// Whether both sides have had it in that place.
    pub fn was_shared(&self, message: &Message) -> bool {
        self.first_own_uids.get(&message.folder.0) > Some(&message.uid)
    }

    pub fn may_have_been_shared(&self, message: &Message) -> bool {
        self.was_shared(message) || self.recorded_uids.get(&message.folder.0) > Some(&message.uid)
    }

    /// Whether both sides have had the folder.
    pub fn was_common(&self, folder: FolderId) -> Option<bool> {
        self.common_ids.map(|it| folder.0 <= it.last_folder.0)
    }
}

/// The records count by timelines, so they cannot tell where two logs parted within one.
async fn is_forked(then: &mut Reader<'_>) -> Result<bool, OperationError> {
    match then {
        Reader::SetAside(copy, _) => copy.is_forked().await,
        _ => Err(unexpected()),
    }
}

async fn recorded(
    then: &mut Reader<'_>,
    now: &mut Reader<'_>,
    folder: FolderId,
) -> Result<Option<(Uid, Option<ModSeq>)>, OperationError> {
    let query = Query::UidHistory { folder };
    match (then.ask(query.clone()).await?, now.ask(query).await?) {
        (Answer::UidHistory(old), Answer::UidHistory(present)) => {
            Ok((old.parted_at(&present)).map(|it| (it, old.last_common_change(&present))))
        }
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
