"""Two disks forget their last writes and both nodes restart, before etcd has a note of that mail."""

import contextlib
import json
import os
import time
import unittest

from harness import mail
from harness.case import ClusterCase
from harness.cluster import address
from harness.disk import Pages, holding
from harness.system import in_parallel, wait_until

USER, SIZE = address(0), 60_000


def record(etcd):
    stored = next(it for key, it in etcd.contents().items() if key.endswith("/databases/0"))
    return json.loads(stored)["assignment"]


class TwoLiars(ClusterCase):
    uses_etcd = True

    def setUp(self):
        super().setUp()
        self.start(databases=1, users=1, cache_mib=4, faulty_disks=True).wait_healthy()
        self.active = self.cluster.node(self.database()["active"])
        self.acker, self.third = self.cluster.others(self.active)
        self.liars = [self.active, self.acker]
        self.await_ackers(self.acker, self.third)
        self.deliver("old")

    def database(self):
        return self.cluster.databases()[0]

    def deliver(self, subject):
        with contextlib.closing(self.active.lmtp()) as lmtp:
            lmtp.deliver(USER, mail.message(subject, SIZE))

    def inbox(self):
        with contextlib.closing(self.active.imap(USER)) as session:
            return {uid: mail.without_trace(body) for uid, body in session.bodies().items()}

    def await_ackers(self, *nodes):
        wait_until(lambda: set(record(self.etcd)["ackers"]) == {node.id for node in nodes}, "the ackers")

    def drop_the_third(self):
        self.third.kill()
        self.await_ackers(self.acker)

    def lie(self, **options):
        for node in self.liars:
            node.fault("start-cache-fault", **options)

    def crash_liars(self):
        """The caches' writes go with their processes. So do their files outside the fault injector."""
        for step in ("pause", "kill", "forget_saved_commits"):
            for node in self.liars:
                getattr(node, step)()

    def crash(self):
        """The notes go too, as if they had come too late."""
        self.crash_liars()
        for key in self.etcd.contents():
            if "/commits/" in key:
                self.etcd.ask("del", key)

    def assert_waits(self):
        wait_until(lambda: "lost committed log" in str(self.database().get("reason")), self.cluster.summary)
        # Longer than a candidate gives the third copy to answer.
        time.sleep(3)
        self.assertEqual(self.database()["state"], "waiting")

    def assert_keeps_the_mail(self):
        wait_until(lambda: self.database()["active"], self.cluster.summary)
        self.assertIn(mail.message("precious", SIZE), self.inbox().values())

    def test_mail_that_only_a_dropped_acker_has_is_waited_for(self):
        self.lie()
        self.deliver("on three disks")
        line = mail.message("on three disks", SIZE).split(b"\r\n")[30]
        wait_until(lambda: all(it["lag_bytes"] == 0 for it in self.database()["copies"]), "the standby")
        self.assertIn(line, (self.third.data / "db0/log").read_bytes())
        self.drop_the_third()
        self.crash()
        in_parallel(lambda node: node.start(), self.liars)
        self.assert_waits()
        self.third.start()
        self.cluster.wait_healthy()
        self.assertIn(mail.message("on three disks", SIZE), self.inbox().values())

    def test_pages_from_beyond_the_log_make_the_database_wait(self):
        self.drop_the_third()
        self.lie(files=["log"])
        self.deliver("precious")
        has_pages = lambda node: holding(Pages(node, 0).all(), [mail.message("precious", SIZE)])
        wait_until(lambda: all(map(has_pages, self.liars)), "its pages to be written")
        self.crash()
        in_parallel(lambda node: node.start(), self.cluster.nodes)
        self.assert_waits()

    def noted(self):
        key = f"/commits/{self.active.id}"
        notes = (json.loads(it)["commits"] for name, it in self.etcd.contents().items() if name.endswith(key))
        return max((note["positions"]["0"] for some in notes for note in some), default=0)

    def test_etcd_knows_of_mail_just_after_the_third_has_frozen(self):
        for _ in range(10):
            self.cluster.wait_healthy()
            before = self.noted()
            self.third.pause()
            self.deliver("precious")
            self.third.resume()
            self.assertGreater(self.noted(), before)

    def test_etcd_knows_of_each_message_that_was_confirmed_without_the_third(self):
        def is_noted_before_its_reply():
            before = self.noted()
            self.deliver("precious")
            self.active.pause()
            after = self.noted()
            self.active.resume()
            return after > before

        self.drop_the_third()
        self.lie()
        # A regular note may fall into one delivery, and a busy etcd is not waited for.
        wait_until(lambda: all(is_noted_before_its_reply() for _ in range(4)), "four notes in a row")
        self.crash_liars()
        in_parallel(lambda node: node.start(), self.cluster.nodes)
        self.assert_waits()

    def test_without_etcd_the_third_node_has_the_mail_that_its_copy_lacks(self):
        self.drop_the_third()
        # Its node runs, but cannot open the copy.
        (self.third.data / "db0").rename(self.folder / "old-disk")
        (self.third.data / "db0").touch()
        self.third.start()
        with contextlib.closing(self.third.lmtp()) as lmtp:
            lmtp.deliver(USER, mail.message("its links work"))
        self.etcd.kill()
        self.lie()
        self.deliver("precious")
        self.crash_liars()
        self.etcd.start()
        in_parallel(lambda node: node.start(), self.liars)
        self.assert_keeps_the_mail()

    def test_no_uid_names_two_messages(self):
        self.drop_the_third()
        self.lie()
        self.deliver("first")
        highest = max(self.inbox())
        self.crash()
        in_parallel(lambda node: node.start(), self.cluster.nodes)
        self.cluster.wait_healthy()
        self.deliver("second")
        [uid] = [uid for uid, body in self.inbox().items() if body == mail.message("second", SIZE)]
        self.assertGreater(uid, highest)

    def crash_all(self):
        for step in ("pause", "kill"):
            for node in self.cluster.nodes:
                getattr(node, step)()

    def test_a_third_node_that_crashes_too_has_the_mail(self):
        self.etcd.kill()
        self.lie()
        self.deliver("precious")
        self.crash_all()
        for node in self.liars:
            node.forget_saved_commits()
        self.etcd.start()
        in_parallel(lambda node: node.start(), self.cluster.nodes)
        self.assert_keeps_the_mail()

    def forget_on_all_three(self, then=lambda: None):
        self.etcd.kill()
        for node in self.cluster.nodes:
            node.fault("start-cache-fault")
        self.deliver("precious")
        then()
        self.crash_all()
        line = mail.message("precious", SIZE).split(b"\r\n")[30]
        for node in self.cluster.nodes:
            self.assertFalse([file for file in node.data.glob("db0/*") if line in file.read_bytes()])
        self.etcd.start()
        in_parallel(lambda node: node.start(), self.cluster.nodes)

    def test_mail_is_kept_if_all_three_copies_forget_it_and_their_nodes_crash(self):
        self.forget_on_all_three()
        self.assert_keeps_the_mail()

    def await_release(self):
        self.active.admin("POST", "/v1/databases/0/checkpoint")
        files = list(self.active.data.glob("stand-in/*"))
        self.assertTrue(files)
        wait_until(lambda: not any(it.stat().st_size for it in files), "the active's node to drop its log")

    def test_the_database_waits_if_they_forget_the_checkpoint_after_it_too(self):
        self.forget_on_all_three(self.await_release)
        self.assert_waits()

    def break_files(self, node, folder):
        (node.data / folder).mkdir(exist_ok=True)
        for name in ("db0-a", "db0-b"):
            (node.data / folder / name).unlink(missing_ok=True)
            (node.data / folder / name).symlink_to("absent/file")

    def test_so_it_does_if_no_node_could_save_the_records(self):
        self.await_release()
        for node in self.cluster.nodes:
            self.break_files(node, "stand-in")
        self.forget_on_all_three()
        self.active.await_logged("cannot use its files in stand-in/")
        self.assert_waits()

    def test_another_node_keeps_the_mail_if_the_actives_can_save_nothing_outside_its_copy(self):
        self.await_release()
        for folder in ("stand-in", "commits"):
            self.break_files(self.active, folder)
        # A node asks every second whether it may drop the records.
        self.forget_on_all_three(lambda: time.sleep(2.5))
        self.assert_keeps_the_mail()

    def test_mail_is_kept_if_the_actives_disk_dies_and_both_other_logs_are_destroyed(self):
        # A passive hears with the next records that the other has caught up.
        self.deliver("older")
        self.cluster.checkpoint()
        self.deliver("precious")
        self.crash_all()
        self.active.replace_disk()
        for node in (self.acker, self.third):
            os.truncate(node.data / "db0/log", 0)
            node.forget_saved_commits()
        in_parallel(lambda node: node.start(), self.cluster.nodes)
        self.assert_keeps_the_mail()

    def test_mail_is_kept_if_all_three_logs_forget_it_and_a_twin_does_not(self):
        logs = [node.data / "db0/log" for node in self.cluster.nodes]
        older = [log.read_bytes() for log in logs]
        self.etcd.kill()
        self.deliver("precious")
        self.crash_all()
        for log, content in zip(logs, older, strict=True):
            log.write_bytes(content)
        for node in self.cluster.nodes:
            node.forget_saved_commits()
        self.etcd.start()
        in_parallel(lambda node: node.start(), self.cluster.nodes)
        self.assert_keeps_the_mail()

    # No design keeps it: with the third node and etcd both down, no trace of the mail is left.
    @unittest.expectedFailure
    def test_mail_that_both_disks_forget_while_no_third_party_is_up_is_kept(self):
        self.drop_the_third()
        self.etcd.kill()
        self.lie()
        self.deliver("precious")
        self.crash_liars()
        self.etcd.start()
        in_parallel(lambda node: node.start(), self.cluster.nodes)
        self.cluster.wait_healthy()
        self.assertIn(mail.message("precious", SIZE), self.inbox().values())
