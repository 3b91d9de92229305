//! The commit position that stays when a stand-in drops records. If all three copies then forget those,
//! an activation still knows that they are missing.
//!
//! It is saved only after its commit. A reply waits for it only if the disk has refused the records.
//! Each save replaces the older of two files, so a crash spares the newer.

use std::io;

use candor_store::{Identity, Lsn, Record};

use super::{FILES, LOG_FILES, StandInFiles, parse};

/// Each file has the highest commit so far, and the latest. They differ if an operator chose a lower timeline.
#[derive(Default)]
pub(super) struct KeptCommits([Vec<Lsn>; FILES - LOG_FILES]);

impl KeptCommits {
    pub fn read(files: &mut impl StandInFiles, identity: Identity) -> io::Result<Self> {
        let mut kept = Self::default();
        for (number, commits) in kept.0.iter_mut().enumerate() {
            let bytes = files.read(LOG_FILES + number, 0..2 * Record::EMPTY_BYTES)?;
            commits.extend(parse(bytes, identity).map(|it| it.lsn()));
        }
        Ok(kept)
    }

    pub fn have_blocks(&self) -> bool {
        self.0.iter().all(|it| !it.is_empty())
    }

    pub fn all(&self) -> impl Iterator<Item = Lsn> {
        self.0.iter().flatten().copied()
    }

    pub fn save(
        &mut self,
        files: &mut impl StandInFiles,
        identity: Identity,
        commit: Lsn,
    ) -> io::Result<()> {
        let commits = [self.all().fold(commit, Lsn::max), commit];
        if self.have_blocks() && self.0.iter().any(|it| *it == commits) {
            return Ok(());
        }
        let older = usize::from(self.0[1] < self.0[0]);
        // The first save writes both, so that they can still be overwritten when the disk is full.
        let unwritten = Some(1 - older).filter(|&it| self.0[it].is_empty());
        let records = commits.map(|it| Record::stating(it, identity).bytes().clone());
        for file in [older].into_iter().chain(unwritten) {
            self.0[file].clear();
            files.write(LOG_FILES + file, 0, &records)?;
            self.0[file] = commits.into();
        }
        Ok(())
    }
}
