//! When a stand-in turns to its other file, and how it empties one.

use std::io;

use super::index::FileIndex;
use super::{Handled, LOG_FILES, Need, Release, STAND_IN_BASE_BYTES, StandIn, StandInFiles};

/// Unless its log must last, it turns to an empty file at this size.
const EARLY_TURN_BYTES: u64 = 1 << 20;
/// It also does once it has asked the active this often, so that deleted mail goes from a quiet database too.
pub(super) const EARLY_TURN_QUESTIONS: u32 = 30;

impl<Files: StandInFiles> StandIn<Files> {
    /// Turns to the other file when that is due. Returns whether new records may be written.
    ///
    /// The older file gives way only once the newer shows that all of it was committed. So an activation
    /// that finds those records nowhere else knows that they are missing (I9).
    pub(super) fn make_room(&mut self, handled: &mut Handled) -> io::Result<bool> {
        let Some(files) = &self.index else {
            return Ok(false);
        };
        let (newer, older) = (&files[self.current], &files[1 - self.current]);
        let is_over = newer.bytes + older.bytes >= self.room;
        // A file is released only as a whole, so one that is always written would never be.
        let is_early_turn = !older.is_used
            && self.need != Need::Lasting
            && (newer.bytes >= EARLY_TURN_BYTES
                || self.questions_since_turn >= EARLY_TURN_QUESTIONS);
        if newer.bytes == 0 || !(is_early_turn || is_over || newer.bytes >= self.room / 2) {
            return Ok(true);
        }
        // Until then the older file is filled up too, so that the half which stays is the newest.
        if is_over && older.is_used {
            if self.need != Need::Precaution {
                return Ok(false);
            }
            // Only the log of a timeline that was given up can be beyond so much that came later.
            if older.end() > newer.last_commit()
                && newer.bytes < 2 * self.room.max(STAND_IN_BASE_BYTES)
            {
                return Ok(true);
            }
            handled.has_dropped_log = true;
            self.give_up(1 - self.current, &Release::up_to(newer.end()), false)?;
        }
        (self.current, self.questions_since_turn) = (1 - self.current, 0);
        Ok(true)
    }

    /// Empties the file, or sets it aside if the database may have gone on without some of its mail.
    fn give_up(&mut self, file: usize, release: &Release, keeps_blocks: bool) -> io::Result<()> {
        let Some(index) = self.index.as_mut().map(|it| &mut it[file]) else {
            return Ok(());
        };
        let given_up = index.stretches.iter().filter(|it| release.has_given_up(it));
        let given_up = Vec::from_iter(given_up.map(|it| it.run));
        if given_up.is_empty() {
            return self.empty(file, keeps_blocks);
        }
        self.files.set_aside(file, &given_up)?;
        *index = FileIndex::default();
        Ok(())
    }

    /// A file that is soon written again keeps the blocks of its last records, since an overwrite needs
    /// no sync of the file system's own. Those records go when they are overwritten, or at the next emptying.
    fn empty(&mut self, file: usize, keeps_blocks: bool) -> io::Result<()> {
        if let Some(index) = self.index.as_mut().map(|it| &mut it[file]) {
            // A disk that is short of room needs them more.
            let is_small = index.bytes <= self.room / 8;
            let kept = if keeps_blocks && is_small {
                index.bytes
            } else {
                0
            };
            (index.stretches, index.bytes) = (Vec::new(), 0);
            self.files.cut(file, kept)?;
            *index = FileIndex {
                has_leftovers: kept > 0,
                ..FileIndex::default()
            };
        }
        Ok(())
    }

    /// Empties the files that end by its point. That is saved first, unless a file that stays shows as much.
    pub(super) fn release(&mut self, release: &Release) -> io::Result<()> {
        let point = release.point;
        self.need = Need::Passing;
        let used = self
            .index
            .iter()
            .flatten()
            .enumerate()
            .filter(|it| it.1.is_used);
        let (going, staying): (Vec<_>, Vec<_>) = used.partition(|it| it.1.end() <= point);
        let shown = staying.iter().map(|it| it.1.last_commit()).max();
        let shown = shown
            .filter(|it| it.epoch <= point.epoch)
            .unwrap_or_default();
        let needs_position = going.iter().any(|it| it.1.end() > shown);
        let is_busy = !staying.is_empty();
        let mut going = Vec::from_iter(going.into_iter().map(|(number, _)| number));
        if needs_position {
            self.commits.save(&mut self.files, self.identity, point)?;
        }
        if let Some(files) = self.index.as_ref().filter(|_| !is_busy) {
            // These come first, so that a failure leaves a file that is still asked about.
            let stale = (0..LOG_FILES).filter(|&it| files[it].has_leftovers && !files[it].is_used);
            going.splice(..0, stale);
        }
        going
            .into_iter()
            .try_for_each(|it| self.give_up(it, release, is_busy))
    }
}
