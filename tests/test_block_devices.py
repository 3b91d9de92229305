"""Lies and power loss below ext4 and XFS, where nodes do their I/O over io_uring as in production."""

import random
import time
from collections import Counter

from harness.block import BlockDisks, device_bytes
from harness.fuse import COPIES, READ_LIES, WRITE_LIES
from harness.mounted import MountedCase
from harness.system import in_parallel


class BelowTheRing:
    def new_disks(self, cluster):
        self.moved = Counter()
        return BlockDisks(self, cluster, self.file_system)

    def finish(self):
        for way in ("read", "write"):
            total = sum(count for (_, its_way), count in self.moved.items() if its_way == way)
            print(f"{way}s: {total >> 20} MiB, {self.moved['disk-ring', way] / total:.0%} by ring")
        super().finish()

    def assert_through_the_ring(self, node, before, *ways):
        moved = device_bytes(node) - before
        self.moved += moved
        for way in ways:
            self.assertGreater(moved["disk-ring", way], 0, f"no {way} went through io_uring")

    def write_some(self):
        """To both of the victim's roles. It aims anew, since the files grow."""
        self.disk.aim()
        self.load.fill(self.load.cool[:2], 2, 200_000)
        self.cluster.checkpoint()

    def read_cool_mail(self):
        self.assertTrue(all(in_parallel(self.load.read_mailbox, self.load.cool[:6])))

    def assert_found_and_repaired(self, harm, *arguments):
        self.take_roles()
        detected, before = self.victim.count("pages_detected"), device_bytes(self.victim)
        harm(*arguments)
        self.read_cool_mail()
        self.heal()
        self.verify_all()
        self.assertGreater(self.victim.count("pages_detected"), detected, arguments)
        self.assert_through_the_ring(self.victim, before, "read", "write")
        self.recover()
        self.assert_copies_identical()
        # Until `start_nodes` clears its name, a node whose disk keeps lying takes no database back.
        self.load.excuse(self.victim)
        self.victim.kill()
        self.start_nodes(self.victim)
        self.recover()

    def lie_in_pages(self, fault):
        def provoke():
            self.write_some()
            if fault in READ_LIES:
                self.verify_all()

        # Late writes land only when the disk is healed, after the pages have been read.
        options = {"reorder": {"overtaken_by": 100_000}, "misdirect": {"onto": COPIES}}
        self.lie(fault, "db*/pages", rate=0.5, **options.get(fault, {}))
        self.await_hits(fault, "db*/pages", 20, provoke)
        for database in self.load.users:
            self.cluster.verify(database)

    def lose_cache(self):
        self.lie("ignore_sync", COPIES)
        for _ in range(3):
            self.write_some()
        self.disk.lose_cache()
        for name in ("pages", "log", "root"):
            self.assertGreater(self.disk.count("cache_loss", f"db*/{name}"), 0, name)

    def test_each_lie_in_pages_and_a_lost_cache(self):
        for fault in WRITE_LIES + READ_LIES:
            self.assert_found_and_repaired(self.lie_in_pages, fault)
        self.assert_found_and_repaired(self.lose_cache)
        self.finish()

    def test_each_lie_in_all_files_and_then_power_loss(self):
        for fault in (*WRITE_LIES, "ignore_sync"):
            before = device_bytes(self.victim)
            self.lie(fault, COPIES, rate=1.0 if fault == "ignore_sync" else 0.6)
            self.await_hits(fault, "db*/log", 20, self.write_some)
            self.await_hits(fault, "db*/root", 1, self.write_some)
            self.assert_through_the_ring(self.victim, before, "write")
            self.cut_power(self.victim)
            self.heal()
            self.start_nodes(self.victim)
            self.recover()
            self.verify_all()
            self.take_roles()
        self.finish()

    def test_the_device_fails_reads_and_writes(self):
        """A failed log write on the ring may be a failed sync, so it must never be run again."""
        for fault, files in (("write_error", "log"), ("write_error", "pages"), ("read_error", "*")):
            before = device_bytes(self.victim)
            self.load.excuse(self.victim)
            self.lie(fault, f"db*/{files}", rate=0.2)
            self.await_hits(fault, f"db*/{files}", 5, self.disk.aim)
            self.load.wait_for_mail(time.monotonic(), self.others)
            self.heal()
            self.recover()
            self.assert_through_the_ring(self.victim, before, "read", "write")
        self.cut_power(self.victim)
        self.start_nodes(self.victim)
        self.finish()

    def test_all_nodes_lose_power_again_and_again(self):
        """Also while they recover from the last time. Every device is honest, and must seem so."""
        dice = random.Random(1)
        for turn in range(10):
            if turn % 2 == 0:
                self.run_load(0.5)
                for node in self.cluster.nodes:
                    self.assert_through_the_ring(node, Counter(), "write")
            survivors = "none" if turn % 4 < 2 else "random"
            self.cut_power(*self.cluster.nodes, survivors=survivors)
            self.start_nodes(*self.cluster.nodes)
            if turn % 2:
                self.recover()
            time.sleep(dice.uniform(0, 0.5))
        self.assertGreater(sum(disk.count("power_loss", "db*/log") for disk in self.disks), 0)
        self.finish()
        for node in self.cluster.nodes:
            self.assertNotIn("write was lost", node.logged())


class Ext4(BelowTheRing, MountedCase):
    file_system = "ext4"


class Xfs(BelowTheRing, MountedCase):
    file_system = "xfs"
