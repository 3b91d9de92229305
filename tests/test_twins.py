"""The second file that has each log's bytes."""

import os
from pathlib import Path

from harness import mail, small_disks
from harness.case import ClusterCase
from harness.cluster import Node, address
from harness.disk import LOG_BYTES
from harness.system import in_parallel, wait_until

USER = address(0)


def held_bytes(twin: Path) -> int:
    """A twin that is being made anew is absent for a moment."""
    try:
        return twin.stat().st_blocks * 512
    except FileNotFoundError:
        return 0


class Twins(ClusterCase):
    def test_logs_that_are_cut_in_their_second_lap_outlast_a_crash(self) -> None:
        """Only overwrites go through io_uring."""
        self.start(databases=1, users=1).wait_healthy()
        self.cut_in_the_second_lap()

    def test_so_do_logs_on_disks_too_small_for_two_rings(self) -> None:
        small_disks.mount(self, self.new_cluster(databases=1, users=1), [200] * 3)
        self.cluster.start()
        self.cluster.wait_healthy()
        self.cut_in_the_second_lap()

    def cut_in_the_second_lap(self) -> None:
        lmtp = self.cluster.living().lmtp()
        count = LOG_BYTES // 3_000_000 + 2
        for number in range(count):
            lmtp.deliver(USER, mail.message(number, 4_000_000))
        self.cluster.checkpoint()
        self.assert_mail_outlasts_cut_logs(count)

    def assert_mail_outlasts_cut_logs(self, count: int) -> None:
        """That is `count` earlier messages, and a new one."""
        last = mail.message("the last", 60_000)
        self.cluster.living().lmtp().deliver(USER, last)
        for node in self.cluster.nodes:
            node.pause()
        for node in self.cluster.nodes:
            os.truncate(node.data / "db0/log", 100)
            node.kill()
            node.empty_stand_in()
        in_parallel(Node.start, self.cluster.nodes)
        self.cluster.wait_healthy()
        bodies = self.cluster.living().imap(USER).bodies()
        self.assertEqual(len(bodies), count + 1)
        self.assertEqual(mail.without_trace(bodies[max(bodies)]), last)

    def test_logs_that_are_overwritten_with_older_ones_outlast_a_crash(self) -> None:
        self.overwrite_with_older_logs(keeps_times=False)

    def test_so_do_those_that_get_their_old_times_back(self) -> None:
        self.overwrite_with_older_logs(keeps_times=True)

    def test_a_twin_that_is_ahead_brings_no_stale_block_into_the_log(self) -> None:
        self.start(databases=1, users=1).wait_healthy()
        node = self.cluster.node(self.cluster.databases()[0]["active"])
        log, twin = node.data / "db0/log", node.data / "db0/twin"
        node.lmtp().deliver(USER, mail.message("the first", 200_000))
        self.cluster.checkpoint()
        older = log.read_bytes()
        node.lmtp().deliver(USER, mail.message("the last", 60_000))
        node.kill()
        log.write_bytes(older + b"x" * 200_000)
        with open(twin, "r+b") as file:
            file.seek(50_000)
            file.write(b"stale")
        node.start()
        wait_until(lambda: "twin has supplied" in node.logged(), "the twin's records")
        self.cluster.wait_healthy()
        self.assertEqual(self.cluster.verify(0)["findings"], [])
        self.assertNotIn("is damaged", node.logged())

    def overwrite_with_older_logs(self, keeps_times: bool) -> None:
        self.start(databases=1, users=1).wait_healthy()
        logs = [node.data / "db0/log" for node in self.cluster.nodes]
        # As in a later lap, no hole follows the older log's end.
        older = [log.read_bytes() + b"x" * 200_000 for log in logs]
        self.cluster.living().lmtp().deliver(USER, mail.message("the last", 60_000))
        for step in (Node.pause, Node.kill, Node.empty_stand_in):
            in_parallel(step, self.cluster.nodes)
        for log, content in zip(logs, older, strict=True):
            log.write_bytes(content)
            if keeps_times:
                os.utime(log, (log.stat().st_mtime - 3600,) * 2)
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
        for number in range(8):
            node.lmtp().deliver(USER, mail.message(number, 4_000_000))
        self.assertGreater(held_bytes(twin), 20 << 20)
        small_disks.run("mount", "-o", "remount,size=300m", node.data)
        wait_until(lambda: 0 < held_bytes(twin) <= 12 << 20, "the twin to shrink")
        small_disks.run("mount", "-o", "remount,size=2048m", node.data)
        wait_until(lambda: held_bytes(twin) >= LOG_BYTES, "the twin to grow again")
        self.assert_mail_outlasts_cut_logs(9)

    def test_a_twin_has_its_blocks_before_they_are_written(self) -> None:
        small_disks.mount(self, self.new_cluster(databases=1, users=1), [200] * 3)
        self.cluster.start()
        self.cluster.wait_healthy()
        for node in self.cluster.nodes:
            twin = node.data / "db0/twin"
            wait_until(lambda twin=twin: held_bytes(twin) >= 4 << 20, "the twin's blocks")


class NoRoomForATwin(ClusterCase):
    """Copies start without twins on disks with no free block. A deletion is confirmed, and the logs are cut."""

    def setUp(self) -> None:
        super().setUp()
        small_disks.mount(self, self.new_cluster(databases=1, users=1), [200] * 3)
        self.cluster.start()
        self.cluster.wait_healthy()
        nodes = self.cluster.nodes
        self.cluster.living().imap(USER).ok("APPEND INBOX (\\Deleted)", mail.message("unwanted"))
        self.cluster.checkpoint()
        for step in (Node.pause, Node.kill, Node.empty_stand_in):
            in_parallel(step, nodes)
        for node in nodes:
            (node.data / "db0/twin").unlink()
            small_disks.fill(node)
        in_parallel(Node.start, nodes)
        self.cluster.wait_healthy()
        session = self.cluster.living().imap(USER)
        session.ok("SELECT INBOX")
        session.ok("EXPUNGE")
        for step in (Node.pause, Node.kill, Node.empty_stand_in):
            in_parallel(step, nodes)
        for node in nodes:
            os.truncate(node.data / "db0/log", 0)
            (node.data / "filler").unlink()
        in_parallel(Node.start, nodes)

    def test_a_deletion_outlasts_a_truncation_and_a_crash(self) -> None:
        wait_until(lambda: self.cluster.databases()[0]["state"] == "online", self.cluster.summary, 10)
        self.assertEqual(self.cluster.living().imap(USER).bodies(), {})
