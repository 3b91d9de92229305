//! Where a server's files lie during a run.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};
use tempfile::TempDir;

/// Dropping it deletes all that is in it.
pub struct Folder {
    dir: TempDir,
    is_mounted: bool,
}

impl Folder {
    pub fn new_in(parent: &Path) -> anyhow::Result<Self> {
        Ok(Self {
            dir: TempDir::with_prefix_in("candor-bench-", parent)?,
            is_mounted: false,
        })
    }

    pub fn path(&self) -> &Path {
        self.dir.path()
    }

    /// Gives the folder a device of its own, whose counters no other program adds to. Its ext4 has no
    /// journal, so each sync is one flush of that device, whether it came by a call or over io_uring.
    pub fn mount_own_disk(&mut self, bytes: u64) -> anyhow::Result<()> {
        let image = self.path().with_extension("img");
        File::create_new(&image)?.set_len(bytes)?;
        let mut make = Command::new("mkfs.ext4");
        make.args(["-q", "-m", "0", "-O", "^has_journal"])
            .arg(&image);
        let mut mount = Command::new("mount");
        mount.args(["-o", "loop"]).arg(&image).arg(self.path());
        let mounted = run(make).and_then(|()| run(mount));
        self.is_mounted = mounted.is_ok();
        // The device keeps the image until it is unmounted.
        fs::remove_file(image)?;
        mounted.context("a disk of its own takes root, loop devices and mkfs.ext4")
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        if self.is_mounted {
            // The server's processes have been killed, but may still have their files open.
            _ = Command::new("umount")
                .arg("--lazy")
                .arg(self.path())
                .status();
        }
    }
}

fn run(mut command: Command) -> anyhow::Result<()> {
    let status = command
        .status()
        .with_context(|| format!("cannot run {command:?}"))?;
    ensure!(status.success(), "{command:?} failed: {status}");
    Ok(())
}
