use candor_store::Position;

use crate::UnixMs;
use crate::format::Mark;

/// Over six minutes of a busy database. Older ones are thinned out.
const MAX_MARKS: usize = 4096;

/// When a copy saw its log grow. These give the lag, and a time for records that carry none.
#[derive(Default)]
pub(crate) struct Marks(Vec<Mark>);

impl Marks {
    pub fn note(&mut self, time: UnixMs, position: Position) {
        if self.0.last().is_some_and(|last| last.position >= position) {
            return;
        }
        if self.0.len() == MAX_MARKS {
            let mut number = 0;
            self.0.retain(|_| {
                number += 1;
                number > MAX_MARKS / 2 || number % 2 == 1
            });
        }
        self.0.push(Mark { time, position });
    }

    fn after(&self, position: Position) -> &[Mark] {
        &self.0[self.0.partition_point(|mark| mark.position <= position)..]
    }

    /// When the log was first seen to go beyond `position`.
    pub fn passed(&self, position: Position) -> Option<UnixMs> {
        self.after(position).first().map(|mark| mark.time)
    }

    pub fn within(&self, start: Position, end: Position) -> Vec<Mark> {
        let marks = self.after(start).iter().copied();
        marks.take_while(|mark| mark.position <= end).collect()
    }
}
