"""A file system of its own for one job: ext4, on a loop device whose image is in memory.

It is a real file system on a block device, so Candor uses direct I/O and io_uring as it does on a disk.
On a plain tmpfs it would use neither. The mounts are in a namespace of their own, so the kernel frees them,
the loop device and the memory when the job's last process ends, however it ends.

Run as a program, it tells by its exit code whether this machine can make one.
"""

import ctypes
import os
import subprocess
import sys
import tempfile
from pathlib import Path

# What the job sees. Only the blocks that it has written, and not yet freed, take memory.
SIZE_BYTES = 64 << 30
CLONE_NEWNS = 0x00020000
BYTES_PER_BLOCK = 512
TOOL_PATH = os.environ["PATH"] + ":/usr/sbin:/sbin"
# Without a journal, a deleted file gives its memory back at once.
MAKE = "mkfs.ext4 -q -b 4096 -m 0 -N 1000000 -O ^has_journal,^resize_inode,sparse_super2 -E nodiscard,lazy_itable_init"


def run(*command: str | Path) -> None:
    subprocess.run(command, check=True, env={"PATH": TOOL_PATH}, stdout=subprocess.DEVNULL)


class MemoryDisk:
    def __init__(self, folder: Path) -> None:
        """Mounts it over `folder`, for this process and those that it starts."""
        self.folder = folder
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS):
            raise OSError(ctypes.get_errno(), "cannot make a mount namespace")
        run("mount", "--make-rslave", "/")
        self.covered_folder = os.open(folder, os.O_RDONLY)
        run("mount", "-t", "tmpfs", "-o", f"size={SIZE_BYTES}", "tmpfs", folder)
        image = folder / "image"
        self.image = os.open(image, os.O_RDWR | os.O_CREAT)
        os.ftruncate(self.image, SIZE_BYTES)
        run(*MAKE.split(), image)
        run("mount", "-t", "ext4", "-o", "loop,discard,noinit_itable", image, folder)
        (folder / "lost+found").rmdir()

    def used_bytes(self) -> int:
        return os.fstat(self.image).st_blocks * BYTES_PER_BLOCK

    def keep_files(self) -> None:
        """Copies them to the folder below the mount, where they outlast the job."""
        target = f"/proc/{os.getpid()}/fd/{self.covered_folder}/"
        subprocess.run(["cp", "-a", "--one-file-system", "--sparse=always", f"{self.folder}/.", target], check=False)


def is_possible() -> bool:
    """It takes root, loop devices and `mkfs.ext4`, and a container may lack any of them."""
    with tempfile.TemporaryDirectory(prefix="candor-probe-") as folder:
        return subprocess.run([sys.executable, "-I", __file__, folder], capture_output=True).returncode == 0


if __name__ == "__main__":
    MemoryDisk(Path(sys.argv[1]))
