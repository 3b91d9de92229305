//! When messages came into their folder.

use candor_store::ReadPages;

use crate::account::mailbox::Mailbox;
use crate::folder::rows::Rows;
use crate::job::Result;
use crate::job::meter::Meter;
use crate::job::misses::{Misses, unless_missed};
use crate::schema::Entry;
use crate::{Answer, FolderId, ModSeq, Uid, UidSet};

impl Mailbox<'_> {
    pub fn save_dates(
        &self,
        pages: &mut dyn ReadPages,
        folder: FolderId,
        uids: &UidSet,
    ) -> Result<Answer> {
        let folder = self.folder(pages, folder)?;
        let present = self.maybe_changed(pages, &folder, uids, ModSeq(0))?;
        let (mut dates, mut next) = (Vec::new(), None);
        if present.is_empty() {
            return Ok(Answer::SaveDates { dates, next });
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
            dates.extend(entry.map(|it| (uid, it.saved_unix_seconds)));
        }
        misses.wait()?;
        Ok(Answer::SaveDates { dates, next })
    }
}
