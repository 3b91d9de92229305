"""Only failures lead to replies on two disks, and the operator sees that state."""

import contextlib
import time
import unittest

from harness import mail, small_disks
from harness.case import ClusterCase
from harness.cluster import address, kill_together
from harness.imap import ImapError
from harness.lmtp import LmtpError
from harness.sieve import ManageSieve
from harness.system import in_parallel, wait_until
from test_moves import Moves
from test_two_liars import record

USER, OTHER, PRECIOUS = address(0), address(1), mail.message("precious", 60_000)


class TwoDisksCase(Moves, ClusterCase):
    uses_etcd = True

    def prepare(self, nodes, disk_mib=None):
        cluster = self.new_cluster(nodes=nodes, databases=1, users=2, cache_mib=4, faulty_disks=True)
        if disk_mib:
            small_disks.mount(self, cluster, [disk_mib] * nodes)
        cluster.start()
        cluster.wait_healthy()
        self.holder, (self.acker, self.third) = self.active(), self.passives()
        wait_until(lambda: len(record(self.etcd)["ackers"]) == 2, "both ackers")
        wait_until(lambda: len(self.stand_ins()) == min(2, nodes - 3), "the stand-ins")
        self.deliver(mail.message("old"))

    def stand_ins(self):
        return [self.cluster.node(id) for id in record(self.etcd).get("stand_ins", [])]

    def drop_the_third(self):
        self.third.kill()
        wait_until(lambda: record(self.etcd)["ackers"] == [self.acker.id], "the ackers")

    def deliver(self, message=PRECIOUS, user=USER):
        with contextlib.closing(self.holder.lmtp()) as lmtp:
            lmtp.deliver(user, message)

    def inbox(self, user=USER):
        with contextlib.closing(self.holder.imap(user)) as session:
            return list(map(mail.without_trace, session.bodies().values()))

    def metric(self, name):
        lines = self.holder.http("GET", "/metrics")[1].decode().splitlines()
        return next(float(line.split()[-1]) for line in lines if line.startswith(f"candor_databases_{name}"))

    def await_state(self, on_two_disks, putting_off_mail=0):
        def state():
            return self.metric("on_two_disks"), self.metric("putting_off_mail")

        wait_until(lambda: state() == (on_two_disks, putting_off_mail), state)

    def lie(self):
        for node in (self.holder, self.acker):
            node.fault("start-cache-fault")

    def assert_mail_outlasts_a_power_cut(self):
        """The two disks forget their files outside the copies too."""
        kill_together([node for node in self.cluster.nodes if node.up])
        for node in (self.holder, self.acker):
            node.forget_saved_commits()
        if not self.etcd.answers():
            self.etcd.start()
        in_parallel(lambda node: node.start(), [it for it in self.cluster.nodes if it not in (self.holder, self.acker)])
        in_parallel(lambda node: node.start(), [self.holder, self.acker])
        self.cluster.wait_healthy()
        self.assertIn(PRECIOUS, self.inbox())


class ThirdDisks(TwoDisksCase):
    def test_a_late_disk_is_waited_for(self):
        self.prepare(3)
        self.lie()
        self.third.fault("slow", delay_ms=300)
        self.deliver()
        self.assert_mail_outlasts_a_power_cut()

    def test_a_node_that_returns_while_etcd_is_down_is_the_third_disk(self):
        self.prepare(3)
        self.drop_the_third()
        self.etcd.kill()
        self.await_state(1)
        self.third.start()
        self.await_state(0)
        self.lie()
        self.deliver()
        self.assert_mail_outlasts_a_power_cut()

    def test_a_drained_node_is_the_third_disk_if_no_other_is_left(self):
        self.prepare(4)
        [spare] = self.stand_ins()
        self.holder.admin("POST", f"/v1/nodes/{spare.id}/drain")
        wait_until(lambda: not self.stand_ins(), "the drain")
        self.drop_the_third()
        wait_until(lambda: self.stand_ins() == [spare], "the drained node to be named")
        # The active counts it once it has heard etcd's answer, as it has if a later change has come through.
        self.deliver(mail.message("earlier"))
        self.lie()
        self.deliver()
        self.assert_mail_outlasts_a_power_cut()

    def test_a_stand_in_that_is_back_gets_the_mail_that_it_has_missed(self):
        self.prepare(4)
        [stand_in] = self.stand_ins()
        self.drop_the_third()
        stand_in.kill()
        self.lie()
        self.deliver()
        stand_in.start()
        line = PRECIOUS.split(b"\r\n")[30]
        wait_until(lambda: any(line in it.read_bytes() for it in stand_in.data.glob("stand-in/*")), "the missed log")
        self.deliver(mail.message("later"))
        self.assert_mail_outlasts_a_power_cut()


class State(TwoDisksCase):
    def test_the_status_and_a_metric_show_it_from_the_last_failure_to_the_first_return(self):
        self.prepare(4)
        [stand_in] = self.stand_ins()
        self.drop_the_third()
        self.deliver()
        self.await_state(0)
        stand_in.kill()
        self.await_state(1)

        def is_shown():
            printed = self.cluster.command("status").stdout
            return "New mail of database 0 is saved on only two disks" in printed and "is safe" not in printed

        wait_until(is_shown, lambda: self.cluster.command("status").stdout)
        self.deliver()
        stand_in.start()
        self.await_state(0)
        self.assertNotIn("two disks", self.cluster.command("status").stdout)

    def test_without_etcd_a_slow_passive_is_waited_for_only_until_it_counts_as_failed(self):
        self.prepare(3)
        self.etcd.kill()
        self.third.fault("slow", delay_ms=3000)
        self.deliver()
        self.await_state(1)
        began = time.monotonic()
        for number in range(10):
            self.deliver(mail.message(number))
        self.assertLess(time.monotonic() - began, 10)

    def test_a_full_stand_in_puts_off_new_mail_and_keeps_what_it_has(self):
        self.prepare(4, disk_mib=600)
        [stand_in] = self.stand_ins()
        self.drop_the_third()
        self.lie()
        self.deliver()
        filler = small_disks.fill(stand_in)
        with self.assertRaisesRegex(LmtpError, "^45"):
            for number in range(20):
                self.deliver(mail.message(number, 4_000_000), OTHER)
        self.await_state(1, putting_off_mail=1)
        self.assertIn(f"node {stand_in.id} cannot save the log", self.cluster.command("status").stdout)
        with self.assertRaisesRegex(LmtpError, "^452"):
            self.deliver(mail.message("put off"))
        with contextlib.closing(self.holder.imap(USER)) as session:
            session.ok("SELECT INBOX")
            session.ok("STORE 1 +FLAGS (\\Deleted)")
            session.ok("EXPUNGE")
        self.assertEqual(self.inbox(), [PRECIOUS])
        filler.unlink()
        self.await_state(0)
        self.deliver(mail.message("later"))
        self.assert_mail_outlasts_a_power_cut()

    def test_safe_to_stop_refuses_a_copy_whose_only_stand_in_is_full(self):
        self.prepare(4, disk_mib=600)
        [stand_in] = self.stand_ins()

        def ask():
            ended = self.cluster.command("node safe-to-stop", self.third.id)
            return ended.returncode, ended.stdout + ended.stderr

        wait_until(lambda: ask()[0] == 0, ask)
        filler = small_disks.fill(stand_in)
        wait_until(lambda: f"node {stand_in.id} would have to stand in" in ask()[1], ask)
        self.assertNotEqual(ask()[0], 0)
        filler.unlink()
        wait_until(lambda: ask()[0] == 0, ask)


class Unconfirmed(TwoDisksCase):
    def test_no_read_shows_mail_that_could_not_be_confirmed(self):
        self.prepare(4)
        [stand_in] = self.stand_ins()
        self.drop_the_third()
        self.etcd.kill()
        stand_in.kill()
        with self.assertRaisesRegex(LmtpError, "^451"):
            self.deliver()
        self.assertEqual(self.inbox(), [mail.message("old")])

    def test_a_script_drops_no_mail_as_a_duplicate_of_what_could_not_be_confirmed(self):
        """A node that the record does not name takes the first try, and nothing has a trace of that."""
        self.prepare(4)
        [spare] = self.stand_ins()
        ManageSieve(self.holder, USER).install('require "duplicate"; if duplicate { discard; }')
        self.holder.admin("POST", f"/v1/nodes/{spare.id}/drain")
        wait_until(lambda: not self.stand_ins(), "the drain")
        self.etcd.kill()
        self.third.kill()
        message = b"Message-ID: <once@example.test>\r\n" + PRECIOUS
        for _ in range(2):
            with self.assertRaisesRegex(LmtpError, "^451"):
                self.deliver(message)
        with self.assertRaises(ImapError):
            self.inbox()
        self.assertEqual(self.inbox(OTHER), [])


class KnownIssues(TwoDisksCase):
    @unittest.expectedFailure
    def test_a_stand_in_gets_the_mail_that_it_has_missed_under_an_earlier_active(self):
        self.prepare(4)
        [stand_in] = self.stand_ins()
        self.drop_the_third()
        stand_in.kill()
        self.deliver()
        # With this, the passive hears that the first is committed.
        self.deliver(mail.message("later"))
        self.cluster.switch_over(0, self.acker)
        stand_in.start()
        line = PRECIOUS.split(b"\r\n")[30]
        wait_until(lambda: any(line in it.read_bytes() for it in stand_in.data.glob("stand-in/*")), "the missed log", 5)

    @unittest.expectedFailure
    def test_mail_flows_beside_a_drained_fourth_node_without_etcd_and_a_passive(self):
        self.prepare(4)
        [spare] = self.stand_ins()
        self.holder.admin("POST", f"/v1/nodes/{spare.id}/drain")
        wait_until(lambda: not self.stand_ins(), "the drain")
        self.etcd.kill()
        self.third.kill()
        self.deliver()
