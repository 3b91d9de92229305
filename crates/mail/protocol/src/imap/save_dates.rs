//! SAVEDATE (RFC 8514). A row does not carry it, so it is asked for apart.

use candor_mail::{Answer, InternalDate, Message, Operation, Query, Refusal, Uid, UidSet};

use super::outcome::Failure;
use super::rows::held_bytes;
use super::selection::Selection;
use crate::{MailService, Transport};

/// Below this, some node may not know the query.
pub const LEVEL_OF_SAVE_DATES: u64 = 4;
const TOO_EARLY: Failure = Failure::No(
    "UNAVAILABLE",
    "SAVEDATE works only after `candor upgrade finish`",
);

#[derive(Default)]
pub struct SaveDates(Vec<(Uid, u64)>);

impl SaveDates {
    /// Takes out the messages that have been expunged since they were read.
    pub async fn read(
        selection: &mut Selection<'_, impl Transport, impl MailService>,
        messages: &mut Vec<Message>,
    ) -> Result<Self, Failure> {
        let (user, folder) = (selection.user, selection.view.folder());
        if user.service.level() < LEVEL_OF_SAVE_DATES {
            return Err(TOO_EARLY);
        }
        let mut unread = UidSet::from_iter(messages.iter().map(|it| it.uid.0));
        let (mut all, bytes) = (Self::default(), messages.iter().map(held_bytes).sum());
        while !unread.is_empty() {
            let uids = unread.clone();
            let query = Operation::Query(Query::SaveDates { folder, uids });
            match user.ask_holding(query, bytes).await {
                Ok(Answer::SaveDates { dates, next }) => {
                    all.0.extend(dates);
                    unread.remove_range(..=next.map_or(u32::MAX, |it| it.0 - 1));
                }
                Ok(other) => return Err(Failure::unexpected(other)),
                Err(Refusal::NoSuchFolder) => return Err(Failure::FOLDER_GONE),
                Err(refusal) => return Err(refusal.into()),
            }
        }
        messages.retain(|it| all.unix_seconds(it.uid).is_some());
        Ok(all)
    }

    fn unix_seconds(&self, uid: Uid) -> Option<u64> {
        Some(self.0[self.0.binary_search_by_key(&uid, |it| it.0).ok()?].1)
    }

    /// `None` for a message that was saved before such times were kept.
    pub fn of(&self, uid: Uid) -> Option<InternalDate> {
        Some(InternalDate {
            unix_seconds: self.unix_seconds(uid).filter(|&it| it > 0)? as i64,
            zone_minutes: 0,
        })
    }
}
