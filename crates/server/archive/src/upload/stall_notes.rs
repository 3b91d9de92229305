//! Keeps what a copy knows of stalled commits in a file, until the archive has that log.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::archiver::LOOK_EVERY;
use super::{Archiver, LiveCopy};
use crate::format::{Seal, note};
use crate::rules::StallNotes;

/// Commits often stall because the disk is slow. So a pause is this many times as long as the save before it.
const PAUSE_PER_SAVE: u32 = 10;
const MAX_PAUSE: Duration = Duration::from_secs(10);

impl<C: LiveCopy> Archiver<C> {
    fn seal_of_stall_notes(&self) -> Seal {
        self.history.seal(&format!("stalls/db{}", self.database))
    }

    /// A file that is missing or damaged tells nothing.
    pub(super) async fn recall_stalls(&self) {
        let saved = self.copy.load_stall_notes().await;
        if let Ok(notes) = note::decode(&saved, &self.seal_of_stall_notes()) {
            self.stalls.lock().recall(notes);
        }
    }

    pub(super) async fn keep_saving_stalls(&self) -> Infallible {
        let mut saved = StallNotes::default();
        loop {
            sleep(LOOK_EVERY).await;
            let archived = self.state.lock().archived_end();
            let notes = self.stalls.lock().notes_from(archived);
            if notes.has_news_for(&saved) {
                let (began, bytes) = (
                    Instant::now(),
                    note::encode(&notes, &self.seal_of_stall_notes()),
                );
                if self.copy.save_stall_notes(bytes).await {
                    saved = notes;
                    sleep(MAX_PAUSE.min(PAUSE_PER_SAVE * began.elapsed())).await;
                } else {
                    sleep(MAX_PAUSE).await;
                }
            }
        }
    }
}
