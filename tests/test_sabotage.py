"""The checks can fail: with one defence broken on purpose, each scenario shows a violation.

Each runs twice, with $CANDOR_SABOTAGE set both times. `Sabotaged` uses the build of
scripts/build-sabotaged ($CANDOR_SABOTAGED names another). `Release` must ignore the variable.

There is no background load: every step waits for the one before, so nothing is left to luck.
Where a second defence would hide the first, the scenario takes it away by a fault that is allowed.
"""

import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path
from unittest import mock

from harness import checker, cluster, history, mail, proofs
from harness.block import BlockDisks, device_bytes
from harness.case import ClusterCase
from harness.client import Interrupted
from harness.disk import LOG_BYTES, PAGE_BYTES, File, Pages, as_in, holding, spoil_pages
from harness.fuse import Disks
from harness.history import Save, Violation
from harness.load import Load
from harness.network_cluster import NetworkCluster
from harness.system import wait_until

BUILT = Path(__file__).parents[1] / "target/sabotaged/release/candor"
SABOTAGED = os.path.abspath(os.environ.get("CANDOR_SABOTAGED") or BUILT)
OPTIONS = {"databases": 1, "users": 1, "faulty_disks": True}
# For something that a sabotaged build does at once, and the release build never.
PATIENCE_SECONDS = 8


def happens(condition):
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not (done := condition()) and time.monotonic() < deadline:
        time.sleep(0.02)
    return done


class Scenarios:
    uses_etcd = True

    def begin(self, sabotage, network=False, fuse=False, file_system=None):
        """Starts one database, with one message in its one mailbox."""
        self.enterContext(mock.patch.dict(os.environ, CANDOR_SABOTAGE=sabotage))
        for module in ("cluster", "network_cluster"):
            self.enterContext(mock.patch(f"harness.{module}.CANDOR", self.binary))
        if network:
            self.cluster = NetworkCluster(self.folder, **OPTIONS)
            self.addCleanup(self.cluster.destroy)
            self.etcd = self.cluster.etcd
        else:
            # The injector would keep the node from using io_uring.
            self.new_cluster(**({"databases": 1, "users": 1} if file_system else OPTIONS))
        self.disks = Disks(self, self.cluster) if fuse else None
        if file_system:
            self.disks = BlockDisks(self, self.cluster, file_system)
        self.cluster.start()
        self.cluster.wait_healthy()
        self.load = Load(self.cluster)
        self.addCleanup(history.save_to, self.folder / "history.jsonl", self.load.history)
        self.active = self.cluster.node(self.cluster.databases()[0]["active"])
        self.second, self.third = self.cluster.others(self.active)
        self.client(self.active).deliver()

    def client(self, node):
        client = self.load.client(self.load.users[0], node)
        client.log_in()
        return client

    def read_through(self, node):
        with contextlib.suppress(Interrupted):
            client = self.client(node)
            for uid, subject, _ in client.list():
                client.fetch(uid, subject)

    def delivery(self, node, size=2000):
        """Goes as far as DATA. The function that it returns sends the rest, in a thread."""
        client = self.client(node)
        client.begin_delivery()
        self.load.excuse(node)
        return lambda: self.load.spawn(client.finish_delivery, size)

    def isolate_active(self):
        self.load.excuse(self.active)
        others = [self.second, self.third, self.etcd]
        return self.cluster.network.partition([self.active], others)

    def await_takeover(self):
        def taken():
            return self.second.status()["databases"][0]["active"] not in (None, self.active.id)

        wait_until(taken, "a passive to take over")

    def flagging(self):
        """Sets a flag. Returns the pages that it changed, as they were, and a way to set another."""
        for node in self.cluster.nodes:
            node.set_repair(scrub_mib_per_second=0)
        client = self.client(self.active)
        uid, subject, _ = client.list()[0]
        before = self.settled_pages()
        client.store(uid, subject, "\\Flagged", True)
        changed = [n for n, image in self.settled_pages().items() if image != before.get(n)]
        self.assertTrue(changed)
        return as_in(before, changed), lambda: client.store(uid, subject, "\\Answered", True)

    def settled_pages(self):
        def same_everywhere():
            self.cluster.checkpoint()
            first, *others = (Pages(node, 0).all() for node in self.cluster.nodes)
            return all(other == first for other in others) and first

        return wait_until(same_everywhere, "identical page files", pause=0.2)

    def checkpoint_through(self, node):
        """Amid a fault, so it may be refused."""
        node.http("POST", "/v1/databases/0/checkpoint", f"Bearer {node.token}")

    def violations(self):
        self.load.stop()
        return checker.check(self.load.history, self.load.outages)

    def test_no_version_check(self):
        self.begin("no-version-check")
        old_pages, _ = self.flagging()
        Pages(self.active, 0).put(old_pages)
        self.active.fault("drop-page-cache")
        self.read_through(self.active)
        self.judge("wrong flags", self.violations())

    def test_no_patch_check(self):
        """Two copies' pages are spoiled, and the only source lags: its patch is whole, but old.

        A source that had lost the write would notice by itself, and send nothing.
        """
        self.begin("no-patch-check", fuse=True)
        reader, victims = self.client(self.active), (self.active, self.third)
        # Or the log would rebuild the pages from nothing.
        for _ in range(LOG_BYTES // 4_000_000 + 4):
            reader.deliver(4_000_000)
        self.cluster.wait_healthy()
        pages, flag_again = self.flagging()
        images = Pages(self.active, 0).get(pages)
        roots = {node: File(node, 0, "root").digest() for node in victims}
        self.disks[self.second].lie("hang_sync")
        flag_again()

        def checkpointed():
            # In a thread, because the call waits for the hung copy too.
            self.load.spawn(self.checkpoint_through, self.active)
            written = all(len(Pages(node, 0).unlike(images)) == len(images) for node in victims)
            return written and all(File(node, 0, "root").digest() != roots[node] for node in victims)

        wait_until(checkpointed, "a checkpoint of the two", pause=0.2)
        spoil_pages(victims, 0, dict.fromkeys(pages, b"?" * PAGE_BYTES))
        reader.list()
        self.assertGreater(self.active.count("pages_detected"), 0)
        self.disks[self.second].heal()
        self.judge("wrong flags", self.violations())

    def test_ack_before_passive(self):
        self.begin("ack-before-passive", network=True)
        finish = self.delivery(self.active)
        cut = self.isolate_active()
        finish().join(PATIENCE_SECONDS)
        self.await_takeover()
        self.assertGreater(cut.packets(), 0)
        self.active.kill()
        self.read_through(self.second)
        self.judge("lost or stale", self.violations())

    def test_ack_before_sync(self):
        """etcd is down, or a noted commit position could expose the loss before any client does."""
        self.begin("ack-before-sync", fuse=True)
        finish = self.delivery(self.active)
        self.etcd.kill()
        for node in self.cluster.nodes:
            # Only the next message is to be at stake. Losing the epoch's start would be noticed.
            subprocess.run(["sync", node.data / "db0", node.data / "db0/log"], check=True)
            # The sabotaged build may not sync at all. The fault that must strike is the power loss.
            with proofs.waived():
                self.disks[node].lie(self.fault_of_twin, "db0/twin")
                self.disks[node].lie("hang_sync", "db0/[!t]*")
        finish().join(PATIENCE_SECONDS)
        self.assertGreater(self.disks.cut_power(*self.cluster.nodes, survivors="none"), 0)
        self.etcd.start()
        for node in self.cluster.nodes:
            self.disks[node].heal()
            node.forget_saved_commits()
            node.start()
        self.cluster.wait_healthy()
        self.read_through(self.second)
        self.judge("lost or stale", self.violations())

    def lose_power_below_the_ring(self, file_system):
        """As above, on a real file system. It flushes the device when it likes, so this has 3 tries."""
        self.begin("no-ring-sync", file_system=file_system)
        # In the log's first lap, many writes need new blocks, and so go to the threads.
        for _ in range(LOG_BYTES // 4_000_000 + 2):
            self.client(self.active).deliver(4_000_000)
        for attempt in range(3):
            self.settled_pages()
            self.etcd.kill()
            for node in self.cluster.nodes:
                # Each sync of these files would flush the device, and the ring's writes with it.
                elsewhere = self.folder / f"stand-in-{node.id}-{attempt}"
                (node.data / "stand-in").mkdir(exist_ok=True)
                (node.data / "stand-in").symlink_to(shutil.move(node.data / "stand-in", elsewhere))
                subprocess.run(["sync", node.data, node.data / "db0/log"], check=True)
            client, before = self.client(self.active), device_bytes(self.active)
            for _ in range(5):
                client.deliver()
            # XFS takes a write from the ring only within a clock tick of the one before.
            for _ in range(2000):
                if (device_bytes(self.active) - before)["disk-ring", "write"]:
                    break
                client.deliver()
                client.deliver()
            self.assertGreater((device_bytes(self.active) - before)["disk-ring", "write"], 0)
            self.disks.cut_power(*self.cluster.nodes, survivors="none", stall_seconds=0)
            self.etcd.start()
            for node in self.cluster.nodes:
                # Or the database would wait, and no client would see the loss.
                (node.data / "stand-in").unlink()
                node.forget_saved_commits()
                node.start()
            self.cluster.wait_healthy()
            self.read_through(self.second)
        self.judge("lost or stale", self.violations())

    def test_no_ring_sync_on_ext4(self):
        self.lose_power_below_the_ring("ext4")

    def test_no_ring_sync_on_xfs(self):
        self.lose_power_below_the_ring("xfs")

    def test_trust_restarted_disk(self):
        """Of the two copies with the message, one is dead and the other's disk goes back.

        etcd is down meanwhile, or the noted commit position would be a second reason to wait.
        """
        self.begin("trust-restarted-disk")
        self.settled_pages()
        self.etcd.kill()
        old_disk = self.active.copy_disk(self.folder / "old-disk")
        self.second.kill()
        self.client(self.active).deliver()
        self.third.kill()
        self.active.kill()
        self.active.replace_disk(old_disk)
        self.etcd.start()
        self.active.start()
        self.second.start()
        if not happens(lambda: self.cluster.databases()[0]["state"] == "online"):
            self.third.start()
            self.cluster.wait_healthy()
        self.read_through(self.second)
        self.judge("lost or stale", self.violations())

    def test_read_without_proof(self):
        self.begin("read-without-proof", network=True)
        reader = self.client(self.active)
        cut = self.isolate_active()
        self.await_takeover()
        self.client(self.second).deliver()
        self.load.spawn(reader.list).join(PATIENCE_SECONDS)
        self.assertGreater(cut.heal(), 0)
        self.judge("lost or stale", self.violations())

    def test_flush_uncommitted(self):
        """The version check keeps the diverged pages from clients, but verify finds them."""
        self.begin("flush-uncommitted", network=True)
        size = 200_000
        finish = self.delivery(self.active, size)
        self.settled_pages()
        self.isolate_active()
        finish()
        wait_until(lambda: isinstance(self.load.history[-1], Save), "the message to be sent")
        message = mail.message(self.load.history[-1].subjects[0], size)

        def flushed():
            self.checkpoint_through(self.active)
            return holding(Pages(self.active, 0).all(), [message])

        happens(flushed)
        self.await_takeover()
        self.active.kill()
        self.assertGreater(self.cluster.network.heal()[0], 0)
        self.active.start()
        self.cluster.wait_healthy()
        self.read_through(self.active)
        found = self.violations()
        try:
            self.assert_copies_identical()
            self.assertEqual(self.active.count("pages_detected"), 0, "an honest disk is accused")
        except AssertionError as error:
            found.append(Violation("copies differ", " ".join(str(error).split())))
        self.judge("copies differ", found)

    def test_retry_without_id(self):
        """The change commits, its answer is lost, and the client's node sends it to the next active."""
        self.begin("retry-without-id", network=True)
        witness = self.client(self.active)
        finish = self.delivery(self.second)
        cut = self.cluster.network.cut_one_way([self.active], [self.second])
        delivering = finish()
        wait_until(lambda: len(witness.list()) > 1, "the message to be committed")
        self.active.kill()
        delivering.join()
        self.assertGreater(cut.heal(), 0)
        self.read_through(self.third)
        self.judge("doubled", self.violations())


class Sabotaged(Scenarios, ClusterCase):
    binary = SABOTAGED
    # A new twin syncs by itself, at any moment. Holding that sync would hold the log's writes.
    fault_of_twin = "ignore_sync"

    def judge(self, kind, violations):
        self.assertIn(kind, [violation.kind for violation in violations], violations)
        print(next(f"caught: {v.kind}: {v.detail}" for v in violations if v.kind == kind))


class Release(Scenarios, ClusterCase):
    binary = cluster.CANDOR
    # Two copies sync only their twins, so a sync that was ignored would count for a commit.
    fault_of_twin = "hang_sync"

    def judge(self, _, violations):
        self.assertEqual(violations, [])
