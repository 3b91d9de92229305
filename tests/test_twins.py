"""The second file that has each log's bytes."""

import os

from harness import mail, small_disks
from harness.case import ClusterCase
from harness.cluster import Node, address
from harness.disk import LOG_BYTES
from harness.system import in_parallel, wait_until

USER = address(0)


class Twins(ClusterCase):
    def test_logs_that_are_cut_in_their_second_lap_outlast_a_crash(self) -> None:
        """Only overwrites go through io_uring."""
        self.start(databases=1, users=1).wait_healthy()
        lmtp = self.cluster.living().lmtp()
        count = LOG_BYTES // 3_000_000 + 2
        for number in range(count):
            lmtp.deliver(USER, mail.message(number, 4_000_000))
        self.cluster.checkpoint()
        last = mail.message("the last", 60_000)
        lmtp.deliver(USER, last)
        for node in self.cluster.nodes:
            node.pause()
        for node in self.cluster.nodes:
            os.truncate(node.data / "db0/log", 100)
            node.kill()
        in_parallel(Node.start, self.cluster.nodes)
        self.cluster.wait_healthy()
        bodies = self.cluster.living().imap(USER).bodies()
        self.assertEqual(len(bodies), count + 1)
        self.assertEqual(mail.without_trace(bodies[max(bodies)]), last)

    def test_logs_that_are_overwritten_with_older_ones_outlast_a_crash(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        logs = [node.data / "db0/log" for node in self.cluster.nodes]
        # As in a later lap, no hole follows the older log's end.
        older = [log.read_bytes() + b"x" * 200_000 for log in logs]
        self.cluster.living().lmtp().deliver(USER, mail.message("the last", 60_000))
        for step in (Node.pause, Node.kill):
            in_parallel(step, self.cluster.nodes)
        for log, content in zip(logs, older, strict=True):
            log.write_bytes(content)
        in_parallel(Node.start, self.cluster.nodes)
        self.cluster.wait_healthy()
        self.assertEqual(len(self.cluster.living().imap(USER).bodies()), 1)

    def test_they_give_their_room_to_a_disk_that_fills_and_come_back(self) -> None:
        small_disks.mount(self, self.new_cluster(databases=1, users=1), [2048])
        self.cluster.start()
        self.cluster.wait_healthy()
        node = self.cluster.node(1)
        twin = node.data / "db0/twin"
        os.truncate(node.data / "db0/log", 0)
        node.lmtp().deliver(USER, mail.message("after a truncation", 1000))
        self.assertTrue(twin.exists())
        small_disks.run("mount", "-o", "remount,size=300m", node.data)
        wait_until(lambda: not twin.exists(), "the twin to go")
        small_disks.run("mount", "-o", "remount,size=2048m", node.data)
        lmtp = node.lmtp()

        def is_back() -> bool:
            lmtp.deliver(USER, mail.message("more", 1000))
            return twin.exists()

        wait_until(is_back, "a new twin", 60, pause=0.5)
