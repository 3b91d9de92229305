"""Real file systems on block devices that lie and lose power. Nodes use io_uring on these.

    node -> ext4 or XFS -> loop device -> an image file on tests/liarfs

The loop device passes each flush on as a sync of the image, so liarfs is the device's volatile cache.
`BlockDisks` works like `fuse.Disks`. Faults strike only the data blocks of the copies' files, so the
file system itself survives. A power cut strikes everything, and the file system has to recover.

It needs root. The mounts are in a namespace of the test's own, so they and their loop devices go
with its last process, however that ends.
"""

import contextlib
import ctypes
import functools
import os
import struct
import subprocess
import threading
import unittest
from collections import Counter
from pathlib import Path

from .fuse import COPIES, Disk, Disks
from .namespace import TOOL_PATH, call
from .system import wait_until

CLONE_NEWNS = 0x20000
MS_REC_SLAVE = 0x4000 | 0x80000
FS_IOC_FIEMAP = 0xC020660B
FIEMAP_HEADER, FIEMAP_EXTENT = struct.Struct("=QQIII4x"), struct.Struct("=QQQ16xI12x")
# The extent has no place of its own on the device yet, or shares a block with metadata.
FIEMAP_UNPLACED = 0x2 | 0x100
MOST_EXTENTS = 20_000
IMAGE = "image"
IMAGE_BYTES = 16 << 30
MAKERS = {
    "ext4": "mkfs.ext4 -q -b 4096 -N 4096 -J size=32 -E lazy_itable_init=0,lazy_journal_init=1",
    "xfs": "mkfs.xfs -q",
    "btrfs": "mkfs.btrfs -q",
}
# Without lazytime, XFS leaves nearly all writes to the threads, since it must journal a time stamp.
OPTIONS = {"ext4": "defaults", "xfs": "lazytime"}
# These never give a block back while the node runs. A freed block could come to hold metadata.
LASTING_FILES = ("db*/pages", "db*/log", "db*/map-?", "db*/root")
# These lose no data, and so may strike the whole device.
DELAYS = ("slow", "hang", "hang_sync")

_keepers = []


def run(*command, check=True):
    command = [str(word) for word in command]
    result = subprocess.run(command, capture_output=True, text=True, env={"PATH": TOOL_PATH})
    assert result.returncode == 0 or not check, f"{command}: {result.stderr}"
    return result.returncode == 0


def require_root():
    if os.geteuid() != 0:
        raise unittest.SkipTest("loop devices need root")


def own_mounts():
    """Later mounts are seen only by the calling thread, and by what it starts."""
    require_root()
    call("unshare", CLONE_NEWNS)
    call("mount", None, b"/", None, ctypes.c_ulong(MS_REC_SLAVE), None)
    # The last process to leave has to unmount, which may wait for a disk that hangs until the test
    # has ended. So this one leaves after the test.
    _keepers.append(
        subprocess.Popen(
            ["cat"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, start_new_session=True
        )
    )


def make_image(path, file_system):
    with open(path, "wb") as image:
        image.truncate(IMAGE_BYTES)
    run(*MAKERS[file_system].split(), path)


def extents_of(path):
    """Where the file lies on its device: (offset in the file, offset on the device, length)."""
    with open(path, "rb", buffering=0) as file:
        size = os.fstat(file.fileno()).st_size
        request = bytearray(FIEMAP_HEADER.pack(0, max(size, 1), 0, 0, MOST_EXTENTS))
        request += bytes(MOST_EXTENTS * FIEMAP_EXTENT.size)
        # This can wait for a hung device. `fcntl.ioctl` would stop all threads, also the one that heals it.
        buffer = (ctypes.c_char * len(request)).from_buffer(request)
        call("ioctl", file.fileno(), ctypes.c_ulong(FS_IOC_FIEMAP), buffer)
    count = FIEMAP_HEADER.unpack_from(request)[3]
    found = FIEMAP_EXTENT.iter_unpack(request[FIEMAP_HEADER.size :][: count * FIEMAP_EXTENT.size])
    return [
        (offset, start, min(length, size - offset))
        for offset, start, length, flags in found
        if offset < size and not flags & FIEMAP_UNPLACED
    ]


def device_bytes(node):
    """What the node's threads sent to block devices, by (name of the thread, "read" or "write").

    "disk-ring" is io_uring. A request that the file system declines there is not counted.
    """
    totals = Counter()
    for thread in Path(f"/proc/{node.pid}/task").iterdir():
        try:
            name, lines = (thread / "comm").read_text().strip(), (thread / "io").read_text()
        except OSError:
            continue
        figures = dict(line.split(": ") for line in lines.splitlines())
        totals.update({(name, way): int(figures[f"{way}_bytes"]) for way in ("read", "write")})
    return totals


class BlockDisk(Disk):
    def __init__(self, data, backing, log, seed=0, *, file_system, options=None):
        require_root()
        self.data, self.options = data, options or OPTIONS[file_system]
        self.mounted = False
        # Held while files are open for aiming, which would keep the file system from unmounting.
        self.lock = threading.RLock()
        data.mkdir(parents=True, exist_ok=True)
        backing.mkdir(parents=True, exist_ok=True)
        make_image(backing / IMAGE, file_system)
        super().__init__(backing.with_name(f"{backing.name}-device"), backing, log, seed)
        self.reached_at = data

    def mount(self):
        with self.lock:
            run("mount", "-o", f"loop,{self.options}", self.mount_point / IMAGE, self.data)
            self.mounted = True

    def unmount(self):
        """The kernel has a dead node's files open until its ring has been torn down."""
        with self.lock:
            if self.mounted:
                wait_until(lambda: run("umount", self.data, check=False), f"{self.data} to unmount")
            self.mounted = False

    def aim(self):
        """Tells the device where the files lie now. Blocks that they gain later are spared."""
        # Another thread may have cut the power, and then the files cannot be opened.
        with self.lock, contextlib.suppress(OSError):
            paths = [path for pattern in LASTING_FILES for path in self.data.glob(pattern)]
            extents = [
                {"file": str(path.relative_to(self.data)), "start": start, "end": start + length}
                for path in paths
                for _, start, length in extents_of(path)
            ]
            self.request("extents", image=IMAGE, extents=extents)

    def lie(self, fault, files=COPIES, rate=1.0, **options):
        if fault in DELAYS:
            return super().lie(fault, IMAGE, rate, **options)
        files = COPIES if files == "*" else files
        assert files.startswith("db"), "the file system's own blocks must be spared"
        self.aim()
        super().lie(fault, files, rate, **options)

    def rot(self, files=COPIES, bits=1):
        self.aim()
        super().rot(files, bits)

    def lose_cache(self, files=COPIES, survivors="none"):
        super().lose_cache(files, survivors)

    def power_on(self, aim=True):
        """The node must be dead. The file system forgets all that it had in memory, as in a reboot."""
        with self.lock:
            self.unmount()
            super().power_on()
            self.request("extents", image=IMAGE, extents=[])
            self.mount()
            if aim:
                self.aim()

    @contextlib.contextmanager
    def taken_out(self):
        """Lets a test delete files. No lie strikes meanwhile, and none is left waiting to land."""
        with self.lock:
            self.power_off()
            self.power_on(aim=False)
            yield self.data
            run("sync", "--file-system", self.data)
            self.aim()

    def close(self):
        try:
            self.unmount()
        finally:
            super().close()


class BlockDisks(Disks):
    def __init__(self, case, cluster, file_system, options=None, seed=0):
        new_disk = functools.partial(BlockDisk, file_system=file_system, options=options)
        super().__init__(case, cluster, seed, new_disk)
        # Only now: liarfs must stay outside, or its own end could wait for it to answer.
        own_mounts()
        for disk in self:
            disk.mount()

    def cut_power(self, *nodes, **options):
        # So that the ledger can tell whose writes were lost.
        for node in nodes:
            self[node].aim()
        return super().cut_power(*nodes, **options)
