//! What the cluster remembers of UIDVALIDITYs and login names, where no forcing undoes it: journal/validity-marks.md.

use serde::{Deserialize, Serialize};

/// Each field only rises. Zero means that there is no such mark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ValidityMarks {
    /// Raised before any account's values jump.
    pub highest: u32,
    /// What `highest` was at the last forcing or restore.
    pub given_up: u32,
    /// The highest value under any login name that was freed before level 5.
    pub of_freed_names: u32,
    pub has_had_renames: bool,
}

impl ValidityMarks {
    /// Returns whether anything was new.
    pub fn merge(&mut self, other: Self) -> bool {
        let before = *self;
        self.highest = self.highest.max(other.highest);
        self.given_up = self.given_up.max(other.given_up);
        self.of_freed_names = self.of_freed_names.max(other.of_freed_names);
        self.has_had_renames |= other.has_had_renames;
        *self != before
    }

    pub fn covers(mut self, other: Self) -> bool {
        !self.merge(other)
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// For the name of an object in the archive.
    pub fn to_note(self) -> String {
        let renames = u8::from(self.has_had_renames);
        format!("{}-{}-{renames}", self.highest, self.of_freed_names)
    }

    /// Those of a cluster that is restored from an archive with these notes.
    pub fn after_restore(notes: &[String]) -> Self {
        let mut all = Self::default();
        for note in notes {
            let numbers: Result<Vec<u32>, _> = note.split('-').map(str::parse).collect();
            if let Ok(&[highest, of_freed_names, renames]) = numbers.as_deref() {
                all.merge(Self {
                    highest,
                    given_up: highest,
                    of_freed_names,
                    has_had_renames: renames > 0,
                });
            }
        }
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restore_takes_the_highest_of_each_mark_and_passes_over_strays() {
        let notes = [
            "7-0-1",
            "5-3-0",
            "",
            "9",
            "9-9",
            "9-9-9-9",
            "9--9",
            "x-9-1",
            "4294967296-0-0",
        ];
        let marks = ValidityMarks::after_restore(&notes.map(String::from));
        assert_eq!((marks.to_note(), marks.given_up), ("7-3-1".into(), 7));
    }
}
