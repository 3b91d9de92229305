//! What a copy can say of how complete the archive is.

use std::time::Duration;

use candor_store::{Epoch, Position, Store};

use super::{Archiver, LiveCopy};
use crate::{CompletenessMark, UnixMs};

/// While the archive is away. The newest is replaced, so times in between are not marked.
const MAX_SIGHTINGS: usize = 64;

/// After `log_every`. Word of an upload reaches the other copies within this time.
const OVERDUE_AFTER: Duration = Duration::from_secs(5);

impl<C: LiveCopy> Archiver<C> {
    /// Where the log begins that this copy should keep for the archive, if any. The uploader keeps
    /// all that the archive lacks. The others hear of uploads late, so they wait for one to be overdue.
    pub fn keeps_log_from(&self) -> Option<Position> {
        let (is_uploader, has_kept_log) = (
            self.look().is_some(),
            self.copy.inspect(Store::has_segments),
        );
        let state = self.state.lock();
        let from = state.archived_end();
        let waited = state.marks.passed(from).map(|it| UnixMs::now().since(it));
        let is_overdue = waited > Some(self.settings.log_every + OVERDUE_AFTER);
        // What it has kept, before a restart too, goes only once the archive has it.
        (is_uploader || is_overdue || has_kept_log != Some(false)).then_some(from)
    }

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
