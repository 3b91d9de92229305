//! Keeps a node off file systems where a read does not show what the device holds.
//!
//! A copy gives up a page's log once it has read the page back (I9). If a cache answers that read, a
//! lost write is found only when nothing is left to repair it from.

use std::path::{Path, PathBuf};

use candor_disk::{DatabaseId, FileId, FileKind, ReadPath};

/// A copy's folder can be a mount point or a link, so each is looked at. A file that cannot be
/// opened is left for its copy to report.
pub(crate) fn require_confirmed(
    data_folder: &Path,
    databases: impl Iterator<Item = DatabaseId>,
) -> anyhow::Result<()> {
    let kind = FileKind::Pages;
    let pages = databases.map(|database| FileId { database, kind }.to_string());
    let mut files = (["owner".to_owned()].into_iter().chain(pages)).map(|it| data_folder.join(it));
    let is_unconfirmed = |file: &PathBuf| matches!(ReadPath::of(file), Ok(ReadPath::Unconfirmed));
    let Some(file) = files.find(is_unconfirmed) else {
        return Ok(());
    };
    anyhow::bail!(
        "{} is on a file system that may answer reads from a cache of its own, as ZFS, NFS, FUSE \
         and tmpfs do. Lost writes could then go unseen until their log is gone. No mail was \
         changed. Put `data_dir` on XFS or ext4, or accept the risk with \
         `allow_unconfirmed_reads = true` at the top of this node's config",
        file.display()
    )
}
