//! What a listed message does not carry: when it came into its folder, and its id.

use candor_store::{Epoch, ReadPages};

use crate::account::directory;
use crate::account::mailbox::Mailbox;
use crate::folder::rows::Rows;
use crate::job::Result;
use crate::job::meter::Meter;
use crate::job::misses::{Misses, unless_missed};
use crate::schema::Entry;
use crate::{Answer, FolderId, ModSeq, ObjectId, Uid, UidSet};

/// With the UID to go on from.
type Column<T> = (Vec<(Uid, T)>, Option<Uid>);

impl Mailbox<'_> {
    pub fn save_dates(
        &self,
        pages: &mut dyn ReadPages,
        folder: FolderId,
        uids: &UidSet,
    ) -> Result<Answer> {
        let (dates, next) = self.column(pages, folder, uids, |it| it.saved_unix_seconds)?;
        Ok(Answer::SaveDates { dates, next })
    }

    pub fn stored_ids(
        &self,
        pages: &mut dyn ReadPages,
        folder: FolderId,
        uids: &UidSet,
    ) -> Result<Answer> {
        let (ids, next) = self
            .with_closed_folders()
            .column(pages, folder, uids, |it| it.stored.0)?;
        Ok(Answer::StoredIds { ids, next })
    }

    pub fn email_ids(
        &self,
        pages: &mut dyn ReadPages,
        folder: FolderId,
        uids: &UidSet,
        timeline: Epoch,
    ) -> Result<Answer> {
        let incarnation = directory::require(pages, self.address)?.incarnation(timeline);
        let (ids, next) = self.column(pages, folder, uids, |it| {
            ObjectId::Email(
                incarnation.hash_with(self.address, &[it.stored.0, it.id_salt, it.bytes]),
            )
        })?;
        Ok(Answer::EmailIds { ids, next })
    }

    fn column<T>(
        &self,
        pages: &mut dyn ReadPages,
        folder: FolderId,
        uids: &UidSet,
        value_of: impl Fn(&Entry) -> T,
    ) -> Result<Column<T>> {
        let folder = self.folder(pages, folder)?;
        let present = self.maybe_changed(pages, &folder, uids, ModSeq(0))?;
        let (mut values, mut next) = (Vec::new(), None);
        if present.is_empty() {
            return Ok((values, next));
        }
        let (mut rows, mut misses) = (Rows::new(self.tree()?, &folder), Misses::new(pages));
        let pages = &mut Meter::new(&mut misses);
        for uid in present.iter().map(Uid) {
            if pages.is_spent() {
                next = Some(uid);
                break;
            }
            let entry = unless_missed(rows.require(pages, uid))?;
            pages.charge(entry.as_ref().map_or(1, Entry::work));
            values.extend(entry.map(|it| (uid, value_of(&it))));
        }
        misses.wait()?;
        Ok((values, next))
    }
}
