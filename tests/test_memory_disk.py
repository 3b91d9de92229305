"""A test's disk in memory must not spare Candor any of the code that it runs on a real disk."""

from harness import mail
from harness.block import device_bytes
from harness.case import ClusterCase
from harness.cluster import address


class MemoryDisk(ClusterCase):
    def test_nodes_use_direct_io_and_io_uring_and_have_room(self):
        if not self.folder.is_mount():
            self.skipTest("this run has no disks in memory")
        cluster = self.start()
        session = cluster.living().lmtp()
        for number in range(60):
            session.deliver(address(number), mail.message(f"number {number}", 100_000))
        cluster.checkpoint()
        self.assert_copies_identical()
        for status in cluster.living().status()["nodes"]:
            self.assertEqual((status["read_path"], status["disk"]["fullness"]), ("direct", "normal"))
        for node in cluster.nodes:
            moved = device_bytes(node)
            self.assertGreater(min(moved["disk-ring", "read"], moved["disk-ring", "write"]), 0, moved)
