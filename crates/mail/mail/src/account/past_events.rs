//! Notes of past events. They let `database put-back` tell why an account lacks a message.

use candor_store::{ReadPages, WritePages};

use crate::account::mailbox::Mailbox;
use crate::job::{Result, Stop};
use crate::schema::{keys, level, records};
use crate::{MAX_PAST_EVENTS, PAST_EVENTS_LEVEL, PastEvent};

impl Mailbox<'_> {
    /// The key says it all, so the value is zero.
    pub fn note_event(&self, pages: &mut dyn WritePages, event: PastEvent) -> Result<()> {
        if level::allows(pages, PAST_EVENTS_LEVEL)? && !self.has_noted(pages, event)? {
            records::put(pages, self.tree()?, &keys::past_event(event), &0u64)?;
        }
        Ok(())
    }

    pub fn noted_events(
        &self,
        pages: &mut dyn ReadPages,
        asked: &[PastEvent],
    ) -> Result<Vec<PastEvent>> {
        if asked.len() > MAX_PAST_EVENTS {
            return Err(Stop::over_limit("too many events were asked for"));
        }
        let mut noted = Vec::new();
        for &event in asked {
            noted.extend(self.has_noted(pages, event)?.then_some(event));
        }
        Ok(noted)
    }

    fn has_noted(&self, pages: &mut dyn ReadPages, event: PastEvent) -> Result<bool> {
        let Some(tree) = self.tree else {
            return Ok(false);
        };
        Ok(records::get::<u64>(pages, tree, &keys::past_event(event))?.is_some())
    }
}
