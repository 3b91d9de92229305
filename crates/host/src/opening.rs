//! Opens a copy, but is slow to accept what could not be read.
//!
//! Recovery works around whatever it cannot read: without a root, the copy starts over as an empty
//! one. If the error was a passing one, that would throw away a sound copy, maybe the last.

use std::time::Duration;

use candor_disk::{Disk, DiskError, Operation};
use candor_store::{Opening, Step, Store, StoreError};

/// After errors for this long, the sectors are taken to be gone.
const READ_ERRORS_PASS_WITHIN: Duration = Duration::from_secs(20);

/// Also returns a read that failed on the way. Such a store has written nothing yet.
pub(crate) fn finish(
    mut opening: Opening,
    disk: &dyn Disk,
) -> (Result<Store, StoreError>, Option<DiskError>) {
    let mut failed_read = None;
    loop {
        let (request, routine) = match opening {
            Step::Io(request, routine) => (request, routine),
            Step::Done(result) => return (result, failed_read),
        };
        let result = request.run(disk);
        if let Err(error) = &result
            && error.operation == Operation::Read
        {
            failed_read = Some(error.clone());
        }
        opening = routine.resume(result);
    }
}

/// Decides between openings, each of which may have met a read error.
#[derive(Default)]
pub(crate) struct Doubt {
    since: Option<Duration>,
}

impl Doubt {
    pub fn judge(
        &mut self,
        (opened, failed_read): (Result<Store, StoreError>, Option<DiskError>),
        now: Duration,
    ) -> Result<Store, StoreError> {
        if failed_read.is_none() {
            // Whatever else may have failed, the read errors have not lasted.
            self.since = None;
        }
        let store = opened?;
        if let Some(error) = failed_read
            && now - *self.since.get_or_insert(now) < READ_ERRORS_PASS_WITHIN
        {
            return Err(error.into());
        }
        self.since = None;
        Ok(store)
    }
}

#[cfg(test)]
mod tests {
    use candor_disk::{DatabaseId, Fault, FaultOptions, FaultyDisk, FileKind, MemoryDisk, Rule};
    use candor_store::{Config, Epoch, Identity, OpenMode, PageCache, Position};

    use super::*;

    #[test]
    fn a_passing_read_error_does_not_empty_a_copy_but_a_lasting_one_does() {
        let disk = FaultyDisk::new(MemoryDisk::new(), FaultOptions::simulation(0));
        let config = Config::new(DatabaseId(0), Identity([1; 16]));
        let mut doubt = Doubt::default();
        let mut open = |now| {
            let opening = Store::open(config, PageCache::new(1 << 20), OpenMode::Salvage);
            doubt.judge(finish(opening, &disk), now)
        };
        let mut store = open(Duration::ZERO).unwrap();
        store.lead(Epoch(1)).unwrap();
        store.settle(&disk);
        let spoil = || {
            for kind in [FileKind::Root, FileKind::Log] {
                disk.script(Rule::new(Fault::ReadError, config.file(kind)).times(u64::MAX));
            }
        };

        spoil();
        assert!(open(Duration::ZERO).is_err());
        disk.clear_script();
        assert_eq!(open(Duration::ZERO).unwrap().end(), store.end());

        spoil();
        assert!(open(READ_ERRORS_PASS_WITHIN).is_err());
        let emptied = open(2 * READ_ERRORS_PASS_WITHIN).unwrap();
        assert_eq!(emptied.end().position, Position::START);
    }

    #[test]
    fn two_passing_read_errors_with_other_failures_between_are_not_a_lasting_one() {
        let config = Config::new(DatabaseId(0), Identity([1; 16]));
        let mut doubt = Doubt::default();
        let mut open_amid = |fault, now| {
            let disk = FaultyDisk::new(MemoryDisk::new(), FaultOptions::simulation(0));
            disk.script(Rule::new(fault, config.file(FileKind::Root)).times(u64::MAX));
            let opening = Store::open(config, PageCache::new(1 << 20), OpenMode::Salvage);
            doubt.judge(finish(opening, &disk), now).is_ok()
        };
        assert!(!open_amid(Fault::ReadError, Duration::ZERO));
        assert!(!open_amid(Fault::SyncError, READ_ERRORS_PASS_WITHIN / 2));
        assert!(!open_amid(Fault::ReadError, READ_ERRORS_PASS_WITHIN));
        assert!(open_amid(Fault::ReadError, 2 * READ_ERRORS_PASS_WITHIN));
    }
}
