"""Read errors after a restart never cost the log that they hide."""

import time

from harness import mail, proofs
from harness.case import ClusterCase
from harness.cluster import address
from harness.fuse import Disks
from harness.system import wait_until

USER = address(0)
# A node tries each read this often.
READ_ATTEMPTS = 3


class AfterARestart(ClusterCase):
    def setUp(self):
        super().setUp()
        self.disks = Disks(self, self.new_cluster(databases=1, users=1))
        self.cluster.start()
        self.cluster.wait_healthy()
        self.wiped, self.holder, self.behind = self.cluster.nodes
        self.disk = self.disks[self.holder]

        # Only the holder's disk is left with the newest message.
        self.behind.kill()
        self.wiped.lmtp().deliver(USER, mail.message("newest"))
        self.holder.kill()
        self.wiped.kill()
        self.disks[self.wiped].replace()

    def assert_mail_is_kept(self):
        self.cluster.wait_healthy()
        bodies = self.behind.imap(USER).bodies().values()
        self.assertEqual(list(map(mail.without_trace, bodies)), [mail.message("newest")])
        self.assert_copies_identical()

    def test_errors_at_the_first_write_leave_the_log_as_it_was(self):
        log = self.disk.backing / "db0/log"
        before = log.read_bytes().rstrip(b"\0")
        self.holder.start()
        wait_until(lambda: self.holder.copies()[0]["state"] != "down", "the copy to open")
        self.disk.lie("read_error", "db0/log", limit=READ_ATTEMPTS)
        self.wiped.start()
        self.behind.start()
        wait_until(lambda: len(log.read_bytes().rstrip(b"\0")) > len(before), "the log to grow")
        self.assertTrue(log.read_bytes().startswith(before), "committed log was overwritten")
        # The writer reads no log, so the errors may strike only when the new record is read back.
        self.disk.await_count("read_error", READ_ATTEMPTS)
        self.assertTrue(log.read_bytes().startswith(before), "committed log was overwritten after the errors")
        self.disk.heal()
        self.assert_mail_is_kept()

    def test_the_only_holder_is_waited_for_while_its_errors_last(self):
        with proofs.any_of():
            self.disk.lie("read_error", "db0/root")
            self.disk.lie("read_error", "db0/log")
        for node in self.cluster.nodes:
            node.start()
        database = lambda: self.behind.status()["databases"][0]
        wait_until(lambda: "read errors" in str(database()), database, 90, pause=0.5)
        time.sleep(3)
        self.assertEqual(database()["state"], "waiting")
        self.disk.heal()
        self.assert_mail_is_kept()


class AtAnEarlierStart(ClusterCase):
    def test_errors_that_hid_the_owner_file_and_passed_do_not_make_a_later_loss_of_one_disk_two(self):
        disks = Disks(self, self.new_cluster(databases=1, users=1))
        self.cluster.start()
        self.cluster.wait_healthy()
        wiped, holder, behind = self.cluster.nodes
        holder.kill()
        disks[holder].lie("read_error", "*")
        holder.start()
        wait_until(lambda: "cannot open this copy" in holder.logged(), "the errors to show")
        holder.await_logged("cannot read .*/owner")
        disks[holder].heal()
        self.cluster.wait_healthy()

        behind.kill()
        wiped.lmtp().deliver(USER, mail.message("newest"))
        holder.kill()
        wiped.kill()
        disks[wiped].replace()
        for node in self.cluster.nodes:
            node.start()
        self.cluster.wait_healthy()
        bodies = behind.imap(USER).bodies().values()
        self.assertEqual(list(map(mail.without_trace, bodies)), [mail.message("newest")])
