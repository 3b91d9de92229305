//! SAVEDATE (RFC 8514) and EMAILID (RFC 8474). A row carries neither, so they are asked for apart.

use candor_mail::{
    Answer, FolderId, InternalDate, Message, ObjectId, Operation, Query, Refusal, Uid, UidSet,
};

use super::outcome::Failure;
use super::rows::held_bytes;
use super::selection::Selection;
use crate::{MailService, Transport};

/// Of one batch of rows.
#[derive(Default)]
pub struct FurtherItems {
    save_dates: Vec<(Uid, u64)>,
    email_ids: Vec<(Uid, ObjectId)>,
}

#[derive(Clone, Copy)]
pub struct WantedItems {
    pub save_dates: bool,
    pub email_ids: bool,
}

impl WantedItems {
    pub fn is_any(self) -> bool {
        self.save_dates || self.email_ids
    }
}

impl FurtherItems {
    /// Takes out the messages that have been expunged since they were read.
    pub async fn read(
        selection: &mut Selection<'_, impl Transport, impl MailService>,
        messages: &mut Vec<Message>,
        wanted: WantedItems,
    ) -> Result<Self, Failure> {
        let mut all = Self::default();
        if wanted.save_dates {
            let query = |folder, uids| Query::SaveDates { folder, uids };
            all.ask(selection, messages, query).await?;
            messages.retain(|it| find(&all.save_dates, it.uid).is_some());
        }
        if wanted.email_ids {
            let query = |folder, uids| Query::EmailIds { folder, uids };
            all.ask(selection, messages, query).await?;
            messages.retain(|it| all.email_id(it.uid).is_some());
        }
        Ok(all)
    }

    async fn ask(
        &mut self,
        selection: &mut Selection<'_, impl Transport, impl MailService>,
        messages: &[Message],
        query: fn(FolderId, UidSet) -> Query,
    ) -> Result<(), Failure> {
        let (user, folder) = (selection.user, selection.view.folder());
        let mut unread = UidSet::from_iter(messages.iter().map(|it| it.uid.0));
        let bytes = messages.iter().map(held_bytes).sum();
        while !unread.is_empty() {
            let query = Operation::Query(query(folder, unread.clone()));
            let next = match user.ask_holding(query, bytes).await {
                Ok(Answer::SaveDates { dates, next }) => {
                    self.save_dates.extend(dates);
                    next
                }
                Ok(Answer::EmailIds { ids, next }) => {
                    self.email_ids.extend(ids);
                    next
                }
                Ok(other) => return Err(Failure::unexpected(other)),
                Err(Refusal::NoSuchFolder) => return Err(Failure::FOLDER_GONE),
                Err(refusal) => return Err(refusal.into()),
            };
            unread.remove_range(..=next.map_or(u32::MAX, |it| it.0 - 1));
        }
        Ok(())
    }

    /// `None` for a message that was saved before such times were kept.
    pub fn save_date(&self, uid: Uid) -> Option<InternalDate> {
        Some(InternalDate {
            unix_seconds: find(&self.save_dates, uid).filter(|&it| it > 0)? as i64,
            zone_minutes: 0,
        })
    }

    pub fn email_id(&self, uid: Uid) -> Option<ObjectId> {
        find(&self.email_ids, uid)
    }
}

fn find<T: Copy>(items: &[(Uid, T)], uid: Uid) -> Option<T> {
    Some(items[items.binary_search_by_key(&uid, |it| it.0).ok()?].1)
}
