//! Keeps each folder's [`UidHistory`].

use candor_store::{Epoch, ReadPages};

use crate::account::mailbox::Mailbox;
use crate::job::Result;
use crate::schema::{FolderState, TimelineStart};
use crate::{FolderId, UidHistory};

impl FolderState {
    /// As a change in that timeline leaves it.
    pub fn start_of(&self, timeline: Epoch) -> Option<TimelineStart> {
        let earlier = self.timeline_start.map_or(Epoch(0), |it| it.timeline);
        let start = TimelineStart {
            timeline,
            earlier,
            uid_next: self.uid_next,
        };
        (timeline != earlier)
            .then_some(start)
            .or(self.timeline_start)
    }
}

impl Mailbox<'_> {
    pub fn uid_history(
        &self,
        pages: &mut dyn ReadPages,
        id: FolderId,
        timeline: Epoch,
    ) -> Result<UidHistory> {
        let folder = self.with_closed_folders().folder(pages, id)?;
        Ok(UidHistory {
            timeline: self.arrival.timeline(timeline),
            reached: match folder.timeline_start {
                Some(it) => [(it.timeline, folder.uid_next), (it.earlier, it.uid_next)],
                None => [(Epoch(0), folder.uid_next); 2],
            },
            gaps: (folder.skips.uids, folder.origin.map(|it| it.transfer)),
        })
    }
}
