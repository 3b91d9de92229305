//! A copy's log has two names. A tool that copies a file and renames the copy over it, or a
//! restore of single files, leaves two files under them. Their records say which is the log.
//! The same goes for its twin, if another program has overwritten the log in place.

use std::cmp::Ordering;
use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use candor_disk::{
    BLOCK_BYTES, DiskError, FileId, FileKind, OTHER_LOG_NAMES, Operation, TWIN_NAME,
    mark_twin_outdated,
};
use candor_replica::EpochHistory;
use candor_store::{Config, Damage, Finding, Store};

use super::reading::{LogReading, read_contents_with};
use super::{SetAside, sync};
use crate::volume::Contents;

impl SetAside {
    /// For a copy that is about to open. The file whose records reach further gets both names. The
    /// other is set aside, unless it has no record that the first lacks.
    /// Returns a finding if read errors leave it open whether the twin has more than the log.
    pub fn choose_log(&self, config: Config) -> Result<Option<Finding>, DiskError> {
        let (database, kind) = (config.database, FileKind::Log);
        self.choose_among_names(config)
            .and_then(|()| self.prefer_longer_twin(config))
            .map_err(|error| DiskError::new(FileId { database, kind }, Operation::Open, error))
    }

    fn choose_among_names(&self, config: Config) -> io::Result<()> {
        (OTHER_LOG_NAMES.into_iter()).try_for_each(|it| self.compare_log_with(it, config))
    }

    /// Only the records decide. A tool that restores a file may give it any time.
    fn prefer_longer_twin(&self, config: Config) -> io::Result<Option<Finding>> {
        let folder = self.copy_folder(config.database);
        let names = [TWIN_NAME, FileKind::Log.name()];
        let [twin, log] = names.map(|it| folder.join(it));
        // The opening itself fills a log that is gone.
        if !has_bytes(&twin)? || !log.try_exists()? {
            return Ok(None);
        }
        let readings = names.map(|it| LogReading::of(&folder, it, config));
        let reach = |store: &Store| (store.end().last.epoch, store.end().position);
        let [twin_reach, log_reach] = readings.each_ref().map(|it| it.store.as_ref().map(reach));
        let is_in_doubt =
            |it: &LogReading| it.is_partial() || (it.had_errors_in_log && twin_reach != log_reach);
        if readings.iter().any(is_in_doubt) {
            let path = twin.display();
            tracing::warn!("read errors hide whether {path} has more than the log, so it is kept");
            // That takes effect only once the log is known to be current.
            _ = mark_twin_outdated(&folder);
            return Ok(Some(unread_twin(config)));
        }
        let [Some(of_twin), Some(of_log)] = readings.map(|it| it.store) else {
            return Ok(None);
        };
        match twin_reach.cmp(&log_reach) {
            Ordering::Equal => {}
            Ordering::Less => _ = mark_twin_outdated(&folder),
            Ordering::Greater
                if EpochHistory::of(&of_twin).includes(&EpochHistory::of(&of_log)) =>
            {
                let positions = of_twin.checkpoint().position.0..of_twin.end().position.0;
                copy_records(&twin, &log, positions, of_twin.config().log_bytes)?;
                tracing::warn!("{} has supplied what the log lacked", twin.display());
            }
            // The log keeps its second name, and so is judged like any other rival.
            Ordering::Greater => {
                tracing::warn!(
                    "{} has more than the log, and takes its place",
                    twin.display()
                );
                fs::rename(twin, log)?;
                sync(&folder)?;
                self.choose_among_names(config)?;
            }
        }
        Ok(None)
    }

    fn compare_log_with(&self, rival: &str, config: Config) -> io::Result<()> {
        let (database, folder) = (config.database, self.copy_folder(config.database));
        let names = [FileKind::Log.name(), rival];
        let [first, second] = names.map(|it| folder.join(it));
        let files = match (fs::metadata(&first)).and_then(|it| Ok([it, fs::metadata(&second)?])) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            files => files?,
        };
        if files[0].ino() == files[1].ino() {
            return Ok(());
        }
        let read = |name| read_contents_with(&folder, name, config);
        let contents = [read(names[0])?, read(names[1])?];
        let rank = |index: usize| {
            let reach = match &contents[index] {
                Contents::Log(end, _) => Some((end.last.epoch, end.position)),
                Contents::Nothing | Contents::Unknown => None,
            };
            // We write only whole blocks, and never make a log shorter.
            let length = files[index].len();
            (
                reach,
                length > 0 && length.is_multiple_of(BLOCK_BYTES as u64),
                length,
            )
        };
        let (winner, loser) = if rank(1) >= rank(0) { (1, 0) } else { (0, 1) };
        let is_spare = match (&contents[winner], &contents[loser]) {
            _ if files[loser].len() < BLOCK_BYTES as u64 => true,
            (Contents::Log(_, kept), Contents::Log(_, other)) => kept.includes(other),
            _ => are_equal(&first, &second)?,
        };
        if !is_spare {
            self.add(database, "log", || {
                let partial = self.folder().join(format!("partial-log-db{database}"));
                _ = fs::remove_dir_all(&partial);
                fs::create_dir(&partial)?;
                fs::hard_link(folder.join(names[loser]), partial.join(names[0]))?;
                sync(&partial).map(|()| partial)
            })?;
        }
        tracing::warn!(
            "{} and {} were different files. The copy goes on with {}",
            first.display(),
            names[1],
            names[winner]
        );
        // The log's first sync gives it the second name again.
        match winner {
            0 => fs::remove_file(second)?,
            _ => fs::rename(second, first)?,
        }
        sync(&folder)
    }
}

fn has_bytes(path: &Path) -> io::Result<bool> {
    match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        found => found.map(|it| it.is_file() && it.len() > 0),
    }
}

/// A twin has no id of its own, so the finding names its log.
fn unread_twin(config: Config) -> Finding {
    let (database, kind) = (config.database, FileKind::Log);
    Finding {
        file: FileId { database, kind },
        offset: 0,
        damage: Damage::Unreadable(io::Error::other("it or its twin gives read errors").into()),
    }
}

/// Only these records have been checked. Elsewhere the twin may be short, or stale from a power cut.
#[expect(
    clippy::disallowed_methods,
    reason = "a crash leaves the twin, and the next opening goes on"
)]
fn copy_records(
    twin: &Path,
    log: &Path,
    mut positions: Range<u64>,
    ring_bytes: u64,
) -> io::Result<()> {
    let (twin, log) = (File::open(twin)?, File::options().write(true).open(log)?);
    while !positions.is_empty() {
        let offset = positions.start % ring_bytes;
        let bytes = (positions.end - positions.start)
            .min(ring_bytes - offset)
            .min(1 << 20);
        let mut piece = vec![0; bytes as usize];
        twin.read_exact_at(&mut piece, offset)?;
        log.write_all_at(&piece, offset)?;
        positions.start += bytes;
    }
    log.sync_data()
}

fn are_equal(first: &Path, second: &Path) -> io::Result<bool> {
    let bytes = |path| File::open(path).map(|it| BufReader::new(it).bytes());
    let mut others = bytes(second)?;
    for byte in bytes(first)? {
        if Some(byte?) != others.next().transpose()? {
            return Ok(false);
        }
    }
    Ok(others.next().is_none())
}
