//! What an uploader can say of how complete the archive is.

use candor_store::{Epoch, Position};

use super::{Archiver, LiveCopy};
use crate::{CompletenessMark, UnixMs};

/// While the archive is away. The newest is replaced, so times in between are not marked.
const MAX_SIGHTINGS: usize = 64;

impl<C: LiveCopy> Archiver<C> {
    /// All that was saved before `time` lies before that position.
    pub fn note_saved(&self, time: UnixMs, (timeline, position): (Epoch, Position)) {
        let mut state = self.state.lock();
        if state.timeline == timeline && state.progress.is_some() {
            // An earlier sighting that needs as much log says nothing more.
            (state.saved_by).retain(|it| it.1 < position || it.0 > time);
            state.saved_by.truncate(MAX_SIGHTINGS - 1);
            state.saved_by.push((time, position));
        }
    }

    /// With the id of the archive. `None` unless this copy has a session.
    pub fn completeness(&self) -> Option<(u64, CompletenessMark)> {
        let mut state = self.state.lock();
        let end = state.progress.as_ref().and(state.log_end)?;
        let reached = state.saved_by.iter().filter(|it| it.1 <= end.position);
        let until = reached.map(|it| it.0).max().unwrap_or_default();
        state.saved_by.retain(|it| it.0 >= until);
        let mark = CompletenessMark {
            database: self.database,
            timeline: state.timeline,
            end,
            until,
        };
        (!state.is_outdated).then_some((state.archive, mark))
    }
}
