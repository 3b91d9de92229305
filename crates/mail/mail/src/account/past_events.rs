//! Notes of past events. They let `database put-back` tell why an account lacks a message.

use candor_store::{Epoch, ReadPages, WritePages};

use crate::account::mailbox::Mailbox;
use crate::job::{Result, Stop};
use crate::schema::{keys, records};
use crate::{EventNote, FolderId, MAX_PAST_EVENTS, PastEvent, PutBackIds};
use crate::{Refusal, canonical_name};

impl Mailbox<'_> {
    /// The key says it all, so the value is zero.
    pub fn note_expiry(&self, pages: &mut dyn WritePages, folder: FolderId) -> Result<()> {
        let event = PastEvent::Expiry(folder);
        if self.note_of(pages, event)?.is_none() {
            records::put(pages, self.tree()?, &keys::past_event(event), &0u64)?;
        }
        Ok(())
    }

    pub fn note_put_back(
        &self,
        pages: &mut dyn WritePages,
        ids: PutBackIds,
        folder: &str,
        timeline_of_database: Epoch,
    ) -> Result<()> {
        let named = self.named(pages, &canonical_name(folder))?;
        let folder = named.ok_or(Refusal::NoSuchFolder)?.id;
        let timeline = self.arrival.timeline(timeline_of_database);
        let value = u64::from(timeline.0) << 32 | u64::from(folder.0);
        let [place, content] = [ids.of_place, ids.of_content].map(PastEvent::PutBack);
        records::put(pages, self.tree()?, &keys::past_event(place), &value)?;
        if (self.note_of(pages, content)?).is_none_or(|it| it.timeline != timeline) {
            records::put(pages, self.tree()?, &keys::past_event(content), &value)?;
        }
        Ok(())
    }

    pub fn noted_events(
        &self,
        pages: &mut dyn ReadPages,
        asked: &[PastEvent],
    ) -> Result<Vec<(PastEvent, EventNote)>> {
        if asked.len() > MAX_PAST_EVENTS {
            return Err(Stop::over_limit("too many events were asked for"));
        }
        let mut noted = Vec::new();
        for &event in asked {
            noted.extend(self.note_of(pages, event)?.map(|note| (event, note)));
        }
        Ok(noted)
    }

    fn note_of(&self, pages: &mut dyn ReadPages, event: PastEvent) -> Result<Option<EventNote>> {
        let Some(tree) = self.tree else {
            return Ok(None);
        };
        let value = records::get::<u64>(pages, tree, &keys::past_event(event))?;
        Ok(value.map(|it| EventNote {
            folder: FolderId(it as u32),
            timeline: Epoch((it >> 32) as u32),
        }))
    }
}
