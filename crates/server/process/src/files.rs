//! Small files that hold secrets, and locks on folders.

use std::fs::{File, Metadata, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use tempfile::NamedTempFile;

/// A process that was just killed holds its locks and ports until the kernel has torn it down.
pub const PREDECESSOR_PATIENCE: Duration = Duration::from_secs(2);

/// Equal only for the same `detail` and the same inode, on the same kernel since its boot. Random
/// where that cannot be told, which costs a challenge at each start.
pub fn inode_key(inode: &Path, detail: &str) -> u64 {
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id");
    let (Ok(boot), Ok(inode)) = (boot, std::fs::metadata(inode)) else {
        return u64::from_le_bytes(crate::random_bytes());
    };
    let hash = blake3::hash(format!("{boot} {} {} {detail}", inode.dev(), inode.ino()).as_bytes());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"))
}

/// Readers see the old text or the new, and only the owner may read it.
pub fn replace_private(path: &Path, text: &str) -> io::Result<()> {
    draft(path, text)?.persist(path)?;
    File::open(folder_of(path))?.sync_all()
}

/// Like [`replace_private`], but fails if the file exists.
pub fn create_private(path: &Path, text: &str) -> io::Result<()> {
    draft(path, text)?.persist_noclobber(path)?;
    File::open(folder_of(path))?.sync_all()
}

/// For a folder to which anybody may write. It refuses another user's file.
pub fn read_own(path: &Path) -> io::Result<String> {
    let is_own = |it: Metadata| it.is_file() && it.uid() == rustix::process::geteuid().as_raw();
    match is_own(std::fs::symlink_metadata(path)?) {
        true => std::fs::read_to_string(path),
        false => Err(io::ErrorKind::PermissionDenied.into()),
    }
}

/// Temporary files are born with mode 0600.
fn draft(path: &Path, text: &str) -> io::Result<NamedTempFile> {
    let mut file = NamedTempFile::new_in(folder_of(path))?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    Ok(file)
}

fn folder_of(path: &Path) -> &Path {
    (path.parent())
        .filter(|parent| !parent.as_os_str().is_empty())
        .unwrap_or(Path::new("."))
}

/// Names a file or folder on this kernel, for as long as something holds it open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Inode {
    device: u64,
    number: u64,
}

impl Inode {
    pub fn of(metadata: &Metadata) -> Self {
        Self {
            device: metadata.dev(),
            number: metadata.ino(),
        }
    }
}

/// Held until it is dropped or the process ends, however it ends.
#[derive(Debug)]
pub struct FolderLock {
    _folder: File,
    pub inode: Inode,
}

impl FolderLock {
    /// Creates the folder if need be. `None` means that somebody else holds it.
    ///
    /// The lock is on the folder itself, so no file can be deleted or restored from under it.
    pub fn take(path: &Path) -> io::Result<Option<Self>> {
        std::fs::create_dir_all(path)?;
        let folder = File::open(path)?;
        let inode = Inode::of(&folder.metadata()?);
        let deadline = Instant::now() + PREDECESSOR_PATIENCE;
        loop {
            match folder.try_lock() {
                Ok(()) => {
                    return Ok(Some(Self {
                        _folder: folder,
                        inode,
                    }));
                }
                Err(TryLockError::Error(error)) => return Err(error),
                Err(TryLockError::WouldBlock) if Instant::now() > deadline => return Ok(None),
                Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(10)),
            }
        }
    }
}

/// All that this process creates from now on is for its owner alone.
pub fn create_privately() {
    rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
}
