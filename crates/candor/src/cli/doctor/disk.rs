//! Tries each data folder with a nameless file, which leaves nothing behind.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use candor_disk::ReadPath;
use candor_store::PAGE_BYTES;

use super::{Report, Verdict};

const TIMED_SYNCS: usize = 9;
/// Each delivery waits for one, and is to take 25 ms at p99.
const SLOW_SYNC: Duration = Duration::from_millis(10);
const LITTLE_ROOM: ByteSize = ByteSize::gib(4);

pub fn check(data_dir: &Path, allows_unconfirmed: bool, report: &mut Report) {
    for folder in std::iter::once(data_dir.to_owned()).chain(disks_in(data_dir)) {
        if let Err(error) = check_folder(&folder, allows_unconfirmed, report) {
            let text = format!("cannot write to {}: {error}", folder.display());
            report.add("disk", Verdict::Failed(text));
        }
    }
}

fn disks_in(data_dir: &Path) -> Vec<PathBuf> {
    let numbered = |entry: std::fs::DirEntry| {
        let name = entry.file_name();
        let number: u32 = name.to_str()?.strip_prefix("disk")?.parse().ok()?;
        Some((number, entry.path()))
    };
    let entries = std::fs::read_dir(data_dir).into_iter().flatten().flatten();
    let mut disks = Vec::from_iter(entries.filter_map(numbered));
    disks.sort();
    disks.into_iter().map(|(_, path)| path).collect()
}

fn check_folder(folder: &Path, allows_unconfirmed: bool, report: &mut Report) -> io::Result<()> {
    let (name, absolute) = (folder.display(), std::path::absolute(folder)?);
    // The node makes a missing folder. A link that leads nowhere is not missing, but broken.
    let existing = (absolute.ancestors()).find(|it| it.symlink_metadata().is_ok());
    let file = tempfile::tempfile_in(existing.unwrap_or(folder))?;

    let reads = ReadPath::of(Path::new(&format!("/proc/self/fd/{}", file.as_raw_fd())))?;
    let verdict = match reads.warning() {
        None => Verdict::Fine(format!("{name}: reads reach the device")),
        Some(text) if reads == ReadPath::Unconfirmed && !allows_unconfirmed => {
            Verdict::Failed(format!("{name}: {text}"))
        }
        Some(text) => Verdict::Warning(format!("{name}: {text}")),
    };
    report.add("disk", verdict);

    let space = rustix::fs::fstatvfs(&file)?;
    let free = ByteSize(space.f_bavail * space.f_frsize);
    let verdict = match free < LITTLE_ROOM {
        true => Verdict::Warning(format!("{name}: only {free} are free")),
        false => Verdict::Fine(format!("{name}: {free} are free")),
    };
    report.add("disk", verdict);

    let sync = median_sync(&file)?;
    let text = format!("{name}: a synced write takes {sync:.1?}");
    let verdict = match sync > SLOW_SYNC {
        true => Verdict::Warning(format!("{text}, and each delivery waits for one")),
        false => Verdict::Fine(text),
    };
    report.add("disk", verdict);
    Ok(())
}

fn median_sync(file: &File) -> io::Result<Duration> {
    let mut times = [Duration::ZERO; TIMED_SYNCS];
    for time in &mut times {
        let start = Instant::now();
        file.write_all_at(&[1; PAGE_BYTES], 0)?;
        file.sync_data()?;
        *time = start.elapsed();
    }
    times.sort();
    Ok(times[TIMED_SYNCS / 2])
}
