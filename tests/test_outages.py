"""Both passives, or etcd, go away under load."""

import signal
import time

from harness.case import FAILOVER_LIMIT_SECONDS, FaultCase
from harness.cluster import Node
from harness.history import Save


class PassivesDown:
    def lose_both_passives(self, fault, cure):
        active = self.busiest_node()
        self.assertTrue(self.cluster.active_on(active))
        send_requests = self.load.ambush(active)
        self.load.excuse(*self.cluster.nodes)
        self.note(f"{fault.__name__} of all but node {active.id}")
        for passive in self.cluster.others(active):
            fault(passive)
        since = time.monotonic()
        send_requests()
        # Long enough for the active to give up on both, if it ever would.
        time.sleep(12)
        tried = {e.user for e in self.load.history if isinstance(e, Save) and e.start > since}
        self.assertEqual(tried, set(self.load.users.values()))
        self.assertEqual(self.load.acknowledged(since), [])
        for passive in self.cluster.others(active):
            cure(passive)
        self.check_history()

    def test_nothing_is_acknowledged_with_both_passives_killed(self):
        self.lose_both_passives(Node.kill, Node.start)

    def test_nothing_is_acknowledged_with_both_passives_paused(self):
        self.lose_both_passives(Node.pause, Node.resume)


class BuiltIn(PassivesDown, FaultCase):
    pass


class WithEtcd(PassivesDown, FaultCase):
    uses_etcd = True

    def assert_mail_flows_without_etcd(self):
        self.assertFalse(self.etcd.answers())
        until = time.monotonic() + 15
        while (now := time.monotonic()) < until:
            self.assertLess(max(self.load.wait_for_mail(now).values()), FAILOVER_LIMIT_SECONDS)
        for node in self.cluster.nodes:
            for user in self.load.users.values():
                newcomer = self.load.client(user, node)
                newcomer.log_in()
                newcomer.deliver()
                newcomer.list()

    def assert_failover_works_again(self):
        self.run_load(3)
        victim = self.busiest_node()
        self.assertTrue(self.strike(victim, victim.kill))
        victim.start()
        self.check_history()

    def test_mail_flows_with_etcd_killed(self):
        self.etcd.kill()
        self.assert_mail_flows_without_etcd()
        self.etcd.start()
        self.assert_failover_works_again()

    def test_mail_flows_with_etcd_paused(self):
        self.etcd.process.send_signal(signal.SIGSTOP)
        self.assert_mail_flows_without_etcd()
        self.etcd.process.send_signal(signal.SIGCONT)
        self.assert_failover_works_again()
