"""Checks must read the device, even where the file system would answer from the kernel's cache."""

import functools
import os
import re

from harness import mail
from harness.block import IMAGE, BlockDisks, device_bytes, extents_of, own_mounts, run
from harness.case import ClusterCase
from harness.cluster import address
from harness.disk import LOG_BYTES, PAGE_BYTES, Pages
from harness.fuse import Disk, Disks
from harness.mounted import MountedCase
from harness.system import wait_until

PAGES = "db0/pages"
NO_SCRUBBING = {"scrub_mib_per_second": 0}
FAST_SCRUBBING = {"scrub_mib_per_second": 64, "scrub_every_seconds": 1}


class OnOneFileSystem(ClusterCase):
    def setUp(self):
        super().setUp()
        self.mount_disks(self.new_cluster(databases=1, users=1, cache_mib=4))
        self.cluster.start()
        self.cluster.wait_healthy()
        self.node = self.cluster.others(self.cluster.node(self.cluster.databases()[0]["active"]))[0]
        self.node.set_repair(**NO_SCRUBBING)
        self.deliver(20, 200_000)

    def deliver(self, count, size):
        lmtp = self.cluster.living().lmtp()
        for _ in range(count):
            lmtp.deliver(address(0), mail.message(f"mail-{os.urandom(4).hex()}", size))
        self.cluster.checkpoint()

    def assert_says(self, read_path, words):
        paths = [node.get("read_path") for node in self.node.status()["nodes"]]
        self.assertEqual(paths, [read_path] * 3)
        self.assertEqual(len(self.node.await_logged(re.escape(words))), 1)
        self.assertIn(words, self.cluster.command("status").stdout)


class Cached:
    """Pages are lost below the file system, while the kernel has their right bytes in its cache."""

    def lose_pages(self):
        # As a backup would, this brings the whole file into the cache.
        Pages(self.node, 0).all()
        with open(self.disks[self.node].backing / self.device_file, "r+b", buffering=0) as device:
            for number in range(100, 110):
                os.pwrite(device.fileno(), bytes(512), self.place_of(number * PAGE_BYTES))
        return 10

    def await_count(self, counter, least):
        what = lambda: f"{least} {counter}: {self.node.copies()}"
        wait_until(lambda: self.node.count(counter) >= least, what, 30, pause=0.1)

    def test_verify_the_scrubber_and_a_restarted_node_read_the_device(self):
        self.settle()
        lost = self.lose_pages()
        report = self.cluster.verify(0)
        self.assertEqual((report["bad"], report["repaired"]), (lost, lost))

        self.cluster.checkpoint()
        self.settle()
        lost += self.lose_pages()
        self.node.set_repair(**FAST_SCRUBBING)
        self.await_count("pages_repaired", lost)
        self.assert_says(*self.says)

        self.cluster.checkpoint()
        self.node.kill()
        self.settle()
        lost = self.lose_pages()
        self.node.start()
        self.cluster.wait_healthy()
        self.cluster.verify(0)
        self.await_count("pages_repaired", lost)
        self.assert_copies_identical()

    def test_read_back_finds_dropped_writes_before_the_log_is_recycled(self):
        # The file grows ahead by now, so the device can be told where the next pages will lie.
        self.deliver(5, 4_000_000)
        disk = self.disks[self.node]
        while not disk.count("drop"):
            disk.lie("drop", PAGES)
            self.deliver(1, 200_000)
            self.settle()
            disk.heal()
        self.deliver(LOG_BYTES // 4_000_000 + 4, 4_000_000)
        self.await_count("pages_repaired", 1)
        self.cluster.verify(0)
        self.assert_copies_identical()


class JournalledData(Cached, OnOneFileSystem):
    """It accepts O_DIRECT, and ignores it."""

    says = "evicting", "each read first evicts"
    device_file = IMAGE

    def mount_disks(self, cluster):
        self.disks = BlockDisks(self, cluster, "ext4", "data=journal")

    def settle(self):
        """Takes the data out of the file system's journal, and to its place."""
        for step in ("--freeze", "--unfreeze"):
            run("fsfreeze", step, self.node.data)

    def place_of(self, byte):
        extents = extents_of(self.node.data / PAGES)
        return next(start + byte - at for at, start, length in extents if 0 <= byte - at < length)


class JournalledDataUnderLoad(MountedCase):
    def new_disks(self, cluster):
        return BlockDisks(self, cluster, "ext4", "data=journal")

    def test_dropped_writes_are_found_and_all_nodes_lose_power(self):
        def write_and_verify():
            self.disk.aim()
            self.cluster.checkpoint()
            self.verify_all()

        self.lie("drop", "db*/pages", rate=0.5)
        self.await_hits("drop", "db*/pages", 50, write_and_verify)
        self.heal()
        self.verify_all()
        self.assertGreater(self.victim.count("pages_detected"), 0)
        self.recover()
        # The device must have the right bytes by now, or the restarted nodes would find damage.
        self.cut_power(*self.cluster.nodes)
        self.start_nodes(*self.cluster.nodes)
        self.check_history(served_by=self.victim)


class DirectIoRefused(Cached, OnOneFileSystem):
    says = "unconfirmed", "a cache of its own"
    device_file = PAGES

    def mount_disks(self, cluster):
        self.disks = Disks(self, cluster, new_disk=functools.partial(Disk, buffered=True))

    def settle(self):
        """This cache writes through."""

    def place_of(self, byte):
        return byte


class CompressingBtrfs(OnOneFileSystem):
    def mount_disks(self, cluster):
        BlockDisks(self, cluster, "btrfs", "compress-force=zstd")

    def test_verify_reads_compressed_extents_from_the_device(self):
        """Such extents come from buffered writes, as when a data folder is restored."""
        self.node.kill()
        pages = Pages(self.node, 0)
        pages.put(pages.all())
        self.node.start()
        self.cluster.wait_healthy()

        def read_by_verify():
            before = device_bytes(self.node)
            self.assert_copies_identical()
            return (device_bytes(self.node) - before)["disk-read", "read"]

        with open(pages.path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        uncached = read_by_verify()
        pages.all()
        self.assertGreater(read_by_verify(), 0.8 * uncached)
        self.assertEqual(self.node.status()["nodes"][0]["read_path"], "evicting")


class Tmpfs(OnOneFileSystem):
    def mount_disks(self, cluster):
        own_mounts()
        cluster.dir.mkdir()
        run("mount", "-t", "tmpfs", "tmpfs", cluster.dir)
        self.addCleanup(run, "umount", "--lazy", cluster.dir)

    def test_the_operator_is_told_that_no_device_is_checked(self):
        self.assert_says("unconfirmed", "a cache of its own")
        self.assertIn("a cache of its own", self.cluster.command("verify").stdout)


class RealDirectIo:
    def mount_disks(self, cluster):
        BlockDisks(self, cluster, self.file_system)

    def test_verify_goes_through_the_ring_and_nothing_is_said(self):
        Pages(self.node, 0).all()
        before = device_bytes(self.node)
        self.assert_copies_identical()
        self.assertGreater((device_bytes(self.node) - before)["disk-ring", "read"], 3_000_000)
        self.assertEqual({node["read_path"] for node in self.node.status()["nodes"]}, {"direct"})
        self.assertNotIn("direct I/O", self.node.logged() + self.cluster.command("status").stdout)


class Ext4(RealDirectIo, OnOneFileSystem):
    file_system = "ext4"


class Xfs(RealDirectIo, OnOneFileSystem):
    file_system = "xfs"
