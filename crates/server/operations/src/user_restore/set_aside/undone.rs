//! What a user had done to folders and to older mail in a set-aside copy. The user has since seen the
//! account without it, and may have gone on from there. So it is named, and not done again.

use std::collections::{BTreeMap, BTreeSet};

use candor_mail::{Answer, Flags, FolderId, ModSeq, Query, Uid, UidSet};

use super::parting::Parting;
use crate::OperationError;
use crate::user_restore::comparing::{is_in, outline};
use crate::user_restore::folders::with_parents;
use crate::user_restore::reader::{Inventory, Message, Reader, unexpected};

pub(super) struct Sides<'s> {
    pub old: &'s Inventory,
    pub present: &'s Inventory,
    pub parting: &'s Parting,
    /// The present id of each old folder that has one.
    pub homes: &'s BTreeMap<u32, u32>,
    /// The present folders from which mail has expired, whatever their uses are now.
    pub with_expiry: &'s BTreeSet<u32>,
}

impl Sides<'_> {
    /// In words, each as it is in the copy. `returned` are the messages that this run puts back.
    pub async fn undone(
        &self,
        (then, now): (&mut Reader<'_>, &mut Reader<'_>),
        returned: &[&Message],
    ) -> Result<Vec<String>, OperationError> {
        let mut found = self.folders_and_subscriptions(returned);
        found.extend(self.moves_and_expunges());
        for folder in &self.old.folders {
            if let count @ 1.. = self.other_flags((then, now), folder.id).await? {
                found.push(format!("the flags of {count} in {:?}", folder.name));
            }
        }
        Ok(found)
    }

    /// Of the messages that both have there, those that the copy may have changed since the parting.
    async fn other_flags(
        &self,
        (then, now): (&mut Reader<'_>, &mut Reader<'_>),
        folder: FolderId,
    ) -> Result<usize, OperationError> {
        let mut unread = self.old.shared.get(&folder.0).cloned().unwrap_or_default();
        let listed = self
            .old
            .messages
            .range((folder.0, Uid(0))..=(folder.0, Uid(u32::MAX)));
        unread.extend(
            listed
                .filter(|it| is_in(self.present, it.1))
                .map(|it| it.1.uid.0),
        );
        let since = self
            .parting
            .last_common_changes
            .get(&folder.0)
            .map_or(ModSeq(0), |it| *it);
        let mut count = 0;
        while !unread.is_empty() {
            let changed = some_flags(then, folder, &mut unread, since).await?;
            let mut asked = UidSet::from_iter(changed.keys().map(|it| it.0));
            while !asked.is_empty() {
                let present = some_flags(now, folder, &mut asked, ModSeq(0)).await?;
                count += present
                    .iter()
                    .filter(|it| changed.get(it.0) != Some(it.1))
                    .count();
            }
        }
        Ok(count)
    }

    fn moves_and_expunges(&self) -> Vec<String> {
        let (old_names, names) = (names_of(self.old), names_of(self.present));
        let arrived = self
            .old
            .messages
            .values()
            .filter(|it| !self.parting.was_shared(it));
        let arrived = BTreeMap::from_iter(arrived.map(|it| (outline(it), it.folder.0)));
        let mut counts = BTreeMap::<_, u64>::new();
        for (place, message) in &self.present.messages {
            if self.parting.at_the_latest().may_have_been_shared(message)
                && !self.old.messages.contains_key(place)
                && let Some(from) = names.get(&place.0)
            {
                let to = arrived
                    .get(&outline(message))
                    .and_then(|it| old_names.get(it));
                *counts.entry((from, to)).or_default() += 1;
            }
        }
        let tell = |((from, to), count)| match to {
            Some(to) => format!("{count} moved from {from:?} to {to:?}"),
            None => format!("{count} expunged from {from:?}"),
        };
        counts.into_iter().map(tell).collect()
    }

    fn folders_and_subscriptions(&self, returned: &[&Message]) -> Vec<String> {
        let (old_names, names) = (names_of(self.old), names_of(self.present));
        let [old_list, list] = [self.old, self.present]
            .map(|side| BTreeMap::from_iter(side.names.iter().map(|it| (it.name.as_str(), it))));
        let made = BTreeSet::from_iter(
            returned
                .iter()
                .filter_map(|it| old_names.get(&it.folder.0).copied()),
        );
        let made = BTreeSet::from_iter(made.into_iter().flat_map(with_parents));
        let mut found = Vec::new();
        for (id, &was) in &old_names {
            let Some(&is) = self.homes.get(id).and_then(|it| names.get(it)) else {
                if !made.contains(was) && self.parting.was_common(FolderId(*id)) != Some(true) {
                    found.push(format!("it has the folder {was:?}"));
                }
                continue;
            };
            if was != is {
                found.push(format!("{is:?} is called {was:?}"));
            }
            let (Some(before), Some(after)) = (old_list.get(was), list.get(is)) else {
                continue;
            };
            if before.is_subscribed != after.is_subscribed {
                found.push(format!("whether {is:?} is subscribed"));
            }
            if before.uses != after.uses {
                found.push(format!("the special use of {is:?}"));
            }
        }
        for (id, name) in &names {
            let was_common = self.parting.at_the_latest().was_common(FolderId(*id));
            if !old_names.contains_key(id) && was_common == Some(true) {
                found.push(format!("it has no folder {name:?}"));
            }
        }
        let is_subscribed_now = |name| list.get(name).is_some_and(|it| it.is_subscribed);
        let bare = old_list
            .iter()
            .filter(|it| !it.1.is_folder && !is_subscribed_now(*it.0));
        found.extend(bare.map(|(name, _)| format!("whether {name:?} is subscribed")));
        found
    }
}

fn names_of(side: &Inventory) -> BTreeMap<u32, &str> {
    side.folders
        .iter()
        .map(|it| (it.id.0, it.name.as_str()))
        .collect()
}

/// Of the first few of `uids` that changed after that. It takes those that it has looked at out of the set.
async fn some_flags(
    reader: &mut Reader<'_>,
    folder: FolderId,
    uids: &mut UidSet,
    changed_since: ModSeq,
) -> Result<BTreeMap<Uid, (u8, BTreeSet<String>)>, OperationError> {
    let query = Query::Messages {
        folder,
        uids: uids.clone(),
        // Only this form reads a folder that a migration had closed.
        changed_since: ModSeq(0),
        with_structure: false,
        content_bytes: 0,
    };
    let Answer::Messages { messages, next } = reader.ask(query).await? else {
        return Err(unexpected());
    };
    uids.remove_range(..next.map_or(u32::MAX, |it| it.0));
    let folded = |it: &Flags| {
        (
            it.system,
            it.keywords
                .iter()
                .map(|it| it.to_ascii_lowercase())
                .collect(),
        )
    };
    let changed = messages.iter().filter(|it| it.modseq > changed_since);
    Ok(changed.map(|it| (it.uid, folded(&it.flags))).collect())
}
