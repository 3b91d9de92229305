"""An operator removes files from data folders, or mounts disks under nodes that are running."""

import os
import re
import shutil
import signal
import subprocess
import time

from harness import mail
from harness.case import ClusterCase
from harness.cluster import Node, address
from harness.disk import LOG_BYTES
from harness.system import in_parallel, wait_until

USER = address(0)
# Longer than a candidate gives the third copy to answer.
WAITING_SECONDS = 4


class FolderCase(ClusterCase):
    """One database, which node `a` leads."""

    def setUp(self):
        super().setUp()
        self.start(databases=1, users=1, cache_mib=4).wait_healthy()
        self.a = self.cluster.node(self.database()["active"])
        self.b, self.c = self.cluster.others(self.a)
        (self.folder / "old-disk").mkdir()
        self.saved = []
        self.deliver()
        self.cluster.checkpoint()

    def database(self):
        return self.cluster.databases()[0]

    def deliver(self, size=60_000):
        self.saved.append(mail.message(f"number {len(self.saved)}", size))
        self.cluster.living().lmtp().deliver(USER, self.saved[-1])

    def assert_has_all_mail(self):
        bodies = self.a.imap(USER).bodies()
        found = [mail.digest(mail.without_trace(bodies[uid])) for uid in sorted(bodies)]
        self.assertEqual(found, list(map(mail.digest, self.saved)))

    def notice_the_change(self, node):
        self.deliver()
        node.http("POST", "/v1/databases/0/checkpoint", f"Bearer {node.token}")
        wait_until(lambda: "replaced while in use" in node.logged(), "the copy to close")

    def reboot_all(self):
        # Pausing first leaves no time for a failover.
        for step in (Node.pause, Node.kill, Node.start):
            for node in reversed(self.cluster.nodes):
                step(node)

    def assert_waits_for_disks(self):
        time.sleep(WAITING_SECONDS)
        self.assertEqual(self.database()["state"], "waiting")
        self.assertIn("are the disks mounted?", self.database()["reason"])


class DamagedOwner(FolderCase):
    def test_it_is_written_again_so_that_the_folder_is_not_taken_for_a_new_one(self):
        owner = self.c.data / "owner"
        text = owner.read_bytes()
        owner.write_bytes(bytes(len(text)))
        wait_until(lambda: owner.read_bytes() == text, "the owner file")
        for node in self.cluster.nodes:
            node.pause()
        for node in self.cluster.nodes:
            node.kill()
        shutil.rmtree(self.b.data)
        for node in self.cluster.nodes:
            node.start()
        self.cluster.wait_healthy()
        self.assert_has_all_mail()


class RemovedFiles(FolderCase):
    def test_page_files_removed_in_turn_are_whole_again_once_the_copy_is_healthy(self):
        for _ in range(LOG_BYTES // 4_000_000 + 4):
            self.deliver(4_000_000)
        self.cluster.checkpoint()
        # The passives go first, since nothing makes them read a page.
        for node in (self.b, self.c, self.a):
            node.kill()
            (node.data / "db0/pages").unlink()
            node.start()
            self.cluster.wait_healthy()
        self.assert_has_all_mail()
        self.assert_copies_identical()

    def test_two_copies_whose_files_are_gone_wait_like_two_empty_folders(self):
        a, b, c = self.a, self.b, self.c
        c.kill()
        self.deliver()
        for node in (a, b):
            node.kill()
            (node.data / "db0").rename(self.folder / f"old-disk/{node.id}")
        for node in (a, b, c):
            node.start()
        self.assert_waits_for_disks()
        b.kill()
        shutil.rmtree(b.data / "db0")
        (self.folder / f"old-disk/{b.id}").rename(b.data / "db0")
        b.start()
        self.assert_copies_identical()
        self.assert_has_all_mail()

    def remove_logs(self):
        logs = [node.data / "db0/log" for node in self.cluster.nodes]
        for log in logs:
            log.unlink()
        return logs

    def test_logs_removed_on_all_nodes_are_put_back_when_those_stop(self):
        self.deliver()
        self.remove_logs()
        for node in self.cluster.nodes:
            node.signal(signal.SIGTERM)
        for node in self.cluster.nodes:
            node.await_death()
        in_parallel(Node.start, self.cluster.nodes)
        self.cluster.wait_healthy()
        self.assert_has_all_mail()

    def test_logs_removed_on_all_nodes_are_put_back_though_no_checkpoint_is_due(self):
        logs = self.remove_logs()
        wait_until(lambda: all(log.exists() for log in logs), "the logs")
        self.cluster.wait_healthy()
        self.assert_has_all_mail()

    def test_logs_removed_on_all_nodes_outlast_a_crash(self):
        self.deliver()
        self.remove_logs()
        self.deliver()
        self.reboot_all()
        self.cluster.wait_healthy()
        self.assert_has_all_mail()

    def test_logs_that_a_rotation_replaced_with_a_note_outlast_a_crash(self):
        self.deliver()
        for log in self.remove_logs():
            log.write_text("logfile turned over\n")
        self.deliver()
        self.reboot_all()
        self.cluster.wait_healthy()
        self.assert_has_all_mail()

    def test_logs_that_a_clean_up_replaced_with_their_last_bytes_lose_no_mail(self):
        self.deliver()
        for node in self.cluster.nodes:
            subprocess.run("tail -c 4096 log > new && mv new log", shell=True, cwd=node.data / "db0", check=True)
        self.deliver()
        self.reboot_all()
        self.assert_has_all_mail()

    def test_folders_emptied_in_turn_under_running_nodes_are_not_new_at_the_next_boot(self):
        for node in (self.b, self.c):
            node.pause()
            subprocess.run(["find", node.data, "-mindepth", "1", "-delete"], check=True)
            node.resume()
            self.notice_the_change(node)
            self.cluster.wait_healthy()
        self.reboot_all()
        self.assert_copies_identical()
        self.assert_has_all_mail()


class TruncatedLogs(FolderCase):
    def truncate_logs(self):
        for node in self.cluster.nodes:
            os.truncate(node.data / "db0/log", 0)

    def test_the_next_mail_is_confirmed_only_once_all_is_saved_again(self):
        self.deliver()
        self.truncate_logs()
        self.deliver()
        self.reboot_all()
        self.cluster.wait_healthy()
        self.assert_has_all_mail()

    def test_the_room_that_they_had_is_not_left_to_new_mail(self):
        self.deliver(4_000_000)
        held = lambda node: (node.data / "db0/log").stat().st_blocks * 512
        self.truncate_logs()
        self.deliver()
        wait_until(lambda: min(map(held, self.cluster.nodes)) > 4_000_000, "the logs' blocks")

    def test_their_mail_is_saved_when_the_nodes_stop(self):
        self.deliver()
        self.truncate_logs()
        for node in self.cluster.nodes:
            node.signal(signal.SIGTERM)
        for node in self.cluster.nodes:
            node.await_death()
        in_parallel(Node.start, self.cluster.nodes)
        self.cluster.wait_healthy()
        self.assert_has_all_mail()

    def test_a_copy_that_waits_after_a_restart_saves_their_mail_too(self):
        self.deliver()
        self.deliver()
        for step in (Node.pause, Node.kill):
            for node in self.cluster.nodes:
                step(node)
        self.a.start()
        metrics = lambda: self.a.http("GET", "/metrics")[1].decode()
        wait_until(lambda: re.search(r"copy_applied_bytes\{.*\} [1-9]", metrics()), "the copy to open")
        self.truncate_logs()
        self.a.signal(signal.SIGTERM)
        self.a.await_death()
        in_parallel(Node.start, self.cluster.nodes)
        self.cluster.wait_healthy()
        self.assert_has_all_mail()

    def test_their_mail_outlasts_a_crash_before_anyone_has_looked(self):
        self.deliver()
        for node in self.cluster.nodes:
            node.pause()
        self.truncate_logs()
        for node in self.cluster.nodes:
            node.kill()
        in_parallel(Node.start, self.cluster.nodes)
        self.assert_has_all_mail()


class MountedUnderRunningNodes(FolderCase):
    def flip(self, node):
        """Exchanges the data folder with the node's other one, which is empty at first."""
        other, between = self.folder / f"old-disk/{node.id}", self.folder / "old-disk/between"
        other.mkdir(exist_ok=True)
        node.data.rename(between)
        other.rename(node.data)
        between.rename(other)

    def mount_two_disks_late(self):
        for node in (self.a, self.b):
            node.kill()
            self.flip(node)
            node.start()
            self.cluster.wait_healthy()
        for node in (self.a, self.b):
            self.flip(node)
            self.notice_the_change(node)
            self.cluster.wait_healthy()
        self.cluster.switch_over(0, self.a)
        self.cluster.wait_healthy()

    def test_the_next_boot_on_those_disks_does_not_wait(self):
        self.mount_two_disks_late()
        self.reboot_all()
        self.assert_copies_identical()
        self.assert_has_all_mail()

    def test_the_next_boot_without_them_waits(self):
        self.mount_two_disks_late()
        self.c.kill()
        self.deliver()
        for node in (self.a, self.b):
            node.kill()
            self.flip(node)
        for node in self.cluster.nodes:
            node.start()
        self.assert_waits_for_disks()
        self.flip(self.a)
        self.a.kill()
        self.a.start()
        self.assert_copies_identical()
        self.assert_has_all_mail()

    def test_the_disk_of_another_node_is_left_alone(self):
        b, other = self.b, self.folder / f"old-disk/{self.b.id}"
        self.c.pause()
        self.c.copy_disk(other)
        self.c.resume()
        self.flip(b)
        log = (b.data / "db0/log").read_bytes()
        self.notice_the_change(b)
        wait_until(lambda: "another node" in str(b.copies()[0].get("problem")), "the refusal", 10)
        self.assertEqual((b.data / "db0/log").read_bytes(), log)
        self.flip(b)
        self.assert_copies_identical()
        self.assert_has_all_mail()
