//! A copy's log has two names. A tool that copies a file and renames the copy over it, or a
//! restore of single files, leaves two files under them. Their records say which is the log.

use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use candor_disk::{BLOCK_BYTES, DiskError, FileId, FileKind, OTHER_LOG_NAMES, Operation};
use candor_replica::Contents;
use candor_store::Config;

use super::reading::read_contents_with;
use super::{SetAside, sync};

impl SetAside {
    /// For a copy that is about to open. The file whose records reach further gets both names. The
    /// other is set aside, unless it has no record that the first lacks.
    pub fn choose_log(&self, config: Config) -> Result<(), DiskError> {
        let (database, kind) = (config.database, FileKind::Log);
        (OTHER_LOG_NAMES.into_iter())
            .try_for_each(|it| self.compare_log_with(it, config))
            .map_err(|error| DiskError::new(FileId { database, kind }, Operation::Open, error))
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
        // The twin would make up for what either lacks, and so hide which has more.
        let config = Config {
            has_twin: false,
            ..config
        };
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
            (Contents::Log(_, kept), Contents::Log(_, other)) => {
                kept.includes(other) && kept.has_islands_of(other)
            }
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
