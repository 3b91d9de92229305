//! Keeps each folder's [`UidHistory`], and each account's [`IdsGiven`].

use candor_store::{Epoch, ReadPages};

use crate::account::mailbox::Mailbox;
use crate::job::Result;
use crate::schema::{FolderState, Header, Numbering, TimelineStart};
use crate::{FolderId, IdsGiven, UidHistory};

impl FolderState {
    /// As a change in that timeline leaves it.
    pub fn start_of(&self, timeline: Epoch) -> Option<TimelineStart> {
        let earlier = self.timeline_start.map_or(Epoch(0), |it| it.timeline);
        let start = TimelineStart {
            timeline,
            earlier,
            uid_next: self.uid_next,
            highest_modseq: self.highest_modseq,
        };
        (timeline != earlier)
            .then_some(start)
            .or(self.timeline_start)
    }
}

impl Header {
    /// Before a change gives out any id.
    pub fn enter(&mut self, timeline: Epoch, skips: u64) {
        let old = self.numbering();
        if (old.timeline, old.skips) != (timeline, skips) {
            self.numbering = Some(Numbering {
                timeline,
                skips,
                is_unsure: false,
                earlier: self.last_ids(),
            });
        } else if let Some(same) = &mut self.numbering {
            same.is_unsure = false;
        }
        self.timeline = timeline;
    }

    pub fn doubt_numbering(&mut self) {
        self.numbering = Some(Numbering {
            is_unsure: true,
            ..self.numbering()
        });
    }

    /// The later first.
    pub fn ids_given(&self) -> Vec<IdsGiven> {
        Vec::from_iter(self.last_ids().into_iter().chain(self.numbering().earlier))
    }

    fn last_ids(&self) -> Option<IdsGiven> {
        let numbering = self.numbering();
        (!numbering.is_unsure).then_some(IdsGiven {
            timeline: numbering.timeline,
            skips: numbering.skips,
            last_folder: self.last_folder,
            last_stored: self.last_stored.0,
        })
    }

    fn numbering(&self) -> Numbering {
        self.numbering.unwrap_or(Numbering {
            timeline: self.timeline,
            skips: 0,
            is_unsure: false,
            earlier: None,
        })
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
                Some(it) => [
                    (it.timeline, folder.uid_next, folder.highest_modseq),
                    (it.earlier, it.uid_next, it.highest_modseq),
                ],
                None => [(Epoch(0), folder.uid_next, folder.highest_modseq); 2],
            },
            gaps: (folder.skips.uids, folder.origin.map(|it| it.transfer)),
        })
    }
}
