"""The FUSE disk and the block devices on it do what they say, so that the tests on them can fail."""

import contextlib
import errno
import mmap
import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

from harness import proofs
from harness.block import IMAGE, BlockDisk, own_mounts, run
from harness.case import ClusterCase
from harness.disk import PAGE_BYTES
from harness.fuse import WRITE_LIES, Disk
from harness.system import wait_until

OLD, NEW = b"o" * PAGE_BYTES, b"n" * PAGE_BYTES
PAGES = 40


class LiarFs(ClusterCase):
    def setUp(self):
        super().setUp()
        self.root = self.folder / "mounted"
        self.disk = Disk(self.root, self.folder / "backing", self.folder / "disk.log")
        self.addCleanup(self.disk.close)
        # These tests look at what each fault does to the files.
        self.addCleanup(proofs.forget_all)
        for name in ("a", "b"):
            self.fill(name, OLD)
        self.sync("")

    @contextlib.contextmanager
    def opened(self, name, flags=os.O_RDWR | os.O_CREAT):
        file = os.open(self.root / name, flags)
        try:
            yield file
        finally:
            os.close(file)

    def sync(self, name):
        with self.opened(name, os.O_RDONLY) as file:
            os.fsync(file)

    def fill(self, name, page, flags=os.O_DSYNC):
        with self.opened(name, os.O_RDWR | os.O_CREAT | flags) as file:
            for number in range(PAGES):
                os.pwrite(file, page, number * PAGE_BYTES)

    def pages(self, name):
        data = (self.root / name).read_bytes()
        return [data[at : at + PAGE_BYTES] for at in range(0, len(data), PAGE_BYTES)]

    def cycle_power(self, survivors):
        self.disk.power_off(survivors)
        self.disk.power_on()

    def assert_fails(self, number, function, *arguments):
        with self.assertRaises(OSError) as caught:
            function(*arguments)
        self.assertEqual(caught.exception.errno, number)

    def test_lies_hit_only_their_files_and_count_only_if_they_change_something(self):
        for lie in WRITE_LIES:
            self.disk.lie(lie, "a", rate=0.5)
            if lie != "flip_write":
                self.fill("a", OLD)
            self.assertEqual(self.disk.count(lie), 0)
            self.fill("b", NEW)
            self.fill("a", NEW)
            self.assertNotEqual(self.pages("a"), [NEW] * PAGES, lie)
            self.assertEqual(self.pages("b"), [NEW] * PAGES)
            self.assertEqual(list(self.disk.ledger()[lie]), ["a"])
            self.disk.heal()
            self.assertEqual(self.pages("a") == [NEW] * PAGES, lie == "reorder")
            self.fill("a", OLD)

        self.disk.lie("misdirect", "a", onto="b", limit=1)
        self.fill("a", bytes(PAGE_BYTES))
        self.assertEqual(self.pages("a").count(OLD), 1)
        self.assertEqual(self.pages("b").count(bytes(PAGE_BYTES)), 1)

    def test_reads_lie_once_and_rot_stays(self):
        self.disk.lie("stale_read")
        self.fill("a", NEW)
        self.assertEqual([self.pages("a"), self.pages("a")], [[OLD] * PAGES, [NEW] * PAGES])
        self.disk.lie("flip_read", limit=1)
        self.assertEqual([self.pages("a").count(NEW) for _ in "12"], [PAGES - 1, PAGES])
        self.disk.rot("a")
        self.assertEqual([self.pages("a").count(NEW) for _ in "12"], [PAGES - 1] * 2)

    def test_power_loss_takes_only_what_was_not_synced(self):
        self.fill("a", NEW, flags=0)
        self.fill("b", NEW, flags=0)
        self.sync("b")
        self.cycle_power("random")
        pages = self.pages("a")
        self.assertLess({OLD, NEW}, set(pages))
        self.assertEqual(self.disk.ledger(), {"power_loss": {"a": PAGES - pages.count(NEW)}})
        self.assertEqual(self.pages("b"), [NEW] * PAGES)

        os.truncate(self.root / "b", 0)
        self.fill("c", OLD)
        os.rename(self.root / "c", self.root / "a")
        self.cycle_power("none")
        self.assertEqual(sorted(os.listdir(self.root)), ["a", "b"])
        self.assertEqual([self.pages("a"), self.pages("b")], [pages, [NEW] * PAGES])

        os.rename(self.root / "b", self.root / "a")
        self.sync("")
        self.cycle_power("none")
        self.assertEqual([os.listdir(self.root), self.pages("a")], [["a"], [NEW] * PAGES])

    def test_a_volatile_cache_loses_synced_writes(self):
        self.disk.lie("ignore_sync")
        self.fill("a", NEW)
        self.assertEqual(self.pages("a"), [NEW] * PAGES)
        self.disk.lose_cache()
        self.assertEqual(self.pages("a"), [OLD] * PAGES)

    def test_errors_a_full_disk_and_a_hang(self):
        self.disk.lie("full")
        self.fill("a", NEW)
        self.assert_fails(errno.ENOSPC, self.fill, "c", NEW)
        with self.opened("a") as file:
            self.assert_fails(errno.ENOSPC, os.pwrite, file, NEW, PAGES * PAGE_BYTES)
            for fault, number, *call in (
                ("full_on_overwrite", errno.ENOSPC, os.pwrite, file, NEW, 0),
                ("write_error", errno.EIO, os.pwrite, file, NEW, 0),
                ("read_error", errno.EIO, os.pread, file, 1, 0),
                ("sync_error", errno.EIO, os.fsync, file),
            ):
                self.disk.lie(fault)
                self.assert_fails(number, *call)
                self.disk.heal()

        self.disk.lie("hang")
        writer = threading.Thread(target=self.fill, args=("a", OLD), daemon=True)
        writer.start()
        self.disk.await_count("hang")
        writer.join(0.5)
        self.assertTrue(writer.is_alive())
        self.disk.heal()
        writer.join(60)
        self.assertEqual(self.pages("a"), [OLD] * PAGES)

    def test_the_mount_goes_when_its_test_is_killed(self):
        orphan = self.folder / "orphan"
        script = f"""if True:
            import os, pathlib, shutil, harness.fuse
            folder = pathlib.Path({str(orphan)!r})
            disk = harness.fuse.Disk(folder / "mounted", folder / "backing", folder / "log")
            assert os.path.ismount(folder / "mounted")
            shutil.rmtree(disk.socket.parent)
            os.killpg(0, 9)"""
        command = [sys.executable, "-c", script]
        result = subprocess.run(command, cwd=Path(__file__).parent, process_group=0)
        self.assertEqual(result.returncode, -signal.SIGKILL)
        wait_until(lambda: str(orphan) not in Path("/proc/mounts").read_text(), "the unmount")


class BlockDevice:
    def setUp(self):
        super().setUp()
        self.root, log = self.folder / "mounted", self.folder / "disk.log"
        self.disk = BlockDisk(self.root, self.folder / "backing", log, file_system=self.file_system)
        self.addCleanup(self.disk.close)
        own_mounts()
        self.disk.mount()
        (self.root / "db0").mkdir()
        for name in ("pages", "log"):
            self.fill(name, OLD, os.O_SYNC)

    def fill(self, name, page, flags):
        file = os.open(self.root / "db0" / name, os.O_RDWR | os.O_CREAT | os.O_DIRECT | flags)
        with mmap.mmap(-1, PAGE_BYTES) as aligned:
            aligned.write(page)
            for number in range(PAGES):
                os.pwrite(file, aligned, number * PAGE_BYTES)
        os.close(file)

    def after_power_loss(self):
        self.disk.power_off("none")
        self.disk.power_on()
        return [(self.root / "db0" / name).read_bytes() for name in ("pages", "log")]

    def test_power_loss_takes_only_what_was_not_flushed(self):
        self.fill("log", NEW, os.O_DSYNC)
        # It only keeps a flush from coming in between.
        with proofs.waived():
            self.disk.lie("hang_sync")
        self.fill("pages", NEW, 0)
        self.disk.power_off("none")
        self.disk.heal()
        self.assertEqual(self.after_power_loss(), [OLD * PAGES, NEW * PAGES])

    def test_lies_spare_other_files_and_the_file_system(self):
        for fault in (*WRITE_LIES, "ignore_sync"):
            self.fill("pages", OLD, os.O_SYNC)
            self.disk.lie(fault, "db0/pages", overtaken_by=100_000)
            for name in ("pages", "log", fault):
                self.fill(name, NEW, os.O_SYNC)
            pages, log = self.after_power_loss()
            self.disk.heal()
            self.assertTrue(pages != NEW * PAGES, fault)
            self.assertEqual([log, (self.root / "db0" / fault).read_bytes()], [NEW * PAGES] * 2)
            self.assertEqual(list(self.disk.ledger()[fault]), ["db0/pages"])
        self.disk.unmount()
        run(*self.check, self.disk.backing / IMAGE)

    def test_the_loop_device_goes_when_its_test_is_killed_while_it_hangs(self):
        orphan = self.folder / "orphan"
        script = f"""if True:
            import os, pathlib, shutil
            from harness.block import BlockDisk, own_mounts
            folder = pathlib.Path({str(orphan)!r})
            places = (folder / name for name in ("mounted", "backing", "log"))
            disk = BlockDisk(*places, file_system={self.file_system!r})
            own_mounts()
            disk.mount()
            (disk.data / "file").write_text("unsynced")
            device = os.stat(disk.data).st_dev
            about = pathlib.Path(f"/sys/dev/block/{{os.major(device)}}:{{os.minor(device)}}")
            print(about, (about / "diskseq").read_text(), flush=True)
            disk.lie("hang_sync")
            shutil.rmtree(disk.socket.parent)
            os.killpg(0, 9)"""
        options = {"cwd": Path(__file__).parent, "process_group": 0, "timeout": 60, "text": True}
        result = subprocess.run([sys.executable, "-c", script], stdout=subprocess.PIPE, **options)
        self.assertEqual(result.returncode, -signal.SIGKILL)
        about, sequence = result.stdout.split()
        # This number changes when the device lets go of its image.
        wait_until(lambda: Path(about, "diskseq").read_text().strip() != sequence, "the device")
        wait_until(lambda: str(orphan) not in Path("/proc/mounts").read_text(), "the unmount")


class Ext4(BlockDevice, ClusterCase):
    file_system, check = "ext4", ["e2fsck", "-fn"]


class Xfs(BlockDevice, ClusterCase):
    file_system, check = "xfs", ["xfs_repair", "-nf"]
